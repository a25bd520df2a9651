package io.rowshard.storage;

import static com.google.common.primitives.Bytes.concat;

import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.CellSeeker;
import io.rowshard.storage.entry.SeekableVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.run.StoredCell;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current cell of each column that a mutation depends on, from the row's versions as they
 * are offered, newest first. Reusable.
 */
final class ColumnLookup {
  /** Which values of a column are copied. */
  enum Need {
    /** Those of at most 8 bytes. */
    COUNTER,
    /** Those that an append cannot extend with a suffix in the active memtable. */
    APPEND_BASE,
    VALUE
  }

  /** One column of the mutation, and what is known of its current cell. */
  static final class Column {
    final Slice name = new Slice();

    /** The mutation's delta or suffix. */
    final Slice operand = new Slice();

    /** The current value, as far as {@link #need} requires. */
    byte[] value = Bytes.EMPTY;

    boolean exists;

    /** Whether the newest cell is in the active memtable, and is not guarded. */
    boolean isInActiveMemtable;

    int valueLength;
    long timestampMillis;
    long deleteMarkerMillis = Version.NO_DELETE_MARKER;
    Need need = Need.COUNTER;

    private long expiryTimestampMillis;
    private boolean isResolved;

    /** Whether a guarded cell was offered, so that an older one may replace the current cell. */
    private boolean isGuarded;

    private boolean needsSuffixBase;

    /** Returns the least timestamp with which a cell of an older version is the current one. */
    long getMinOlderMillis() {
      return isGuarded ? timestampMillis + 1 : Long.MIN_VALUE;
    }

    /** Returns whether a cell was offered, so that an older delete marker is irrelevant. */
    boolean hasCell() {
      return exists || isGuarded;
    }

    private void setCell(long cellMillis, boolean isLive) {
      timestampMillis = cellMillis;
      exists = isLive;
      deleteMarkerMillis = Version.NO_DELETE_MARKER;
      value = Bytes.EMPTY;
      valueLength = 0;
    }

    private void reset() {
      name.wrap(Bytes.EMPTY, 0, 0);
      operand.wrap(name);
      setCell(0, false);
      isInActiveMemtable = false;
      isGuarded = false;
      needsSuffixBase = false;
      isResolved = false;
    }
  }

  private static final int MAX_RETAINED_COLUMNS = 1024;

  private final ByteBuilder mutationCopy = new ByteBuilder();
  private final Slice view = new Slice();
  private final VersionCursor operands = new VersionCursor();
  private final CellSeeker cell = new CellSeeker();
  private final List<Column> columns = new ArrayList<>();
  private int columnCount;
  private int unresolvedCount;
  private long cutoffMillis;

  /** Starts a lookup, in which cells older than {@code cutoffMillis} are absent. */
  void start(MutationView mutation, long cutoffMillis) {
    resetColumns();
    this.cutoffMillis = cutoffMillis;
    Need need = mutation.getType() == MutationType.APPEND ? Need.APPEND_BASE : Need.COUNTER;
    Version.appendHeader(mutationCopy, 0, 0);
    mutationCopy.append(mutation.getBuffer(), mutation.getCellsOffset(), mutation.getCellsLength());
    for (operands.wrap(mutationCopy.slice(0, view)); operands.next(); ) {
      addColumn(operands.getName(), need).operand.wrap(operands.getValue());
    }
  }

  /** Like the other overloads, for the columns that a compound mutation reads. */
  void start(CompoundColumns compound, long cutoffMillis) {
    resetColumns();
    this.cutoffMillis = cutoffMillis;
    compound.forEachReadColumn(this::addColumn);
  }

  /** Like the other overloads, for the columns of {@code needs}. */
  void start(SortedMap<Slice, Need> needs, long cutoffMillis) {
    resetColumns();
    this.cutoffMillis = cutoffMillis;
    needs.forEach(this::addColumn);
  }

  private Column addColumn(Slice name, Need need) {
    if (columnCount == columns.size()) {
      columns.add(new Column());
    }
    Column column = columns.get(columnCount++);
    column.name.wrap(name);
    column.need = need;
    unresolvedCount++;
    return column;
  }

  /** Drops the references to the last mutation and its cells, which may be large. */
  void clear() {
    resetColumns();
    if (columns.size() > MAX_RETAINED_COLUMNS) {
      columns.clear();
    }
  }

  /**
   * Keeps the objects, which each garbage collection would copy if wide mutations replaced them.
   */
  void resetColumns() {
    mutationCopy.clear().slice(0, view);
    operands.clear();
    unresolvedCount = 0;
    for (; columnCount > 0; columnCount--) {
      columns.get(columnCount - 1).reset();
    }
  }

  int getColumnCount() {
    return columnCount;
  }

  Column getColumn(int index) {
    return columns.get(index);
  }

  /** Returns whether older versions are irrelevant. */
  boolean isComplete() {
    return unresolvedCount == 0;
  }

