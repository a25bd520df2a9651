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
public record Refusal(
    WriteOutcome outcome, String reason, boolean appliesToBatch, boolean needsBarrier) {
  static final Refusal WRONG_OWNER = new Refusal(WriteOutcome.WRONG_OWNER, "", true, false);

  static Refusal precedesLoss(long openAgeNanos) {
    return new Refusal(WriteOutcome.PRECEDES_LOSS, Long.toString(openAgeNanos), true, false);
  }

  /**
   * Returns whether this comes from {@link #failBatch}, which lets the client retry its resolves.
   */
  boolean exemptsResolves() {
    return outcome.isDenial() && appliesToBatch && !needsBarrier;
  }

  static Refusal retryLater(String reason) {
    return new Refusal(WriteOutcome.RETRY, reason, true, false);
  }

  /** Returns a refusal that makes the client pause all its writes to this server. */
  static Refusal pauseServer(String reason) {
    return new Refusal(WriteOutcome.OVERLOADED, reason, true, false);
  }

  /** A former owner may lack a grant that has returned. */
  static Refusal denyAccess(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, true, true);
  }

  static Refusal failBatch(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, true, false);
  }

  /** Fails one mutation with a {@linkplain WriteOutcome#isDenial denial} that depends on state. */
  static Refusal denyMutation(WriteOutcome outcome, String reason) {
    return new Refusal(outcome, reason, false, true);
  }

  static Refusal failMutation(String reason) {
    return new Refusal(WriteOutcome.DENIED, reason, false, false);
  }
}
