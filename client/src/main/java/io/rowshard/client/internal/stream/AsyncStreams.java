package io.rowshard.client.internal.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.RowshardException;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.read.RowReader;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ReadChangesRequest.Mode;
import io.rowshard.protocol.proto.TableInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls on change streams, with futures that complete on the event loop. Thread-safe. */
public final class AsyncStreams {
  private static final Duration MAX_POLL_TIMEOUT = Duration.ofDays(365);

  private final ClientContext context;
  private final Supplier<Cluster> cluster;
  private final Supplier<RowReader> rows;
  private final Operations operations;

  public AsyncStreams(
      ClientContext context,
      Supplier<Cluster> cluster,
      Supplier<RowReader> rows,
      Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.rows = rows;
    this.operations = operations;
  }

  /** Returns the error for a {@code table} that is null or has no stream, and otherwise null. */
  static @Nullable RowshardException findStreamAbsence(String name, @Nullable TableInfo table) {
    if (table == null) {
      return new RowshardException(ErrorCode.TABLE_NOT_FOUND, "table=" + name + " does not exist");
    }
    return table.hasChangeStream()
        ? null
        : new RowshardException(
            ErrorCode.STREAM_NOT_ENABLED,
            "table=" + name + " has no change stream; see 'rowshard stream enable'");
  }

  /** Unless {@code start} is a full copy, this needs an answer from every range. */
  public CompletableFuture<ChangeCursorRecord> createCursor(String table, StartPosition start) {
    requireNonNull(table, "table");
    requireNonNull(start, "start");
    return runOperation(
        "createChangeCursor of table=" + table,
        operations.computeDeadlineNanos(),
        operation -> operation.refreshTables(() -> seekCursor(operation, table, start)));
  }

  private void seekCursor(
      Operation<ChangeCursorRecord> operation, String name, StartPosition start) {
    TableInfo table = cluster.get().cache().getTable(name);
    RowshardException absence = findStreamAbsence(name, table);
    if (absence != null) {
      operation.fail(absence.getCode(), String.valueOf(absence.getMessage()));
      return;
    }
    ChangeCursorRecord fullCopy = Cursors.createFullCopy(requireNonNull(table));
    if (start == StartPosition.FULL_COPY) {
      operation.complete(fullCopy);
      return;
    }
    Mode mode = start == StartPosition.LATEST ? Mode.SEEK_LATEST : Mode.SEEK_EARLIEST;
    // The fetcher ends first, so that the timeout can name its reason.
    long deadlineNanos = context.getNowNanos() + operation.getRemainingNanos() / 16 * 15;
    awaitBatch(
        operation,
        new ChangeFetcher(context, cluster.get(), rows.get(), fullCopy, mode, ExpiryPolicy.FAIL),
        deadlineNanos,
        batch -> {
          if (batch.cursor().getSpansList().stream()
              .noneMatch(span -> span.getPosition() == Cursors.UNCOPIED)) {
            operation.complete(batch.cursor());
          } else {
            operation.fail(
                ErrorCode.TIMEOUT,
                "exceeded %s: %s"
                    .formatted(
                        context.describeDeliveryTimeout(),
                        requireNonNullElse(batch.delayReason(), "a server has not answered")));
          }
        });
  }

  /** Closes {@code fetcher} if {@code operation} fails, as it does when the client is closed. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks only pass on outcomes.
  private static void awaitBatch(
      Operation<?> operation,
      ChangeFetcher fetcher,
      long deadlineNanos,
      Consumer<FetchedBatch> onBatch) {
    operation
        .getResult()
        .exceptionally(
            failure -> {
              fetcher.close();
              return null;
            });
    fetcher
        .fetchBatch(deadlineNanos)
        .whenComplete(
            (batch, failure) -> {
              if (failure == null) {
                onBatch.accept(batch);
              } else {
                operation.fail((RowshardException) failure);
              }
            });
  }

  public CompletableFuture<List<ChangeCursorRecord>> splitCursor(
      ChangeCursorRecord cursor, int consumerCount) {
    checkArgument(consumerCount > 0, "consumerCount=%s must be positive", consumerCount);
    String table = cursor.getTableName();
    return runOperation(
        "splitChangeCursor of table=" + table,
        operations.computeDeadlineNanos(),
        operation ->
            operation.refreshMap(
                table,
                () ->
                    operation.complete(
                        Cursors.splitCursor(
                            cursor,
                            requireNonNull(cluster.get().cache().getRoutes(table)),
                            consumerCount))));
  }

  public Reader createReader(ExpiryPolicy policy) {
    return new Reader(requireNonNull(policy, "policy"));
  }

  private <T> CompletableFuture<T> runOperation(
      String description, long deadlineNanos, Consumer<Operation<T>> attempt) {
    return operations.submit(() -> operations.start(() -> description, deadlineNanos, attempt));
  }

  /** Keeps what it has fetched ahead for as long as each poll continues from the previous batch. */
  public final class Reader {
    private final ExpiryPolicy policy;
    private @Nullable ChangeFetcher fetcher;

    private Reader(ExpiryPolicy policy) {
      this.policy = policy;
    }

    /** Returns the batch after {@code cursor}. */
    public CompletableFuture<FetchedBatch> pollChanges(
        ChangeCursorRecord cursor, Duration timeout) {
      checkArgument(!timeout.isNegative(), "timeout=%s must not be negative", timeout);
      long deadlineNanos =
          context.getNowNanos() + Comparators.min(timeout, MAX_POLL_TIMEOUT).toNanos();
      // The fetcher always completes the operation, whose own deadline would race with it after a
      // pause.
      return runOperation(
          "pollChanges of table=" + cursor.getTableName(),
          deadlineNanos + MAX_POLL_TIMEOUT.toNanos(),
          operation ->
              awaitBatch(operation, prepareFetcher(cursor), deadlineNanos, operation::complete));
    }

    /** Stops fetching, without waiting. */
    public void close() {
      var unused =
          operations.submit(
              () -> {
                if (fetcher != null) {
                  fetcher.close();
                  fetcher = null;
                }
                return CompletableFuture.completedFuture(null);
              });
    }

    private ChangeFetcher prepareFetcher(ChangeCursorRecord cursor) {
      if (fetcher != null && fetcher.continuesFrom(cursor, cluster.get())) {
        return fetcher;
      }
      if (fetcher != null) {
        fetcher.close();
      }
      fetcher = new ChangeFetcher(context, cluster.get(), rows.get(), cursor, Mode.READ, policy);
      return fetcher;
    }
  }
}
