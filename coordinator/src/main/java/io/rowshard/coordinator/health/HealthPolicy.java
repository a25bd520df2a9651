package io.rowshard.coordinator.health;

import static io.rowshard.coordinator.health.ServerHealth.Condition.EVICTED;
import static io.rowshard.coordinator.health.ServerHealth.Condition.IN_OUTAGE;
import static io.rowshard.coordinator.health.ServerHealth.Condition.MISSING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SERVING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SILENT;
import static io.rowshard.coordinator.health.ServerHealth.Condition.STALLED;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.health.Action.Cause;
import io.rowshard.coordinator.health.Action.Evict;
import io.rowshard.coordinator.health.ServerHealth.Condition;
import io.rowshard.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which servers lose ranges, as a pure function of the observations and its previous state.
 *
 * <p>Fencing makes any eviction safe, so each decision is about cost. An eviction helps only if the
 * fault is that server's own and the others can carry its load. A symptom that many servers share
 * is therefore treated as an outage, and a server under extra load has longer timeouts. The loss of
 * one rack is a single fault, however many servers it has. No other server depends on a
 * decommissioned one, so it counts neither as a fault nor in the cluster's size.
 */
final class HealthPolicy {
  /** How long the recoveries after an eviction load the cluster, in stall timeouts. */
  private static final int RECOVERY_TIMEOUTS = 6;

  /** The stall timeouts of a server under extra load. With fewer, evictions can cascade. */
  private static final int LOADED_TIMEOUTS = 4;

  private static final int SHED_STEP_COUNT = 4;
  private static final double MAX_DISPLACED_SHARE = 0.03;

  /** A server that shed ranges would be slow again with them, so it waits longer for new ones. */
  private static final int SHED_QUARANTINES = 3;

  /**
   * Everything that one evaluation passes to the next.
   *
   * @param graceEndNanos the time until which servers {@link Condition#IN_OUTAGE} keep their ranges
   */
  record State(
      long timeNanos,
      long graceEndNanos,
      List<Evict> recentEvictions,
      Map<Integer, ServerHealth> servers) {
    static final State INITIAL = new State(0, 0, List.of(), Map.of());

    ServerHealth getHealth(int serverId) {
      return servers.getOrDefault(serverId, ServerHealth.INITIAL);
    }
  }

  record Decision(State state, List<Action> actions) {}

  /** One server during an evaluation. */
  private static final class Member {
    final Observation observed;
    ServerHealth health;

    Member(Observation observed, ServerHealth health) {
      this.observed = observed;
      this.health = health;
    }
  }

  private final CoordinatorConfig config;
  private final long nowNanos;
  private final long timeoutNanos;
  private final long silenceTimeoutNanos;
  private final List<Member> members;
  private final List<Evict> recentEvictions;
  private final List<Action> actions = new ArrayList<>();
  private long graceEndNanos;

  private HealthPolicy(
      CoordinatorConfig config, State previous, List<Observation> observations, long nowNanos) {
    this.config = config;
    this.nowNanos = nowNanos;
    timeoutNanos = config.getEffectiveStallTimeoutNanos();
    // A return means cold processes and recoveries, or a silence that was no failure.
    boolean hasRecentReturn =
        observations.stream()
            .mapToLong(Observation::lastReturnNanos)
            .anyMatch(nanos -> nanos != 0 && nowNanos - nanos < RECOVERY_TIMEOUTS * timeoutNanos);
    silenceTimeoutNanos = hasRecentReturn ? timeoutNanos : config.silenceTimeoutNanos();
    graceEndNanos = previous.graceEndNanos();
    members =
        observations.stream()
            .map(observed -> new Member(observed, previous.getHealth(observed.serverId())))
            .toList();
    long horizonNanos = nowNanos - (RECOVERY_TIMEOUTS + LOADED_TIMEOUTS) * timeoutNanos;
    recentEvictions = new ArrayList<>(previous.recentEvictions());
    recentEvictions.removeIf(eviction -> eviction.timeNanos() < horizonNanos);
  }

