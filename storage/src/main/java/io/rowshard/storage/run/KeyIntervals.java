package io.rowshard.storage.run;

import com.google.protobuf.ByteString;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Disjoint, closed intervals of entry keys that contain all keys of a run. Immutable. */
public final class KeyIntervals implements RunCache.Index {
  /** The intervals of a run of format version 1 or 2. */
  static final KeyIntervals ALL_KEYS =
      new KeyIntervals(
          List.of(
              ByteString.EMPTY,
              ByteString.copyFrom(Namespace.IDEMPOTENCY_KEY.getUpperBound(Bytes.EMPTY))));

  /** The first and last key of each interval, concatenated. */
  private final byte[] bounds;

  /** The offset of each bound, and of the end of the last. */
  private final int[] boundOffsets;

  private KeyIntervals(List<ByteString> boundList) {
    boundOffsets = new int[boundList.size() + 1];
    bounds = new byte[boundList.stream().mapToInt(ByteString::size).sum()];
    for (int index = 0; index < boundList.size(); index++) {
      boundList.get(index).copyTo(bounds, boundOffsets[index]);
      boundOffsets[index + 1] = boundOffsets[index] + boundList.get(index).size();
    }
  }

  static KeyIntervals parse(List<ByteString> boundList) throws IOException {
    if (boundList.size() % 2 != 0) {
      throw new IOException("footer has " + boundList.size() + " interval bounds, an odd number");
    }
    return new KeyIntervals(boundList);
  }

  public int getCount() {
    return boundOffsets.length / 2;
  }

  @Override
  public int getMemoryBytes() {
    return bounds.length + Integer.BYTES * boundOffsets.length;
  }

  public boolean contains(Slice key) {
    int index = findNextInterval(key);
    return index < getCount() && compareWithBound(key, 2 * index) >= 0;
  }

  /** Returns the least key from {@code key} on that the run may have, or null if there is none. */
  public @Nullable Slice findLowerBound(Slice key) {
    int index = findNextInterval(key);
    if (index == getCount()) {
      return null;
    }
    return compareWithBound(key, 2 * index) >= 0 ? key : getFirstKey(index);
  }

  /**
   * Returns a key that is at least each of the run's keys below {@code endKey}, and at most {@code
   * endKey}, or null if the run has no such key.
   */
  public @Nullable Slice findUpperBound(Slice endKey) {
    int index = findNextInterval(endKey);
    if (index < getCount() && compareWithBound(endKey, 2 * index) > 0) {
      return endKey;
    }
    return index == 0 ? null : getBound(2 * index - 1);
  }

  private Slice getFirstKey(int index) {
    return getBound(2 * index);
  }

  private Slice getBound(int boundIndex) {
    int offset = boundOffsets[boundIndex];
    return new Slice().wrap(bounds, offset, boundOffsets[boundIndex + 1] - offset);
  }

  /**
   * Returns the share of these intervals that intersect one of {@code other}, in the namespace
   * where that share is higher.
   */
  public double measureOverlap(KeyIntervals other) {
    if (this == ALL_KEYS) {
      return 1;
    }
    int keysIndex =
        findNextInterval(Slice.of(Namespace.IDEMPOTENCY_KEY.getLowerBound(Bytes.EMPTY)));
    return Math.max(
        measureOverlap(other, 0, keysIndex), measureOverlap(other, keysIndex, getCount()));
  }

  private double measureOverlap(KeyIntervals other, int startIndex, int endIndex) {
    int overlapCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      Slice otherKey = other.findLowerBound(getFirstKey(index));
      if (otherKey != null && compareWithBound(otherKey, 2 * index + 1) <= 0) {
        overlapCount++;
      }
    }
    return (double) overlapCount / Math.max(1, endIndex - startIndex);
  }

  /** Returns the first interval whose last key is at least {@code key}, or else the count. */
  private int findNextInterval(Slice key) {
    int low = 0;
    int high = getCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareWithBound(key, 2 * middle + 1) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compareWithBound(Slice key, int boundIndex) {
    int offset = boundOffsets[boundIndex];
    return key.compare(bounds, offset, boundOffsets[boundIndex + 1] - offset);
  }
}
