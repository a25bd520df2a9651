package io.rowshard.client.internal;

import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.FailureOwner.Batch;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one owner that wait for a {@link Repetition}, which may be another owner's. They
 * are not buffered, so a flush waits for them here.
 */
final class PendingDuplicates {
  /** The future of a write that takes its outcome from a {@link Repetition}. */
  static final class Duplicate extends Completion<WriteResult> {
    /** Null once finished, so that a user's future retains no writer. */
    private @Nullable Batch batch;

    private long index;
    private boolean isFailureRetained;

    Duplicate(Batch batch) {
      this.batch = batch;
    }

    /** Must be called on the loop. Idempotent. */
    void finish(
        CallbackDispatcher dispatcher,
        @Nullable WriteResult result,
        @Nullable WriteException failure) {
      if (batch == null) {
        return;
      }
      if (failure != null && !isFailureRetained) {
        FailureLog.retainFailure(failure, batch);
        isFailureRetained = true;
      }
      dispatcher.dispatch(this, result, failure);
      batch.owner().pendingDuplicates.removeDuplicate(this);
      batch = null;
    }
  }

  private record FlushWait(long duplicateCount, Runnable listener) {}

  /** Confined to the loop. */
  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Queue<FlushWait> flushes = new LinkedList<>();

  // Guarded by this.
  private final Set<Duplicate> duplicates = new LinkedHashSet<>();
  private long addedCount;

  synchronized void addDuplicate(Duplicate duplicate) {
    duplicate.index = addedCount++;
    duplicates.add(duplicate);
  }

  synchronized long getAddedCount() {
    return addedCount;
  }

  /**
   * Runs {@code listener} when the first {@code duplicateCount} duplicates have their outcomes.
   * Must be called on the loop, with ascending counts.
   */
  void addFlush(long duplicateCount, Runnable listener) {
    flushes.add(new FlushWait(duplicateCount, listener));
    finishFlushes();
  }

  private void removeDuplicate(Duplicate duplicate) {
    synchronized (this) {
      duplicates.remove(duplicate);
    }
    finishFlushes();
  }

  private void finishFlushes() {
    while (!flushes.isEmpty() && flushes.element().duplicateCount() <= getFirstPendingIndex()) {
      flushes.remove().listener().run();
    }
  }

  private synchronized long getFirstPendingIndex() {
    return duplicates.isEmpty() ? addedCount : duplicates.iterator().next().index;
  }
}
