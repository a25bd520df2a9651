package io.rowshard.storage.entry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Divides a long version, between cells, into windows of a few kilobytes, so that a selection
 * copies only the windows that may hold its columns. It takes about 2% of the version's size at
 * most. Immutable.
 */
public final class CellWindows {
  /** A shorter version is copied whole. */
  public static final int MIN_VERSION_BYTES = 16 << 10;

  private static final int WINDOW_BYTES = 4 << 10;

  /** A cell with a longer name starts no window, which bounds the size of {@link #names}. */
  private static final int MAX_NAME_BYTES = 64;

  /** Appends a part of the version to {@code target}. */
  public interface VersionBytes {
    void copyTo(int offset, int byteCount, ByteBuilder target);
  }

  /** The start of each window, and then the end of the version. */
  private final int[] offsets;

  /** The first name of each window but the first. */
  private final byte[] names;

  /** By window, where its name ends in {@link #names}. */
  private final int[] nameEnds;

  public CellWindows(Slice version) {
    IntArrayList starts = IntArrayList.of(Version.HEADER_BYTES);
    IntArrayList ends = IntArrayList.of(0);
    ByteBuilder firstNames = new ByteBuilder();
    Slice name = new Slice();
    byte[] array = version.getArray();
    for (int offset = version.getOffset() + Version.HEADER_BYTES;
        offset < version.getEndOffset();
        offset = Version.skipCell(array, offset)) {
      if (offset - version.getOffset() >= starts.topInt() + WINDOW_BYTES
          && Version.sliceName(array, offset, name).getLength() <= MAX_NAME_BYTES) {
        starts.add(offset - version.getOffset());
        ends.add(firstNames.append(name).getLength());
      }
    }
    starts.add(version.getLength());
    offsets = starts.toIntArray();
    names = firstNames.toByteArray();
    nameEnds = ends.toIntArray();
  }

  /** Appends to {@code target} a version that has at least the cells of {@code columns}. */
  public void copyWindows(VersionBytes version, ColumnSet columns, ByteBuilder target) {
    int windowCount = nameEnds.length;
    BitSet selected = new BitSet();
    if (columns.getRangeCount() > windowCount) {
      selected.set(0, windowCount); // The searches would cost more than the copy.
    } else {
      columns.visitRanges(
          (start, end) ->
              selected.set(findWindow(start), end.isEmpty() ? windowCount : findWindow(end) + 1));
    }
    version.copyTo(0, Version.HEADER_BYTES, target);
    for (int index = selected.nextSetBit(0); index >= 0; index = selected.nextSetBit(index + 1)) {
      version.copyTo(offsets[index], offsets[index + 1] - offsets[index], target);
    }
  }

  /** Returns the window that would hold {@code column}. */
  private int findWindow(Slice column) {
    int low = 0;
    for (int high = nameEnds.length - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      int nameOffset = nameEnds[middle - 1];
      if (column.compare(names, nameOffset, nameEnds[middle] - nameOffset) >= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
