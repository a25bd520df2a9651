package io.rowshard.testing.simulation.workload;

import static io.rowshard.testing.simulation.workload.WorkloadContext.NEVER;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Append;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses a table whose time to live and key retention keep changing. Each put sets a column of its
 * own to 1 and overwrites a shared one. Each increment adds 1 to a column of its own, and has an
 * idempotency key that any client may replay. Neither cells nor keys may expire early or late, and
 * an expired cell must not return.
 */
public final class ExpiryWorkload implements TableWorkload {
  private static final Logger LOG = LoggerFactory.getLogger(ExpiryWorkload.class);
  private static final String TABLE = "expiring";
  private static final String SHARED_COLUMN = "last_put";
  private static final int ROW_COUNT = 6;
  private static final Duration MIN_LIFETIME = Duration.ofSeconds(3);

  /** How long after its lifetime an entry may remain in a healthy cluster. */
  private static final Duration MAX_EXPIRY_DELAY = Duration.ofSeconds(5);

  /** What the clients know of one write's own cell. */
  private static final class Cell {
    final int index;
    final Mutation mutation;
    final long startNanos;
    int maxApplicationCount;
    long appliedByNanos = NEVER;
    long expiredByNanos = NEVER;

    Cell(int index, Mutation mutation, long startNanos) {
      this.index = index;
      this.mutation = mutation;
      this.startNanos = startNanos;
    }

    @Override
    public String toString() {
      return "%s column=%d start=%s".formatted(mutation, index, Duration.ofNanos(startNanos));
    }
  }

  private final WorkloadContext context;
  private final Choices choices;
  private final BooleanSupplier wereMostClocksCorrect;
  private final List<byte[]> rowKeys;
  private final OptionsTimeline timeline = new OptionsTimeline();
  private final List<Cell> cells = new ArrayList<>();
  private final List<Cell> keyedCells = new ArrayList<>();
  private CompletableFuture<Boolean> lastAlter = CompletableFuture.completedFuture(true);

  /** The time of an expiry is checked only while {@code wereMostClocksCorrect} holds. */
  public ExpiryWorkload(WorkloadContext context, BooleanSupplier wereMostClocksCorrect) {
    this.context = context;
    this.choices = context.choices();
    this.wereMostClocksCorrect = wereMostClocksCorrect;
    this.rowKeys = Stream.generate(context::chooseRowKey).limit(ROW_COUNT).toList();
  }

  @Override
  public CompletableFuture<?> createTable() {
    TableOptions options = chooseOptions();
    LOG.info("Creating table={} with {}", TABLE, options);
    timeline.beginChange(options, context.getNowNanos());
    return context.createTable(TABLE, options);
  }

  @Override
  public void issueWrite(ClientCore client) {
    if (!keyedCells.isEmpty() && choices.isChosen(0.1)) {
      reuseKey(client, chooseRecentKeyedCell());
      return;
    }
    boolean isReplay = !keyedCells.isEmpty() && choices.isChosen(0.4);
    writeCell(
        client, isReplay ? chooseRecentKeyedCell() : createCell(choices.chooseElement(rowKeys)));
  }

  @Override
  public void issueRead(ClientCore client) {
    readRow(client, choices.chooseElement(rowKeys), 0);
  }

  @Override
  public void changeTable() {
    if (lastAlter.isDone()) {
      lastAlter = alterTable(chooseOptions());
    }
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    return lastAlter.isDone()
        && context.callForEachRow(rowKeys, key -> readRow(client, key, 0))
        && (!wereMostClocksCorrect.getAsBoolean() || verifyTimelyExpiry(client));
  }

  /** The new cells reveal a range whose clock stayed ahead after a fault. */
  private boolean verifyTimelyExpiry(ClientCore client) {
    Simulation simulation = context.simulation();
    byte[] probeKey = context.chooseRowKey();

    Increment keyedProbe = new Increment(TABLE, probeKey).add("count", 1).idempotencyKey(probeKey);
    if (!simulation.await(alterTable(new TableOptions(MIN_LIFETIME, MIN_LIFETIME)))
        || !context.callForEachRow(rowKeys, key -> writeCell(client, createCell(key)))
        || !trySave(client, keyedProbe, result -> {})) {
      return false;
    }
    long cutoffNanos = context.getNowNanos();
    simulation.runFor(MIN_LIFETIME.plus(MAX_EXPIRY_DELAY));
    context.counts().increment("check.timely_expiry");
    return context.callForEachRow(rowKeys, key -> readRow(client, key, cutoffNanos))
        && trySave(
            client,
            keyedProbe,
            result ->
                context.checkPromise(
                    !result.isDuplicate(),
                    Kind.LATE_EXPIRY,
                    "the key of %s outlived its retention",
                    keyedProbe));
  }

  private boolean trySave(ClientCore client, Mutation mutation, Consumer<WriteResult> onSaved) {
    return context
        .simulation()
        .await(context.observeCall(client.tryWrite(mutation), onSaved, failure -> {}));
  }

  private TableOptions chooseOptions() {
    return new TableOptions(
        choices.isChosen(0.1) ? Duration.ZERO : chooseLifetime(), chooseLifetime());
  }

  private Duration chooseLifetime() {
    return choices
        .chooseDuration(MIN_LIFETIME.toMillis(), 20_000)
        .plusDays(choices.isChosen(0.5) ? 30 : 0);
  }

