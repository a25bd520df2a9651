package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Longs;
import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.runtime.EventLoop;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Advances the time by which cells and idempotency keys expire.
 *
 * <p>It is a value in metadata, and servers use it only as committed and never extrapolate it. It
 * is thus ordered with assignments and with changes of tables: a new owner starts at or above every
 * value that an earlier owner used, and no server combines a later value with a table's old
 * options.
 */
public final class ExpiryTime {
  /**
   * Expiry closes a gap that no monotonic clock has measured at this multiple of real time. After a
   * restart of all nodes, a long outage looks like a faulty time server, and this leaves time to
   * correct the latter.
   */
  private static final int MAX_RATE = 2;

  /**
   * A gap up to this length is closed at once, so that an ordinary restart delays no expiry. It is
   * thus also the most lifetime that a restart with wrong clocks can remove at once.
   */
  private static final long MAX_UNMEASURED_GAP_MILLIS = MINUTES.toMillis(15);

  /** A server whose map is older than this many steps receives none. */
  private static final int MAX_RECENT_STEP_COUNT = 32;

  /** A value that only servers with the table changes up to {@code mapVersion} may use. */
  private record Step(long timeMillis, long mapVersion) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;

  /** The time of the snapshot that is being created, or {@link Long#MAX_VALUE}. */
  private final LongSupplier snapshotTimeMillis;

  /** The next value to commit. The monotonic clock advances it while the vote has no result. */
  private final ExtrapolatedTime target;

  private final long termStartMillis;
  private final Queue<Step> committedSteps = EvictingQueue.create(MAX_RECENT_STEP_COUNT);
  private long votedMillis;

  /** Whether a vote of this term had a time to which expiry was allowed to advance. */
  private boolean hasAdvancedToVote;

  /** Whether this term has committed what passed while no coordinator was active. */
  private boolean hasCaughtUp;

  /** The latest that the time can be according to {@link #MAX_RATE}, or 0 before the first vote. */
  private long limitMillis;

  private long limitNanos;

  /** {@code loop} is the process's own, whose monotonic clock also advances during a pause. */
  public ExpiryTime(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      LongSupplier snapshotTimeMillis) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.snapshotTimeMillis = snapshotTimeMillis;
    termStartMillis = metadata.getExpiryTimeMillis();
    committedSteps.add(new Step(termStartMillis, metadata.getTableChangeVersion()));
    target = new ExtrapolatedTime(loop);
    target.setMillis(termStartMillis);
    limitNanos = loop.getMonotonicNanos();
  }

  /**
   * Advances to the time that a majority of the machines say has passed.
   *
   * @param serverLimitMillis the highest limit that a running server holds, or 0
   * @param rejectedStepMillis the step of the clocks that {@code time} ignores, or 0
   */
  public void advanceTo(ClusterTime time, long serverLimitMillis, long rejectedStepMillis) {
    boolean mayAdvance = ClockStepPauses.applyVote(metadata, time, rejectedStepMillis);
    if (time.getLatestMillis() != 0) {
      // Until a new cluster has a table, most of its machines may not have registered.
      boolean hasTables = metadata.streamStoredTables().findAny().isPresent();
      // The limit follows the upper bound, which a minority's slow clocks cannot lower.
      limitMillis =
          hasTables
              ? Math.min(time.getLatestMillis(), computeReachableMillis(time, serverLimitMillis))
              : time.getEarliestMillis();
      limitNanos = loop.getMonotonicNanos();
      if (hasTables && mayAdvance) {
        updateTarget(time);
      }
    }
    if (mayAdvance && target.isSet() && !isPrecise(time)) {
      // Running servers have measured the interval in which no coordinator was active.
      target.advanceTo(Math.min(time.getInitialMillis(), serverLimitMillis));
    }
    commitStep(target.getMillis());
    if (target.isSet()) {
      votedMillis = isPrecise(time) ? time.getEarliestMillis() : time.getInitialMillis();
      hasAdvancedToVote |= mayAdvance && votedMillis != 0;
    }
    if (!hasCaughtUp && time.getInitialMillis() != 0) {
      committer.runAfterCommit(() -> hasCaughtUp = true);
    }
  }

  private static boolean isPrecise(ClusterTime time) {
    return time.getLatestMillis() != 0
        && new Interval(time.getEarliestMillis(), time.getLatestMillis()).isWithinTolerance();
  }

  private void updateTarget(ClusterTime time) {
    long earliestMillis = time.getEarliestMillis();
    // The lower bound of an imprecise vote may be the reading of one slow clock.
    target.setMillis(
        Math.min(
            limitMillis,
            isPrecise(time) ? earliestMillis : Math.max(earliestMillis, target.getMillis())));
  }

  /**
   * Returns the time that has passed according to the clocks, which expiry may not have reached, or
   * 0 if it is not known.
   */
  public long getVotedMillis() {
    return votedMillis;
  }

  /**
   * Returns why the expiry time may still omit the period without a coordinator, or null. A command
   * that stores or pauses a cutoff must wait, or it revives the cells that expired in that period.
   */
  public @Nullable String findCutoffWaitReason() {
    if (votedMillis == 0) {
      return "the cluster time is not known yet";
    }
    return hasAdvancedToVote
        ? null
        : "after a rejected clock step, expiry waits for a majority of the clocks; see 'rowshard status'";
  }

  private void commitStep(long targetMillis) {
    if (targetMillis - metadata.getExpiryTimeMillis() >= TableExpiry.STEP_MILLIS) {
      metadata.setExpiryTimeMillis(targetMillis);
      Step step = new Step(targetMillis, metadata.getTableChangeVersion());
      committer.runAfterCommit(() -> committedSteps.add(step));
    }
  }

  private long computeReachableMillis(ClusterTime time, long serverLimitMillis) {
    long expiryMillis = metadata.getExpiryTimeMillis();
    boolean isVoteTrusted =
        expiryMillis == 0 || time.getEarliestMillis() - expiryMillis <= MAX_UNMEASURED_GAP_MILLIS;
    return Longs.max(
        Math.max(limitMillis, termStartMillis) + MAX_RATE * getLimitAgeMillis(),
        expiryMillis,
        serverLimitMillis,
        isVoteTrusted ? time.getEarliestMillis() : 0);
  }

  private long getLimitAgeMillis() {
    return NANOSECONDS.toMillis(loop.getMonotonicNanos() - limitNanos);
  }

  /** Adds {@code time} and the expiry time to a response for the owner of the open {@code log}. */
  public void addTimes(HeartbeatResponse.Builder response, Log log, ClusterTime time) {
    // A server opens its ranges once it has a time, and must not serve what expired during an
    // outage.
    response.setTime(hasCaughtUp ? time : time.toBuilder().clearInitialMillis().build());
    if (limitMillis != 0) {
      response.setExpiryLimitMillis(limitMillis + getLimitAgeMillis());
    }
    long committedMillis = 0;
    for (Step step : committedSteps) {
      if (metadata.enforcesTableChanges(log) || log.enforcesMapVersion(step.mapVersion())) {
        committedMillis = step.timeMillis();
      }
    }
    response
        .setExpiryTimeMillis(committedMillis)
        .setRetentionTimeMillis(Math.min(committedMillis, snapshotTimeMillis.getAsLong()));
  }
}
