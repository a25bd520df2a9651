package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.client.FlushException;
import io.rowshard.client.RowWriter;
import io.rowshard.client.WriteResult;
import io.rowshard.runtime.FutureWaits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.Mutation;

/**
 * An HBase mutator on the connection's buffered client, which sends rows in the background. As in
 * HBase, failures reach the listener during a later {@code mutate}, {@code flush} or {@code close}.
 * Thread-safe.
 */
final class RowshardBufferedMutator implements BufferedMutator {
  private static final String FLUSH_TIMEOUT_KEY =
      "hbase.client.write.buffer.periodicflush.timeout.ms";

  private final TableContext context;
  private final int lingerMillis;
  private final Consumer<RowshardBufferedMutator> closeListener;
  private final MutatorFailures failures;
  private final JobWrites jobWrites;

  /** Never closed, because a retry or a concurrent {@code mutate} may follow {@link #close}. */
  private final RowWriter writer;

  /** Each completes after its write's failure, if any, is in {@link #failures}. */
  private final Set<CompletableFuture<?>> pendingWrites = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  RowshardBufferedMutator(
      BufferedMutatorParams parameters,
      TableContext context,
      int lingerMillis,
      Consumer<RowshardBufferedMutator> closeListener) {
    this.context = context.withMaxCellBytes(parameters.getMaxKeyValueSize());
    this.lingerMillis = lingerMillis;
    this.closeListener = closeListener;
    failures = new MutatorFailures(parameters.getListener());
    writer = context.session().client().createWriter();
    jobWrites = JobWrites.createForJob(getConfiguration());
    Unsupported.rejectIf(
        parameters.getOperationTimeout() > 0
            && parameters.getOperationTimeout() < context.timeoutMillis(),
        "a timeout for one mutator that is shorter than the connection's");
    long flushTimeoutMillis = parameters.getWriteBufferPeriodicFlushTimeoutMs();
    setWriteBufferPeriodicFlush(
        flushTimeoutMillis >= 0
            ? flushTimeoutMillis
            : getConfiguration().getLong(FLUSH_TIMEOUT_KEY, 0),
        0);
  }

  @Override
  public TableName getName() {
    return context.name();
  }

  @Override
  public Configuration getConfiguration() {
    return context.configuration();
  }

  @Override
  public void mutate(Mutation mutation) throws IOException {
    mutate(List.of(mutation));
  }

  @Override
  public void mutate(List<? extends Mutation> mutations) throws IOException {
    checkState(!closed, "the mutator of table=%s is closed", getName());
    throwFlinkFailure();
    TableCall call = context.startCall();
    // An unsupported mutation throws before any mutation is buffered.
    var prepared = mutations.stream().map(mutation -> prepareWrite(mutation, call)).toList();
    prepared.forEach(Runnable::run);
    if (closed) {
      flush(); // A concurrent close may have missed these writes.
    } else {
      failures.reportFailures(this);
    }
  }

  @Override
  public void flush() throws IOException {
    flushAndReport();
    throwFlinkFailure();
  }

  /**
   * Throws if Flink's sink was ever given a failure. After a flush of its timer returns normally,
   * the sink completes checkpoints without testing the failure that its listener has recorded.
   */
  private void throwFlinkFailure() throws IOException {
    IOException report = failures.getFirstFlinkReport();
    if (report != null) {
      throw new DoNotRetryIOException(
          "an earlier row of table=%s has failed: %s".formatted(getName(), report.getMessage()),
          report);
    }
  }

  private void flushAndReport() throws IOException {
    CompletableFuture<?>[] earlierWrites = pendingWrites.toArray(CompletableFuture<?>[]::new);
    endLinger();
    Failures.await(CompletableFuture.allOf(earlierWrites));
    failures.reportFailures(this);
  }

