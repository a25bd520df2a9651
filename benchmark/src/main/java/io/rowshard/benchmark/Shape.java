package io.rowshard.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.benchmark.workload.Phases;
import java.util.Locale;

/** Named defaults for a workload. Options override each value. */
enum Shape {
  /** Thousands of slow writers: 6,667 rows/s and 5,000 requests/s for each server. */
  FLEET(4_000, 200, 4, 1, new Phases(5, 15, 60)),
  /**
   * The fleet's load after two times to live, with device keys, cold counters and idempotency keys.
   */
  EQUILIBRIUM(4_000, 200, 4, 1, new Phases(20, 0, 0)),
  /** A few clients that put rows as fast as backpressure allows. */
  BULK(8, 10, 0, 0, new Phases(0, 5, 15)),
  /** One client that waits for each put. */
  SYNC(1, 0, 0, 0, new Phases(0, 10, 10)),
  /** Many clients that increment one counter. */
  HOT_COUNTER(200, 10, 100, 0, new Phases(5, 5, 20));

  private static final double FLEET_ROWS_PER_SECOND_PER_SERVER = 2_000_000.0 / 300;
  private static final double HOT_COUNTER_ROWS_PER_SECOND = 50_000;

  final int clientCount;
  final int lingerMillis;
  final double incrementPercent;
  final double appendPercent;

  @SuppressWarnings("ImmutableEnumChecker") // A record of integers.
  private final Phases phases;

  Shape(
      int clientCount,
      int lingerMillis,
      double incrementPercent,
      double appendPercent,
      Phases phases) {
    this.clientCount = clientCount;
    this.lingerMillis = lingerMillis;
    this.incrementPercent = incrementPercent;
    this.appendPercent = appendPercent;
    this.phases = phases;
  }

  Phases getPhases(int timeToLiveSeconds) {
    if (this != EQUILIBRIUM) {
      return phases;
    }
    checkArgument(timeToLiveSeconds > 0, "--shape %s needs --time-to-live", this);
    return new Phases(phases.rampSeconds(), 2 * timeToLiveSeconds, timeToLiveSeconds / 2);
  }

  /** Returns zero for a closed loop. */
  double getRowsPerSecond(int serverCount) {
    return switch (this) {
      case FLEET, EQUILIBRIUM -> Math.round(FLEET_ROWS_PER_SECOND_PER_SERVER * serverCount);
      case HOT_COUNTER -> HOT_COUNTER_ROWS_PER_SECOND;
      case BULK, SYNC -> 0;
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
