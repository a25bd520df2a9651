package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.WriteException;
import io.rowshard.client.internal.WriteDeduplicator.Repetition;
import io.rowshard.client.internal.WriteDeduplicator.RepetitionKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The state of a {@link WriteDeduplicator} that lives as long as one failure's mutation. */
public final class Repetitions {
  /** Shared by a failure and all failures of its repetitions. */
  volatile Map<RepetitionKey, Repetition> latestByKey = new ConcurrentHashMap<>(1);

  /** Whether {@code resolve} has returned {@code NOT_APPLIED} for this failure. */
  volatile boolean isResolvedAsNotApplied;

  /** Marks the mutation of a new {@code failure} as one to save once, and returns the failure. */
  public static WriteException trackRepetitions(WriteException failure) {
    failure.getMutation().setRepetitions(new Repetitions());
    return failure;
  }

  static Repetitions getRepetitions(WriteException failure) {
    return (Repetitions) requireNonNull(failure.getMutation().getRepetitions());
  }
}
