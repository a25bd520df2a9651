package io.rowshard.storage.entry;

import java.io.IOException;

/**
 * A reusable cursor over entries, each {@code keyLength:u16 valueLength:u32 key value}. In redo
 * records and data blocks, the key is an {@link EntryKey} and the value is a {@link Version}.
 */
public final class EntryCursor {
  public static final int HEADER_BYTES = 6;

  private final Slice key = new Slice();
  private final Slice value = new Slice();
  private byte[] array = Bytes.EMPTY;
  private int nextOffset;
  private int endOffset;

  public static void append(ByteBuilder target, Slice key, Slice value) {
    target.appendShort(key.getLength()).appendInt(value.getLength()).append(key).append(value);
  }

  /** Sets the header at {@code offset}, once a key and then a value extend to the target's end. */
  public static void setHeader(ByteBuilder target, int offset, int keyLength) {
    Bytes.setShort(target.getArray(), offset, keyLength);
    int valueLength = target.getLength() - offset - HEADER_BYTES - keyLength;
    Bytes.setInt(target.getArray(), offset + Short.BYTES, valueLength);
  }

  /** Positions the cursor before the first entry. */
  public EntryCursor wrap(byte[] array, int offset, int endOffset) {
    this.array = array;
    this.nextOffset = offset;
    this.endOffset = endOffset;
    return this;
  }

  /** Drops the references to the array. */
  public void clear() {
    wrap(Bytes.EMPTY, 0, 0);
    value.wrap(key.wrap(Bytes.EMPTY, 0, 0));
  }

  /** Advances to the next entry, whose framing must be valid, and returns false at the end. */
  public boolean next() {
    if (nextOffset == endOffset) {
      return false;
    }
    key.wrap(array, nextOffset + HEADER_BYTES, Bytes.getUnsignedShort(array, nextOffset));
    value.wrap(array, key.getEndOffset(), Bytes.getInt(array, nextOffset + Short.BYTES));
    nextOffset = value.getEndOffset();
    return true;
  }

  /** As {@link #next}, for bytes whose framing is not known to be valid. */
  public boolean nextChecked() throws IOException {
    int offset = nextOffset;
    long remainingBytes = (long) endOffset - offset - HEADER_BYTES;
    if (offset != endOffset
        && (remainingBytes < 0
            || Bytes.getUnsignedShort(array, offset)
                    + Integer.toUnsignedLong(Bytes.getInt(array, offset + Short.BYTES))
                > remainingBytes)) {
      throw new IOException("entry at offset " + offset + " is truncated");
    }
    return next();
  }

  /**
   * Checks the framing of every entry and cell of a data block, so that readers need not. A suffix,
   * which earlier releases flushed when its base was lost, becomes its cell's whole value.
   */
  public static void prepareBlock(byte[] block, int length) throws IOException {
    EntryCursor entries = new EntryCursor().wrap(block, 0, length);
    VersionCursor cell = new VersionCursor();
    while (entries.nextChecked()) {
      boolean isPrepared = Version.isValidWithoutSuffix(entries.value);
      if (!EntryKey.isValid(entries.key) || !(isPrepared || Version.isValid(entries.value))) {
        throw new IOException("entry that ends at offset " + entries.nextOffset + " is malformed");
      }
      if (!isPrepared) {
        for (cell.wrap(entries.value); cell.next(); ) {
          cell.clearSuffixFlag();
        }
      }
    }
  }

  public Slice getKey() {
    return key;
  }

  public Slice getValue() {
    return value;
  }
}
