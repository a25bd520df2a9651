package io.rowshard.node.http;

import io.rowshard.protocol.proto.DelayReport;

/**
 * One server's last load window. A latency counts from a request's arrival at the machine, and is 0
 * if there was none.
 *
 * @param cpuPressurePercent the share of time in which the server's process could not run
 */
public record ServerDelays(
    double writeP50Millis,
    double writeP99Millis,
    double readP50Millis,
    double readP99Millis,
    int cpuPressurePercent) {

  static ServerDelays create(DelayReport report) {
    return new ServerDelays(
        report.getWrites().getP50Micros() / 1e3,
        report.getWrites().getP99Micros() / 1e3,
        report.getReads().getP50Micros() / 1e3,
        report.getReads().getP99Micros() / 1e3,
        Math.round(100 * report.getCpuPressure()));
  }

  double getHighestP99Millis() {
    return Math.max(writeP99Millis, readP99Millis);
  }
}
