package io.rowshard.testing.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A seeded sequence of requests that the clients of one history share. Thread-safe.
 *
 * <p>About 80% are writes, 15% gets and 5% scans. Row keys are uniform over the key space, but
 * traffic is skewed, so clients contend for the busiest rows while others outlive flushes and
 * moves. A row that has received its last write is replaced by a new one and is still read.
 */
public final class Workload {
  private static final int MAX_REPLAY_CANDIDATES = 256;
  private static final int MAX_SCAN_ROWS = 20;

  sealed interface Request {}

  record WriteRequest(RowWrite write) implements Request {}

  record ReadRequest(RowId firstRow, RowId lastRow, int rowLimit) implements Request {}

  private static final class ActiveRow {
    final RowId id;
    final int writeLimit;
    int writeCount;

    ActiveRow(RowId id, int writeLimit) {
      this.id = id;
      this.writeLimit = writeLimit;
    }
  }

  private final WorkloadConfig config;
  private final SplittableRandom random;
  private final List<ActiveRow> activeRows = new ArrayList<>();
  private final List<RowId> allRows = new ArrayList<>();
  private final Deque<RowWrite> replayCandidates = new ArrayDeque<>();

  public Workload(WorkloadConfig config, long seed) {
    this.config = config;
    this.random = new SplittableRandom(seed);
    for (int i = 0; i < config.activeRowCount(); i++) {
      activeRows.add(createRow());
    }
  }

  public WorkloadConfig getConfig() {
    return config;
  }

  /** Returns how many rows have been chosen for writes so far. */
  synchronized int getRowCount() {
    return allRows.size();
  }

  synchronized Request generateRequest() {
    int percentile = random.nextInt(100);
    if (percentile < 20) {
      return generateRead();
    }
    if (percentile < 24 && !replayCandidates.isEmpty()) {
      // The newest candidate is often still in flight; the oldest may have been flushed or moved.
      return new WriteRequest(
          random.nextBoolean() ? replayCandidates.removeLast() : replayCandidates.removeFirst());
    }
    return new WriteRequest(generateWrite(chooseActiveRowIndex()));
  }

  /** Returns a put or a delete or, if the chosen row takes neither, a read. */
  synchronized Request generateBlindRequest() {
    int rowIndex = chooseActiveRowIndex();
    return switch (activeRows.get(rowIndex).id.getKind()) {
      case REGISTER, WIDE -> new WriteRequest(generateWrite(rowIndex));
      case COUNTER, LIST -> generateRead();
    };
  }

  synchronized ReadRequest generateRead() {
    if (random.nextInt(4) == 0) {
      return generateScan();
    }
    RowId row = chooseRowToRead();
    return new ReadRequest(row, row, 1);
  }

  private RowWrite generateWrite(int rowIndex) {
    ActiveRow row = activeRows.get(rowIndex);
    RowWrite write = new RowWrite(row.id, row.writeCount++, chooseType(row.id.getKind()));
    if (row.writeCount == row.writeLimit) {
      activeRows.set(rowIndex, createRow());
    }
    if (write.type() == RowWrite.Type.IDEMPOTENT) {
      if (replayCandidates.size() == MAX_REPLAY_CANDIDATES) {
        replayCandidates.removeFirst();
      }
      replayCandidates.addLast(write);
    }
    return write;
  }

  private RowWrite.Type chooseType(RowKind kind) {
    if (random.nextInt(4) != 0) {
      return RowWrite.Type.UPDATE;
    }
    return switch (kind) {
      case REGISTER -> RowWrite.Type.DELETE;
      case WIDE -> RowWrite.Type.UPDATE;
      case COUNTER, LIST -> RowWrite.Type.IDEMPOTENT;
    };
  }

  /** Returns a scan that ends at its row limit, at its end key or at the end of the table. */
  private ReadRequest generateScan() {
    RowId firstRow = chooseRowToRead();
    long meanKeyDistance = Long.divideUnsigned(-1L, allRows.size());
    long lastKey = firstRow.key() + meanKeyDistance * random.nextInt(1, 2 * MAX_SCAN_ROWS);
    boolean unbounded = Long.compareUnsigned(lastKey, firstRow.key()) <= 0;
    RowId lastRow = new RowId(firstRow.tableIndex(), unbounded ? -1L : lastKey);
    return new ReadRequest(firstRow, lastRow, random.nextInt(1, MAX_SCAN_ROWS + 1));
  }

  private RowId chooseRowToRead() {
    return random.nextInt(4) == 0
        ? allRows.get(random.nextInt(allRows.size()))
        : activeRows.get(chooseActiveRowIndex()).id;
  }

  /** Cubing a uniform variate sends half of the traffic to an eighth of the rows. */
  private int chooseActiveRowIndex() {
    double uniform = random.nextDouble();
    return (int) (uniform * uniform * uniform * activeRows.size());
  }

  private ActiveRow createRow() {
    RowKind kind = RowKind.ALL.get(random.nextInt(RowKind.ALL.size()));
    RowId id = RowId.create(random.nextInt(config.tables().size()), random.nextLong(), kind);
    allRows.add(id);
    return new ActiveRow(id, random.nextInt(1, RowWrite.MAX_WRITES_PER_ROW + 1));
  }
}
