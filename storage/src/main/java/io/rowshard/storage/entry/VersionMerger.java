package io.rowshard.storage.entry;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines consecutive versions of one row into one. Reusable, and not thread-safe. */
public final class VersionMerger {
  /** What the result is for. */
  public enum Mode {
    /** Older versions may exist, so tombstones are kept. */
    PARTIAL,
    /** No older version exists, so tombstones are dropped. */
    COMPLETE;

    /** Returns whether the result includes {@code cell}, which is the current one of its column. */
    boolean keepsCell(VersionCursor cell, long cutoffMillis, long markerCutoffMillis) {
      return cell.getExpiryTimestampMillis() >= cutoffMillis
          && (this == PARTIAL
              || !cell.hasFlag(Version.CELL_TOMBSTONE)
              || (cell.isDeleteMarker() && cell.getTimestampMillis() >= markerCutoffMillis));
    }

    /**
     * Returns the flags of {@code cell} in a result with the timestamp {@code versionMillis}.
     *
     * @param isGuarded whether all merged cells of the column are guarded
     */
    int getCellFlags(VersionCursor cell, long versionMillis, boolean isGuarded) {
      boolean hasExpiryTimestamp = cell.hasFlag(Version.CELL_EXPIRY_TIMESTAMP);
      boolean hasTimestamp = hasExpiryTimestamp || cell.getTimestampMillis() != versionMillis;
      return (hasTimestamp ? Version.CELL_TIMESTAMP : 0)
          | (hasExpiryTimestamp ? Version.CELL_EXPIRY_TIMESTAMP : 0)
          | (isGuarded && this == PARTIAL ? Version.CELL_GUARDED : 0)
          | (cell.hasFlag(Version.CELL_TOMBSTONE) ? Version.CELL_TOMBSTONE : 0);
    }
  }

  /** A larger merge is measured first, because a growing array briefly takes twice its size. */
  private static final int MAX_UNMEASURED_BYTES = 4 << 20;

  private final List<VersionCursor> cursorPool = new ArrayList<>();

  /** The cursors that have a cell, newest first. */
  private final List<VersionCursor> cursors = new ArrayList<>();

  /** The cursors at the least column name, newest first. */
  private final List<VersionCursor> column = new ArrayList<>();

  private final ByteBuilder output = new ByteBuilder();
  private final Slice result = new Slice();
  private final long markerCutoffMillis;

  public VersionMerger() {
    this(Long.MAX_VALUE);
  }

  /**
   * In any mode, this merger keeps the delete markers written from {@code markerCutoffMillis} on.
   */
  public VersionMerger(long markerCutoffMillis) {
    this.markerCutoffMillis = markerCutoffMillis;
  }

  /**
   * Returns the merged version, which is valid until the next call and may be one of the inputs, or
   * null if nothing remains.
   *
   * @param versions newest first
   * @param cutoffMillis cells with an older timestamp are dropped
   */
  public @Nullable Slice merge(List<Slice> versions, Mode mode, long cutoffMillis) {
    return merge(versions, mode, cutoffMillis, Integer.MAX_VALUE);
  }

  /** As {@link #merge(List, Mode, long)}, but may omit the cells after {@code cellLimit}. */
  @Nullable Slice merge(List<Slice> versions, Mode mode, long cutoffMillis, int cellLimit) {
    if (versions.isEmpty()) {
      return null;
    }
    Slice newest = versions.get(0);
    boolean isExpired = Version.getTimestampMillis(newest) < cutoffMillis;
    boolean needsNoMerge =
        (versions.size() == 1 || Version.hasFlag(newest, Version.HIDES_OLDER))
            && !Version.hasFlag(newest, Version.HAS_CELL_FLAGS);
    if (needsNoMerge && isExpired) {
      return null;
    }
    Slice merged = needsNoMerge ? newest : mergeCells(versions, mode, cutoffMillis, cellLimit);
    boolean isNeeded =
        merged.getLength() > Version.HEADER_BYTES
            || (mode == Mode.PARTIAL && !isExpired && Version.hasFlag(merged, Version.HIDES_OLDER));
    return isNeeded ? merged : null;
  }

