package io.rowshard.testing.stress;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.rowshard.client.Put;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.util.List;

/**
 * Each client puts 100,000 new rows under its prefix, and then deletes the prefix. That scan also
 * passes the tombstones of all earlier iterations.
 */
final class PrefixDeletes {
  private static final String TABLE = "tenants";
  private static final int CLIENT_COUNT = 8;
  private static final int ROW_COUNT = 100_000;

  private PrefixDeletes() {}

  static void fillAndDeletePrefixes(StressRun run) {
    run.createTable(TABLE, CLIENT_COUNT, /* rowsPerRange= */ 1);
    List<RowshardClient> clients = run.connectClients(CLIENT_COUNT);
    ClosedLoop.measureWithProbe(
        run,
        CLIENT_COUNT,
        (index, iterationIndex) ->
            fillAndDeletePrefix(run, clients.get(index), Ints.toByteArray(index), iterationIndex));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the writer reports every failure.
  private static void fillAndDeletePrefix(
      StressRun run, RowshardClient client, byte[] prefix, int iterationIndex) {
    try (RowWriter writer = client.createWriter()) {
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] rowKey = Bytes.concat(prefix, Ints.toByteArray(iterationIndex * ROW_COUNT + index));
        writer.write(new Put(TABLE, rowKey).add("value", rowKey));
      }
    }
    long deletedCount = client.deletePrefix(TABLE, prefix);
    if (deletedCount != ROW_COUNT) {
      run.reportWrongAnswer("deletePrefix returned %d, expected %d", deletedCount, ROW_COUNT);
    }
  }
}
