package io.rowshard.client;

import io.rowshard.protocol.Keys;
import java.util.Arrays;

/** Operations on row keys and column names, which compare as unsigned bytes. */
public final class RowKeys {
  private static final int MAX_ABBREVIATED_LENGTH = 64;

  private RowKeys() {}

  /** Returns the smallest key that is greater than {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /**
   * Returns the end key of a scan over all keys that start with {@code prefix}: an empty array,
   * which means unbounded, if no key is greater than all of them.
   */
  public static byte[] getPrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] endKey = Arrays.copyOf(prefix, length);
    if (length > 0) {
      endKey[length - 1]++;
    }
    return endKey;
  }

  /** Formats {@code key} for a message: printable ASCII as is, other bytes as {@code \xNN}. */
  public static String abbreviate(byte[] key) {
    return key.length <= MAX_ABBREVIATED_LENGTH
        ? Keys.escapeBytes(key)
        : Keys.escapeBytes(Arrays.copyOf(key, MAX_ABBREVIATED_LENGTH))
            + "...("
            + key.length
            + " bytes)";
  }
}
