package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.cluster.TimeEstimate;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.StorageClock;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster time on one server, which it uses for timestamps, deadlines and expiry. The server's
 * own wall clock is only one vote at the coordinator. Confined to the event loop.
 *
 * <p>Without a coordinator the time advances with the monotonic clock, so writes continue. The
 * expiry time is a value from committed metadata, and stands still.
 */
public final class ServerClock implements StorageClock {
  /** The first measurement can be wrong by its whole round trip. */
  private static final long MAX_INITIAL_ROUND_TRIP_NANOS = SECONDS.toNanos(1);

  private final TimeEstimate time;
  private final CompletableFuture<Void> firstMeasurement = new CompletableFuture<>();
  private long expiryTimeMillis;

  public ServerClock(EventLoop loop) {
    time = new TimeEstimate(loop);
  }

  /** Returns the cluster time, or 0 until it {@link #isSet}. No range opens before that. */
  @Override
  public long getTimeMillis() {
    return time.getMillis();
  }

  @Override
  public long getExpiryTimeMillis() {
    return expiryTimeMillis;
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
    ClusterTime reported = response.getTime();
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
  }
}