  private Slice mergeCells(List<Slice> versions, Mode mode, long cutoffMillis, int cellLimit) {
    long timestampMillis = Version.getTimestampMillis(versions.get(0));
    reserveOutput(versions);
    int flags = openCursors(versions) & ~Version.HAS_CELL_FLAGS;
    Version.appendHeader(output, 0, timestampMillis);
    for (int cellCount = 0; !cursors.isEmpty() && cellCount < cellLimit; skipColumn()) {
      findLeastColumn();
      int index = findCurrentIndex();
      if (mode.keepsCell(column.get(index), cutoffMillis, markerCutoffMillis)) {
        flags |= appendColumn(index, mode, timestampMillis) == 0 ? 0 : Version.HAS_CELL_FLAGS;
        cellCount++;
      }
    }
    while (!cursors.isEmpty()) {
      cursors.remove(cursors.size() - 1).clear();
    }
    output.getArray()[0] = (byte) flags;
    return output.slice(0, result);
  }

  /** Empties the output. For a large merge, this also allocates about as much as it will need. */
  private void reserveOutput(List<Slice> versions) {
    output.clear();
    if (Slice.sumLengths(versions) <= MAX_UNMEASURED_BYTES) {
      return;
    }
    long outputBytes = Version.HEADER_BYTES;
    for (openCursors(versions); !cursors.isEmpty(); skipColumn()) {
      findLeastColumn();
      outputBytes += Version.CELL_HEADER_BYTES + Long.BYTES + column.get(0).getName().getLength();
      int currentIndex = findCurrentIndex();
      if (column.get(currentIndex).hasFlag(Version.CELL_EXPIRY_TIMESTAMP)) {
        outputBytes += Long.BYTES;
      }
      for (int index = findBaseIndex(currentIndex); index >= currentIndex; index--) {
        outputBytes += column.get(index).getValueLength();
      }
    }
    output.extend(Math.toIntExact(outputBytes));
    output.truncate(0);
  }

  private void skipColumn() {
    for (int index = 0; index < column.size(); index++) {
      if (!column.get(index).next()) {
        cursors.remove(column.get(index).clear());
      }
    }
  }

  /** Returns the index of the column's current cell: the newest, unless that is guarded. */
  private int findCurrentIndex() {
    int currentIndex = 0;
    for (int index = 1;
        index < column.size() && column.get(index - 1).hasFlag(Version.CELL_GUARDED);
        index++) {
      if (column.get(index).survives(column.get(currentIndex))) {
        currentIndex = index;
      }
    }
    return currentIndex;
  }

  private boolean isColumnGuarded() {
    for (int index = 0; index < column.size(); index++) {
      if (!column.get(index).hasFlag(Version.CELL_GUARDED)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index of the oldest of the column's cells that make up its value. */
  private int findBaseIndex(int currentIndex) {
    int baseIndex = currentIndex;
    while (column.get(baseIndex).hasFlag(Version.CELL_SUFFIX) && baseIndex + 1 < column.size()) {
      baseIndex++;
    }
    return baseIndex;
  }

  /** Opens the versions that no newer one hides, and returns the union of their flags. */
  private int openCursors(List<Slice> versions) {
    int flags = 0;
    for (int index = 0; index < versions.size() && (flags & Version.HIDES_OLDER) == 0; index++) {
      if (index == cursorPool.size()) {
        cursorPool.add(new VersionCursor());
      }
      flags |= Version.getFlags(versions.get(index));
      VersionCursor cursor = cursorPool.get(index).wrap(versions.get(index));
      if (cursor.next()) {
        cursors.add(cursor);
      }
    }
    return flags;
  }

  private void findLeastColumn() {
    column.clear();
    column.add(cursors.get(0));
    for (int index = 1; index < cursors.size(); index++) {
      VersionCursor cursor = cursors.get(index);
      int order = cursor.getName().compare(column.get(0).getName());
      if (order < 0) {
        column.clear();
      }
      if (order <= 0) {
        column.add(cursor);
      }
    }
  }

  /** Appends the column's current cell, joined to the cells that it extends. Returns its flags. */
  private int appendColumn(int currentIndex, Mode mode, long versionMillis) {
    VersionCursor current = column.get(currentIndex);
    int baseIndex = findBaseIndex(currentIndex);
    int valueLength = 0;
    for (int index = currentIndex; index <= baseIndex; index++) {
      valueLength += column.get(index).getValueLength();
    }
    int cellFlags =
        mode.getCellFlags(current, versionMillis, isColumnGuarded())
            | (column.get(baseIndex).hasFlag(Version.CELL_SUFFIX) ? Version.CELL_SUFFIX : 0);
    current.appendPrefix(output, cellFlags, valueLength);
    for (int index = baseIndex; index >= currentIndex; index--) {
      output.append(column.get(index).getValue());
    }
    return cellFlags;
  }
}