  /** Evaluates the servers that have an open log. {@code nowNanos} counts from the term's start. */
  static Decision evaluateServers(
      CoordinatorConfig config, State previous, List<Observation> observations, long nowNanos) {
    HealthPolicy policy = new HealthPolicy(config, previous, observations, nowNanos);
    Predicate<Observation> isLatencyHigh = Slowness.createLatencyTest(observations);
    double elapsedTimeouts = (double) (nowNanos - previous.timeNanos()) / config.slowTimeoutNanos();
    for (Member member : policy.members) {
      policy.updateCondition(member);
      policy.updateSlowness(member, isLatencyHigh.test(member.observed), elapsedTimeouts);
    }
    // At the start of a term, the extent of an outage is not known yet.
    if (nowNanos >= policy.silenceTimeoutNanos) {
      List<Member> lostRack = policy.findLostRack();
      policy.detectOutage(lostRack);
      policy.evictMissingServers(lostRack);
      if (config.evictionEnabled()) {
        policy.evictUnusableRacks();
        policy.evictStalledServers();
        policy.evictServersWithOldTables();
        policy.relieveSlowServers();
      }
    }
    Map<Integer, ServerHealth> servers = new HashMap<>(previous.servers());
    policy.members.forEach(member -> servers.put(member.observed.serverId(), member.health));
    return new Decision(
        new State(nowNanos, policy.graceEndNanos, policy.recentEvictions, servers), policy.actions);
  }

  private void updateCondition(Member member) {
    Observation observed = member.observed;
    if (member.health.condition() == IN_OUTAGE) {
      if (observed.lastContactNanos() < member.health.sinceNanos()) {
        return;
      }
      // The grace period lasts for as long as servers keep returning.
      graceEndNanos = nowNanos + config.startupGraceNanos();
    }
    Condition condition =
        switch (observed.liveness()) {
          case RESPONSIVE -> observed.logStallNanos() < timeoutNanos / 3 ? SERVING : STALLED;
          case SILENT -> SILENT;
          case UNREACHABLE, FAILED, DEAD -> MISSING;
        };
    member.health = member.health.withCondition(condition, nowNanos);
    if (observed.failedOpen() && member.health.isEligible(nowNanos)) {
      quarantineServer(member, 1, false);
    }
  }

  private void updateSlowness(Member member, boolean isLatencyHigh, double elapsedTimeouts) {
    Slowness slowness = member.health.slowness().addSample(isLatencyHigh, elapsedTimeouts);
    member.health = member.health.withSlowness(slowness.hasRecovered() ? Slowness.NONE : slowness);
    if (slowness.hasRecovered()) {
      quarantineServer(member, SHED_QUARANTINES, false);
    }
  }

  /**
   * Returns the servers of the only rack that sends no heartbeat, or none. Half of the cluster must
   * have run without interruption, or the rack may just be the last to return from an outage.
   */
  private List<Member> findLostRack() {
    List<Member> running = excludeDecommissioned(selectMembers(SERVING, STALLED));
    Map<String, List<Member>> silentRacks =
        excludeDecommissioned(selectMembers(SILENT, MISSING, IN_OUTAGE)).stream()
            .filter(member -> !member.observed.rack().isEmpty())
            .collect(
                Collectors.groupingBy(
                    member -> member.observed.rack(), HashMap::new, Collectors.toList()));
    running.forEach(member -> silentRacks.remove(member.observed.rack()));
    if (silentRacks.size() != 1) {
      return List.of();
    }
    List<Member> rack = silentRacks.values().iterator().next();
    long uninterruptedCount =
        running.stream()
            .mapToLong(member -> member.observed.lastReturnNanos())
            .filter(nanos -> nanos == 0 || nowNanos - nanos >= config.startupGraceNanos())
            .count();
    int memberCount = excludeDecommissioned(members).size();
    long serverCount = memberCount + countEvictedServers();
    int faultCount = memberCount - running.size() - rack.size() + 1;
    return 2 * uninterruptedCount >= serverCount && faultCount <= getMaxFaultCount(serverCount)
        ? rack
        : List.of();
  }

