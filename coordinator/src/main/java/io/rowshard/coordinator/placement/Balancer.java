package io.rowshard.coordinator.placement;

import com.google.common.primitives.Ints;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.CostModel.Account;
import io.rowshard.coordinator.placement.CostModel.Resource;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves the ranges that lower the {@link CostModel}'s cost.
 *
 * <p>Among healthy servers, moves start in rounds, so that clients learn of many in one map update.
 * A slow server's ranges move as its capacity falls.
 */
public final class Balancer {
  static final int MAX_OUTGOING_MOVE_COUNT = 16;

  /** Further moves would only wait for the flushes of these, and be decided too early. */
  private static final int MAX_SHEDDING_MOVE_COUNT = 2 * MAX_OUTGOING_MOVE_COUNT;

  /** Shedding runs at each tick, so it models only this many of the least utilized servers. */
  private static final int MAX_SHEDDING_TARGET_COUNT = 32;

  private static final int MIN_INCOMING_RANGE_COUNT = 2;
  private static final int MAX_INCOMING_RANGE_COUNT = 64;
  private static final int MAX_MOVE_COUNT = 1024;

  /** While an operator waits for a server's ranges, this many rounds may run in one interval. */
  private static final int REFILL_ROUNDS_PER_INTERVAL = 4;

  private static final int PINNED_ROUND_COUNT = 15;

  /** The lowest delay at which a server can count as slow. */
  private static final double BACKLOG_DELAY_MILLIS = 100;

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Assigner assigner;
  private final MergePlanner mergePlanner;
  private long lastRoundNanos;
  private long nextRoundNanos;

  /** Whether the last round moved a range, so that the next continues to the stop tolerances. */
  private boolean hasStarted;

  /** The servers that could receive ranges in the last round, if that found no move. */
  private final Set<Server> settledServers = new HashSet<>();

