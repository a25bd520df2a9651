package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Each client creates a table with many ranges, writes, flushes and reads each, and drops it. */
final class TableChurn {
  private static final String COLUMN = "value";
  private static final int CLIENT_COUNT = 2;
  private static final int RANGE_COUNT = 2_000;

  private TableChurn() {}

  static void createAndDropTables(StressRun run) {
    List<RowshardClient> clients = run.connectClients(CLIENT_COUNT);
    ClosedLoop.measureWithProbe(
        run,
        CLIENT_COUNT,
        (index, iterationIndex) ->
            createAndDropTable(run, clients.get(index), iterationIndex * CLIENT_COUNT + index));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the writer reports every failure.
  private static void createAndDropTable(StressRun run, RowshardClient client, int tableIndex) {
    String table = "temporary-" + tableIndex;
    long firstValue = (long) tableIndex * RANGE_COUNT;
    run.createTable(table, RANGE_COUNT, /* rowsPerRange= */ 1);
    try (RowWriter writer = client.createWriter()) {
      for (int index = 0; index < RANGE_COUNT; index++) {
        byte[] value = Longs.toByteArray(firstValue + index);
        writer.write(new Put(table, Ints.toByteArray(index)).add(COLUMN, value));
      }
    }
    client.admin().flushTable(table);

    List<CompletableFuture<Optional<Row>>> gets =
        IntStream.range(0, RANGE_COUNT)
            .mapToObj(index -> client.getAsync(table, Ints.toByteArray(index)))
            .toList();
    for (int index = 0; index < RANGE_COUNT; index++) {
      Optional<Long> value = gets.get(index).join().map(row -> row.getLong(COLUMN));
      if (!value.equals(Optional.of(firstValue + index))) {
        run.reportWrongAnswer(
            "row %d of table %s has %s, expected %d", index, table, value, firstValue + index);
      }
    }

    client.admin().dropTable(table);
    if (client.admin().listTables().stream().anyMatch(listed -> listed.name().equals(table))) {
      run.reportWrongAnswer("table %s is listed after its drop", table);
    }
  }
}
