package io.rowshard.server.admission;

import static com.google.common.base.Preconditions.checkState;

/** Counts the bytes of one kind of buffer against a limit. */
public final class MemoryPool {
  private final long capacityBytes;
  private long limitBytes;
  private long usedBytes;

  public MemoryPool(long limitBytes) {
    capacityBytes = limitBytes;
    this.limitBytes = limitBytes;
  }

  /**
   * Sets the limit to {@code lentBytes} below its initial value, or above it if that is negative.
   * The use may then exceed it.
   */
  public void setLentBytes(long lentBytes) {
    limitBytes = capacityBytes - lentBytes;
  }

  /**
   * Returns whether one consumer may grow to {@code demandBytes}.
   *
   * <p>The first half of the pool is open to any demand, so no request is too large ever to be
   * admitted. Beyond it, a consumer must leave as much free as it holds. Large consumers are thus
   * refused first, and however many there are, they leave memory for smaller ones.
   */
  public boolean admits(long demandBytes) {
    return admits(demandBytes, 0);
  }

  /** Like {@link #admits(long)}, as if {@code exemptBytes} of the used memory were free. */
  boolean admits(long demandBytes, long exemptBytes) {
    return isSpare(-exemptBytes) || 2 * demandBytes <= getFreeBytes() + exemptBytes;
  }

  /** Returns whether speculative work may take {@code byteCount} bytes. */
  public boolean isSpare(long byteCount) {
    return usedBytes + byteCount <= limitBytes / 2;
  }

  /** Returns whether more than half of the pool is in use. */
  public boolean isScarce() {
    return !isSpare(0);
  }

  /** Counts {@code byteCount} bytes as used. The caller has decided that they are admitted. */
  public void reserve(long byteCount) {
    usedBytes += byteCount;
  }

  public void release(long byteCount) {
    checkState(byteCount <= usedBytes, "byteCount=%s exceeds usedBytes=%s", byteCount, usedBytes);
    usedBytes -= byteCount;
  }

  /** Replaces a reservation of {@code oldBytes} with the measured size, which is already in use. */
  public void resize(long oldBytes, long newBytes) {
    release(oldBytes);
    reserve(newBytes);
  }

  /** Returns the limit without any loan. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public long getFreeBytes() {
    return limitBytes - usedBytes;
  }
}
