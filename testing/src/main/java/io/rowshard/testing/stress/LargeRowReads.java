package io.rowshard.testing.stress;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Many clients get rows of 8 MiB, and as many scan rows of 512 KiB. One more client gets rows of
 * 300 KiB from another table. Unlike the probe's rows, those are read from runs, with the memory
 * and threads for large rows.
 */
final class LargeRowReads {
  private static final int READER_COUNT = 128;
  private static final int RANGE_COUNT = 4;
  private static final int CELL_BYTES = 1 << 10;

  private final StressRun run;
  private final String table;
  private final List<Row> expectedRows = new ArrayList<>();

  private LargeRowReads(StressRun run, String table) {
    this.run = run;
    this.table = table;
  }

  static void readRows(StressRun run) {
    LargeRowReads largeRows = createTable(run, "large", /* rowsPerRange= */ 4, 8 << 20);
    LargeRowReads scannedRows = createTable(run, "scanned", /* rowsPerRange= */ 8, 512 << 10);
    LargeRowReads otherRows = createTable(run, "other", /* rowsPerRange= */ 1, 300 << 10);
    ConcurrentReads.measureWithProbe(
        run,
        READER_COUNT,
        (client, clientIndex, iterationIndex) -> {
          if (clientIndex % 2 == 0) {
            largeRows.verifyGet(client, clientIndex / 2 + iterationIndex);
          } else {
            scannedRows.verifyScan(client);
          }
        },
        otherRows::verifyGet);
  }

  private static LargeRowReads createTable(
      StressRun run, String table, int rowsPerRange, int rowBytes) {
    LargeRowReads reads = new LargeRowReads(run, table);
    run.createTable(table, RANGE_COUNT, rowsPerRange);
    RowshardClient client = run.connectClient();
    SplittableRandom random = new SplittableRandom(rowBytes);
    for (int rowIndex = 0; rowIndex < RANGE_COUNT * rowsPerRange; rowIndex++) {
      Put put = new Put(table, Ints.toByteArray(rowIndex));
      byte[][] columns = new byte[rowBytes / CELL_BYTES][];
      byte[][] values = new byte[columns.length][CELL_BYTES];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = Ints.toByteArray(index);
        random.nextBytes(values[index]);
        put.add(columns[index], values[index]);
      }
      client.write(put).join();
      reads.expectedRows.add(new Row(put.getRowKey(), columns, values));
    }
    run.getAdmin().flushTable(table);
    return reads;
  }

  private void verifyGet(RowshardClient client, int getIndex) {
    Row expected = expectedRows.get(getIndex % expectedRows.size());
    Optional<Row> actual = client.get(table, expected.getKey());
    if (!actual.equals(Optional.of(expected))) {
      run.reportWrongAnswer("a get of table %s returned %s, expected %s", table, actual, expected);
    }
  }

  private void verifyScan(RowshardClient client) {
    try (RowScanner rows = client.scan(table, new byte[0], new byte[0])) {
      if (!Iterables.elementsEqual(rows, expectedRows)) {
        run.reportWrongAnswer("a scan of table %s differs from the saved rows", table);
      }
    }
  }
}
