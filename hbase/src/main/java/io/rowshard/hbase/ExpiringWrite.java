package io.rowshard.hbase;

import static io.rowshard.client.Mutation.NO_TIMESTAMP;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write whose cells may have expired. HBase accepts such cells and never returns them, whereas a
 * server refuses the whole mutation. It is then sent again without the cells below the cutoff that
 * the server names, so this machine's clock never discards a cell.
 */
final class ExpiringWrite {
  /** Matches only a refusal by the table's current time to live. Any other fails the write. */
  private static final Pattern EXPIRY_REFUSAL =
      Pattern.compile(
          "has already expired: the table keeps cells from (\\d+) on, in epoch milliseconds$");

  private final Mutation mutation;
  private final boolean mayRetry;

  /**
   * Wraps {@code mutation}. A retry delays the row's later writes, so only a mutation with a
   * timestamp below {@code maxCutoffMillis} gets one.
   */
  ExpiringWrite(Mutation mutation, long maxCutoffMillis) {
    this.mutation = mutation;
    long oldestMillis = findOldestTimestampMillis(mutation);
    mayRetry =
        oldestMillis < maxCutoffMillis && removeExpiredCells(mutation, oldestMillis + 1) != null;
  }

  RowSequencer.Mode getMode() {
    return mayRetry ? RowSequencer.Mode.RETRYING : RowSequencer.Mode.PIPELINED;
  }

  /** Sends the mutation through {@code sender}. The result is empty if all of it has expired. */
  CompletableFuture<Optional<WriteResult>> sendMutation(
      Function<Mutation, CompletableFuture<WriteResult>> sender) {
    return sendAttempt(mutation, sender);
  }

  private CompletableFuture<Optional<WriteResult>> sendAttempt(
      Mutation attempt, Function<Mutation, CompletableFuture<WriteResult>> sender) {
    return sender
        .apply(attempt)
        .thenApply(Optional::of)
        .exceptionallyCompose(wrapper -> handleFailure(requireNonNull(wrapper.getCause()), sender));
  }

  private CompletableFuture<Optional<WriteResult>> handleFailure(
      Throwable failure, Function<Mutation, CompletableFuture<WriteResult>> sender) {
    Matcher refusal = EXPIRY_REFUSAL.matcher(String.valueOf(failure.getMessage()));
    if (!(failure instanceof WriteException exception) || !refusal.find()) {
      return failedFuture(failure);
    }
    Mutation remainder = removeExpiredCells(mutation, Long.parseLong(refusal.group(1)));
    if (remainder == null) {
      return completedFuture(Optional.empty());
    }
    remainder.setTableVersion(mutation.getTableVersion());
    // After an unanswered attempt, the remainder could apply twice.
    return mayRetry && exception.getStatus() == WriteStatus.NOT_APPLIED
        ? sendAttempt(remainder, sender)
        : failedFuture(failure);
  }

  private static List<Mutation> getSteps(Mutation mutation) {
    return mutation instanceof RowMutations row ? row.getMutations() : List.of(mutation);
  }

  private static long findOldestTimestampMillis(Mutation mutation) {
    long oldestMillis = Long.MAX_VALUE;
    for (Mutation step : getSteps(mutation)) {
      if (step instanceof Put put && put.hasTimestamps()) {
        for (int index = 0; index < put.getColumnCount(); index++) {
          if (put.getTimestamp(index) != NO_TIMESTAMP) {
            oldestMillis = Math.min(oldestMillis, put.getTimestamp(index));
          }
        }
      }
    }
    return oldestMillis;
  }

  /** Returns null if neither a change nor a condition remains. */
  private static @Nullable Mutation removeExpiredCells(Mutation mutation, long cutoffMillis) {
    RowMutations remainder = new RowMutations(mutation.getTable(), mutation.getRowKey());
    for (Mutation step : getSteps(mutation)) {
      Mutation liveStep = step instanceof Put put ? selectLiveCells(put, cutoffMillis) : step;
      if (liveStep instanceof Delete || liveStep.getColumnCount() > 0) {
        remainder.add(liveStep);
      }
    }
    if (mutation.returnsCells()) {
      remainder.returnCells();
    }
    if (mutation instanceof RowMutations row && row.usesDeleteMarkers()) {
      remainder.useDeleteMarkers();
    }
    List<Mutation> steps = remainder.getMutations();
    Condition condition = mutation.getCondition();
    if (condition == null) {
      // A plain put has no limit on its number of columns.
      return steps.isEmpty() ? null : mutation instanceof Put ? steps.get(0) : remainder;
    }
    if (steps.isEmpty()) {
      // A mutation needs a step, and an empty column range changes nothing.
      byte[] column = condition.getColumn();
      remainder.add(new Delete(mutation.getTable(), mutation.getRowKey()).addRange(column, column));
    }
    return remainder.condition(condition);
  }

  private static Put selectLiveCells(Put put, long cutoffMillis) {
    return Mutations.copyCells(
        put,
        IntStream.range(0, put.getColumnCount())
            .filter(
                index ->
                    put.getTimestamp(index) == NO_TIMESTAMP
                        || put.getTimestamp(index) >= cutoffMillis));
  }
}
