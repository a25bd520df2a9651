package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of sections by their last key: {@code headerLength:u32 header entry*}, where
 * each entry's value is {@code offset:u64 length:u32 kind:u8}.
 *
 * <p>A run has two levels. Its <em>directory</em> lists partitions, and has the run's first key as
 * its header. A <em>partition</em> lists data blocks, and has their Bloom filter as its header. A
 * large entry adds a third level, its {@link ColumnIndex}.
 */
final class SectionIndex implements RunCache.Index {
  /** What a listed section holds. */
  enum Kind {
    /** A partition, or a block of small entries. */
    REGULAR(0),
    /** A block of one large entry, which is read only when its value is needed. */
    LARGE_BLOCK(1),
    COLUMN_INDEX(2);

    private final int id;

    Kind(int id) {
      this.id = id;
    }
  }

  private static final int VALUE_BYTES = Long.BYTES + Integer.BYTES + 1;

  /** A reference, and the handle that it retains after an eviction. */
  private static final int HANDLE_BYTES = 28;

  private final byte[] array;
  private final Slice header;

  /** The offset of each entry, and of the end of the last. */
  private final int[] entryOffsets;

  /** Of the listed sections that are indexes. Confined to the event loop. */
  private IndexCache.Handle @Nullable [] handles;

  private SectionIndex(byte[] array, Slice header, int[] entryOffsets) {
    this.array = array;
    this.header = header;
    this.entryOffsets = entryOffsets;
  }

  static void appendEntry(ByteBuilder entries, Slice lastKey, long offset, int length, Kind kind) {
    entries.appendShort(lastKey.getLength()).appendInt(VALUE_BYTES).append(lastKey);
    entries.appendLong(offset).appendInt(length).appendByte(kind.id);
  }

  static byte[] encode(byte[] header, ByteBuilder entries) {
    return new ByteBuilder()
        .appendInt(header.length)
        .append(header, 0, header.length)
        .append(entries.getArray(), 0, entries.getLength())
        .toByteArray();
  }

  static SectionIndex parse(byte[] array) throws IOException {
    int headerLength = array.length < Integer.BYTES ? -1 : Bytes.getInt(array, 0);
    if (headerLength < 0 || headerLength > array.length - Integer.BYTES) {
      throw new IOException("index of " + array.length + " bytes has headerLength " + headerLength);
    }
    Slice header = new Slice().wrap(array, Integer.BYTES, headerLength);
    IntArrayList entryOffsets = IntArrayList.of(header.getEndOffset());
    EntryCursor entries = new EntryCursor().wrap(array, header.getEndOffset(), array.length);
    while (entries.nextChecked()) {
      if (!EntryKey.isValid(entries.getKey()) || entries.getValue().getLength() != VALUE_BYTES) {
        throw new IOException("index entry " + (entryOffsets.size() - 1) + " is malformed");
      }
      entryOffsets.add(entries.getValue().getEndOffset());
    }
    return new SectionIndex(array, header, entryOffsets.toIntArray());
  }

  Slice getHeader() {
    return header;
  }

  int getCount() {
    return entryOffsets.length - 1;
  }

  @Override
  public int getMemoryBytes() {
    return array.length + (Integer.BYTES + HANDLE_BYTES) * entryOffsets.length;
  }

  /** Returns the listed section {@code index} of run {@code runId}, if it is a cached index. */
  @Nullable SectionIndex peekSection(int index, RunCache cache, long runId) {
    if (handles == null) {
      handles = new IndexCache.Handle[getCount()];
      Arrays.fill(handles, IndexCache.Handle.EVICTED);
    }
    if (handles[index].isEvicted()) {
      handles[index] = cache.findHandle(runId, getOffset(index));
    }
    return handles[index].getIndex(SectionIndex.class);
  }

  Slice getLastKey(int index) {
    int keyOffset = entryOffsets[index] + EntryCursor.HEADER_BYTES;
    return new Slice().wrap(array, keyOffset, entryOffsets[index + 1] - VALUE_BYTES - keyOffset);
  }

  long getOffset(int index) {
    return Bytes.getLong(array, entryOffsets[index + 1] - VALUE_BYTES);
  }

  int getLength(int index) {
    return Bytes.getInt(array, entryOffsets[index + 1] - VALUE_BYTES + Long.BYTES);
  }

  Kind getKind(int index) {
    int id = array[entryOffsets[index + 1] - 1];
    if (id == Kind.REGULAR.id) {
      return Kind.REGULAR;
    }
    return id == Kind.COLUMN_INDEX.id ? Kind.COLUMN_INDEX : Kind.LARGE_BLOCK;
  }

  /** Returns whether the section stands for exactly one entry, which is large. */
  boolean isLarge(int index) {
    return getKind(index) != Kind.REGULAR;
  }

  long getEndOffset(int index) {
    return getOffset(index) + getLength(index);
  }

  /** Returns the first section whose last key is at least {@code key}, or else the count. */
  int find(Slice key) {
    int low = 0;
    int high = getCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLastKey(middle).compare(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
