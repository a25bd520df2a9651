package io.rowshard.testing.history;

import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An in-memory store that keeps every promise under random delays and timeouts, unless it is given
 * a {@link Bug}. Requests and replies advance only in {@link #runStep}.
 */
final class ModelStore {
  enum Bug {
    NONE,
    ACKNOWLEDGES_WITHOUT_APPLYING,
    APPLIES_TWICE,
    APPLIES_REFUSED_WRITE,
    APPLIES_TIMED_OUT_WRITE_LATER,
    REORDERS_CLIENT_WRITES,
    IGNORES_IDEMPOTENCY_KEYS,
    RETURNS_WRONG_RESULT,
    RESOLVES_SAVED_AS_NOT_APPLIED,
    RESOLVES_NOT_APPLIED_AS_SAVED,
    IGNORES_DELETES,
    APPLIES_PART_OF_PUT,
    FLIPS_BIT,
    READS_STALE_ROW,
    SCAN_SKIPS_ROW,
    SCAN_REVERSES_ROWS,
    NEVER_COMPLETES_WRITE,
    FAILS_WITH_UNDOCUMENTED_EXCEPTION
  }

  private final Bug bug;
  private final SplittableRandom random;
  private final ModelTable table = new ModelTable();
  private final Map<String, WriteResult> resultsByIdempotencyKey = new HashMap<>();
  private final Map<String, Optional<Row>> firstReads = new HashMap<>();
  private final List<Runnable> pendingSteps = new ArrayList<>();

  ModelStore(Bug bug, long seed) {
    this.bug = bug;
    this.random = new SplittableRandom(seed);
  }

  /** Runs one random pending step. */
  void runStep() {
    Collections.swap(pendingSteps, random.nextInt(pendingSteps.size()), pendingSteps.size() - 1);
    pendingSteps.remove(pendingSteps.size() - 1).run();
  }

  int getPendingStepCount() {
    return pendingSteps.size();
  }

  AsyncStore openSession() {
    return new ModelSession();
  }

  private boolean triggersBug(Bug candidate) {
    return bug == candidate && random.nextInt(4) == 0;
  }

  private WriteResult applyMutation(Mutation mutation) {
    byte[] idempotencyKey = mutation.getIdempotencyKey();
    if (idempotencyKey != null && !triggersBug(Bug.IGNORES_IDEMPOTENCY_KEYS)) {
      String key = Arrays.toString(mutation.getRowKey()) + Arrays.toString(idempotencyKey);
      return resultsByIdempotencyKey.computeIfAbsent(key, unused -> table.applyMutation(mutation));
    }
    if (mutation instanceof Delete && triggersBug(Bug.IGNORES_DELETES)) {
      return WriteResult.EMPTY;
    }
    if (mutation instanceof Put && triggersBug(Bug.ACKNOWLEDGES_WITHOUT_APPLYING)) {
      return WriteResult.EMPTY;
    }
    if (mutation instanceof Put && triggersBug(Bug.APPLIES_PART_OF_PUT)) {
      return table.applyMutation(
          new Put(mutation.getTable(), mutation.getRowKey())
              .add(mutation.getColumn(0), mutation.getValue(0)));
    }
    if (mutation instanceof Put && triggersBug(Bug.FLIPS_BIT)) {
      mutation.getValue(0)[mutation.getValue(0).length - 1] ^= 64;
    }
    if (triggersBug(Bug.APPLIES_TWICE)) {
      table.applyMutation(mutation);
    }
    WriteResult result = table.applyMutation(mutation);
    return triggersBug(Bug.RETURNS_WRONG_RESULT)
        ? new ModelTable().applyMutation(mutation)
        : result;
  }

  private <T> CompletableFuture<T> scheduleRead(Supplier<T> read) {
    CompletableFuture<T> future = new CompletableFuture<>();
    pendingSteps.add(
        () -> {
          T value = read.get();
          pendingSteps.add(() -> future.complete(value));
        });
    return future;
  }

  private final class ModelSession implements AsyncStore {
    private final Deque<Runnable> queuedWrites = new ArrayDeque<>();

    @Override
    public CompletableFuture<WriteResult> write(Mutation mutation) {
      CompletableFuture<WriteResult> future = new CompletableFuture<>();
      queuedWrites.add(() -> executeWrite(mutation, future));
      pendingSteps.add(
          () ->
              (triggersBug(Bug.REORDERS_CLIENT_WRITES)
                      ? queuedWrites.removeLast()
                      : queuedWrites.removeFirst())
                  .run());
      return future;
    }

    private void executeWrite(Mutation mutation, CompletableFuture<WriteResult> future) {
      switch (random.nextInt(16)) {
        case 0 -> {
          if (triggersBug(Bug.APPLIES_REFUSED_WRITE)) {
            applyMutation(mutation);
          }
          failWrite(mutation, future, WriteStatus.NOT_APPLIED, WriteStatus.NOT_APPLIED);
        }
        case 1 -> {
          boolean appliesLater = triggersBug(Bug.APPLIES_TIMED_OUT_WRITE_LATER);
          if (appliesLater) {
            pendingSteps.add(() -> pendingSteps.add(() -> applyMutation(mutation)));
          }
          boolean resolvesAsSaved = triggersBug(Bug.RESOLVES_NOT_APPLIED_AS_SAVED);
          failWrite(
              mutation,
              future,
              WriteStatus.UNKNOWN,
              appliesLater || resolvesAsSaved ? WriteStatus.SAVED : WriteStatus.NOT_APPLIED);
        }
        case 2 -> {
          applyMutation(mutation);
          boolean resolvesAsNotApplied = triggersBug(Bug.RESOLVES_SAVED_AS_NOT_APPLIED);
          failWrite(
              mutation,
              future,
              WriteStatus.UNKNOWN,
              resolvesAsNotApplied ? WriteStatus.NOT_APPLIED : WriteStatus.SAVED);
        }
        default -> {
          WriteResult result = applyMutation(mutation);
          if (triggersBug(Bug.FAILS_WITH_UNDOCUMENTED_EXCEPTION)) {
            future.completeExceptionally(new IllegalStateException("undocumented"));
          } else if (!triggersBug(Bug.NEVER_COMPLETES_WRITE)) {
            pendingSteps.add(() -> future.complete(result));
          }
        }
      }
    }

    /** The failure's nonce is the status that {@link #resolve} returns. */
    private void failWrite(
        Mutation mutation,
        CompletableFuture<WriteResult> future,
        WriteStatus status,
        WriteStatus resolvedStatus) {
      WriteException failure =
          new WriteException(status, ErrorCode.TIMEOUT, mutation, "injected", resolvedStatus);
      pendingSteps.add(() -> future.completeExceptionally(failure));
    }

    @Override
    public CompletableFuture<Optional<Row>> get(String tableName, byte[] rowKey) {
      return scheduleRead(
          () -> {
            Optional<Row> row = table.getRow(rowKey);
            return triggersBug(Bug.READS_STALE_ROW)
                ? firstReads.computeIfAbsent(Arrays.toString(rowKey), unused -> row)
                : row;
          });
    }

    @Override
    public CompletableFuture<RowPage> scanPage(
        String tableName, byte[] startKey, byte[] endKey, int rowLimit) {
      return scheduleRead(
          () -> {
            List<Row> rows =
                new ArrayList<>(table.scanRows(startKey, endKey, Math.min(rowLimit, 8)));
            if (rows.isEmpty()) {
              return new RowPage(rows, null);
            }
            byte[] nextStartKey = Arrays.copyOf(rows.get(rows.size() - 1).getKey(), Long.BYTES + 1);
            if (triggersBug(Bug.SCAN_SKIPS_ROW)) {
              rows.remove(0);
            } else if (triggersBug(Bug.SCAN_REVERSES_ROWS)) {
              Collections.reverse(rows);
            }
            return new RowPage(rows, nextStartKey);
          });
    }

    @Override
    public CompletableFuture<WriteStatus> resolve(WriteException failure) {
      return scheduleRead(() -> (WriteStatus) Objects.requireNonNull(failure.getNonce()));
    }
  }
}
