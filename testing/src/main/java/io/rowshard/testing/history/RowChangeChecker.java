package io.rowshard.testing.history;

import io.rowshard.client.Change;
import io.rowshard.client.Row;
import io.rowshard.client.StartPosition;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.ChangeHistory.Delivery;
import io.rowshard.testing.history.RowHistory.Observation;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks one consumer's changes of a workload row against the calls on that row. Every change names
 * its write, except a delete, so deletes are only counted.
 */
final class RowChangeChecker {
  private final RowCodec codec;
  private final RowHistory row;
  private final ChangeHistory history;
  private final boolean checksWatermarks;
  private final List<LogicalWrite> streamedWrites = new ArrayList<>();

  /** The states after each change, which only a stream from the row's start has completely. */
  private final List<RowState> states = new ArrayList<>(List.of(RowState.ABSENT));

  private int deleteCount;
  private boolean hasMutation;

  RowChangeChecker(
      RowCodec codec, RowHistory row, ChangeHistory history, boolean checksWatermarks) {
    this.codec = codec;
    this.row = row;
    this.history = history;
    this.checksWatermarks = checksWatermarks;
  }

  void checkDeliveries(List<Delivery> deliveries) throws ViolationException {
    Row folded = null;
    for (Delivery delivery : deliveries) {
      Change change = delivery.change();
      Row previous = folded;
      folded = change.applyTo(folded);
      if (change.getType() == Change.Type.MUTATION) {
        addMutation(delivery, previous);
      }
      if (history.start != StartPosition.LATEST) {
        states.add(decodeState(folded));
      }
    }
    checkOrder();
    if (history.getResetCount() == 0 && history.start != StartPosition.FULL_COPY) {
      checkCompleteness();
    }
    if (history.getResetCount() == 0 && history.start == StartPosition.EARLIEST) {
      checkObservations();
    }
  }

  private RowState decodeState(@Nullable Row cells) throws ViolationException {
    RowState state = cells == null ? RowState.ABSENT : codec.decodeRow(row.getId(), cells);
    if (state.defect() != null) {
      throw new ViolationException(Kind.WRONG_CHANGE, "a change yields the row %s", state);
    }
    return state;
  }

  private void addMutation(Delivery delivery, @Nullable Row previous) throws ViolationException {
    hasMutation = true;
    Row cells = delivery.change().applyTo(null);
    if (cells == null) {
      deleteCount++;
      return;
    }
    RowState state = decodeState(cells);
    int index;
    if (row.getId().getKind() != RowKind.COUNTER) {
      index = state.writeOrder().get(state.writeOrder().size() - 1);
    } else if (previous == null && history.start == StartPosition.LATEST) {
      return; // A sum names its last increment only beside the previous sum.
    } else {
      long addedMask = state.writeMask() ^ decodeState(previous).writeMask();
      if (Long.bitCount(addedMask) != 1 || (addedMask & state.writeMask()) == 0) {
        throw new ViolationException(
            Kind.MISSING_CHANGE, "%s follows %s", state, decodeState(previous));
      }
      index = Long.numberOfTrailingZeros(addedMask);
    }
    addWrite(index, delivery.coveredNanos());
  }

  private void addWrite(int index, long coveredNanos) throws ViolationException {
    LogicalWrite write =
        row.getWrites().stream().filter(each -> each.getIndex() == index).findAny().orElse(null);
    if (write == null
        || write.isDelete()
        || write.candidates.isEmpty()
        || streamedWrites.contains(write)) {
      throw new ViolationException(
          Kind.WRONG_CHANGE, "write %d is repeated, was not applied, or was never issued", index);
    }
    if (write.savedTick < history.requestTick && history.start != StartPosition.EARLIEST) {
      throw new ViolationException(
          Kind.WRONG_CHANGE, "%s was saved before the cursor was requested", write);
    }
    if (checksWatermarks
        && write.candidates.stream()
            .anyMatch(call -> call.status == WriteStatus.SAVED && call.endNanos < coveredNanos)) {
      throw new ViolationException(
          Kind.EARLY_WATERMARK,
          "%s follows a watermark of %s",
          write,
          Duration.ofNanos(coveredNanos));
    }
    streamedWrites.add(write);
  }

  private void checkOrder() throws ViolationException {
    for (int index = 0; index < streamedWrites.size(); index++) {
      LogicalWrite later = streamedWrites.get(index);
      for (LogicalWrite earlier : streamedWrites.subList(0, index)) {
        if (later.savedTick < earlier.startTick || later.precedesInClientOrder(earlier)) {
          throw new ViolationException(Kind.WRONG_CHANGE, "%s must precede %s", later, earlier);
        }
      }
    }
  }

  private void checkCompleteness() throws ViolationException {
    List<LogicalWrite> requiredWrites =
        row.getWrites().stream()
            .filter(write -> write.isSaved() && write.startTick > history.startTick)
            .toList();
    List<LogicalWrite> missingWrites =
        requiredWrites.stream()
            .filter(write -> !write.isDelete() && !streamedWrites.contains(write))
            .toList();
    boolean hasUnnamedWrite =
        row.getId().getKind() == RowKind.COUNTER
            && history.start == StartPosition.LATEST
            && hasMutation;
    if (missingWrites.size() > (hasUnnamedWrite ? 1 : 0)) {
      throw new ViolationException(Kind.MISSING_CHANGE, "the saved %s are missing", missingWrites);
    }
    long minCount = requiredWrites.stream().filter(LogicalWrite::isDelete).count();
    long maxCount =
        row.getWrites().stream()
            .filter(write -> write.isDelete() && !write.candidates.isEmpty())
            .count();
    if (deleteCount < minCount || deleteCount > maxCount) {
      throw new ViolationException(
          deleteCount < minCount ? Kind.MISSING_CHANGE : Kind.WRONG_CHANGE,
          "there are %d deletes, expected %d to %d",
          deleteCount,
          minCount,
          maxCount);
    }
  }

  /**
   * An unknown write that a read has shown is in the stream, at the index that the read implies.
   */
  private void checkObservations() throws ViolationException {
    for (Observation observation : row.getObservations()) {
      RowState seen = observation.state();
      if (states.stream()
          .noneMatch(
              state ->
                  state.writeMask() == seen.writeMask()
                      && (state.writeOrder().isEmpty()
                          || seen.writeOrder().isEmpty()
                          || state.writeOrder().equals(seen.writeOrder())))) {
        throw new ViolationException(
            Kind.MISSING_CHANGE, "no prefix of the stream yields %s", observation);
      }
    }
  }
}
