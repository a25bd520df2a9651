package io.rowshard.coordinator.health;

import java.util.List;

/**
 * Compares one server's CPU pressure and load with the cluster's, so that a pressure which most
 * servers share moves no range.
 */
record CpuPressures(double medianPressure, double meanRangeCount) {
  /** With this excess, about 5% of a virtual machine's writes take over 150 ms. */
  private static final double HIGH_EXCESS = 0.1;

  static CpuPressures computePressures(List<Observation> servers) {
    return new CpuPressures(
        Quartiles.computeMedian(servers.stream().mapToDouble(Observation::cpuPressure)),
        servers.stream().mapToInt(Observation::rangeCount).average().orElse(0));
  }

  /**
   * Returns whether the server keeps more load than its pressure permits. That shows seconds before
   * its delay is high, while planned moves are still fast.
   */
  boolean isLoadExcessive(Observation server, Capacity capacity) {
    return isPressureHigh(server)
        && Math.min(getLoadShare(server), capacity.share())
            > Capacity.computeShareUnderPressure(getExcess(server));
  }

  boolean isPressureHigh(Observation server) {
    return getExcess(server) > HIGH_EXCESS;
  }

  double getExcess(Observation server) {
    return server.cpuPressure() - medianPressure;
  }

  /** Counts one range more, because a healthy server of a small table may have none. */
  double getLoadShare(Observation server) {
    return (server.rangeCount() + 1) / (meanRangeCount + 1);
  }
}
