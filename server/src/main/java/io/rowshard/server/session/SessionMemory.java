package io.rowshard.server.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.admission.MemoryPool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Shares the session pool among high-water marks, outcomes, and the ranges being restored.
 *
 * <p>A mark is never evicted, since its loss could apply a mutation twice. Outcomes get half of the
 * pool, and are evicted when their memory is needed, so that no client can lock out another.
 */
public final class SessionMemory {
  /** A table may double, which takes twice its size, and must then leave as much free. */
  private static final int TABLE_HEADROOM_FACTOR = 4;

  private final EventLoop loop;
  private final CoalescedTask poller;
  private final MemoryPool pool;
  private final Counter evictions;
  private final EvictionQueue evictionQueue = new EvictionQueue();
  private final Set<Reservation> waitingReservations = new LinkedHashSet<>();
  private long outcomeBytes;
  private int grantedReservationCount;

  /** Counts in {@code evictions} each time that a session loses its outcomes in a range. */
  public SessionMemory(EventLoop loop, MemoryPool pool, Counter evictions) {
    this.loop = loop;
    poller = new CoalescedTask(loop, this::poll);
    this.pool = pool;
    this.evictions = evictions;
  }

  /** Returns whether {@code range} may add a session, or be copied by a split. */
  public boolean admitsSession(RangeSessions range) {
    return evictUntilFree(TABLE_HEADROOM_FACTOR * range.getTableBytes());
  }

  /**
   * Returns whether a session may add an outcome with {@code dataBytes} of payload and row key. It
   * must leave as much free as it then holds in {@code range}, so large consumers wait first.
   */
  public boolean admitsOutcome(RangeSessions range, SessionId id, long dataBytes) {
    // The cap lets an outcome of any size be admitted.
    long addedBytes =
        Math.min(RetainedOutcome.computeMemoryBytes(dataBytes), getMaxOutcomeBytes() / 4);
    // The requirement falls if the session's own outcomes are evicted.
    LongSupplier requiredBytes = () -> 2 * (range.getOutcomeBytes(id) + addedBytes);
    return requiredBytes.getAsLong() <= pool.getFreeBytes() + outcomeBytes
        && evictUntil(
            () ->
                requiredBytes.getAsLong()
                    <= Math.min(pool.getFreeBytes(), getMaxOutcomeBytes() - outcomeBytes));
  }

  /**
   * Queues a reservation for sessions that are about to be restored. {@code onGranted} runs later,
   * unless the reservation is closed first.
   */
  public Reservation reserve(long sizeBytes, Runnable onGranted) {
    Reservation reservation = new Reservation(sizeBytes, onGranted);
    waitingReservations.add(reservation);
    schedulePoll();
    return reservation;
  }

  /** Returns the size to reserve for a checkpoint whose manifest does not state it. */
  public long getDefaultRestoreBytes() {
    return pool.getLimitBytes() / 4;
  }

  /** Evicts the outcomes that restores have added beyond their limit, and grants reservations. */
  public void poll() {
    boolean areOutcomesWithinLimit = evictUntil(() -> outcomeBytes <= getMaxOutcomeBytes());
    for (Reservation reservation : List.copyOf(waitingReservations)) {
      // One restore at a time may exceed the pool, so that new sessions cannot starve it.
      if (reservation.sizeBytes <= Math.max(0, pool.getFreeBytes())
          || (grantedReservationCount == 0
              && (evictUntilFree(reservation.sizeBytes)
                  || (areOutcomesWithinLimit && evictUntilFree(0))))) {
        reservation.grant();
      }
    }
  }

  void resizeTable(long oldBytes, long newBytes) {
    pool.resize(oldBytes, newBytes);
  }

  /** Follows a change of {@code outcomes}, which had {@code oldBytes}, or 0 if they are new. */
  void updateOutcomes(SessionOutcomes outcomes, long oldBytes) {
    pool.resize(oldBytes, outcomes.getMemoryBytes());
    outcomeBytes += outcomes.getMemoryBytes() - oldBytes;
    evictionQueue.update(outcomes, oldBytes, getNowMillis());
  }

  void removeOutcomes(SessionOutcomes outcomes) {
    pool.release(outcomes.getMemoryBytes());
    outcomeBytes -= outcomes.getMemoryBytes();
    evictionQueue.remove(outcomes, outcomes.getMemoryBytes());
  }

  private long getMaxOutcomeBytes() {
    return pool.getLimitBytes() / 2;
  }

  /** Evicts nothing if even the memory of all outcomes is less than what is missing. */
  private boolean evictUntilFree(long sizeBytes) {
    return sizeBytes <= pool.getFreeBytes() + outcomeBytes
        && evictUntil(() -> sizeBytes <= pool.getFreeBytes());
  }

  private boolean evictUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      SessionOutcomes victim = evictionQueue.findVictim(getNowMillis());
      if (victim == null) {
        return false;
      }
      victim.range.evictOutcomes(victim);
      evictions.increment();
    }
    return true;
  }

  private long getNowMillis() {
    return NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }

  private void schedulePoll() {
    if (!waitingReservations.isEmpty()) {
      poller.requestRun();
    }
  }

  /** One restore's position in the queue, and then its memory. */
  public final class Reservation {
    private final Runnable onGranted;
    private long sizeBytes;
    private boolean isGranted;

    private Reservation(long sizeBytes, Runnable onGranted) {
      this.sizeBytes = sizeBytes;
      this.onGranted = onGranted;
    }

    private void grant() {
      if (waitingReservations.remove(this)) {
        isGranted = true;
        grantedReservationCount++;
        pool.reserve(sizeBytes);
        onGranted.run();
      }
    }

    /** Replaces the estimate of a granted reservation with the measured size. */
    public void resize(long newBytes) {
      pool.resize(sizeBytes, newBytes);
      sizeBytes = newBytes;
      schedulePoll();
    }

    /** Leaves the queue, or releases the memory. */
    public void close() {
      waitingReservations.remove(this);
      if (isGranted) {
        isGranted = false;
        grantedReservationCount--;
        resize(0);
      }
    }
  }
}
