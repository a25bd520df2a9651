package io.rowshard.cli.data;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintWriter;
import java.util.Locale;

/** Counts rows or records, and reports the count and the rate every few seconds. */
final class Progress {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private final PrintWriter writer;
  private final String verb;
  private final String unit;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;
  private long count;

  Progress(PrintWriter writer, String verb, String unit) {
    this.writer = writer;
    this.verb = verb;
    this.unit = unit;
  }

  void incrementCount() {
    count++;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      writer.printf(
          Locale.ROOT,
          "%s %,d %s so far (%,.0f/s)%n",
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
