package io.rowshard.coordinator.placement;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.ExponentialBackoff;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a range that its owner keeps failing to open or to read.
 *
 * <p>The coordinator cannot tell a local cause from one that affects every server, such as missing
 * replicas. So each further owner has twice as long, and an owner is held responsible only once
 * another has opened the range. Owners retry meanwhile, so the back-off delays no recovery from a
 * common cause.
 */
public final class OpenFailurePolicy {
  private static final Logger LOG = LoggerFactory.getLogger(OpenFailurePolicy.class);
  private static final int MAX_TIMEOUT_DOUBLINGS = 6;

  /** Bounds the moves when many servers fail at once, as they do while replicas are down. */
  private static final int MAX_MOVES_PER_TIMEOUT = 256;

  /**
   * Owners report no successful read, so reads count as restored after this many open timeouts
   * without a failure. That exceeds the time in which a read times out on three holders in turn.
   */
  private static final int READ_RECOVERY_TIMEOUT_COUNT = 5;

  /** The failures of one range since it was last open and readable. */
  private static final class Failures {
    final Set<Server> formerOwners = new LinkedHashSet<>();
    int moveCount;

    /** The epoch of the latest failure, and the time of its first one. */
    int epoch;

    long firstFailureNanos;

    /** Until this time, the range counts as unreadable if it is open in that epoch. */
    long unreadableUntilNanos = Long.MIN_VALUE;
  }

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Assigner assigner;
  private final CoordinatorMetrics metrics;
  private final Map<Range, Failures> failuresByRange = new LinkedHashMap<>();
  private long periodEndNanos;
  private int periodMoveCount;

