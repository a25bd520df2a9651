package io.rowshard.coordinator.health;

import static io.rowshard.coordinator.health.Member.excludeDecommissioned;
import static io.rowshard.coordinator.health.Member.selectMembers;
import static io.rowshard.coordinator.health.ServerHealth.Condition.IN_OUTAGE;
import static io.rowshard.coordinator.health.ServerHealth.Condition.MISSING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SERVING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SILENT;
import static io.rowshard.coordinator.health.ServerHealth.Condition.STALLED;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Doubles;
import io.rowshard.coordinator.health.Eviction.Severity;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The load that may be displaced at one time: that of a quarter of the servers, and at least two.
 * Beyond it, the cause is probably shared, and the other servers would become slow too.
 *
 * <p>A failing rack is one fault, however many servers it has lost so far. No other server depends
 * on a decommissioned one, so it counts neither as a fault nor in the cluster's size.
 */
final class FaultBudget {
  /** Planned moves leave the rest of the budget to the servers that are worse. */
  private static final double SHEDDING_SHARE = 0.75;

  /** One round of evictions that no probe has confirmed takes at most this share. */
  private static final double ROUND_SHARE = 0.25;

  private final List<Member> members;
  private final List<Eviction> recentEvictions;

  /** Those of the recent evictions whose server has not returned. */
  private final List<Eviction> absences;

  private final int maxFaultCount;
  private final @Nullable String failingRack;

  /**
   * Takes the state before this evaluation's evictions. A server counts as uninterrupted unless it
   * has returned after {@code interruptionNanos}.
   */
  FaultBudget(List<Member> allMembers, List<Eviction> recentEvictions, long interruptionNanos) {
    members = excludeDecommissioned(allMembers);
    this.recentEvictions = List.copyOf(recentEvictions);
    Set<Integer> memberIds =
        allMembers.stream().map(member -> member.observed.serverId()).collect(toSet());
    absences =
        recentEvictions.stream().filter(each -> !memberIds.contains(each.serverId())).toList();
    int serverCount = members.size() + absences.size();
    maxFaultCount = Math.max(2, (serverCount + 3) / 4);
    String rack = findRackOfMostFailures();
    // Otherwise the rack may just be the last to return from an outage.
    long uninterruptedCount =
        selectMembers(members, SERVING, STALLED).stream()
            .filter(member -> !member.observed.rack().equals(rack))
            .mapToLong(member -> member.observed.lastReturnNanos())
            .filter(nanos -> nanos == 0 || nanos <= interruptionNanos)
            .count();
    failingRack = 2 * uninterruptedCount >= serverCount ? rack : null;
  }

  /** Returns the rack with at least two of the absent servers, and over half of them, or null. */
  private @Nullable String findRackOfMostFailures() {
    List<String> failedRacks = listRacks(selectMembers(members, MISSING, IN_OUTAGE)).toList();
    Multiset<String> racks = LinkedHashMultiset.create(failedRacks);
    selectMembers(members, SILENT).forEach(member -> racks.add(member.observed.rack()));
    return failedRacks.stream()
        .filter(rack -> !rack.isEmpty())
        .filter(rack -> racks.count(rack) >= 2 && 2 * racks.count(rack) > racks.size())
        .findFirst()
        .orElse(null);
  }

  /** Returns the rack of each affected server, and of each that is evicted and still absent. */
  private Stream<String> listRacks(List<Member> affected) {
    return Stream.concat(
        affected.stream().map(member -> member.observed.rack()),
        absences.stream().map(Eviction::rack));
  }

  boolean isInFailingRack(Member member) {
    return member.observed.rack().equals(failingRack);
  }

  /** Returns whether the faults of {@code affected} exceed what recent failures have left. */
  boolean isExceededBy(List<Member> affected) {
    List<Member> inService = excludeDecommissioned(affected);
    return !inService.isEmpty() && countFaults(inService) > maxFaultCount;
  }

  private long countFaults(List<Member> affected) {
    return listRacks(affected).filter(rack -> !rack.equals(failingRack)).count()
        + (failingRack == null ? 0 : 1);
  }

  /** Returns whether slow servers may lose further capacity by planned moves. */
  boolean allowsShedding() {
    return computeLostCapacity() < SHEDDING_SHARE * maxFaultCount;
  }

  /** Returns how many servers that send heartbeats may be evicted in one round. */
  long getMaxEvictionCount(Severity severity) {
    // A stall can follow its ranges to each next owner, so an eviction counts after the return too.
    double usedCount =
        severity == Severity.SLOW
            ? computeLostCapacity()
            : recentEvictions.stream().filter(each -> each.cause().severity == severity).count();
    return (long)
        Math.ceil(
            Doubles.constrainToRange(maxFaultCount - usedCount, 0, ROUND_SHARE * maxFaultCount));
  }

  private double computeLostCapacity() {
    return countFaults(List.of())
        + members.stream().mapToDouble(member -> 1 - member.health.capacity().share()).sum();
  }
}
