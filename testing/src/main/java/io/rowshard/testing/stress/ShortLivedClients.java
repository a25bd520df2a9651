package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Batch jobs that each connect, increment the most columns that a mutation may have in a few rows,
 * and close. Each result takes 512 KiB, and no later write of its client acknowledges it.
 */
final class ShortLivedClients {
  private static final String TABLE = "histograms";
  private static final int THREAD_COUNT = 8;
  private static final int ROW_COUNT = 4;

  private ShortLivedClients() {}

  static void runJobs(StressRun run) {
    run.createTable(TABLE, /* rangeCount= */ 1, ROW_COUNT);
    List<String> columns =
        IntStream.range(0, Limits.MAX_EVALUATED_COLUMN_COUNT).mapToObj("%04x"::formatted).toList();
    CounterTracker tracker = new CounterTracker(run, ROW_COUNT);
    ClosedLoop.measureWithProbe(
        run, THREAD_COUNT, (threadIndex, iterationIndex) -> runJob(run, columns, tracker));
    tracker.addFigures("");

    RowshardClient client = run.connectClient();
    for (int index = 0; index < ROW_COUNT; index++) {
      Row row = client.get(TABLE, Ints.toByteArray(index)).orElseThrow();
      for (String column : columns) {
        tracker.verifyCounter(index, 0, row.getLong(column));
      }
    }
  }

  private static void runJob(StressRun run, List<String> columns, CounterTracker tracker) {
    try (RowshardClient client = RowshardClient.connect(run.getCluster().getBootstrapServers())) {
      for (int index = 0; index < ROW_COUNT; index++) {
        Increment increment = new Increment(TABLE, Ints.toByteArray(index));
        columns.forEach(column -> increment.add(column, 1));
        tracker.trackIncrement(index, columns.get(0), client.write(increment));
      }
    }
  }
}
