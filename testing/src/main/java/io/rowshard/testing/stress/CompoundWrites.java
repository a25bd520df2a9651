package io.rowshard.testing.stress;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/**
 * Each client repeats a {@link RowMutations} that is expensive to evaluate, on a row of its own.
 */
final class CompoundWrites {
  private static final String TABLE = "compound";
  private static final String COUNTER_COLUMN = "count";
  private static final String DOCUMENT_COLUMN = "document";
  private static final int CLIENT_COUNT = 8;
  private static final int DOCUMENT_BYTES = 9 << 20;
  private static final int STEP_COUNT = 60_000;
  private static final int QUEUE_COLUMN_COUNT = 1_000_000;
  private static final int DELETED_COLUMN_COUNT = 10;

  private final StressRun run;
  private final List<RowshardClient> clients;
  private final CounterTracker tracker;

  private CompoundWrites(StressRun run) {
    this.run = run;
    run.createTable(TABLE, CLIENT_COUNT, /* rowsPerRange= */ 1);
    clients = run.connectClients(CLIENT_COUNT);
    tracker = new CounterTracker(run, CLIENT_COUNT);
  }

  /** Each condition compares a cell of 9 MiB with one byte. */
  static void testLargeCells(StressRun run) {
    byte[] document = new byte[DOCUMENT_BYTES];
    new SplittableRandom(1).nextBytes(document);
    CompoundWrites writes = new CompoundWrites(run);
    writes.putRows((put, rowIndex) -> put.add(DOCUMENT_COLUMN, document));
    writes.measureMutations(
        (mutations, iterationIndex) ->
            mutations.condition(Condition.isNotEqual(DOCUMENT_COLUMN, new byte[1])));
  }

  /** Each mutation has 60,000 puts, increments and deletes. */
  static void applyManySteps(StressRun run) {
    new CompoundWrites(run)
        .measureMutations(
            (mutations, iterationIndex) -> {
              byte[] rowKey = mutations.getRowKey();
              for (int index = 0; index < STEP_COUNT; index++) {
                byte[] column = Ints.toByteArray(index);
                mutations.add(
                    switch ((index + iterationIndex) % 3) {
                      case 0 -> new Put(TABLE, rowKey).add(column, Longs.toByteArray(index));
                      case 1 -> new Increment(TABLE, rowKey).add(column, 1);
                      default -> new Delete(TABLE, rowKey).add(column);
                    });
              }
            });
  }

  /** Each mutation deletes the next ten of a million columns, as the consumer of a queue does. */
  static void deleteColumnRanges(StressRun run) {
    CompoundWrites writes = new CompoundWrites(run);
    writes.putRows(
        (put, rowIndex) -> {
          for (int index = 0; index < QUEUE_COLUMN_COUNT; index++) {
            put.add(Ints.toByteArray(index), new byte[1]);
          }
        });
    writes.measureMutations(
        (mutations, iterationIndex) ->
            mutations.add(
                new Delete(TABLE, mutations.getRowKey())
                    .addRange(
                        Ints.toByteArray(iterationIndex * DELETED_COLUMN_COUNT),
                        Ints.toByteArray((iterationIndex + 1) * DELETED_COLUMN_COUNT))));
  }

  /** Leaves half of the rows in runs, and the others in memtables. */
  private void putRows(ObjIntConsumer<Put> cellAdder) {
    for (int rowIndex = 0; rowIndex < CLIENT_COUNT; rowIndex++) {
      if (rowIndex == CLIENT_COUNT / 2) {
        run.getAdmin().flushTable(TABLE);
      }
      Put put = new Put(TABLE, Ints.toByteArray(rowIndex));
      cellAdder.accept(put, rowIndex);
      clients.get(rowIndex).write(put).join();
    }
  }

  /** Each mutation also increments a counter, which shows that it took effect exactly once. */
  private void measureMutations(ObjIntConsumer<RowMutations> stepAdder) {
    ClosedLoop.measureWithProbe(
        run,
        CLIENT_COUNT,
        (rowIndex, iterationIndex) -> {
          byte[] rowKey = Ints.toByteArray(rowIndex);
          RowMutations mutations =
              new RowMutations(TABLE, rowKey)
                  .add(new Increment(TABLE, rowKey).add(COUNTER_COLUMN, 1));
          stepAdder.accept(mutations, iterationIndex);
          CompletableFuture<WriteResult> write = clients.get(rowIndex).write(mutations);
          tracker.trackIncrement(rowIndex, COUNTER_COLUMN, write);
          write.join();
        });
    tracker.waitForOutcomes();
    for (int rowIndex = 0; rowIndex < CLIENT_COUNT; rowIndex++) {
      Row row = clients.get(rowIndex).get(TABLE, Ints.toByteArray(rowIndex)).orElseThrow();
      tracker.verifyCounter(rowIndex, 0, row.getLong(COUNTER_COLUMN));
    }
  }
}
