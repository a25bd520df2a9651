package io.rowshard.server.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.server.range.Grants;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeWaiters;
import io.rowshard.server.range.ReplayPriority;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read until its range opens here, the map replaces its route, or its {@code wait_millis}
 * have passed. A client can learn of an assignment before the server does, so a range that is
 * merely absent is awaited too. {@link Code#WRONG_OWNER} thus always means that the client's route
 * is obsolete. It lives as long as the process, and is confined to the event loop.
 */
public final class ReadGate {
  /** A range in one epoch, as the client's map of {@code mapVersion} names it. */
  private record Route(long rangeId, int epoch, long mapVersion) {}

  private final EventLoop loop;
  private final ClusterMap map;
  private final Admission admission;
  private final ServerMetrics metrics;
  private final Supplier<@Nullable ReadProcessor> processorSupplier;
  private final RangeWaiters<Route, Call> waiters;

  /** {@code processorSupplier} returns the processor of the current log, or null between logs. */
  public ReadGate(
      EventLoop loop,
      ClusterMap map,
      Admission admission,
      ServerMetrics metrics,
      Supplier<@Nullable ReadProcessor> processorSupplier) {
    this.loop = loop;
    this.map = map;
    this.admission = admission;
    this.metrics = metrics;
    this.processorSupplier = processorSupplier;
    waiters =
        new RangeWaiters<>(
            loop, (route, call) -> awaitRange(route, findRange(route)), Call::resume);
  }

  public void handleGet(GetRequest request, Responder<ByteBuf> responder) {
    Route route = new Route(request.getRangeId(), request.getEpoch(), request.getMapVersion());
    new Call(route, responder, (processor, range) -> processor.startGet(range, request, responder))
        .start(request, request.getWaitMillis());
  }

  public void handleScan(ScanRequest request, Responder<ByteBuf> responder) {
    Route route = new Route(request.getRangeId(), request.getEpoch(), request.getMapVersion());
    new Call(route, responder, (processor, range) -> processor.startScan(range, request, responder))
        .start(request, request.getWaitMillis());
  }

  /** A batch does not wait here. The single gets that replace its unreadable rows do. */
  public void handleBatch(GetBatchRequest request, Responder<ByteBuf> responder) {
    ReadProcessor processor = processorSupplier.get();
    if (processor == null) {
      responder.fail(Code.UNAVAILABLE, "this server has no open log");
    } else {
      processor.startBatch(request, responder);
    }
  }

  /** Must be called after a change of the map or the assignments, and after a range has opened. */
  public void scheduleCheck() {
    waiters.scheduleCheck();
  }

  private @Nullable Range findRange(Route route) {
    ReadProcessor processor = processorSupplier.get();
    return processor == null ? null : processor.findRange(route.rangeId, route.epoch);
  }

  /** Returns whether reads of {@code route} must wait, in which case its replay goes first. */
  private boolean awaitRange(Route route, @Nullable Range range) {
    if ((range != null && range.admitsReads()) || isObsolete(route)) {
      return false;
    }
    if (range != null) {
      range.raiseReplayPriority(ReplayPriority.AWAITED_BY_READ);
    }
    return true;
  }

  private boolean isObsolete(Route route) {
    RangeRoute current = map.findRoute(route.rangeId);
    return current == null
        ? map.getVersion() >= route.mapVersion
        : current.getEpoch() > route.epoch;
  }

  /** One request, until it is refused or passed to the processor. */
  private final class Call {
    private final Route route;
    private final Responder<ByteBuf> responder;
    private final BiConsumer<ReadProcessor, Range> reader;
    private @Nullable HeldRequest hold;

    Call(Route route, Responder<ByteBuf> responder, BiConsumer<ReadProcessor, Range> reader) {
      this.route = route;
      this.responder = responder;
      this.reader = reader;
    }

    void start(MessageLite request, int waitMillis) {
      // A client's probe of this server's liveness names no range.
      if (route.rangeId != 0) {
        metrics.reads.increment();
      }
      Range range = findRange(route);
      if (isDenied(range) || !awaitRange(route, range) || waitMillis <= 0) {
        dispatch();
        return;
      }
      // Half of the pool stays available to the requests of open ranges.
      long byteCount = request.getSerializedSize();
      if (admission.getBudget().requests().isSpare(byteCount)) {
        hold =
            HeldRequest.tryHold(
                loop,
                admission.getAccount(responder.getPeer()),
                byteCount,
                MILLISECONDS.toNanos(waitMillis),
                () -> waiters.resumeWaiter(route, this));
      }
      if (hold == null) {
        metrics.refusedReads.increment();
        admission.refuseAsOverloaded(responder, "too many reads wait for their ranges");
      } else {
        waiters.addWaiter(route, this);
      }
    }

    private boolean isDenied(@Nullable Range range) {
      return range != null
          && !range.admitsReads()
          && Grants.findReadDenial(responder.getCaller(), range.getTable()) != null;
    }

    void resume() {
      requireNonNull(hold).release();
      dispatch();
    }

    private void dispatch() {
      ReadProcessor processor = processorSupplier.get();
      Range range = findRange(route);
      if (processor != null && range != null && (range.admitsReads() || !isObsolete(route))) {
        reader.accept(processor, range);
      } else {
        responder.fail(
            isObsolete(route) ? Code.WRONG_OWNER : Code.UNAVAILABLE,
            ReadProcessor.describeWrongOwner(route.rangeId, route.epoch));
      }
    }
  }
}
