package io.rowshard.protocol.stream;

import io.rowshard.protocol.proto.TickTerm;
import java.util.List;

/**
 * Identifies the history of a position, by the term of the coordinator that issued its tick.
 *
 * @param terms oldest first
 */
public record TickTerms(List<TickTerm> terms) {
  public static final TickTerms NONE = new TickTerms(List.of());

  /** A cursor expires after this many changes of the active coordinator. */
  public static final int MAX_TERM_COUNT = 256;

  /** Returns 0 if there is no term. */
  public long getLastTermId() {
    return findTermId(Long.MAX_VALUE);
  }

  /** Returns 0 if {@code position} precedes all terms. */
  public long findTermId(long position) {
    int count = countTermsUpTo(position);
    return count == 0 ? 0 : terms.get(count - 1).getTermId();
  }

  /** Returns the first position of the term after that of {@code position}, or the maximum. */
  public long findNextTermStart(long position) {
    int count = countTermsUpTo(position);
    return count == terms.size()
        ? Long.MAX_VALUE
        : Positions.getTickStart(terms.get(count).getFirstTick());
  }

  /**
   * Returns the position of a reader that has a range's last change, at {@code lastPosition}. It
   * leaves that change only for the start of a tick that is at least two later, because a copy of
   * the coordinators can have a tick that a server learns only after its next write. That start
   * lags {@code closedPosition} by a tick, so a cursor that merges spans is never verified.
   */
  public long findReaderPosition(long lastPosition, long closedPosition) {
    long tick = Positions.getTick(closedPosition);
    long previousTick = Math.max(0, tick - 1);
    long idleTick =
        findTermId(Positions.getTickStart(previousTick)) == findTermId(closedPosition)
            ? previousTick
            : tick;
    return idleTick < Positions.getTick(lastPosition) + 2
        ? lastPosition
        : Positions.getTickStart(idleTick);
  }

  /**
   * Returns whether a reader's {@code position} is that of a change, from a tick of which a
   * rollback may have kept only a part. A rollback starts a new term.
   */
  public boolean mayBeRolledBack(long position) {
    int count = countTermsUpTo(position);
    if (count == 0 || count == terms.size()) {
      return false;
    }
    long tick = Positions.getTick(position);
    long firstExactTick = terms.get(count - 1).getFirstExactTick();
    return position != Positions.getTickStart(tick)
        && firstExactTick != 0
        && tick >= Math.max(firstExactTick, terms.get(count).getFirstTick() - 2);
  }

  /** Returns the term of {@code position}, if there is one, and all later terms. */
  public List<TickTerm> listTermsFrom(long position) {
    return terms.subList(Math.max(0, countTermsUpTo(position) - 1), terms.size());
  }

  private int countTermsUpTo(long position) {
    int count = terms.size();
    while (count > 0 && terms.get(count - 1).getFirstTick() > Positions.getTick(position)) {
      count--;
    }
    return count;
  }
}
