package io.rowshard.storage;

import io.rowshard.runtime.EventLoop;

/** Takes both times from the wall clock of {@code loop}. */
record WallStorageClock(EventLoop loop) implements StorageClock {
  @Override
  public long getTimeMillis() {
    return loop.getWallClockMillis();
  }

  @Override
  public long getExpiryTimeMillis() {
    return loop.getWallClockMillis();
  }
}
