package io.rowshard.testing.process;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.FlushException;
import io.rowshard.client.RowshardClient;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Workload;
import io.rowshard.testing.history.WorkloadClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connected client and its recorded session. One thread at a time may use it. */
final class LoadClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LoadClient.class);

  /** Allows for starved threads. {@link RecordedLoad} records the pauses of the whole process. */
  private static final Duration SCHEDULING_MARGIN = Duration.ofSeconds(3);

  private static final int MAX_PENDING_REQUESTS = 5_000;

  /** One request of the {@link MixedRowLoad} accompanies this many of the workload. */
  static final int REQUESTS_PER_MIXED_REQUEST = 5;

  private final RowshardClient client;
  private final WorkloadClient session;
  private final MixedRowLoad mixedRows;
  private CompletableFuture<Boolean> resolving = CompletableFuture.completedFuture(true);
  private long requestCount;

  LoadClient(
      ClientConfig config, Workload workload, HistoryRecorder recorder, MixedRowLoad mixedRows) {
    this.mixedRows = mixedRows;
    client = RowshardClient.connect(config);

    session =
        new WorkloadClient(
            new ClientStore(client),
            workload,
            recorder,
            config.getDeliveryTimeout(),
            SCHEDULING_MARGIN);
  }

  /**
   * Issues requests at a fixed rate, and resolves unknown writes as they occur, while {@code
   * running}.
   */
  void issueRequests(double requestsPerSecond, BooleanSupplier running) {
    repeatAtRate(requestsPerSecond, running, this::issueRequest);
  }

  /** Issues only puts and deletes, which therefore wait behind no mutation that needs a replay. */
  void issueBlindWrites(double requestsPerSecond, BooleanSupplier running) {
    repeatAtRate(
        requestsPerSecond, running, () -> mixedRows.issueRequest(client, /* isBlind= */ true));
  }

  private static void repeatAtRate(
      double requestsPerSecond, BooleanSupplier running, Runnable request) {
    long intervalNanos = (long) (1e9 / requestsPerSecond);
    for (long nextNanos = System.nanoTime(); running.getAsBoolean(); nextNanos += intervalNanos) {
      LockSupport.parkNanos(nextNanos - System.nanoTime());
      request.run();
    }
  }

  private void issueRequest() {
    if (++requestCount % REQUESTS_PER_MIXED_REQUEST == 0) {
      mixedRows.issueRequest(client, /* isBlind= */ false);
    }
    if (session.getPendingCount() < MAX_PENDING_REQUESTS) {
      CompletableFuture<?> unused = session.issueRequest();
    }
    if (resolving.isDone()) {
      resolving = session.resolveUnknownWrites();
    }
  }

  void waitUntilWritesResolve() {
    Waits.waitUntil("every request has an outcome", () -> session.getPendingCount() == 0);
    Waits.waitUntil("every unknown write is resolved", () -> session.resolveUnknownWrites().join());
  }

  void readAllRows() {
    Waits.waitUntil("every table is scanned", () -> session.readAllRows().join());
    mixedRows.verifyRows(client);
  }

  /** Closes the client at once. Its pending writes must still receive correct outcomes. */
  @Override
  public void close() {
    session.recordClose();
    try {
      client.close(Duration.ZERO);
    } catch (FlushException e) {
      LOG.debug("The history holds each of the failures that close reported", e);
    }
  }
}
