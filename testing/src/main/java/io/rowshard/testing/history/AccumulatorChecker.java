package io.rowshard.testing.history;

import io.rowshard.testing.history.RowHistory.Observation;
import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Decides linearizability for a row on which every write leaves a permanent trace.
 *
 * <p>Each observed state names the set of applied writes, so the states must form a chain under
 * inclusion. The chain gives every write and read a rank. Operations of equal rank commute, so the
 * row is linearizable exactly if no operation ended before one of lower rank started.
 */
final class AccumulatorChecker {
  /** The rank of a write that no observation contains. */
  private static final int UNOBSERVED = Integer.MAX_VALUE;

  /** An operation that must take effect between two ticks. */
  private record Event(int rank, long startTick, long endTick, Object source) {}

  private final RowHistory row;
  private final int[] writeRanks = new int[Long.SIZE];

  AccumulatorChecker(RowHistory row) {
    this.row = row;
    Arrays.fill(writeRanks, UNOBSERVED);
  }

  void check() throws ViolationException {
    List<Observation> chain = new ArrayList<>(row.getObservations());
    chain.sort(Comparator.comparingInt(observation -> observation.state().getWriteCount()));
    checkResults();
    rankWrites(chain);
    List<LogicalWrite> appliedWrites =
        row.getWrites().stream()
            .filter(write -> write.isSaved() || getRank(write) != UNOBSERVED)
            .toList();
    checkRealTimeOrder(appliedWrites);
    checkClientOrder(appliedWrites);
    checkChain(chain);
  }

  // A state of n writes spans three ranks: the writes that it is the first to contain, in unknown
  // order; the write known to be its last; and the reads that returned it.
  private static int rankUnorderedWrite(int writeCount) {
    return 3 * writeCount;
  }

  private static int rankLastWrite(int writeCount) {
    return 3 * writeCount + 1;
  }

  private static int rankRead(int writeCount) {
    return 3 * writeCount + 2;
  }

  private int getRank(LogicalWrite write) {
    return writeRanks[write.getIndex()];
  }

  /** Checks that each increment's result contains it and is the same for every replay. */
  private void checkResults() throws ViolationException {
    for (LogicalWrite write : row.getWrites()) {
      RowState firstResult = null;
      for (WriteOperation call : write.candidates) {
        RowState result = call.result;
        if (result == null) {
          continue;
        }
        if (!result.containsWrite(write.getIndex())) {
          throw new ViolationException(
              Kind.WRONG_RESULT, "the result lacks its own delta: %s", call);
        }
        if (firstResult != null && !firstResult.equals(result)) {
          throw new ViolationException(
              Kind.WRONG_RESULT, "%s differs from the first result %s", call, firstResult);
        }
        firstResult = result;
      }
    }
  }

  /** Ranks each write by the smallest state that contains it. */
  private void rankWrites(List<Observation> chain) {
    long rankedMask = 0;
    for (Observation observation : chain) {
      RowState state = observation.state();
      for (long mask = state.writeMask() & ~rankedMask; mask != 0; mask &= mask - 1) {
        writeRanks[Long.numberOfTrailingZeros(mask)] = rankUnorderedWrite(state.getWriteCount());
      }
      rankedMask |= state.writeMask();
      int position = state.getWriteCount() - state.writeOrder().size();
      for (int index : state.writeOrder()) {
        position++;
        if (writeRanks[index] == rankUnorderedWrite(state.getWriteCount())) {
          writeRanks[index] = rankLastWrite(position);
        }
      }
    }
  }

  /** Checks that one order of the writes produces every observed state. */
  private void checkChain(List<Observation> chain) throws ViolationException {
    int[] writeAtPosition = new int[Long.SIZE + 1];
    Arrays.fill(writeAtPosition, -1);
    Observation previous = null;
    for (Observation observation : chain) {
      RowState state = observation.state();
      if (previous != null && (previous.state().writeMask() & ~state.writeMask()) != 0) {
        throw new ViolationException(
            Kind.NOT_LINEARIZABLE,
            "neither state contains the other: %s and %s",
            previous,
            observation);
      }
      int position = state.getWriteCount() - state.writeOrder().size();
      for (int index : state.writeOrder()) {
        position++;
        boolean positionTaken =
            writeAtPosition[position] != -1 && writeAtPosition[position] != index;
        if (positionTaken || writeRanks[index] != rankLastWrite(position)) {
          throw new ViolationException(
              Kind.NOT_LINEARIZABLE,
              "other states contradict write %d at position %d in %s",
              index,
              position,
              observation);
        }
        writeAtPosition[position] = index;
      }
      previous = observation;
    }
  }

  private void checkRealTimeOrder(List<LogicalWrite> appliedWrites) throws ViolationException {
    List<Event> events = new ArrayList<>();
    for (LogicalWrite write : appliedWrites) {
      events.add(new Event(getRank(write), write.startTick, write.savedTick, write));
    }
    for (Observation observation : row.getObservations()) {
      if (observation.operation() instanceof ReadOperation read) {
        int rank = rankRead(observation.state().getWriteCount());
        events.add(new Event(rank, read.startTick, read.endTick, observation));
      }
    }
    // Within a rank, an event that ended before another started also sorts before it.
    events.sort(Comparator.comparingInt(Event::rank).thenComparingLong(Event::startTick));
    Event latestStart = null;
    for (Event event : events) {
      if (latestStart != null && event.endTick() < latestStart.startTick()) {
        throw new ViolationException(
            classifyInversion(latestStart, event),
            "%s took effect before %s, but started after that had completed",
            latestStart.source(),
            event.source());
      }
      if (latestStart == null || event.startTick() > latestStart.startTick()) {
        latestStart = event;
      }
    }
  }

  private static Kind classifyInversion(Event lowerRank, Event higherRank) {
    if (higherRank.rank() == UNOBSERVED) {
      return Kind.LOST_WRITE;
    }
    if (lowerRank.source() instanceof LogicalWrite) {
      return Kind.NOT_LINEARIZABLE;
    }
    return higherRank.source() instanceof LogicalWrite ? Kind.LOST_WRITE : Kind.STALE_READ;
  }

  private void checkClientOrder(List<LogicalWrite> appliedWrites) throws ViolationException {
    for (LogicalWrite first : appliedWrites) {
      for (LogicalWrite second : appliedWrites) {
        if (getRank(first) > getRank(second) && first.precedesInClientOrder(second)) {
          throw new ViolationException(
              Kind.CLIENT_ORDER,
              "%s was issued before %s but did not take effect before it",
              first,
              second);
        }
      }
    }
  }
}
