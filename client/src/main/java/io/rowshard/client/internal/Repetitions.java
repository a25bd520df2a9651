package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.WriteException;
import io.rowshard.client.internal.WriteDeduplicator.Repetition;
import io.rowshard.client.internal.WriteDeduplicator.RepetitionKey;
import io.rowshard.client.internal.write.PendingWrite;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The state of a {@link WriteDeduplicator} that lives as long as one failure's mutation. */
public final class Repetitions {
  /** Shared by a failure and all failures of its repetitions. */
  volatile Map<RepetitionKey, Repetition> latestByKey = new ConcurrentHashMap<>(1);

  /** See {@link PendingWrite#callIndex}. */
  volatile long callIndex = Long.MAX_VALUE;

  /** Whether {@code resolve} has returned {@code NOT_APPLIED} for this failure. */
  volatile boolean isResolvedAsNotApplied;

  /** Must be called before another thread can see {@code failure}, the outcome of {@code write}. */
  public static void copyCallIndex(PendingWrite write, WriteException failure) {
    getRepetitions(failure).callIndex = write.callIndex;
  }

  static Repetitions getRepetitions(WriteException failure) {
    return (Repetitions) requireNonNull(failure.getMutation().getRepetitions());
  }
}
