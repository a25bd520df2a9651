package io.rowshard.cli.data;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintWriter;
import java.util.Locale;

/** Counts rows or records, and reports the count and the rate every few seconds. */
final class Progress {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final int BAR_WIDTH = 20;

  private final PrintWriter writer;
  private final String verb;
  private final String unit;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;
  private long count;
  private int finishedRangeCount;
  private int rangeCount;

  Progress(PrintWriter writer, String verb, String unit) {
    this.writer = writer;
    this.verb = verb;
    this.unit = unit;
  }

  void incrementCount() {
    count++;
    reportIfDue();
  }

  /** Makes the reports start with a bar, unless there is only one range. */
  void setFinishedRanges(int finishedRangeCount, int rangeCount) {
    this.finishedRangeCount = finishedRangeCount;
    this.rangeCount = rangeCount;
    reportIfDue();
  }

  String formatBar() {
    if (rangeCount <= 1) {
      return "";
    }
    int filledWidth = (int) ((long) BAR_WIDTH * finishedRangeCount / rangeCount);
    return String.format(
        Locale.ROOT,
        "[%s%s] %,d/%,d ranges, ",
        "#".repeat(filledWidth),
        "-".repeat(BAR_WIDTH - filledWidth),
        finishedRangeCount,
        rangeCount);
  }

  private void reportIfDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      writer.printf(
          Locale.ROOT,
          "%s%s %,d %s so far (%,.0f/s)%n",
          formatBar(),
          verb,
          count,
          unit,
          count * 1e9 / (nowNanos - startNanos));
    }
  }

  long getCount() {
    return count;
  }
}
