package io.rowshard.benchmark;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.load.LoadGenerator;
import io.rowshard.benchmark.load.ProgressListener;
import io.rowshard.benchmark.load.RunClock;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.report.WriteStatistics;
import io.rowshard.benchmark.verify.Findings;
import io.rowshard.benchmark.verify.Verifiers;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Threads;
import io.rowshard.benchmark.workload.Workload;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of the additional clients whose buffers a slow server can fill.
 *
 * <p>With uniform keys, one of 300 servers would have to be a minute late before it held as many of
 * a client's rows as the healthy servers do. So during a watch these clients send half of their
 * rows to the watched server. They write only puts, under a run ID of their own, and so take no
 * part in the checks that follow the load.
 */
final class SmallBufferLoad {
  private static final double ROWS_PER_SECOND_PER_CLIENT = 500;
  private static final double WATCHED_FRACTION = 0.5;

  private final Verifiers verifiers;
  private final LoadGenerator generator;

  private SmallBufferLoad(Verifiers verifiers, LoadGenerator generator) {
    this.verifiers = verifiers;
    this.generator = generator;
  }

  /** Connects the clients of the process that runs {@code task}; returns null if it has none. */
  static @Nullable SmallBufferLoad connect(
      Worker.Task task,
      Backend backend,
      BackendClient controlClient,
      Findings findings,
      ProgressListener listener) {
    Workload.SmallBuffers settings = task.workload().smallBuffers();
    if (settings == null) {
      return null;
    }
    int mainClientCount = task.workload().traffic().clientCount();
    Slice clients =
        new Slice(
            task.clientSlice().start() * settings.clientCount() / mainClientCount,
            task.clientSlice().end() * settings.clientCount() / mainClientCount);
    if (clients.getLength() == 0) {
      return null;
    }
    Workload workload = deriveWorkload(task.workload(), settings);
    Verifiers verifiers =
        Verifiers.create(
            workload,
            clients,
            controlClient,
            findings,
            Duration.ofSeconds(task.waitTimeoutSeconds()));
    LoadGenerator generator =
        new LoadGenerator(workload, clients, backend, verifiers, new StatusOnly(listener));
    generator.connectClients();
    return new SmallBufferLoad(verifiers, generator);
  }

  CompletableFuture<Measurements> start(RunClock clock) {
    verifiers.delayedPuts().start();
    ExecutorService thread = Threads.createPool("small-buffers", 1, 1);
    try {
      return CompletableFuture.supplyAsync(() -> generator.run(clock), thread);
    } finally {
      thread.shutdown();
    }
  }

  void finishVerification() {
    verifiers.delayedPuts().finish();
  }

  private static Workload deriveWorkload(Workload main, Workload.SmallBuffers settings) {
    Workload.Checks checks = main.checks();
    return new Workload(
        -main.runId(), // Users' run IDs are positive.
        ~main.seed(),
        main.shape(),
        main.tables(),
        Workload.Traffic.ofPuts(
            settings.clientCount(),
            settings.clientCount() * ROWS_PER_SECOND_PER_CLIENT,
            WATCHED_FRACTION),
        main.rows(),
        new ClientSettings(
            main.client().lingerMillis(),
            main.client().deliveryTimeoutSeconds(),
            settings.bufferBytes()),
        main.phases(),
        new Workload.Checks(
            checks.mode() == Workload.VerifyMode.ALL ? Workload.VerifyMode.SAMPLED : checks.mode(),
            checks.sampleFraction(),
            checks.delaySeconds(),
            checks.watches()),
        /* smallBuffers= */ null);
  }

  /** Keeps these clients out of the progress lines of the main load. */
  private record StatusOnly(ProgressListener delegate) implements ProgressListener {
    @Override
    public void onStatus(String message) {
      delegate.onStatus(message);
    }

    @Override
    public void onSecond(int second, WriteStatistics writes) {}
  }
}
