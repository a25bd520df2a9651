package io.rowshard.server.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.session.SessionTable.Field;
import io.rowshard.storage.StorageClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One range's duplicate detection: for each client session, the highest sequence applied and the
 * outcomes not yet acknowledged. It is logged with each mutation and flushed with the data, so it
 * moves, splits and recovers with the range.
 *
 * <p>Entries expire, and two floors record how much has expired. A wrong clock can therefore cause
 * a refusal or an unknown outcome, but never a second application.
 *
 * <pre>
 * checkpoint: formatVersion:u8 expiredFloorMillis:u64 outcomeFloorMillis:u64 session*
 * session:    id:u128 highestSequence:u64 deadlineMillis:u64 outcomeCount:u32 {@link RetainedOutcome}*
 * </pre>
 */
public final class RangeSessions {
  private static final int FORMAT_VERSION = 2;
  private static final int CHECKPOINT_HEADER_BYTES = 17;
  private static final int ENCODED_SESSION_BYTES = 36;
  private static final int OUTCOME_MEMORY_BYTES = 96;

  /** Keeps a jump of the cluster time from dropping an entry that was only just written. */
  private static final long MIN_RETENTION_MILLIS = 5_000;

  /** One reading of the cluster time and of the monotonic clock. */
  public record Now(long clusterMillis, long monotonicMillis) {
    public static Now read(StorageClock clock, EventLoop loop) {
      return new Now(clock.getTimeMillis(), NANOSECONDS.toMillis(loop.getMonotonicNanos()));
    }
  }

  private final SessionTable table = new SessionTable();

  /** The unacknowledged outcomes, in sequence order, of the few sessions that have any. */
  private final Map<SessionId, List<RetainedOutcome>> outcomes = new HashMap<>();

  /** The highest deadline of a dropped session. */
  private long expiredFloorMillis;

  /** The highest deadline of an outcome that was dropped without acknowledgement. */
  private long outcomeFloorMillis;

  private long outcomeMemoryBytes;
  private long encodedOutcomeBytes;

