package io.rowshard.coordinator.health;

import io.rowshard.protocol.proto.HeartbeatRequest;

/** What this term has heard from one server. Only the {@link FailureDetector} writes it. */
public final class ServerContact {
  Liveness liveness = Liveness.RESPONSIVE;
  HeartbeatRequest heartbeat = HeartbeatRequest.getDefaultInstance();

  /** The time of the last heartbeat or registration, or 0 if this term has seen neither. */
  long lastContactNanos;

  /** The time of the last registration, or of a later heartbeat that ended an absence, or 0. */
  long lastReturnNanos;

  /** The start of the last probe for silence, or 0. */
  long lastProbeNanos;

  final HeartbeatGaps gaps = new HeartbeatGaps();

  /** The highest recent delay, and the time of its report. */
  int peakDelayMillis;

  long peakNanos;

  int medianDelayMillis;
  int stepDelayMillis;
  double meanDelayMillis;

  boolean isLogStalled;

  /** The time until which a disk that was full counts as recently full, or 0. */
  long recentlyFullUntilNanos;

  public Liveness getLiveness() {
    return liveness;
  }

  /** Returns a moving average of the delays in the heartbeats of the last few seconds. */
  public double getMeanDelayMillis() {
    return meanDelayMillis;
  }

  /** Returns the last heartbeat of the current log, without its range loads. */
  public HeartbeatRequest getHeartbeat() {
    return heartbeat;
  }

  /** Returns whether the last heartbeat reported a log stall of at least the stall timeout. */
  public boolean isLogStalled() {
    return isLogStalled;
  }

  public boolean wasDiskRecentlyFull() {
    return lastContactNanos < recentlyFullUntilNanos;
  }

  public boolean isEstablished() {
    return lastContactNanos != 0;
  }
}
