package io.rowshard.coordinator.health;

import static io.rowshard.coordinator.health.Member.excludeDecommissioned;
import static io.rowshard.coordinator.health.Member.selectMembers;
import static io.rowshard.coordinator.health.ServerHealth.Condition.IN_OUTAGE;
import static io.rowshard.coordinator.health.ServerHealth.Condition.MISSING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SERVING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SILENT;
import static io.rowshard.coordinator.health.ServerHealth.Condition.STALLED;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.coordinator.health.Eviction.Severity;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The load that may be displaced at one time: that of a quarter of the servers, and at least two.
 * Beyond it, the cause is probably shared, and the other servers would become slow too.
 *
 * <p>A machine is one fault, and so is a failing rack, however many servers it has lost so far. No
 * other server depends on a decommissioned one, so it counts neither as a fault nor in the
 * cluster's size.
 */
final class FaultBudget {
  /** Planned moves leave the rest of the budget to the servers that are worse. */
  private static final double SHEDDING_SHARE = 0.75;

  /** Shedding for CPU pressure alone leaves the rest to the servers whose delay is high. */
  private static final double EARLY_SHEDDING_SHARE = 0.5;

  /**
   * One round of evictions that no probe has confirmed takes at most this share of the machines.
   */
  private static final double ROUND_SHARE = 0.25;

  /** However many servers are down, this share of the others may lose its capacity. */
  private static final double MIN_SPARE_SHARE = 0.1;

  private final List<Member> members;
  private final List<Eviction> recentEvictions;

  /** Those of the recent evictions whose server has not returned. */
  private final List<Eviction> absences;

  private final long maxServerCount;
  private final long maxMachineCount;

  /** The machines on which a server is silent, although its process has not ended. */
  private final Set<String> silentMachines;

  private final @Nullable String failingRack;

  /** The capacity, in servers, that running servers may lose. Here a rack counts as its size. */
  private final double spareCapacity;

  private final double loadRatio;

  /**
   * Takes the state before this evaluation's evictions. A server counts as uninterrupted unless it
   * has returned after {@code interruptionNanos}. {@code downCount} servers are in service, but
   * have no log.
   */
  FaultBudget(
      List<Member> allMembers,
      int downCount,
      List<Eviction> recentEvictions,
      long interruptionNanos) {
    members = excludeDecommissioned(allMembers);
    this.recentEvictions = List.copyOf(recentEvictions);
    Set<Integer> memberIds =
        allMembers.stream().map(member -> member.observed.serverId()).collect(toSet());
    absences =
        recentEvictions.stream().filter(each -> !memberIds.contains(each.serverId())).toList();
    int serverCount = members.size() + absences.size();
    maxServerCount = computeMaxFaultCount(serverCount);
    maxMachineCount = computeMaxFaultCount(listLocations(members).distinct().count());
    silentMachines =
        members.stream()
            .filter(member -> member.observed.liveness() == Liveness.FAILED)
            .map(member -> member.observed.machine())
            .collect(toSet());
    String rack = findRackOfMostFailures();
    // Otherwise the rack may just be the last to return from an outage.
    long uninterruptedCount =
        selectMembers(members, SERVING, STALLED).stream()
            .filter(member -> !member.observed.rack().equals(rack))
            .mapToLong(member -> member.observed.lastReturnNanos())
            .filter(nanos -> nanos == 0 || nanos <= interruptionNanos)
            .count();
    failingRack = 2 * uninterruptedCount >= serverCount ? rack : null;
    long survivorCount =
        members.stream()
            .filter(member -> !member.observed.liveness().isAtLeast(Liveness.UNREACHABLE))
            .filter(member -> !isInFailingRack(member))
            .count();
    int totalCount = members.size() + downCount;
    long remainingCount = computeMaxFaultCount(totalCount) - (totalCount - survivorCount);
    loadRatio = (double) totalCount / Math.max(1, survivorCount);
    spareCapacity =
        Math.max(
            Math.max(1 / SHEDDING_SHARE, MIN_SPARE_SHARE * (double) survivorCount),
            (double) remainingCount);
  }

