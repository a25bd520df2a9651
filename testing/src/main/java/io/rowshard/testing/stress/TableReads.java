package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Many clients read a whole flushed table with filters, in reverse or in batches. One more client
 * gets each row of another table once. Unlike the probe's rows, those are read from runs.
 */
final class TableReads {
  private static final int READER_COUNT = 64;
  private static final int RANGE_COUNT = 8;
  private static final int COLUMN_COUNT = 8;
  private static final int OTHER_ROW_COUNT = 32_000;

  /** Only the rows at this interval have {@link #RARE_COLUMN}. */
  private static final int RARE_ROW_INTERVAL = 1_000;

  private static final byte[] RARE_COLUMN = Ints.toByteArray(COLUMN_COUNT);
  private static final byte[] UNBOUNDED = {};

  private final StressRun run;
  private final String table;
  private final int rowCount;
  private final int cellBytes;

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the writer reports every failure.
  private TableReads(StressRun run, String table, int rowCount, int rowBytes) {
    this.run = run;
    this.table = table;
    this.rowCount = rowCount;
    cellBytes = rowBytes / COLUMN_COUNT;
    run.createTable(table, RANGE_COUNT, rowCount / RANGE_COUNT);
    RowshardClient client = run.connectClient();
    try (RowWriter writer = client.createWriter()) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        Put put = new Put(table, Ints.toByteArray(rowIndex));
        byte[] value = createValue(rowIndex);
        for (int index = 0; index < COLUMN_COUNT; index++) {
          put.add(Ints.toByteArray(index), createValue(rowIndex + index * rowCount));
        }
        writer.write(rowIndex % RARE_ROW_INTERVAL == 0 ? put.add(RARE_COLUMN, value) : put);
      }
    }
    run.getAdmin().flushTable(table);
  }

  /** Each scan of 400 MB returns 400 cells. Every second one is reversed. */
  static void scanWithFilter(StressRun run) {
    ReadOptions options = ReadOptions.DEFAULT.withColumns(List.of(RARE_COLUMN));
    measureReads(
        new TableReads(run, "scanned", 400_000, 1 << 10),
        (reads, client) -> {
          reads.verifyScan(client, options, RARE_ROW_INTERVAL);
          reads.verifyScan(client, options.withReversed(), RARE_ROW_INTERVAL);
        });
  }

  static void scanInReverse(StressRun run) {
    measureReads(
        new TableReads(run, "scanned", 100_000, 1 << 10),
        (reads, client) -> reads.verifyScan(client, ReadOptions.DEFAULT.withReversed(), 1));
  }

  /** Each call names 10,000 rows and 10,000 columns. */
  static void getSmallRowsInBatches(StressRun run) {
    ReadOptions options = ReadOptions.DEFAULT.withColumns(listKeys(10_000, 2));
    measureReads(
        new TableReads(run, "batched", 400_000, 1 << 10),
        (reads, client) -> reads.verifyBatch(client, options, 40));
  }

  /** Each call returns 32 rows of 1 MiB. */
  static void getLargeRowsInBatches(StressRun run) {
    measureReads(
        new TableReads(run, "batched", 128, 1 << 20),
        (reads, client) -> reads.verifyBatch(client, ReadOptions.DEFAULT, 4));
  }

  private static void measureReads(
      TableReads reads, BiConsumer<TableReads, RowshardClient> iteration) {
    StressRun run = reads.run;
    TableReads other = new TableReads(run, "other", OTHER_ROW_COUNT, 1 << 10);
    ConcurrentReads.measureWithProbe(
        run,
        READER_COUNT,
        (client, clientIndex, iterationIndex) -> iteration.accept(reads, client),
        (client, iterationIndex) -> {
          int rowIndex = iterationIndex * 7_919 % OTHER_ROW_COUNT;
          other.verifyRow(client.get(other.table, Ints.toByteArray(rowIndex)), rowIndex);
        });
  }

  private static List<byte[]> listKeys(int count, int interval) {
    return IntStream.range(0, count).mapToObj(index -> Ints.toByteArray(index * interval)).toList();
  }

  private byte[] createValue(int seed) {
    byte[] value = new byte[cellBytes];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }

  private void verifyScan(RowshardClient client, ReadOptions options, int rowInterval) {
    int expectedCount = rowCount / rowInterval;
    int count = 0;
    try (RowScanner rows = client.scan(table, UNBOUNDED, UNBOUNDED, options)) {
      for (Row row : rows) {
        int position = options.isReversed() ? expectedCount - 1 - count : count;
        verifyRow(Optional.of(row), position * rowInterval);
        count++;
      }
    }
    if (count != expectedCount) {
      run.reportWrongAnswer("a scan returned %d rows, expected %d", count, expectedCount);
    }
  }

  private void verifyBatch(RowshardClient client, ReadOptions options, int rowInterval) {
    List<Optional<Row>> rows =
        client.getAll(table, listKeys(rowCount / rowInterval, rowInterval), options);
    for (int index = 0; index < rows.size(); index++) {
      verifyRow(rows.get(index), index * rowInterval);
    }
  }

  /** Compares the key and the first cell, whose value is the same with any selection here. */
  private void verifyRow(Optional<Row> row, int rowIndex) {
    if (row.isEmpty()
        || Ints.fromByteArray(row.get().getKey()) != rowIndex
        || !Arrays.equals(row.get().getValues().get(0), createValue(rowIndex))) {
      run.reportWrongAnswer("a read of row %d of table %s returned %s", rowIndex, table, row);
    }
  }
}
