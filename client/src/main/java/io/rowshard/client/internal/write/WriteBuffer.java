package io.rowshard.client.internal.write;

import io.rowshard.client.internal.ClientContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Hands writes from users' threads to the event loop, numbers them, and counts the bytes of those
 * that have no outcome yet. Thread-safe.
 *
 * <p>A blocking writer adds its row first and then waits for {@link #whenWritable}. The loop thus
 * sees every row at once and can refuse one for a stalled range, and sequence order is also
 * deadline order. The capacity is exceeded by at most one row per blocked thread.
 */
public final class WriteBuffer {
  /** The result of {@link #add}. */
  public enum Admission {
    ACCEPTED,
    FULL,
    CLOSED
  }

  private static final CompletableFuture<Void> WRITABLE = CompletableFuture.completedFuture(null);

  private final ClientContext context;
  private final AtomicLong usedBytes;
  private final Runnable stepTask;
  private final TableBacklogs tableBacklogs;

  /** Written only by the loop. */
  private volatile long capacityBytes;

  // Guarded by this.
  private @Nullable PendingWrite head;
  private @Nullable PendingWrite tail;
  private long undrainedBytes;
  private long lastSequence;
  private boolean isClosed;
  private boolean wasFull;
  private boolean isStepScheduled;
  private boolean isDrainDeferred;
  private @Nullable CompletableFuture<Void> writable;

  /** Creates a buffer that runs {@code stepTask} on the loop when it needs draining. */
  WriteBuffer(ClientContext context, Runnable stepTask) {
    this.context = context;
    this.usedBytes = context.counters().bufferedBytes;
    this.stepTask = stepTask;
    tableBacklogs = new TableBacklogs(context);
    capacityBytes = context.getInitialBacklogBytes();
  }

  public TableBacklogs getTableBacklogs() {
    return tableBacklogs;
  }

  /** If this throws, the write was not added. */
  public synchronized Admission add(PendingWrite write, boolean mayExceedCapacity) {
    if (isClosed) {
      return Admission.CLOSED;
    }
    int sizeBytes = write.getSizeBytes();
    long newUsedBytes = usedBytes.getPlain() + sizeBytes;
    boolean isFull = newUsedBytes > capacityBytes;
    wasFull |= isFull;
    TableBacklog backlog = tableBacklogs.find(write.table);
    boolean isTableFull = backlog != null && backlog.isFull();
    boolean waitsForLookup = tableBacklogs.getLookups().addWrite(write);
    boolean isUrgent =
        isFull
            || isTableFull
            || waitsForLookup
            || undrainedBytes + sizeBytes >= context.getBatchBytes();
    if (!isStepScheduled && (!isDrainDeferred || isUrgent)) {
      context.loop().executeWithin(isUrgent ? 0 : context.getLingerStepNanos(), stepTask);
      isStepScheduled = true;
    }
    Admission admission =
        (isFull || isTableFull) && !mayExceedCapacity && newUsedBytes > sizeBytes
            ? Admission.FULL
            : Admission.ACCEPTED;
    if (admission == Admission.ACCEPTED) {
      write.enqueueNanos = context.getNowNanos();
      usedBytes.setRelease(newUsedBytes);
      undrainedBytes += sizeBytes;
      append(write);
      if (backlog != null) {
        backlog.addWrite(write);
      }
    }
    return admission;
  }

  private void append(PendingWrite write) {
    write.sequence = ++lastSequence;
    if (tail == null) {
      head = write;
    } else {
      tail.next = write;
    }
    tail = write;
  }

  /** Returns a future that completes, on the loop, when the buffer is within its capacity. */
  public CompletableFuture<Void> whenWritable() {
    if (usedBytes.get() <= capacityBytes) {
      return WRITABLE;
    }
    synchronized (this) {
      if (usedBytes.get() <= capacityBytes) {
        return WRITABLE;
      }
      if (writable == null) {
        writable = new CompletableFuture<>();
      }
      return writable;
    }
  }

  /** Returns the writes added since the last call, linked by {@link PendingWrite#next}. */
  synchronized @Nullable PendingWrite drain() {
    PendingWrite first = head;
    head = null;
    tail = null;
    undrainedBytes = 0;
    isStepScheduled = true; // Until endStep, which looks for later writes.
    return first;
  }

  /**
   * Returns whether the buffer has been full since the last {@link #release}, or still was then.
   */
  synchronized boolean wasFull() {
    return wasFull;
  }

  /** Replaces the configured capacity. The next {@link #release} unblocks writers. */
  void setCapacityBytes(long newCapacityBytes) {
    if (capacityBytes != newCapacityBytes) {
      capacityBytes = newCapacityBytes;
    }
  }

  void release(long sizeBytes) {
    CompletableFuture<Void> unblocked = null;
    synchronized (this) {
      wasFull = usedBytes.addAndGet(-sizeBytes) > capacityBytes;
      if (!wasFull) {
        unblocked = writable;
        writable = null;
      }
    }
    if (unblocked != null) {
      unblocked.complete(null);
    }
  }

  /**
   * Ends the step that {@link #drain} began.
   *
   * @param hasLingerTimer whether the loop will run a step within the linger time anyway, in which
   *     case a write need not wake it
   */
  void endStep(boolean hasLingerTimer) {
    synchronized (this) {
      isDrainDeferred = hasLingerTimer;
      isStepScheduled =
          head != null && (!hasLingerTimer || wasFull || undrainedBytes >= context.getBatchBytes());
      if (!isStepScheduled) {
        return;
      }
    }
    context.loop().execute(stepTask);
  }

  public synchronized long getLastSequence() {
    return lastSequence;
  }

  public synchronized void close() {
    isClosed = true;
  }
}
