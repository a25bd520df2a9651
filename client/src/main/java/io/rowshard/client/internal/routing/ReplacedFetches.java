package io.rowshard.client.internal.routing;

import io.rowshard.client.internal.ClientContext;
import java.util.ArrayList;
import java.util.List;

/**
 * The unanswered fetches that the {@link Locator} no longer waits for. It cannot cancel them, and
 * after a rack's loss each answer has about 1 MB. So if the client or its link is what is slow,
 * each further request would delay all answers. This class postpones such requests.
 */
final class ReplacedFetches {
  /** The estimate follows the faster replies, so that a few slow servers hardly raise it. */
  private static final int RISE_DIVISOR = 16;

  private static final int FALL_DIVISOR = 2;

  private final ClientContext context;
  private final List<MapFetch> fetches = new ArrayList<>(0);
  private long replyNanos;

  ReplacedFetches(ClientContext context) {
    this.context = context;
  }

  void add(MapFetch fetch) {
    fetches.removeIf(MapFetch::isFinished);
    if (!fetch.isFinished()) {
      fetches.add(fetch);
    }
  }

  /** Records how long any server took to reply to a write. */
  void recordReply(long latencyNanos) {
    long excessNanos = Math.min(latencyNanos, context.tuning().unhealthyNanos()) - replyNanos;
    replyNanos += excessNanos / (excessNanos > 0 ? RISE_DIVISOR : FALL_DIVISOR);
  }

  /** Returns the time within which a server's answer is still to be expected. */
  long getAnswerNanos() {
    return 2 * replyNanos;
  }

  /** Returns whether an answer is arriving, or has had less time than replies usually take. */
  boolean isAnswerExpected(long nowNanos) {
    fetches.removeIf(MapFetch::isFinished);
    return fetches.stream()
        .anyMatch(
            fetch -> nowNanos - fetch.startNanos < getAnswerNanos() || fetch.isReceiving(nowNanos));
  }
}