  /** Flushes on every call, because an interrupted call has reported nothing. */
  @Override
  public void close() throws IOException {
    closed = true;
    try {
      flushAndReport(); // An IOException would suppress that of throwIgnoredFailure.
    } finally {
      if (!Thread.currentThread().isInterrupted() && failures.getFirstFlinkReport() == null) {
        closeListener.accept(this);
      }
    }
  }

  /**
   * Throws if Flink's sink was given a failure. Its listener only records one, and when it closes
   * its connection, it ignores both that record and any {@link IOException}, so a job would succeed
   * without its last rows.
   */
  void throwIgnoredFailure() {
    IOException report = failures.getFirstFlinkReport();
    if (report != null) {
      closeListener.accept(this);
      throw new UncheckedIOException(report);
    }
  }

  /** Rows are always sent within the linger, which satisfies any longer timeout. */
  @Override
  public void setWriteBufferPeriodicFlush(long timeoutMillis, long timerTickMillis) {
    Unsupported.rejectIf(
        timeoutMillis > 0 && timeoutMillis < lingerMillis,
        "a flush timeout of "
            + timeoutMillis
            + " ms with "
            + RowshardConnection.LINGER_KEY
            + "="
            + lingerMillis);
  }

  @Override
  public long getWriteBufferPeriodicFlushTimeoutMs() {
    return lingerMillis;
  }

  /** Validates {@code mutation}, and returns a task that buffers it or records its failure. */
  private Runnable prepareWrite(Mutation mutation, TableCall call) {
    try {
      List<List<Mutation>> parts = jobWrites.splitMutation(mutation);
      if (parts.isEmpty()) {
        return () -> {};
      }
      List<io.rowshard.client.Mutation> converted = new ArrayList<>(parts.size());
      for (List<Mutation> steps : parts) {
        converted.add(Mutations.convert(steps, /* needsResult= */ false, call));
      }
      return () -> {
        var writes = converted.stream().map(part -> startWrite(part, call)).toList();
        trackWrite(mutation, Failures.combineParts(writes));
      };
    } catch (IOException e) {
      return () -> failures.addFailure(mutation, e, Thread.currentThread());
    }
  }

  /** Blocks until the row is writable, because a delayed write would bypass the buffer's limit. */
  private CompletableFuture<Optional<WriteResult>> startWrite(
      io.rowshard.client.Mutation mutation, TableCall call) {
    RowSequencer sequencer = context.session().sequencer();
    CompletableFuture<Void> writable = sequencer.whenRowWritable(mutation);
    if (!writable.isDone()) {
      endLinger();
      FutureWaits.join(writable);
    }
    var write = new ExpiringWrite(mutation, call.estimateMaxCutoffMillis());
    return sequencer.startWrite(
        mutation,
        write.getMode(),
        RowSequencer.NO_PREREQUISITE,
        () ->
            write.sendMutation(
                attempt -> bufferAttempt(attempt, /* isRetry= */ !attempt.equals(mutation))));
  }

  private CompletableFuture<WriteResult> bufferAttempt(
      io.rowshard.client.Mutation attempt, boolean isRetry) {
    CompletableFuture<WriteResult> result = writer.write(attempt);
    if (isRetry) {
      endLinger(); // A flush may already be waiting for it.
    }
    return result;
  }

  /** Also releases the failures that the writer retains, since each write's future reports them. */
  private void endLinger() {
    var unused =
        writer
            .flushAsync()
            .whenComplete(
                (value, failure) -> {
                  if (failure instanceof FlushException report) {
                    writer.dismissFailures(report);
                  }
                });
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
  private void trackWrite(Mutation mutation, CompletableFuture<?> write) {
    Thread writingThread = Thread.currentThread();
    CompletableFuture<?> recorded =
        write.exceptionally(
            failure -> {
              failures.addFailure(mutation, failure, writingThread);
              return null;
            });
    pendingWrites.add(recorded);
    var unused = recorded.thenRun(() -> pendingWrites.remove(recorded));
  }
}
