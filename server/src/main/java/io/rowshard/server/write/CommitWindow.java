package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The uncommitted bytes that bulk writers may keep in the log: a minimum, plus what the log commits
 * in {@link #QUEUE_DELAY_NANOS} at its recent rate. The log commits in order, so any more would
 * delay every write. They wait in the fair scheduler instead.
 *
 * <p>While commits are faster than that delay, the window grows exponentially with its use.
 */
final class CommitWindow {
  private static final double QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(30);
  private static final long MIN_BYTES = 512 << 10;

  /** Small writers pass a full window, until this multiple of it is in use. */
  private static final int MAX_OVERCOMMIT = 3;

  private static final int HEADROOM_TO_DEMAND_RATIO = 16;

  /** Holders acknowledge groups in bursts, so the rate is an average over several of them. */
  private static final double AVERAGING_NANOS = MILLISECONDS.toNanos(300);

  /** The sum of the committed bytes, each decayed by its age at {@link #commitNanos}. */
  private double recentBytes;

  private long commitNanos;
  private long usedBytes;

  /** Returns whether a client with {@code demandBytes} of waiting writes may add records. */
  boolean admits(long demandBytes) {
    long windowBytes = getBytes();
    return usedBytes <= windowBytes
        || usedBytes + HEADROOM_TO_DEMAND_RATIO * demandBytes <= MAX_OVERCOMMIT * windowBytes;
  }

  /**
   * Counts an appended group, and returns its charge. One large record does not take the headroom;
   * {@link LargeRecordWindow} limits those.
   */
  long chargeGroup(int byteCount) {
    long chargedBytes = Math.min(byteCount, getBytes());
    usedBytes += chargedBytes;
    return chargedBytes;
  }

  void recordCommit(long chargedBytes, long nowNanos) {
    usedBytes -= chargedBytes;
    recentBytes =
        chargedBytes + recentBytes * StrictMath.exp((commitNanos - nowNanos) / AVERAGING_NANOS);
    commitNanos = nowNanos;
  }

  long getBytes() {
    return MIN_BYTES + (long) (recentBytes * QUEUE_DELAY_NANOS / AVERAGING_NANOS);
  }
}
