package io.rowshard.storage;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.MutationView;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the current cell of each column that an increment or append names, from the row's versions
 * as they are offered, newest first. Reusable.
 */
final class ColumnLookup {
  /** One column of the mutation, and what is known of its current cell. */
  static final class Column {
    final Slice name = new Slice();

    /** The mutation's delta or suffix. */
    final Slice operand = new Slice();

    /** The current value, unless the cell is in the active memtable. */
    final Slice storedValue = new Slice();

    boolean exists;
    boolean isInActiveMemtable;
    int valueLength;

    /** The current value, if it has 8 bytes. */
    long counterValue;

    private boolean isResolved;

    private void reset() {
      storedValue.wrap(name.getArray(), 0, 0);
      exists = false;
      isInActiveMemtable = false;
      valueLength = 0;
      counterValue = 0;
      isResolved = false;
    }
  }

  private static final int MAX_RETAINED_COLUMNS = 1024;

  private final ByteBuilder mutationCopy = new ByteBuilder();
  private final Slice view = new Slice();
  private final VersionCursor cell = new VersionCursor();
  private final List<Column> columns = new ArrayList<>();
  private int columnCount;
  private int unresolvedCount;
  private long cutoffMillis;
  private boolean hasLiveVersion;

  /** Starts a lookup, in which cells older than {@code cutoffMillis} are absent. */
  void start(MutationView mutation, long cutoffMillis) {
    this.cutoffMillis = cutoffMillis;
    hasLiveVersion = false;
    Version.appendHeader(mutationCopy.clear(), 0, 0);
    mutationCopy.append(mutation.getBuffer(), mutation.getCellsOffset(), mutation.getCellsLength());
    if (columns.size() > MAX_RETAINED_COLUMNS) {
      columns.clear();
    }
    columnCount = 0;
    for (cell.wrap(mutationCopy.slice(0, view)); cell.next(); columnCount++) {
      if (columnCount == columns.size()) {
        columns.add(new Column());
      }
      Column column = columns.get(columnCount);
      column.name.wrap(cell.getName());
      column.operand.wrap(cell.getValue());
      column.reset();
    }
    unresolvedCount = columnCount;
  }

  /** Returns whether any version offered was unexpired, whatever its columns. */
  boolean hasLiveVersion() {
    return hasLiveVersion;
  }

  int getColumnCount() {
    return columnCount;
  }

  Column getColumn(int index) {
    return columns.get(index);
  }

  /** Takes a version of the active memtable, and returns whether older ones are irrelevant. */
  boolean offerActive(Slice version) {
    return offerVersion(version, true);
  }

  /** As {@link #offerActive}, for a version from elsewhere. An empty array is no version. */
  boolean offerStored(byte[] version) {
    return version.length > 0 && offerVersion(view.wrap(version, 0, version.length), false);
  }

  /** Returns a value that is equal for lookups of the same columns, and is never empty. */
  ByteString encodeColumnNames() {
    ByteBuilder names = new ByteBuilder().appendInt(columnCount);
    for (int index = 0; index < columnCount; index++) {
      Slice name = columns.get(index).name;
      names.appendShort(name.getLength()).append(name);
    }
    return ByteString.copyFrom(names.getArray(), 0, names.getLength());
  }

  /** Returns a copy of a stored version without the cells that cannot affect this lookup. */
  byte[] selectUnresolvedCells(byte[] version) {
    if (version.length == 0) {
      return version;
    }
    ByteBuilder selected = new ByteBuilder().append(version, 0, Version.HEADER_BYTES);
    int cellOffset = Version.HEADER_BYTES;
    int index = 0;
    for (VersionCursor cursor = new VersionCursor().wrap(Slice.of(version)); cursor.next(); ) {
      while (index < columnCount && columns.get(index).name.compare(cursor.getName()) < 0) {
        index++;
      }
      int endOffset = cursor.getValue().getEndOffset();
      if (index < columnCount
          && !columns.get(index).isResolved
          && columns.get(index).name.compare(cursor.getName()) == 0) {
        selected.append(version, cellOffset, endOffset - cellOffset);
      }
      cellOffset = endOffset;
    }
    return selected.toByteArray();
  }

  private boolean offerVersion(Slice version, boolean isActive) {
    hasLiveVersion |= Version.getTimestampMillis(version) >= cutoffMillis;
    cell.wrap(version);
    boolean hasCell = cell.next();
    for (int index = 0; hasCell && unresolvedCount > 0 && index < columnCount; ) {
      Column column = columns.get(index);
      int order = cell.getName().compare(column.name);
      if (order == 0 && !column.isResolved) {
        takeCell(column, isActive);
      }
      if (order < 0) {
        hasCell = cell.next();
      } else {
        index++;
      }
    }
    return unresolvedCount == 0 || Version.hasFlag(version, Version.HIDES_OLDER);
  }

  private void takeCell(Column column, boolean isActive) {
    // A suffix renews the cells that it extends, so only the newest timestamp counts.
    boolean isLive =
        column.exists
            || (!cell.hasFlag(Version.CELL_TOMBSTONE) && cell.getTimestampMillis() >= cutoffMillis);
    if (isLive) {
      Slice value = cell.getValue();
      if (column.valueLength + cell.getValueLength() <= Long.BYTES) {
        long prefix = 0;
        for (int offset = value.getOffset(); offset < value.getEndOffset(); offset++) {
          prefix = (prefix << Byte.SIZE) | Byte.toUnsignedLong(value.getArray()[offset]);
        }
        column.counterValue |= prefix << (Byte.SIZE * column.valueLength);
      }
      column.exists = true;
      column.isInActiveMemtable = isActive;
      column.valueLength += cell.getValueLength();
      if (!isActive) {
        column.storedValue.wrap(value);
      }
    }
    if (!isLive || !cell.hasFlag(Version.CELL_SUFFIX)) {
      column.isResolved = true;
      unresolvedCount--;
    }
  }
}
