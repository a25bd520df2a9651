package io.rowshard.testing.simulation.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses a table that is dropped and created again under the same name. Each creation starts a
 * generation. A request may act on any generation whose creation began before the request ended,
 * unless that generation's drop had returned when the request began. Each increment adds 1 to a
 * column of its own, so a read shows which writes its generation holds.
 */
public final class RecreationWorkload implements TableWorkload {
  private static final Logger LOG = LoggerFactory.getLogger(RecreationWorkload.class);
  private static final int ROW_COUNT = 4;

  /** Observes the owners of rows. */
  public interface OwnerWatcher {
    /** Returns a test of whether the row's present owner has been evicted. */
    BooleanSupplier watchOwner(String table, byte[] rowKey);
  }

  private final WorkloadContext context;
  private final OwnerWatcher owners;
  private final List<byte[]> rowKeys;
  private int nameCount;
  private Table table;

  /** Whether every attempt of a write to a row key must be answered. */
  private Predicate<byte[]> expectsAnswers = key -> false;

  public RecreationWorkload(WorkloadContext context, OwnerWatcher owners) {
    this.context = context;
    this.owners = owners;
    this.rowKeys = Stream.generate(context::chooseRowKey).limit(ROW_COUNT).toList();
    this.table = new Table();
  }

  @Override
  public CompletableFuture<?> createTable() {
    return table.create();
  }

  @Override
  public void issueWrite(ClientCore client) {
    table.issueWrite(client, context.choices().chooseElement(rowKeys));
  }

  @Override
  public void issueRead(ClientCore client) {
    table.issueRead(client, context.choices().chooseElement(rowKeys));
  }

  @Override
  public void changeTable() {
    switch (table.state) {
      case CHANGING -> {}
      case DROPPED -> table.create();
      case CREATED -> table.drop(/* createsAgain= */ context.choices().isChosen(0.7));
    }
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    if (table.state != State.CREATED) {
      changeTable();
      return false;
    }
    Table current = table;
    Predicate<byte[]> isFirstOwnerEvicted = watchOwners();
    if (!context.callForEachRow(rowKeys, key -> current.issueWrite(client, key))
        || !context.callForEachRow(rowKeys, key -> current.issueRead(client, key))) {
      return false;
    }
    // The client's connections to the owners work, so its stale routes will be refused, not
    // ignored.
    Predicate<byte[]> isOwnerEvicted = isFirstOwnerEvicted.or(watchOwners());
    current.drop(/* createsAgain= */ true);
    context.simulation().runUntil(() -> table.state == State.CREATED);
    // Only the eviction of the row's owner in a stale route still leaves a write unanswered.
    expectsAnswers = isOwnerEvicted.negate();
    boolean isSaved = context.callForEachRow(rowKeys, key -> table.issueWrite(client, key));
    expectsAnswers = key -> false;
    return isSaved;
  }

  /** Returns a test of whether the present owner of an element of {@link #rowKeys} is evicted. */
  private Predicate<byte[]> watchOwners() {
    List<BooleanSupplier> evictions =
        rowKeys.stream().map(key -> owners.watchOwner(table.name, key)).toList();
    return key -> evictions.get(rowKeys.indexOf(key)).getAsBoolean();
  }

  private enum State {
    CREATED,
    CHANGING,
    DROPPED
  }

  /** A read or a write, and the generations that it may act on. */
  private static final class Request {
    final byte[] rowKey;
    final int minGeneration;
    final boolean startedOnCreatedTable;
    final long startNanos;
    int maxGeneration = Integer.MAX_VALUE;
    long successNanos = WorkloadContext.NEVER;
    boolean isNotApplied;

    Request(byte[] rowKey, Table table, long startNanos) {
      this.rowKey = rowKey;
      this.minGeneration = table.droppedGeneration + 1;
      this.startedOnCreatedTable = table.state == State.CREATED;
      this.startNanos = startNanos;
    }

    @Override
    public String toString() {
      return "(start=%s generations=%d..%d)"
          .formatted(Duration.ofNanos(startNanos), minGeneration, maxGeneration);
    }
  }

  /** The generations of one name. */
  private final class Table {
    final String name = "recreated" + nameCount++;
    final List<Request> writes = new ArrayList<>();
    State state = State.DROPPED;
    int latestGeneration;
    int droppedGeneration;

