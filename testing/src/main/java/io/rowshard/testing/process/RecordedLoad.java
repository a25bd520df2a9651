package io.rowshard.testing.process;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import io.rowshard.client.ClientConfig;
import io.rowshard.testing.history.CheckReport;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Violation;
import io.rowshard.testing.history.Workload;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload on several clients, each with a thread of its own, and records the history.
 *
 * <p>The clients take their settings from the profiles in turn, and the first makes the final
 * reads. One more client is closed and replaced every few seconds with writes in flight, and
 * another sends only puts and deletes.
 */
final class RecordedLoad implements AutoCloseable {
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(3);
  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MIN_PAUSE = Duration.ofMillis(100);

  /** With {@code abortsRequests}, a restart fails the client's pending requests. */
  record Profile(
      Duration linger, Duration deliveryTimeout, long bufferBytes, boolean abortsRequests) {
    Profile(Duration linger, Duration deliveryTimeout, long bufferBytes) {
      this(linger, deliveryTimeout, bufferBytes, /* abortsRequests= */ true);
    }
  }

  /** One fault produces retries in some of these clients and {@code UNKNOWN} outcomes in others. */
  static final ImmutableList<Profile> MIXED_TIMEOUTS =
      ImmutableList.of(
          new Profile(Duration.ZERO, Duration.ofSeconds(30), 32 << 20),
          new Profile(Duration.ofMillis(2), Duration.ofMillis(700), 32 << 20),
          new Profile(Duration.ofMillis(200), Duration.ofSeconds(30), 32 << 20),
          new Profile(Duration.ofMillis(20), Duration.ofSeconds(3), 256 << 10));

  /** Clients whose writes a planned change must not fail. */
  static final ImmutableList<Profile> DEFAULT_TIMEOUTS =
      MIXED_TIMEOUTS.stream()
          .map(
              profile ->
                  new Profile(
                      profile.linger(),
                      Duration.ofSeconds(30),
                      32 << 20,
                      /* abortsRequests= */ false))
          .collect(toImmutableList());

  private final Supplier<ClientConfig.Builder> configFactory;
  private final List<Profile> profiles;
  private final Workload workload;
  private final MixedRowLoad mixedRows;

  /** Null without streams, so that this class also links against releases that lack them. */
  private final @Nullable StreamLoad streams;

  private final HistoryRecorder recorder = new HistoryRecorder(System::nanoTime);
  private final List<LoadClient> clients = new ArrayList<>();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean running = true;

  /**
   * Starts {@code clientCount} lasting clients that, with the restarted one, share {@code
   * requestsPerSecond}. The {@link MixedRowLoad} on {@code mixedTable} is additional. The change
   * streams of {@code streamedTables} are checked too.
   */
  RecordedLoad(
      Supplier<ClientConfig.Builder> configFactory,
      List<Profile> profiles,
      WorkloadConfig workloadConfig,
      String mixedTable,
      List<String> streamedTables,
      long seed,
      int clientCount,
      int requestsPerSecond) {
    this.configFactory = configFactory;
    this.profiles = profiles;
    workload = new Workload(workloadConfig, seed);
    mixedRows = new MixedRowLoad(mixedTable, seed, recorder);

    streams =
        streamedTables.isEmpty()
            ? null
            : new StreamLoad(configFactory.get().build(), streamedTables, recorder, seed);
    double clientRate = (double) requestsPerSecond / (clientCount + 1);
    for (int i = 0; i < clientCount; i++) {
      LoadClient client = connectClient(i);
      clients.add(client);
      tasks.add(
          CompletableFuture.runAsync(
              () -> client.issueRequests(clientRate, () -> running), executor));
    }
    LoadClient blindWriter = connectClient(0);
    clients.add(blindWriter);
    double blindRate = (double) requestsPerSecond / LoadClient.REQUESTS_PER_MIXED_REQUEST / 2;
    tasks.add(
        CompletableFuture.runAsync(
            () -> blindWriter.issueBlindWrites(blindRate, () -> running), executor));
    tasks.add(CompletableFuture.runAsync(() -> runRestartingClient(clientRate), executor));
    executor.execute(this::recordPauses);
  }

  long getSavedWriteCount() {
    return recorder.getSavedWriteCount();
  }

  /** Checks the history so far, and allows writes to be pending. */
  CheckReport checkPartialHistory() {
    CheckReport report = recorder.checkHistory();
    List<Violation> violations =
        report.violations().stream()
            .filter(violation -> violation.kind() != Violation.Kind.MISSING_OUTCOME)
            .toList();
    return new CheckReport(violations, report.statistics());
  }

  /**
   * Stops the load, resolves every write, reads every row and checks the history.
   *
   * @throws AssertionError if the cluster does not become available
   */
  CheckReport finishAndCheck() {
    running = false;
    tasks.forEach(CompletableFuture::join);
    clients.forEach(LoadClient::waitUntilWritesResolve);
    clients.get(0).readAllRows();
    if (streams != null) {
      streams.verifyStreams(workload.getConfig());
    }
    return recorder.checkHistory();
  }

  @Override
  public void close() {
    running = false;
    executor.shutdown();
    clients.forEach(LoadClient::close);
    if (streams != null) {
      streams.close();
    }
  }

  /** Records when this process does not run, as in a garbage collection or without a free core. */
  private void recordPauses() {
    long previousNanos = System.nanoTime();
    while (!executor.isShutdown()) {
      Waits.sleep(PAUSE_POLL_INTERVAL);
      long nowNanos = System.nanoTime();
      if (nowNanos - previousNanos > MIN_PAUSE.toNanos()) {
        recorder.recordPastPause(Duration.ofNanos(nowNanos - previousNanos));
      }
      previousNanos = nowNanos;
    }
  }

  private void runRestartingClient(double requestsPerSecond) {
    for (int restartCount = 0; running; restartCount++) {
      long endNanos = System.nanoTime() + RESTART_INTERVAL.toNanos();
      try (LoadClient client = connectClient(restartCount)) {
        client.issueRequests(requestsPerSecond, () -> running && System.nanoTime() - endNanos < 0);
        if (!getProfile(restartCount).abortsRequests()) {
          client.waitUntilWritesResolve();
        }
      }
    }
  }

  private Profile getProfile(int index) {
    return profiles.get(index % profiles.size());
  }

  private LoadClient connectClient(int index) {
    Profile profile = getProfile(index);
    ClientConfig config =
        configFactory
            .get()
            .linger(profile.linger())
            .deliveryTimeout(profile.deliveryTimeout())
            .bufferBytes(profile.bufferBytes())
            .build();
    return new LoadClient(config, workload, recorder, mixedRows);
  }
}
