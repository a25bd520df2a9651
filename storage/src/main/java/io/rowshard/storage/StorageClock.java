package io.rowshard.storage;

/** The times that the engine uses, in epoch milliseconds. Called on the event loop. */
public interface StorageClock {
  /** Returns an estimate of the current time. */
  long getTimeMillis();

  /** Returns the timestamp for a write. */
  default long getTimestampMillis() {
    return getTimeMillis();
  }

  /**
   * Returns the time by which entries expire. Expiry cannot be undone, so this may lag behind
   * {@link #getTimeMillis}, but must not be below the value that an earlier owner of a range has
   * used.
   */
  long getExpiryTimeMillis();

  /**
   * Returns the time that {@link #getExpiryTimeMillis} should have reached, or 0. A cell that is
   * expired only at this time is <em>overdue</em>: it is not live, but a later owner or a longer
   * time to live could return it, so no result may depend on it.
   */
  default long getDueExpiryTimeMillis() {
    return 0;
  }

  /**
   * Returns the time by which flushes and compactions remove entries. It is below {@link
   * #getExpiryTimeMillis} while a snapshot that is being created needs entries that have expired.
   */
  default long getRetentionTimeMillis() {
    return getExpiryTimeMillis();
  }
}
