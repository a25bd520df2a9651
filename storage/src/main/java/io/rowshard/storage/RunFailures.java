package io.rowshard.storage;

import io.rowshard.runtime.ExponentialBackoff;

/** The failed jobs that had one run as an input. */
record RunFailures(int count, long retryAtNanos) {
  static final RunFailures NONE = new RunFailures(0, Long.MIN_VALUE);

  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  RunFailures addFailure(EngineContext engine) {
    long delayNanos =
        ExponentialBackoff.withMaxDoublings(
                engine.config().maintenanceIntervalNanos() / 2, MAX_BACKOFF_DOUBLINGS)
            .getDelayNanos(count);
    return new RunFailures(count + 1, engine.loop().getMonotonicNanos() + delayNanos);
  }
}
