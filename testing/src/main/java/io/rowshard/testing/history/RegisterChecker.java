package io.rowshard.testing.history;

import io.rowshard.testing.history.RowHistory.Observation;
import io.rowshard.testing.history.Violation.Kind;
import java.util.List;

/**
 * Checks a row whose puts overwrite each other and whose deletes remove them.
 *
 * <p>A put's value is unique, so the put and the reads that returned it are adjacent in any
 * linearization. If any of them ended before any of another put's started, the first put precedes
 * the second; these constraints and the client order must be acyclic. That is exact for puts. All
 * deletes produce the same state, so each absent read is checked by itself: some delete must be
 * able to explain it. That check is sound, but does not prove that one order explains all of them.
 */
final class RegisterChecker {
  private final RowHistory row;

  /** By write index: the earliest end of the write or of a read that returned it. */
  private final long[] firstEndTicks = new long[Long.SIZE];

  /** By write index: the latest start of the write or of a read that returned it. */
  private final long[] lastStartTicks = new long[Long.SIZE];

  /** By write index: the applied writes that must follow it, if it took effect. */
  private final long[] successorMasks = new long[Long.SIZE];

  RegisterChecker(RowHistory row) {
    this.row = row;
  }

  void check() throws ViolationException {
    computeIntervals();
    List<LogicalWrite> appliedWrites =
        row.getWrites().stream()
            .filter(write -> firstEndTicks[write.getIndex()] != Operation.NEVER)
            .toList();
    computeSuccessors(appliedWrites);
    checkAcyclic(appliedWrites);
    for (Observation observation : row.getObservations()) {
      if (observation.state().writeMask() == 0) {
        checkAbsentRead(observation, appliedWrites);
      }
    }
  }

  private void computeIntervals() throws ViolationException {
    for (LogicalWrite write : row.getWrites()) {
      firstEndTicks[write.getIndex()] = write.savedTick;
      lastStartTicks[write.getIndex()] = write.startTick;
    }
    for (Observation observation : row.getObservations()) {
      Operation read = observation.operation();
      for (int index : observation.state().writeOrder()) {
        if (read.endTick < row.getWrite(index).startTick) {
          throw new ViolationException(
              Kind.NOT_LINEARIZABLE, "%s ended before write %d started", observation, index);
        }
        firstEndTicks[index] = Math.min(firstEndTicks[index], read.endTick);
        lastStartTicks[index] = Math.max(lastStartTicks[index], read.startTick);
      }
    }
  }

  private void computeSuccessors(List<LogicalWrite> appliedWrites) {
    for (LogicalWrite first : row.getWrites()) {
      for (LogicalWrite second : appliedWrites) {
        if (first != second
            && (precedesInRealTime(first, second) || first.precedesInClientOrder(second))) {
          successorMasks[first.getIndex()] |= second.getBit();
        }
      }
    }
  }

  private boolean precedesInRealTime(LogicalWrite first, LogicalWrite second) {
    return firstEndTicks[first.getIndex()] < lastStartTicks[second.getIndex()];
  }

  /** Closes {@link #successorMasks} transitively (Warshall), and stops at the first cycle. */
  private void checkAcyclic(List<LogicalWrite> appliedWrites) throws ViolationException {
    for (LogicalWrite via : appliedWrites) {
      for (LogicalWrite write : row.getWrites()) {
        if ((successorMasks[write.getIndex()] & via.getBit()) == 0) {
          continue;
        }
        if ((successorMasks[via.getIndex()] & write.getBit()) != 0) {
          throw new ViolationException(
              classifyCycle(write, via), "%s and %s must each precede the other", write, via);
        }
        successorMasks[write.getIndex()] |= successorMasks[via.getIndex()];
      }
    }
  }

  private Kind classifyCycle(LogicalWrite left, LogicalWrite right) {
    if (isLost(left, right) || isLost(right, left)) {
      return Kind.LOST_WRITE;
    }
    if (precedesInRealTime(left, right) && precedesInRealTime(right, left)) {
      return Kind.STALE_READ;
    }
    boolean sameClient = left.precedesInClientOrder(right) || right.precedesInClientOrder(left);
    return sameClient ? Kind.CLIENT_ORDER : Kind.NOT_LINEARIZABLE;
  }

  /** Returns whether {@code older} was read after {@code newer} had replaced it and been saved. */
  private boolean isLost(LogicalWrite newer, LogicalWrite older) {
    return older.savedTick < newer.startTick && newer.savedTick < lastStartTicks[older.getIndex()];
  }

  private void checkAbsentRead(Observation observation, List<LogicalWrite> appliedWrites)
      throws ViolationException {
    Operation read = observation.operation();
    long earlierPutMask = 0;
    for (LogicalWrite write : appliedWrites) {
      if (!write.isDelete() && firstEndTicks[write.getIndex()] < read.startTick) {
        if (lastStartTicks[write.getIndex()] > read.endTick) {
          throw new ViolationException(
              Kind.STALE_READ, "%s is visible before and after %s", write, observation);
        }
        earlierPutMask |= write.getBit();
      }
    }
    if (earlierPutMask == 0) {
      return;
    }
    for (LogicalWrite write : row.getWrites()) {
      boolean canFollowEarlierPuts = (successorMasks[write.getIndex()] & earlierPutMask) == 0;
      if (write.isDelete() && write.startTick < read.endTick && canFollowEarlierPuts) {
        return;
      }
    }
    throw new ViolationException(Kind.LOST_WRITE, "no delete explains %s", observation);
  }
}
