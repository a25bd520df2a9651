package io.rowshard.node.http;

import static java.util.stream.Collectors.joining;

import io.rowshard.protocol.proto.ClockStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Describes what an operator must correct about the machines' wall clocks. */
public final class ClockProblems {
  private ClockProblems() {}

  static List<String> listProblems(ClockStatus clocks) {
    List<String> problems = new ArrayList<>();
    if (clocks.getMajorityMissing()) {
      problems.add(
          "no majority of the %d machines agrees on the time (%d respond), or no majority of the servers' machines does, so expiry can lag and ranges may not open"
              .formatted(clocks.getMachineCount(), clocks.getRespondingMachineCount()));
    }
    if (clocks.getBackwardStepMillis() > 0) {
      problems.add(
          "most clocks are %s behind a time that they had reached, so ranges can refuse writes for that long"
              .formatted(formatMillis(clocks.getBackwardStepMillis())));
    }
    if (clocks.getRejectedStepMillis() > 0) {
      problems.add(
          "the cluster time ignores a forward step of %s of most servers' clocks; correct the clocks, or if they are correct, run 'rowshard confirm-time'"
              .formatted(formatMillis(clocks.getRejectedStepMillis())));
    }
    if (clocks.getUnconfirmedGapMillis() > 0) {
      problems.add(
          "the clocks are %s past the confirmed time, so requests for cells that may have expired fail; correct the clocks, or if they are correct, run 'rowshard confirm-time'"
              .formatted(formatMillis(clocks.getUnconfirmedGapMillis())));
    }
    if (clocks.getCatchUpMillis() > 0) {
      problems.add(
          "expiry is %s behind the clocks and catches up in as long, so requests for cells that may have expired time out; correct the clocks, or if they are correct, run 'rowshard upgrade finalize' and 'rowshard confirm-time'"
              .formatted(formatMillis(clocks.getCatchUpMillis())));
    }
    if (clocks.getSnapshotLeadMillis() > 0) {
      problems.add(
          "table '%s' was restored from a snapshot that is %s ahead of the cluster time, so it refuses puts with a current timestamp and can refuse current events for that long; correct the clocks, or export it and import it into a new table"
              .formatted(
                  clocks.getLeadingTableName(), formatMillis(clocks.getSnapshotLeadMillis())));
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

  /** Formats a duration, rounded to seconds, such as {@code 8d 2m 13s}. */
  public static String formatMillis(long millis) {
    Duration duration = Duration.ofSeconds(Math.round(millis / 1e3));
    String text =
        Stream.of(
                duration.toDays() + "d",
                duration.toHoursPart() + "h",
                duration.toMinutesPart() + "m",
                duration.toSecondsPart() + "s")
            .filter(part -> !part.startsWith("0"))
            .collect(joining(" "));
    return text.isEmpty() ? "0s" : text;
  }
}
