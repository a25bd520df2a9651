package io.rowshard.storage.entry;

/** A {@link Version} in which a {@link CellSeeker} finds a cell without reading the others. */
public interface SeekableVersion {
  int getLength();

  /** Appends {@code byteCount} bytes from {@code offset} within the version to {@code target}. */
  void copyTo(int offset, int byteCount, ByteBuilder target);

  /** Returns the result of {@link CellSeeker#buildCellIndex}, which is computed at most once. */
  int[] getCellIndex();

  /** Returns the result of {@link CellSeeker#buildSparseIndex}. */
  default int[] getSparseIndex() {
    return CellSeeker.buildSparseIndex(this);
  }
}