  /** When many servers are missing, a restart or a network fault is more likely than their loss. */
  private void detectOutage(List<Member> lostRack) {
    List<Member> missing = excludeDecommissioned(selectMembers(MISSING));
    if (missing.isEmpty()) {
      return;
    }
    // The servers that have returned since these were last seen were missing together with them.
    long lastContactNanos =
        missing.stream()
            .mapToLong(member -> member.observed.lastContactNanos())
            .max()
            .orElseThrow();
    List<Member> affected = new ArrayList<>(missing);
    selectMembers(SERVING, STALLED).stream()
        .filter(member -> member.observed.lastReturnNanos() > lastContactNanos)
        .forEach(affected::add);
    if ((lostRack.isEmpty() && isWidespread(affected))
        || !canRecoverRanges(selectMembers(SERVING, STALLED, SILENT))) {
      missing.forEach(member -> member.health = member.health.withCondition(IN_OUTAGE, nowNanos));
      graceEndNanos = nowNanos + config.startupGraceNanos();
    }
  }

  private void evictMissingServers(List<Member> lostRack) {
    List<Member> survivors = selectMembers(SERVING, STALLED);
    // A rack is evicted in one change of the map, when the last of its probes has ended.
    boolean isRackDecided =
        lostRack.stream().allMatch(member -> hasFailed(member) || !hasRecentContact(member));
    List<Member> failed =
        selectMembers(MISSING, IN_OUTAGE).stream()
            .filter(member -> lostRack.contains(member) ? isRackDecided : !isInGracePeriod(member))
            .filter(this::hasFailed)
            .filter(member -> config.evictionEnabled() || member.observed.leaving())
            .toList();
    if (failed.isEmpty() || !canRecoverRanges(survivors)) {
      return;
    }
    // One round at most doubles the survivors' load.
    List<Member> failedInService = excludeDecommissioned(failed);
    if (failedInService.size() > survivors.size()) {
      failed = failedInService.subList(0, survivors.size());
      graceEndNanos = nowNanos + config.startupGraceNanos();
    }
    for (Member member : failed) {
      evictServer(
          member, member.observed.liveness() == Liveness.DEAD ? Cause.CRASH : Cause.SILENCE);
    }
  }

  private boolean isInGracePeriod(Member member) {
    return member.health.isInOutage() && nowNanos < graceEndNanos;
  }

  /** Returns whether the detection of a failure of the server may still be in progress. */
  private boolean hasRecentContact(Member member) {
    return nowNanos - member.observed.lastContactNanos() < 2 * timeoutNanos;
  }

  private boolean hasFailed(Member member) {
    return member.observed.liveness() == Liveness.DEAD
        || (member.observed.liveness() == Liveness.FAILED
            && nowNanos - member.observed.lastContactNanos()
                >= getTimeoutNanos(member, silenceTimeoutNanos));
  }

  /**
   * No file may lie in one rack while another has a live server. So if most servers of the largest
   * rack can use none elsewhere, those must go although they send heartbeats. An idle log does not
   * notice a hung disk, so one report suffices if all of those report that their own disks hang or
   * fail. A stalled log is no such evidence: it may wait for the reporter's rack. Servers that can
   * store their files without that rack stay, because it could not even recover their logs.
   */
  private void evictUnusableRacks() {
    List<Member> running = selectMembers(SERVING, STALLED);
    if (running.stream().noneMatch(member -> member.observed.blockedByOtherRacks())) {
      return;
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
        if (2 * blockedCount <= rack.size()
            && !excludeDecommissioned(others).stream()
                .allMatch(other -> other.observed.diskFaulty() && hasStallTimedOut(other))) {
          continue;
        }
        // The reports can be older than the return of a server.
        boolean areReportsCurrent =
            others.stream()
                .allMatch(other -> nowNanos - other.observed.lastReturnNanos() >= 2 * timeoutNanos);
        if (areReportsCurrent && !canStoreFiles(others)) {
          others.forEach(other -> evictServer(other, Cause.UNUSABLE_RACK));
        }
        return;
      }
    }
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

