package io.rowshard.storage.entry;

import io.rowshard.protocol.client.ResponseCells;
import io.rowshard.storage.OverdueCellException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns the versions of a row into the {@link ResponseCells} of a {@link Projection}. Columns are
 * selected before the merge, which makes it small. Timestamps are tested after it, because a cell
 * outside the time range still hides the one that it replaced.
 *
 * <p>A result is valid until the next call. Not thread-safe.
 */
public final class RowProjector {
  private final Projection projection;
  private final @Nullable LongUnaryOperator overdueCutoffs;
  private final VersionMerger merger = new VersionMerger();
  private final ByteBuilder selectedBytes = new ByteBuilder();
  private final List<Slice> selectedVersions = new ArrayList<>();
  private ByteBuilder output = new ByteBuilder();
  private Slice result = new Slice();

  /** The selected cells of the row, or with a limit per family, of {@link #familyPrefix}. */
  private int cellCount;

  private byte[] familyPrefix = Bytes.EMPTY;

  /**
   * {@code overdueCutoffs} maps a row's last write time to the cutoff below which a selected,
   * unexpired cell fails the read. It is null if no cell does.
   */
  public RowProjector(Projection projection, @Nullable LongUnaryOperator overdueCutoffs) {
    this.overdueCutoffs = overdueCutoffs;
    this.projection = projection;
  }

  /** Returns the cells of a row whose {@code versions} are newest first. */
  public Slice projectRow(List<Slice> versions, long cutoffMillis) throws OverdueCellException {
    cellCount = 0;
    int cellLimit =
        projection.hasTimeRange() || projection.isLimitPerFamily()
            ? Integer.MAX_VALUE
            : projection.columnLimit();
    Slice row =
        merger.merge(selectColumns(versions), VersionMerger.Mode.COMPLETE, cutoffMillis, cellLimit);
    return row == null ? result.wrap(Bytes.EMPTY, 0, 0) : projectFragment(row);
  }

  private List<Slice> selectColumns(List<Slice> versions) {
    if (projection.columns().containsAll()) {
      return versions;
    }
    selectedBytes.clear();
    selectedVersions.clear();
    for (Slice version : versions) {
      selectedVersions.add(projection.columns().copySelectedCells(version, selectedBytes));
    }
    return selectedVersions;
  }

  /** Returns the merger of a large row, whose fragments go to {@link #projectFragment}. */
  public FragmentMerger openMerger(List<FragmentSource> versions, long cutoffMillis) {
    return new FragmentMerger(
        projection.columns().restrictSources(versions), VersionMerger.Mode.COMPLETE, cutoffMillis);
  }

  /** Returns the heap that remains in use after {@link #releaseBuffers}. */
  public long estimateSelectionBytes() {
    return projection.columns().estimateHeapBytes();
  }

  /** Frees the last result. The row continues with {@link #reopenMerger}. */
  public void releaseBuffers() {
    output = new ByteBuilder();
    result = new Slice();
  }

  /** Like {@link #openMerger}, for a row whose columns below {@code startColumn} are projected. */
  public FragmentMerger reopenMerger(
      List<FragmentSource> versions, long cutoffMillis, Slice startColumn) {
    return new FragmentMerger(
        projection.columns().selectFrom(startColumn).restrictSources(versions),
        VersionMerger.Mode.COMPLETE,
        cutoffMillis);
  }

  /** Returns the cells of the row's next merged fragment. */
  public Slice projectFragment(Slice fragment) throws OverdueCellException {
    boolean isUnchanged =
        projection.keepsWholeColumns()
            && overdueCutoffs == null
            && !Version.hasFlag(fragment, Version.HAS_EXPIRY_TIMESTAMPS);
    Slice version = isUnchanged ? fragment : filterCells(fragment);
    int skippedBytes =
        version.getLength() == Version.HEADER_BYTES
            ? Version.HEADER_BYTES
            : Version.HEADER_BYTES - Long.BYTES;
    return result.wrap(
        version.getArray(), version.getOffset() + skippedBytes, version.getLength() - skippedBytes);
  }

  /** Returns the value of {@code column} in a result of this class, or null if it has none. */
  public static byte @Nullable [] findValue(Slice cells, byte[] column) {
    byte[] array = cells.getArray();
    Slice name = new Slice();
    for (int offset = cells.getOffset() + Long.BYTES; offset < cells.getEndOffset(); ) {
      int order = Version.sliceName(array, offset, name).compare(column);
      offset = Version.skipCell(array, offset);
      if (order >= 0) {
        return order == 0 ? Arrays.copyOfRange(array, name.getEndOffset(), offset) : null;
      }
    }
    return null;
  }

  /** Returns whether the row has reached the column limit. */
  public boolean isRowComplete() {
    return !projection.isLimitPerFamily() && cellCount == projection.columnLimit();
  }

  /** Restarts the count of cells unless {@code name} has the family of the previous cell. */
  private void enterFamily(Slice name) {
    byte[] array = name.getArray();
    int endOffset = name.getOffset();
    while (endOffset < name.getEndOffset()) {
      if (array[endOffset++] == ':') {
        break;
      }
    }
    if (!Arrays.equals(array, name.getOffset(), endOffset, familyPrefix, 0, familyPrefix.length)) {
      familyPrefix = Arrays.copyOfRange(array, name.getOffset(), endOffset);
      cellCount = 0;
    }
  }

  private Slice filterCells(Slice fragment) throws OverdueCellException {
    output.clear().append(Version.sliceHeader(fragment));
    long overdueCutoffMillis =
        overdueCutoffs == null
            ? 0
            : overdueCutoffs.applyAsLong(Version.getTimestampMillis(fragment));
    for (VersionCursor cell = new VersionCursor().wrap(fragment);
        !isRowComplete() && cell.next(); ) {
      if (projection.isLimitPerFamily()) {
        enterFamily(cell.getName());
      }
      long timestampMillis = cell.getTimestampMillis();
      if (cellCount < projection.columnLimit()
          && timestampMillis >= projection.startMillis()
          && timestampMillis < projection.endMillis()) {
        if (cell.getExpiryTimestampMillis() < overdueCutoffMillis) {
          throw new OverdueCellException();
        }
        int flags = cell.hasFlag(Version.CELL_TIMESTAMP) ? Version.CELL_TIMESTAMP : 0;
        if (projection.isKeysOnly()) {
          cell.appendPrefix(output, flags, 0);
        } else {
          cell.appendPrefix(output, flags, cell.getValueLength()).append(cell.getValue());
        }
        cellCount++;
      }
    }
    return output.slice(0, result);
  }
}
