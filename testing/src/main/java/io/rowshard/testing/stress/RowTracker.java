package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.process.Waits;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows with distinct keys to a table of its own, and verifies each against its outcome. One
 * row in 20 is an increment, which shows a repeated application; the others are puts of 1 KB.
 * Thread-safe.
 */
final class RowTracker {
  private static final String TABLE = "rows";
  private static final String COLUMN = "c";
  private static final int VALUE_BYTES = 1_000;
  private static final int ROWS_PER_INCREMENT = 20;

  private final StressRun run;
  private final int rangeCount;

  // Guarded by this, and indexed by row ID.
  private final BitSet savedRows = new BitSet();
  private final BitSet notAppliedRows = new BitSet();
  private int rowCount;
  private int outcomeCount;

  RowTracker(StressRun run, int rangeCount) {
    this.run = run;
    this.rangeCount = rangeCount;
    run.connectClient(ClientConfig.builder().deliveryTimeout(Duration.ofMinutes(5)))
        .admin()
        .createTable(TABLE, IntStream.range(1, rangeCount).mapToObj(Ints::toByteArray).toList());
  }

  /**
   * Writes the next row. The future succeeds once the outcome, whichever it is, has been recorded.
   */
  CompletableFuture<?> writeRow(RowshardClient client) {
    int rowId = allocateRowId();
    byte[] key = Longs.toByteArray((long) getRangeIndex(rowId) << Integer.SIZE | rowId);
    Mutation mutation =
        rowId % ROWS_PER_INCREMENT == 0
            ? new Increment(TABLE, key).add(COLUMN, 1)
            : new Put(TABLE, key).add(COLUMN, getExpectedValue(rowId));
    return client
        .write(mutation)
        .whenComplete((result, failure) -> recordOutcome(rowId, failure))
        .exceptionally(failure -> null);
  }

  /** Returns the owner of each range, in key order. */
  List<String> listOwners() {
    return run.getAdmin().listRanges(TABLE).stream()
        .map(range -> String.valueOf(range.serverAddress()))
        .toList();
  }

  /** Returns the number of rows that are not saved, among the ranges with a matching index. */
  synchronized long countFailedRows(IntPredicate rangeFilter) {
    return IntStream.range(0, rowCount)
        .filter(rowId -> !savedRows.get(rowId) && rangeFilter.test(getRangeIndex(rowId)))
        .count();
  }

  /** Waits for every outcome, and adds the counts to the run's figures. */
  void awaitOutcomes() {
    Waits.waitUntil("every write has its outcome", this::hasAllOutcomes);
    synchronized (this) {
      run.addFigure("saved", savedRows.cardinality());
      run.addFigure("failed", rowCount - savedRows.cardinality());
    }
  }

  synchronized void verifyRows() {
    BitSet missingRows = (BitSet) savedRows.clone();
    try (RowScanner rows = run.connectClient().scan(TABLE, new byte[0], new byte[0])) {
      for (Row row : rows) {
        int rowId = (int) Longs.fromByteArray(row.getKey());
        missingRows.clear(rowId);
        if (notAppliedRows.get(rowId)) {
          run.reportWrongAnswer("row %d exists although it failed as NOT_APPLIED", rowId);
        } else if (!Arrays.equals(row.getValue(COLUMN), getExpectedValue(rowId))) {
          run.reportWrongAnswer("row %d has a wrong value", rowId);
        }
      }
    }
    missingRows.stream().forEach(rowId -> run.reportWrongAnswer("saved row %d is missing", rowId));
  }

  private synchronized int allocateRowId() {
    return rowCount++;
  }

  private synchronized boolean hasAllOutcomes() {
    return outcomeCount == rowCount;
  }

  private synchronized void recordOutcome(int rowId, @Nullable Throwable failure) {
    outcomeCount++;
    savedRows.set(rowId, failure == null);
    notAppliedRows.set(
        rowId,
        failure instanceof WriteException cause && cause.getStatus() == WriteStatus.NOT_APPLIED);
  }

  private int getRangeIndex(int rowId) {
    return new SplittableRandom(rowId).nextInt(rangeCount);
  }

  private static byte[] getExpectedValue(int rowId) {
    if (rowId % ROWS_PER_INCREMENT == 0) {
      return Longs.toByteArray(1);
    }
    byte[] randomHalf = new byte[VALUE_BYTES / 2];
    new SplittableRandom(rowId).nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, VALUE_BYTES);
  }
}
