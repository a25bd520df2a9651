package io.rowshard.coordinator.clock;

import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.runtime.EventLoop;

/**
 * Detects forward steps of wall clocks. It compares them with the <em>measured time</em>: the
 * highest result of an earlier vote, plus what a monotonic clock has measured since.
 */
final class ClockStepDetector {
  /** The error of the measured time: the vote's tolerance and three calls of up to 1 s. */
  static final long MAX_ERROR_MILLIS = ClockVote.TOLERANCE_MILLIS + 3_000;

  private final ExtrapolatedTime measuredTime;

  ClockStepDetector(EventLoop loop) {
    measuredTime = new ExtrapolatedTime(loop);
  }

  /** Returns the measured time, or 0 if no running node has seen a vote's result. */
  long getMeasuredMillis() {
    return measuredTime.getMillis();
  }

  /** Records that the time is at least {@code timeMillis}. Ignores 0. */
  void advanceTo(long timeMillis) {
    measuredTime.advanceTo(timeMillis);
  }

  /** Returns by how much {@code timeMillis} is ahead of the measured time, or 0 if within error. */
  long getStepMillis(long timeMillis) {
    long stepMillis = timeMillis - measuredTime.getMillis();
    return measuredTime.isSet() && stepMillis > MAX_ERROR_MILLIS ? stepMillis : 0;
  }
}
