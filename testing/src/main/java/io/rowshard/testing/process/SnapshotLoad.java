package io.rowshard.testing.process;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.client.Admin;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableDescription;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.CutChecker;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads two new tables, and checks snapshots of them. Each writer waits for one write before it
 * issues the next, and each write increments a row of its own with an idempotency key.
 */
final class SnapshotLoad implements AutoCloseable {
  private static final int WRITER_COUNT = 16;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(10);
  private static final String COLUMN = "count";
  private static final String RESTORED_SUFFIX = "-restored";

  /** A created snapshot, with the {@link CutChecker}'s times of its creation. */
  record Snapshot(String name, long startTime, long endTime) {}

  private final String prefix = "cut-" + System.currentTimeMillis();
  private final List<String> tables = List.of(prefix + "-a", prefix + "-b");
  private final CutChecker checker = new CutChecker();
  private final LongAccumulator maxLatencyNanos = new LongAccumulator(Math::max, 0);
  private final RowshardClient client;
  private final Admin admin;
  private final List<CompletableFuture<Void>> writers;
  private volatile boolean isClosed;
  private int snapshotCount;

  SnapshotLoad(ClientConfig.Builder config) {
    client =
        RowshardClient.connect(
            config.linger(Duration.ZERO).deliveryTimeout(DELIVERY_TIMEOUT).build());
    admin = client.admin();
    List<byte[]> splitKeys =
        WorkloadConfig.createSplitKeys(admin.getClusterStatus().getServersCount());
    tables.forEach(table -> admin.createTable(table, splitKeys));
    writers =
        Stream.generate(
                () -> CompletableFuture.runAsync(this::runWriter, task -> new Thread(task).start()))
            .limit(WRITER_COUNT)
            .toList();
  }

  private void runWriter() {
    while (!isClosed) {
      int index = checker.recordIssue();
      long startNanos = System.nanoTime();
      client.write(createIncrement(index, "")).join();
      checker.recordOutcome(index, WriteStatus.SAVED);
      maxLatencyNanos.accumulate(System.nanoTime() - startNanos);
      Waits.sleep(WRITE_INTERVAL);
    }
  }

  /** Reversing the bits of the index spreads consecutive writes over the ranges. */
  private Increment createIncrement(int index, String tableSuffix) {
    byte[] rowKey = Longs.toByteArray(Long.reverse(index));
    return new Increment(tables.get(Integer.bitCount(index) % tables.size()) + tableSuffix, rowKey)
        .add(COLUMN, 1)
        .idempotencyKey(Ints.toByteArray(index));
  }

  /** Returns the longest latency of the writes that have been saved since the last call. */
  Duration takeMaxLatency() {
    return Duration.ofNanos(maxLatencyNanos.getThenReset());
  }

  /** Takes a snapshot of all tables of the cluster. */
  Snapshot createSnapshot() {
    String name = prefix + "-" + ++snapshotCount;
    List<String> allTables = admin.listTables().stream().map(TableDescription::name).toList();
    long startTime = checker.readTime();
    admin.createSnapshot(name, allTables);
    return new Snapshot(name, startTime, checker.readTime());
  }

  /**
   * Restores this load's tables, checks the cut, replays the writes up to the last one in it, and
   * deletes {@code snapshot}. Returns the number of writes that it had.
   */
  int verifyAndDelete(Snapshot snapshot) {
    BitSet indexes = new BitSet();
    for (String table : tables) {
      admin.restoreSnapshot(snapshot.name(), table, table + RESTORED_SUFFIX);
      for (Row row : client.scan(table + RESTORED_SUFFIX, new byte[0], new byte[0])) {
        indexes.set((int) Long.reverse(Longs.fromByteArray(row.getKey())));
      }
    }
    checker
        .checkCut(indexes, snapshot.startTime(), snapshot.endTime())
        .ifPresent(
            violation -> {
              throw new AssertionError(snapshot.name() + ": " + violation);
            });
    IntStream.range(0, indexes.length())
        .mapToObj(index -> client.write(createIncrement(index, RESTORED_SUFFIX)))
        .toList()
        .forEach(
            write -> ProbeTable.checkEqual("a replayed counter", write.join().getLong(COLUMN), 1));
    tables.forEach(table -> admin.dropTable(table + RESTORED_SUFFIX));
    admin.deleteSnapshot(snapshot.name());
    return indexes.cardinality();
  }

  /** Drops the tables. Throws if a write has failed. */
  @Override
  public void close() {
    isClosed = true;
    try (client) {
      writers.forEach(CompletableFuture::join);
      tables.forEach(admin::dropTable);
    }
  }
}
