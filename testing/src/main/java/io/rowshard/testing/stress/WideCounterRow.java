package io.rowshard.testing.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One client increments single columns of one wide row, as fast as it can. */
final class WideCounterRow {
  private static final String TABLE = "usage";
  private static final byte[] ROW_KEY = "account".getBytes(UTF_8);
  private static final int MINUTES_PER_DAY = 1_440;

  private WideCounterRow() {}

  /** Sends 200,000 increments to a row with a counter for each minute of a day. */
  static void incrementExistingColumns(StressRun run) {
    int[] columnIndexes = new SplittableRandom(1).ints(200_000, 0, MINUTES_PER_DAY).toArray();
    incrementColumns(run, MINUTES_PER_DAY, columnIndexes);
  }

  /** Sends 50,000 increments, each of which adds a column to such a row. */
  static void incrementNewColumns(StressRun run) {
    int columnCount = MINUTES_PER_DAY + 50_000;
    incrementColumns(run, columnCount, IntStream.range(MINUTES_PER_DAY, columnCount).toArray());
  }

  private static void incrementColumns(StressRun run, int columnCount, int[] columnIndexes) {
    RowshardClient client = run.connectClient();
    run.getAdmin().createTable(TABLE, List.of());
    Increment initialRow = new Increment(TABLE, ROW_KEY);
    for (int index = 0; index < MINUTES_PER_DAY; index++) {
      initialRow.add(getColumn(index), getInitialValue(index));
    }
    client.write(initialRow).join();

    CounterTracker tracker = new CounterTracker(run, columnCount);
    run.measureWithProbe(
        () -> {
          for (int index : columnIndexes) {
            String column = getColumn(index);
            tracker.trackIncrement(
                index, column, client.write(new Increment(TABLE, ROW_KEY).add(column, 1)));
          }
          tracker.addFigures("");
        });

    Row row = client.get(TABLE, ROW_KEY).orElseThrow();
    for (int index = 0; index < columnCount; index++) {
      String column = getColumn(index);
      long value = row.getValue(column) == null ? 0 : row.getLong(column);
      tracker.verifyCounter(index, getInitialValue(index), value);
    }
  }

  private static String getColumn(int index) {
    return "minute-" + index;
  }

  private static long getInitialValue(int index) {
    return index < MINUTES_PER_DAY ? index : 0;
  }
}