  /** Restores a checkpoint, which is empty for a new range. */
  public RangeSessions(byte[] checkpoint, Now now) throws IOException {
    if (checkpoint.length == 0) {
      return;
    }
    ByteBuf source = Unpooled.wrappedBuffer(checkpoint);
    int formatVersion = source.readUnsignedByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "session checkpoint has format version "
              + formatVersion
              + ", expected 1 to "
              + FORMAT_VERSION);
    }
    expiredFloorMillis = source.readLong();
    outcomeFloorMillis = source.readLong();
    while (source.isReadable()) {
      SessionId id = SessionId.read(source);
      advanceSession(id, source.readLong(), source.readLong(), now);
      for (int remaining = source.readInt(); remaining > 0; remaining--) {
        retainOutcome(id, RetainedOutcome.read(source));
      }
    }
  }

  /** Returns the size of the result of {@link #createCheckpoint}. */
  public long getCheckpointBytes() {
    return CHECKPOINT_HEADER_BYTES
        + (long) ENCODED_SESSION_BYTES * table.getSessionCount()
        + encodedOutcomeBytes;
  }

  public byte[] createCheckpoint() {
    ByteBuf target =
        Unpooled.wrappedBuffer(new byte[Math.toIntExact(getCheckpointBytes())]).clear();
    target.writeByte(FORMAT_VERSION).writeLong(expiredFloorMillis).writeLong(outcomeFloorMillis);
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      if (table.isUsed(slot)) {
        List<RetainedOutcome> retained = getOutcomes(slot);
        table.getId(slot).write(target);
        target.writeLong(table.get(slot, Field.HIGHEST_SEQUENCE));
        target.writeLong(table.get(slot, Field.DEADLINE_MILLIS)).writeInt(retained.size());
        retained.forEach(outcome -> outcome.write(target));
      }
    }
    return target.array();
  }

  /** Returns the highest sequence decided for a session, or 0 if the session is not known. */
  public long getHighestSequence(SessionId id) {
    int slot = table.find(id);
    return slot == SessionTable.ABSENT ? 0 : table.get(slot, Field.HIGHEST_SEQUENCE);
  }

  /** Returns the latest deadline of a known session. */
  public long getDeadlineMillis(SessionId id) {
    return table.get(table.find(id), Field.DEADLINE_MILLIS);
  }

  public @Nullable RetainedOutcome findOutcome(SessionId id, long sequence) {
    List<RetainedOutcome> retained = outcomes.getOrDefault(id, List.of());
    int index =
        Collections.binarySearch(Lists.transform(retained, RetainedOutcome::sequence), sequence);
    return index < 0 ? null : retained.get(index);
  }

  /**
   * Returns whether a mutation with this deadline may have been applied by a session that has
   * expired.
   */
  public boolean isExpired(long deadlineMillis) {
    return deadlineMillis <= expiredFloorMillis;
  }

  /** Returns whether the absence of an outcome with this deadline proves that there was none. */
  public boolean hasAllOutcomes(long deadlineMillis) {
    return deadlineMillis > outcomeFloorMillis;
  }

  /** Records that a session's mutation, which is above its highest sequence, has been decided. */
  public void advanceSession(SessionId id, long sequence, long deadlineMillis, Now now) {
    int slot = table.add(id, sequence);
    long latestMillis = Math.max(table.get(slot, Field.DEADLINE_MILLIS), deadlineMillis);
    long remainingMillis = Math.max(latestMillis - now.clusterMillis(), MIN_RETENTION_MILLIS);
    table.set(slot, Field.DEADLINE_MILLIS, latestMillis);
    table.set(slot, Field.MONOTONIC_DEADLINE_MILLIS, now.monotonicMillis() + remainingMillis);
  }

  /** Keeps the outcome of the mutation that the session has just advanced to. */
  public void retainOutcome(SessionId id, RetainedOutcome outcome) {
    List<RetainedOutcome> retained = outcomes.computeIfAbsent(id, unused -> new ArrayList<>(1));
    retained.add(outcome);
    table.set(table.find(id), Field.OUTCOME_COUNT, retained.size());
    outcomeMemoryBytes += OUTCOME_MEMORY_BYTES + outcome.payload().length;
    encodedOutcomeBytes += outcome.getEncodedBytes();
  }

  /**
   * Drops the outcomes below {@code sequence}, except the ascending {@code unknownSequences}, and
   * returns whether there were any.
   */
  public boolean acknowledgeOutcomes(SessionId id, long sequence, long[] unknownSequences) {
    int slot = table.find(id);
    List<RetainedOutcome> retained = slot == SessionTable.ABSENT ? List.of() : getOutcomes(slot);
    int previousCount = retained.size();
    if (!retained.isEmpty() && retained.get(0).sequence() < sequence) {
      dropOutcomes(
          slot,
          outcome ->
              outcome.sequence() < sequence
                  && Arrays.binarySearch(unknownSequences, outcome.sequence()) < 0);
    }
    return retained.size() < previousCount;
  }

  /** Drops the outcomes and sessions that have expired, and returns the number of sessions. */
  public int expireSessions(Now now) {
    int previousCount = table.getSessionCount();
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      while (table.isUsed(slot) && expireOutcomes(slot, now)) {
        expiredFloorMillis = Math.max(expiredFloorMillis, table.get(slot, Field.DEADLINE_MILLIS));
        table.remove(slot);
      }
    }
    table.trim();
    return previousCount - table.getSessionCount();
  }

  /** Drops a session's expired outcomes, and returns whether the session itself has expired. */
  private boolean expireOutcomes(int slot, Now now) {
    long deadlineMillis = table.get(slot, Field.DEADLINE_MILLIS);
    // How long ago the deadline passed, by the slower of the two clocks.
    long ageMillis =
        Math.min(
            now.clusterMillis() - deadlineMillis,
            now.monotonicMillis() - table.get(slot, Field.MONOTONIC_DEADLINE_MILLIS));
    long outcomeCount = table.get(slot, Field.OUTCOME_COUNT);
    // A single outcome may wait for its session's deadline, which saves a lookup in most sweeps.
    if (outcomeCount > 1 || (outcomeCount == 1 && ageMillis > Limits.OUTCOME_RETENTION_MILLIS)) {
      long cutoffMillis = deadlineMillis + ageMillis - Limits.OUTCOME_RETENTION_MILLIS;
      for (RetainedOutcome outcome : getOutcomes(slot)) {
        if (outcome.deadlineMillis() < cutoffMillis) {
          outcomeFloorMillis = Math.max(outcomeFloorMillis, outcome.deadlineMillis());
        }
      }
      dropOutcomes(slot, outcome -> outcome.deadlineMillis() < cutoffMillis);
    }
    return ageMillis > 0 && table.get(slot, Field.OUTCOME_COUNT) == 0;
  }

  private List<RetainedOutcome> getOutcomes(int slot) {
    return table.get(slot, Field.OUTCOME_COUNT) == 0
        ? List.of()
        : requireNonNull(outcomes.get(table.getId(slot)));
  }

  private void dropOutcomes(int slot, Predicate<RetainedOutcome> filter) {
    List<RetainedOutcome> retained = getOutcomes(slot);
    retained.removeIf(
        outcome -> {
          boolean dropped = filter.test(outcome);
          if (dropped) {
            outcomeMemoryBytes -= OUTCOME_MEMORY_BYTES + outcome.payload().length;
            encodedOutcomeBytes -= outcome.getEncodedBytes();
          }
          return dropped;
        });
    table.set(slot, Field.OUTCOME_COUNT, retained.size());
    if (retained.isEmpty()) {
      outcomes.remove(table.getId(slot));
    }
  }

  /** Returns an estimate of the heap that this object retains. */
  public long getMemoryBytes() {
    return table.getMemoryBytes() + outcomeMemoryBytes;
  }
}
