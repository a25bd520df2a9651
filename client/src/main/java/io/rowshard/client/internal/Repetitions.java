package io.rowshard.client.internal;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Marks the mutation of a failure, until it is modified, as the same write as the failed one. */
public final class Repetitions {
  /** By {@link FailureLog#clientId}. Shared by a failure and all failures of its repetitions. */
  final Map<Object, Repetition> latestByClient;

  private final long fingerprint;

  private Repetitions(Map<Object, Repetition> latestByClient, long fingerprint) {
    this.latestByClient = latestByClient;
    this.fingerprint = fingerprint;
  }

  /**
   * Marks the mutation of a new {@code failure}, whose write is then its own first repetition.
   *
   * @param repetition that of the failed write, if it was already the mutation of a failure
   */
  public static void trackRepetitions(
      WriteException failure, @Nullable Repetition repetition, FailureLog failureLog) {
    Repetitions marker = markMutation(failure, repetition == null ? null : repetition.source);
    if (repetition == null && failure.getStatus() == WriteStatus.UNKNOWN) {
      marker.latestByClient.put(
          failureLog.clientId, Repetition.forFailure(failureLog.clientId, marker, failure));
    }
  }

  /** Marks the mutation of {@code failure} as the same write as that of {@code source}, if set. */
  @CanIgnoreReturnValue
  static Repetitions markMutation(WriteException failure, @Nullable Repetitions source) {
    Mutation copy = failure.getMutation();
    Repetitions marker =
        new Repetitions(
            source == null ? new ConcurrentHashMap<>(1) : source.latestByClient,
            MutationFingerprint.computeFingerprint(copy));
    copy.setRepetitions(marker);
    return marker;
  }

  /**
   * Returns null unless {@code mutation} is the unchanged mutation of a failure. A modified one
   * loses its marker, so it remains a new write if the modification is reverted.
   */
  static @Nullable Repetitions findRepetitions(Mutation mutation) {
    if (!(mutation.getRepetitions() instanceof Repetitions marker)) {
      return null;
    }
    if (marker.fingerprint == MutationFingerprint.computeFingerprint(mutation)) {
      return marker;
    }
    mutation.setRepetitions(null);
    return null;
  }
}
