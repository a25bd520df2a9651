package io.rowshard.segment.recovery;

import io.rowshard.protocol.proto.FenceResponse;
import io.rowshard.protocol.proto.ReplicaId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What one attempt of a recovery knows about one replica of a segment. */
final class Holder {
  final ReplicaId replica;
  final boolean declaredLost;
  @Nullable FenceResponse response;

  /** The failure of the last fence or, if there is a {@link #response}, of the read. */
  @Nullable IOException failure;

  boolean readStarted;

  Holder(ReplicaId replica, boolean declaredLost) {
    this.replica = replica;
    this.declaredLost = declaredLost;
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
