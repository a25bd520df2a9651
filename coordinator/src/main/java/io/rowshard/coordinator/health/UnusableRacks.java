package io.rowshard.coordinator.health;

import static io.rowshard.coordinator.health.Member.canRecoverRanges;
import static io.rowshard.coordinator.health.Member.excludeDecommissioned;
import static io.rowshard.coordinator.health.Member.selectMembers;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SERVING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.STALLED;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * No file may lie in one rack while another has a live server. So if most servers of the largest
 * rack can use none elsewhere, those must go although they send heartbeats.
 *
 * <p>An idle log does not notice a hung disk, so one report suffices if all of those report that
 * their own disks hang or fail. A stalled log is no such evidence: it may wait for the reporter's
 * rack. Servers that can store their files without that rack stay, because it could not even
 * recover their logs.
 */
final class UnusableRacks {
  private UnusableRacks() {}

  /** Returns the servers that block the largest rack, or none. */
  static List<Member> findBlockingServers(
      List<Member> members, Predicate<Member> hasStallTimedOut) {
    List<Member> running = selectMembers(members, SERVING, STALLED);
    if (running.stream().noneMatch(member -> member.observed.blockedByOtherRacks())) {
      return List.of();
    }
    Map<String, List<Member>> racks =
        running.stream()
            .filter(member -> !member.observed.rack().isEmpty())
            .collect(
                Collectors.groupingBy(
                    member -> member.observed.rack(), TreeMap::new, Collectors.toList()));
    for (List<Member> rack : racks.values()) {
      long blockedCount =
          rack.stream().filter(member -> member.observed.blockedByOtherRacks()).count();
      if (2 * rack.size() >= members.size() && blockedCount > 0 && canRecoverRanges(rack)) {
        List<Member> others = new ArrayList<>(running);
        others.removeAll(rack);
        if (2 * blockedCount > rack.size()
            || excludeDecommissioned(others).stream()
                .allMatch(other -> other.observed.diskFaulty() && hasStallTimedOut.test(other))) {
          return canStoreFiles(others) ? List.of() : others;
        }
      }
    }
    return List.of();
  }

  /** Returns whether {@code servers} span three machines and two racks. */
  private static boolean canStoreFiles(List<Member> servers) {
    long rackCount =
        servers.stream()
            .map(member -> member.observed)
            .map(server -> server.rack().isEmpty() ? server.machine() : server.rack())
            .distinct()
            .count();
    return rackCount >= 2 && canRecoverRanges(servers);
  }
}
