package io.rowshard.client.internal;

import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A count of failures, and the first of them. No change throws, even on a full heap: the count
 * decides whether a flush fails, and the list may be incomplete.
 */
final class FailureList {
  private static final int MAX_LISTED_COUNT = 1_000;
  private static final long MUTATION_OVERHEAD_BYTES = 160;
  private static final long ARRAY_OVERHEAD_BYTES = 24;

  final List<WriteException> listed = new ArrayList<>();
  long count;

  /** A listed failure retains its mutation, so the list is bounded in bytes too. */
  private long remainingBytes;

  /** Reported if no failure is listed. */
  private @Nullable WriteException latestFailure;

  FailureList(long maxListedBytes) {
    remainingBytes = maxListedBytes;
  }

  boolean isFull() {
    return listed.size() >= MAX_LISTED_COUNT || remainingBytes <= 0;
  }

  void add(WriteException failure) {
    count++;
    latestFailure = failure;
    if (!isFull()) {
      try {
        listed.add(failure);
        remainingBytes -= computeBytes(failure.getMutation());
      } catch (OutOfMemoryError e) {
        remainingBytes = 0;
      }
    }
  }

  void addAll(FailureList other) {
    for (int i = 0; i < other.listed.size(); i++) { // An iterator would allocate.
      add(other.listed.get(i));
    }
    count += other.count - other.listed.size();
    if (other.count > 0) {
      latestFailure = other.latestFailure;
    }
  }

  /** Removes {@code other}, all of whose failures were added. */
  void removeAll(FailureList other) {
    count -= other.count;
    // Which of the listed failures belong to an incomplete list is unknown, so none stays listed.
    List<WriteException> removed = other.count > other.listed.size() ? listed : other.listed;
    for (int i = removed.size() - 1; i >= 0; i--) {
      WriteException failure = removed.get(i);
      try {
        remainingBytes += listed.remove(failure) ? computeBytes(failure.getMutation()) : 0;
      } catch (OutOfMemoryError e) {
        // Later failures are still counted.
      }
    }
    if (count == 0) {
      latestFailure = null;
    }
  }

  /** Returns the listed failures: at least one, unless the count is 0. */
  List<WriteException> getExamples() {
    return listed.isEmpty() && latestFailure != null ? List.of(latestFailure) : listed;
  }

  @Nullable FlushException createException() {
    return count == 0 ? null : new FlushException(count, getExamples());
  }

  private static long computeBytes(Mutation mutation) {
    byte[] idempotencyKey = mutation.getIdempotencyKey();
    long byteCount = MUTATION_OVERHEAD_BYTES + mutation.getRowKey().length;
    byteCount += idempotencyKey == null ? 0 : idempotencyKey.length;
    for (int i = 0; i < mutation.getColumnCount(); i++) {
      byteCount += computePairBytes(mutation.getColumn(i), mutation.getValue(i));
    }
    Condition condition = mutation.getCondition();
    if (condition != null) {
      byteCount += computePairBytes(condition.getColumn(), condition.getValue());
    }
    if (mutation instanceof Delete delete) {
      for (Delete.ColumnRange range : delete.getRanges()) {
        byteCount += computePairBytes(range.start(), range.end());
      }
    }
    if (mutation instanceof RowMutations row) {
      for (Mutation step : row.getMutations()) {
        byteCount += computeBytes(step);
      }
    }
    return byteCount;
  }

  private static long computePairBytes(byte[] first, byte[] second) {
    return 2 * ARRAY_OVERHEAD_BYTES + first.length + second.length;
  }
}
