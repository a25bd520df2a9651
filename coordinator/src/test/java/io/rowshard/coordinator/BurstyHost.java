package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Random;

/**
 * A model server's host, which withholds CPU in bursts. The parameters fit the measurements of 300
 * virtual machines in {@code journal/design/failover/cpu-pressure.md}.
 */
final class BurstyHost {
  static final double TICK_SECONDS = 0.25;
  static final int ROWS_PER_RANGE = 33;
  private static final double BURST_SECONDS = 25;
  private static final double NOISE_SECONDS = 1.5;
  private static final double PRESSURE_SECONDS = 2.5;

  /** The standard deviation of the logarithm of the delays within one tick. */
  private static final double WRITE_SIGMA = 0.8;

  private final ModelServer server;
  private final Random random;
  private final int meanRangeCount;
  private double burstLevel;
  private double noiseLevel;
  private double pressure;
  private double medianMillis;

  BurstyHost(ModelServer server, long seed, int meanRangeCount) {
    this.server = server;
    this.meanRangeCount = meanRangeCount;
    random = new Random(seed);
    burstLevel = random.nextGaussian();
    // With 45% withheld, a planned move takes over a second.
    server.releaseDelayNanos =
        () ->
            MILLISECONDS.toNanos((long) ((100 + 20 * medianMillis) * (0.5 + random.nextDouble())));
  }

  /** Returns 5.5% for the median host, and over 40% for one in forty. */
  private double getWithheldShare() {
    return 0.7 / (1 + Math.exp(2.45 - 1.4 * burstLevel));
  }

  /** Draws the next tick, and sets the server's report. */
  void advanceTick() {
    burstLevel = advanceLevel(burstLevel, BURST_SECONDS);
    noiseLevel = advanceLevel(noiseLevel, NOISE_SECONDS);
    double withheldShare = getWithheldShare();
    int rangeCount = server.getRanges().size();
    // A server without ranges still follows other logs.
    double demand = 0.4 + 0.6 * rangeCount / meanRangeCount;
    double noise = Math.exp(0.5 * noiseLevel);
    medianMillis = (5 + 550 * Math.pow(withheldShare, 3) * demand * demand) * noise;
    double recentPressure = Math.min(0.8, withheldShare * withheldShare * Math.sqrt(noise));
    pressure += (recentPressure - pressure) * TICK_SECONDS / PRESSURE_SECONDS;
    double maxMillis = 10 + medianMillis * random.nextDouble(2, 5);
    server
        .health
        .setMedianWriteLatencyMillis(rangeCount == 0 ? 0 : (int) medianMillis)
        .setMaxWriteLatencyMillis(rangeCount == 0 ? 0 : (int) maxMillis)
        .setLoopDelayMillis((int) (maxMillis * random.nextDouble(0.1, 0.4)))
        .setRowsPerSecond(rangeCount * ROWS_PER_RANGE)
        .getDelaysBuilder()
        .setCpuPressure((float) pressure)
        .setRecentCpuPressure((float) recentPressure);
  }

  /** Advances a standard normal process whose correlation decays in {@code decaySeconds}. */
  private double advanceLevel(double level, double decaySeconds) {
    double correlation = Math.exp(-TICK_SECONDS / decaySeconds);
    return correlation * level + Math.sqrt(1 - correlation * correlation) * random.nextGaussian();
  }

  /** Returns the share of this tick's writes that wait over 150 ms. */
  double computeSlowWriteShare() {
    // The logistic function approximates the normal distribution.
    return 1 / (1 + Math.pow(150 / medianMillis, 1.7 / WRITE_SIGMA));
  }
}
