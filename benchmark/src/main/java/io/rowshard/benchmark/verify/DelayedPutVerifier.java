package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads puts back during the load: late enough to follow a failover, and early enough to precede
 * their expiry. Thread-safe.
 *
 * <p>Each group of ranges has its own queue. The sample of group 0 is spread over all servers. The
 * puts of a watch belong to one server, so their rate is limited.
 */
public final class DelayedPutVerifier {
  private final List<ReadBackRates> ratesByGroup = new ArrayList<>();
  private final List<ReadBackQueue> queuesByGroup;

  DelayedPutVerifier(
      Workload workload,
      Slice clientSlice,
      BackendClient client,
      AnswerChecker checker,
      Findings findings,
      Duration retryTimeout) {
    ratesByGroup.add(ReadBackRates.UNLIMITED);
    workload
        .checks()
        .watches()
        .forEach(watch -> ratesByGroup.add(ReadBackRates.compute(workload, watch, clientSlice)));
    PutReader reader =
        new PutReader(
            client,
            workload.tables().getName(WriteKind.PUT),
            new Writes(workload),
            checker,
            findings);
    int delaySeconds = workload.checks().delaySeconds();
    queuesByGroup =
        ratesByGroup.stream()
            .map(rates -> new ReadBackQueue(reader, delaySeconds, rates.duringLoad(), retryTimeout))
            .toList();
  }

  public void start() {
    queuesByGroup.forEach(ReadBackQueue::start);
  }

  public void enqueue(int group, CompletedPut put) {
    queuesByGroup.get(group).enqueue(put);
  }

  /** Verifies the remaining puts without their delay. */
  public void finish() {
    for (int group = 0; group < queuesByGroup.size(); group++) {
      queuesByGroup.get(group).startFinishing(ratesByGroup.get(group).afterLoad());
    }
    queuesByGroup.forEach(ReadBackQueue::awaitTermination);
  }

  private record PutReader(
      BackendClient client, String table, Writes writes, AnswerChecker checker, Findings findings)
      implements ReadBackQueue.Reader {
    @Override
    public CompletableFuture<?> checkPut(CompletedPut put) {
      return client
          .get(table, writes.getKey(WriteKind.PUT, put.writeId()))
          .thenAccept(row -> checkRow(put, row));
    }

    @Override
    public boolean mayHaveExpired(CompletedPut put) {
      return checker.mayHaveExpired(put);
    }

    @Override
    public void reportIncomplete(CompletedPut put, String reason) {
      findings.reportIncomplete(
          "put " + Writes.formatWriteId(put.writeId()) + " was not read back: " + reason);
    }

    private void checkRow(CompletedPut put, Optional<BackendClient.StoredRow> row) {
      boolean isConclusive =
          switch (put.outcome()) {
            case SAVED -> checker.checkSavedPut(put, row);
            case NOT_APPLIED -> row.isPresent() || !checker.mayHaveExpired(put);
            case UNKNOWN -> true;
          };
      if (!isConclusive) {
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
  }
}
