package io.rowshard.server.session;

import static io.rowshard.server.session.RangeSessions.MIN_RETENTION_MILLIS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the session whose outcomes have the largest product of size and age. A client that has
 * vanished with a batch thus goes long before one that keeps a few outcomes to resolve. One FIFO
 * queue for each power of two of the size makes every operation take constant time.
 */
final class EvictionQueue {
  private final List<Set<SessionOutcomes>> queuesBySizeClass =
      Stream.<Set<SessionOutcomes>>generate(LinkedHashSet::new).limit(Long.SIZE).toList();
  private long totalBytes;

  /** Follows a change of {@code outcomes}, which had {@code oldBytes}, or 0 if they are new. */
  void update(SessionOutcomes outcomes, long oldBytes, long nowMillis) {
    long newBytes = outcomes.getMemoryBytes();
    if (newBytes == 0) {
      remove(outcomes, oldBytes);
      return;
    }
    long firstSequence = outcomes.getAll().get(0).sequence();
    boolean isRenewed = firstSequence != outcomes.queuedSequence;
    if (isRenewed) {
      outcomes.queuedSequence = firstSequence;
      outcomes.queuedMillis = nowMillis;
    }
    totalBytes += newBytes - oldBytes;
    if (isRenewed || getQueue(oldBytes) != getQueue(newBytes)) {
      getQueue(oldBytes).remove(outcomes);
      getQueue(newBytes).add(outcomes);
    }
  }

  void remove(SessionOutcomes outcomes, long sizeBytes) {
    totalBytes -= sizeBytes;
    getQueue(sizeBytes).remove(outcomes);
  }

  long getTotalBytes() {
    return totalBytes;
  }

  List<SessionOutcomes> listOutcomes() {
    return queuesBySizeClass.stream().flatMap(Set::stream).toList();
  }

  /**
   * Returns null while the selected outcomes are so recent that their client may be retrying. The
   * caller then waits for them, instead of evicting many small outcomes.
   */
  @Nullable SessionOutcomes findVictim(long nowMillis) {
    SessionOutcomes victim = null;
    double maxScore = 0;
    for (Set<SessionOutcomes> queue : queuesBySizeClass) {
      if (!queue.isEmpty()) {
        SessionOutcomes oldest = queue.iterator().next();
        long ageMillis = nowMillis - oldest.queuedMillis;
        double score = (double) Math.max(ageMillis, MIN_RETENTION_MILLIS) * oldest.getMemoryBytes();
        if (score > maxScore) {
          victim = ageMillis < MIN_RETENTION_MILLIS ? null : oldest;
          maxScore = score;
        }
      }
    }
    return victim;
  }

  private Set<SessionOutcomes> getQueue(long sizeBytes) {
    return queuesBySizeClass.get(Long.SIZE - Long.numberOfLeadingZeros(sizeBytes));
  }
}
