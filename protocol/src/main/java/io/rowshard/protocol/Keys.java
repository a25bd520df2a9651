package io.rowshard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Row keys and column names: their unsigned lexicographic order, and their display. */
public final class Keys {
  private static final Pattern ESCAPE_SEQUENCE = Pattern.compile("\\\\x[0-9a-f]{2}");

  private Keys() {}

  public static int compare(
      ByteBuf left,
      int leftOffset,
      int leftLength,
      ByteBuf right,
      int rightOffset,
      int rightLength) {
    int commonLength = Math.min(leftLength, rightLength);
    int index = 0;
    for (; index + Long.BYTES <= commonLength; index += Long.BYTES) {
      long leftWord = left.getLong(leftOffset + index);
      long rightWord = right.getLong(rightOffset + index);
      if (leftWord != rightWord) {
        return Long.compareUnsigned(leftWord, rightWord);
      }
    }
    for (; index < commonLength; index++) {
      int difference =
          left.getUnsignedByte(leftOffset + index) - right.getUnsignedByte(rightOffset + index);
      if (difference != 0) {
        return difference;
      }
    }
    return leftLength - rightLength;
  }

  /** Returns whether {@code key} lies in {@code [startKey, endKey)}; an empty end is unbounded. */
  public static boolean isInRange(byte[] key, byte[] startKey, byte[] endKey) {
    return Arrays.compareUnsigned(key, startKey) >= 0
        && (endKey.length == 0 || Arrays.compareUnsigned(key, endKey) < 0);
  }

  /**
   * Formats {@code key} on one line that is safe for a terminal: as UTF-8 text, or escaped.
   * Different keys give different results.
   */
  public static String formatForDisplay(byte[] key) {
    String text = new String(key, UTF_8);
    return Utf8.isWellFormed(key)
            && text.chars().noneMatch(Character::isISOControl)
            && !ESCAPE_SEQUENCE.matcher(text).find()
        ? text
        : escapeBytes(key);
  }

  /** Returns printable ASCII as is, and other bytes as {@code \xNN}. */
  public static String escapeBytes(byte[] key) {
    StringBuilder escaped = new StringBuilder();
    for (byte value : key) {
      if (value >= ' ' && value <= '~' && value != '\\') {
        escaped.append((char) value);
      } else {
        escaped.append("\\x").append(HexFormat.of().toHexDigits(value));
      }
    }
    return escaped.toString();
  }
}
