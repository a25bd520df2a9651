package io.rowshard.hbase;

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
 * otherwise return normally. Thread-safe.
 */
final class MutatorFailures {
  private record Failure(Mutation mutation, IOException cause, Thread writer) {}

  private static final String FLINK_SINK_PACKAGE = "org.apache.flink.connector.hbase.sink";

  private final BufferedMutator.ExceptionListener listener;
  private final BlockingQueue<Failure> unreported = new LinkedBlockingQueue<>();

  // Guarded by this. The keys are weak, so a thread's entry ends with the thread.
  private final Map<Thread, BatchFailures> thrownToOthersByWriter = new WeakHashMap<>();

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
    BatchFailures thrownToOthers = thrownToOthersByWriter.remove(Thread.currentThread());
    if (thrownToOthers != null) {
      throw thrownToOthers.toException();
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
      for (Failure failure : failures) {
        if (!failure.writer().equals(Thread.currentThread())) {
          thrownToOthersByWriter
              .computeIfAbsent(failure.writer(), writer -> new BatchFailures())
              .add(failure.mutation(), createRepeatedCause(failure.cause()));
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
