package io.rowshard.storage.run;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Divides the ascending keys of one namespace into {@link KeyIntervals}. It reads keys as
 * fractions, and ends an interval at each gap that is much wider than the median gap. With keys of
 * a device and a time, those are the gaps between devices.
 */
final class KeyIntervalBuilder {
  /**
   * Two adjacent keys.
   *
   * @param depth the negated binary logarithm of their difference, so the widest has the least
   * @param position the number of keys below the gap
   */
  private record Gap(int depth, long position, ByteString lowerKey, ByteString upperKey) {
    int compareDepth(Gap other) {
      return depth != other.depth
          ? Integer.compare(depth, other.depth)
          : Long.compare(position, other.position);
    }

    int getKeyBytes() {
      return lowerKey.size() + upperKey.size();
    }
  }

  static final int MAX_GAP_COUNT = 4096;

  private static final int MAX_KEY_BYTES = 256 << 10;
  private static final int MIN_KEYS_PER_GAP = 8;

  private final int minGapBits;
  private final int maxGapCount;

  /** The widest gaps, with the narrowest of them at the head. */
  private final PriorityQueue<Gap> gaps =
      new PriorityQueue<>((first, second) -> second.compareDepth(first));

  private final LongArrayList gapCountsByDepth = new LongArrayList();
  private final ByteBuilder lastKey = new ByteBuilder();
  private ByteString firstKey = ByteString.EMPTY;
  private long keyCount;
  private int gapKeyBytes;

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
    Gap gap = new Gap(depth, keyCount, copyLastKey(), copyKey(key));
    gaps.add(gap);
    gapKeyBytes += gap.getKeyBytes();
    while (gaps.size() > maxGapCount || gapKeyBytes > MAX_KEY_BYTES) {
      Gap narrowest = gaps.remove();
      gapKeyBytes -= narrowest.getKeyBytes();
      depthLimit = narrowest.depth;
    }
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
    int maxDepth = findMedianDepth() - minGapBits;
    List<ByteString> bounds = new ArrayList<>(List.of(firstKey));
    gaps.stream()
        .filter(gap -> gap.depth <= maxDepth)
        .sorted(Gap::compareDepth)
        .limit(keyCount / MIN_KEYS_PER_GAP)
        .sorted(Comparator.comparingLong(Gap::position))
        .forEachOrdered(gap -> bounds.addAll(List.of(gap.lowerKey, gap.upperKey)));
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
