package io.rowshard.testing.history;

import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The writes of one row and the states that reads and increments observed. */
final class RowHistory {
  private static final int MAX_DESCRIBED_OPERATIONS = 100;

  /** A state that {@code operation} returned. */
  record Observation(Operation operation, RowState state) {
    @Override
    public String toString() {
      return operation instanceof ReadOperation
          ? operation + " result: " + state
          : operation.toString();
    }
  }

  private final RowId id;
  private final List<WriteOperation> calls = new ArrayList<>();
  private final Map<Integer, LogicalWrite> writes = new TreeMap<>();
  private final List<Observation> observations = new ArrayList<>();
  private long lastReadStartTick = -1;

  RowHistory(RowId id) {
    this.id = id;
  }

  RowId getId() {
    return id;
  }

  Collection<LogicalWrite> getWrites() {
    return writes.values();
  }

  LogicalWrite getWrite(int index) {
    return Objects.requireNonNull(writes.get(index));
  }

  List<Observation> getObservations() {
    return observations;
  }

  /** Adds a write. Writes must be added in the order of their starts, and before any read. */
  void addWrite(WriteOperation operation) {
    calls.add(operation);
    writes
        .computeIfAbsent(operation.write.index(), index -> new LogicalWrite(operation.write))
        .addCall(operation);
    if (operation.result != null) {
      observations.add(new Observation(operation, operation.result));
    }
  }

  void addRead(ReadOperation operation, RowState state) {
    boolean precedesAllWrites = operation.endTick < calls.get(0).startTick;
    if (!precedesAllWrites || !state.equals(RowState.ABSENT)) {
      observations.add(new Observation(operation, state));
      lastReadStartTick = Math.max(lastReadStartTick, operation.startTick);
    }
  }

  /** Checks that every observed state consists of intact writes that may have taken effect. */
  void checkVisibleWrites() throws ViolationException {
    long issuedMask = 0;
    long notAppliedMask = 0;
    for (LogicalWrite write : getWrites()) {
      issuedMask |= write.isDelete() ? 0 : write.getBit();
      notAppliedMask |= write.candidates.isEmpty() ? write.getBit() : 0;
    }
    for (Observation observation : observations) {
      RowState state = observation.state();
      if (state.defect() != null) {
        throw new ViolationException(state.defect().kind(), "%s", observation);
      }
      if ((state.writeMask() & ~issuedMask) != 0) {
        throw new ViolationException(
            Kind.CORRUPT_ROW, "a write that was never issued is visible to %s", observation);
      }
      if ((state.writeMask() & notAppliedMask) != 0) {
        int index = Long.numberOfTrailingZeros(state.writeMask() & notAppliedMask);
        throw new ViolationException(
            Kind.NOT_APPLIED_VISIBLE, "write %d is visible to %s", index, observation);
      }
    }
  }

  /**
   * Checks that no write becomes visible after a read that began after its deadline has missed it.
   *
   * @param clockErrors excuse a write only if the time was wrong between those two reads
   */
  void checkDeadlines(ClockErrors clockErrors) throws ViolationException {
    for (LogicalWrite write : getWrites()) {
      long deadlineNanos = write.getDeadlineNanos(clockErrors);
      for (Observation miss : observations) {
        if (miss.operation() instanceof ReadOperation
            && miss.operation().startNanos > deadlineNanos
            && !miss.state().containsWrite(write.getIndex())) {
          checkAbsenceAfter(miss, write, clockErrors);
        }
      }
    }
  }

  private void checkAbsenceAfter(Observation miss, LogicalWrite write, ClockErrors clockErrors)
      throws ViolationException {
    for (Observation later : observations) {
      if (later.operation().startTick > miss.operation().endTick
          && later.state().containsWrite(write.getIndex())
          && clockErrors.wasTimeCorrect(miss.operation().startNanos, later.operation().endNanos)) {
        throw new ViolationException(
            Kind.LATE_WRITE,
            "%s is absent after its deadline from %s, but visible to %s",
            write,
            miss,
            later);
      }
    }
  }

  long countUnverifiedWrites() {
    return getWrites().stream()
        .filter(write -> write.isSaved() && write.savedTick > lastReadStartTick)
        .count();
  }

  String describeOperations() {
    Map<Long, Object> byStartTick = new TreeMap<>();
    calls.forEach(call -> byStartTick.put(call.startTick, call));
    observations.forEach(
        observation -> byStartTick.put(observation.operation().startTick, observation));
    return byStartTick.values().stream()
        .limit(MAX_DESCRIBED_OPERATIONS)
        .map(operation -> "\n    " + operation)
        .collect(Collectors.joining());
  }
}
