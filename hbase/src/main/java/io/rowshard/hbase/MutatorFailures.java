package io.rowshard.hbase;

import io.rowshard.runtime.TaskNesting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.jspecify.annotations.Nullable;

/**
 * Gives each failure of one mutator to its listener, once. If the listener throws, as the default
 * one does, the failure is also thrown to the thread that wrote the row, whose flush would
 * otherwise return normally. A task that ran inside a wait of that thread counts as another thread.
 * Thread-safe.
 */
final class MutatorFailures {
  private record Failure(Mutation mutation, IOException cause, Thread writer) {}

  /** Its writer gets this failure in a call that is nested in fewer than {@code depth} tasks. */
  private record ThrownFailure(Mutation mutation, IOException cause, int depth) {}

  private static final String FLINK_SINK_PACKAGE = "org.apache.flink.connector.hbase.sink";

  private final BufferedMutator.ExceptionListener listener;
  private final BlockingQueue<Failure> unreported = new LinkedBlockingQueue<>();

  // Guarded by this. The keys are weak, so a thread's entry ends with the thread.
  private final Map<Thread, List<ThrownFailure>> thrownToOthersByWriter = new WeakHashMap<>();

  private volatile @Nullable IOException firstFlinkReport;

  MutatorFailures(BufferedMutator.ExceptionListener listener) {
    this.listener = listener;
  }

  void addFailure(Mutation mutation, Throwable cause, Thread writer) {
    unreported.add(new Failure(mutation, Failures.toIoException(cause), writer));
  }

  /** Holds the lock during the listener, so that no flush returns before an earlier report ends. */
  synchronized void reportFailures(BufferedMutator mutator)
      throws RetriesExhaustedWithDetailsException {
    if (!unreported.isEmpty()) {
      notifyListener(mutator);
    }
    List<ThrownFailure> thrownToOthers = thrownToOthersByWriter.get(Thread.currentThread());
    if (thrownToOthers == null) {
      return;
    }
    int depth = TaskNesting.countNestedTasks();
    BatchFailures report = new BatchFailures();
    for (int i = 0; i < thrownToOthers.size(); i++) {
      ThrownFailure failure = thrownToOthers.get(i);
      if (depth < failure.depth()) {
        report.add(failure.mutation(), failure.cause());
        thrownToOthers.set(i, new ThrownFailure(failure.mutation(), failure.cause(), depth));
      }
    }
    if (depth == 0) {
      thrownToOthersByWriter.remove(Thread.currentThread());
    }
    if (!report.isEmpty()) {
      throw report.toException();
    }
  }

  /** Returns the first report to the listener if that is Flink's sink, and otherwise null. */
  @Nullable IOException getFirstFlinkReport() {
    return firstFlinkReport;
  }

  private void notifyListener(BufferedMutator mutator) throws RetriesExhaustedWithDetailsException {
    List<Failure> failures = new ArrayList<>();
    unreported.drainTo(failures);
    BatchFailures report = new BatchFailures();
    failures.forEach(failure -> report.add(failure.mutation(), failure.cause()));
    if (firstFlinkReport == null
        && listener.getClass().getPackageName().equals(FLINK_SINK_PACKAGE)) {
      firstFlinkReport = report.toException();
    }
    try {
      listener.onException(report.toException(), mutator);
    } catch (RetriesExhaustedWithDetailsException | RuntimeException e) {
      int ownDepth = TaskNesting.countNestedTasks();
      for (Failure failure : failures) {
        int depth = failure.writer().equals(Thread.currentThread()) ? ownDepth : Integer.MAX_VALUE;
        if (depth > 0) {
          thrownToOthersByWriter
              .computeIfAbsent(failure.writer(), writer -> new ArrayList<>())
              .add(
                  new ThrownFailure(
                      failure.mutation(), createRepeatedCause(failure.cause()), depth));
        }
      }
      throw e;
    }
  }

  /** The thread that got the first report may retry the row, so its writer must not. */
  private static IOException createRepeatedCause(IOException cause) {
    return cause instanceof DoNotRetryIOException
        ? cause
        : new DoNotRetryIOException(
            "this failure was already reported to thread=%s, which may retry it: %s"
                .formatted(Thread.currentThread().getName(), cause.getMessage()),
            cause);
  }
}
