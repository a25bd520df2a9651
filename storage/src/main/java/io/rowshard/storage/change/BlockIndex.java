package io.rowshard.storage.change;

import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.run.Codec;
import io.rowshard.storage.run.Sections;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * The last section of a change file: {@code formatVersion:u8 (lastPosition:u64 length:u32)*}, with
 * an entry for each block. The blocks are consecutive from the start of the file.
 */
final class BlockIndex {
  private static final int FORMAT_VERSION = 1;
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private final LongArrayList lastPositions = new LongArrayList();

  /** The offset of each block, and then the end of the last one. */
  private final LongArrayList offsets = LongArrayList.of(0);

  /** Parses the index of {@code file}, and verifies that it matches the manifest. */
  static BlockIndex parse(byte[] section, ChangeFile file) throws IOException {
    byte[] raw = Sections.decode(section, 0, section.length);
    if (raw.length % ENTRY_BYTES != 1 || raw[0] != FORMAT_VERSION) {
      throw new IOException(
          "the index of change file %d has %d bytes, or lacks format version %d"
              .formatted(file.file().getFileId(), raw.length, FORMAT_VERSION));
    }
    BlockIndex index = new BlockIndex();
    boolean isAscending = true;
    for (int offset = 1; offset < raw.length; offset += ENTRY_BYTES) {
      long lastPosition = Bytes.getLong(raw, offset);
      int length = Bytes.getInt(raw, offset + Long.BYTES);
      isAscending &= length > 0 && lastPosition > index.getLastPosition();
      index.addBlock(lastPosition, length);
    }
    if (!isAscending
        || index.getLastPosition() != file.lastPosition()
        || index.getEndOffset() != file.file().getLength() - file.indexBytes()) {
      throw new IOException(
          "the index of change file %d does not match its manifest"
              .formatted(file.file().getFileId()));
    }
    return index;
  }

  void addBlock(long lastPosition, int length) {
    offsets.add(getEndOffset() + length);
    lastPositions.add(lastPosition);
  }

  void addBlocks(BlockIndex later) {
    for (int block = 0; block < later.getBlockCount(); block++) {
      addBlock(later.lastPositions.getLong(block), later.getLength(block));
    }
  }

  int getBlockCount() {
    return lastPositions.size();
  }

  /** Returns 0 if there is no block. */
  long getLastPosition() {
    return lastPositions.isEmpty() ? 0 : lastPositions.getLong(getBlockCount() - 1);
  }

  long getOffset(int block) {
    return offsets.getLong(block);
  }

  int getLength(int block) {
    return (int) (getOffset(block + 1) - getOffset(block));
  }

  long getEndOffset() {
    return getOffset(getBlockCount());
  }

  /** Returns the first block with a change above {@code position}. */
  int findBlockAfter(long position) {
    int block = Arrays.binarySearch(lastPositions.elements(), 0, getBlockCount(), position);
    return block >= 0 ? block + 1 : -block - 1;
  }

  byte[] encodeSection() {
    ByteBuilder raw = new ByteBuilder().appendByte(FORMAT_VERSION);
    for (int block = 0; block < getBlockCount(); block++) {
      raw.appendLong(lastPositions.getLong(block)).appendInt(getLength(block));
    }
    ByteBuilder section = new ByteBuilder();
    Sections.encode(raw.slice(0, new Slice()), Codec.NONE, section);
    return section.toByteArray();
  }
}
