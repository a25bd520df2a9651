package io.rowshard.coordinator.service;

import io.rowshard.coordinator.Coordinator;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.CommitResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Handles commits in time slices, so that a backlog delays no heartbeat. A server whose heartbeat
 * times out reconnects and repeats its commit, which would sustain the backlog.
 *
 * <p>Commits also wait here while the next batch is full, because the store makes several copies of
 * a batch.
 */
public final class CommitQueue {
  private record Call(CommitRequest request, Responder<CommitResponse> responder) {}

  private final SlicedExecutor executor;
  private final BiConsumer<CommitRequest, Responder<CommitResponse>> handler;
  private final BooleanSupplier isBatchFull;
  private final Int2ObjectLinkedOpenHashMap<Call> callsByLogId =
      new Int2ObjectLinkedOpenHashMap<>();
  private boolean isScheduled;

  public CommitQueue(
      EventLoop loop,
      BooleanSupplier isBatchFull,
      BiConsumer<CommitRequest, Responder<CommitResponse>> handler) {
    this.executor = new SlicedExecutor(loop);
    this.isBatchFull = isBatchFull;
    this.handler = handler;
  }

  /** A server awaits only its last attempt, so that takes the turn of a waiting one. */
  public void addCommit(CommitRequest request, Responder<CommitResponse> responder) {
    Call replaced = callsByLogId.put(request.getLogId(), new Call(request, responder));
    if (replaced != null) {
      replaced.responder().fail(Code.UNAVAILABLE, "a later Commit replaced this one");
    }
    resumeCommits();
  }

  /** Must be called at the start of each batch. */
  public void resumeCommits() {
    if (!isScheduled && !callsByLogId.isEmpty()) {
      isScheduled = true;
      executor.execute(this::handleFirstCommit);
    }
  }

  private void handleFirstCommit() {
    isScheduled = false;
    if (!isBatchFull.getAsBoolean()) {
      Call call = callsByLogId.removeFirst();
      handler.accept(call.request(), call.responder());
      resumeCommits();
    }
  }

  /** Fails the waiting calls. The loop must run no further task. */
  public void close() {
    callsByLogId.values().forEach(call -> Coordinator.failAsStandby(call.responder()));
  }
}
