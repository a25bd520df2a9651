package io.rowshard.benchmark.workload;

/**
 * The rate rises linearly during the ramp and is then constant. Only the last phase is reported.
 */
public record Phases(int rampSeconds, int warmUpSeconds, int measuredSeconds) {
  public int getMeasurementStartSecond() {
    return rampSeconds + warmUpSeconds;
  }

  public int getEndSecond() {
    return getMeasurementStartSecond() + measuredSeconds;
  }

  public boolean isMeasured(int second) {
    return second >= getMeasurementStartSecond() && second < getEndSecond();
  }

  /**
   * Returns the time by which as many rows are due as in {@code fullRateSeconds} without a ramp.
   */
  public double toElapsedSeconds(double fullRateSeconds) {
    return fullRateSeconds < rampSeconds / 2.0
        ? Math.sqrt(2 * fullRateSeconds * rampSeconds)
        : fullRateSeconds + rampSeconds / 2.0;
  }

  public String getPhaseName(int second) {
    if (second < rampSeconds) {
      return "ramp";
    }
    if (second < getMeasurementStartSecond()) {
      return "warm-up";
    }
    return second < getEndSecond() ? "measure" : "drain";
  }
}
