package io.rowshard.testing.simulation.workload;

import static io.rowshard.testing.history.MixedRowHistory.MAX_TIMESTAMP_ERROR;

import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The options that a table may have had at each time, given when its alters began and returned. */
final class OptionsTimeline {

  private record Period(TableOptions options, long startNanos, long endNanos) {}

  private final List<Period> periods = new ArrayList<>();

  /** Records a call that sets {@code options}. If it fails, it may still take effect later. */
  void beginChange(TableOptions options, long nowNanos) {
    periods.add(new Period(options, nowNanos, WorkloadContext.NEVER));
  }

  /** Records that the latest change has returned, so that no earlier options apply any more. */
  void confirmChange(long nowNanos) {
    periods
        .subList(0, periods.size() - 1)
        .replaceAll(
            period ->
                new Period(period.options, period.startNanos, Math.min(period.endNanos, nowNanos)));
  }

  /**
   * Returns whether an entry whose write began at {@code writeNanos} can have outlived its
   * lifetime.
   */
  boolean allowsExpiry(
      Function<TableOptions, Duration> getLifetime, long writeNanos, long nowNanos) {
    for (Period period : periods) {
      Duration lifetime = getLifetime.apply(period.options);
      Duration maxAge =
          MAX_TIMESTAMP_ERROR.plusNanos(Math.min(nowNanos, period.endNanos) - writeNanos);
      if (!lifetime.isZero() && maxAge.compareTo(lifetime) >= 0) {
        return true;
      }
    }
    return false;
  }
}
