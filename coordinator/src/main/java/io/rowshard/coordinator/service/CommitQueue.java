package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.coordinator.Coordinator;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.CommitResponse;
import io.rowshard.protocol.proto.RangeUpdate;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Handles commits in time slices, so that a backlog delays no heartbeat. A server whose heartbeat
 * times out reconnects and repeats its commit, which would sustain the backlog.
 *
 * <p>Commits also wait here while the next batch is full, because the store makes several copies of
 * a batch.
 *
 * <p>Every second turn goes to the oldest commit that clients wait for. A failover then waits for
 * the commits of its new owners, and not for those of the whole fleet.
 */
public final class CommitQueue {
  /**
   * Gives commits a third of a saturated loop. With an eighth, those of 300 servers took seconds.
   */
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(4);

  private record Call(
      CommitRequest request, Responder<CommitResponse> responder, boolean hasRelease) {}

  private final SlicedExecutor executor;
  private final BiConsumer<CommitRequest, Responder<CommitResponse>> handler;
  private final BooleanSupplier isBatchFull;
  private final IntPredicate hasOpeningRanges;
  private final Int2ObjectLinkedOpenHashMap<Call> callsByLogId =
      new Int2ObjectLinkedOpenHashMap<>();
  private boolean isScheduled;
  private boolean isUrgentTurn;

  /** {@code hasOpeningRanges} tests a log ID. */
  public CommitQueue(
      EventLoop loop,
      BooleanSupplier isBatchFull,
      IntPredicate hasOpeningRanges,
      BiConsumer<CommitRequest, Responder<CommitResponse>> handler) {
    this.executor = new SlicedExecutor(loop, SLICE_NANOS);
    this.hasOpeningRanges = hasOpeningRanges;
    this.isBatchFull = isBatchFull;
    this.handler = handler;
  }

  /** A server awaits only its last attempt, so that takes the turn of a waiting one. */
  public void addCommit(CommitRequest request, Responder<CommitResponse> responder) {
    boolean hasRelease =
        request.getRangesList().stream()
            .anyMatch(update -> update.getKind() != RangeUpdate.Kind.SERVE);
    Call replaced = callsByLogId.put(request.getLogId(), new Call(request, responder, hasRelease));
    if (replaced != null) {
      replaced.responder().fail(Code.UNAVAILABLE, "a later Commit replaced this one");
    }
    resumeCommits();
  }

  /** Must be called at the start of each batch. */
  public void resumeCommits() {
    if (!isScheduled && !callsByLogId.isEmpty()) {
      isScheduled = true;
      executor.execute(this::handleNextCommit);
    }
  }

  private void handleNextCommit() {
    isScheduled = false;
    if (!isBatchFull.getAsBoolean()) {
      Call call = takeNextCall();
      handler.accept(call.request(), call.responder());
      resumeCommits();
    }
  }

  private Call takeNextCall() {
    isUrgentTurn = !isUrgentTurn;
    if (isUrgentTurn) {
      for (Call call : callsByLogId.values()) {
        // A server has one commit outstanding, so its fences and opens also wait for a routine one.
        int logId = call.request().getLogId();
        if (call.hasRelease() || hasOpeningRanges.test(logId)) {
          return callsByLogId.remove(logId);
        }
      }
    }
    return callsByLogId.removeFirst();
  }

  /** Fails the waiting calls. The loop must run no further task. */
  public void close() {
    callsByLogId.values().forEach(call -> Coordinator.failAsStandby(call.responder()));
  }
}
