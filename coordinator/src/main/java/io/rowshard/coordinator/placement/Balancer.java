package io.rowshard.coordinator.placement;

import com.google.common.primitives.Ints;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evens out range count, write load and disk use among the healthy servers.
 *
 * <p>Moves start in rounds, so that clients learn of many in one map update. Each criterion has a
 * tolerance wide enough that spreading a failed server's ranges causes no further move.
 */
public final class Balancer {
  static final int MAX_OUTGOING_MOVE_COUNT = 16;
  private static final int MIN_INCOMING_RANGE_COUNT = 2;
  private static final int MAX_INCOMING_RANGE_COUNT = 64;
  private static final int MAX_MOVE_COUNT = 1024;

  // Balancing by count starts and stops at these differences, as shares of the mean count.
  private static final double COUNT_START_TOLERANCE = 0.15;
  private static final double COUNT_STOP_TOLERANCE = 0.03;

  private static final double MAX_TO_MEAN_RATIO = 1.3;
  private static final double MIN_ROWS_PER_SECOND_DIFFERENCE = 200;
  private static final double MIN_DISK_USE_DIFFERENCE = 0.1;

  // A move must close this share of the difference, and must not overshoot by much.
  private static final double MIN_TRANSFER_SHARE = 0.05;
  private static final double MAX_TRANSFER_SHARE = 0.75;

  /** While an operator waits for a server's ranges, this many rounds may run in one interval. */
  private static final int REFILL_ROUNDS_PER_INTERVAL = 4;

  private static final int PINNED_ROUND_COUNT = 15;
  private static final int MAX_METRIC_MOVE_COUNT = 8;

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Assigner assigner;
  private final MergePlanner mergePlanner;
  private long lastRoundNanos;
  private long nextRoundNanos;
  private boolean balancingCounts;

  /** A server's totals once its moves have finished. */
  private static final class Share {
    final Server server;
    double rowsPerSecond;
    double storedBytes;

    Share(Server server) {
      this.server = server;
      server.getRanges().forEach(range -> addRange(range, 1));
    }

    void addRange(Range range, int sign) {
      rowsPerSecond += sign * range.rowsPerSecond;
      storedBytes += sign * (double) range.getStoredBytes();
    }

    double getDiskBytes() {
      return Math.max(1, server.contact.getHeartbeat().getDiskTotalBytes());
    }

    double getDiskUse() {
      return 1 - server.contact.getHeartbeat().getDiskFreeBytes() / getDiskBytes();
    }

    /** Returns the share of the disk that one replica of each owned range would take. */
    double getFill() {
      return storedBytes / getDiskBytes();
    }

    boolean isFullerThan(Share other) {
      return getDiskUse() - other.getDiskUse() > MIN_DISK_USE_DIFFERENCE;
    }

    boolean canSend() {
      return server.outgoingMoveCount < MAX_OUTGOING_MOVE_COUNT;
    }

