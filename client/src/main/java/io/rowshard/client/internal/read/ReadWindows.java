package io.rowshard.client.internal.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.client.internal.StepTimer;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.health.MonitoredServer;
import io.rowshard.client.internal.health.RequestQueue;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Limits the reads in flight to each server. It sends none to a server that is down, or to an
 * overloaded one until the time that it named. The excess waits here, where it costs the server
 * nothing.
 */
final class ReadWindows {
  static final int MAX_IN_FLIGHT_COUNT = 64;

  private final ClientContext context;
  private final HealthMonitor monitor;

  /** Not iterated. The null key stands for the owner of unassigned ranges. */
  private final Map<@Nullable Address, Window> windows = new HashMap<>();

  ReadWindows(ClientContext context, HealthMonitor monitor) {
    this.context = context;
    this.monitor = monitor;
  }

  /**
   * Runs {@code send} when the window of {@code owner} has capacity, unless the attempt has ended
   * by then.
   */
  void submit(
      @Nullable Address owner,
      Operation<?> operation,
      Function<RpcChannel, CompletableFuture<?>> send) {
    Window window = windows.computeIfAbsent(owner, key -> new Window(monitor.getServer(owner)));
    window.queue.put(operation, send);
    window.attemptCount++;
    operation.setQueue(() -> window.endAttempt(operation), () -> window.describeWait(operation));
    window.server.recordWork();
    window.sendQueuedReads();
  }

  private final class Window implements RequestQueue {
    final MonitoredServer server;
    final Map<Operation<?>, Function<RpcChannel, CompletableFuture<?>>> queue =
        new LinkedHashMap<>();
    private final RetrySchedule retries = new RetrySchedule(context);
    private final StepTimer timer = new StepTimer(context.loop(), this::sendQueuedReads);

    /** When each read in flight was sent, in ascending order. */
    private final LongArrayList inFlightNanos = new LongArrayList();

    private long pauseEndNanos;

    /** The attempts that are queued or in flight. A read whose range has moved no longer counts. */
    int attemptCount;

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
      if (!queue.isEmpty()) {
        timer.runBy(context.getNowNanos());
      }
    }

    void endAttempt(Operation<?> operation) {
      queue.remove(operation);
      attemptCount--;
    }

    String describeWait(Operation<?> operation) {
      return requireNonNullElse(
          server.getLastFailure(),
          queue.containsKey(operation)
              ? "earlier reads of server=" + server + " have not finished"
              : "no reply from server=" + server);
    }

    void sendQueuedReads() {
      long nowNanos = context.getNowNanos();
      if (nowNanos < pauseEndNanos) {
        timer.runBy(pauseEndNanos);
        return;
      }
      while (!queue.isEmpty()
          && server.acceptsRequests()
          && inFlightNanos.size() < MAX_IN_FLIGHT_COUNT) {
        var send = requireNonNull(queue.remove(queue.keySet().iterator().next()));
        inFlightNanos.add(nowNanos);
        monitor.recordRequest(nowNanos);
        context
            .loop()
            .observe(
                send.apply(server.getChannel()),
                response -> handleResponse(nowNanos),
                failure -> handleFailure(failure, nowNanos));
      }
    }

    private void handleResponse(long sendNanos) {
      retries.recordProgress();
      server.recordReply();
      finishCall(sendNanos);
    }

    private void handleFailure(IOException failure, long sendNanos) {
      long nowNanos = context.getNowNanos();
      if (RpcException.getCode(failure) == Code.OVERLOADED && nowNanos >= pauseEndNanos) {
        pauseEndNanos = retries.recordFailure(failure, nowNanos);
      }
      server.recordFailure(failure);
      finishCall(sendNanos);
    }

    private void finishCall(long sendNanos) {
      inFlightNanos.rem(sendNanos);
      sendQueuedReads();
    }
  }
}
