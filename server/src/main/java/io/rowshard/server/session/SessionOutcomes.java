package io.rowshard.server.session;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged outcomes of one session in one range, in sequence order. Only the first can be
 * a {@linkplain RetainedOutcome#isFloor floor}.
 */
final class SessionOutcomes {
  /** This object, its list and ID, and its entries in the range and in the eviction queue. */
  private static final int OBJECT_BYTES = 224;

  /** The memory of a session that has only a floor. */
  static final long FLOOR_BYTES = OBJECT_BYTES + RetainedOutcome.computeMemoryBytes(0);

  final RangeSessions range;
  final SessionId id;

  // Maintained by EvictionQueue.
  long queuedSequence;
  long queuedMillis;

  /** Maintained by {@link EvictionPolicy}. */
  boolean isClaimed;

  private final ArrayList<RetainedOutcome> outcomes = new ArrayList<>(1);
  private long memoryBytes;
  private long encodedBytes;

  SessionOutcomes(RangeSessions range, SessionId id) {
    this.range = range;
    this.id = id;
  }

  List<RetainedOutcome> getAll() {
    return outcomes;
  }

  long getLastSequence() {
    return outcomes.get(outcomes.size() - 1).sequence();
  }

  /** Returns the outcome of {@code sequence}, or the floor if that covers it. */
  @Nullable RetainedOutcome find(long sequence) {
    RetainedOutcome first = outcomes.get(0);
    if (first.isFloor() && sequence <= first.sequence()) {
      return first;
    }
    int index =
        Collections.binarySearch(Lists.transform(outcomes, RetainedOutcome::sequence), sequence);
    return index < 0 ? null : outcomes.get(index);
  }

  /** See {@link RangeSessions#findAcknowledgedIntervals}. {@code unknownSequences} is not empty. */
  List<SequenceInterval> findAcknowledgedIntervals(long sequence, long[] unknownSequences) {
    List<SequenceInterval> intervals = new ArrayList<>();
    long endSequence = unknownSequences[0];
    for (RetainedOutcome outcome : outcomes) {
      if (outcome.sequence() >= endSequence
          && outcome.sequence() < sequence
          && !outcome.isListed(unknownSequences)) {
        int nextIndex = -Arrays.binarySearch(unknownSequences, outcome.sequence()) - 1;
        endSequence =
            nextIndex == unknownSequences.length
                ? sequence
                : Math.min(sequence, unknownSequences[nextIndex]);
        intervals.add(new SequenceInterval(unknownSequences[nextIndex - 1] + 1, endSequence));
      }
    }
    return intervals;
  }

  void add(RetainedOutcome outcome) {
    outcomes.add(outcome);
    memoryBytes += outcome.getMemoryBytes();
    encodedBytes += outcome.getEncodedBytes();
  }

  void removeIf(Predicate<RetainedOutcome> filter) {
    int previousCount = outcomes.size();
    outcomes.removeIf(
        outcome -> {
          boolean isRemoved = filter.test(outcome);
          if (isRemoved) {
            memoryBytes -= outcome.getMemoryBytes();
            encodedBytes -= outcome.getEncodedBytes();
          }
          return isRemoved;
        });
    if (outcomes.size() < previousCount) {
      outcomes.trimToSize();
    }
  }

  void replaceAll(UnaryOperator<RetainedOutcome> replacement) {
    List<RetainedOutcome> replaced = outcomes.stream().map(replacement).toList();
    removeIf(outcome -> true);
    replaced.forEach(this::add);
  }

  long getMemoryBytes() {
    return outcomes.isEmpty() ? 0 : OBJECT_BYTES + memoryBytes;
  }

  long getEncodedBytes() {
    return encodedBytes;
  }
}