    boolean canReceive() {
      return !server.isAtRangeCountLimit();
    }
  }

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
    metadata.getServers().forEach(Balancer::updateRangeCountLimit);
    if (!config.applySettings(metadata.getSettings()).balancingEnabled()) {
      return;
    }
    mergePlanner.colocateNeighbors();
    List<Share> shares =
        assigner.listHealthyServers().stream()
            .filter(Balancer::canCommitMoves)
            .map(Share::new)
            .toList();
    if (shares.size() < 2) {
      return;
    }
    // The totals ignore earlier rounds' unfinished moves, so their servers sit this round out.
    List<Share> stableShares =
        shares.stream()
            .filter(share -> share.server.incomingMoveCount + share.server.outgoingMoveCount == 0)
            .toList();
    balanceCounts(shares);
    if (stableShares.size() >= 2) {
      balanceLoad(stableShares);
      balanceDiskUse(stableShares);
    }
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
    for (Server target : targets) {
      if (meanCount - target.getRanges().size() > Math.max(1, COUNT_START_TOLERANCE * meanCount)) {
        nextRoundNanos =
            lastRoundNanos + config.balanceIntervalNanos() / REFILL_ROUNDS_PER_INTERVAL;
        return "server %s is active, but owns only %d of about %.0f ranges%s"
            .formatted(
                target,
                target.getRanges().size(),
                meanCount,
                assigner.isHealthy(target) && canCommitMoves(target)
                    ? ""
                    : ", and is slow, silent or in quarantine");
      }
    }
    return null;
  }

  private static boolean canCommitMoves(Server server) {
    return server.contact.isEstablished() && !server.isDiskLate();
  }

  private static boolean mayReceiveRanges(Server server) {
    return server.log != null && !server.isLeaving() && !server.info.getDiskFull();
  }

  /**
   * Lets a server grow by half in each round. A new process runs interpreted code, and would stall
   * its ranges for seconds if it received its whole share of the load at once.
   */
  private static void updateRangeCountLimit(Server server) {
    int openCount = server.getRanges().size() - server.getOpeningRangeCount();
    server.rangeCountLimit =
        openCount
            + Ints.constrainToRange(
                openCount / 2, MIN_INCOMING_RANGE_COUNT, MAX_INCOMING_RANGE_COUNT);
  }

  private void balanceCounts(List<Share> shares) {
    IntSummaryStatistics counts =
        shares.stream().mapToInt(share -> share.server.getPlannedRangeCount()).summaryStatistics();
    double meanCount = counts.getAverage();
    double stopDifference = Math.max(1, COUNT_STOP_TOLERANCE * meanCount);
    double startDifference = Math.max(1, COUNT_START_TOLERANCE * meanCount);
    balancingCounts =
        counts.getMax() - counts.getMin() > (balancingCounts ? stopDifference : startDifference);
    if (!balancingCounts) {
      return;
    }
    Comparator<Share> byCount =
        Comparator.comparing(share -> share.server, Assigner.BY_RANGE_COUNT);
    PriorityQueue<Share> sources = new PriorityQueue<>(byCount.reversed());
    PriorityQueue<Share> targets = new PriorityQueue<>(byCount);
    shares.forEach(
        share -> (share.server.getPlannedRangeCount() > meanCount ? sources : targets).add(share));
    while (!sources.isEmpty() && !targets.isEmpty() && assigner.getMoveCount() < MAX_MOVE_COUNT) {
      Share source = sources.remove();
      Share target = targets.remove();
      int difference = source.server.getPlannedRangeCount() - target.server.getPlannedRangeCount();
      if (difference <= 1
          || (source.server.getPlannedRangeCount() - 1 < meanCount
              && difference <= stopDifference)) {
        return;
      }

      Range range = source.canSend() ? chooseRangeForCount(source, target, difference) : null;
      if (range != null && target.canReceive()) {
        moveRange(range, source, target);
      }
      if (range != null) {
        sources.add(source);
      }
      if (target.canReceive() && target.server.getPlannedRangeCount() < meanCount + 1) {
        targets.add(target);
      }
    }
  }

  /** Chooses the range that works least against the other criteria. */
  private @Nullable Range chooseRangeForCount(Share source, Share target, int countDifference) {
    if (target.isFullerThan(source) && target.getFill() > source.getFill()) {
      return findClosestRange(source, range -> (double) range.getStoredBytes(), 0, range -> true);
    }
    // This rate would even out the load, if all the remaining moves had it.
    double targetRate = (source.rowsPerSecond - target.rowsPerSecond) / countDifference;
    return findClosestRange(source, range -> range.rowsPerSecond, targetRate, range -> true);
  }

  private void balanceLoad(List<Share> shares) {
    double meanRate = shares.stream().mapToDouble(share -> share.rowsPerSecond).average().orElse(0);
    pairExtremes(
        shares,
        share -> share.rowsPerSecond,
        (source, target) -> {
          double difference = source.rowsPerSecond - target.rowsPerSecond;
          if (source.rowsPerSecond > MAX_TO_MEAN_RATIO * meanRate
              && difference > MIN_ROWS_PER_SECOND_DIFFERENCE) {
            transferLoad(
                source,
                target,
                range -> range.rowsPerSecond,
                difference,
                MIN_TRANSFER_SHARE * difference);
          }
        });
  }

  /** An owner keeps a replica of each run it writes, so disk use follows ownership in time. */
  private void balanceDiskUse(List<Share> shares) {
    pairExtremes(
        shares,
        Share::getDiskUse,
        (source, target) -> {
          if (source.isFullerThan(target)
              && source.getFill() > MAX_TO_MEAN_RATIO * target.getFill()) {
            double difference = (source.getFill() - target.getFill()) * source.getDiskBytes();
            // Balancing by count will send a range back, so only an unusually large one helps.
            double minBytes =
                MAX_TO_MEAN_RATIO
                    * source.storedBytes
                    / Math.max(1, source.server.getPlannedRangeCount());
            transferLoad(
                source, target, range -> (double) range.getStoredBytes(), difference, minBytes);
          }
        });
  }

  /**
   * Pairs the highest share with the lowest, the second highest with the second lowest, and so on.
   */
  private static void pairExtremes(
      List<Share> shares, ToDoubleFunction<Share> metric, BiConsumer<Share, Share> action) {
    List<Share> sorted = shares.stream().sorted(Comparator.comparingDouble(metric)).toList();
    for (int index = 0; index < Math.min(sorted.size() / 2, MAX_METRIC_MOVE_COUNT); index++) {
      action.accept(sorted.get(sorted.size() - 1 - index), sorted.get(index));
    }
  }

  private void transferLoad(
      Share source,
      Share target,
      ToDoubleFunction<Range> metric,
      double difference,
      double minValue) {
    long nowNanos = loop.getMonotonicNanos();
    Range range =
        findClosestRange(
            source,
            metric,
            difference / 2,
            candidate -> {
              double value = metric.applyAsDouble(candidate);
              return value > minValue
                  && value < MAX_TRANSFER_SHARE * difference
                  && candidate.pinnedUntilNanos <= nowNanos;
            });
    if (range != null && source.canSend() && target.canReceive()) {
      moveRange(range, source, target);
    }
  }

  private @Nullable Range findClosestRange(
      Share source, ToDoubleFunction<Range> metric, double targetValue, Predicate<Range> filter) {
    long nowNanos = loop.getMonotonicNanos();
    return source.server.getRanges().stream()
        .filter(range -> range.isOpen() && range.request == null && !range.isMergeDue)
        .filter(filter)
        .min(
            Comparator.<Range, Boolean>comparing(range -> range.pinnedUntilNanos > nowNanos)
                .thenComparingDouble(range -> Math.abs(metric.applyAsDouble(range) - targetValue))
                // Among idle ranges, a pseudorandom choice takes a share of each table.
                .thenComparingLong(range -> HashCommon.mix(range.id)))
        .orElse(null);
  }

  private void moveRange(Range range, Share source, Share target) {
    assigner.requestMove(range, target.server);
    pinRange(range, loop.getMonotonicNanos(), config);
    source.addRange(range, -1);
    target.addRange(range, 1);
  }

  /** Keeps a range that has just moved from being the next to move. */
  public static void pinRange(Range range, long nowNanos, CoordinatorConfig config) {
    range.pinnedUntilNanos = nowNanos + PINNED_ROUND_COUNT * config.balanceIntervalNanos();
  }
}
