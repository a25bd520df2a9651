package io.rowshard.server.session;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Shares the session pool among high-water marks, outcomes, and the ranges being restored.
 *
 * <p>A high-water mark is never evicted, since its loss could apply a mutation twice. When memory
 * is needed, marks beyond half of the pool are spilled to checkpoints. Outcomes get the other half,
 * and are evicted when their memory is needed, so that no client can lock out another.
 */
public final class SessionMemory {
  /** A table may double, which takes twice its size, and must then leave as much free. */
  private static final int TABLE_HEADROOM_FACTOR = 4;

  /** Spills free one part in this many of the pool beyond what is needed. */
  private static final int SPILL_HEADROOM_DIVISOR = 16;

  /** A refused write or split is repeated within this time. */
  private static final long REFUSAL_EXPIRY_MILLIS = 2 * RangeSessions.MIN_RETENTION_MILLIS;

  private final EventLoop loop;
  private final CoalescedTask poller;
  private final MemoryPool pool;
  private final Counter evictions;
  private final EvictionPolicy evictionPolicy = new EvictionPolicy();
  private final Set<Reservation> waitingReservations = new LinkedHashSet<>();

  /** Of the sessions that have outcomes in any range. Not iterated. */
  private final Object2LongOpenHashMap<SessionId> outcomeBytesBySession =
      new Object2LongOpenHashMap<>();

  /**
   * The highest deadline of an outcome whose eviction raised its range's floor, by 16 bits of its
   * session's random ID, which bounds this map. A collision can only make a resolve unknown.
   */
  private final Int2LongOpenHashMap evictionFloorsMillis = new Int2LongOpenHashMap();

  private long tableBytes;
  private long outcomeBytes;
  private int grantedReservationCount;

  /** The memory that all spilled marks would take. */
  private long spilledBytes;

  /** The largest recent requirement that had to wait for spills. Reloads leave it free. */
  private long refusedBytes;

  private long refusalExpiryMillis = Long.MIN_VALUE;

  /** The free memory that spills are to reach, or 0. */
  private long targetFreeBytes;

  private Runnable shortageListener = () -> {};

  /** Counts in {@code evictions} each time that a session loses its outcomes in a range. */
  public SessionMemory(EventLoop loop, MemoryPool pool, Counter evictions) {
    this.loop = loop;
    poller = new CoalescedTask(loop, this::poll);
    this.pool = pool;
    this.evictions = evictions;
  }

  /** Sets the task that schedules a call of {@link #updateSpillTarget}. */
  public void setShortageListener(Runnable listener) {
    shortageListener = listener;
  }

  /** Shrinks the pool by {@code lentBytes}, and requests spills if the marks then exceed it. */
  public void setLentBytes(long lentBytes) {
    pool.setLentBytes(lentBytes);
    if (lentBytes > 0) {
      boolean unused = tryRequestSpill(0);
    }
  }

  /** Returns how many bytes of marks remain to be spilled. At 0, the shortage has ended. */
  public long updateSpillTarget() {
    long missingBytes = Math.min(getExcessTableBytes(), targetFreeBytes - pool.getFreeBytes());
    if (missingBytes <= 0) {
      targetFreeBytes = 0;
    }
    return Math.max(0, missingBytes);
  }

  /** Returns whether {@code range} may add a session. A free slot needs no spill. */
  public boolean admitsSession(RangeSessions range) {
    return (!range.isTableFull() && getExcessTableBytes() > 0) || admitsDoubling(range);
  }

  /** Returns whether the table of {@code range} may grow, or be copied by a split. */
  public boolean admitsDoubling(RangeSessions range) {
    long requiredBytes = TABLE_HEADROOM_FACTOR * range.getTableBytes();
    return requiredBytes + range.getTableBytes() <= pool.getLimitBytes()
        && evictUntilFree(requiredBytes);
  }

  /** Returns how many copies of the table of {@code range} take half of the free memory. */
  public long countAdmittedCopies(RangeSessions range) {
    return pool.getFreeBytes() / 2 / Math.max(1, range.getTableBytes());
  }

  /**
   * Returns whether reloads of spilled marks may {@link #reserve} {@code sizeBytes}. They leave the
   * memory that an outcome of any size needs, or the writes that wait for them could be refused
   * until the next spill. If no spill can free that, a single reload proceeds anyway.
   *
   * <p>Once all spilled marks fit, a reload causes no spill, or each would cause the next reload.
   * Concurrent reloads then leave half of the free memory for outcomes.
   */
  public boolean admitsReload(long sizeBytes, boolean isOnlyReload) {
    if (tableBytes + spilledBytes + outcomeBytes + getRefusedBytes() <= pool.getLimitBytes()) {
      targetFreeBytes = 0;
      return isOnlyReload || sizeBytes + getRefusedBytes() <= pool.getFreeBytes() / 2;
    }
    long requiredBytes = sizeBytes + getMaxOutcomeBytes() / 2;
    return !tryRequestSpill(requiredBytes)
        && (isOnlyReload || requiredBytes <= pool.getFreeBytes());
  }

  /** Makes the outcomes of a session the last to be evicted, until the claim expires. */
  public void claimOutcomes(SessionId id) {
    if (outcomeBytesBySession.containsKey(id)) {
      evictionPolicy.renewClaim(id, getNowMillis());
    }
  }

  /**
   * Returns whether a session may add an outcome with {@code dataBytes} of payload and row key. It
   * must leave as much free as it then holds in {@code range}, so large consumers wait first.
   */
  public boolean admitsOutcome(RangeSessions range, SessionId id, long dataBytes) {
    return admitsOutcome(() -> range.getOutcomeBytes(id), dataBytes);
  }

