package io.rowshard.benchmark.verify;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.WriteFailure;
import io.rowshard.benchmark.report.Json;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The state that a run's processes share: the workload, barriers and write histories. It is stored
 * in a small table of the store under test, so processes need no other channel and a later process
 * can verify the run again. A store that loses this state fails verification; it cannot pass it.
 *
 * <p>Calls retry until {@code timeout}, so a run survives a restart of the whole cluster.
 */
public final class RunRegistry {
  /** The ID under which the most recent run's workload is also stored. */
  public static final int LATEST_RUN_ID = 0;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final byte[] COLUMN = "value".getBytes(UTF_8);

  private final BackendClient client;
  private final String table;
  private final int runId;
  private final Duration timeout;

  public RunRegistry(BackendClient client, String tablePrefix, int runId, Duration timeout) {
    this.client = client;
    this.table = getTableName(tablePrefix);
    this.runId = runId;
    this.timeout = timeout;
  }

  public static String getTableName(String tablePrefix) {
    return tablePrefix + "_runs";
  }

  /** Stores the workload of a new run. */
  public void publishWorkload(Workload workload) {
    checkState(
        readValue(runId + "/workload").isEmpty(),
        "run_id=%s already exists in table=%s; choose another --run-id",
        runId,
        table);
    byte[] json = Json.format(workload).getBytes(UTF_8);
    writeValue(runId + "/workload", json);
    writeValue(LATEST_RUN_ID + "/workload", json);
  }

  public Workload awaitWorkload() {
    byte[] json = pollForValue("find the workload", () -> readValue(runId + "/workload"));
    return Json.parse(new String(json, UTF_8), Workload.class);
  }

  /** Waits until all clients are connected, and returns the same start time to every process. */
  public long awaitStartEpochMillis(Slice clientSlice, int clientCount) {
    long earliestStartMillis = System.currentTimeMillis() + 3 * POLL_INTERVAL.toMillis();
    writePart("ready", clientSlice, Longs.toByteArray(earliestStartMillis));
    return awaitParts("ready", clientCount).values().stream()
        .mapToLong(Longs::fromByteArray)
        .max()
        .orElseThrow();
  }

  public void publishHistory(Slice clientSlice, History history) {
    writePart("history", clientSlice, history.encode());
  }

  /** Waits until every process has published its history, and returns their union. */
  public History awaitHistory(int clientCount) {
    History history = new History(new Slice(0, clientCount));
    awaitParts("history", clientCount).forEach(history::decodePart);
    return history;
  }

  public void publishMeasurementEnd() {
    writeValue(runId + "/measured", new byte[1]);
  }

  public void awaitMeasurementEnd() {
    pollForValue("find the end of the final flush", () -> readValue(runId + "/measured"));
  }

  private void writePart(String topic, Slice clientSlice, byte[] value) {
    writeValue(runId + "/" + topic + "/" + clientSlice.start() + "/" + clientSlice.end(), value);
  }

  private Map<Slice, byte[]> awaitParts(String topic, int clientCount) {
    String prefix = runId + "/" + topic;
    return pollForValue(
        "find the " + topic + " rows of all " + clientCount + " clients",
        () -> {
          Map<Slice, byte[]> parts = new HashMap<>();
          // '0' is the successor of '/'.
          client.scan(
              table,
              (prefix + "/").getBytes(UTF_8),
              (prefix + "0").getBytes(UTF_8),
              Long.MAX_VALUE,
              row -> {
                List<String> fields = Splitter.on('/').splitToList(new String(row.getKey(), UTF_8));
                Slice slice =
                    new Slice(Long.parseLong(fields.get(2)), Long.parseLong(fields.get(3)));
                parts.put(slice, requireNonNull(row.getValue(COLUMN)));
              });
          long publishedCount = parts.keySet().stream().mapToLong(Slice::getLength).sum();
          return publishedCount == clientCount ? Optional.of(parts) : Optional.empty();
        });
  }

  private Optional<byte[]> readValue(String key) {
    return client.get(table, key.getBytes(UTF_8)).join().map(row -> row.getValue(COLUMN));
  }

  private void writeValue(String key, byte[] value) {
    pollForValue(
        "write row " + key,
        () -> {
          CompletableFuture<Boolean> saved = new CompletableFuture<>();
          client.put(
              table,
              key.getBytes(UTF_8),
              new byte[][] {COLUMN},
              new byte[][] {value},
              new BackendClient.WriteCallback() {
                @Override
                public void onSaved(long counterValue) {
                  saved.complete(true);
                }

                @Override
                public void onFailed(WriteFailure failure) {
                  saved.completeExceptionally(failure.cause());
                }
              });
          return Optional.of(saved.join());
        });
  }

  private <T> T pollForValue(String description, Supplier<Optional<T>> attempt) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      RuntimeException failure = null;
      try {
        Optional<T> result = attempt.get();
        if (result.isPresent()) {
          return result.get();
        }
      } catch (RuntimeException e) {
        failure = e;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IllegalStateException(
            "could not %s of run_id=%d in table=%s within %d s%s"
                .formatted(
                    description,
                    runId,
                    table,
                    timeout.toSeconds(),
                    failure == null ? "" : ": " + failure),
            failure);
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
