package io.rowshard.cli.data;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintWriter;
import java.util.Locale;

/** Counts rows, and reports the count and the rate every few seconds. */
final class Progress {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private final PrintWriter writer;
  private final String verb;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;
  private long rowCount;

  Progress(PrintWriter writer, String verb) {
    this.writer = writer;
    this.verb = verb;
  }

  void countRow() {
    rowCount++;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      writer.printf(
          Locale.ROOT,
          "%s %,d rows so far (%,.0f rows/s)%n",
          verb,
          rowCount,
          rowCount * 1e9 / (nowNanos - startNanos));
    }
  }

  long getRowCount() {
    return rowCount;
  }
}
