package io.rowshard.server.write;

import io.rowshard.protocol.client.WriteOutcome;

/**
 * The reason that an attempt had no effect.
 *
 * @param appliesToBatch false if the reason concerns only one mutation, so that the later ones in
 *     its batch may be retried
 * @param needsBarrier whether the refusal is final but would be wrong from a former owner, so that
 *     its reply must wait until the ownership is confirmed
 */
record Refusal(
    WriteOutcome outcome,
    String reason,
    int retryAfterMillis,
    boolean appliesToBatch,
    boolean needsBarrier) {
  static final Refusal WRONG_OWNER = new Refusal(WriteOutcome.WRONG_OWNER, "", 0, true, false);

  static Refusal retryAfter(int retryAfterMillis, String reason) {
    return new Refusal(WriteOutcome.RETRY, reason, retryAfterMillis, true, false);
  }

  /** Returns a refusal that makes the client pause all its writes to this server. */
  static Refusal pauseServer(int retryAfterMillis, String reason) {
    return new Refusal(WriteOutcome.OVERLOADED, reason, retryAfterMillis, true, false);
  }

  /** A former owner may lack a grant that has returned. */
  static Refusal denyAccess(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, 0, true, true);
  }

  static Refusal failBatch(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, 0, true, false);
  }

  static Refusal failMutation(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, 0, false, false);
  }
}
