package io.rowshard.hbase;

import static org.apache.hadoop.hbase.HConstants.EMPTY_BYTE_ARRAY;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.rowshard.client.RowKeys;
import java.util.List;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Creates sets of row keys or qualifiers. Every range includes its start and excludes its end. */
final class KeyRanges {
  static final ImmutableRangeSet<Bytes> ALL =
      ImmutableRangeSet.of(createRange(null, true, null, false));

  private KeyRanges() {}

  /** A null or empty bound is unbounded. Inverted bounds give an empty range. */
  static Range<Bytes> createRange(
      byte @Nullable [] start, boolean includesStart, byte @Nullable [] end, boolean includesEnd) {
    Bytes lower =
        new Bytes(
            start == null || start.length == 0
                ? EMPTY_BYTE_ARRAY
                : includesStart ? start : RowKeys.getSuccessor(start));
    if (end == null || end.length == 0) {
      return Range.atLeast(lower);
    }
    Bytes upper = new Bytes(includesEnd ? RowKeys.getSuccessor(end) : end);
    return Range.closedOpen(lower, lower.compareTo(upper) < 0 ? upper : lower);
  }

  static ImmutableRangeSet<Bytes> createPrefixSet(List<byte[]> prefixes) {
    return ImmutableRangeSet.unionOf(
        prefixes.stream()
            .map(prefix -> createRange(prefix, true, RowKeys.getPrefixEnd(prefix), false))
            .toList());
  }

  static Range<Bytes> createSingleton(byte[] key) {
    return Range.closedOpen(new Bytes(key), new Bytes(RowKeys.getSuccessor(key)));
  }

  static byte[] getStart(Range<Bytes> range) {
    return range.lowerEndpoint().get();
  }

  /** Returns an empty array if {@code range} is unbounded. */
  static byte[] getEnd(Range<Bytes> range) {
    return range.hasUpperBound() ? range.upperEndpoint().get() : EMPTY_BYTE_ARRAY;
  }
}
