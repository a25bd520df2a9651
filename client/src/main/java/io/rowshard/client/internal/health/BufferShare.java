package io.rowshard.client.internal.health;

/** The buffer bytes that wait for one server, or for the ranges that keep refusing writes. */
public final class BufferShare {
  /** The sum over one client's unhealthy shares. */
  static final class UnhealthyTotal {
    long sizeBytes;
  }

  private final UnhealthyTotal total;
  private long sizeBytes;
  private boolean isUnhealthy;

  BufferShare(UnhealthyTotal total) {
    this.total = total;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  boolean isUnhealthy() {
    return isUnhealthy;
  }

  public void add(long deltaBytes) {
    sizeBytes += deltaBytes;
    if (isUnhealthy) {
      total.sizeBytes += deltaBytes;
    }
  }

  void setUnhealthy(boolean unhealthy) {
    if (isUnhealthy != unhealthy) {
      isUnhealthy = unhealthy;
      total.sizeBytes += unhealthy ? sizeBytes : -sizeBytes;
    }
  }
}
