package io.rowshard.protocol;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Unsigned lexicographic order, which row keys and column names have. */
public final class Keys {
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
}
