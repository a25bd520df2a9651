package io.rowshard.storage.run;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Divides the ascending keys of one namespace into {@link KeyIntervals}. It reads keys as
 * fractions, and ends an interval at each gap that is much wider than the median gap. With keys of
 * a device and a time, those are the gaps between devices.
 */
final class KeyIntervalBuilder {
  static final int MAX_GAP_COUNT = 4096;

  private static final int MAX_KEY_BYTES = 256 << 10;
  private static final int MIN_KEYS_PER_GAP = 8;

  private final int minGapBits;
  private final int maxGapCount;

  // The candidate gaps, in key order. A depth is the negated binary logarithm of the difference of
  // two adjacent keys, so the widest gap has the least. Each gap has both its keys in gapKeys.
  private final IntArrayList gapDepths = new IntArrayList();
  private final IntArrayList gapKeyOffsets = IntArrayList.of(0);
  private final ByteBuilder gapKeys = new ByteBuilder();

  private final LongArrayList gapCountsByDepth = new LongArrayList();
  private final ByteBuilder lastKey = new ByteBuilder();
  private ByteString firstKey = ByteString.EMPTY;
  private long keyCount;

  /** Gaps of this depth or more were discarded for lack of space. */
  private int depthLimit = Integer.MAX_VALUE;

  /** Creates a builder that keeps gaps of at least {@code minGapRatio} times the median. */
  KeyIntervalBuilder(int minGapRatio, int maxGapCount) {
    minGapBits = IntMath.log2(minGapRatio, RoundingMode.CEILING);
    this.maxGapCount = maxGapCount;
  }

  void addKey(Slice key) {
    if (keyCount == 0) {
      firstKey = copyKey(key);
    } else if (maxGapCount > 0) {
      addGap(key);
    }
    keyCount++;
    lastKey.clear().append(key);
  }

  private void addGap(Slice key) {
    int depth = computeGapDepth(key);
    if (depth >= gapCountsByDepth.size()) {
      gapCountsByDepth.size(depth + 1);
    }
    gapCountsByDepth.set(depth, gapCountsByDepth.getLong(depth) + 1);
    if (depth >= depthLimit) {
      return;
    }
    gapDepths.add(depth);
    gapKeyOffsets.add(gapKeys.append(lastKey.getArray(), 0, lastKey.getLength()).getLength());
    gapKeyOffsets.add(gapKeys.append(key).getLength());
    if (gapDepths.size() > 2 * maxGapCount || gapKeys.getLength() > 2 * MAX_KEY_BYTES) {
      retainWidestGaps(maxGapCount, Integer.MAX_VALUE);
    }
  }

  /**
   * Keeps at most {@code maxCount} gaps and {@link #MAX_KEY_BYTES} of keys, with depths up to
   * {@code maxDepth}. Of equally wide gaps, it prefers the first.
   */
  private void retainWidestGaps(long maxCount, int maxDepth) {
    int[] counts = new int[gapCountsByDepth.size()];
    int[] keyBytes = new int[counts.length];
    for (int gap = 0; gap < gapDepths.size(); gap++) {
      counts[gapDepths.getInt(gap)]++;
      keyBytes[gapDepths.getInt(gap)] += getKeyBytes(gap);
    }
    // All gaps below partialDepth fit, and the rest of the limits is for the gaps of that depth.
    long freeCount = maxCount;
    int freeBytes = MAX_KEY_BYTES;
    int partialDepth = 0;
    while (partialDepth < Math.min(counts.length - 1, maxDepth)
        && counts[partialDepth] <= freeCount
        && keyBytes[partialDepth] <= freeBytes) {
      freeCount -= counts[partialDepth];
      freeBytes -= keyBytes[partialDepth++];
    }
    int keptCount = 0;
    for (int gap = 0; gap < gapDepths.size(); gap++) {
      int depth = gapDepths.getInt(gap);
      if (depth == partialDepth) {
        freeCount--;
        freeBytes -= getKeyBytes(gap);
      }
      if (depth < partialDepth
          || (depth == partialDepth && depth <= maxDepth && freeCount >= 0 && freeBytes >= 0)) {
        moveGap(gap, keptCount++);
      } else {
        depthLimit = Math.min(depthLimit, depth);
      }
    }
    gapDepths.size(keptCount);
    gapKeyOffsets.size(2 * keptCount + 1);
    gapKeys.truncate(gapKeyOffsets.getInt(2 * keptCount));
  }

