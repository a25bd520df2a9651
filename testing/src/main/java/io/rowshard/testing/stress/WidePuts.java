package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Each client overwrites its row with a put of nearly 16 MiB in 1.6 million columns, and then
 * increments a counter of that row, for which the server must search the put.
 */
final class WidePuts {
  private static final String TABLE = "wide";
  private static final String COUNTER_COLUMN = "count";
  private static final int CLIENT_COUNT = 8;
  private static final int COLUMN_COUNT = 1_600_000;

  private final StressRun run;
  private final List<RowshardClient> clients;
  private final CounterTracker tracker;
  private final List<byte[]> columns =
      IntStream.range(0, COLUMN_COUNT)
          .mapToObj(index -> Arrays.copyOfRange(Ints.toByteArray(index), 1, Integer.BYTES))
          .toList();

  // By client. Each cell of a put holds the low byte of its iteration index.
  private final int[] lastIssuedIterations = new int[CLIENT_COUNT];
  private final int[] lastSavedIterations = new int[CLIENT_COUNT];

  private WidePuts(StressRun run) {
    this.run = run;
    clients = run.connectClients(CLIENT_COUNT);
    tracker = new CounterTracker(run, CLIENT_COUNT);
  }

  static void overwriteRows(StressRun run) {
    run.createTable(TABLE, CLIENT_COUNT, /* rowsPerRange= */ 1);
    WidePuts workload = new WidePuts(run);
    ClosedLoop.measureWithProbe(run, CLIENT_COUNT, workload::overwriteRow);
    workload.tracker.waitForOutcomes();
    StressRun.runInParallel(CLIENT_COUNT, workload::verifyRow);
  }

  private void overwriteRow(int clientIndex, int iterationIndex) {
    RowshardClient client = clients.get(clientIndex);
    byte[] rowKey = Ints.toByteArray(clientIndex);
    byte[] value = {(byte) iterationIndex};
    Put put = new Put(TABLE, rowKey);
    columns.forEach(column -> put.add(column, value));
    lastIssuedIterations[clientIndex] = iterationIndex;
    client.write(put).join();
    lastSavedIterations[clientIndex] = iterationIndex;

    CompletableFuture<WriteResult> increment =
        client.write(new Increment(TABLE, rowKey).add(COUNTER_COLUMN, 1));
    tracker.trackIncrement(clientIndex, COUNTER_COLUMN, increment);
    increment.join();
  }

  private void verifyRow(int index) {
    Row row = clients.get(index).get(TABLE, Ints.toByteArray(index)).orElseThrow();
    tracker.verifyCounter(index, 0, row.getLong(COUNTER_COLUMN));
    if (IntStream.rangeClosed(lastSavedIterations[index], lastIssuedIterations[index])
        .noneMatch(iterationIndex -> hasWholePut(row, iterationIndex))) {
      run.reportWrongAnswer(
          "row %d is neither put %d nor a later one", index, lastSavedIterations[index]);
    }
  }

  private boolean hasWholePut(Row row, int iterationIndex) {
    byte[] expected = {(byte) iterationIndex};
    return columns.stream().allMatch(column -> Arrays.equals(row.getValue(column), expected));
  }
}
