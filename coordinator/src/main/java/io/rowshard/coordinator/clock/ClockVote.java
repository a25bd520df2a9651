package io.rowshard.coordinator.clock;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives bounds on the time from the wall clocks of the cluster's machines.
 *
 * <p>Each bound is supported by a majority of all machines, including those that do not respond. If
 * only a minority is wrong, that majority includes a correct clock, so the true time is within the
 * bounds. Wrong and missing clocks can only move the bounds apart.
 */
final class ClockVote {
  /** Clocks that differ by no more than this agree. */
  static final long TOLERANCE_MILLIS = 2_000;

  /** A closed interval of epoch milliseconds. */
  record Interval(long earliestMillis, long latestMillis) {
    boolean isWithinTolerance() {
      return latestMillis - earliestMillis <= TOLERANCE_MILLIS;
    }

    /**
     * Returns the gap by which this lies after {@code other}; negative if before, 0 if they
     * overlap.
     */
    long getLeadMillis(Interval other) {
      return Math.max(0, earliestMillis - other.latestMillis)
          + Math.min(0, latestMillis - other.earliestMillis);
    }

    private Interval extendTo(Interval other) {
      return new Interval(
          Math.min(earliestMillis, other.earliestMillis),
          Math.max(latestMillis, other.latestMillis));
    }
  }

  private final Set<String> machines = new HashSet<>();
  private final Map<String, Interval> readingsByMachine = new HashMap<>();

  /**
   * Adds one process, whose {@code reading} is null if it does not respond. A machine has one vote,
   * which covers the readings of all its processes.
   */
  void addProcess(String machine, @Nullable Interval reading) {
    machines.add(machine);
    if (reading != null) {
      readingsByMachine.merge(machine, reading, Interval::extendTo);
    }
  }

  int getMachineCount() {
    return machines.size();
  }

  int getRespondingMachineCount() {
    return readingsByMachine.size();
  }

  /** Returns the bounds, or null if no majority responds. */
  @Nullable Interval computeBounds() {
    int majorityCount = machines.size() / 2 + 1;
    Collection<Interval> readings = readingsByMachine.values();
    if (readings.size() < majorityCount) {
      return null;
    }
    long[] earliestMillis =
        readings.stream().mapToLong(Interval::earliestMillis).sorted().toArray();
    long[] latestMillis = readings.stream().mapToLong(Interval::latestMillis).sorted().toArray();
    return new Interval(
        earliestMillis[readings.size() - majorityCount], latestMillis[majorityCount - 1]);
  }
}
