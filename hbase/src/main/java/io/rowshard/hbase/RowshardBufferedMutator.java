package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;

/**
 * An HBase mutator on the connection's buffered client, which sends rows in the background. As in
 * HBase, failures reach the listener during a later {@code mutate}, {@code flush} or {@code close}.
 * Thread-safe.
 */
final class RowshardBufferedMutator implements BufferedMutator {
  private record Failure(Mutation mutation, IOException cause) {}

  private final BufferedMutatorParams parameters;
  private final Configuration configuration;
  private final RowshardClient client;
  private final int lingerMillis;
  private final Schemas schemas;

  /** Each completes after its write's failure, if any, is in {@link #unreportedFailures}. */
  private final Set<CompletableFuture<?>> pendingWrites = ConcurrentHashMap.newKeySet();

  private final Queue<Failure> unreportedFailures = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  RowshardBufferedMutator(
      BufferedMutatorParams parameters,
      Configuration configuration,
      RowshardClient client,
      int lingerMillis,
      Schemas schemas) {
    this.parameters = parameters;
    this.configuration = configuration;
    this.client = client;
    this.lingerMillis = lingerMillis;
    this.schemas = schemas;
    Unsupported.rejectIf(
        parameters.getOperationTimeout() > 0 || parameters.getRpcTimeout() > 0,
        "a timeout for one mutator");
    Unsupported.rejectIf(parameters.getMaxKeyValueSize() > 0, "a cell size limit for one mutator");
    Unsupported.rejectIf(!parameters.getRequestAttributes().isEmpty(), "request attributes");
    setWriteBufferPeriodicFlush(parameters.getWriteBufferPeriodicFlushTimeoutMs(), 0);
  }

  @Override
  public TableName getName() {
    return parameters.getTableName();
  }

  @Override
  public Configuration getConfiguration() {
    return configuration;
  }

  @Override
  public void mutate(Mutation mutation) throws IOException {
    mutate(List.of(mutation));
  }

  @Override
  public void mutate(List<? extends Mutation> mutations) throws IOException {
    checkState(!closed, "the mutator of table=%s is closed", getName());
    for (Mutation mutation : mutations) {
      try {
        trackWrite(mutation, client.write(Mutations.convert(getName(), mutation, schemas)));
      } catch (IOException e) {
        unreportedFailures.add(new Failure(mutation, e));
      }
    }
    reportFailures();
  }

  @Override
  public void flush() throws IOException {
    CompletableFuture<?>[] earlierWrites = pendingWrites.toArray(CompletableFuture<?>[]::new);
    // This only ends the linger. Its result also covers other mutators' writes, so it is not used.
    var unused = client.flushAsync();
    Failures.await(CompletableFuture.allOf(earlierWrites));
    reportFailures();
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      flush();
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

  @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
  private void trackWrite(Mutation mutation, CompletableFuture<?> write) {
    CompletableFuture<?> recorded =
        write.exceptionally(
            failure -> {
              unreportedFailures.add(new Failure(mutation, Failures.toIoException(failure)));
              return null;
            });
    pendingWrites.add(recorded);
    var unused = recorded.thenRun(() -> pendingWrites.remove(recorded));
  }

  private void reportFailures() throws RetriesExhaustedWithDetailsException {
    BatchFailures failures = new BatchFailures();
    for (Failure failure = unreportedFailures.poll();
        failure != null;
        failure = unreportedFailures.poll()) {
      failures.add(failure.mutation(), failure.cause());
    }
    if (!failures.isEmpty()) {
      parameters.getListener().onException(failures.toException(), this);
    }
  }
}
