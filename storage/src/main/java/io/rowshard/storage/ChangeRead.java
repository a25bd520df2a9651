package io.rowshard.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.storage.change.EncodedChange;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.memtable.ChangeJournal;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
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
  private boolean includesKeys;

  /** Selects the positions in {@code (span.position, endPosition]}. */
  public ChangeRead(ChangeSpan span, long endPosition, long byteLimit) {
    startKey = span.getStartKey().toByteArray();
    endKey = span.getEndKey().toByteArray();
    position = span.getPosition();
    this.endPosition = endPosition;
    remainingBytes = byteLimit;
  }

  /** Makes the output include idempotency keys. Call it before the first read. */
  public void includeKeys() {
    includesKeys = true;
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
    EncodedChange first = new EncodedChange();
    try {
      first.wrap(output.getArray(), 0);
    } catch (IOException e) {
      throw new IllegalStateException("a change that was just copied is malformed", e);
    }
    EntryCursor keyEntry = first.getKeyEntry();
    return Version.getTimestampMillis(keyEntry == null ? first.getVersion() : keyEntry.getValue());
  }

  /** Declares that the range has no change above {@link #getPosition}. */
  public void skipToEnd() {
    position = Math.max(position, endPosition);
  }

  /** Adds from {@code journal}. No other source may have a change between it and the position. */
  public void readJournal(ChangeJournal journal) {
    // The changes are measured first, because growing the output costs as much as filling it.
    IntList indexes = new IntArrayList();
    int outputBytes = 0;
    int index = journal.findIndexAfter(position);
    for (; index < journal.getChangeCount() && !isDone(); index++) {
      int changeBytes = 0;
      if (advanceTo(journal.getPosition(index))
          && containsKey(journal.sliceRowKey(index, rowKey))) {
        indexes.add(index);
        changeBytes = journal.getChangeBytes(index, rowKey, includesKeys);
      }
      outputBytes += changeBytes;
      remainingBytes -= Math.max(MIN_CHANGE_BYTES, changeBytes);
    }
    output.truncate(output.extend(outputBytes));
    indexes.forEach(
        (int each) ->
            journal.appendChange(each, journal.sliceRowKey(each, rowKey), includesKeys, output));
  }

  /** As {@link #readJournal}, for the whole of a decompressed block. */
  public void readBlock(byte[] block) throws IOException {
    EncodedChange change = new EncodedChange();
    for (int offset = 0; offset < block.length; offset = change.getBytes().getEndOffset()) {
      long changePosition = change.wrap(block, offset).getPosition();
      if (changePosition > position
          && advanceTo(changePosition)
          && containsKey(change.getRowKey())) {
        if (includesKeys) {
          output.append(change.getBytes());
        } else {
          change.appendRowChange(output);
        }
      }
    }
    remainingBytes -= block.length;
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
