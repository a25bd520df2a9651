package io.rowshard.coordinator.clock;

import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.runtime.EventLoop;

/**
 * Detects forward steps of wall clocks. It compares them with the <em>measured time</em>: the
 * highest result of an earlier vote, plus what a monotonic clock has measured since.
 */
final class ClockStepDetector {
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

  /** Lowers the measured time to {@code timeMillis}, if it exceeds that by more than its error. */
  void lowerTo(long timeMillis) {
    if (TimeGap.computeLengthMillis(measuredTime.getMillis(), timeMillis) != 0) {
      measuredTime.setMillis(timeMillis);
    }
  }

  /** Returns by how much {@code timeMillis} is ahead of the measured time, or 0 if within error. */
  long getStepMillis(long timeMillis) {
    return TimeGap.computeLengthMillis(timeMillis, measuredTime.getMillis());
  }
}
