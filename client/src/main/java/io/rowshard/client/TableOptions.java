package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.protocol.Limits;
import java.time.Duration;

/**
 * The settings of a table.
 *
 * @param timeToLive how long a cell is kept after its timestamp, which is the time of its write
 *     unless a put sets one; zero keeps it forever
 * @param idempotencyKeyRetention how long an idempotency key suppresses a repeated mutation
 */
public record TableOptions(Duration timeToLive, Duration idempotencyKeyRetention) {
  /** Cells are kept forever and idempotency keys for 24 hours. */
  public static final TableOptions DEFAULT =
      new TableOptions(Duration.ZERO, Duration.ofMillis(Limits.DEFAULT_KEY_RETENTION_MILLIS));

  public TableOptions {
    checkArgument(
        timeToLive.isZero() || timeToLive.toMillis() > 0,
        "timeToLive=%s must be zero or at least 1 ms",
        timeToLive);
    checkArgument(
        idempotencyKeyRetention.toMillis() > 0,
        "idempotencyKeyRetention=%s must be at least 1 ms",
        idempotencyKeyRetention);
  }

  public TableOptions withTimeToLive(Duration newTimeToLive) {
    return new TableOptions(newTimeToLive, idempotencyKeyRetention);
  }

  public TableOptions withIdempotencyKeyRetention(Duration newRetention) {
    return new TableOptions(timeToLive, newRetention);
  }
}
