package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.io.IOException;

/**
 * The index of a large entry, which is stored as fragments so that no reader needs all of it in
 * memory. A fragment is a data block of one entry, whose key is {@code 0:u16 lastColumn}, so this
 * index is read like a partition. Its header is {@code versionHeader versionBytes:u64
 * maxLargeCellBytes:u32}.
 */
record ColumnIndex(SectionIndex fragments) {
  /** With this prefix, even an empty column name makes a valid entry key. */
  private static final int KEY_PREFIX_BYTES = Short.BYTES;

  private static final int VERSION_BYTES_OFFSET = Version.HEADER_BYTES;
  private static final int MAX_CELL_BYTES_OFFSET = VERSION_BYTES_OFFSET + Long.BYTES;
  private static final int HEADER_BYTES = MAX_CELL_BYTES_OFFSET + Integer.BYTES;

  static SectionIndex parseFragments(byte[] section) throws IOException {
    SectionIndex fragments = SectionIndex.parse(section);
    if (fragments.getHeader().getLength() != HEADER_BYTES) {
      throw new IOException("column index has headerLength " + fragments.getHeader().getLength());
    }
    return fragments;
  }

  static Slice encodeKey(Slice column) {
    return new ByteBuilder().appendShort(0).append(column).slice(0, new Slice());
  }

  static Slice sliceColumn(Slice key) {
    return new Slice()
        .wrap(
            key.getArray(), key.getOffset() + KEY_PREFIX_BYTES, key.getLength() - KEY_PREFIX_BYTES);
  }

  /** Returns the entry's version without its cells. */
  Slice getVersionHeader() {
    return Version.sliceHeader(fragments.getHeader());
  }

  long getVersionBytes() {
    Slice header = fragments.getHeader();
    return Bytes.getLong(header.getArray(), header.getOffset() + VERSION_BYTES_OFFSET);
  }

  int getMaxLargeCellBytes() {
    Slice header = fragments.getHeader();
    return Bytes.getInt(header.getArray(), header.getOffset() + MAX_CELL_BYTES_OFFSET);
  }

  /** Cuts the cells of one entry into fragments, writes them to a run, and encodes their index. */
  static final class Builder {
    private final RunBuilder run;
    private final RunBuilder.Layout layout;
    private final ByteBuilder header = new ByteBuilder();
    private final ByteBuilder indexEntries = new ByteBuilder();
    private final ByteBuilder block = new ByteBuilder();
    private long versionBytes = Version.HEADER_BYTES;
    private int maxLargeCellBytes;

    Builder(RunBuilder run, RunBuilder.Layout layout, Slice version) {
      this.run = run;
      this.layout = layout;
      header.append(Version.sliceHeader(version));
    }

    /** Adds the cells of {@code version}, which follow all earlier ones. */
    void addCells(Slice version) {
      Slice lastColumn = new Slice();
      int startOffset = version.getOffset() + Version.HEADER_BYTES;
      int endOffset = startOffset;
      for (VersionCursor cell = new VersionCursor().wrap(version); cell.next(); ) {
        int cellBytes = cell.getValue().getEndOffset() - endOffset;
        if (cellBytes >= layout.smallBlockBytes()) {
          // A read of a small cell never has to decompress a large one.
          writeFragment(version, startOffset, endOffset, lastColumn, false);
          startOffset = endOffset;
        }
        endOffset += cellBytes;
        lastColumn.wrap(cell.getName());
        if (endOffset - startOffset
            >= RunBuilder.scaleForKey(layout.smallBlockBytes(), lastColumn)) {
          writeFragment(
              version, startOffset, endOffset, lastColumn, cellBytes >= layout.largeEntryBytes());
          startOffset = endOffset;
        }
      }
      writeFragment(version, startOffset, endOffset, lastColumn, false);
    }

    private void writeFragment(
        Slice version, int startOffset, int endOffset, Slice lastColumn, boolean isLargeCell) {
      int cellBytes = endOffset - startOffset;
      if (cellBytes == 0) {
        return;
      }
      Slice key = encodeKey(lastColumn);
      EntryCursor.append(block, key, Version.sliceHeader(version));
      block.append(version.getArray(), startOffset, cellBytes);
      EntryCursor.setHeader(block, 0, key.getLength());
      run.writeBlock(
          block,
          key,
          isLargeCell ? SectionIndex.Kind.LARGE_BLOCK : SectionIndex.Kind.REGULAR,
          indexEntries);
      versionBytes += cellBytes;
      maxLargeCellBytes = Math.max(maxLargeCellBytes, isLargeCell ? cellBytes : 0);
    }

    byte[] encodeIndex() {
      return SectionIndex.encode(
          header.appendLong(versionBytes).appendInt(maxLargeCellBytes).toByteArray(), indexEntries);
    }
  }
}
