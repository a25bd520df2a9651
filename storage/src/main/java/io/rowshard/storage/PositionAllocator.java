package io.rowshard.storage;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.protocol.proto.TickTerm;
import io.rowshard.protocol.stream.Positions;
import io.rowshard.protocol.stream.TickTerms;
import java.util.List;

/** Numbers the changes of one server. Confined to the event loop. See {@link Positions}. */
public final class PositionAllocator {
  private long lastPosition;
  private TickTerms terms = TickTerms.NONE;

  /**
   * Adopts a committed tick that a coordinator has sent to this server's open log, unless {@code
   * termId} is not the last known term.
   */
  public void advanceTick(long tick, long termId) {
    if (termId == terms.getLastTermId()) {
      lastPosition = Math.max(lastPosition, Positions.getTickStart(tick));
    }
  }

  /** Like the other overload, with the terms up to {@code tick}, or none if they are unchanged. */
  public void advanceTick(long tick, List<TickTerm> newTerms) {
    if (!newTerms.isEmpty() && tick >= Positions.getTick(lastPosition)) {
      terms = new TickTerms(newTerms);
    }
    advanceTick(tick, terms.getLastTermId());
  }

  /** Returns the terms of all positions up to {@link #getLastPosition}. */
  public TickTerms getTerms() {
    return terms;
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
