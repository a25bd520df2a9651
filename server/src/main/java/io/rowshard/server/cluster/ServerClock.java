package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TimeEstimate;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.StorageClock;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster time on one server, which it uses for timestamps, deadlines and expiry. The server's
 * own wall clock is one vote at the coordinator, and is used only within the vote's bounds.
 * Confined to the event loop.
 *
 * <p>Without a coordinator the time advances with the monotonic clock, so writes continue. The
 * expiry time is a value from committed metadata, and stands still.
 */
public final class ServerClock implements StorageClock {
  /** The first measurement can be wrong by its whole round trip. */
  private static final long MAX_INITIAL_ROUND_TRIP_NANOS = SECONDS.toNanos(1);

  /** A cell is treated as live for at most this long after its time to live. */
  private static final long MAX_EXPIRY_DELAY_MILLIS = 2 * TableExpiry.STEP_MILLIS;

  private final TimeEstimate time;
  private final TimestampClock timestamps;

  /** Held for the next coordinator, as is {@link #expiryLimit}. */
  private final ExtrapolatedTime measuredTime;

  private final ExtrapolatedTime expiryLimit;
  private final ExtrapolatedTime extrapolatedExpiryTime;
  private final CompletableFuture<Void> firstMeasurement = new CompletableFuture<>();
  private long expiryTimeMillis;
  private long retentionTimeMillis;

  public ServerClock(EventLoop loop) {
    time = new TimeEstimate(loop);
    timestamps = new TimestampClock(loop);
    measuredTime = new ExtrapolatedTime(loop);
    expiryLimit = new ExtrapolatedTime(loop);
    extrapolatedExpiryTime = new ExtrapolatedTime(loop);
  }

  /** Returns the cluster time, or 0 until it {@link #isSet}. No range opens before that. */
  @Override
  public long getTimeMillis() {
    return time.getMillis();
  }

  @Override
  public long getTimestampMillis() {
    return timestamps.chooseTimestampMillis(time.getMillis());
  }

  /** Returns the highest {@code measured_millis} of a heartbeat, advanced to the present, or 0. */
  public long getMeasuredMillis() {
    return measuredTime.getMillis();
  }

  /** Returns the last {@code expiry_limit_millis} of a heartbeat, advanced to the present, or 0. */
  public long getExpiryLimitMillis() {
    return expiryLimit.getMillis();
  }

  /**
   * Returns the cluster time, less any gap that no monotonic clock has measured and that expiry has
   * not closed yet. Wrong clocks may have caused that gap.
   */
  public long getConfirmedTimeMillis() {
    return Math.min(
        time.getMillis(), Math.max(expiryLimit.getMillis(), extrapolatedExpiryTime.getMillis()));
  }

  @Override
  public long getExpiryTimeMillis() {
    return expiryTimeMillis;
  }

  /** No cell is overdue merely because the coordinator lets expiry lag after a long outage. */
  @Override
  public long getDueExpiryTimeMillis() {
    return Math.min(
        extrapolatedExpiryTime.getMillis() - TableExpiry.STEP_MILLIS,
        time.getMillis() - MAX_EXPIRY_DELAY_MILLIS);
  }

  @Override
  public long getRetentionTimeMillis() {
    return retentionTimeMillis;
  }

  /** Returns whether this process has learned the cluster time. Thread-safe. */
  public boolean isSet() {
    return firstMeasurement.isDone();
  }

  /** Returns a future that completes when this process has learned the cluster time. */
  public CompletableFuture<Void> awaitTime() {
    return firstMeasurement.copy();
  }

  void applyHeartbeat(HeartbeatResponse response, long roundTripNanos) {
    advanceExpiryTime(response.getExpiryTimeMillis());
    retentionTimeMillis = Math.max(retentionTimeMillis, response.getRetentionTimeMillis());
    ClusterTime reported = response.getTime();
    if (response.getExpiryLimitMillis() != 0) {
      expiryLimit.setMillis(response.getExpiryLimitMillis());
    }
    if (roundTripNanos <= MAX_INITIAL_ROUND_TRIP_NANOS) {
      measuredTime.advanceTo(reported.getMeasuredMillis());
    }
    if (reported.getLatestMillis() != 0) {
      timestamps.addMeasurement(
          reported.getEarliestMillis(), reported.getLatestMillis(), roundTripNanos);
    }
    if (!time.isSet()) {
      if (reported.getInitialMillis() != 0 && roundTripNanos <= MAX_INITIAL_ROUND_TRIP_NANOS) {
        time.addMeasurement(
            reported.getInitialMillis(), reported.getInitialMillis(), roundTripNanos);
        firstMeasurement.complete(null);
      }
    } else if (reported.getLatestMillis() != 0) {
      time.addMeasurement(reported.getEarliestMillis(), reported.getLatestMillis(), roundTripNanos);
    }
  }

  /** Adopts a committed expiry time. The map must hold the table options that preceded it. */
  public void advanceExpiryTime(long committedMillis) {
    expiryTimeMillis = Math.max(expiryTimeMillis, committedMillis);
    extrapolatedExpiryTime.advanceTo(committedMillis);
  }
}
