package io.rowshard.testing.stress;

import io.rowshard.cli.LocalNode;
import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Pins each server to one core, finds the cluster's peak rate of puts, and then offers three times
 * that rate. A quarter of the peak is offered before the overload and after it, to compare the
 * latencies.
 */
final class SustainedOverload {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(20);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(10);
  private static final double FIRST_ROWS_PER_SECOND = 20_000;
  private static final double RATE_STEP = 1.4;

  /** The search for the peak ends at the first rate of which a smaller share is saved. */
  private static final double MIN_SAVED_SHARE = 0.75;

  private SustainedOverload() {}

  static void offerTripleLoad(StressRun run) {
    List<LocalNode> servers = run.getCluster().getServers();
    for (int index = 0; index < servers.size(); index++) {
      run.getCluster()
          .pinToCore(
              servers.get(index),
              Math.floorMod(-1 - index, Runtime.getRuntime().availableProcessors()));
    }
    PacedPuts puts = new PacedPuts(run);
    double peakRate = findPeakRate(puts);
    run.addFigure("peak_rows_per_second", Math.round(peakRate));
    measureLightLoad(run, puts, peakRate, "before_");

    run.measureWithProbe(
        () -> {
          PacedPuts.Phase overload = puts.offerRows(3 * peakRate, run.getOverloadDuration());
          run.addFigure("overload_rows_per_second", Math.round(overload.savedRowsPerSecond()));
          run.addFigure(
              "overload_percent_of_peak",
              Math.round(100 * overload.savedRowsPerSecond() / peakRate));
          measureLightLoad(run, puts, peakRate, "after_");
        });
    puts.verifyRows();
  }

  private static double findPeakRate(PacedPuts puts) {
    double peakRate = 0;
    for (double rate = FIRST_ROWS_PER_SECOND; ; rate *= RATE_STEP) {
      double savedRate = puts.offerRows(rate, PHASE_DURATION).savedRowsPerSecond();
      System.out.printf(
          "offered_rows_per_second=%.0f saved_rows_per_second=%.0f%n", rate, savedRate);
      peakRate = Math.max(peakRate, savedRate);
      if (savedRate < MIN_SAVED_SHARE * rate) {
        return peakRate;
      }
    }
  }

  private static void measureLightLoad(
      StressRun run, PacedPuts puts, double peakRate, String namePrefix) {
    puts.offerRows(peakRate / 4, RECOVERY_DURATION);
    Histogram nanos = puts.offerRows(peakRate / 4, RECOVERY_DURATION).latencyNanos();
    puts.waitForOutcomes();
    run.addLatencyFigures(namePrefix, nanos);
  }
}
