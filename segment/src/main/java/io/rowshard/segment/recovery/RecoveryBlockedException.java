package io.rowshard.segment.recovery;

import com.google.common.collect.ImmutableList;
import io.rowshard.protocol.proto.ReplicaId;
import java.io.IOException;
import java.util.List;

/** A log's end or content cannot be established from the replicas that are available. */
final class RecoveryBlockedException extends IOException {
  private static final long serialVersionUID = 1L;

  private final ImmutableList<ReplicaId> missingReplicas;

  RecoveryBlockedException(String message, List<ReplicaId> missingReplicas) {
    super(message);
    this.missingReplicas = ImmutableList.copyOf(missingReplicas);
  }

  /**
   * Returns the replicas that must return or be declared lost; none if committed groups are gone.
   */
  List<ReplicaId> getMissingReplicas() {
    return missingReplicas;
  }
}
