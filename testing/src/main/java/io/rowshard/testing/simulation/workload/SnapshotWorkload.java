package io.rowshard.testing.simulation.workload;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.SnapshotDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.CutChecker;
import io.rowshard.testing.history.Violation.Kind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes snapshots of two tables under load, and restores them at the end. Each write increments a
 * row of its own with an idempotency key. A snapshot must be a consistent cut, and a replay into
 * its restored tables must count each write once.
 */
public final class SnapshotWorkload implements TableWorkload {
  private static final List<String> TABLES = List.of("cut0", "cut1");
  private static final String COLUMN = "count";
  private static final int MAX_SNAPSHOT_COUNT = 4;
  private static final int MAX_CHAIN_LENGTH = 60;
  private static final int REPLAYED_WRITE_COUNT = 30;

  private static final class Snapshot {
    final String name;
    final long startTime;
    long endTime = WorkloadContext.NEVER;
    int pendingCallCount = 1;
    boolean isDeleted;
    boolean isVerified;

    Snapshot(String name, long startTime) {
      this.name = name;
      this.startTime = startTime;
    }
  }

  private final WorkloadContext context;
  private final CutChecker checker = new CutChecker();
  private final List<byte[]> rowKeys = new ArrayList<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private @Nullable ClientCore lastWriter;
  private int restoreCount;

  public SnapshotWorkload(WorkloadContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<?> createTable() {
    // The keys must outlast a jump of most clocks by ten years.
    TableOptions options = new TableOptions(Duration.ZERO, Duration.ofDays(36_500));
    return context
        .createTable(TABLES.get(0), options)
        .thenCompose(unused -> context.createTable(TABLES.get(1), options));
  }

  @Override
  public void issueWrite(ClientCore client) {
    lastWriter = client;
    issueWrite(client, () -> {});
  }

  private void issueWrite(ClientCore client, Runnable onSaved) {
    int index = checker.recordIssue();
    rowKeys.add(Bytes.concat(context.chooseRowKey(), Ints.toByteArray(index)));
    context.observeCall(
        client.tryWrite(createIncrement(index, "")),
        result -> {
          checker.recordOutcome(index, WriteStatus.SAVED);
          onSaved.run();
        },
        failure -> checker.recordOutcome(index, ((WriteException) failure).getStatus()));
  }

  private Increment createIncrement(int index, String tableSuffix) {
    return new Increment(TABLES.get(index % TABLES.size()) + tableSuffix, rowKeys.get(index))
        .add(COLUMN, 1)
        .idempotencyKey(Ints.toByteArray(index));
  }

  /** Clients cannot read a snapshot. */
  @Override
  public void issueRead(ClientCore client) {}

  @Override
  public void changeTable() {
    if (snapshots.size() < MAX_SNAPSHOT_COUNT) {
      createSnapshot();
    } else if (context.choices().isChosen(0.1)) {
      Snapshot snapshot = context.choices().chooseElement(snapshots);
      snapshot.isDeleted = true;
      snapshot.pendingCallCount++;
      context.observeCall(
          context.admin().deleteSnapshot(snapshot.name),
          unused -> snapshot.pendingCallCount--,
          failure -> snapshot.pendingCallCount--);
    }
  }

  private void createSnapshot() {
    Snapshot snapshot = new Snapshot("snapshot" + snapshots.size(), checker.readTime());
    snapshots.add(snapshot);
    context.observeCall(
        context.admin().createSnapshot(snapshot.name, TABLES),
        unused -> {
          snapshot.pendingCallCount--;
          snapshot.endTime = checker.readTime();
          context.counts().increment("history.snapshots.created");
        },
        failure -> snapshot.pendingCallCount--);
    if (lastWriter != null) {
      issueChain(lastWriter, snapshot, MAX_CHAIN_LENGTH);
    }
  }

  /**
   * Issues each write when the previous one is saved, so that a wrong cut has writes to separate.
   */
  private void issueChain(ClientCore client, Snapshot snapshot, int length) {
    if (length > 0 && snapshot.pendingCallCount > 0) {
      issueWrite(client, () -> issueChain(client, snapshot, length - 1));
    }
  }

  /** Also checks the snapshots whose creation timed out, but took effect. */
  @Override
  public boolean verifyTable(ClientCore client) {
    List<SnapshotDescription> listed = new ArrayList<>();
    if (snapshots.stream().anyMatch(snapshot -> snapshot.pendingCallCount > 0)
        || !awaitCall(client.getAdmin().listSnapshots(), listed::addAll)
        || !listed.stream().allMatch(SnapshotDescription::isComplete)) {
      return false;
    }
    for (Snapshot snapshot : snapshots) {
      boolean exists = listed.stream().anyMatch(each -> each.name().equals(snapshot.name));
      context.checkPromise(
          exists || snapshot.isDeleted || snapshot.endTime == WorkloadContext.NEVER,
          Kind.LOST_WRITE,
          "%s was created, but is not listed",
          snapshot.name);
      if (exists && !snapshot.isVerified && !verifySnapshot(client, snapshot)) {
        return false;
      }
    }
    return true;
  }

  private boolean verifySnapshot(ClientCore client, Snapshot snapshot) {
    String suffix = "-restored" + restoreCount++;
    BitSet indexes = new BitSet();
    for (String table : TABLES) {
      if (!awaitCall(
              client.getAdmin().restoreSnapshot(snapshot.name, table, table + suffix), unused -> {})
          || !scanTable(client, table + suffix, indexes)) {
        return false;
      }
    }
    checker
        .checkCut(indexes, snapshot.startTime, snapshot.endTime)
        .ifPresent(context.recorder()::recordViolation);
    // The writes around the cut, and the oldest.
    for (int count = 0; count < Math.min(REPLAYED_WRITE_COUNT, rowKeys.size()); count++) {
      int index =
          Math.floorMod(
              count % 2 == 0 ? count : indexes.length() + count - REPLAYED_WRITE_COUNT / 2,
              rowKeys.size());
      if (!awaitCall(
          client.tryWrite(createIncrement(index, suffix)),
          result -> verifyCount(index, result.getLong(COLUMN)))) {
        return false;
      }
    }
    context.counts().increment("history.snapshots.verified");
    snapshot.isVerified = true;
    return true;
  }

  private boolean scanTable(ClientCore client, String table, BitSet indexes) {
    for (byte[] startKey = new byte[0]; startKey != null; ) {
      List<RowPage> pages = new ArrayList<>();
      if (!awaitCall(
          client.scanPage(table, startKey, new byte[0], Integer.MAX_VALUE), pages::add)) {
        return false;
      }
      for (Row row : pages.get(0).rows()) {
        int index = ByteBuffer.wrap(row.getKey()).getInt(Long.BYTES);
        indexes.set(index);
        verifyCount(index, row.getLong(COLUMN));
      }
      startKey = pages.get(0).nextStartKey();
    }
    return true;
  }

  private void verifyCount(int index, long count) {
    context.checkPromise(
        count == 1,
        Kind.DUPLICATE_EFFECT,
        "write %s has count=%s in a restored table, expected 1",
        index,
        count);
  }

  private <T> boolean awaitCall(CompletableFuture<T> call, Consumer<T> onSuccess) {
    return context.simulation().await(context.observeCall(call, onSuccess, failure -> {}));
  }
}
