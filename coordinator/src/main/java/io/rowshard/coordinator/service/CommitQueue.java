package io.rowshard.coordinator.service;

import io.rowshard.coordinator.Coordinator;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.CommitResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.BiConsumer;

/**
 * Handles commits in time slices, so that a backlog delays no heartbeat. A server whose heartbeat
 * times out reconnects and repeats its commit, which would sustain the backlog.
 */
public final class CommitQueue {
  private record Call(CommitRequest request, Responder<CommitResponse> responder) {}

  private final SlicedExecutor executor;
  private final BiConsumer<CommitRequest, Responder<CommitResponse>> handler;
  private final Int2ObjectMap<Call> callsByLogId = new Int2ObjectLinkedOpenHashMap<>();

  public CommitQueue(EventLoop loop, BiConsumer<CommitRequest, Responder<CommitResponse>> handler) {
    this.executor = new SlicedExecutor(loop);
    this.handler = handler;
  }

  /** A server awaits only its last attempt, so that takes the turn of a waiting one. */
  public void addCommit(CommitRequest request, Responder<CommitResponse> responder) {
    int logId = request.getLogId();
    Call replaced = callsByLogId.put(logId, new Call(request, responder));
    if (replaced != null) {
      replaced.responder().fail(Code.UNAVAILABLE, "a later Commit replaced this one");
      return;
    }
    executor.execute(
        () -> {
          Call call = callsByLogId.remove(logId);
          handler.accept(call.request(), call.responder());
        });
  }

  /** Fails the waiting calls. The loop must run no further task. */
  public void close() {
    callsByLogId.values().forEach(call -> Coordinator.failAsStandby(call.responder()));
  }
}
