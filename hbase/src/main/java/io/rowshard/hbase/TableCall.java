package io.rowshard.hbase;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.Mutation;
import io.rowshard.client.WriteResult;
import io.rowshard.hbase.Schemas.TableVersion;
import io.rowshard.hbase.Schemas.VersionedSchema;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * One call of a table or mutator. All its actions share one deadline, and one outcome of loading
 * the schema, so that a list does not wait for one timeout per action. Only the checks of access
 * are not thread-safe.
 */
final class TableCall {
  /** The client's own timeout gets time to arrive, because it says whether a write was applied. */
  private static final long OUTCOME_GRACE_NANOS = MILLISECONDS.toNanos(500);

  private final TableContext context;
  private final long deadlineNanos;
  private @Nullable CompletableFuture<VersionedSchema> cachedSchema;
  private @Nullable CompletableFuture<VersionedSchema> currentSchema;

  TableCall(TableContext context) {
    this.context = context;
    deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(context.timeoutMillis());
  }

  TableName getTableName() {
    return context.name();
  }

  int getMaxCellBytes() {
    return context.maxCellBytes();
  }

  /**
   * Throws if the table has no descriptor. HBase's Thrift server and shell pass a name without a
   * colon as a family with an empty qualifier, and such a table may have a column of that name.
   */
  void checkEmptyQualifier(byte[] family) throws IOException {
    if (checkAccess(List.of(family)).descriptor() == null
        && getCurrentSchema().schema().descriptor() == null) {
      throw new DoNotRetryIOException(
          "an empty qualifier is ambiguous in table=%s, which has no descriptor: the HBase API would use the column '%2$s:', and cannot use the column '%2$s'; name columns family:qualifier, or declare the family with Admin.modifyTable"
              .formatted(context.name(), Bytes.toStringBinary(family)));
    }
  }

  /**
   * Returns a schema that permits access to {@code families}, or throws. A refusal is never stale.
   * Nor is a pending deletion if {@code families} is empty, because it hides a family from a read.
   */
  Schema checkAccess(Collection<byte[]> families) throws IOException {
    return findPermittingSchema(families).schema();
  }

  /** Like {@link #checkAccess}, with the table's version. */
  VersionedSchema findPermittingSchema(Collection<byte[]> families) throws IOException {
    return findPermittingSchema(families, /* accessesAllFamilies= */ families.isEmpty());
  }

  /** If {@code accessesAllFamilies} is true, a pending deletion in the result is never stale. */
  VersionedSchema findPermittingSchema(Collection<byte[]> families, boolean accessesAllFamilies)
      throws IOException {
    if (cachedSchema == null) {
      cachedSchema = applySchemaDeadline(context.schemas().getCachedSchema(context.name()));
    }
    VersionedSchema versioned = Failures.await(cachedSchema);
    if (accessesAllFamilies && versioned.schema().hasPendingDeletion()) {
      versioned = getCurrentSchema();
    }
    try {
      versioned.schema().checkAccess(families);
    } catch (IOException e) {
      versioned = getCurrentSchema();
      versioned.schema().checkAccess(families);
    }
    return versioned;
  }

  /** Returns a schema that was read during this call. */
  private VersionedSchema getCurrentSchema() throws IOException {
    if (currentSchema == null) {
      currentSchema = fetchTable().thenApply(VersionedSchema::new);
    }
    return Failures.await(currentSchema);
  }

  TableDescriptor loadDescriptor() throws IOException {
    return Failures.await(fetchTable()).getDescriptor();
  }

  private CompletableFuture<TableVersion> fetchTable() {
    return applySchemaDeadline(context.schemas().fetchExistingTable(context.name()));
  }

  /** Times out a copy, so that a late schema is still cached for the next call. */
  private <T> CompletableFuture<T> applySchemaDeadline(CompletableFuture<T> read) {
    return read.copy()
        .orTimeout(getRemainingNanos() + OUTCOME_GRACE_NANOS, NANOSECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new HBaseIOException(describeTimeout("was not sent"), failure)
                        : failure));
  }

  <T> CompletableFuture<T> startAction(Supplier<CompletableFuture<T>> action) {
    return getRemainingNanos() > 0
        ? action.get()
        : CompletableFuture.failedFuture(new HBaseIOException(describeTimeout("was not sent")));
  }

  /** Buffers {@code mutation}, which the client stops sending at this call's deadline. */
  CompletableFuture<WriteResult> startWrite(Mutation mutation) {
    return startAction(() -> context.session().client().writeWithDeadline(mutation, deadlineNanos));
  }

  /** Returns a timestamp from which on no cell should expire before a write of this call ends. */
  long estimateMaxCutoffMillis() {
    long timeToLiveMillis = context.schemas().getCachedTimeToLive(context.name()).toMillis();
    return timeToLiveMillis == 0
        ? 0
        : System.currentTimeMillis() + context.clientTimeoutMillis() - timeToLiveMillis;
  }

  /** Returns whether a call of the client that starts now times out by this call's deadline. */
  boolean coversClientTimeout() {
    return MILLISECONDS.toNanos(context.clientTimeoutMillis())
        <= getRemainingNanos() + OUTCOME_GRACE_NANOS;
  }

  <T> T awaitAction(CompletableFuture<T> action) throws IOException {
    return Failures.await(applyDeadline(action));
  }

  /** Returns a future that completes by the deadline, and fails with HBase's exceptions. */
  <T> CompletableFuture<T> applyDeadline(CompletableFuture<T> action) {
    return action
        .orTimeout(getRemainingNanos() + OUTCOME_GRACE_NANOS, NANOSECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new DoNotRetryIOException(
                            describeTimeout("may still take effect"), failure)
                        : Failures.convertFailure(failure)));
  }

  long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }

  private String describeTimeout(String outcome) {
    return "a call of table=%s exceeded %s=%d; the action %s"
        .formatted(
            context.name(),
            HConstants.HBASE_CLIENT_OPERATION_TIMEOUT,
            context.timeoutMillis(),
            outcome);
  }
}
