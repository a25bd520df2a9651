package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;

import com.google.common.collect.Comparators;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes to all ranges of a table through one client while some servers are faulty. Every write to
 * a range that stays on another server must be saved in time, or refused in time if full disks
 * leave only one rack with space.
 */
final class IsolationChecker {
  /**
   * The target for other ranges in {@code docs/reference/scale.md}. A miss is counted, and is no
   * violation.
   */
  static final Duration TARGET_LATENCY = Duration.ofMillis(250);

  private static final String TABLE = "isolation";
  private static final int RANGE_COUNT = 9;
  private static final int ROUND_COUNT = 20;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(400);

  /**
   * The longest stall of other ranges that {@code docs/reference/scale.md} reports for one server's
   * fault.
   */
  private static final Duration MAX_LATENCY = Duration.ofMillis(4_600);

  private record Outcome(int rowIndex, Duration latency, @Nullable Throwable failure) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final ClientCore client;
  private final List<byte[]> rowKeys = WorkloadConfig.createSplitKeys(RANGE_COUNT);

  /** The range of each row key before the fault. The client may learn late of a move. */
  private final List<RangeRecord> initialRanges;

  private final Map<String, RangeRecord> initialRangesByHost = new HashMap<>();

  /** Creates the table. Runs the simulation. */
  IsolationChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    client = cluster.addDefaultClient("isolation-client");
    simulation.await(client.getAdmin().createTable(TABLE, rowKeys));
    initialRanges =
        rowKeys.stream().map(key -> cluster.getMetadata().getRange(TABLE, key)).toList();
    initialRanges.forEach(
        range -> initialRangesByHost.put(cluster.getMetadata().findOwnerHost(range), range));
    startWrites(/* isIncrement= */ true).forEach(simulation::await);
  }

  /** Runs the simulation until every write has an outcome, and returns the highest latency. */
  Duration verifyHealthyRanges(List<Node> faultyServers, List<String> faultNames) {
    List<String> faultyHosts =
        faultyServers.stream().map(server -> server.getMachine().getHost()).toList();
    List<CompletableFuture<Outcome>> writes = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      writes.addAll(startWrites(/* isIncrement= */ round % 2 == 0));
      simulation.runFor(ROUND_INTERVAL);
    }
    CommittedMetadata metadata = cluster.getMetadata();
    List<Node> fullServers =
        IntStream.range(0, faultyServers.size())
            .filter(index -> faultNames.get(index).equals(LastingFault.FULL_DISK.name()))
            .mapToObj(faultyServers::get)
            .toList();
    // An evicted server has no space either until it registers again, which it may have done since.
    List<Node> unusableServers =
        faultyServers.stream()
            .filter(server -> fullServers.contains(server) || wasEvicted(server))
            .toList();
    boolean isClusterFull =
        metadata.isOneRackLeftWithout(fullServers.isEmpty() ? fullServers : unusableServers);
    Duration highestLatency = Duration.ZERO;
    for (Outcome outcome : writes.stream().map(simulation::await).toList()) {
      RangeRecord range = metadata.getRange(TABLE, rowKeys.get(outcome.rowIndex));
      RangeRecord initialRange = initialRanges.get(outcome.rowIndex);
      if (range.getRangeId() == initialRange.getRangeId()
          && range.getEpoch() == initialRange.getEpoch()
          && metadata.isOpen(range)
          && !faultyHosts.contains(metadata.findOwnerHost(range))) {
        cluster.getCounts().increment("check.healthy_range_writes");
        boolean isExpectedOutcome =
            outcome.failure == null
                || (isClusterFull && SimulatedClient.isRefusalOfFullCluster(outcome.failure));
        checkInvariant(
            isExpectedOutcome && outcome.latency.compareTo(MAX_LATENCY) <= 0,
            Kind.HEALTHY_RANGE_STALLED,
            "with faults=%s on %s, a write to range=%d on %s had latency=%s failure=%s",
            faultNames,
            faultyServers,
            range.getRangeId(),
            metadata.findOwnerHost(range),
            outcome.latency,
            outcome.failure);
        if (outcome.failure != null) {
          cluster.getCounts().increment("check.isolation.full_cluster_refusals");
        }
        highestLatency = Comparators.max(highestLatency, outcome.latency);
      }
    }
    if (highestLatency.compareTo(TARGET_LATENCY) > 0) {
      cluster.getCounts().increment("check.isolation.missed_target");
    }
    return highestLatency;
  }

  /** Returns whether the log with which {@code server} owned an initial range has been closed. */
  private boolean wasEvicted(Node server) {
    RangeRecord range = initialRangesByHost.get(server.getMachine().getHost());
    return range != null && cluster.getMetadata().findOwnerHost(range) == null;
  }

  private List<CompletableFuture<Outcome>> startWrites(boolean isIncrement) {
    return IntStream.range(0, rowKeys.size())
        .mapToObj(index -> startWrite(index, isIncrement))
        .toList();
  }

  private CompletableFuture<Outcome> startWrite(int rowIndex, boolean isIncrement) {
    byte[] rowKey = rowKeys.get(rowIndex);
    Mutation mutation =
        isIncrement
            ? new Increment(TABLE, rowKey).add("count", 1)
            : new Put(TABLE, rowKey).add("value", rowKey);

    long startNanos = simulation.getNowNanos();
    return client
        .tryWrite(mutation)
        .handle(
            (result, failure) ->
                new Outcome(
                    rowIndex, Duration.ofNanos(simulation.getNowNanos() - startNanos), failure));
  }
}
