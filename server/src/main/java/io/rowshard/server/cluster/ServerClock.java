package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TimeEstimate;
import io.rowshard.protocol.cluster.TimeGap;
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

  private final EventLoop loop;
  private final TimeEstimate time;
  private final TimestampClock timestamps;

  private final FeatureGate features;

  /** Only heartbeats of cluster version 1 set this. */
  private final ExtrapolatedTime version1MeasuredTime;

  /** The coordinator's confirmed time, which the next coordinator needs too. */
  private final ExtrapolatedTime expiryLimit;

  private final ExtrapolatedTime extrapolatedExpiryTime;

  /** The local wall clock at the last heartbeat, advanced by the monotonic clock. */
  private final ExtrapolatedTime expectedWallClock;

  private final CompletableFuture<Void> firstMeasurement = new CompletableFuture<>();
  private long expiryTimeMillis;
  private long retentionTimeMillis;

  public ServerClock(EventLoop loop, FeatureGate features) {
    this.loop = loop;
    this.features = features;
    expectedWallClock = new ExtrapolatedTime(loop);
    time = new TimeEstimate(loop);
    timestamps = new TimestampClock(loop);
    version1MeasuredTime = new ExtrapolatedTime(loop);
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

  private boolean isVersion1() {
    return !features.isEnabled(Feature.TIME_CONFIRMATION);
  }

  /**
   * Returns the time beyond which the next coordinator rejects a step of the clocks, or 0. During a
   * gap, the cluster time follows the clocks, so there is none.
   */
  public long getMeasuredMillis() {
    if (isVersion1()) {
      return version1MeasuredTime.getMillis();
    }
    return isSet() && !hasUnconfirmedGap()
        ? Math.max(time.getMillis(), getLatestConfirmedMillis())
        : 0;
  }

  private long getLatestConfirmedMillis() {
    return Math.max(expiryLimit.getMillis(), extrapolatedExpiryTime.getMillis());
  }

  /** Returns whether overdue cells wait for an operator, instead of for the next heartbeats. */
  public boolean hasUnconfirmedGap() {
    return !isVersion1()
        && TimeGap.computeLengthMillis(time.getMillis(), getLatestConfirmedMillis()) != 0;
  }

  /**
   * Returns whether the local wall clock has stepped forward since the last heartbeat. If that is a
   * correction, timestamps lag by a step that no coordinator has stored, and after a restart of all
   * nodes it would count as an outage.
   */
  public boolean hasUnreportedStep() {
    return TimeGap.computeLengthMillis(loop.getWallClockMillis(), expectedWallClock.getMillis())
        != 0;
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
    return Math.min(time.getMillis(), getLatestConfirmedMillis());
  }

  @Override
  public long getExpiryTimeMillis() {
    return expiryTimeMillis;
  }

  /** No cell is overdue merely because two estimates of the time differ by their error. */
  @Override
  public long getDueExpiryTimeMillis() {
    long nowMillis = time.getMillis();
    long expectedMillis = extrapolatedExpiryTime.getMillis();
    long dueMillis = nowMillis - MAX_EXPIRY_DELAY_MILLIS;
    return TimeGap.computeLengthMillis(nowMillis, expectedMillis) == 0
        ? Math.min(expectedMillis - TableExpiry.STEP_MILLIS, dueMillis)
        : dueMillis;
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
    expectedWallClock.setMillis(loop.getWallClockMillis());
    advanceExpiryTime(response.getExpiryTimeMillis());
    retentionTimeMillis = Math.max(retentionTimeMillis, response.getRetentionTimeMillis());
    ClusterTime reported = response.getTime();
    if (!isVersion1()) {
      expiryLimit.advanceTo(response.getExpiryLimitMillis());
    } else if (response.getExpiryLimitMillis() != 0) {
      expiryLimit.setMillis(response.getExpiryLimitMillis());
    }
    if (roundTripNanos <= MAX_INITIAL_ROUND_TRIP_NANOS) {
      version1MeasuredTime.advanceTo(reported.getMeasuredMillis());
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
