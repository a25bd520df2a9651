package io.rowshard.coordinator.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The rules of {@link ExpiryTime} in cluster version 1, which has no confirmation. Expiry closes a
 * gap at twice real time, and a stored step is assumed to be part of the next gap.
 */
final class Version1CatchUp {
  private static final int MAX_RATE = 2;

  private final EventLoop loop;
  private final Metadata metadata;
  private final long termStartMillis;
  private long limitMillis;
  private long limitNanos;

  /** Whether a vote of this term had a time to which expiry was allowed to advance. */
  private boolean hasAdvancedToVote;

  Version1CatchUp(EventLoop loop, Metadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
    termStartMillis = metadata.getExpiryTimeMillis();
    limitNanos = loop.getMonotonicNanos();
  }

  /**
   * Adds expiry pauses if {@code time} includes the stored step. Returns whether the expiry time
   * may advance to {@code time}.
   */
  boolean applyVote(ClusterTime time, long rejectedStepMillis) {
    boolean mayAdvance = rejectedStepMillis != 0 || tryClearStoredStep(time);
    hasAdvancedToVote |= mayAdvance && ExpiryTime.getVotedMillis(time) != 0;
    return mayAdvance;
  }

  private boolean tryClearStoredStep(ClusterTime time) {
    long storedStepMillis = metadata.getRejectedStepMillis();
    if (storedStepMillis == 0) {
      return true;
    }
    if (!ExpiryTime.isPrecise(time)) {
      return false;
    }
    long nowMillis = time.getEarliestMillis();
    long lengthMillis = Math.min(storedStepMillis, nowMillis - metadata.getExpiryTimeMillis());
    // A shorter gap contains no step: the clocks have returned to the measured time.
    if (lengthMillis > TimeGap.MAX_ERROR_MILLIS) {
      ClockStepPauses.addPauses(
          metadata,
          metadata.getTables(),
          nowMillis - lengthMillis,
          nowMillis,
          ExpiryPause.getDefaultInstance());
    }
    metadata.setRejectedStepMillis(0);
    return true;
  }

  /** Returns how far expiry may advance now. {@code time} must have bounds. */
  long advanceLimit(ClusterTime time, long serverLimitMillis, boolean hasTables) {
    long expiryMillis = metadata.getExpiryTimeMillis();
    boolean isVoteTrusted =
        expiryMillis == 0
            || time.getEarliestMillis() - expiryMillis <= ExpiryTime.MAX_RESTART_GAP_MILLIS;
    long nowNanos = loop.getMonotonicNanos();
    long reachableMillis =
        Longs.max(
            Math.max(limitMillis, termStartMillis)
                + MAX_RATE * NANOSECONDS.toMillis(nowNanos - limitNanos),
            expiryMillis,
            serverLimitMillis,
            isVoteTrusted ? time.getEarliestMillis() : 0);
    // The limit follows the upper bound, which a minority's slow clocks cannot lower.
    limitMillis =
        hasTables ? Math.min(time.getLatestMillis(), reachableMillis) : time.getEarliestMillis();
    limitNanos = nowNanos;
    return limitMillis;
  }

  /** See {@link ExpiryTime#findCutoffWaitReason}. */
  @Nullable String findCutoffWaitReason() {
    return hasAdvancedToVote
        ? null
        : "after a rejected clock step, expiry waits for a majority of the clocks; see 'rowshard status'";
  }

  /** Returns {@code time} with the field that servers of version 1 hold for the next term. */
  static ClusterTime.Builder addMeasuredTime(ClusterTime.Builder time, ClockMonitor clocks) {
    return time.setMeasuredMillis(clocks.getMeasuredMillis());
  }
}
