package io.rowshard.cli.admin;

import io.rowshard.cli.data.Output;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.LossReport.AffectedRange;
import io.rowshard.protocol.proto.TimeWindow;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats a {@link LossReport} as text or JSON. */
final class LossReports {
  private static final List<String> HEADER =
      List.of(
          "TABLE", "START KEY", "END KEY", "FROM", "TO", "UNFLUSHED WRITES", "RUNS", "RUN BYTES");

  private LossReports() {}

  static String describeRanges(LossReport report) {
    return "%d ranges of the tables %s"
        .formatted(report.getRangeCount(), String.join(", ", report.getTableNamesList()));
  }

  static String describeWindow(TimeWindow window) {
    String bounds =
        "from %s to %s"
            .formatted(formatTime(window.getStartMillis()), formatTime(window.getEndMillis()));
    return window.getStartMillis() == 0 || window.getEndMillis() == 0
        ? bounds
        : "%s (%d s)"
            .formatted(bounds, (window.getEndMillis() - window.getStartMillis() + 999) / 1000);
  }

  static String formatTime(long timeMillis) {
    return timeMillis == 0 ? "(any time)" : Instant.ofEpochMilli(timeMillis).toString();
  }

  static void printReport(Output output, LossReport report, String summary) {
    List<String> lines = new ArrayList<>(List.of(summary));
    if (report.getRangesCount() > 0) {
      lines.add(
          Output.formatTable(
              HEADER, report.getRangesList().stream().map(LossReports::createRow).toList()));
    }
    int listedCount =
        report.getRangesList().stream()
            .mapToInt(range -> 1 + range.getAdditionalRangeCount())
            .sum();
    if (report.getRangeCount() > listedCount) {
      lines.add("and " + (report.getRangeCount() - listedCount) + " more ranges");
    }
    output.printResult(
        String.join("\n", lines),
        Output.createObject(
            "summary",
            summary,
            "time",
            createJsonTime(report.getTimeMillis()),
            "tables",
            report.getTableNamesList(),
            "window",
            report.hasWindow() ? createJsonWindow(report.getWindow()) : null,
            "declared_servers",
            report.getDeclaredServersList(),
            "returned_servers",
            report.getReturnedServersList(),
            "undecided_log_count",
            report.getUndecidedLogCount(),
            "range_count",
            report.getRangeCount(),
            "ranges",
            report.getRangesList().stream().map(LossReports::createJsonRange).toList()));
  }

  private static List<Object> createRow(AffectedRange range) {
    return List.of(
        range.getTableName(),
        range.getStartKey().isEmpty()
            ? "(first)"
            : Keys.formatForDisplay(range.getStartKey().toByteArray()),
        range.getEndKey().isEmpty()
            ? "(last)"
            : Keys.formatForDisplay(range.getEndKey().toByteArray()),
        range.hasWindow() ? formatTime(range.getWindow().getStartMillis()) : "-",
        range.hasWindow() ? formatTime(range.getWindow().getEndMillis()) : "-",
        range.getLogAffected() ? "yes" : "no",
        range.getRunCount(),
        range.getRunBytes());
  }

  private static Object createJsonRange(AffectedRange range) {
    return Output.createObject(
        "table",
        range.getTableName(),
        "start_key",
        Keys.formatForDisplay(range.getStartKey().toByteArray()),
        "end_key",
        Keys.formatForDisplay(range.getEndKey().toByteArray()),
        "window",
        range.hasWindow() ? createJsonWindow(range.getWindow()) : null,
        "log_affected",
        range.getLogAffected(),
        "run_count",
        range.getRunCount(),
        "run_bytes",
        range.getRunBytes());
  }

  private static Object createJsonWindow(TimeWindow window) {
    return Output.createObject(
        "start",
        createJsonTime(window.getStartMillis()),
        "end",
        createJsonTime(window.getEndMillis()));
  }

  private static @Nullable String createJsonTime(long timeMillis) {
    return timeMillis == 0 ? null : formatTime(timeMillis);
  }
}
