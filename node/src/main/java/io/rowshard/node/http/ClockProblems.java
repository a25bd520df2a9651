package io.rowshard.node.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.node.config.ValueType;
import io.rowshard.protocol.proto.ClockStatus;
import java.util.ArrayList;
import java.util.List;

/** Describes what an operator must correct about the machines' wall clocks. */
final class ClockProblems {
  private ClockProblems() {}

  static List<String> listProblems(ClockStatus clocks) {
    List<String> problems = new ArrayList<>();
    if (clocks.getMajorityMissing()) {
      problems.add(
          "no majority of the %d machines agrees on the time (%d respond), or no majority of the servers' machines does, so expiry can lag and ranges may not open"
              .formatted(clocks.getMachineCount(), clocks.getRespondingMachineCount()));
    }
    if (clocks.getSetbackMillis() > 0) {
      problems.add(
          "most clocks are %s behind a time that they had reached, so ranges can refuse writes for that long"
              .formatted(formatMillis(clocks.getSetbackMillis())));
    }
    if (clocks.getRejectedStepMillis() > 0) {
      problems.add(
          "the cluster time ignores a forward step of %s of most servers' clocks; correct the clocks, or if they are correct, stop all nodes and start them again"
              .formatted(formatMillis(clocks.getRejectedStepMillis())));
    }
    for (ClockStatus.Skew skew : clocks.getSkewsList()) {
      problems.add(
          "the clock of %s on machine %s is %s %s"
              .formatted(
                  skew.getAddress(),
                  skew.getMachine(),
                  formatMillis(Math.abs(skew.getSkewMillis())),
                  skew.getSkewMillis() > 0 ? "ahead" : "behind"));
    }
    return problems;
  }

  private static String formatMillis(long millis) {
    return ValueType.formatQuantity(
        SECONDS.toNanos(Math.round(millis / 1e3)), ValueType.TIME_UNITS);
  }
}
