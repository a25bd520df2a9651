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
          "no majority of the %d machines agrees on the time (%d respond), so expiry can stop and ranges may not open"
              .formatted(clocks.getMachineCount(), clocks.getRespondingMachineCount()));
    }
    for (ClockStatus.Skew skew : clocks.getSkewsList()) {
      problems.add(
          "the clock of %s on machine %s is %s %s"
              .formatted(
                  skew.getAddress(),
                  skew.getMachine(),
                  ValueType.formatQuantity(
                      SECONDS.toNanos(Math.round(Math.abs(skew.getSkewMillis()) / 1e3)),
                      ValueType.TIME_UNITS),
                  skew.getSkewMillis() > 0 ? "ahead" : "behind"));
    }
    return problems;
  }
}
