package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Advances the time by which cells and idempotency keys expire.
 *
 * <p>It is a value in metadata, and servers use it only as committed and never extrapolate it. It
 * is thus ordered with assignments and with changes of tables: a new owner starts at or above every
 * value that an earlier owner used, and no server combines a later value with a table's old
 * options.
 */
public final class ExpiryTime {
  /** Each step is a transaction, and delays expiry by up to its length. */
  private static final long STEP_MILLIS = 500;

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

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;

  /** The time of the snapshot that is being created, or {@link Long#MAX_VALUE}. */
  private final LongSupplier snapshotTimeMillis;

  private long committedMillis;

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
    committedMillis = metadata.getExpiryTimeMillis();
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
        commitStep(Math.min(time.getEarliestMillis(), limitMillis));
      }
    }
    if (!hasCaughtUp && time.getInitialMillis() != 0) {
      committer.runAfterCommit(() -> hasCaughtUp = true);
    }
  }

  private void commitStep(long targetMillis) {
    if (targetMillis - metadata.getExpiryTimeMillis() >= STEP_MILLIS) {
      metadata.setExpiryTimeMillis(targetMillis);
      committer.runAfterCommit(() -> committedMillis = targetMillis);
    }
  }

  private long computeReachableMillis(ClusterTime time, long serverLimitMillis) {
    long expiryMillis = metadata.getExpiryTimeMillis();
    boolean isVoteTrusted =
        expiryMillis == 0 || time.getEarliestMillis() - expiryMillis <= MAX_UNMEASURED_GAP_MILLIS;
    return Longs.max(
        Math.max(limitMillis, expiryMillis) + MAX_RATE * getLimitAgeMillis(),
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
    if (metadata.enforcesTableChanges(log)) {
      response
          .setExpiryTimeMillis(committedMillis)
          .setRetentionTimeMillis(Math.min(committedMillis, snapshotTimeMillis.getAsLong()));
    }
  }
}
