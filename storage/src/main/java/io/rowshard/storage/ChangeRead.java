package io.rowshard.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.memtable.ChangeJournal;
import java.io.IOException;

/**
 * Collects the changes of a key interval between two positions, from journals and from the blocks
 * of change files. One thread uses it at a time.
 */
public final class ChangeRead {
  /** The least charge for a change, also outside the interval, so that work is bounded too. */
  private static final int MIN_CHANGE_BYTES = 128;

  private final byte[] startKey;
  private final byte[] endKey;
  private final long endPosition;
  private final ByteBuilder output = new ByteBuilder();
  private final Slice rowKey = new Slice();
  private long position;
  private long remainingBytes;

  /** Selects the positions in {@code (span.position, endPosition]}. */
  public ChangeRead(ChangeSpan span, long endPosition, long byteLimit) {
    startKey = span.getStartKey().toByteArray();
    endKey = span.getEndKey().toByteArray();
    position = span.getPosition();
    this.endPosition = endPosition;
    remainingBytes = byteLimit;
  }

  /** Returns the position up to which the output is complete. */
  public long getPosition() {
    return position;
  }

  public long getRemainingBytes() {
    return remainingBytes;
  }

  public boolean isComplete() {
    return position >= endPosition;
  }

  public boolean isDone() {
    return isComplete() || remainingBytes <= 0;
  }

  /** Returns the changes in the {@link ChangeFormat}. Nothing may be added afterwards. */
  public ByteString getOutput() {
    return UnsafeByteOperations.unsafeWrap(output.getArray(), 0, output.getLength());
  }

  /** Returns the write time of the first change in the output, or 0 if there is none. */
  public long getFirstTimestampMillis() {
    if (output.getLength() == 0) {
      return 0;
    }
    int offset = ChangeFormat.HEADER_BYTES + Bytes.getUnsignedShort(output.getArray(), Long.BYTES);
    return Version.getTimestampMillis(output.slice(offset, new Slice()));
  }

  /** Declares that the range has no change above {@link #getPosition}. */
  public void skipToEnd() {
    position = Math.max(position, endPosition);
  }

  /** Adds from {@code journal}. No other source may have a change between it and the position. */
  public void readJournal(ChangeJournal journal) {
    int index = journal.findIndexAfter(position);
    for (; index < journal.getChangeCount() && !isDone(); index++) {
      int offset = output.getLength();
      if (advanceTo(journal.getPosition(index))
          && containsKey(journal.sliceRowKey(index, rowKey))) {
        journal.appendChange(index, rowKey, output);
      }
      remainingBytes -= Math.max(MIN_CHANGE_BYTES, output.getLength() - offset);
    }
  }

  /** As {@link #readJournal}, for the whole of a decompressed block. */
  public void readBlock(byte[] block) throws IOException {
    for (int offset = 0; offset < block.length; ) {
      int length = measureChange(block, offset);
      long changePosition = Bytes.getLong(block, offset);
      rowKey.wrap(
          block,
          offset + ChangeFormat.HEADER_BYTES,
          Bytes.getUnsignedShort(block, offset + Long.BYTES));
      if (changePosition > position && advanceTo(changePosition) && containsKey(rowKey)) {
        output.append(block, offset, length);
      }
      offset += length;
    }
    remainingBytes -= block.length;
  }

  private static int measureChange(byte[] block, int offset) throws IOException {
    long length = ChangeFormat.HEADER_BYTES;
    long versionLength = 0;
    if (length <= block.length - offset) {
      versionLength = Bytes.getInt(block, offset + Long.BYTES + Short.BYTES);
      length += Bytes.getUnsignedShort(block, offset + Long.BYTES) + versionLength;
    }
    if (versionLength < Version.HEADER_BYTES || length > block.length - offset) {
      throw new IOException(
          "the change at offset=%d of a block of %d bytes is truncated"
              .formatted(offset, block.length));
    }
    return (int) length;
  }

  /** Returns whether the next change, at {@code changePosition}, is at most the end position. */
  private boolean advanceTo(long changePosition) {
    position = Math.min(changePosition, endPosition);
    return changePosition <= endPosition;
  }

  private boolean containsKey(Slice key) {
    return key.compare(startKey) >= 0 && (endKey.length == 0 || key.compare(endKey) < 0);
  }
}
