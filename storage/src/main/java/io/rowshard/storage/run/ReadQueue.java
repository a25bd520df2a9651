package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Grants memory to the reads of each owner in their order of arrival, and to the owners in turn. A
 * read that needs more than the capacity runs alone. Confined to the event loop.
 *
 * <p>Queues can share an <em>overflow</em> queue, in which such a read also reserves its excess, so
 * that they do not all exceed their capacity at once. The overflow is always reserved second, and
 * its holder waits for no other queue that shares it, so reservations cannot deadlock.
 */
public final class ReadQueue {
  /**
   * A holder of the overflow yields it between two steps after this long, because a client or the
   * pacing of a merge can make a row take minutes. Between steps it has fewer copies of a cell.
   */
  private static final long OVERFLOW_TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One read's claim on memory. */
  public final class Reservation {
    private final long ownerId;
    private long byteCount;
    private final CompletableFuture<Void> grant = new CompletableFuture<>();
    private boolean isGranted;

    /** This reservation's part of {@link #reservedBytes}. */
    private long heldBytes;

    private @Nullable Reservation excess;
    private long grantNanos;

    private Reservation(long ownerId, long byteCount) {
      this.ownerId = ownerId;
      this.byteCount = byteCount;
    }

    /** Completes when the read may use the memory, or fails if it is released before that. */
    public CompletableFuture<Void> awaitGrant() {
      return grant;
    }

    /**
     * In a queue with an overflow, each step after the grant must wait for this. It completes once
     * the bytes above the capacity are reserved too, or fails if they are released before that.
     */
    public CompletableFuture<Void> awaitExcess() {
      yieldExcessIfDue();
      if (excess == null && overflow != null && isGranted && heldBytes < byteCount) {
        Reservation requested = overflow.reserve(byteCount - heldBytes);
        excess = requested;
        return requested.grant.thenRun(() -> setHeldBytes(byteCount));
      }
      return excess == null ? grant : excess.grant;
    }

    /** Lets the waiters of the overflow proceed if this has had its time slice. No step may run. */
    public void yieldExcessIfDue() {
      if (excess != null
          && excess.isGranted
          && requireNonNull(overflow).getWaitingCount() > 0
          && loop.getMonotonicNanos() - excess.grantNanos >= OVERFLOW_TIME_SLICE_NANOS) {
        setHeldBytes(heldBytes - excess.byteCount);
        releaseExcess();
      }
    }

    private void releaseExcess() {
      Reservation released = excess;
      excess = null;
      if (released != null) {
        released.release();
      }
    }

    private void setHeldBytes(long newHeldBytes) {
      reservedBytes += newHeldBytes - heldBytes;
      heldBytes = newHeldBytes;
    }

    /**
     * Adds {@code extraBytes} to the claim, and returns whether it could. A granted reservation
     * takes free memory ahead of the waiting ones.
     */
    public boolean tryGrow(long extraBytes) {
      if (isGranted) {
        if (excess != null
            || (reservedBytes > heldBytes && reservedBytes + extraBytes > capacityBytes)) {
          return false;
        }
        setHeldBytes(subtractExcess(byteCount + extraBytes));
      }
      byteCount += extraBytes;
      return true;
    }

    /** Frees the memory, or leaves the queue. Later calls have no effect. */
    public void release() {
      if (isGranted) {
        isGranted = false;
        setHeldBytes(0);
        releaseExcess();
      } else if (waiting.remove(ownerId, this)) {
        grant.completeExceptionally(
            new IOException(
                "the server is overloaded: reads of large rows hold %d bytes, and %d more wait"
                    .formatted(reservedBytes, waiting.size())));
      }
      if (!waiting.isEmpty()) {
        loop.execute(ReadQueue.this::grantMemory);
      }
    }
  }

  private final EventLoop loop;
  private final long capacityBytes;
  private final @Nullable ReadQueue overflow;

  /** By owner, in the order of their turns. */
  private final ListMultimap<Long, Reservation> waiting =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  private long reservedBytes;

  public ReadQueue(EventLoop loop, long capacityBytes) {
    this(loop, capacityBytes, null);
  }

  public ReadQueue(EventLoop loop, long capacityBytes, @Nullable ReadQueue overflow) {
    this.overflow = overflow;
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Queues a read in a queue that does not distinguish owners. */
  Reservation reserve(long byteCount) {
    return reserve(0, byteCount);
  }

  public Reservation reserve(long ownerId, long byteCount) {
    Reservation reservation = new Reservation(ownerId, byteCount);
    waiting.put(ownerId, reservation);
    grantMemory();
    return reservation;
  }

  /** Returns a granted reservation, or null if it would wait or exceed the capacity. */
  public @Nullable Reservation tryReserve(long byteCount) {
    return waiting.isEmpty() && reservedBytes + byteCount <= capacityBytes
        ? reserve(byteCount)
        : null;
  }

  private void grantMemory() {
    while (!waiting.isEmpty()) {
      Reservation next = waiting.values().iterator().next();
      if (reservedBytes > 0 && reservedBytes + next.byteCount > capacityBytes) {
        return;
      }
      waiting.putAll(next.ownerId, Iterables.skip(waiting.removeAll(next.ownerId), 1));
      next.isGranted = true;
      next.grantNanos = loop.getMonotonicNanos();
      next.setHeldBytes(subtractExcess(next.byteCount));
      next.grant.complete(null);
    }
  }

  /** Leaves at least one byte, so that a read above a capacity of zero also runs alone. */
  private long subtractExcess(long byteCount) {
    return overflow == null ? byteCount : Math.min(byteCount, Math.max(1, capacityBytes));
  }

  public int getWaitingCount() {
    return waiting.size();
  }

  public int getWaitingCount(long ownerId) {
    return waiting.get(ownerId).size();
  }
}