  private boolean admitsOutcome(LongSupplier heldBytes, long dataBytes) {
    // The cap lets an outcome of any size be admitted.
    long addedBytes =
        Math.min(RetainedOutcome.computeMemoryBytes(dataBytes), getMaxOutcomeBytes() / 4);
    // The requirement falls if the session's own outcomes are evicted.
    LongSupplier requiredBytes = () -> 2 * (heldBytes.getAsLong() + addedBytes);
    return !tryAwaitSpill(requiredBytes.getAsLong())
        && requiredBytes.getAsLong() <= pool.getFreeBytes() + outcomeBytes
        && evictUntil(
            () ->
                requiredBytes.getAsLong()
                    <= Math.min(pool.getFreeBytes(), getMaxOutcomeBytes() - outcomeBytes));
  }

  /**
   * Like {@link #admitsOutcome}, for returned cells, which may be far larger than {@code
   * dataBytes}. One result in each range could fill the pool, so what the session holds in all
   * ranges counts.
   */
  public boolean admitsReturnedCells(SessionId id, long dataBytes) {
    return admitsOutcome(() -> outcomeBytesBySession.getLong(id), dataBytes);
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
    evictionPolicy.expireClaims(getNowMillis());
    boolean areOutcomesWithinLimit = evictUntil(() -> outcomeBytes <= getMaxOutcomeBytes());
    for (Reservation reservation : List.copyOf(waitingReservations)) {
      // One restore at a time may exceed the pool, so that new sessions cannot starve it.
      if (reservation.fitsFreeMemory()
          || (grantedReservationCount == 0
              && (evictUntilFree(reservation.sizeBytes)
                  || (areOutcomesWithinLimit && evictUntilFree(0))))) {
        reservation.grant();
      }
    }
  }

  void recordEviction(SessionId id, long deadlineMillis) {
    evictionFloorsMillis.put(
        (short) id.low(), Math.max(getEvictionFloorMillis(id), deadlineMillis));
  }

  long getEvictionFloorMillis(SessionId id) {
    return evictionFloorsMillis.get((short) id.low());
  }

  void resizeTable(long oldBytes, long newBytes) {
    pool.resize(oldBytes, newBytes);
    tableBytes += newBytes - oldBytes;
    if (newBytes < oldBytes) {
      schedulePoll();
    }
  }

  void addSpilledBytes(long addedBytes) {
    spilledBytes += addedBytes;
  }

  /** Follows a change of {@code outcomes}, which had {@code oldBytes}, or 0 if they are new. */
  void updateOutcomes(SessionOutcomes outcomes, long oldBytes) {
    pool.resize(oldBytes, outcomes.getMemoryBytes());
    addOutcomeBytes(outcomes.id, outcomes.getMemoryBytes() - oldBytes);
    evictionPolicy.updateOutcomes(outcomes, oldBytes, getNowMillis());
  }

  void removeOutcomes(SessionOutcomes outcomes) {
    pool.release(outcomes.getMemoryBytes());
    addOutcomeBytes(outcomes.id, -outcomes.getMemoryBytes());
    evictionPolicy.removeOutcomes(outcomes);
  }

  private void addOutcomeBytes(SessionId id, long addedBytes) {
    outcomeBytes += addedBytes;
    if (outcomeBytesBySession.addTo(id, addedBytes) + addedBytes == 0) {
      outcomeBytesBySession.removeLong(id);
    }
  }

  private long getExcessTableBytes() {
    return tableBytes - (pool.getLimitBytes() - getMaxOutcomeBytes());
  }

  /**
   * Requests spills and returns true, if {@code sizeBytes} are not free and marks are the cause.
   */
  private boolean tryRequestSpill(long sizeBytes) {
    if (sizeBytes <= pool.getFreeBytes() || getExcessTableBytes() <= 0) {
      return false;
    }
    long requestedBytes = sizeBytes + pool.getLimitBytes() / SPILL_HEADROOM_DIVISOR;
    if (requestedBytes > targetFreeBytes) {
      targetFreeBytes = requestedBytes;
      shortageListener.run();
    }
    return true;
  }

  /** Like {@link #tryRequestSpill}, and keeps reloads from taking the memory before the retry. */
  private boolean tryAwaitSpill(long sizeBytes) {
    if (!tryRequestSpill(sizeBytes)) {
      return false;
    }
    if (sizeBytes >= getRefusedBytes()) {
      refusedBytes = sizeBytes;
      refusalExpiryMillis = getNowMillis() + REFUSAL_EXPIRY_MILLIS;
    }
    return true;
  }

  private long getRefusedBytes() {
    return getNowMillis() < refusalExpiryMillis ? refusedBytes : 0;
  }

  private long getMaxOutcomeBytes() {
    return pool.getLimitBytes() / 2;
  }

  /** Evicts nothing while marks can be spilled, or if all outcomes hold less than is missing. */
  private boolean evictUntilFree(long sizeBytes) {
    return !tryAwaitSpill(sizeBytes)
        && sizeBytes <= pool.getFreeBytes() + outcomeBytes
        && evictUntil(() -> sizeBytes <= pool.getFreeBytes());
  }

  private boolean evictUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      SessionOutcomes victim = evictionPolicy.findVictim(getNowMillis());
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

    /** Grants it during this call if it fits. The poll would wait for an iteration of the loop. */
    public void grantIfFree() {
      if (fitsFreeMemory()) {
        grant();
      }
    }

    private boolean fitsFreeMemory() {
      return sizeBytes <= Math.max(0, pool.getFreeBytes());
    }

    private void grant() {
      if (waitingReservations.remove(this)) {
        isGranted = true;
        grantedReservationCount++;
        pool.charge(sizeBytes);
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