  static long computeMaxFaultCount(long count) {
    return Math.max(2, (count + 3) / 4);
  }

  /** Returns the rack with at least two of the absent machines, and over half of them, or null. */
  private @Nullable String findRackOfMostFailures() {
    Multiset<String> racks = HashMultiset.create();
    listLocations(selectMembers(members, SILENT, MISSING, IN_OUTAGE))
        .distinct()
        .forEach(location -> racks.add(location.rack()));
    return listLocations(selectMembers(members, MISSING, IN_OUTAGE))
        .map(Location::rack)
        .filter(rack -> !rack.isEmpty())
        .filter(rack -> racks.count(rack) >= 2 && 2 * racks.count(rack) > racks.size())
        .findFirst()
        .orElse(null);
  }

  /** Returns the location of each of {@code servers}, and of each evicted one that is absent. */
  private Stream<Location> listLocations(List<Member> servers) {
    return Stream.concat(
        servers.stream().map(member -> member.observed.getLocation()),
        absences.stream().map(Eviction::location));
  }

  boolean isInFailingRack(Member member) {
    return member.observed.rack().equals(failingRack);
  }

  /** Returns whether the server may be the next to fail of its machine or rack. */
  boolean isNearFailure(Member member) {
    return isInFailingRack(member) || silentMachines.contains(member.observed.machine());
  }

  /** Returns whether the faults of {@code affected} exceed what recent failures have left. */
  boolean isExceededBy(List<Member> affected) {
    List<Member> inService = excludeDecommissioned(affected);
    return !inService.isEmpty()
        && countFaults(listLocations(inService)) > maxServerCount
        && countFaults(listLocations(inService).distinct()) > maxMachineCount;
  }

  private long countFaults(Stream<Location> locations) {
    return locations.filter(location -> !location.rack().equals(failingRack)).count()
        + (failingRack == null ? 0 : 1);
  }

  /** Returns whether slow servers may lose further capacity by planned moves. */
  boolean allowsShedding() {
    return computeShedCapacity() < SHEDDING_SHARE * spareCapacity;
  }

  /** Returns whether servers whose delay is not yet high may lose further capacity. */
  boolean allowsEarlyShedding() {
    return computeShedCapacity() < EARLY_SHEDDING_SHARE * spareCapacity;
  }

  /** Returns the factor by which failures have raised the survivors' load. */
  double getLoadRatio() {
    return loadRatio;
  }

  /** Returns whether failures have taken the capacity on which earlier shedding relied. */
  boolean isSpareCapacityExceeded() {
    return computeShedCapacity() > spareCapacity;
  }

  /** Returns the first {@code candidates}, which send heartbeats, that one round may evict. */
  List<Member> limitEvictions(List<Member> candidates, Severity severity) {
    // A stall can follow its ranges to each next owner, so an eviction counts after the return too.
    long usedCount =
        severity == Severity.SLOW
            ? (long) computeLostCapacity()
            : recentEvictions.stream().filter(each -> each.cause().severity == severity).count();
    Set<String> machines =
        candidates.stream()
            .map(member -> member.observed.machine())
            .distinct()
            .limit((long) Math.ceil(ROUND_SHARE * (double) maxMachineCount))
            .collect(toSet());
    return candidates.stream()
        .filter(member -> machines.contains(member.observed.machine()))
        .limit(Math.max(0, maxServerCount - usedCount))
        .toList();
  }

  private double computeLostCapacity() {
    return (double) countFaults(listLocations(List.of())) + computeShedCapacity();
  }

  private double computeShedCapacity() {
    return members.stream().mapToDouble(member -> 1 - member.health.capacity().share()).sum();
  }
}