  public OpenFailurePolicy(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      Assigner assigner,
      CoordinatorMetrics metrics) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.assigner = assigner;
    this.metrics = metrics;
  }

  /** Only a new failure causes a move, so a slow attempt that will succeed is not interrupted. */
  public void recordFailures(Log log, List<Long> rangeIds) {
    for (long rangeId : rangeIds) {
      Range range = metadata.getRange(rangeId);
      if (range != null && range.getOwner() == log && !range.isOpen()) {
        recordFailure(range);
      }
    }
  }

  /** As {@link #recordFailures}, for open ranges. */
  public void recordReadFailures(Log log, List<Long> rangeIds) {
    for (long rangeId : rangeIds) {
      Range range = metadata.getRange(rangeId);
      if (range != null && range.getOwner() == log && range.isOpen()) {
        recordFailure(range);
      }
    }
  }

  private void recordFailure(Range range) {
    long nowNanos = loop.getMonotonicNanos();
    Failures failures = failuresByRange.computeIfAbsent(range, unused -> new Failures());
    if (failures.epoch != range.getEpoch()) {
      failures.epoch = range.getEpoch();
      failures.firstFailureNanos = nowNanos;
    }
    failures.unreadableUntilNanos =
        range.isOpen()
            ? nowNanos + READ_RECOVERY_TIMEOUT_COUNT * config.openTimeoutNanos()
            : Long.MIN_VALUE;
    long timeoutNanos =
        ExponentialBackoff.withMaxDoublings(config.openTimeoutNanos(), MAX_TIMEOUT_DOUBLINGS)
            .getDelayNanos(failures.moveCount);
    if (config.applySettings(metadata.getSettings()).evictionEnabled()
        && !(range.request instanceof Range.Move)
        && nowNanos - failures.firstFailureNanos >= timeoutNanos
        && isMoveAllowed(nowNanos)
        && !(range.isOpen() && mayAllHoldersBeStalled(range))) {
      moveRange(range, failures);
    }
  }

  /** No new owner could then open the range, which still saves puts where it is. */
  private boolean mayAllHoldersBeStalled(Range range) {
    List<FileInfo> files = Manifests.listRunFiles(range.decodeRecord().getManifest());
    return files.stream().anyMatch(this::lacksServingHolders) || isAffectedByWideStall(files);
  }

  /** Returns whether each run of the server's ranges has enough holders that are not stalled. */
  public boolean canRangesOpenElsewhere(Server owner) {
    return owner.getRanges().stream()
        .flatMap(range -> Manifests.listRunFiles(range.decodeRecord().getManifest()).stream())
        .noneMatch(this::lacksServingHolders);
  }

  private boolean lacksServingHolders(FileInfo file) {
    return file.getServerIdsList().stream().filter(this::isServing).count()
        < Replicas.getRequiredCount(file);
  }

  /**
   * Returns whether as many servers are stalled as a run has replicas, and one of them may hold an
   * unreadable run. Its other holders may then fail their reads too, which no heartbeat reports. If
   * {@code files} is empty, the run is not committed yet, so its holders are unknown.
   */
  private boolean isAffectedByWideStall(List<FileInfo> files) {
    List<Integer> stalledIds =
        metadata.getServers().stream()
            .filter(server -> server.health.isStalled())
            .map(server -> server.id)
            .toList();
    return stalledIds.size() >= Server.MIN_MACHINE_COUNT
        && (files.isEmpty()
            || files.stream()
                .flatMap(file -> file.getServerIdsList().stream())
                .anyMatch(stalledIds::contains));
  }

  private boolean isServing(int serverId) {
    Server server = metadata.getServer(serverId);
    return server != null && server.isResponsive() && !server.health.isStalled();
  }

  private boolean isMoveAllowed(long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + config.openTimeoutNanos();
      periodMoveCount = 0;
    }
    // After a wide outage, the missing servers are the likely cause.
    return periodMoveCount < MAX_MOVES_PER_TIMEOUT
        && metadata.getServers().stream().noneMatch(server -> server.health.isInOutage());
  }

  private void moveRange(Range range, Failures failures) {
    Server owner = range.getOwner().server;
    List<Server> targets =
        assigner.listCandidates().stream()
            .filter(server -> server != owner && Assigner.canOwnRanges(server))
            // An open range still saves puts, which it would not on an owner that cannot open it.
            .filter(server -> !range.isOpen() || server.unreadableRangeCount == 0)
            .toList();
    if (targets.isEmpty()) {
      return;
    }
    if (failures.formerOwners.containsAll(targets)) {
      failures.formerOwners.clear();
    }
    Server target =
        targets.stream()
            .filter(server -> !failures.formerOwners.contains(server))
            .findFirst()
            .orElseThrow();
    LOG.warn(
        "Server {} cannot {} range {}; moving it to {}",
        owner,
        range.isOpen() ? "read" : "open",
        range.id,
        target);
    failures.formerOwners.add(owner);
    failures.moveCount++;
    periodMoveCount++;
    metrics.failedOpenMoves.increment();
    assigner.requestMove(range, target);
  }

  /**
   * Removes the ranges that are readable or deleted, and returns the owners that failed to serve
   * them. Those must be quarantined, or the balancer would refill them at once. It also updates
   * {@link Server#unreadableRangeCount}.
   */
  public Set<Server> removeResolvedFailures() {
    Set<Server> failedOwners = new LinkedHashSet<>();
    long nowNanos = loop.getMonotonicNanos();
    metadata.getServers().forEach(server -> server.unreadableRangeCount = 0);
    failuresByRange.forEach(
        (range, failures) -> {
          if (range.isOpen() && failures.moveCount > 0) {
            Balancer.pinRange(range, nowNanos, config);
          }
          if (isResolved(range, failures, nowNanos)) {
            failures.formerOwners.remove(range.getOwner().server);
            failedOwners.addAll(failures.formerOwners);
          } else if (range.isOpen() && range.getEpoch() == failures.epoch) {
            range.getOwner().server.unreadableRangeCount++;
          }
        });
    failuresByRange
        .entrySet()
        .removeIf(
            entry ->
                isResolved(entry.getKey(), entry.getValue(), nowNanos)
                    || metadata.getRange(entry.getKey().id) == null);
    return failedOwners;
  }

  private static boolean isResolved(Range range, Failures failures, long nowNanos) {
    return range.isOpen() && nowNanos >= failures.unreadableUntilNanos;
  }
}
