package io.rowshard.segment.recovery;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.segment.format.ReplicaName;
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

  RecoveryBlockedException(long fileId, String reason, List<Holder> holders) {
    this(
        "cannot recover segment %s, because %s: %s"
            .formatted(
                ReplicaName.formatId(fileId),
                reason,
                holders.stream().map(Holder::toString).collect(joining("; "))),
        holders.stream().filter(Holder::isBlocking).map(holder -> holder.replica).toList());
  }

  /** Names the missing replicas of several segments, so that an operator sees them at once. */
  static RecoveryBlockedException mergeFailures(List<? extends Throwable> failures) {
    return new RecoveryBlockedException(
        String.valueOf(failures.get(0).getMessage()),
        failures.stream()
            .flatMap(failure -> ((RecoveryBlockedException) failure).missingReplicas.stream())
            .toList());
  }

  /**
   * Returns the replicas that must return or be declared lost; none if committed groups are gone.
   */
  List<ReplicaId> getMissingReplicas() {
    return missingReplicas;
  }
}
