package io.rowshard.protocol.stream;

/**
 * The encoding of a change, in change files and in pages.
 *
 * <pre>
 * change:  position:u64  keyLength:u16  versionLength:u32  rowKey  version  [keyEntry]
 * version: flags:u8  timestampMillis:u64  cell*
 * cell:    (cellFlags | nameLength):u16  valueLength:u32  [timestampMillis:u64]
 *          [expiryTimestampMillis:u64]  name  value
 * </pre>
 *
 * The version is that of the memtable, so a server copies it without decoding it.
 */
public final class ChangeFormat {
  public static final int HEADER_BYTES = 14;

  /**
   * Added to the key length if the entry of an idempotency key follows, framed as in a redo record.
   * The version is then empty if the row is unchanged. Only standbys receive such changes.
   */
  public static final int HAS_KEY_ENTRY = 0x8000;

  /** A version flag: the write deletes the row before it adds its cells. */
  public static final int DELETES_ROW = 1;

  public static final int CELL_TIMESTAMP = 0x8000;
  public static final int CELL_TOMBSTONE = 0x4000;
  public static final int CELL_SUFFIX = 0x2000;
  public static final int CELL_GUARDED = 0x1000;
  public static final int CELL_EXPIRY_TIMESTAMP = 0x0800;
  public static final int NAME_LENGTH_MASK = 0x07ff;

  /** A standby's response may exceed its limit by a few blocks, but not by a large cell. */
  public static final int MAX_EXCESS_BYTES = 256 << 10;

  /** The most spans of one request whose entries a standby gets. */
  public static final int MAX_STATE_COUNT = 64;

  private ChangeFormat() {}
}
