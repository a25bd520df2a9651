package io.rowshard.benchmark.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of row keys: a 4-byte position, which selects the range, the 4-byte run ID, and an
 * 8-byte row ID. The row ID is the write ID of a put, or the index of a counter or append row.
 */
public final class RowKeys {
  /** Positions are in [0, POSITION_COUNT). */
  public static final long POSITION_COUNT = 1L << 32;

  private static final int KEY_BYTES = 16;

  private RowKeys() {}

  public static byte[] encodeKey(long position, int runId, long rowId) {
    return ByteBuffer.allocate(KEY_BYTES)
        .putInt((int) position)
        .putInt(runId)
        .putLong(rowId)
        .array();
  }

  public static boolean belongsToRun(byte[] key, int runId) {
    return key.length == KEY_BYTES && ByteBuffer.wrap(key).getInt(4) == runId;
  }

  public static long getRowId(byte[] key) {
    return ByteBuffer.wrap(key).getLong(8);
  }

  /** Returns the position of a key of any length. */
  public static long getPosition(byte[] key) {
    return Integer.toUnsignedLong(ByteBuffer.wrap(Arrays.copyOf(key, Integer.BYTES)).getInt());
  }

  /** Returns the first position of part {@code index} of {@code count} equal parts. */
  public static long getBoundary(long index, int count) {
    return (POSITION_COUNT * index + count - 1) / count;
  }

  /** Returns the index of the part that holds {@code position}; the inverse of getBoundary. */
  public static int getPartIndex(long position, int count) {
    return (int) (position * count / POSITION_COUNT);
  }

  /** Returns the lowest key with {@code position}, or the empty key for {@code POSITION_COUNT}. */
  public static byte[] encodeBoundary(long position) {
    return position == POSITION_COUNT
        ? new byte[0]
        : ByteBuffer.allocate(Integer.BYTES).putInt((int) position).array();
  }
}
