package io.rowshard.storage.entry;

/**
 * The encoding of one or more consecutive writes to a row.
 *
 * <pre>
 * version: flags:u8  timestampMillis:u64  cell*
 * cell:    (cellFlags | nameLength):u16  valueLength:u32  [timestampMillis:u64]
 *          [expiryTimestampMillis:u64]  name  value
 * </pre>
 *
 * Cells ascend by name. A cell with no flag is encoded as in a mutation and in a read's response,
 * so a put's cell block is copied verbatim from the request to the run and back to a reader. A
 * version's timestamp is the time of its newest write, which never decreases within a range. A
 * cell's may be any that a client chose.
 */
public final class Version {
  public static final int HEADER_BYTES = 9;

  /** The version hides all older versions of its row. */
  public static final int HIDES_OLDER = 1;

  /** Some cell has a flag. */
  public static final int HAS_CELL_FLAGS = 2;

  /** An increment or append wrote the row, so it is likely to be read again. */
  public static final int EVALUATED = 4;

  /** The version of an idempotency key identifies its mutation. Format version 1 lacks this. */
  public static final int HAS_FINGERPRINT = 8;

  /** Some cell may have {@link #CELL_EXPIRY_TIMESTAMP}, which must not reach a reader. */
  public static final int HAS_EXPIRY_TIMESTAMPS = 0x20;

  /** The cell has its own timestamp, instead of the version's. */
  public static final int CELL_TIMESTAMP = 0x8000;

  /** Stands for the absence of a delete marker, and is below every cell's timestamp. */
  public static final long NO_DELETE_MARKER = -1;

  /** The cell deletes its column. Its value is empty, or the timestamp of a delete marker. */
  public static final int CELL_TOMBSTONE = 0x4000;

  /** The value extends the column's previous value, which is in the same memtable. */
  public static final int CELL_SUFFIX = 0x2000;

  /** The cell replaces an older one only if that has no higher timestamp. It is a whole value. */
  public static final int CELL_GUARDED = 0x1000;

  /**
   * A second timestamp follows {@link #CELL_TIMESTAMP}, and replaces it in comparisons with a
   * cutoff. See {@code TableExpiry.computeExpiryTimestampMillis}.
   */
  public static final int CELL_EXPIRY_TIMESTAMP = 0x0800;

  public static final int CELL_HEADER_BYTES = 6;
  public static final int NAME_LENGTH_MASK = 0x07ff;
  private static final int CELL_FLAGS_MASK =
      CELL_TIMESTAMP | CELL_TOMBSTONE | CELL_SUFFIX | CELL_GUARDED | CELL_EXPIRY_TIMESTAMP;

  private Version() {}

  public static void appendHeader(ByteBuilder target, int flags, long timestampMillis) {
    target.appendByte(flags).appendLong(timestampMillis);
  }

  /** Returns {@code version} without its cells. */
  public static Slice sliceHeader(Slice version) {
    return new Slice().wrap(version.getArray(), version.getOffset(), HEADER_BYTES);
  }

  /** Points {@code view} at the cells of {@code version}. */
  public static Slice sliceCells(Slice version, Slice view) {
    return view.wrap(
        version.getArray(), version.getOffset() + HEADER_BYTES, version.getLength() - HEADER_BYTES);
  }

  public static int getFlags(Slice version) {
    return version.getArray()[version.getOffset()];
  }

  public static boolean hasFlag(Slice version, int flag) {
    return (getFlags(version) & flag) != 0;
  }

  public static long getTimestampMillis(Slice version) {
    return Bytes.getLong(version.getArray(), version.getOffset() + 1);
  }

  public static void setTimestampMillis(Slice version, long timestampMillis) {
    Bytes.setLong(version.getArray(), version.getOffset() + 1, timestampMillis);
  }

  /** Returns the bytes between a cell's header and its value, given the header's first field. */
  public static int getBytesBeforeValue(int flagsAndNameLength) {
    return (flagsAndNameLength & NAME_LENGTH_MASK)
        + ((flagsAndNameLength & CELL_TIMESTAMP) == 0 ? 0 : Long.BYTES)
        + ((flagsAndNameLength & CELL_EXPIRY_TIMESTAMP) == 0 ? 0 : Long.BYTES);
  }

  /** Returns the offset after the cell at {@code cellOffset}. */
  static int skipCell(byte[] array, int cellOffset) {
    return cellOffset
        + CELL_HEADER_BYTES
        + getBytesBeforeValue(Bytes.getUnsignedShort(array, cellOffset))
        + Bytes.getInt(array, cellOffset + Short.BYTES);
  }

  /** Points {@code view} at the name of the cell at {@code cellOffset}. */
  static Slice sliceName(byte[] array, int cellOffset, Slice view) {
    int flagsAndNameLength = Bytes.getUnsignedShort(array, cellOffset);
    int nameLength = flagsAndNameLength & NAME_LENGTH_MASK;
    int valueOffset = cellOffset + CELL_HEADER_BYTES + getBytesBeforeValue(flagsAndNameLength);
    return view.wrap(array, valueOffset - nameLength, nameLength);
  }

  /** Returns whether {@code version} is well framed, with only known cell flags. */
  public static boolean isValid(Slice version) {
    return isValid(version, CELL_FLAGS_MASK);
  }

  /** Returns whether {@code version} is valid, and has no {@link #CELL_SUFFIX}. */
  static boolean isValidWithoutSuffix(Slice version) {
    return isValid(version, CELL_FLAGS_MASK & ~CELL_SUFFIX);
  }

  private static boolean isValid(Slice version, int allowedFlags) {
    if (version.getLength() < HEADER_BYTES) {
      return false;
    }
    int allowedBits = NAME_LENGTH_MASK | (hasFlag(version, HAS_CELL_FLAGS) ? allowedFlags : 0);
    byte[] array = version.getArray();
    long offset = (long) version.getOffset() + HEADER_BYTES;
    while (offset + CELL_HEADER_BYTES <= version.getEndOffset()) {
      int flagsAndNameLength = Bytes.getUnsignedShort(array, (int) offset);
      if ((flagsAndNameLength & ~allowedBits) != 0) {
        return false;
      }
      long valueLength = Integer.toUnsignedLong(Bytes.getInt(array, (int) offset + Short.BYTES));
      offset += valueLength + CELL_HEADER_BYTES + getBytesBeforeValue(flagsAndNameLength);
    }
    return offset == version.getEndOffset();
  }
}
