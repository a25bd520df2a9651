package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import java.time.Duration;

/** The verification state that one process updates during the load. */
public record Verifiers(
    History history, AnswerChecker answers, DelayedPutVerifier delayedPuts, Findings findings) {
  public static Verifiers create(
      Workload workload,
      Slice clientSlice,
      BackendClient controlClient,
      Findings findings,
      Duration retryTimeout) {
    AnswerChecker answers = new AnswerChecker(workload, findings);
    return new Verifiers(
        new History(clientSlice),
        answers,
        new DelayedPutVerifier(
            workload, clientSlice, controlClient, answers, findings, retryTimeout),
        findings);
  }
}
