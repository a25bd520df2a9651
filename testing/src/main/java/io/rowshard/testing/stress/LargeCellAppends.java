package io.rowshard.testing.stress;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.rowshard.client.Append;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Clients append four bytes at a time to cells of 9 MiB. A range has more such cells than its
 * memtable holds, so a small request makes the server read, log and flush a whole cell.
 */
final class LargeCellAppends {
  private static final String TABLE = "journals";
  private static final String COLUMN = "entries";
  private static final int INITIAL_CELL_BYTES = 9 << 20;
  private static final int RANGE_COUNT = 2;
  private static final int ROWS_PER_RANGE = 16;
  private static final int CLIENT_COUNT = 8;

  private final RowshardClient client;
  private final int rowIndex;

  // By iteration index, which is also the appended value.
  private final BitSet savedAppends = new BitSet();
  private final BitSet unknownAppends = new BitSet();

  private LargeCellAppends(RowshardClient client, int rowIndex) {
    this.client = client;
    this.rowIndex = rowIndex;
  }

  static void appendToCells(StressRun run) {
    run.createTable(TABLE, RANGE_COUNT, ROWS_PER_RANGE);
    List<RowshardClient> clients = run.connectClients(CLIENT_COUNT);
    List<LargeCellAppends> cells =
        IntStream.range(0, RANGE_COUNT * ROWS_PER_RANGE)
            .mapToObj(index -> new LargeCellAppends(clients.get(index % CLIENT_COUNT), index))
            .toList();
    byte[] initialValue = new byte[INITIAL_CELL_BYTES];
    new SplittableRandom(1).nextBytes(initialValue);
    cells.forEach(cell -> cell.putValue(initialValue));
    run.getAdmin().flushTable(TABLE);

    ClosedLoop.measureWithProbe(
        run, cells.size(), (index, iterationIndex) -> cells.get(index).appendEntry(iterationIndex));
    cells.forEach(cell -> cell.verifyValue(run, initialValue));
  }

  private byte[] getRowKey() {
    return Ints.toByteArray(rowIndex);
  }

  private void putValue(byte[] value) {
    client.write(new Put(TABLE, getRowKey()).add(COLUMN, value)).join();
  }

  private void appendEntry(int entry) {
    try {
      client.write(new Append(TABLE, getRowKey()).add(COLUMN, Ints.toByteArray(entry))).join();
      savedAppends.set(entry);
    } catch (CompletionException e) {
      if (e.getCause() instanceof WriteException failure) {
        unknownAppends.set(entry, failure.getStatus() == WriteStatus.UNKNOWN);
      }
      throw e;
    }
  }

  private void verifyValue(StressRun run, byte[] initialValue) {
    byte[] value = requireNonNull(client.get(TABLE, getRowKey()).orElseThrow().getValue(COLUMN));
    if (!Arrays.equals(Arrays.copyOf(value, initialValue.length), initialValue)) {
      run.reportWrongAnswer("row %d does not start with its initial value", rowIndex);
      return;
    }
    BitSet differences = (BitSet) savedAppends.clone();
    ByteBuffer entries = ByteBuffer.wrap(value).position(initialValue.length);
    for (int previousEntry = -1; entries.hasRemaining(); ) {
      int entry = entries.getInt();
      if (entry <= previousEntry) {
        run.reportWrongAnswer("row %d has entry %d after %d", rowIndex, entry, previousEntry);
        return;
      }
      differences.flip(entry);
      previousEntry = entry;
    }
    differences.andNot(unknownAppends);
    if (!differences.isEmpty()) {
      run.reportWrongAnswer(
          "entries %s of row %d contradict their outcomes", differences, rowIndex);
    }
  }
}
