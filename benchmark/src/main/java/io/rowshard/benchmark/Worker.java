package io.rowshard.benchmark;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.load.LoadGenerator;
import io.rowshard.benchmark.load.ProgressListener;
import io.rowshard.benchmark.load.RunClock;
import io.rowshard.benchmark.load.ServerMonitor;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.report.RunResult;
import io.rowshard.benchmark.report.ServerUsage;
import io.rowshard.benchmark.verify.Findings;
import io.rowshard.benchmark.verify.History;
import io.rowshard.benchmark.verify.RunRegistry;
import io.rowshard.benchmark.verify.Verifier;
import io.rowshard.benchmark.verify.Verifiers;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of a run: connect, load, publish the history, verify. The process with client
 * 0 also measures the servers.
 */
final class Worker {
  /**
   * The input of a worker.
   *
   * @param startEpochMillis null to start as soon as all clients of the run are connected
   * @param waitTimeoutSeconds bounds each wait for the other processes or for the cluster
   */
  record Task(
      Workload workload,
      Slice clientSlice,
      @Nullable Long startEpochMillis,
      int waitTimeoutSeconds) {}

  private final Task task;
  private final Workload workload;
  private final Backend backend;
  private final ProgressListener listener;
  private final BackendClient controlClient;
  private final RunRegistry registry;
  private final Verifiers verifiers;

  Worker(Task task, Backend backend, ProgressListener listener) {
    this.task = task;
    this.backend = backend;
    this.listener = listener;
    workload = task.workload();
    controlClient = backend.connect(ClientSettings.CONTROL);
    Duration waitTimeout = Duration.ofSeconds(task.waitTimeoutSeconds());
    registry =
        new RunRegistry(controlClient, workload.tables().prefix(), workload.runId(), waitTimeout);
    verifiers =
        Verifiers.create(workload, task.clientSlice(), controlClient, new Findings(), waitTimeout);
  }

  RunResult run() {
    boolean leader = task.clientSlice().start() == 0;
    if (leader) {
      registry.publishWorkload(workload);
    }
    LoadGenerator generator =
        new LoadGenerator(workload, task.clientSlice(), backend, verifiers, listener);
    listener.onStatus("connecting clients");
    generator.connectClients();
    SmallBufferLoad smallBuffers =
        SmallBufferLoad.connect(task, backend, controlClient, verifiers.findings(), listener);
    long startEpochMillis = awaitStartEpochMillis();
    listener.onStatus("load starts at " + Instant.ofEpochMilli(startEpochMillis));

    RunClock clock = RunClock.startingAt(startEpochMillis);
    ServerMonitor monitor = leader ? new ServerMonitor(workload, backend, clock, listener) : null;
    if (monitor != null) {
      monitor.start();
    }
    verifiers.delayedPuts().start();
    CompletableFuture<Measurements> smallBufferRun =
        smallBuffers == null
            ? CompletableFuture.completedFuture(new Measurements())
            : smallBuffers.start(clock);
    Measurements measurements = generator.run(clock);
    Measurements smallBufferMeasurements = smallBufferRun.join();

    // A later failure must not discard the measurements.
    History history = exchangeHistories();
    ServerUsage usage = finishMeasurement(monitor);
    listener.onStatus("verifying");
    verifiers.delayedPuts().finish();
    if (smallBuffers != null) {
      smallBuffers.finishVerification();
    }
    Workload.VerifyMode mode = workload.checks().mode();
    if (history != null && mode != Workload.VerifyMode.NONE) {
      new Verifier(workload, controlClient, history, verifiers.findings())
          .verifyShare(task.clientSlice(), mode == Workload.VerifyMode.ALL);
    }
    return new RunResult(
        backend.getName(),
        workload,
        startEpochMillis,
        List.of(task.clientSlice()),
        /* processP99Millis= */ List.of(),
        measurements,
        smallBufferMeasurements,
        usage,
        verifiers.findings().toVerification());
  }

  private long awaitStartEpochMillis() {
    Workload published = registry.awaitWorkload();
    checkState(
        published.equals(workload),
        "the parts of a run need equal options: part 0 has %s, but this part has %s",
        published,
        workload);
    Long startEpochMillis = task.startEpochMillis();
    return startEpochMillis != null
        ? startEpochMillis
        : registry.awaitStartEpochMillis(task.clientSlice(), workload.traffic().clientCount());
  }

  private @Nullable History exchangeHistories() {
    try {
      registry.publishHistory(task.clientSlice(), verifiers.history());
      return registry.awaitHistory(workload.traffic().clientCount());
    } catch (IllegalStateException e) {
      verifiers.findings().reportIncomplete("the tables were not scanned: " + e.getMessage());
      return null;
    }
  }

  /** Returns after the final flush, so that verification is not counted as server CPU. */
  private @Nullable ServerUsage finishMeasurement(@Nullable ServerMonitor monitor) {
    listener.onStatus("flushing tables");
    ServerUsage usage = monitor == null ? null : monitor.finish(verifiers.findings());
    try {
      if (monitor != null) {
        registry.publishMeasurementEnd();
      } else {
        registry.awaitMeasurementEnd();
      }
    } catch (IllegalStateException e) {
      listener.onStatus(e.toString());
    }
    return usage;
  }
}
