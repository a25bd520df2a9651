package io.rowshard.testing.process;

import com.google.common.collect.Lists;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.MixedRowHistory;
import io.rowshard.testing.history.Violation;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link MixedRowHistory} on public clients. Thread-safe. */
final class MixedRowLoad {
  private static final Logger LOG = LoggerFactory.getLogger(MixedRowLoad.class);

  /** A row then receives calls for several seconds, so its history spans a failover. */
  private static final int ACTIVE_ROW_COUNT = 128;

  private static final int MAX_PENDING_CALLS = 5_000;
  private static final int FINAL_READ_CONCURRENCY = 64;
  private static final double READ_PROBABILITY = 0.25;

  private final String table;
  private final HistoryRecorder recorder;
  private final Choices choices;
  private final MixedRowHistory history;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicLong successCount = new AtomicLong();

  MixedRowLoad(String table, long seed, HistoryRecorder recorder) {
    this.table = table;
    this.recorder = recorder;
    choices = new Choices(new Random(seed));
    history =
        new MixedRowHistory(
            table,
            choices,
            System::nanoTime,
            System::currentTimeMillis,
            ACTIVE_ROW_COUNT,
            recorder);
  }

  /** Issues a get or any mutation; with {@code isBlind}, only a put or a delete. */
  void issueRequest(RowshardClient client, boolean isBlind) {
    if (pendingCount.get() >= MAX_PENDING_CALLS) {
      return;
    }
    CompletableFuture<?> unused =
        observeCall(
            !isBlind && choices.isChosen(READ_PROBABILITY)
                ? history.issueRead(key -> readRow(client, key))
                : history.issueWrite(client, isBlind, client::write));
  }

  /** Waits for every outcome, and then reads and checks every row. */
  void verifyRows(RowshardClient client) {
    Waits.waitUntil("every call on " + table + " has an outcome", () -> pendingCount.get() == 0);
    int rowCount = history.listUnverifiedRowKeys().size();
    Waits.waitUntil(
        "every row of " + table + " is read",
        () ->
            Lists.partition(history.listUnverifiedRowKeys(), FINAL_READ_CONCURRENCY).stream()
                .allMatch(keys -> tryVerifyRows(client, keys)));
    LOG.info("Checked table={}: row_count={} success_count={}", table, rowCount, successCount);
  }

  private boolean tryVerifyRows(RowshardClient client, List<byte[]> keys) {
    List<CompletableFuture<Boolean>> reads =
        keys.stream()
            .map(key -> observeCall(history.recordLastRead(key, rowKey -> readRow(client, rowKey))))
            .toList();
    for (int index = 0; index < keys.size(); index++) {
      if (reads.get(index).join()) {
        history.verifyRow(keys.get(index));
      }
    }
    return reads.stream().allMatch(CompletableFuture::join);
  }

  private CompletableFuture<Row> readRow(RowshardClient client, byte[] key) {
    return client
        .getAsync(table, key)
        .thenApply(row -> row.orElseGet(() -> new Row(key, new byte[0][], new byte[0][])));
  }

  /** Completes with whether {@code call} succeeded. An undocumented failure is a violation. */
  private CompletableFuture<Boolean> observeCall(CompletableFuture<?> call) {
    pendingCount.incrementAndGet();
    return call.handle(
        (result, wrapper) -> {
          if (wrapper == null) {
            successCount.incrementAndGet();
          } else if (!(wrapper.getCause() instanceof RowshardException failure)
              || failure.getCode() == ErrorCode.INTERNAL) {
            recorder.recordViolation(
                new Violation(
                    Violation.Kind.INVALID_OUTCOME,
                    "a call on table %s failed with %s".formatted(table, wrapper)));
          }
          pendingCount.decrementAndGet();
          return wrapper == null;
        });
  }
}
