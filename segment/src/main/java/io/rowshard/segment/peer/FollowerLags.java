package io.rowshard.segment.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Finds the followers that are slower than most, although they are rarely late. A commit waits for
 * its slowest replica, so each of their short stalls delays the owner's writes.
 *
 * <p>A follower's lag counts from the first acknowledgement of the same append, which excludes the
 * owner's own stalls. It covers the follower's CPU, its disk and the network path.
 */
public final class FollowerLags {
  private static final long EVALUATION_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** An avoided follower gets no appends, so it is measured anew after this time. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(60);

  private static final int MIN_SAMPLE_COUNT = 32;
  private static final int MAX_SAMPLE_COUNT = 512;

  /** A smaller difference from the median is not worth a change of the spare segments. */
  private static final long MIN_EXCESS_NANOS = MICROSECONDS.toNanos(200);

  private static final double MIN_RATIO = 1.1;

  private static final class Lag {
    double meanNanos;
    int sampleCount;
    long lastSampleNanos;
  }

  private final Int2ObjectMap<Lag> lagsByServerId = new Int2ObjectOpenHashMap<>();
  private final IntSet laggingServerIds = new IntOpenHashSet();
  private long nextEvaluationNanos;

  FollowerLags() {}

  public void recordLag(int serverId, long lagNanos, long nowNanos) {
    Lag lag = lagsByServerId.computeIfAbsent(serverId, id -> new Lag());
    lag.sampleCount = Math.min(lag.sampleCount + 1, MAX_SAMPLE_COUNT);
    lag.meanNanos += (lagNanos - lag.meanNanos) / lag.sampleCount;
    lag.lastSampleNanos = nowNanos;
    if (nowNanos >= nextEvaluationNanos) {
      nextEvaluationNanos = nowNanos + EVALUATION_INTERVAL_NANOS;
      evaluateLags(nowNanos);
    }
  }

  /** Holds for fewer than half of the measured followers. */
  boolean isLagging(int serverId) {
    return laggingServerIds.contains(serverId);
  }

  private void evaluateLags(long nowNanos) {
    lagsByServerId.values().removeIf(lag -> nowNanos - lag.lastSampleNanos >= RETENTION_NANOS);
    double[] sortedNanos =
        lagsByServerId.values().stream()
            .filter(lag -> lag.sampleCount >= MIN_SAMPLE_COUNT)
            .mapToDouble(lag -> lag.meanNanos)
            .sorted()
            .toArray();
    laggingServerIds.clear();
    for (Int2ObjectMap.Entry<Lag> entry : lagsByServerId.int2ObjectEntrySet()) {
      Lag lag = entry.getValue();
      if (lag.sampleCount >= MIN_SAMPLE_COUNT
          && lag.meanNanos > MIN_RATIO * sortedNanos[sortedNanos.length / 2] + MIN_EXCESS_NANOS) {
        laggingServerIds.add(entry.getIntKey());
      }
    }
  }
}
