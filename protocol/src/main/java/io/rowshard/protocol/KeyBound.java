package io.rowshard.protocol;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.util.Arrays;

/** A row key as an endpoint of an interval. */
public record KeyBound(ByteString bytes) implements Comparable<KeyBound> {
  /** An empty {@code endKey} is unbounded. */
  public static Range<KeyBound> createInterval(ByteString startKey, ByteString endKey) {
    return endKey.isEmpty()
        ? Range.atLeast(new KeyBound(startKey))
        : Range.closedOpen(new KeyBound(startKey), new KeyBound(endKey));
  }

  @Override
  public int compareTo(KeyBound other) {
    return Arrays.compareUnsigned(
        ByteStrings.getSharedArray(bytes), ByteStrings.getSharedArray(other.bytes));
  }
}
