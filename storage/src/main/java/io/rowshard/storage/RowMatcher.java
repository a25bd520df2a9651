package io.rowshard.storage;

import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.MergingCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.run.Run;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tests whether the rows of ascending idempotency keys exist, in one pass over the rows.
 *
 * <p>An idempotency key sorts by its row key followed by other bytes, so the row keys do not
 * ascend. But the row of a key is a prefix of it, and thus also of the last row before it. The
 * matcher therefore remembers only that row, and which of its prefixes are rows too.
 *
 * <p>It has the threading rules of {@link MergingCursor}.
 */
final class RowMatcher {
  private final MergingCursor rows;
  private final ByteBuilder lastRowKey = new ByteBuilder();

  /** The lengths of the prefixes of {@link #lastRowKey} that are row keys. */
  private final BitSet rowKeyLengths = new BitSet();

  private final Slice rowKeyView = new Slice();
  private Status status = Status.NEEDS_FETCH;
  private boolean isSeeking;

  /** {@code runs} must have no tombstone. */
  RowMatcher(List<Run> runs, int fetchBytes) {
    byte[] start = Namespace.ROW.getLowerBound(Bytes.EMPTY);
    byte[] end = Namespace.ROW.getUpperBound(Bytes.EMPTY);
    rows =
        new MergingCursor(
            runs.stream()
                .filter(run -> run.getSummary().hasRows())
                .map(run -> run.openSource(start, end, fetchBytes, fetchBytes, Priority.BACKGROUND))
                .toList());
  }

  /** Passes the rows before the idempotency key {@code key}. False asks for a {@link #fetch}. */
  boolean trySeek(Slice key) throws IOException {
    if (status == Status.NEEDS_FETCH) {
      status = rows.next();
    }
    for (; status == Status.READY; status = rows.next()) {
      Slice rowKey = EntryKey.sliceRowKey(rows.getKey(), rowKeyView);
      if (rowKey.compare(key.getArray(), key.getOffset() + 1, key.getLength() - 1) > 0) {
        break;
      }
      rowKeyLengths.clear(countCommonBytes(rowKey) + 1, lastRowKey.getLength() + 1);
      rowKeyLengths.set(rowKey.getLength());
      lastRowKey.clear().append(rowKey);
    }
    isSeeking = status == Status.NEEDS_FETCH;
    return !isSeeking;
  }

  /** Returns whether the last {@link #trySeek} must be repeated. */
  boolean isSeeking() {
    return isSeeking;
  }

  CompletableFuture<Integer> fetch() {
    return rows.fetch();
  }

  /** Returns whether the row of {@code key}, which the last seek has reached, exists. */
  boolean hasRowOf(Slice key) {
    Slice rowKey = EntryKey.sliceRowKey(key, rowKeyView);
    return rowKeyLengths.get(rowKey.getLength()) && countCommonBytes(rowKey) == rowKey.getLength();
  }

  private int countCommonBytes(Slice rowKey) {
    int index =
        Arrays.mismatch(
            lastRowKey.getArray(),
            0,
            lastRowKey.getLength(),
            rowKey.getArray(),
            rowKey.getOffset(),
            rowKey.getEndOffset());
    return index < 0 ? rowKey.getLength() : index;
  }
}
