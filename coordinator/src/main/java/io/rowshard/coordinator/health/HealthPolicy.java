package io.rowshard.coordinator.health;

import static io.rowshard.coordinator.health.Member.canRecoverRanges;
import static io.rowshard.coordinator.health.Member.excludeDecommissioned;
import static io.rowshard.coordinator.health.ServerHealth.Condition.EVICTED;
import static io.rowshard.coordinator.health.ServerHealth.Condition.IN_OUTAGE;
import static io.rowshard.coordinator.health.ServerHealth.Condition.MISSING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SERVING;
import static io.rowshard.coordinator.health.ServerHealth.Condition.SILENT;
import static io.rowshard.coordinator.health.ServerHealth.Condition.STALLED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.health.Eviction.Cause;
import io.rowshard.coordinator.health.Eviction.Severity;
import io.rowshard.coordinator.health.ServerHealth.Condition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Decides each server's {@link Capacity} and which servers are evicted, as a pure function of the
 * observations and its previous state.
 *
 * <p>Fencing makes any eviction safe, so each decision is about cost. {@link #listSymptoms} gives
 * each symptom its timeout, and the {@link FaultBudget} limits the load that all of them displace.
 */
final class HealthPolicy {
  /** How long recoveries or a start load a server, in stall timeouts. */
  private static final int RECOVERY_TIMEOUTS = 6;

  /** A recovering server's timeouts are this many times longer, or evictions could cascade. */
  private static final int RECOVERING_FACTOR = 4;

  /** In slow timeouts. By default it just exceeds the two reports in which one pause can appear. */
  private static final double SEVERE_TIMEOUTS = 1.0 / 3;

  /** In slow timeouts, the shortest time without a release that evicts a slow server. */
  private static final double MOVE_STALL_TIMEOUTS = 0.75;

  /**
   * A server regains its capacity in this many times the shortest quarantine. One that has lost
   * little is near its limit, and so approaches it slowly.
   */
  private static final int REGAIN_QUARANTINES = 3;

  /** The usual delay is averaged over this many slow timeouts, which exceed a failover's stall. */
  private static final int USUAL_DELAY_TIMEOUTS = 5;

  /**
   * Everything that one evaluation passes to the next.
   *
   * @param graceEndNanos the time until which servers {@link Condition#IN_OUTAGE} keep their ranges
   * @param usualDelayMillis a moving average of {@link DelayLimits#usualMillis}
   */
  record State(
      long timeNanos,
      long graceEndNanos,
      double usualDelayMillis,
      List<Eviction> recentEvictions,
      Map<Integer, ServerHealth> servers) {
    static final State INITIAL = new State(0, 0, 0, List.of(), Map.of());

    ServerHealth getHealth(int serverId) {
      return servers.getOrDefault(serverId, ServerHealth.INITIAL);
    }
  }

  record Decision(State state, List<Eviction> evictions) {}

  /** A symptom of a server that sends heartbeats, with its present duration and its timeout. */
  private record Symptom(Cause cause, ToLongFunction<Member> durationNanos, long timeoutNanos) {}

  private final CoordinatorConfig config;
  private final long nowNanos;
  private final long stallTimeoutNanos;
  private final List<Member> members;
  private final List<Eviction> recentEvictions;
  private final List<Eviction> evictions = new ArrayList<>();
  private final DelayLimits delayLimits;
  private final double usualDelayMillis;
  private final CpuPressures pressures;
  private final FaultBudget budget;
  private long graceEndNanos;

  private HealthPolicy(
      CoordinatorConfig config,
      State previous,
      List<Observation> observations,
      int downCount,
      long nowNanos) {
    this.config = config;
    this.nowNanos = nowNanos;
    stallTimeoutNanos = config.getEffectiveStallTimeoutNanos();
    graceEndNanos = previous.graceEndNanos();
    members =
        observations.stream()
            .map(observed -> new Member(observed, previous.getHealth(observed.serverId())))
            .toList();
    members.forEach(this::updateCondition);
    long horizonNanos = nowNanos - (RECOVERY_TIMEOUTS + RECOVERING_FACTOR) * stallTimeoutNanos;
    recentEvictions = new ArrayList<>(previous.recentEvictions());
    recentEvictions.removeIf(eviction -> eviction.timeNanos() < horizonNanos);
    delayLimits = DelayLimits.computeLimits(observations);
    double elapsedTimeouts = (double) (nowNanos - previous.timeNanos()) / config.slowTimeoutNanos();
    double weight = Math.min(1, elapsedTimeouts / USUAL_DELAY_TIMEOUTS);
    usualDelayMillis =
        (1 - weight) * previous.usualDelayMillis() + weight * delayLimits.usualMillis();
    pressures = CpuPressures.computePressures(observations);
    budget =
        new FaultBudget(members, downCount, recentEvictions, nowNanos - config.startupGraceNanos());
  }

  /**
   * Evaluates the servers that have an open log. {@code nowNanos} counts from the term's start.
   * {@code downCount} further servers are in service, but have none.
   */
  static Decision evaluateServers(
      CoordinatorConfig config,
      State previous,
      List<Observation> observations,
      int downCount,
      long nowNanos) {
    HealthPolicy policy = new HealthPolicy(config, previous, observations, downCount, nowNanos);
    boolean mayShed = config.evictionEnabled() && policy.budget.allowsShedding();
    boolean mayShedEarly = mayShed && policy.budget.allowsEarlyShedding();
    for (Member member : policy.members) {
      member.health = member.health.withNearFailure(policy.budget.isNearFailure(member));
      policy.updateCapacity(
          member,
          nowNanos - previous.timeNanos(),
          policy.delayLimits.isDelayHigh(member.observed) ? mayShed : mayShedEarly);
      policy.updateDelayCost(member, nowNanos - previous.timeNanos());
    }
    if (policy.isOutageExtentKnown()) {
      policy.detectOutage();
      policy.evictFailedServers();
      if (config.evictionEnabled()) {
        policy.evictUnusableRacks();
        policy.listSymptoms().forEach(policy::evictRunningServers);
      }
    }
    Map<Integer, ServerHealth> servers = new HashMap<>(previous.servers());
    policy.members.forEach(member -> servers.put(member.observed.serverId(), member.health));
    return new Decision(
        new State(
            nowNanos,
            policy.graceEndNanos,
            policy.usualDelayMillis,
            policy.recentEvictions,
            servers),
        policy.evictions);
  }

  /** Returns the symptoms of servers that send heartbeats, the worst first. */
  private List<Symptom> listSymptoms() {
    return List.of(
        new Symptom(
            Cause.LOG_STALL,
            member -> member.observed.rangeCount() > 0 ? measureStallNanos(member) : 0,
            Math.max(stallTimeoutNanos, MILLISECONDS.toNanos(delayLimits.stallMillis()))),
        new Symptom(
            Cause.UNCONFIRMED_TABLE_CHANGE,
            member -> member.observed.unconfirmedNanos(),
            FailureDetector.ISOLATION_TIMEOUT_COUNT * stallTimeoutNanos),
        new Symptom(
            Cause.SEVERE_DELAY,
            member -> member.health.delayCost().excessNanos(),
            (long) (SEVERE_TIMEOUTS * (double) config.slowTimeoutNanos())),
        // Moves that do not advance never relieve the server, so its cost of staying is unbounded.
        new Symptom(
            Cause.SEVERE_DELAY,
            member -> member.health.delayCost().moveStallNanos() / getTimeoutFactor(member),
            Math.max(
                (long) (MOVE_STALL_TIMEOUTS * (double) config.slowTimeoutNanos()),
                MILLISECONDS.toNanos(delayLimits.evictionMillis()))));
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
    if (member.health.condition() == EVICTED && !observed.isWarm()) {
      member.health = member.health.withQuarantine(member.health.quarantine().addRestart());
    }
    Condition condition =
        switch (observed.liveness()) {
          case RESPONSIVE -> observed.logStallNanos() < stallTimeoutNanos / 3 ? SERVING : STALLED;
          case SILENT -> SILENT;
          case UNREACHABLE, FAILED, DEAD -> MISSING;
        };
    member.health = member.health.withCondition(condition, nowNanos);
    if (observed.failedOpen() && member.health.isEligible(nowNanos)) {
      quarantineServer(member, /* isTransient= */ false);
    }
    // Failing reads alone may be the holders' fault, so they only prolong a quarantine.
    Quarantine quarantine = member.health.quarantine();
    if (observed.readsFailing() && nowNanos < quarantine.endNanos()) {
      member.health = member.health.withQuarantine(quarantine.restart(nowNanos));
    }
  }

  private void updateCapacity(Member member, long elapsedNanos, boolean mayShed) {
    Capacity previous = member.health.capacity();
    Quarantine quarantine = member.health.quarantine();
    double elapsedTimeouts = (double) elapsedNanos / config.slowTimeoutNanos();
    boolean isShortOfCpu =
        delayLimits.isDelayRaised(member.observed)
            && pressures.isLoadExcessive(member.observed, previous);
    Capacity next;
    if (isDelayUnknown(member)) {
      next = previous;
    } else if (delayLimits.isDelayHigh(member.observed) || isShortOfCpu) {
      // A recovery explains a delay, but not a lack of CPU.
      int timeoutFactor = isShortOfCpu ? 1 : getTimeoutFactor(member);
      next =
          previous.addHighDelay(
              elapsedTimeouts / timeoutFactor,
              (int) Math.max(member.observed.delayMillis(), delayLimits.highMillis()),
              mayShed && !member.observed.leaving());
    } else {
      next = previous.addNormalDelay(elapsedTimeouts);
      if (!previous.isSlow() && previous.share() < 1 && nowNanos >= quarantine.endNanos()) {
        long remainingNanos =
            quarantine.endNanos() + REGAIN_QUARANTINES * config.quarantineNanos() - nowNanos;
        next =
            next.regainShare(
                remainingNanos <= 0 ? 1 : (double) elapsedNanos / (elapsedNanos + remainingNanos));
      }
    }
    next =
        next.addPressure(
            elapsedTimeouts,
            pressures.getExcess(member.observed),
            pressures.getLoadShare(member.observed));
    member.health = member.health.withCapacity(next);
    if (previous.isShedding() && !next.isShedding()) {
      quarantineServer(member, /* isTransient= */ false);
    }
    if (!next.isSlow() && usualDelayMillis > next.avoidedDelayMillis()) {
      restoreCapacity(member); // Its ranges wait for longer on their new owners.
    }
  }

  private void updateDelayCost(Member member, long elapsedNanos) {
    Observation observed = member.observed;
    boolean isShedding = member.health.capacity().isShedding();
    // A burst of CPU pressure and a backlog delay releases too, but end without an eviction.
    boolean expectsRelease =
        delayLimits.isDelayHigh(observed)
            && !isDelayUnknown(member)
            && !pressures.isPressureHigh(observed)
            && !observed.hasRecentBacklog();
    DelayCost cost =
        member.health.delayCost().addMoveTime(observed, isShedding, expectsRelease, elapsedNanos);
    if (observed.rangeCount() == 0 || !delayLimits.isDelayHigh(observed)) {
      cost = cost.withExcess(0);
    } else if (!isDelayUnknown(member)) {
      // An eviction also discards the server's recoveries, and needs the others' spare capacity.
      double evictionCost =
          DelayCost.computeEvictionCost(delayLimits.evictionMillis())
              * getTimeoutFactor(member)
              * budget.getLoadRatio();
      boolean isExcessive = cost.computeStayCost(observed) > evictionCost;
      cost = cost.withExcess(cost.excessNanos() + (isExcessive ? elapsedNanos : -elapsedNanos));
    }
    member.health = member.health.withDelayCost(cost);
  }

  /** A log that commits nothing may wait for other servers, so only its own symptom applies. */
  private boolean isDelayUnknown(Member member) {
    return member.observed.liveness().isAtLeast(Liveness.UNREACHABLE)
        || member.observed.logStallNanos() >= config.slowTimeoutNanos() / 2;
  }

  /** At the start of a term, every server needs time to call, and longer if some have restarted. */
  private boolean isOutageExtentKnown() {
    boolean hasReturn = members.stream().anyMatch(member -> member.observed.lastReturnNanos() != 0);
    return nowNanos
        >= (hasReturn ? stallTimeoutNanos : HeartbeatGaps.getInitialTimeoutNanos(config));
  }

  /** When many servers are missing, a restart or a network fault is more likely than their loss. */
  private void detectOutage() {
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
    if (budget.isExceededBy(affected)
        || !canRecoverRanges(selectMembers(SERVING, STALLED, SILENT))) {
      missing.forEach(member -> member.health = member.health.withCondition(IN_OUTAGE, nowNanos));
      graceEndNanos = nowNanos + config.startupGraceNanos();
    }
  }

  private void evictFailedServers() {
    List<Member> survivors = selectMembers(SERVING, STALLED);
    List<Member> failed =
        selectMembers(MISSING, IN_OUTAGE).stream()
            .filter(member -> !member.health.isInOutage() || nowNanos >= graceEndNanos)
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
    if (budget.isSpareCapacityExceeded()) {
      survivors.forEach(this::restoreCapacity);
    }
  }

  /** Offers a server load again, unless its delay is high or its disk fails now. */
  private void restoreCapacity(Member member) {
    Observation observed = member.observed;
    if (member.health.capacity().isReduced()
        && !delayLimits.isDelayHigh(observed)
        && !observed.readsFailing()
        && !observed.diskFaulty()) {
      member.health =
          member
              .health
              .withCapacity(member.health.capacity().restoreShare())
              .withQuarantine(member.health.quarantine().endAt(nowNanos));
    }
  }

  private boolean hasFailed(Member member) {
    Observation observed = member.observed;
    return observed.liveness() == Liveness.DEAD
        || (observed.liveness() == Liveness.FAILED
            && nowNanos - observed.lastContactNanos() >= getSilenceTimeoutNanos(member));
  }

  /**
   * The heartbeat gaps of a process that is recovering or has just started say nothing about its
   * present pauses. In a failing rack, silence is no pause.
   */
  private long getSilenceTimeoutNanos(Member member) {
    long minNanos = 0;
    if (!budget.isInFailingRack(member)) {
      if (isRecovering(member)) {
        minNanos = RECOVERING_FACTOR * stallTimeoutNanos;
      } else if (wasRecentAtLastContact(member, member.observed.lastReturnNanos())) {
        minNanos = stallTimeoutNanos;
      }
    }
    return Math.max(minNanos, member.observed.silenceTimeoutNanos());
  }

  private void evictUnusableRacks() {
    List<Member> blocking =
        UnusableRacks.findBlockingServers(
            members, member -> measureStallNanos(member) >= stallTimeoutNanos);
    // The reports can be older than the return of a server.
    if (blocking.stream()
        .allMatch(
            member -> nowNanos - member.observed.lastReturnNanos() >= 2 * stallTimeoutNanos)) {
      blocking.forEach(member -> evictServer(member, Cause.UNUSABLE_RACK));
    }
  }

  /** Evicts the servers that have had the symptom for longest, unless its cause may be shared. */
  private void evictRunningServers(Symptom symptom) {
    ToLongFunction<Member> durationNanos = symptom.durationNanos();
    List<Member> running = selectMembers(SERVING, STALLED);
    List<Member> timedOut =
        running.stream()
            .filter(member -> durationNanos.applyAsLong(member) >= symptom.timeoutNanos())
            .sorted(Comparator.comparingLong(durationNanos).reversed())
            .toList();
    if (timedOut.isEmpty() || isFailurePending()) {
      return;
    }
    List<Member> affected =
        running.stream()
            .filter(
                member ->
                    durationNanos.applyAsLong(member) >= symptom.timeoutNanos() / 3
                        || member.health.isStalled())
            .toList();
    List<Member> others = new ArrayList<>(running);
    others.removeAll(affected);
    // A server without ranges displaces no load, but may hold the runs that a new owner needs.
    List<Member> owners =
        affected.stream().filter(member -> member.observed.rangeCount() > 0).toList();
    if (!budget.isExceededBy(owners) && canRecoverRanges(others)) {
      boolean mayLackHolders = budget.isExceededBy(affected);
      List<Member> candidates =
          timedOut.stream()
              .filter(
                  member ->
                      !mayLackHolders || member.observed.canRangesOpenElsewhere().getAsBoolean())
              .toList();
      budget
          .limitEvictions(candidates, symptom.cause().severity)
          .forEach(member -> evictServer(member, symptom.cause()));
    }
  }

  /** Returns whether requests may be waiting for a follower that has just failed or left. */
  private boolean isFailurePending() {
    return selectMembers(SILENT, MISSING, IN_OUTAGE).stream()
            .mapToLong(member -> nowNanos - member.observed.lastContactNanos())
            .anyMatch(nanos -> nanos >= stallTimeoutNanos / 3 && nanos < 2 * stallTimeoutNanos)
        || recentEvictions.stream()
            .anyMatch(eviction -> nowNanos - eviction.timeNanos() < stallTimeoutNanos);
  }

  /** The lack of a coordinator can stall a log, so this term must have seen half of the stall. */
  private long measureStallNanos(Member member) {
    return member.health.isStalled()
        ? Math.min(
            member.observed.logStallNanos() / getTimeoutFactor(member),
            2 * (nowNanos - member.health.sinceNanos()))
        : 0;
  }

  private int getTimeoutFactor(Member member) {
    return isRecovering(member) ? RECOVERING_FACTOR : 1;
  }

  private boolean isRecovering(Member member) {
    return wasRecentAtLastContact(member, member.observed.lastRecoveryNanos());
  }

  private boolean wasRecentAtLastContact(Member member, long eventNanos) {
    long ageNanos = member.observed.lastContactNanos() - eventNanos;
    return eventNanos != 0 && ageNanos >= 0 && ageNanos < RECOVERY_TIMEOUTS * stallTimeoutNanos;
  }

  private void evictServer(Member member, Cause cause) {
    Eviction eviction =
        new Eviction(member.observed.serverId(), member.observed.getLocation(), cause, nowNanos);
    evictions.add(eviction);
    if (!member.observed.decommissioned()) {
      recentEvictions.add(eviction);
    }
    member.health = member.health.withCondition(EVICTED, nowNanos).withDelayCost(DelayCost.NONE);
    if (cause == Cause.CRASH) {
      member.health = member.health.withCapacity(Capacity.FULL);
    }
    if (cause.severity == Severity.SLOW) {
      // Its quarantine starts when its delay is normal again.
      member.health =
          member.health.withCapacity(Capacity.createEmpty(member.observed.delayMillis()));
    } else {
      quarantineServer(
          member,
          cause == Cause.CRASH || (cause == Cause.SILENCE && budget.isInFailingRack(member)));
    }
  }

  private void quarantineServer(Member member, boolean isTransient) {
    member.health =
        member.health.withQuarantine(
            member
                .health
                .quarantine()
                .addIncident(nowNanos, config.quarantineNanos(), isTransient));
  }

  private List<Member> selectMembers(Condition... conditions) {
    return Member.selectMembers(members, conditions);
  }
}
