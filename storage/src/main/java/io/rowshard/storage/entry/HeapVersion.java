package io.rowshard.storage.entry;

import org.jspecify.annotations.Nullable;

/** A version in an array that never changes. Thread-safe. */
public final class HeapVersion implements SeekableVersion {
  /** Stands for the absence of a version. */
  public static final HeapVersion NONE = new HeapVersion(Slice.of(Bytes.EMPTY));

  private static final int OBJECT_BYTES = 48;

  private final Slice bytes;
  private volatile int @Nullable [] cellIndex;

  public HeapVersion(Slice bytes) {
    this.bytes = bytes;
  }

  public Slice getBytes() {
    return bytes;
  }

  /** Returns the heap that this object retains once it has been searched. */
  public int getMemoryBytes() {
    int cellCount = 0;
    if (CellSeeker.needsCellIndex(this)) {
      for (VersionCursor cell = new VersionCursor().wrap(bytes); cell.next(); ) {
        cellCount++;
      }
    }
    return OBJECT_BYTES + getLength() + Integer.BYTES * CellSeeker.getSlotCount(cellCount);
  }

  @Override
  public int getLength() {
    return bytes.getLength();
  }

  @Override
  public void copyTo(int offset, int byteCount, ByteBuilder target) {
    target.append(bytes.getArray(), bytes.getOffset() + offset, byteCount);
  }

  @Override
  public int[] getCellIndex() {
    int[] index = cellIndex;
    if (index == null) {
      index = CellSeeker.buildCellIndex(this);
      cellIndex = index;
    }
    return index;
  }
}
