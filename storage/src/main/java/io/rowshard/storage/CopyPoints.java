package io.rowshard.storage;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.ByteStrings;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Operations on the point that a standby's copy has reached. */
public final class CopyPoints {
  public static final CopyPoint FIRST_ROW =
      create(Slice.of(Namespace.ROW.getLowerBound(Bytes.EMPTY)));
  static final CopyPoint FIRST_IDEMPOTENCY_KEY =
      create(Slice.of(Namespace.IDEMPOTENCY_KEY.getLowerBound(Bytes.EMPTY)));

  private static final Comparator<CopyPoint> ORDER =
      Comparator.comparing(CopyPoint::getEntryKey, ByteString.unsignedLexicographicalComparator())
          .thenComparing(CopyPoint::getColumn, ByteString.unsignedLexicographicalComparator());

  private CopyPoints() {}

  /** Returns the point before the entry with {@code key}. */
  static CopyPoint create(Slice key) {
    return CopyPoint.newBuilder()
        .setEntryKey(ByteString.copyFrom(key.getArray(), key.getOffset(), key.getLength()))
        .build();
  }

  static Slice sliceKey(CopyPoint point) {
    return Slice.of(ByteStrings.getSharedArray(point.getEntryKey()));
  }

  static Namespace getNamespace(CopyPoint point) {
    return point.getEntryKey().isEmpty() ? Namespace.ROW : Namespace.of(sliceKey(point));
  }

  /**
   * Returns whether a record that reaches {@code progress} may have copied rows, or skipped their
   * changes. The record with the last copied rows reaches {@link #FIRST_IDEMPOTENCY_KEY}.
   */
  static boolean mayCopyRows(SourceProgress progress) {
    return progress.hasCopyPoint()
        && ORDER.compare(progress.getCopyPoint(), FIRST_IDEMPOTENCY_KEY) <= 0;
  }

  /** Returns whether a part of the row with the entry key {@code key} precedes {@code point}. */
  static boolean isWithinRow(CopyPoint point, Slice key) {
    return !point.getColumn().isEmpty() && key.compare(sliceKey(point)) == 0;
  }

  /** Returns the end of the page that ends first, or null if both reach the end of all entries. */
  static @Nullable CopyPoint findEarlierEnd(StatePage left, StatePage right) {
    return Stream.of(left, right)
        .filter(StatePage::hasNext)
        .map(StatePage::getNext)
        .min(ORDER)
        .orElse(null);
  }

  static EntryCursor wrapEntries(StatePage page) {
    byte[] bytes = ByteStrings.getSharedArray(page.getEntries());
    return new EntryCursor().wrap(bytes, 0, bytes.length);
  }

  /** An empty {@code endKey} is unbounded. */
  static boolean containsRow(ByteString startKey, ByteString endKey, Slice rowKey) {
    return rowKey.compare(ByteStrings.getSharedArray(startKey)) >= 0
        && (endKey.isEmpty() || rowKey.compare(ByteStrings.getSharedArray(endKey)) < 0);
  }

  /** Returns whether the entry with {@code key}, or a part of it, precedes {@code point}. */
  static boolean hasReached(CopyPoint point, Slice key) {
    return key.compare(sliceKey(point)) < 0 || isWithinRow(point, key);
  }
}
