package io.rowshard.storage;

/** The two times that the engine uses, in epoch milliseconds. Called on the event loop. */
public interface StorageClock {
  /** Returns the timestamp for a write. */
  long getTimeMillis();

  /**
   * Returns the time by which entries expire. Expiry cannot be undone, so this may lag behind
   * {@link #getTimeMillis}, but must not be below the value that an earlier owner of a range has
   * used.
   */
  long getExpiryTimeMillis();
}
