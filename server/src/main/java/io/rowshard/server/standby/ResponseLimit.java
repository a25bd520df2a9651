package io.rowshard.server.standby;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.stream.ChangeFormat;

/**
 * Chooses the byte limit of the requests to one server of the primary.
 *
 * <p>A request holds its limit of memory for a whole round trip. With equal limits, the servers
 * with little to send would delay one with a backlog, so each gets twice its last demand. A
 * response that times out is lost whole, so a window that follows the link's speed bounds the limit
 * too.
 */
final class ResponseLimit {
  private static final int MIN_BYTES = 1 << 10;
  private static final int MAX_BYTES = 4 << 20;
  private static final int INITIAL_WINDOW_BYTES = 64 << 10;

  /** A response within the first time can double the window, and one after the second halves it. */
  private static final long FAST_RESPONSE_NANOS = SECONDS.toNanos(2);

  private static final long SLOW_RESPONSE_NANOS = SECONDS.toNanos(10);

  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long demandBytes;

  /** Whether the last response lacked a page with a large cell, which needs the whole demand. */
  private boolean isPageWithheld;

  /** {@code poolBytes} is shared by the requests to {@code serverCount} servers. */
  int chooseBytes(long poolBytes, int serverCount) {
    long maxBytes = Longs.constrainToRange(poolBytes / 2, MIN_BYTES, windowBytes);
    long minBytes = Longs.constrainToRange(poolBytes / 4 / serverCount, MIN_BYTES, maxBytes);
    return Ints.saturatedCast(
        isPageWithheld
            ? demandBytes + maxBytes
            : Longs.constrainToRange(2 * demandBytes, minBytes, maxBytes));
  }

  void recordResponse(int limitBytes, int responseBytes, int newDemandBytes, long elapsedNanos) {
    demandBytes = newDemandBytes;
    // A demand counts the bytes of a state twice.
    isPageWithheld =
        demandBytes > Math.max(limitBytes, 2L * responseBytes) + ChangeFormat.MAX_EXCESS_BYTES;
    if (elapsedNanos > SLOW_RESPONSE_NANOS) {
      halveWindow(limitBytes);
    } else if (elapsedNanos < FAST_RESPONSE_NANOS) {
      windowBytes =
          Longs.constrainToRange(
              2 * demandBytes, windowBytes, Math.min(2 * windowBytes, MAX_BYTES));
    }
  }

  void recordTimeout(int limitBytes) {
    isPageWithheld = false;
    halveWindow(limitBytes);
  }

  private void halveWindow(int limitBytes) {
    windowBytes = Math.max(MIN_BYTES, Math.min(windowBytes, limitBytes) / 2);
  }
}