  public Balancer(EventLoop loop, CoordinatorConfig config, Metadata metadata, Assigner assigner) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.assigner = assigner;
    this.mergePlanner = new MergePlanner(metadata, assigner);
    this.nextRoundNanos = config.balanceIntervalNanos();
  }

  public void balanceIfDue() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos < nextRoundNanos) {
      return;
    }
    lastRoundNanos = nowNanos;
    nextRoundNanos = nowNanos + config.balanceIntervalNanos();
    updateRangeCountLimits();
    settledServers.clear();
    if (!config.applySettings(metadata.getSettings()).balancingEnabled()) {
      return;
    }
    if (assigner.isRecoveryWidespread()) {
      return;
    }
    mergePlanner.colocateNeighbors();
    List<Server> servers = listParticipants();
    CostModel model = new CostModel(servers, assigner.getMovingRanges());
    Predicate<Server> canSend = server -> server.outgoingMoveCount < MAX_OUTGOING_MOVE_COUNT;
    // Only a slow server's ranges gain from a move to a server that is less far behind.
    Predicate<Server> canReceive =
        server -> !server.isAtRangeCountLimit() && !server.backlog.isRecent(nowNanos);
    boolean hasMoved =
        !hasStarted && moveRanges(model, canSend, canReceive, /* hasStarted= */ false);
    if (hasStarted || hasMoved) {
      hasMoved |= moveRanges(model, canSend, canReceive, /* hasStarted= */ true);
      hasStarted = hasMoved;
      servers.stream()
          .filter(server -> !hasStarted && canReceive.test(server))
          .forEach(settledServers::add);
    }
  }

  /** Moves the load that slow servers have beyond their capacity. Call this at each tick. */
  public void shedLoad() {
    List<Server> sources = metadata.getServers().stream().filter(Balancer::mustShed).toList();
    if (!sources.isEmpty()) {
      List<Server> servers = new ArrayList<>(sources);
      listParticipants().stream()
          .filter(server -> !server.isAtRangeCountLimit())
          .sorted(
              Comparator.comparingDouble(
                  server -> (server.getPlannedRangeCount() + 1) / CostModel.getUsableShare(server)))
          .limit(MAX_SHEDDING_TARGET_COUNT)
          .forEach(servers::add);
      moveRanges(
          new CostModel(servers, assigner.getMovingRanges()),
          Balancer::mustShed,
          server -> !server.isAtRangeCountLimit(),
          /* hasStarted= */ true);
    }
  }

  private static boolean mustShed(Server server) {
    return server.health.capacity().isShedding()
        && server.outgoingMoveCount < Math.min(server.getRanges().size(), MAX_SHEDDING_MOVE_COUNT);
  }

  private List<Server> listParticipants() {
    return assigner.listHealthyServers().stream().filter(Balancer::canCommitMoves).toList();
  }

  /**
   * Advances the next round if one of {@code servers} lacks its share of the ranges. Returns what
   * they wait for, or null if each has its share or gets no ranges without an operator's action.
   */
  public @Nullable String refillServers(List<Server> servers) {
    List<Server> targets = servers.stream().filter(Balancer::mayReceiveRanges).toList();
    if (!config.applySettings(metadata.getSettings()).balancingEnabled() || targets.isEmpty()) {
      return null;
    }
    double meanCount =
        metadata.getServers().stream()
            .filter(Balancer::mayReceiveRanges)
            .mapToInt(Server::getPlannedRangeCount)
            .average()
            .orElse(0);
    for (Server target : targets) {
      if (target.incomingMoveCount + target.getOpeningRangeCount() > 0) {
        return "ranges are still moving to server " + target;
      }
    }
    double toleranceCount = Resource.RANGE_COUNT.getTolerance(/* hasStarted= */ false) * meanCount;
    for (Server target : targets) {
      // Few ranges are a server's share if they are busy or large.
      boolean isSettled = settledServers.contains(target) && !target.health.capacity().isReduced();
      if (meanCount - target.getRanges().size() > Math.max(1, toleranceCount) && !isSettled) {
        hasStarted = true;
        nextRoundNanos =
            lastRoundNanos + config.balanceIntervalNanos() / REFILL_ROUNDS_PER_INTERVAL;
        return "server %s is active, but owns only %d of about %.0f ranges%s"
            .formatted(
                target,
                target.getRanges().size(),
                meanCount,
                assigner.isHealthy(target) && target.contact.isEstablished() && target.isPrompt()
                    ? ""
                    : ", and is slow, silent or in quarantine");
      }
    }
    return null;
  }

  private static boolean canCommitMoves(Server server) {
    return server.contact.isEstablished() && !server.isDiskLate();
  }

  /** A server that was evicted for its delay still runs, and is about to register again. */
  private static boolean mayReceiveRanges(Server server) {
    return (server.log != null || server.health.capacity().isSlow())
        && !server.isLeaving()
        && !server.info.getDiskFull();
  }

  /** The slower half of the servers receives nothing, as far as its writes wait for long. */
  private void updateRangeCountLimits() {
    double medianMillis = assigner.computeMedianWaitMillis();
    for (Server server : metadata.getServers()) {
      double waitMillis = assigner.getWaitMillis(server);
      server.isFasterThanMedian = waitMillis < medianMillis;
      server.rangeCountLimit =
          waitMillis > Math.max(BACKLOG_DELAY_MILLIS, medianMillis)
              ? 0
              : computeGrowthLimit(server);
    }
  }

  /**
   * Lets a server grow by half in each round. A new process runs interpreted code, and would stall
   * its ranges for seconds if it received its whole share of the load at once.
   */
  private static int computeGrowthLimit(Server server) {
    int openCount = server.getRanges().size() - server.getOpeningRangeCount();
    int minCount = server.isWarm ? MAX_INCOMING_RANGE_COUNT / 2 : MIN_INCOMING_RANGE_COUNT;
    return openCount + Ints.constrainToRange(openCount / 2, minCount, MAX_INCOMING_RANGE_COUNT);
  }

  /** Returns whether any range moves. */
  private boolean moveRanges(
      CostModel model,
      Predicate<Server> canSend,
      Predicate<Server> canReceive,
      boolean hasStarted) {
    int initialMoveCount = assigner.getMoveCount();
    for (Resource resource : Resource.values()) {
      Comparator<Account> byUtilization =
          Comparator.<Account>comparingDouble(account -> model.getUtilization(account, resource))
              .thenComparingInt(account -> account.server.id);
      NavigableSet<Account> sources = new TreeSet<>(byUtilization);
      NavigableSet<Account> targets = new TreeSet<>(byUtilization);
      model.getAccounts().stream().filter(each -> canSend.test(each.server)).forEach(sources::add);
      model.getAccounts().stream()
          .filter(each -> canReceive.test(each.server))
          .forEach(targets::add);
      while (!sources.isEmpty() && assigner.getMoveCount() < MAX_MOVE_COUNT) {
        Account source = sources.last();
        sources.remove(source);
        double maxUtilization =
            model.getUtilization(source, resource) - resource.getTolerance(hasStarted);
        if (targets.isEmpty()
            || model.getUtilization(targets.first(), resource) >= maxUtilization) {
          break; // The remaining sources are even less utilized.
        }
        for (Account target : chooseTargets(targets.headSet(source, /* inclusive= */ false))) {
          Range range =
              model.getUtilization(target, resource) < maxUtilization
                  ? chooseRange(model, source, target, hasStarted)
                  : null;
          if (range != null) {
            sources.remove(target);
            targets.remove(source);
            targets.remove(target);
            assigner.requestMove(range, target.server);
            pinRange(range, loop.getMonotonicNanos(), config);
            model.applyMove(range, source, target);
            if (canSend.test(source.server)) {
              sources.add(source);
            }
            if (canReceive.test(target.server)) {
              targets.add(target);
            }
            break;
          }
        }
      }
    }
    return assigner.getMoveCount() > initialMoveCount;
  }

  /**
   * Returns the least utilized of {@code targets}, and a random one. The first may be low in this
   * resource only because it is high in another, and would then block all moves.
   */
  private List<Account> chooseTargets(NavigableSet<Account> targets) {
    List<Account> sorted = List.copyOf(targets);
    return sorted.size() <= 1
        ? sorted
        : List.of(sorted.get(0), sorted.get(loop.getRandom().nextInt(1, sorted.size())));
  }

  private @Nullable Range chooseRange(
      CostModel model, Account source, Account target, boolean hasStarted) {
    record Candidate(Range range, double gain) {}
    long nowNanos = loop.getMonotonicNanos();
    boolean isShedding = source.server.health.capacity().isShedding();
    return source.server.getRanges().stream()
        .filter(
            range ->
                isShedding
                    ? !(range.request instanceof Range.Move)
                    : range.isOpen() && range.request == null && !range.isMergeDue)
        .map(range -> new Candidate(range, model.computeGain(range, source, target, hasStarted)))
        .filter(candidate -> candidate.gain() > 0)
        .max(
            Comparator.<Candidate, Boolean>comparing(
                    candidate -> candidate.range().pinnedUntilNanos <= nowNanos)
                .thenComparingDouble(Candidate::gain)
                // Among equal ranges, a pseudorandom choice takes a share of each table.
                .thenComparingLong(candidate -> HashCommon.mix(candidate.range().id)))
        .map(Candidate::range)
        .orElse(null);
  }

  /** Keeps a range that has just moved from being the next to move. */
  public static void pinRange(Range range, long nowNanos, CoordinatorConfig config) {
    range.pinnedUntilNanos = nowNanos + PINNED_ROUND_COUNT * config.balanceIntervalNanos();
  }
}