  private CompletableFuture<Boolean> alterTable(TableOptions options) {
    LOG.info("Starting to alter table={} to {}", TABLE, options);
    timeline.beginChange(options, context.getNowNanos());
    return context.observeCall(
        context.admin().alterTable(TABLE, options),
        done -> {
          LOG.info("The alter of table={} has returned", TABLE);
          context.counts().increment("workload.expiry.alters");
          timeline.confirmChange(context.getNowNanos());
        },
        failure -> {});
  }

  private Cell chooseRecentKeyedCell() {
    return keyedCells.get(keyedCells.size() - choices.chooseInt(1, keyedCells.size()));
  }

  private Cell createCell(byte[] rowKey) {
    int index = cells.size();
    String column = String.valueOf(index);
    boolean isKeyed = choices.isChosen(0.5);
    Mutation mutation =
        isKeyed
            ? new Increment(TABLE, rowKey).add(column, 1).idempotencyKey(Longs.toByteArray(index))
            : new Put(TABLE, rowKey)
                .add(column, Longs.toByteArray(1))
                .add(SHARED_COLUMN, Longs.toByteArray(index));
    Cell cell = new Cell(index, mutation, context.getNowNanos());
    cells.add(cell);
    if (isKeyed) {
      keyedCells.add(cell);
    }
    return cell;
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> writeCell(ClientCore client, Cell cell) {
    cell.maxApplicationCount++;
    return context.observeCall(
        client.tryWrite(cell.mutation),
        result ->
            recordApplication(
                cell,
                cell.mutation instanceof Increment
                    ? result.getLong(String.valueOf(cell.index))
                    : 1),
        failure -> cell.maxApplicationCount -= WorkloadContext.isNotApplied(failure) ? 1 : 0);
  }

  /** A different mutation with a key that is still retained must fail. */
  private void reuseKey(ClientCore client, Cell cell) {
    if (cell.appliedByNanos == NEVER) {
      return;
    }
    byte[] key = requireNonNull(cell.mutation.getIdempotencyKey());
    Append append =
        new Append(TABLE, cell.mutation.getRowKey()).add("reused_keys", key).idempotencyKey(key);
    context.observeCall(
        client.tryWrite(append),
        result ->
            context.checkPromise(
                mayHaveExpired(TableOptions::idempotencyKeyRetention, cell),
                Kind.INVALID_OUTCOME,
                "an append with the key of %s was saved",
                cell),
        failure -> context.counts().increment("workload.expiry.refused_keys"));
  }

  private void recordApplication(Cell cell, long count) {
    cell.appliedByNanos = Math.min(cell.appliedByNanos, context.getNowNanos());
    context.counts().add("workload.expiry.reused_keys", count > 1 ? 1 : 0);
    context.checkPromise(
        count <= cell.maxApplicationCount && (count == 1 || mayBeAppliedAgain(cell)),
        cell.maxApplicationCount == 0 ? Kind.NOT_APPLIED_VISIBLE : Kind.DUPLICATE_EFFECT,
        "%s was applied %d times",
        cell,
        count);
  }

  /** Cells that were applied by {@code cutoffNanos} must be gone. */
  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> readRow(ClientCore client, byte[] rowKey, long cutoffNanos) {
    long startNanos = context.getNowNanos();
    return context.observeCall(
        WorkloadContext.readRow(client, TABLE, rowKey),
        row -> {
          for (Cell cell : cells) {
            if (Arrays.equals(cell.mutation.getRowKey(), rowKey)) {
              verifyCell(
                  cell,
                  WorkloadContext.getCounter(row, String.valueOf(cell.index)),
                  startNanos,
                  cutoffNanos);
              verifySharedColumn(cell, row, startNanos);
            }
          }
        },
        failure -> {});
  }

  private void verifyCell(Cell cell, long count, long readStartNanos, long cutoffNanos) {
    if (count != 0) {
      recordApplication(cell, count);
      context.checkPromise(
          cell.expiredByNanos >= readStartNanos || mayBeAppliedAgain(cell),
          Kind.EXPIRED_CELL_VISIBLE,
          "%s returned after its expiry",
          cell);
      context.checkPromise(
          cell.appliedByNanos > cutoffNanos,
          Kind.LATE_EXPIRY,
          "%s outlived its time to live",
          cell);
    } else if (cell.appliedByNanos < readStartNanos && cell.expiredByNanos == NEVER) {
      cell.expiredByNanos = context.getNowNanos();
      context.counts().increment("workload.expiry.expired_cells");
      context.checkPromise(
          mayHaveExpired(TableOptions::timeToLive, cell),
          Kind.EARLY_EXPIRY,
          "%s is gone within its time to live",
          cell);
    }
  }

  /** The expiry of a put must not reveal a value that it overwrote. */
  private void verifySharedColumn(Cell cell, Row row, long readStartNanos) {
    if (cell.mutation instanceof Put
        && cell.appliedByNanos < readStartNanos
        && row.getValue(SHARED_COLUMN) != null) {
      Cell visible = cells.get((int) row.getLong(SHARED_COLUMN));
      context.checkPromise(
          visible.appliedByNanos >= cell.startNanos,
          Kind.STALE_READ,
          "%s is visible although %s overwrote it",
          visible,
          cell);
    }
  }

  private boolean mayBeAppliedAgain(Cell cell) {
    return cell.maxApplicationCount > 1
        && mayHaveExpired(TableOptions::idempotencyKeyRetention, cell);
  }

  private boolean mayHaveExpired(Function<TableOptions, Duration> getLifetime, Cell cell) {
    return !wereMostClocksCorrect.getAsBoolean()
        || timeline.allowsExpiry(getLifetime, cell.startNanos, context.getNowNanos());
  }
}
