package io.rowshard.testing.simulation.workload;

import com.google.common.primitives.Longs;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Overwrites one cell thousands of times at once. A server needs several time slices for such a
 * request, unlike for those of the other workloads, so its steps are short only if it yields.
 */
public final class BurstWorkload {
  private static final String TABLE = "burst";
  private static final String COLUMN = "value";
  private static final int WRITE_COUNT = 3_000;

  private final WorkloadContext context;
  private final byte[] rowKey;
  private long lastValue;

  public BurstWorkload(WorkloadContext context) {
    this.context = context;
    this.rowKey = context.chooseRowKey();
  }

  public CompletableFuture<?> createTable() {
    return context.admin().createTable(TABLE, List.of());
  }

  /** Runs the simulation through one burst and a read, and returns whether all requests succeed. */
  public boolean runBurst(ClientCore client) {
    return context.callForEachRow(
            Collections.nCopies(WRITE_COUNT, rowKey), key -> issueWrite(client))
        && context.simulation().await(verifyRow(client));
  }

  private CompletableFuture<Boolean> issueWrite(ClientCore client) {
    Put put = new Put(TABLE, rowKey).add(COLUMN, Longs.toByteArray(++lastValue));
    return context.observeCall(client.tryWrite(put), result -> {}, failure -> {});
  }

  private CompletableFuture<Boolean> verifyRow(ClientCore client) {
    return context.observeCall(
        WorkloadContext.readRow(client, TABLE, rowKey),
        row -> {
          long value = WorkloadContext.getCounter(row, COLUMN);
          context.checkPromise(
              value == lastValue,
              Kind.LOST_WRITE,
              "a burst left value=%d, expected %d",
              value,
              lastValue);
        },
        failure -> {});
  }
}