  private void evictStalledServers() {
    List<Member> stalled = selectMembers(STALLED);
    // A log may be waiting for a follower that has just failed.
    boolean isFailurePending =
        selectMembers(SILENT, MISSING, IN_OUTAGE, EVICTED).stream().anyMatch(this::hasRecentContact)
            || recentEvictions.stream()
                .anyMatch(eviction -> nowNanos - eviction.timeNanos() < timeoutNanos);
    if (isFailurePending || isWidespread(stalled) || !canRecoverRanges(selectMembers(SERVING))) {
      return;
    }
    long loadDelayNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Slowness.computeLatencyLimitMillis(
                selectMembers(SERVING, STALLED).stream().map(member -> member.observed).toList()));
    // The limit also contains a stall that follows the ranges to each next owner.
    long recentCount =
        recentEvictions.stream().filter(eviction -> eviction.cause() == Cause.LOG_STALL).count();
    stalled.stream()
        .filter(member -> member.observed.logStallNanos() > loadDelayNanos)
        .filter(member -> member.observed.rangeCount() > 0)
        .filter(this::hasStallTimedOut)
        .limit(Math.max(0, (long) getMaxDisplacedServerCount() - recentCount))
        .forEach(member -> evictServer(member, Cause.LOG_STALL));
  }

  private boolean hasStallTimedOut(Member member) {
    return member.observed.logStallNanos() >= getTimeoutNanos(member, timeoutNanos)
        // The lack of a coordinator can stall a log, so this term must have seen the stall last.
        && nowNanos - member.health.sinceNanos() >= timeoutNanos / 2;
  }

  /** Every table command waits for such a server, so it has as long as one without heartbeats. */
  private void evictServersWithOldTables() {
    List<Member> others = new ArrayList<>(selectMembers(SERVING, STALLED));
    List<Member> outdated =
        others.stream()
            .filter(member -> member.observed.unconfirmedNanos() >= timeoutNanos)
            .toList();
    others.removeAll(outdated);
    if (!isWidespread(outdated) && canRecoverRanges(others)) {
      outdated.stream()
          .filter(
              member ->
                  member.observed.unconfirmedNanos()
                      >= FailureDetector.ISOLATION_TIMEOUT_COUNT * timeoutNanos)
          .forEach(member -> evictServer(member, Cause.UNCONFIRMED_TABLE_CHANGE));
    }
  }

  /** A slow server sheds a quarter of a server's share at a time, until it is no longer slow. */
  private void relieveSlowServers() {
    double meanCount =
        members.stream().mapToInt(member -> member.observed.rangeCount()).average().orElse(0);
    int stepCount = (int) Math.ceil(meanCount / SHED_STEP_COUNT);
    List<Member> candidates = new ArrayList<>(selectMembers(SERVING, STALLED, SILENT, MISSING));
    double budgetCount = meanCount * getMaxDisplacedServerCount();
    for (Member member : candidates) {
      if (!member.health.isEligible(nowNanos)) {
        int keptCount =
            Math.min(member.observed.rangeCount(), member.health.slowness().rangeLimit());
        budgetCount -= Math.max(0, meanCount - keptCount);
      }
    }
    candidates.removeIf(member -> !member.health.slowness().isSlow());
    candidates.sort(Comparator.comparingInt(member -> -member.observed.latencyMillis()));
    for (Member member : candidates) {
      Slowness slowness = member.health.slowness();
      int rangeCount = member.observed.rangeCount();
      long stepNanos = nowNanos - slowness.limitNanos();
      if (rangeCount > slowness.rangeLimit()) {
        if (slowness.score() == 1
            && stepNanos >= config.slowTimeoutNanos()
            && canReplaceServer(member)) {
          evictServer(member, Cause.SHED_TIMEOUT);
        } else {
          actions.add(new Action.Shed(member.observed.serverId(), slowness.rangeLimit()));
        }
      } else if (slowness.score() == 1
          && rangeCount > 0
          && budgetCount > 0
          && stepNanos >= config.slowTimeoutNanos() / SHED_STEP_COUNT) {
        int rangeLimit = Math.max(0, rangeCount - stepCount);
        budgetCount -= rangeCount - rangeLimit;
        member.health = member.health.withSlowness(new Slowness(1, rangeLimit, nowNanos));
        actions.add(new Action.Shed(member.observed.serverId(), rangeLimit));
      }
    }
  }

  private void evictServer(Member member, Cause cause) {
    Evict eviction = new Evict(member.observed.serverId(), cause, nowNanos);
    actions.add(eviction);
    if (!member.observed.decommissioned()) {
      recentEvictions.add(eviction);
    }
    member.health = member.health.withCondition(EVICTED, nowNanos).withSlowness(Slowness.NONE);
    quarantineServer(member, 1, cause == Cause.CRASH);
  }

  private void quarantineServer(Member member, int factor, boolean isCrash) {
    member.health =
        member.health.withQuarantine(
            member
                .health
                .quarantine()
                .addIncident(nowNanos, factor * config.quarantineNanos(), isCrash));
  }

  /** Returns how long a server may be silent, or its log stalled. */
  private long getTimeoutNanos(Member member, long unloadedNanos) {
    // A server that fell silent before an eviction was not silenced by its recoveries.
    boolean isLoadedByRecovery =
        recentEvictions.stream()
            .mapToLong(eviction -> member.observed.lastContactNanos() - eviction.timeNanos())
            .anyMatch(nanos -> nanos > 0 && nanos < RECOVERY_TIMEOUTS * timeoutNanos);
    return isLoadedByRecovery || member.health.slowness().isSlow()
        ? LOADED_TIMEOUTS * timeoutNanos
        : unloadedNanos;
  }

  /** Returns whether more than a quarter of the servers, and more than two, have a fault. */
  private boolean isWidespread(List<Member> affected) {
    int affectedCount = excludeDecommissioned(affected).size();
    if (affectedCount == 0) {
      return false;
    }
    long evictedCount = countEvictedServers();
    return affectedCount + evictedCount
        > getMaxFaultCount(excludeDecommissioned(members).size() + evictedCount);
  }

  private static long getMaxFaultCount(long serverCount) {
    return Math.max(2, (serverCount + 3) / 4);
  }

  /** Counts the recently evicted servers that have not returned. */
  private long countEvictedServers() {
    return recentEvictions.stream()
        .filter(
            eviction ->
                members.stream()
                    .noneMatch(member -> member.observed.serverId() == eviction.serverId()))
        .count();
  }

  /** Returns how many running servers' load the others can take without becoming slow too. */
  private double getMaxDisplacedServerCount() {
    return MAX_DISPLACED_SHARE * members.size() + Math.min(2, members.size() / 3);
  }

  private boolean canReplaceServer(Member member) {
    return canRecoverRanges(
        selectMembers(SERVING, STALLED).stream().filter(other -> other != member).toList());
  }

  /** Without three machines no range can open, so an eviction would only unbalance the cluster. */
  private static boolean canRecoverRanges(List<Member> survivors) {
    return survivors.stream()
            .map(member -> member.observed.machine())
            .distinct()
            .limit(Limits.REPLICA_COUNT)
            .count()
        == Limits.REPLICA_COUNT;
  }

  private static List<Member> excludeDecommissioned(List<Member> servers) {
    return servers.stream().filter(member -> !member.observed.decommissioned()).toList();
  }

  private List<Member> selectMembers(Condition... conditions) {
    Set<Condition> selected = Set.of(conditions);
    return members.stream().filter(member -> selected.contains(member.health.condition())).toList();
  }
}
