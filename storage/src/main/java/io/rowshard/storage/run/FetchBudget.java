package io.rowshard.storage.run;

/**
 * The memory that the sources of one scan page share for reading ahead. A source that gets none
 * reads one block at a time. Confined to the event loop.
 */
public final class FetchBudget {
  private long remainingBytes;

  public FetchBudget(long byteCount) {
    remainingBytes = byteCount;
  }

  /** Takes up to {@code requestedBytes} until the page ends, and returns how many it took. */
  int acquireBytes(int requestedBytes) {
    int grantedBytes = (int) Math.min(requestedBytes, remainingBytes);
    remainingBytes -= grantedBytes;
    return grantedBytes;
  }
}
