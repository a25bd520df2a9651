package io.rowshard.runtime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The memory for one kind of work. Work that can be refused or cut short asks {@link #admits} and
 * is then charged. Work that waits takes a {@link Reservation}: those of each owner are granted in
 * their order of arrival, and the owners in turn. Confined to one event loop.
 *
 * <p>A reservation above the limit runs alone. Pools can share an <em>overflow</em> pool, in which
 * it also reserves its excess, so that they do not all exceed their limits at once. The overflow is
 * always reserved second, and its holder waits for no other pool that shares it, so reservations
 * cannot deadlock.
 */
public final class MemoryPool {
  /**
   * A holder of the overflow yields it between two steps after this long, because a client or the
   * pacing of a merge can make a row take minutes. Between steps it has fewer copies of a cell.
   */
  private static final long OVERFLOW_TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One claim on memory. */
  public final class Reservation {
    private final long ownerId;
    private long byteCount;
    private final CompletableFuture<Void> grant = new CompletableFuture<>();
    private boolean isGranted;

    /** This reservation's part of {@link #usedBytes}. */
    private long heldBytes;

    private @Nullable Reservation excess;
    private long grantNanos;

    private Reservation(long ownerId, long byteCount) {
      this.ownerId = ownerId;
      this.byteCount = byteCount;
    }

    /** Completes when the work may use the memory, or fails if it is released before that. */
    public CompletableFuture<Void> awaitGrant() {
      return grant;
    }

    /**
     * In a pool with an overflow, each step after the grant must wait for this. It completes once
     * the bytes above the limit are reserved too, or fails if they are released before that.
     */
    public CompletableFuture<Void> awaitExcess() {
      yieldExcessIfDue();
      if (excess == null && overflow != null && isGranted && heldBytes < byteCount) {
        Reservation requested = overflow.reserve(ownerId, byteCount - heldBytes);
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
          && requireNonNull(loop).getMonotonicNanos() - excess.grantNanos
              >= OVERFLOW_TIME_SLICE_NANOS) {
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
      usedBytes += newHeldBytes - heldBytes;
      heldBytes = newHeldBytes;
    }

    /**
     * Adds {@code extraBytes} to the claim, and returns whether it could. A granted reservation
     * takes free memory ahead of the waiting ones.
     */
    public boolean tryGrow(long extraBytes) {
      if (isGranted) {
        if (excess != null || (usedBytes > heldBytes && usedBytes + extraBytes > limitBytes)) {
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
                    .formatted(usedBytes, waiting.size())));
      }
      scheduleGrants();
    }
  }

  private final @Nullable EventLoop loop;
  private final long capacityBytes;
  private final @Nullable MemoryPool overflow;

  /** By owner, in the order of their turns. */
  private final ListMultimap<Long, Reservation> waiting =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  private long limitBytes;
  private long usedBytes;

  /** Creates a pool that takes no reservations. */
  public MemoryPool(long limitBytes) {
    this(null, limitBytes, null);
  }

  public MemoryPool(EventLoop loop, long limitBytes) {
    this(loop, limitBytes, null);
  }

  public MemoryPool(@Nullable EventLoop loop, long limitBytes, @Nullable MemoryPool overflow) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    this.overflow = overflow;
    capacityBytes = limitBytes;
  }

  /** Queues a claim. It may be granted during this call. */
  public Reservation reserve(long ownerId, long byteCount) {
    Reservation reservation = new Reservation(ownerId, byteCount);
    waiting.put(ownerId, reservation);
    grantMemory();
    return reservation;
  }

  /** Returns a granted reservation, or null if it would wait or exceed the limit. */
  public @Nullable Reservation tryReserve(long ownerId, long byteCount) {
    return waiting.isEmpty() && byteCount <= getFreeBytes() ? reserve(ownerId, byteCount) : null;
  }

  private void scheduleGrants() {
    if (!waiting.isEmpty()) {
      requireNonNull(loop).execute(this::grantMemory);
    }
  }

  private void grantMemory() {
    while (!waiting.isEmpty()) {
      Reservation next = waiting.values().iterator().next();
      if (usedBytes > 0 && next.byteCount > getFreeBytes()) {
        return;
      }
      waiting.putAll(next.ownerId, Iterables.skip(waiting.removeAll(next.ownerId), 1));
      next.isGranted = true;
      next.grantNanos = requireNonNull(loop).getMonotonicNanos();
      next.setHeldBytes(subtractExcess(next.byteCount));
      next.grant.complete(null);
    }
  }

  /** Leaves at least one byte, so that a reservation above a limit of zero also runs alone. */
  private long subtractExcess(long byteCount) {
    return overflow == null ? byteCount : Math.min(byteCount, Math.max(1, limitBytes));
  }

  public int getWaitingCount() {
    return waiting.size();
  }

  public int getWaitingCount(long ownerId) {
    return waiting.get(ownerId).size();
  }

  /**
   * Sets the limit to {@code lentBytes} below its initial value, or above it if that is negative.
   * The use may then exceed it.
   */
  public void setLentBytes(long lentBytes) {
    limitBytes = capacityBytes - lentBytes;
  }

  /**
   * Returns whether one consumer may grow to {@code demandBytes}.
   *
   * <p>The first half of the pool is open to any demand, so no request is too large ever to be
   * admitted. Beyond it, a consumer must leave as much free as it holds. Large consumers are thus
   * refused first, and however many there are, they leave memory for smaller ones.
   */
  public boolean admits(long demandBytes) {
    return admits(demandBytes, 0);
  }

  /** Like {@link #admits(long)}, as if {@code exemptBytes} of the used memory were free. */
  public boolean admits(long demandBytes, long exemptBytes) {
    return isSpare(-exemptBytes) || 2 * demandBytes <= getFreeBytes() + exemptBytes;
  }

  /** Returns whether speculative work may take {@code byteCount} bytes. */
  public boolean isSpare(long byteCount) {
    return usedBytes + byteCount <= limitBytes / 2;
  }

  /** Returns whether more than half of the pool is in use. */
  public boolean isUnderPressure() {
    return !isSpare(0);
  }

  /** Counts {@code byteCount} bytes as used. The caller has decided that they are admitted. */
  public void charge(long byteCount) {
    usedBytes += byteCount;
  }

  /** Charges as much of {@code byteCount} as is free, and returns that. */
  public int chargeUpTo(int byteCount) {
    int chargedBytes = (int) Longs.constrainToRange(getFreeBytes(), 0, byteCount);
    charge(chargedBytes);
    return chargedBytes;
  }

  public void release(long byteCount) {
    checkState(byteCount <= usedBytes, "byteCount=%s exceeds usedBytes=%s", byteCount, usedBytes);
    usedBytes -= byteCount;
    scheduleGrants();
  }

  /** Replaces a charge of {@code oldBytes} with the measured size, which is already in use. */
  public void resize(long oldBytes, long newBytes) {
    release(oldBytes);
    charge(newBytes);
  }

  /** Returns the limit without any loan. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public long getFreeBytes() {
    return limitBytes - usedBytes;
  }
}
