package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.client.Admin;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Each client writes every range of its table, takes a snapshot, restores it and deletes both. */
final class SnapshotChurn {
  private static final String COLUMN = "iteration";
  private static final int CLIENT_COUNT = 2;
  private static final int RANGE_COUNT = 400;
  private static final List<byte[]> ROW_KEYS =
      IntStream.range(0, RANGE_COUNT).mapToObj(Ints::toByteArray).toList();

  private SnapshotChurn() {}

  static void createAndRestoreSnapshots(StressRun run) {
    List<RowshardClient> clients = run.connectClients(CLIENT_COUNT);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      run.createTable("source-" + index, RANGE_COUNT, /* rowsPerRange= */ 1);
    }
    ClosedLoop.measureWithProbe(
        run,
        CLIENT_COUNT,
        (index, iterationIndex) ->
            createAndRestoreSnapshot(run, clients.get(index), "source-" + index, iterationIndex));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the writer reports every failure.
  private static void createAndRestoreSnapshot(
      StressRun run, RowshardClient client, String table, long iterationIndex) {
    String copyName = table + "-" + iterationIndex;
    Admin admin = client.admin();
    try (RowWriter writer = client.createWriter()) {
      for (byte[] rowKey : ROW_KEYS) {
        writer.write(new Put(table, rowKey).add(COLUMN, Longs.toByteArray(iterationIndex)));
      }
    }
    admin.createSnapshot(copyName, List.of(table));
    admin.restoreSnapshot(copyName, table, copyName);
    for (Optional<Row> row : client.getAll(copyName, ROW_KEYS, ReadOptions.DEFAULT)) {
      if (row.isEmpty() || row.get().getLong(COLUMN) != iterationIndex) {
        run.reportWrongAnswer("table %s has row %s", copyName, row);
      }
    }
    admin.dropTable(copyName);
    admin.deleteSnapshot(copyName);
  }
}
