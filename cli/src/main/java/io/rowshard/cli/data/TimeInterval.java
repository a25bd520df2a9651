package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.ReadOptions;
import picocli.CommandLine.Option;

/** The flags that select cells by their timestamps. */
final class TimeInterval {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimestampConverter.class,
      description =
          "The earliest timestamp of a cell: 2027-01-08T12:00:00Z, or epoch milliseconds.")
  private long startMillis = Long.MIN_VALUE;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimestampConverter.class,
      description = "The exclusive end of the timestamps.")
  private long endMillis = Long.MAX_VALUE;

  ReadOptions createOptions() {
    checkArgument(startMillis <= endMillis, "--since must not be after --until");
    return ReadOptions.DEFAULT.withTimeRange(startMillis, endMillis);
  }
}
