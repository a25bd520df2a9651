package io.rowshard.benchmark.verify;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Reads puts back during the load, a fixed delay after their outcomes: late enough to follow a
 * failover, and early enough to precede their expiry. Thread-safe.
 */
public final class DelayedPutVerifier {
  private static final int MAX_QUEUED_PUTS = 2_000_000;
  private static final int MAX_CONCURRENT_GETS = 512;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Workload workload;
  private final BackendClient client;
  private final AnswerChecker checker;
  private final Findings findings;
  private final Writes writes;
  private final BlockingQueue<CompletedPut> queue = new LinkedBlockingQueue<>(MAX_QUEUED_PUTS);
  private final Semaphore getPermits = new Semaphore(MAX_CONCURRENT_GETS);
  private final Thread thread = new Thread(this::verifyQueue, "bench-put-verifier");
  private volatile boolean finishing;

  public DelayedPutVerifier(
      Workload workload, BackendClient client, AnswerChecker checker, Findings findings) {
    this.workload = workload;
    this.client = client;
    this.checker = checker;
    this.findings = findings;
    writes = new Writes(workload);
  }

  public void start() {
    thread.setDaemon(true);
    thread.start();
  }

  public void enqueue(CompletedPut put) {
    if (!queue.offer(put)) {
      reportIncomplete(
          put, "the queue holds " + MAX_QUEUED_PUTS + " puts; lower --sample-fraction");
    }
  }

  /** Verifies the remaining puts without their delay. */
  public void finish() {
    finishing = true;
    Uninterruptibles.joinUninterruptibly(thread);
    getPermits.acquireUninterruptibly(MAX_CONCURRENT_GETS);
    if (!queue.isEmpty()) {
      findings.reportIncomplete(queue.size() + " sampled puts were not read back");
    }
  }

  private void verifyQueue() {
    long delayNanos = SECONDS.toNanos(workload.checks().delaySeconds());
    while (!finishing || !queue.isEmpty()) {
      CompletedPut put = queue.peek();
      if (put != null && (finishing || System.nanoTime() - put.completedNanos() >= delayNanos)) {
        verifyPut(queue.remove());
      } else {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  private void verifyPut(CompletedPut put) {
    getPermits.acquireUninterruptibly();
    var unused =
        client
            .get(
                workload.tables().getName(WriteKind.PUT),
                writes.getKey(WriteKind.PUT, put.writeId()))
            .thenAccept(row -> checkRow(put, row))
            .whenComplete(
                (ignored, failure) -> {
                  if (failure != null) {
                    reportIncomplete(put, failure.toString());
                  }
                  getPermits.release();
                });
  }

  private void checkRow(CompletedPut put, Optional<BackendClient.StoredRow> row) {
    if (put.outcome() == Outcome.SAVED && !checker.checkSavedPut(put, row)) {
      reportIncomplete(put, "it may have expired; raise --time-to-live or lower --verify-delay");
      return;
    }
    if (put.outcome() == Outcome.NOT_APPLIED && row.isPresent()) {
      findings.reportWrong(
          "put " + Writes.formatWriteId(put.writeId()) + " is stored but was not applied");
    }
    if (put.outcome() == Outcome.UNKNOWN) {
      findings.unknownCount.increment();
      row.ifPresent(stored -> checker.checkCells(put.writeId(), stored));
    }
    findings.putCount.increment();
  }

  private void reportIncomplete(CompletedPut put, String reason) {
    findings.reportIncomplete(
        "put " + Writes.formatWriteId(put.writeId()) + " was not read back: " + reason);
  }
}
