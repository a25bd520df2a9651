package io.rowshard.coordinator.health;

import java.util.List;
import java.util.function.Predicate;

/**
 * How long a server's latency has been far above its peers', and how much load it must give up.
 *
 * @param score from 0 to 1, which a server reaches after one slow timeout of high latency
 * @param rangeLimit the number of ranges that the server may keep
 * @param limitNanos the time at which {@code rangeLimit} was last lowered
 */
public record Slowness(double score, int rangeLimit, long limitNanos) {
  static final Slowness NONE = new Slowness(0, Integer.MAX_VALUE, 0);
  private static final double SLOW_SCORE = 0.25;
  private static final double RECOVERED_SCORE = 0.5;
  private static final int MIN_HIGH_LATENCY_MILLIS = 250;
  private static final int HIGH_TO_QUARTILE_RATIO = 5;
  private static final double BUSY_TO_MEAN_RATIO = 2;
  private static final double MIN_BUSY_ROWS_PER_SECOND = 5000;

  /**
   * Returns the latency up to which a delay counts as the cluster's load, and not as one server's
   * fault. An idle server has no latency to compare with.
   */
  static long computeLatencyLimitMillis(List<Observation> servers) {
    boolean isClusterIdle = servers.stream().allMatch(server -> server.rowsPerSecond() == 0);
    int[] latenciesMillis =
        servers.stream()
            .filter(server -> isClusterIdle || server.rowsPerSecond() > 0)
            .mapToInt(Observation::latencyMillis)
            .sorted()
            .toArray();
    long upperQuartileMillis =
        latenciesMillis.length == 0 ? 0 : latenciesMillis[(latenciesMillis.length - 1) * 3 / 4];
    return Math.max(MIN_HIGH_LATENCY_MILLIS, HIGH_TO_QUARTILE_RATIO * upperQuartileMillis);
  }

  /**
   * Returns the test for a high latency among {@code servers}. A server far above the mean load is
   * exempt: its ranges would slow any other too.
   */
  static Predicate<Observation> createLatencyTest(List<Observation> servers) {
    long limitMillis = computeLatencyLimitMillis(servers);
    double meanRate = servers.stream().mapToDouble(Observation::rowsPerSecond).average().orElse(0);
    double busyRate = Math.max(MIN_BUSY_ROWS_PER_SECOND, BUSY_TO_MEAN_RATIO * meanRate);
    return server -> server.latencyMillis() > limitMillis && server.rowsPerSecond() < busyRate;
  }

  /** The score falls at half the rate, so a server that is slow half the time is found too. */
  Slowness addSample(boolean isLatencyHigh, double elapsedTimeouts) {
    double next = score + (isLatencyHigh ? elapsedTimeouts : -elapsedTimeouts / 2);
    return new Slowness(Math.max(0, Math.min(1, next)), rangeLimit, limitNanos);
  }

  public boolean isSlow() {
    return isShedding() || score >= SLOW_SCORE;
  }

  public boolean isShedding() {
    return rangeLimit != Integer.MAX_VALUE;
  }

  boolean hasRecovered() {
    return isShedding() && score <= RECOVERED_SCORE;
  }
}
