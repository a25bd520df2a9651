package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The limit on the writes of all clients to one table. One rate is positive, and the other is 0.
 *
 * @param rowsPerSecond counts mutations
 * @param bytesPerSecond counts the mutations' encoded size: keys, columns, values and headers
 */
public record Quota(long rowsPerSecond, long bytesPerSecond) {
  public Quota {
    checkArgument(
        Math.min(rowsPerSecond, bytesPerSecond) == 0 && rowsPerSecond != bytesPerSecond,
        "one of rowsPerSecond=%s and bytesPerSecond=%s must be positive, and the other 0",
        rowsPerSecond,
        bytesPerSecond);
  }

  public static Quota ofRowsPerSecond(long rowsPerSecond) {
    return new Quota(rowsPerSecond, 0);
  }

  public static Quota ofBytesPerSecond(long bytesPerSecond) {
    return new Quota(0, bytesPerSecond);
  }
}
