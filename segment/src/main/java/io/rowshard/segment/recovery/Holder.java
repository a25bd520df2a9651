package io.rowshard.segment.recovery;

import io.rowshard.protocol.proto.FenceRequest;
import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.SegmentMethods;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one attempt of a recovery knows about one replica of a segment. */
final class Holder {
  final ReplicaId replica;
  final boolean declaredLost;
  @Nullable FenceResponse response;

  /** The failure of the last fence or, if there is a {@link #response}, of the read. */
  @Nullable IOException failure;

  private boolean isCallRunning;
  private final FenceRequest fenceRequest;
  private final List<Runnable> listeners = new ArrayList<>();

  Holder(LogInfo log, SegmentInfo segment, int serverId) {
    replica = ReplicaId.newBuilder().setFileId(segment.getFileId()).setServerId(serverId).build();
    declaredLost = log.getLostReplicasList().contains(replica);
    fenceRequest =
        FenceRequest.newBuilder()
            .setFileId(segment.getFileId())
            .setSealed(SegmentFence.isLengthFixed(log, segment))
            .setVerify(declaredLost || SegmentFence.isLossAccepted(log, segment))
            .build();
  }

  /** Has no effect if a fence is running or has succeeded. */
  void sendFence(Peers peers) {
    if (isCallRunning || response != null) {
      return;
    }
    isCallRunning = true;
    peers.call(
        getServerId(),
        Traffic.INTERACTIVE,
        SegmentMethods.FENCE,
        fenceRequest,
        fenced -> {
          response = fenced;
          failure = null;
          finishCall();
        },
        cause -> {
          failure = cause;
          finishCall();
        });
  }

  /** Runs {@code listener} after each later outcome of a fence. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  private void finishCall() {
    isCallRunning = false;
    List.copyOf(listeners).forEach(Runnable::run);
  }

  int getServerId() {
    return replica.getServerId();
  }

  /** Returns whether a fence has returned or failed. */
  boolean hasOutcome() {
    return response != null || failure != null;
  }

  boolean hasFile() {
    return response != null && response.getState() != FenceResponse.State.MISSING;
  }

  boolean hasGroup(long lsn) {
    return response != null && response.getLastLsn() >= lsn;
  }

  /** Returns whether this replica's return, or a declaration of its loss, could end a failure. */
  boolean isBlocking() {
    return !declaredLost && (!hasFile() || failure != null);
  }

  /** Returns whether a call is unanswered, or has failed without showing damage to the replica. */
  boolean isUnreachable() {
    if (failure == null) {
      return response == null;
    }
    Code code = RpcException.getCode(failure);
    return code != Code.CORRUPT && code != Code.NOT_FOUND;
  }

  @Override
  public String toString() {
    return "server %d: %s%s%s"
        .formatted(
            getServerId(),
            response == null ? "no response" : response.getState(),
            declaredLost ? ", declared lost" : "",
            failure == null ? "" : " (" + failure.getMessage() + ")");
  }
}
