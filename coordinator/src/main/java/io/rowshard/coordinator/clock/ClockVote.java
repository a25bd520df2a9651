package io.rowshard.coordinator.clock;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives bounds on the time from the wall clocks of the cluster's machines.
 *
 * <p>Each bound is supported by a quorum that includes a correct clock if only a minority of the
 * machines is wrong, so the true time is within the bounds. Machines that do not respond count
 * against a quorum, so wrong and missing clocks can only move the bounds apart.
 *
 * <p>Machines are known only by name. The servers' names are distinct machines, and so are the
 * coordinators', but a coordinator may run on a server's machine under another name.
 */
final class ClockVote {
  /** Clocks that differ by no more than this agree. */
  static final long TOLERANCE_MILLIS = 2_000;

  enum Role {
    COORDINATOR,
    SERVER
  }

  /** A closed interval of epoch milliseconds. */
  record Interval(long earliestMillis, long latestMillis) {
    boolean isWithinTolerance() {
      return latestMillis - earliestMillis <= TOLERANCE_MILLIS;
    }

    long getMidpointMillis() {
      return (earliestMillis + latestMillis) / 2;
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

  /** A number of machine names. One that has both roles counts as a server's. */
  private record Tally(int serverCount, int coordinatorCount) {
    int getNameCount() {
      return serverCount + coordinatorCount;
    }
  }

  private static final Comparator<Interval> LOWER_BOUND_ORDER =
      Comparator.comparingLong(Interval::earliestMillis).reversed();
  private static final Comparator<Interval> UPPER_BOUND_ORDER =
      Comparator.comparingLong(Interval::latestMillis);

  private final Set<String> machines = new HashSet<>();
  private final Set<String> serverMachines = new HashSet<>();
  private final Map<String, Interval> readingsByMachine = new HashMap<>();

  /** Each tick evaluates several quorums over the same readings, so they are sorted only once. */
  private final Map<Comparator<Interval>, List<Map.Entry<String, Interval>>> readingsByOrder =
      new HashMap<>();

  /**
   * Adds one process, whose {@code reading} is null if it does not respond. A machine has one vote,
   * which covers the readings of all its processes.
   */
  void addProcess(Role role, String machine, @Nullable Interval reading) {
    readingsByOrder.clear();
    machines.add(machine);
    if (role == Role.SERVER) {
      serverMachines.add(machine);
    }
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

  /**
   * Returns the bounds that a majority of all machines and a majority of the servers' machines
   * support, or null if too few respond.
   */
  @Nullable Interval computeBounds() {
    return findBounds(tally -> includesCorrectClock(tally) && isServerMajority(tally));
  }

  /** Returns the lower bound if both bounds exist and agree, or 0. */
  long computeAgreedMillis() {
    Interval bounds = computeBounds();
    return bounds != null && bounds.isWithinTolerance() ? bounds.earliestMillis() : 0;
  }

  /** Returns the time on which machines agree that must include a correct clock, or 0. */
  long computeCertainMillis() {
    return computeBounds() == null ? 0 : findAgreedMillis(this::includesCorrectClock);
  }

  /**
   * Returns the time on which a majority of the servers' machines agree, or 0. They must outnumber
   * the other coordinators, or they would be no majority even if each of those shared a machine.
   */
  long computeServerMajorityMillis() {
    int coordinatorCount = machines.size() - serverMachines.size();
    return findAgreedMillis(
        tally ->
            isServerMajority(tally)
                && tally.serverCount() > coordinatorCount - tally.coordinatorCount());
  }

  /** Returns how many machines' readings overlap {@code interval}. */
  long countMachines(Interval interval) {
    return readingsByMachine.values().stream()
        .filter(
            reading ->
                Math.max(reading.earliestMillis(), interval.earliestMillis())
                    <= Math.min(reading.latestMillis(), interval.latestMillis()))
        .count();
  }

  /**
   * Returns whether {@code tally} is a majority of the names, and at least half of the machines
   * even if each of its coordinators shares a machine with one of its servers.
   */
  private boolean includesCorrectClock(Tally tally) {
    int otherCount = machines.size() - tally.getNameCount();
    return tally.getNameCount() > otherCount
        && Math.max(tally.serverCount(), tally.coordinatorCount()) >= otherCount;
  }

  private boolean isServerMajority(Tally tally) {
    return 2 * tally.serverCount() > serverMachines.size();
  }

  private long findAgreedMillis(Predicate<Tally> isQuorum) {
    Interval bounds = findBounds(isQuorum);
    return bounds != null && bounds.isWithinTolerance() ? bounds.getMidpointMillis() : 0;
  }

  /**
   * Returns the latest time that a quorum has reached, and the earliest that one has not passed.
   */
  private @Nullable Interval findBounds(Predicate<Tally> isQuorum) {
    Interval lower = findDecidingReading(isQuorum, LOWER_BOUND_ORDER);
    Interval upper = findDecidingReading(isQuorum, UPPER_BOUND_ORDER);
    return lower == null || upper == null
        ? null
        : new Interval(lower.earliestMillis(), upper.latestMillis());
  }

  /** Counts the readings in {@code order}, and returns the one that completes a quorum. */
  private @Nullable Interval findDecidingReading(
      Predicate<Tally> isQuorum, Comparator<Interval> order) {
    List<Map.Entry<String, Interval>> readings =
        readingsByOrder.computeIfAbsent(order, this::sortReadings);
    int serverCount = 0;
    for (int index = 0; index < readings.size(); index++) {
      serverCount += serverMachines.contains(readings.get(index).getKey()) ? 1 : 0;
      if (isQuorum.test(new Tally(serverCount, index + 1 - serverCount))) {
        return readings.get(index).getValue();
      }
    }
    return null;
  }

  private List<Map.Entry<String, Interval>> sortReadings(Comparator<Interval> order) {
    return readingsByMachine.entrySet().stream().sorted(Map.Entry.comparingByValue(order)).toList();
  }
}
