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
  private static final double QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(40);
  private static final long MIN_BYTES = 512 << 10;

  /** A client with at most this many waiting bytes is a small writer. */
  private static final int MAX_SMALL_DEMAND_BYTES = 32 << 10;

  /**
   * Small writers may use this multiple of the window. A server that lacks CPU commits slowly with
   * any window, and a write that waits costs it more.
   */
  private static final int SMALL_WRITER_FACTOR = 8;

  /** Holders acknowledge groups in bursts, so the rate is an average over several of them. */
  private static final double AVERAGING_NANOS = MILLISECONDS.toNanos(400);

  /** The sum of the committed bytes, each decayed by its age at {@link #commitNanos}. */
  private double recentBytes;

  private long commitNanos;
  private long usedBytes;

  /** Returns whether a client with {@code demandBytes} of waiting writes may add records. */
  boolean admits(long demandBytes) {
    return usedBytes
        <= getBytes() * (demandBytes <= MAX_SMALL_DEMAND_BYTES ? SMALL_WRITER_FACTOR : 1);
  }

  /**
   * Counts an appended group, and returns its charge. One large record does not stop small writers;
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
