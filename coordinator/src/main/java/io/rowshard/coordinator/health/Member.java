package io.rowshard.coordinator.health;

import io.rowshard.coordinator.health.ServerHealth.Condition;
import io.rowshard.protocol.Limits;
import java.util.List;
import java.util.Set;

/** One server during an evaluation of the {@link HealthPolicy}. */
final class Member {
  final Observation observed;
  ServerHealth health;

  Member(Observation observed, ServerHealth health) {
    this.observed = observed;
    this.health = health;
  }

  static List<Member> selectMembers(List<Member> members, Condition... conditions) {
    Set<Condition> selected = Set.of(conditions);
    return members.stream().filter(member -> selected.contains(member.health.condition())).toList();
  }

  static List<Member> excludeDecommissioned(List<Member> members) {
    return members.stream().filter(member -> !member.observed.decommissioned()).toList();
  }

  /** Without three machines no range can open, so an eviction would only unbalance the cluster. */
  static boolean canRecoverRanges(List<Member> survivors) {
    return survivors.stream()
            .map(member -> member.observed.machine())
            .distinct()
            .limit(Limits.REPLICA_COUNT)
            .count()
        == Limits.REPLICA_COUNT;
  }
}