  private int getKeyBytes(int gap) {
    return gapKeyOffsets.getInt(2 * gap + 2) - gapKeyOffsets.getInt(2 * gap);
  }

  /** Moves a gap to {@code targetGap}, which is not above it and follows the kept ones. */
  private void moveGap(int gap, int targetGap) {
    int offset = gapKeyOffsets.getInt(2 * gap);
    int targetOffset = gapKeyOffsets.getInt(2 * targetGap);
    int lowerKeyBytes = gapKeyOffsets.getInt(2 * gap + 1) - offset;
    int byteCount = getKeyBytes(gap);
    System.arraycopy(gapKeys.getArray(), offset, gapKeys.getArray(), targetOffset, byteCount);
    gapDepths.set(targetGap, gapDepths.getInt(gap));
    gapKeyOffsets.set(2 * targetGap + 1, targetOffset + lowerKeyBytes);
    gapKeyOffsets.set(2 * targetGap + 2, targetOffset + byteCount);
  }

  /**
   * Follows the difference from the last key to its most significant digit. A pair of ASCII digits
   * has radix 10, so that the carry from {@code 0999} to {@code 1000} is no wide gap.
   */
  private int computeGapDepth(Slice key) {
    byte[] lower = lastKey.getArray();
    byte[] upper = key.getArray();
    int index =
        Arrays.mismatch(lower, 0, lastKey.getLength(), upper, key.getOffset(), key.getEndOffset());
    int difference = 0;
    for (index = Math.max(0, index); index < key.getLength(); index++) {
      int lowerByte = index < lastKey.getLength() ? Byte.toUnsignedInt(lower[index]) : 0;
      int upperByte = Byte.toUnsignedInt(upper[key.getOffset() + index]);
      int radix = isDigit(lowerByte) && isDigit(upperByte) ? 10 : 1 << Byte.SIZE;
      int extended = difference * radix + upperByte - lowerByte;
      if (extended >= radix && difference > 0) {
        break;
      }
      difference = extended;
    }
    return Byte.SIZE * index - IntMath.log2(Math.max(1, difference), RoundingMode.FLOOR);
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the first and last key of each interval. */
  List<ByteString> buildBounds() {
    if (keyCount == 0) {
      return List.of();
    }
    retainWidestGaps(
        Math.min(maxGapCount, keyCount / MIN_KEYS_PER_GAP), findMedianDepth() - minGapBits);
    List<ByteString> bounds = new ArrayList<>(List.of(firstKey));
    for (int index = 1; index < gapKeyOffsets.size(); index++) {
      int offset = gapKeyOffsets.getInt(index - 1);
      bounds.add(
          ByteString.copyFrom(gapKeys.getArray(), offset, gapKeyOffsets.getInt(index) - offset));
    }
    bounds.add(copyLastKey());
    return bounds;
  }

  private int findMedianDepth() {
    int depth = 0;
    for (long remaining = keyCount / 2; depth < gapCountsByDepth.size(); depth++) {
      remaining -= gapCountsByDepth.getLong(depth);
      if (remaining <= 0) {
        break;
      }
    }
    return depth;
  }

  private ByteString copyLastKey() {
    return ByteString.copyFrom(lastKey.getArray(), 0, lastKey.getLength());
  }

  private static ByteString copyKey(Slice key) {
    return ByteString.copyFrom(key.getArray(), key.getOffset(), key.getLength());
  }
}
