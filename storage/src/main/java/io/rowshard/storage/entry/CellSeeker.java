package io.rowshard.storage.entry;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Finds cells of a version by name, in ascending order, and copies only the bytes that it compares.
 * It scans a short version, and looks a name up in the cell index of a longer one. Reusable.
 *
 * <p>A cell index is a hash table with linear probing. A slot is 0 if it is free. Otherwise its low
 * bits are a cell's offset, and the bits that no offset needs are from the hash of the cell's name,
 * so a search for a missing name rarely reads the version.
 */
public final class CellSeeker {
  /** A scan copies this much at once, so a version up to this size needs one copy and no index. */
  private static final int SCAN_WINDOW_BYTES = 384;

  private static final int PROBE_WINDOW_BYTES = 48;

  private final ByteBuilder window = new ByteBuilder();
  private final Slice cellName = new Slice();
  private SeekableVersion version = HeapVersion.NONE;
  private int versionLength;
  private long offsetMask;
  private int versionFlags;
  private long versionTimestampMillis;
  private int[] cellIndex = IntArrays.EMPTY_ARRAY;
  private int windowOffset;

  // Of the current cell.
  private int cellOffset;
  private int flagsAndNameLength;
  private int valueOffset;
  private int valueLength;

  /** Reads every cell header of {@code version}, and returns its cell index. */
  public static int[] buildCellIndex(SeekableVersion version) {
    CellSeeker cell = new CellSeeker();
    cell.setVersion(version);
    LongArrayList hashesAndOffsets = new LongArrayList();
    for (; cell.cellOffset < cell.versionLength; cell.skipCell()) {
      long hash = cell.readName(SCAN_WINDOW_BYTES).computeHash();
      hashesAndOffsets.add((hash & ~cell.offsetMask) | cell.cellOffset);
    }
    int[] slots = new int[getSlotCount(hashesAndOffsets.size())];
    for (int index = 0; index < hashesAndOffsets.size(); index++) {
      long hashAndOffset = hashesAndOffsets.getLong(index);
      int slot = getFirstSlot(slots, hashAndOffset);
      while (slots[slot] != 0) {
        slot = getNextSlot(slots, slot);
      }
      slots[slot] = (int) hashAndOffset;
    }
    return slots;
  }

  static int getSlotCount(int cellCount) {
    return cellCount + cellCount / 2 + 1;
  }

  private static int getFirstSlot(int[] slots, long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private static int getNextSlot(int[] slots, int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  static boolean needsCellIndex(SeekableVersion version) {
    return version.getLength() > SCAN_WINDOW_BYTES;
  }

  /** Positions the seeker before the first cell. */
  public CellSeeker wrap(SeekableVersion version) {
    setVersion(version);
    boolean isIndexed = needsCellIndex(version);
    if (isIndexed) {
      cellIndex = version.getCellIndex();
    }
    loadWindow(0, Version.HEADER_BYTES, isIndexed ? 0 : SCAN_WINDOW_BYTES);
    versionFlags = window.getArray()[0];
    versionTimestampMillis = Bytes.getLong(window.getArray(), 1);
    return this;
  }

  /** Drops the references to the version, which may be large. */
  public void clear() {
    setVersion(HeapVersion.NONE);
  }

  private void setVersion(SeekableVersion version) {
    this.version = version;
    versionLength = version.getLength();
    offsetMask = 2L * Integer.highestOneBit(versionLength) - 1;
    cellIndex = IntArrays.EMPTY_ARRAY;
    cellOffset = Version.HEADER_BYTES;
    window.clear();
  }

  /** Returns whether the version has a cell named {@code name}, which is then the current cell. */
  public boolean seek(Slice name) {
    return cellIndex.length == 0 ? scanTo(name) : lookUp(name);
  }

  private boolean scanTo(Slice name) {
    for (; cellOffset < versionLength; skipCell()) {
      int order = name.compare(readName(SCAN_WINDOW_BYTES));
      if (order <= 0) {
        return order == 0;
      }
    }
    return false;
  }

  private boolean lookUp(Slice name) {
    long hash = name.computeHash();
    for (int slot = getFirstSlot(cellIndex, hash);
        cellIndex[slot] != 0;
        slot = getNextSlot(cellIndex, slot)) {
      cellOffset = (int) (cellIndex[slot] & offsetMask);
      if (((cellIndex[slot] ^ (int) hash) & ~offsetMask) == 0
          && name.compare(readName(PROBE_WINDOW_BYTES)) == 0) {
        return true;
      }
    }
    return false;
  }

  /** Reads the cell at {@link #cellOffset} up to its value. */
  private Slice readName(int windowBytes) {
    int position = loadWindow(cellOffset, Version.CELL_HEADER_BYTES, windowBytes);
    flagsAndNameLength = Bytes.getUnsignedShort(window.getArray(), position);
    valueLength = Bytes.getInt(window.getArray(), position + Short.BYTES);
    valueOffset =
        cellOffset + Version.CELL_HEADER_BYTES + Version.getBytesBeforeValue(flagsAndNameLength);
    int nameLength = flagsAndNameLength & Version.NAME_LENGTH_MASK;
    position = loadWindow(valueOffset - nameLength, nameLength, windowBytes);
    return cellName.wrap(window.getArray(), position, nameLength);
  }

  private void skipCell() {
    cellOffset = valueOffset + valueLength;
  }

  /** Makes the window hold the given bytes of the version, and returns their position in it. */
  private int loadWindow(int offset, int byteCount, int windowBytes) {
    if (offset < windowOffset || offset + byteCount > windowOffset + window.getLength()) {
      windowOffset = offset;
      int copiedBytes = Math.min(Math.max(byteCount, windowBytes), versionLength - offset);
      version.copyTo(offset, copiedBytes, window.clear());
    }
    return offset - windowOffset;
  }

  public boolean hidesOlderVersions() {
    return (versionFlags & Version.HIDES_OLDER) != 0;
  }

  public boolean hasFlag(int cellFlag) {
    return (flagsAndNameLength & cellFlag) != 0;
  }

  public long readTimestampMillis() {
    if (!hasFlag(Version.CELL_TIMESTAMP)) {
      return versionTimestampMillis;
    }
    int position =
        loadWindow(cellOffset + Version.CELL_HEADER_BYTES, Long.BYTES, SCAN_WINDOW_BYTES);
    return Bytes.getLong(window.getArray(), position);
  }

  public int getValueLength() {
    return valueLength;
  }

  public byte[] readValue() {
    int position = loadWindow(valueOffset, valueLength, SCAN_WINDOW_BYTES);
    return Arrays.copyOfRange(window.getArray(), position, position + valueLength);
  }
}
