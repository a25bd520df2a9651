package io.rowshard.client;

/**
 * For the gateway: how far back a table detects the repetition of an idempotency key.
 *
 * @param tableId differs for each table that has had the name, and is 0 if none has it
 * @param retentionMillis the table's present key retention
 * @param maxAgeMillis a further bound, from the table's creation or a formerly shorter retention
 */
public record KeyHistory(int tableId, long retentionMillis, long maxAgeMillis) {
  /**
   * Returns for how long a write may still take effect if an attempt from {@code ageMillis} ago may
   * have used its key. That is not positive if the table could lack the key already.
   */
  public long computeRemainingMillis(long ageMillis) {
    // The last quarter allows for the differences among the servers' clocks.
    return ageMillis >= maxAgeMillis ? 0 : retentionMillis / 4 * 3 - ageMillis;
  }
}
