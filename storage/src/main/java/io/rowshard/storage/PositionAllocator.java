package io.rowshard.storage;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.protocol.stream.Positions;

/** Numbers the changes of one server. Confined to the event loop. See {@link Positions}. */
public final class PositionAllocator {
  private long lastPosition;

  /** Adopts a committed tick that a coordinator has sent to this server's open log. */
  public void advanceTick(long tick) {
    lastPosition = Math.max(lastPosition, Positions.getTickStart(tick));
  }

  /** Returns a position that no change so far exceeds, and that every later one does. */
  public long getLastPosition() {
    return lastPosition;
  }

  /** A log runs out of registered segments long before a tick without a successor overflows. */
  public long allocatePosition() {
    checkState(
        Positions.getTick(lastPosition + 1) == Positions.getTick(lastPosition),
        "the tick of lastPosition=%s has no position left",
        lastPosition);
    return ++lastPosition;
  }
}
