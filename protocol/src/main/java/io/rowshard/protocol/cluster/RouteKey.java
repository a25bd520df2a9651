package io.rowshard.protocol.cluster;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.RangeRecord;
import org.jspecify.annotations.Nullable;

/** A position in the key spaces of all tables, ordered by table and then by row key. */
public record RouteKey(int tableId, ByteString rowKey) implements Comparable<RouteKey> {
  public static RouteKey ofStart(RangeRecord range) {
    return new RouteKey(range.getTableId(), range.getStartKey());
  }

  /** Returns the position of an exclusive {@code endKey}, which is empty if it is unbounded. */
  static RouteKey ofEnd(int tableId, ByteString endKey) {
    return new RouteKey(endKey.isEmpty() ? tableId + 1 : tableId, endKey);
  }

  /** Returns the start of the upper neighbor, or null unless a merge may remove that bound. */
  public static @Nullable RouteKey findRemovableEnd(RangeRecord range) {
    return range.getAutomaticEnd() ? new RouteKey(range.getTableId(), range.getEndKey()) : null;
  }

  @Override
  public int compareTo(RouteKey other) {
    return tableId != other.tableId
        ? Integer.compare(tableId, other.tableId)
        : ByteString.unsignedLexicographicalComparator().compare(rowKey, other.rowKey);
  }
}
