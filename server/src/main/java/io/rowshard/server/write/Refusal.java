package io.rowshard.server.write;

import io.rowshard.protocol.WriteOutcome;

/**
 * The reason that an attempt had no effect.
 *
 * @param appliesToBatch false if the reason concerns only one mutation, so that the later ones in
 *     its batch may be retried
 */
record Refusal(WriteOutcome outcome, String reason, int retryAfterMillis, boolean appliesToBatch) {
  static final Refusal WRONG_OWNER = new Refusal(WriteOutcome.WRONG_OWNER, "", 0, true);

  static Refusal retryAfter(int retryAfterMillis, String reason) {
    return new Refusal(WriteOutcome.RETRY, reason, retryAfterMillis, true);
  }

  /** Returns a refusal that makes the client pause all its writes to this server. */
  static Refusal pauseServer(int retryAfterMillis, String reason) {
    return new Refusal(WriteOutcome.OVERLOADED, reason, retryAfterMillis, true);
  }

  static Refusal failBatch(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, 0, true);
  }

  static Refusal failMutation(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, 0, false);
  }
}
