package io.rowshard.segment.recovery;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.segment.format.ReplicaName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log's end or content cannot be established from the replicas that are available. */
public final class RecoveryBlockedException extends IOException {
  private static final long serialVersionUID = 1L;

  private final ImmutableList<ReplicaId> missingReplicas;
  private final ImmutableList<Integer> unreachableServerIds;

  RecoveryBlockedException(String message, List<ReplicaId> missingReplicas) {
    this(message, missingReplicas, List.of());
  }

  private RecoveryBlockedException(
      String message, List<ReplicaId> missingReplicas, List<Integer> unreachableServerIds) {
    super(message);
    this.unreachableServerIds = ImmutableList.copyOf(unreachableServerIds);
    this.missingReplicas = ImmutableList.copyOf(missingReplicas);
  }

  RecoveryBlockedException(long fileId, String reason, List<Holder> holders) {
    this(
        "cannot recover segment %s, because %s: %s"
            .formatted(
                ReplicaName.formatId(fileId),
                reason,
                holders.stream().map(Holder::toString).collect(joining("; "))),
        holders.stream().filter(Holder::isBlocking).map(holder -> holder.replica).toList(),
        holders.stream().filter(Holder::isUnreachable).map(Holder::getServerId).toList());
  }

  /**
   * Waits for the work on all {@code segments}. A failure names the missing replicas of each, so
   * that an operator sees them at once.
   */
  static CompletableFuture<Void> awaitAll(List<? extends CompletableFuture<?>> segments) {
    return CompletableFuture.allOf(segments.toArray(CompletableFuture<?>[]::new))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(mergeFailures(segments)));
  }

  private static RecoveryBlockedException mergeFailures(
      List<? extends CompletableFuture<?>> segments) {
    List<RecoveryBlockedException> failures = new ArrayList<>();
    for (CompletableFuture<?> segment : segments) {
      if (segment.handle((result, failure) -> failure).join()
          instanceof RecoveryBlockedException blocked) {
        failures.add(blocked);
      }
    }
    return new RecoveryBlockedException(
        String.valueOf(failures.get(0).getMessage()),
        failures.stream().flatMap(failure -> failure.missingReplicas.stream()).toList(),
        failures.stream().flatMap(failure -> failure.unreachableServerIds.stream()).toList());
  }

  /** Returns the holders that have not shown their replica to be missing or corrupt. */
  public List<Integer> getUnreachableServerIds() {
    return unreachableServerIds;
  }

  /**
   * Returns the replicas that must return or be declared lost; none if committed groups are gone.
   */
  List<ReplicaId> getMissingReplicas() {
    return missingReplicas;
  }
}
