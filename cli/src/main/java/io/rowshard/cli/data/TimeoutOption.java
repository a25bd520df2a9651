package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.cli.node.DurationConverter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag {@code --timeout}. */
public final class TimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Limit on each operation with its retries, such as 10s or 5min; at most 1h.")
  private @Nullable Duration timeout;

  public Duration getTimeout(Duration defaultTimeout) {
    Duration result = timeout == null ? defaultTimeout : timeout;
    checkArgument(
        result.toMillis() >= 100 && result.compareTo(Duration.ofHours(1)) <= 0,
        "--timeout=%sms must be from 100ms to 1h",
        result.toMillis());
    return result;
  }
}
