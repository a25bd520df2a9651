package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The uncommitted bytes that bulk writers may keep in the log: a minimum, plus what the log commits
 * in {@link #QUEUE_DELAY_NANOS} at its recent rate. The log commits in order, so any more would
 * delay every write. They wait in the fair scheduler instead.
 *
 * <p>While commits are faster than that delay, the window grows exponentially with its use.
 */
final class CommitWindow {
  private static final double QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(60);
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

  private record Step(long startOffset, long endOffset) {}

  /** The sum of the committed bytes, each decayed by its age at {@link #commitNanos}. */
  private double recentBytes;

  private long commitNanos;
  private long usedBytes;

  /** Only these count against bulk writers, so small ones cannot starve them. Oldest first. */
  private final Deque<Step> bulkSteps = new ArrayDeque<>();

  private long bulkBytes;

  /** Returns whether a client with {@code demandBytes} of waiting writes may add records. */
  boolean admits(long demandBytes) {
    return usedBytes <= SMALL_WRITER_FACTOR * getBytes()
        && (demandBytes <= MAX_SMALL_DEMAND_BYTES || bulkBytes <= getBytes());
  }

  /** Attributes the records between two log offsets to a client with {@code demandBytes}. */
  void chargeStep(long demandBytes, long startOffset, long endOffset) {
    if (demandBytes > MAX_SMALL_DEMAND_BYTES && endOffset > startOffset) {
      bulkSteps.addLast(new Step(startOffset, endOffset));
      bulkBytes += endOffset - startOffset;
    }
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

  void recordCommit(long chargedBytes, long committedOffset, long nowNanos) {
    // A step can end in the open group, which may not be appended before its writer continues.
    while (!bulkSteps.isEmpty() && bulkSteps.getFirst().startOffset < committedOffset) {
      Step step = bulkSteps.removeFirst();
      bulkBytes -= Math.min(step.endOffset, committedOffset) - step.startOffset;
      if (step.endOffset > committedOffset) {
        bulkSteps.addFirst(new Step(committedOffset, step.endOffset));
      }
    }
    usedBytes -= chargedBytes;
    recentBytes =
        chargedBytes + recentBytes * StrictMath.exp((commitNanos - nowNanos) / AVERAGING_NANOS);
    commitNanos = nowNanos;
  }

  long getBytes() {
    return MIN_BYTES + (long) (recentBytes * QUEUE_DELAY_NANOS / AVERAGING_NANOS);
  }
}
