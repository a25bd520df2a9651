package io.rowshard.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One range's duplicate detection: for each client session, the highest sequence applied and the
 * outcomes not yet acknowledged. It is logged with each mutation and flushed with the data, so it
 * moves, splits and recovers with the range.
 *
 * <p>Entries expire, and two floors remember how much has been forgotten. A wrong clock can
 * therefore cause a refusal or an unknown outcome, but never a second application.
 *
 * <pre>
 * checkpoint: formatVersion:u8 expiredFloorMillis:u64 outcomeFloorMillis:u64 session*
 * session:    id:u128 highestSequence:u64 deadlineMillis:u64 outcomeCount:u32 {@link RetainedOutcome}*
 * </pre>
 */
final class RangeSessions {
  private static final int FORMAT_VERSION = 1;
  private static final int SESSION_MEMORY_BYTES = 96;
  private static final int OUTCOME_MEMORY_BYTES = 64;

  /** Keeps a fast wall clock from dropping an entry that was only just written. */
  private static final long MIN_RETENTION_MILLIS = 5_000;

  /** One reading of both clocks. */
  record Now(long wallMillis, long monotonicMillis) {
    static Now read(EventLoop loop) {
      return new Now(loop.getWallClockMillis(), NANOSECONDS.toMillis(loop.getMonotonicNanos()));
    }
  }

  /** One client's state in this range. */
  static final class Session {
    private long highestSequence;
    private long deadlineMillis;

    /** The monotonic time at which {@link #deadlineMillis} passes. */
    private long monotonicDeadlineMillis;

    /** In sequence order; null if there is none, as for most sessions. */
    private @Nullable List<RetainedOutcome> outcomes;

    long getHighestSequence() {
      return highestSequence;
    }

    @Nullable RetainedOutcome findOutcome(long sequence) {
      if (outcomes == null) {
        return null;
      }
      int index =
          Collections.binarySearch(Lists.transform(outcomes, RetainedOutcome::sequence), sequence);
      return index < 0 ? null : outcomes.get(index);
    }

    /** Returns how long ago the deadline passed, by the slower of the two clocks. */
    private long getAgeMillis(Now now) {
      return Math.min(
          now.wallMillis() - deadlineMillis, now.monotonicMillis() - monotonicDeadlineMillis);
    }
  }

  private final Object2ObjectOpenHashMap<SessionId, Session> sessions =
      new Object2ObjectOpenHashMap<>(0);

  /** The highest deadline of a dropped session. */
  private long expiredFloorMillis;

  /** The highest deadline of an outcome that was dropped without acknowledgement. */
  private long outcomeFloorMillis;

  private long outcomeMemoryBytes;

  /** Restores a checkpoint, which is empty for a new range. */
  RangeSessions(byte[] checkpoint, Now now) throws IOException {
    if (checkpoint.length == 0) {
      return;
    }
    ByteBuf source = Unpooled.wrappedBuffer(checkpoint);
    int formatVersion = source.readUnsignedByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "session checkpoint has format version "
              + formatVersion
              + ", expected "
              + FORMAT_VERSION);
    }
    expiredFloorMillis = source.readLong();
    outcomeFloorMillis = source.readLong();
    while (source.isReadable()) {
      Session session = advance(SessionId.read(source), source.readLong(), source.readLong(), now);
      for (int remaining = source.readInt(); remaining > 0; remaining--) {
        retain(session, RetainedOutcome.read(source));
      }
    }
  }

  byte[] createCheckpoint() {
    ByteBuf target = Unpooled.buffer(64 + 48 * sessions.size());
    target.writeByte(FORMAT_VERSION).writeLong(expiredFloorMillis).writeLong(outcomeFloorMillis);
    sessions.forEach(
        (id, session) -> {
          List<RetainedOutcome> outcomes = session.outcomes == null ? List.of() : session.outcomes;
          id.write(target);
          target.writeLong(session.highestSequence).writeLong(session.deadlineMillis);
          target.writeInt(outcomes.size());
          outcomes.forEach(outcome -> outcome.write(target));
        });
    return ByteBufUtil.getBytes(target);
  }

  @Nullable Session find(SessionId id) {
    return sessions.get(id);
  }

  /** Returns whether a mutation with this deadline may have been applied and then forgotten. */
  boolean isExpired(long deadlineMillis) {
    return deadlineMillis <= expiredFloorMillis;
  }

  /** Returns whether the absence of an outcome with this deadline proves that there was none. */
  boolean hasAllOutcomes(long deadlineMillis) {
    return deadlineMillis > outcomeFloorMillis;
  }

  /** Records that a session's mutation, which is above its highest sequence, has been decided. */
  Session advance(SessionId id, long sequence, long deadlineMillis, Now now) {
    Session session = sessions.computeIfAbsent(id, unused -> new Session());
    session.highestSequence = sequence;
    session.deadlineMillis = Math.max(session.deadlineMillis, deadlineMillis);
    session.monotonicDeadlineMillis =
        now.monotonicMillis()
            + Math.max(session.deadlineMillis - now.wallMillis(), MIN_RETENTION_MILLIS);
    return session;
  }

  void retain(Session session, RetainedOutcome outcome) {
    if (session.outcomes == null) {
      session.outcomes = new ArrayList<>(1);
    }
    session.outcomes.add(outcome);
    outcomeMemoryBytes += OUTCOME_MEMORY_BYTES + outcome.payload().length;
  }

  /** Drops the outcomes below {@code sequence}, except the ascending {@code unknownSequences}. */
  void acknowledge(Session session, long sequence, long[] unknownSequences) {
    if (session.outcomes != null && session.outcomes.get(0).sequence() < sequence) {
      dropOutcomes(
          session,
          outcome ->
              outcome.sequence() < sequence
                  && Arrays.binarySearch(unknownSequences, outcome.sequence()) < 0);
    }
  }

  /** Drops the outcomes and sessions that have expired, and returns the number of sessions. */
  int expire(Now now) {
    int previousCount = sessions.size();
    for (Iterator<Session> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
      Session session = iterator.next();
      long ageMillis = session.getAgeMillis(now);
      if (session.outcomes != null) {
        long cutoffMillis = session.deadlineMillis + ageMillis - Limits.OUTCOME_RETENTION_MILLIS;
        for (RetainedOutcome outcome : session.outcomes) {
          if (outcome.deadlineMillis() < cutoffMillis) {
            outcomeFloorMillis = Math.max(outcomeFloorMillis, outcome.deadlineMillis());
          }
        }
        dropOutcomes(session, outcome -> outcome.deadlineMillis() < cutoffMillis);
      }
      if (ageMillis > 0 && session.outcomes == null) {
        expiredFloorMillis = Math.max(expiredFloorMillis, session.deadlineMillis);
        iterator.remove();
      }
    }
    return previousCount - sessions.size();
  }

  private void dropOutcomes(Session session, Predicate<RetainedOutcome> filter) {
    List<RetainedOutcome> outcomes = requireNonNull(session.outcomes);
    outcomes.removeIf(
        outcome -> {
          boolean dropped = filter.test(outcome);
          if (dropped) {
            outcomeMemoryBytes -= OUTCOME_MEMORY_BYTES + outcome.payload().length;
          }
          return dropped;
        });
    if (outcomes.isEmpty()) {
      session.outcomes = null;
    }
  }

  /** Returns an estimate of the heap that this object retains. */
  long getMemoryBytes() {
    return (long) SESSION_MEMORY_BYTES * sessions.size() + outcomeMemoryBytes;
  }
}
