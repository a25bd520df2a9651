package io.rowshard.client.internal.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.health.MonitoredServer;
import io.rowshard.client.internal.health.RequestQueue;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.StepTimer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Limits the reads in flight to each server. It sends none to a server that is down, or to an
 * overloaded one until the time that it named. The excess waits here, where it costs the server
 * nothing.
 *
 * <p>The ranges with reads share a server's window equally, so reads that the server holds for a
 * recovering range do not block the others.
 */
final class ReadWindows {
  static final int MAX_IN_FLIGHT_COUNT = 64;

  /** The reads that one server may have while {@link Operations#exceedsSoftLimit} holds. */
  private static final int RESERVED_READ_COUNT = 1024;

  /**
   * Where a request goes.
   *
   * @param owner null while the range is unassigned
   * @param isContinuation whether it continues a large row. It then skips the queue, whose reads
   *     may be waiting for the server memory that this row holds.
   */
  record Destination(@Nullable Address owner, long rangeId, boolean isContinuation) {}

  /** The reads of one range on one server. */
  private static final class RangeReads {
    final long rangeId;
    final Map<Operation<?>, Function<RpcChannel, CompletableFuture<?>>> queue =
        new LinkedHashMap<>();
    int inFlightCount;

    RangeReads(long rangeId) {
      this.rangeId = rangeId;
    }
  }

  private final ClientContext context;
  private final HealthMonitor monitor;
  private final Operations operations;

  /** Not iterated. The null key stands for the owner of unassigned ranges. */
  private final Map<@Nullable Address, Window> windows = new HashMap<>();

  ReadWindows(ClientContext context, HealthMonitor monitor, Operations operations) {
    this.context = context;
    this.monitor = monitor;
    this.operations = operations;
  }

  /**
   * Runs {@code send} when the window has capacity, unless the attempt has ended by then. Fails
   * {@code operation} instead if it would take the capacity that the client keeps for other
   * servers.
   */
  void submit(
      Destination destination,
      Operation<?> operation,
      Function<RpcChannel, CompletableFuture<?>> send) {
    Window window = getWindow(destination.owner);
    if (!destination.isContinuation
        && window.attemptCount >= RESERVED_READ_COUNT
        && operations.exceedsSoftLimit()) {
      operation.fail(
          ErrorCode.BUFFER_FULL,
          "too many calls are outstanding, and read_count=%d wait for server=%s"
              .formatted(window.attemptCount, window.server));
      return;
    }
    RangeReads range = window.rangesById.computeIfAbsent(destination.rangeId, RangeReads::new);
    window.startAttempt(operation, range);
    if (destination.isContinuation && window.server.acceptsRequests()) {
      window.sendRead(range, send);
    } else {
      range.queue.put(operation, send);
      window.sendQueuedReads(range);
    }
  }

  /** Counts {@code operation} as work for {@code owner} until its next attempt starts. */
  void countWaitingRead(@Nullable Address owner, Operation<?> operation) {
    getWindow(owner).startAttempt(operation, new RangeReads(0));
  }

  private Window getWindow(@Nullable Address owner) {
    return windows.computeIfAbsent(owner, key -> new Window(monitor.getServer(owner)));
  }

  private final class Window implements RequestQueue {
    final MonitoredServer server;

    /** The ranges with a read that is queued or in flight. */
    final Map<Long, RangeReads> rangesById = new LinkedHashMap<>();

    private final RetrySchedule retries = new RetrySchedule(context);
    private final StepTimer timer =
        new StepTimer(
            context.loop(), () -> List.copyOf(rangesById.values()).forEach(this::sendQueuedReads));

    /** When each read in flight was sent, in ascending order. */
    private final LongArrayList inFlightNanos = new LongArrayList();

    private long pauseEndNanos;

    /** The attempts that are queued or in flight. A read whose range has moved no longer counts. */
    private int attemptCount;

    Window(MonitoredServer server) {
      this.server = server;
      server.addQueue(this);
    }

    @Override
    public boolean hasWork() {
      return attemptCount > 0;
    }

    @Override
    public long getOldestRequestNanos() {
      return inFlightNanos.isEmpty() ? Long.MAX_VALUE : inFlightNanos.getLong(0);
    }

    @Override
    public void handleStateChange() {
      if (!rangesById.isEmpty()) {
        timer.runBy(context.getNowNanos());
      }
    }

    void startAttempt(Operation<?> operation, RangeReads range) {
      attemptCount++;
      operation.setQueue(() -> endAttempt(operation, range), () -> describeWait(operation, range));
      server.recordWork();
    }

    private void endAttempt(Operation<?> operation, RangeReads range) {
      range.queue.remove(operation);
      removeIfIdle(range);
      attemptCount--;
    }

    private void removeIfIdle(RangeReads range) {
      if (range.queue.isEmpty() && range.inFlightCount == 0) {
        rangesById.remove(range.rangeId, range);
      }
    }

    private String describeWait(Operation<?> operation, RangeReads range) {
      return requireNonNullElse(
          server.getLastFailure(),
          range.queue.containsKey(operation)
              ? "earlier reads of server=" + server + " have not finished"
              : "no reply from server=" + server);
    }

    void sendQueuedReads(RangeReads range) {
      if (context.getNowNanos() < pauseEndNanos) {
        timer.runBy(pauseEndNanos);
        return;
      }
      while (!range.queue.isEmpty()
          && server.acceptsRequests()
          && range.inFlightCount * rangesById.size() < MAX_IN_FLIGHT_COUNT) {
        sendRead(range, requireNonNull(range.queue.remove(range.queue.keySet().iterator().next())));
      }
    }

    void sendRead(RangeReads range, Function<RpcChannel, CompletableFuture<?>> send) {
      long nowNanos = context.getNowNanos();
      range.inFlightCount++;
      inFlightNanos.add(nowNanos);
      monitor.recordRequest(nowNanos);
      context
          .loop()
          .observe(
              send.apply(server.getChannel()),
              response -> {
                retries.recordProgress();
                monitor.recordReadReply(server);
                finishCall(range, nowNanos);
              },
              failure -> {
                recordFailure(failure);
                finishCall(range, nowNanos);
              });
    }

    private void recordFailure(IOException failure) {
      long nowNanos = context.getNowNanos();
      if (RpcException.getCode(failure) == Code.OVERLOADED && nowNanos >= pauseEndNanos) {
        pauseEndNanos = retries.recordFailure(failure, nowNanos);
      }
      server.recordFailure(failure);
    }

    private void finishCall(RangeReads range, long sendNanos) {
      range.inFlightCount--;
      inFlightNanos.rem(sendNanos);
      sendQueuedReads(range);
      removeIfIdle(range);
    }
  }
}
