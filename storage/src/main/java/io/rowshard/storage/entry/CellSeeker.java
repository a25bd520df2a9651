package io.rowshard.storage.entry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds cells of a version by name, in ascending order, and copies only the bytes that it compares.
 * It scans a short version, and looks a name up in the cell index of a longer one. Reusable.
 *
 * <p>A cell index is a hash table with linear probing. A slot is 0 if it is free. Otherwise its low
 * bits are a cell's offset, and the bits that no offset needs are from the hash of the cell's name,
 * so a search for a missing name rarely reads the version.
 *
 * <p>A hash table of millions of cells would take a cache miss for each, in one step of the event
 * loop. The index of a very long version is therefore <em>sparse</em>: the ascending offsets of
 * cells that are a scan window apart. Column ranges use such an index for any version.
 */
public final class CellSeeker {
  /** A scan copies this much at once, so a version up to this size needs one copy and no index. */
  private static final int SCAN_WINDOW_BYTES = 384;

  private static final int PROBE_WINDOW_BYTES = 48;
  private static final int BUILD_WINDOW_BYTES = 16 << 10;
  private static final int MAX_HASHED_VERSION_BYTES = 2 << 20;

  private final ByteBuilder window = new ByteBuilder();
  private final Slice cellName = new Slice();
  private SeekableVersion version = HeapVersion.NONE;
  private int versionLength;
  private long offsetMask;
  private int versionFlags;
  private long versionTimestampMillis;
  private int[] cellIndex = IntArrays.EMPTY_ARRAY;
  private int sampleIndex;
  private int windowOffset;

  // Of the current cell.
  private int cellOffset;
  private int flagsAndNameLength;
  private int valueOffset;
  private int valueLength;

  /** Reads every cell header of {@code version}, and returns its cell index. */
  public static int[] buildCellIndex(SeekableVersion version) {
    if (hasSparseIndex(version.getLength())) {
      return buildSparseIndex(version);
    }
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

  /** Reads every cell header of {@code version}, and returns its sparse index. */
  public static int[] buildSparseIndex(SeekableVersion version) {
    CellSeeker cell = new CellSeeker();
    cell.setVersion(version);
    return cell.sampleOffsets();
  }

  /** Returns whether the cell index of a version of this length is the sparse one. */
  public static boolean hasSparseIndex(int versionLength) {
    return versionLength > MAX_HASHED_VERSION_BYTES;
  }

  private int[] sampleOffsets() {
    IntArrayList offsets = new IntArrayList();
    for (int nextSampleOffset = 0; cellOffset < versionLength; skipCell()) {
      if (cellOffset >= nextSampleOffset) {
        offsets.add(cellOffset);
        nextSampleOffset = cellOffset + SCAN_WINDOW_BYTES;
      }
      readHeader(BUILD_WINDOW_BYTES);
    }
    return offsets.toIntArray();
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

  public static boolean needsCellIndex(SeekableVersion version) {
    return version.getLength() > SCAN_WINDOW_BYTES;
  }

  /** Positions the seeker before the first cell. */
  public CellSeeker wrap(SeekableVersion version) {
    return wrapWithIndex(version, SeekableVersion::getCellIndex);
  }

  /** As {@link #wrap}, for {@link #seekCeiling} and {@link #seekNext} instead of {@link #seek}. */
  CellSeeker wrapForRanges(SeekableVersion version) {
    return wrapWithIndex(version, SeekableVersion::getSparseIndex);
  }

  private CellSeeker wrapWithIndex(
      SeekableVersion version, Function<SeekableVersion, int[]> indexGetter) {
    setVersion(version);
    boolean isIndexed = needsCellIndex(version);
    if (isIndexed) {
      cellIndex = indexGetter.apply(version);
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
    sampleIndex = 0;
    cellOffset = Version.HEADER_BYTES;
    window.clear();
  }

  /** Returns whether the version has a cell named {@code name}, which is then the current cell. */
  public boolean seek(Slice name) {
    if (cellIndex.length == 0) {
      return scanTo(name);
    }
    return hasSparseIndex(versionLength) ? searchSamples(name) : lookUp(name);
  }

  /**
   * Advances to the first cell whose name is at least {@code name}. Returns that name, which is
   * valid until the seeker's next use, or null at the end of the version.
   */
  @Nullable Slice seekCeiling(Slice name) {
    boolean unusedIsFound = cellIndex.length == 0 ? scanTo(name) : searchSamples(name);
    return readCurrentName();
  }

  /** As {@link #seekCeiling}, for the cell after the current one. */
  @Nullable Slice seekNext() {
    skipCell();
    return readCurrentName();
  }

  private @Nullable Slice readCurrentName() {
    return cellOffset < versionLength ? readName(SCAN_WINDOW_BYTES) : null;
  }

  /**
   * Scans from the last sampled cell whose name is not above {@code name}. The first probe is the
   * next sample, so a name that is near the previous one needs no binary search.
   */
  private boolean searchSamples(Slice name) {
    int scannedOffset = cellOffset;
    int lastIndex = cellIndex.length - 1;
    for (int probeIndex = sampleIndex + 1;
        sampleIndex < lastIndex;
        probeIndex = (sampleIndex + lastIndex + 1) >>> 1) {
      cellOffset = cellIndex[probeIndex];
      if (name.compare(readName(PROBE_WINDOW_BYTES)) >= 0) {
        sampleIndex = probeIndex;
      } else {
        lastIndex = probeIndex - 1;
      }
    }
    cellOffset = Math.max(scannedOffset, cellIndex[sampleIndex]);
    return scanTo(name);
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

  private void readHeader(int windowBytes) {
    int position = loadWindow(cellOffset, Version.CELL_HEADER_BYTES, windowBytes);
    flagsAndNameLength = Bytes.getUnsignedShort(window.getArray(), position);
    valueLength = Bytes.getInt(window.getArray(), position + Short.BYTES);
    valueOffset =
        cellOffset + Version.CELL_HEADER_BYTES + Version.getBytesBeforeValue(flagsAndNameLength);
  }

  /** Reads the cell at {@link #cellOffset} up to its value. */
  private Slice readName(int windowBytes) {
    readHeader(windowBytes);
    int nameLength = flagsAndNameLength & Version.NAME_LENGTH_MASK;
    int position = loadWindow(valueOffset - nameLength, nameLength, windowBytes);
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

  /** Returns the value to compare with a cutoff. */
  public long readExpiryTimestampMillis() {
    if (!hasFlag(Version.CELL_EXPIRY_TIMESTAMP)) {
      return readTimestampMillis();
    }
    int position =
        loadWindow(
            cellOffset + Version.CELL_HEADER_BYTES + Long.BYTES, Long.BYTES, SCAN_WINDOW_BYTES);
    return Bytes.getLong(window.getArray(), position);
  }

  /** Returns the timestamp of this cell's delete marker, or {@link Version#NO_DELETE_MARKER}. */
  public long readDeleteMarkerMillis() {
    return hasFlag(Version.CELL_TOMBSTONE) && valueLength == Long.BYTES
        ? Bytes.getLong(readValue(), 0)
        : Version.NO_DELETE_MARKER;
  }

  public int getValueLength() {
    return valueLength;
  }

  public byte[] readValue() {
    int position = loadWindow(valueOffset, valueLength, SCAN_WINDOW_BYTES);
    return Arrays.copyOfRange(window.getArray(), position, position + valueLength);
  }
}
