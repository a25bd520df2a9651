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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes to all ranges of a table through one client while some servers are faulty. Every write to
 * a range that stays on another server must be saved in time, or refused in time if full disks
 * leave only one rack with space on a live server while the write is pending.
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

  /** How long after its commit a healthy server may apply a change of the map. */
  private static final Duration MAX_MAP_DELAY = Duration.ofMillis(50);

  /** {@code wasClusterFull} says whether only one rack had space at any time during the write. */
  private record Outcome(
      int rowIndex, Duration latency, @Nullable Throwable failure, boolean wasClusterFull) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final ClientCore client;
  private final List<byte[]> rowKeys = WorkloadConfig.createSplitKeys(RANGE_COUNT);

  /** The range of each row key before the fault. The client may learn late of a move. */
  private final List<RangeRecord> initialRanges;

  /** When a second rack last regained space, or {@link Long#MAX_VALUE} while none has any. */
  private long fullEndNanos = Long.MIN_VALUE;

  /** Creates the table. Runs the simulation. */
  IsolationChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    client = cluster.addDefaultClient("isolation-client");
    simulation.await(client.getAdmin().createTable(TABLE, rowKeys));
    initialRanges =
        rowKeys.stream().map(key -> cluster.getMetadata().getRange(TABLE, key)).toList();
    startWrites(/* isIncrement= */ true).forEach(simulation::await);
  }

  /** Runs the simulation until every write has an outcome, and returns the highest latency. */
  Duration verifyHealthyRanges(List<Node> faultyServers, List<String> faultNames) {
    List<String> faultyHosts =
        faultyServers.stream().map(server -> server.getMachine().getHost()).toList();
    List<Node> fullServers =
        IntStream.range(0, faultyServers.size())
            .filter(index -> faultNames.get(index).equals(LastingFault.FULL_DISK.name()))
            .mapToObj(faultyServers::get)
            .toList();
    CommittedMetadata metadata = cluster.getMetadata();
    // An evicted server can register again, so the cluster may be full only at times.
    Runnable updateFullness = () -> recordFullness(metadata.isOneRackLeftWithout(fullServers));
    metadata.setServerListener(updateFullness);
    updateFullness.run();
    List<CompletableFuture<Outcome>> writes = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      writes.addAll(startWrites(/* isIncrement= */ round % 2 == 0));
      simulation.runFor(ROUND_INTERVAL);
    }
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
                || (outcome.wasClusterFull
                    && SimulatedClient.isRefusalOfFullCluster(outcome.failure));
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

  private void recordFullness(boolean isClusterFull) {
    fullEndNanos =
        isClusterFull ? Long.MAX_VALUE : Math.min(fullEndNanos, simulation.getNowNanos());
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
                    rowIndex,
                    Duration.ofNanos(simulation.getNowNanos() - startNanos),
                    failure,
                    startNanos - MAX_MAP_DELAY.toNanos() <= fullEndNanos));
  }
}
