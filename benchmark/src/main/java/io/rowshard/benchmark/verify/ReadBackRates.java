package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Watch;
import io.rowshard.benchmark.workload.Workload;

/**
 * One process's share of the gets per second that read back a watched server's puts. The shares of
 * all processes add up to a rate that does not depend on their number.
 */
record ReadBackRates(double duringLoad, double afterLoad) {
  static final ReadBackRates UNLIMITED =
      new ReadBackRates(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** Gets per put of the watched server, unless the puts would expire first. */
  private static final double MIN_GETS_PER_PUT = 0.25;

  /** The part of the time between the delay and the expiry that is not reserved for retries. */
  private static final double USABLE_TIME_FRACTION = 0.7;

  /** The busiest server's put rate, relative to the mean. */
  private static final double MAX_SKEW = 1.1;

  static ReadBackRates compute(Workload workload, Watch watch, Slice clientSlice) {
    Workload.Traffic traffic = workload.traffic();
    double putsPerSecond =
        traffic.rowsPerSecond()
            * (1 - traffic.incrementFraction() - traffic.appendFraction())
            * (traffic.watchedFraction() + MAX_SKEW / workload.tables().serverCount())
            * clientSlice.getLength()
            / traffic.clientCount();
    if (putsPerSecond <= 0) {
      return UNLIMITED; // A closed loop has no known rate, and yields to the gets.
    }
    double getsPerPut = MIN_GETS_PER_PUT;
    int timeToLiveSeconds = workload.tables().timeToLiveSeconds();
    if (timeToLiveSeconds > 0) {
      double windowSeconds = watch.toSecond() - watch.fromSecond();
      double maxLagSeconds =
          USABLE_TIME_FRACTION * Math.max(0, timeToLiveSeconds - workload.checks().delaySeconds());
      getsPerPut = Math.max(getsPerPut, windowSeconds / (windowSeconds + maxLagSeconds));
    }
    return new ReadBackRates(getsPerPut * putsPerSecond, putsPerSecond);
  }
}