  /** Returns whether each column has the value that it needs. */
  boolean hasStoredValues() {
    for (int index = 0; index < columnCount; index++) {
      Column column = columns.get(index);
      if (needsValue(column) && column.value.length != column.valueLength) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@code laterCutoffMillis} would expire a cell that was found. It ignores those
   * with a timestamp up to {@code maxIgnoredMillis}.
   */
  boolean hasCellBelow(long laterCutoffMillis, long maxIgnoredMillis) {
    return columns.stream()
        .limit(columnCount)
        .filter(column -> column.exists && column.timestampMillis > maxIgnoredMillis)
        .anyMatch(column -> column.expiryTimestampMillis < laterCutoffMillis);
  }

  /** Returns the total size of each {@link Column#value}. */
  long sumValueBytes() {
    long byteCount = 0;
    for (int index = 0; index < columnCount; index++) {
      byteCount += columns.get(index).value.length;
    }
    return byteCount;
  }

  /** Returns the first unresolved column from {@code startIndex} on, or else the column count. */
  int findUnresolved(int startIndex) {
    int index = startIndex;
    while (index < columnCount && columns.get(index).isResolved) {
      index++;
    }
    return index;
  }

  /** Takes a version of the active memtable, and returns {@link #isComplete}. */
  boolean offerActive(SeekableVersion version) {
    offerVersion(version, 0, null, true);
    return isComplete();
  }

  /** As {@link #offerActive}, for the memtable that is being flushed. */
  boolean offerFrozen(SeekableVersion version) {
    offerVersion(version, 0, null, false);
    return isComplete();
  }

  /**
   * Takes a run's cells for the columns from {@code startIndex} through {@code lastColumn}, or
   * through the end if that is null. Returns the next unresolved column after those.
   */
  int offerStored(SeekableVersion version, int startIndex, @Nullable Slice lastColumn) {
    return version.getLength() == 0
        ? columnCount
        : offerVersion(version, startIndex, lastColumn, false);
  }

  /** Resolves a column with the newest cell of all remaining runs. */
  void offerLoaded(int index, StoredCell stored) {
    Column column = columns.get(index);
    if (stored.isLive(cutoffMillis) && stored.timestampMillis() >= column.getMinOlderMillis()) {
      column.setCell(stored.timestampMillis(), true);
      column.expiryTimestampMillis = stored.expiryTimestampMillis();
      column.valueLength = stored.valueLength();
      column.value = stored.value();
    } else if (!column.isGuarded) {
      column.deleteMarkerMillis = stored.deleteMarkerMillis();
    }
    markResolved(column);
  }

  private int offerVersion(
      SeekableVersion version, int startIndex, @Nullable Slice lastColumn, boolean isActive) {
    cell.wrap(version);
    int index = findUnresolved(startIndex);
    for (; index < columnCount; index = findUnresolved(index + 1)) {
      Column column = columns.get(index);
      if (lastColumn != null && column.name.compare(lastColumn) > 0) {
        break;
      }
      if (cell.seek(column.name)) {
        takeCell(column, isActive);
      } else if (cell.hidesOlderVersions()) {
        markResolved(column);
      }
    }
    cell.clear();
    return index;
  }

  private void takeCell(Column column, boolean isActive) {
    // A suffix renews the cells that it extends, so only the newest timestamp counts.
    boolean isCurrent = column.needsSuffixBase;
    boolean isGuarded = !column.needsSuffixBase && cell.hasFlag(Version.CELL_GUARDED);
    if (!column.needsSuffixBase) {
      long timestampMillis = cell.readTimestampMillis();
      boolean isTombstone = cell.hasFlag(Version.CELL_TOMBSTONE);
      isCurrent = !column.isGuarded || (!isTombstone && timestampMillis > column.timestampMillis);
      column.isGuarded |= isGuarded;
      if (isCurrent) {
        column.expiryTimestampMillis = cell.readExpiryTimestampMillis();
        column.setCell(
            timestampMillis, !isTombstone && column.expiryTimestampMillis >= cutoffMillis);
        column.deleteMarkerMillis = cell.readDeleteMarkerMillis();
      }
    }
    if (isCurrent && column.exists) {
      column.isInActiveMemtable = isActive && !column.isGuarded;
      column.valueLength += cell.getValueLength();
      if (needsValue(column)) {
        byte[] prefix = cell.readValue();
        column.value = column.value.length == 0 ? prefix : concat(prefix, column.value);
      }
    }
    column.needsSuffixBase = isCurrent && column.exists && cell.hasFlag(Version.CELL_SUFFIX);
    if (!column.needsSuffixBase && (!isGuarded || cell.hidesOlderVersions())) {
      markResolved(column);
    }
  }

  private static boolean needsValue(Column column) {
    return switch (column.need) {
      case COUNTER -> column.valueLength <= Long.BYTES;
      case APPEND_BASE -> !column.isInActiveMemtable;
      case VALUE -> true;
    };
  }

  private void markResolved(Column column) {
    column.isResolved = true;
    unresolvedCount--;
  }
}
