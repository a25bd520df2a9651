package io.rowshard.testing.process;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.rowshard.client.ChangeBatch;
import io.rowshard.client.ChangeCursor;
import io.rowshard.client.ChangeReader;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.testing.history.ChangeChecker;
import io.rowshard.testing.history.ChangeHistory;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consumes the change streams of a {@link RecordedLoad}'s tables with the public API, and checks
 * them with {@link ChangeChecker}. Each table has a group of two consumers from its start, and two
 * that join during the load. A consumer sometimes loses a batch, and restarts from its stored
 * cursor.
 */
final class StreamLoad implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StreamLoad.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration JOIN_DELAY = Duration.ofSeconds(2);
  private static final double RESTART_PROBABILITY = 0.02;

  private final RowshardClient client;
  private final HistoryRecorder recorder;
  private final Map<String, List<ChangeHistory>> historiesByTable = new LinkedHashMap<>();
  private final List<CompletableFuture<Void>> consumers = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean isFinishing;

  /** Enables the streams of {@code tables}, which must have no write yet. */
  StreamLoad(ClientConfig config, List<String> tables, HistoryRecorder recorder, long seed) {
    this.recorder = recorder;
    client = RowshardClient.connect(config);
    SplittableRandom random = new SplittableRandom(seed);
    for (String table : tables) {
      client.admin().enableChangeStream(table, Duration.ofHours(24));
      ChangeHistory history = addHistory(table, StartPosition.EARLIEST);
      for (ChangeCursor part :
          client.splitChangeCursor(createCursor(table, StartPosition.EARLIEST, history), 2)) {
        startConsumer(history, () -> part, random.split());
      }
      for (StartPosition start : List.of(StartPosition.LATEST, StartPosition.FULL_COPY)) {
        ChangeHistory lateHistory = addHistory(table, start);
        startConsumer(
            lateHistory,
            () -> {
              Waits.sleep(JOIN_DELAY);
              return createCursor(table, start, lateHistory);
            },
            random.split());
      }
    }
  }

  private ChangeHistory addHistory(String table, StartPosition start) {
    ChangeHistory history = new ChangeHistory(table, start, recorder, System::currentTimeMillis);
    historiesByTable.computeIfAbsent(table, unused -> new ArrayList<>()).add(history);
    return history;
  }

  private ChangeCursor createCursor(String table, StartPosition start, ChangeHistory history) {
    AtomicReference<ChangeCursor> cursor = new AtomicReference<>();
    long requestTick = history.takeRequestTick();
    Waits.retryUntilSuccess(
        "a cursor of " + table + " is created",
        () -> cursor.set(client.createChangeCursor(table, start)));
    history.recordStart(requestTick);
    return requireNonNull(cursor.get());
  }

  private void startConsumer(
      ChangeHistory history, Supplier<ChangeCursor> firstCursor, SplittableRandom random) {
    consumers.add(
        CompletableFuture.runAsync(
            () -> consumeChanges(history, firstCursor.get(), random), executor));
  }

  /** Ends once a reader that was opened after the load has caught up. */
  private void consumeChanges(
      ChangeHistory history, ChangeCursor firstCursor, SplittableRandom random) {
    byte[] storedCursor = firstCursor.toByteArray();
    while (true) {
      boolean isLastReader = isFinishing;
      try (ChangeReader reader =
          client.openChangeReader(ChangeCursor.fromByteArray(storedCursor))) {
        while (isLastReader == isFinishing) {
          ChangeBatch batch = reader.pollChanges(POLL_TIMEOUT);
          if (!isLastReader && random.nextDouble() < RESTART_PROBABILITY) {
            break;
          }
          storedCursor = batch.getCursor().toByteArray();
          history.addBatch(
              batch.getChanges(), Cursors.decodeCursor(storedCursor), batch.getWatermarkMillis());
          if (isLastReader && batch.getWatermarkMillis() != 0) {
            return;
          }
        }
      }
    }
  }

  /** Call this once no write can take effect any more. Violations go to the recorder. */
  void verifyStreams(WorkloadConfig workload) {
    isFinishing = true;
    Waits.waitUntil(
        "every consumer has caught up",
        () -> consumers.stream().allMatch(CompletableFuture::isDone));
    consumers.forEach(CompletableFuture::join);
    historiesByTable.forEach(
        (table, histories) -> {
          List<Row> rows = new ArrayList<>();
          Waits.retryUntilSuccess(
              table + " is scanned",
              () -> {
                rows.clear();
                try (RowScanner scanner = client.scan(table, new byte[0], new byte[0])) {
                  scanner.forEach(rows::add);
                }
              });
          new ChangeChecker(recorder, workload, table, rows).checkStreams(histories);
          LOG.info(
              "Checked the stream of table={}: change_counts={}",
              table,
              Lists.transform(histories, ChangeHistory::getChangeCount));
        });
  }

  @Override
  public void close() {
    executor.shutdown();
    client.close();
  }
}
