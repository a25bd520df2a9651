package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.runtime.EventLoop;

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
   * Within a term, expiry follows a jump of most clocks at no more than this multiple of real time.
   * A faulty time server misleads all machines at once, and this leaves time to correct it.
   */
  private static final int MAX_RATE = 2;

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private long committedMillis;

  /** Whether this term has committed what passed while no coordinator was active. */
  private boolean hasCaughtUp;

  /** The latest that the time can be according to {@link #MAX_RATE}, or 0 before the first vote. */
  private long limitMillis;

  private long limitNanos;

  /** {@code loop} is the process's own, whose monotonic clock also advances during a pause. */
  public ExpiryTime(EventLoop loop, Metadata metadata, GroupCommitter committer) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    committedMillis = metadata.getExpiryTimeMillis();
  }

  /** Advances to the time that a majority of the machines say has passed. */
  public void advanceTo(ClusterTime time) {
    // Until a new cluster has a table, most of its machines may not have registered.
    if (time.getLatestMillis() != 0 && metadata.streamStoredTables().findAny().isPresent()) {
      commitStep(time);
    }
    if (!hasCaughtUp && time.getInitialMillis() != 0) {
      committer.runAfterCommit(() -> hasCaughtUp = true);
    }
  }

  private void commitStep(ClusterTime time) {
    updateLimit(time.getLatestMillis());
    long targetMillis = Math.min(time.getEarliestMillis(), limitMillis);
    if (targetMillis - metadata.getExpiryTimeMillis() >= STEP_MILLIS) {
      metadata.setExpiryTimeMillis(targetMillis);
      committer.runAfterCommit(() -> committedMillis = targetMillis);
    }
  }

  /** The limit follows the upper bound, which a minority's slow clocks cannot lower. */
  private void updateLimit(long latestMillis) {
    long nowNanos = loop.getMonotonicNanos();
    long reachableMillis =
        Math.max(limitMillis, metadata.getExpiryTimeMillis())
            + MAX_RATE * NANOSECONDS.toMillis(nowNanos - limitNanos);
    limitMillis = limitMillis == 0 ? latestMillis : Math.min(latestMillis, reachableMillis);
    limitNanos = nowNanos;
  }

  /** Adds {@code time} and the expiry time to a response for the owner of the open {@code log}. */
  public void addTimes(HeartbeatResponse.Builder response, Log log, ClusterTime time) {
    // A server opens its ranges once it has a time, and must not serve what expired during an
    // outage.
    response.setTime(hasCaughtUp ? time : time.toBuilder().clearInitialMillis().build());
    if (metadata.enforcesTableChanges(log)) {
      response.setExpiryTimeMillis(committedMillis);
    }
  }
}
