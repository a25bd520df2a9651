package io.rowshard.storage.entry;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Visits the columns of some versions of a row in ascending order. It copies no value, so its
 * memory does not depend on the size of the row.
 */
public final class ColumnMerger {
  /** What the versions determine about a column. */
  public enum ColumnState {
    /** An unexpired cell is not hidden. */
    LIVE,
    /** A tombstone or an expired cell hides the cells of all older versions. */
    DELETED,
    /** The versions have no cell, or only guarded ones that have expired. */
    UNDETERMINED
  }

  /** A version, positioned at a cell. Age 0 is the newest. */
  private record Input(CellSeeker cell, int age, Slice column) {}

  private final PriorityQueue<Input> inputs =
      new PriorityQueue<>(
          Comparator.comparing(Input::column, Slice::compare).thenComparingInt(Input::age));
  private final long cutoffMillis;
  private boolean hidesOlderVersions;

  /** Merges {@code versions}, which are newest first. */
  public ColumnMerger(List<SeekableVersion> versions, long cutoffMillis) {
    this.cutoffMillis = cutoffMillis;
    for (int age = 0; age < versions.size() && !hidesOlderVersions; age++) {
      CellSeeker cell = new CellSeeker().wrapForRanges(versions.get(age));
      hidesOlderVersions = cell.hidesOlderVersions();
      enqueueInput(new Input(cell, age, new Slice()), cell.seekCeiling(new Slice()));
    }
  }

  /** Returns whether one of the versions deletes the row. */
  public boolean hidesOlderVersions() {
    return hidesOlderVersions;
  }

  /** Returns a copy of the least remaining column that is at least {@code start}, or null. */
  public @Nullable Slice findCeilingColumn(Slice start) {
    skipColumnsBelow(start);
    return inputs.isEmpty() ? null : Slice.of(inputs.element().column.toByteArray());
  }

  /** Consumes all columns through {@code column}, and returns the state of that one. */
  public ColumnState takeColumn(Slice column) {
    skipColumnsBelow(column);
    ColumnState state = ColumnState.UNDETERMINED;
    while (!inputs.isEmpty() && inputs.element().column.compare(column) == 0) {
      Input input = inputs.remove();
      if (state == ColumnState.UNDETERMINED) {
        state = classifyCell(input.cell);
      }
      enqueueInput(input, input.cell.seekNext());
    }
    return state;
  }

  private ColumnState classifyCell(CellSeeker cell) {
    if (!cell.hasFlag(Version.CELL_TOMBSTONE) && cell.readExpiryTimestampMillis() >= cutoffMillis) {
      return ColumnState.LIVE;
    }
    return cell.hasFlag(Version.CELL_GUARDED) ? ColumnState.UNDETERMINED : ColumnState.DELETED;
  }

  private void skipColumnsBelow(Slice start) {
    while (!inputs.isEmpty() && inputs.element().column.compare(start) < 0) {
      Input input = inputs.remove();
      enqueueInput(input, input.cell.seekCeiling(start));
    }
  }

  private void enqueueInput(Input input, @Nullable Slice column) {
    if (column != null) {
      input.column.wrap(column);
      inputs.add(input);
    }
  }
}
