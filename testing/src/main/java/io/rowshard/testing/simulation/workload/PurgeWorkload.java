package io.rowshard.testing.simulation.workload;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.PurgeResult;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Purges a table under load. Each row has a secret in its value, and most also in their row key and
 * idempotency key. After a purge no disk may have the secret of a row that was deleted or
 * overwritten before it, and every other row must have kept its value and idempotency key.
 */
public final class PurgeWorkload implements TableWorkload {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeWorkload.class);
  private static final String TABLE = "purge";
  private static final String COLUMN = "value";

  private final WorkloadContext context;
  private final List<String> otherTables;
  private final Supplier<SetMultimap<String, Integer>> secretsByServer;
  private final IntSupplier diskRestoreCount;
  private final Supplier<List<String>> destroyedServers;
  private final List<Integer> erasedSecrets = new ArrayList<>();
  private final Map<byte[], Integer> keptSecrets = new TreeMap<>(Arrays::compareUnsigned);
  private int secretCount;

  /**
   * Creates a workload that searches the disks with {@code secretsByServer}.
   *
   * @param otherTables are purged too, and checked by their own workloads
   * @param diskRestoreCount rises when a fault puts old files back, which no purge can prevent
   */
  public PurgeWorkload(
      WorkloadContext context,
      List<String> otherTables,
      Supplier<SetMultimap<String, Integer>> secretsByServer,
      IntSupplier diskRestoreCount,
      Supplier<List<String>> destroyedServers) {
    this.context = context;
    this.otherTables = otherTables;
    this.secretsByServer = secretsByServer;
    this.diskRestoreCount = diskRestoreCount;
    this.destroyedServers = destroyedServers;
  }

  @Override
  public CompletableFuture<?> createTable() {
    // The keys must outlast a jump of most clocks by ten years.
    return context.createTable(TABLE, new TableOptions(Duration.ZERO, Duration.ofDays(36_500)));
  }

  @Override
  public void issueWrite(ClientCore client) {
    int index = secretCount++;
    byte[] rowKey = context.chooseRowKey();
    byte[] secretKey = Bytes.concat(rowKey, createSecret(index));
    Runnable onErased = () -> erasedSecrets.add(index);
    switch (index % 3) {
      case 0 ->
          writeRow(client, createAppend(secretKey, index), () -> keptSecrets.put(secretKey, index));
      case 1 ->
          writeRow(
              client,
              createAppend(secretKey, index),
              () -> writeRow(client, new Delete(TABLE, secretKey), onErased));
      default -> {
        Put put =
            new Put(TABLE, rowKey)
                .add(COLUMN, createSecret(index))
                .add("padding", new byte[context.choices().chooseInt(1, 8_000)]);
        Mutation erasure =
            index % 2 == 0
                ? new Put(TABLE, rowKey).add(COLUMN, new byte[1])
                : new Delete(TABLE, rowKey).add(COLUMN);
        writeRow(client, put, () -> writeRow(client, erasure, onErased));
      }
    }
  }

  private void writeRow(ClientCore client, Mutation mutation, Runnable onSaved) {
    context.observeCall(client.tryWrite(mutation), result -> onSaved.run(), failure -> {});
  }

  private static Append createAppend(byte[] rowKey, int index) {
    return new Append(TABLE, rowKey)
        .add(COLUMN, createSecret(index))
        .idempotencyKey(createSecret(index));
  }

  /** The rows are read at the end. */
  @Override
  public void issueRead(ClientCore client) {}

  @Override
  public void changeTable() {
    if (context.choices().isChosen(0.3)) {
      purgeTable();
    } else if (context.choices().isChosen(0.3)) {
      context.observeCall(
          context.admin().startPurge(context.choices().chooseElement(otherTables)),
          unused -> {},
          failure -> {});
    }
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> purgeTable() {
    int restoreCount = diskRestoreCount.getAsInt();
    List<Integer> purgedSecrets = List.copyOf(erasedSecrets);
    return context.observeCall(
        context
            .admin()
            .startPurge(TABLE)
            .thenCompose(unused -> context.admin().finishPurge(TABLE, progress -> {})),
        result -> {
          if (diskRestoreCount.getAsInt() == restoreCount) {
            // In the client's own step, the search would count as its work.
            context.simulation().schedule(Duration.ZERO, () -> verifyDisks(purgedSecrets, result));
          }
        },
        failure -> LOG.info("A purge failed: {}", failure.getMessage()));
  }

  private void verifyDisks(List<Integer> purgedSecrets, PurgeResult result) {
    SetMultimap<String, Integer> stored = secretsByServer.get();
    result.removedServers().forEach(stored::removeAll);
    stored.values().retainAll(purgedSecrets);
    context.checkPromise(
        stored.isEmpty(), Kind.PURGED_DATA_STORED, "servers still have the secrets %s", stored);
    context.counts().increment("history.purges.verified");
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    // No purge succeeds until an operator has declared the disks of these servers lost.
    for (String address : destroyedServers.get()) {
      context
          .simulation()
          .await(
              context.observeCall(
                  context.admin().declareReplicasLost(address), unused -> {}, failure -> {}));
    }
    return context.simulation().await(purgeTable(), Duration.ofMinutes(5))
        && context.callForEachRow(
            List.copyOf(keptSecrets.keySet()), rowKey -> verifyKeptRow(client, rowKey));
  }

  /** The replay would double the value if its idempotency key were gone. */
  private CompletableFuture<Boolean> verifyKeptRow(ClientCore client, byte[] rowKey) {
    int index = requireNonNull(keptSecrets.get(rowKey));
    return context.observeCall(
        client
            .tryWrite(createAppend(rowKey, index))
            .thenCompose(
                result ->
                    WorkloadContext.readRow(client, TABLE, rowKey)
                        .thenApply(
                            row ->
                                result.isDuplicate()
                                    && Arrays.equals(row.getValue(COLUMN), createSecret(index)))),
        isIntact ->
            context.checkPromise(
                isIntact, Kind.LOST_WRITE, "row %s has lost its value or idempotency key", index),
        failure -> {});
  }
}