    @CanIgnoreReturnValue
    CompletableFuture<Boolean> create() {
      latestGeneration++;
      return observeChange(
          "create", context.createTable(name, TableOptions.DEFAULT), () -> state = State.CREATED);
    }

    void drop(boolean createsAgain) {
      observeChange(
          "drop",
          context.admin().dropTable(name),
          () -> {
            state = State.DROPPED;
            droppedGeneration = latestGeneration;
            if (createsAgain) {
              create();
            }
          });
    }

    /** A failed change may take effect at any later time, so the workload moves to a new name. */
    @CanIgnoreReturnValue
    private CompletableFuture<Boolean> observeChange(
        String verb, CompletableFuture<Void> change, Runnable onSuccess) {
      LOG.info("Starting to {} table={} generation={}", verb, name, latestGeneration);
      state = State.CHANGING;
      return context.observeCall(
          change,
          done -> {
            LOG.info("The {} of table={} has returned", verb, name);
            context.counts().increment("workload.recreation." + verb);
            onSuccess.run();
          },
          failure -> table = new Table());
    }

    @CanIgnoreReturnValue
    CompletableFuture<Boolean> issueWrite(ClientCore client, byte[] rowKey) {
      Request write = new Request(rowKey, this, context.getNowNanos());
      Increment increment = new Increment(name, rowKey).add(String.valueOf(writes.size()), 1);
      writes.add(write);
      return context.observeCall(
          client.tryWrite(increment),
          result -> recordSuccess(write),
          failure -> {
            write.isNotApplied = WorkloadContext.isNotApplied(failure);
            verifyFailure(write, failure);
          });
    }

    @CanIgnoreReturnValue
    CompletableFuture<Boolean> issueRead(ClientCore client, byte[] rowKey) {
      Request read = new Request(rowKey, this, context.getNowNanos());
      return context.observeCall(
          WorkloadContext.readRow(client, name, rowKey),
          row -> {
            recordSuccess(read);
            for (int index = 0; index < writes.size(); index++) {
              if (Arrays.equals(writes.get(index).rowKey, rowKey)) {
                verifyCell(
                    read,
                    writes.get(index),
                    WorkloadContext.getCounter(row, String.valueOf(index)));
              }
            }
          },
          failure -> verifyFailure(read, failure));
    }

    private void recordSuccess(Request request) {
      request.successNanos = context.getNowNanos();
      request.maxGeneration = latestGeneration;
      context.checkPromise(
          request.minGeneration <= request.maxGeneration,
          Kind.CHANGE_NOT_ENFORCED,
          "request %s succeeded on dropped table %s",
          request,
          name);
    }

    private void verifyFailure(Request request, RowshardException failure) {
      boolean existedThroughout =
          request.startedOnCreatedTable
              && state == State.CREATED
              && request.minGeneration == latestGeneration;
      // A client cannot tell whether an unanswered attempt reached the dropped generation in time.
      boolean mayBeUnanswered =
          !expectsAnswers.test(request.rowKey)
              && failure instanceof WriteException
              && !request.isNotApplied;
      context.checkPromise(
          !existedThroughout || mayBeUnanswered || failure.getCode() != ErrorCode.TABLE_NOT_FOUND,
          Kind.CHANGE_NOT_ENFORCED,
          "request %s did not find table %s: %s",
          request,
          name,
          failure);
    }

    private void verifyCell(Request read, Request write, long count) {
      Kind kind = findViolation(read, write, count);
      if (kind != null) {
        context.checkPromise(
            false, kind, "read %s of table %s shows write %s %d times", read, name, write, count);
      }
    }
  }

  private static @Nullable Kind findViolation(Request read, Request write, long count) {
    if (count == 0) {
      boolean isRequired =
          write.successNanos < read.startNanos && write.minGeneration >= read.maxGeneration;
      return isRequired ? Kind.LOST_WRITE : null;
    }
    if (count != 1) {
      return Kind.DUPLICATE_EFFECT;
    }
    if (write.isNotApplied) {
      return Kind.NOT_APPLIED_VISIBLE;
    }
    return write.maxGeneration < read.minGeneration ? Kind.CHANGE_NOT_ENFORCED : null;
  }
}
