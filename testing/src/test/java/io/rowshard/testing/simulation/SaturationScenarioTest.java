package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.primitives.Bytes;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * A recovery competes with a steady load for the servers' CPUs and disks. Durations are virtual.
 */
@ForEachSeed
final class SaturationScenarioTest {
  private static final String LOADED_TABLE = "loaded";
  private static final List<byte[]> START_KEYS = createKeys(10);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

  /** With this cost of a received byte, the load occupies about a third of each server's time. */
  private static final Duration BYTE_COST = Duration.ofNanos(4_000);

  /**
   * The longest stall of other ranges that {@code docs/reference/scale.md} reports without
   * overload.
   */
  private static final Duration MAX_LATENCY = Duration.ofMillis(1_600);

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final Node faultyServer;
  private final List<Boolean> isHealthyByRangeIndex;
  private int writeCount;

  SaturationScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(5, ""), 256 << 20);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    steps.createTable(LOADED_TABLE, START_KEYS);
    faultyServer = findOwner(START_KEYS.get(0));
    isHealthyByRangeIndex = START_KEYS.stream().map(key -> findOwner(key) != faultyServer).toList();
  }

  @Test
  @ExpectedToFail(
      value = "The recovery of a dead server competes with the writes of healthy ranges",
      withExceptions = MultipleFailuresError.class)
  void failoverAmongBusyServersStallsNoHealthyRange() {
    limitCpus(BYTE_COST);
    assertThat(awaitHealthyLatency(startLoad(Duration.ofSeconds(30)))).isLessThan(MAX_LATENCY);

    faultyServer.kill();
    Duration latency = awaitHealthyLatency(startLoad(Duration.ofSeconds(10)));

    simulation.runFor(Duration.ofMinutes(2)); // The replays and their flushes end.
    assertThat(awaitHealthyLatency(startLoad(Duration.ofSeconds(10))))
        .as("the latency after the failover")
        .isLessThan(MAX_LATENCY);
    assertThat(latency)
        .as("the latency; a failed write has the timeout")
        .isLessThan(Scenario.DELIVERY_TIMEOUT);
    assertSoftly(
        softly ->
            softly
                .assertThat(latency)
                .as("the latency during the failover")
                .isLessThan(MAX_LATENCY));
  }

  @Test
  @ExpectedToFail(
      value = "The backlog of a restart makes busy servers abandon segments and time out",
      withExceptions = MultipleFailuresError.class)
  void restartOfAllBusyNodesFailsNoWrite() {
    // About half of all clusters pass, so one would not show the issue reliably.
    restartAllBusyNodes();
    for (int index = 1; index < 10; index++) {
      new SaturationScenarioTest(simulation.getSeed() + 1_000L * index).restartAllBusyNodes();
    }
  }

  private void restartAllBusyNodes() {
    limitCpus(BYTE_COST.multipliedBy(3).dividedBy(2));
    assertThat(awaitHealthyLatency(startLoad(Duration.ofSeconds(30)))).isLessThan(MAX_LATENCY);

    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getMachine().cutPower());
    simulation.schedule(Duration.ofSeconds(5), () -> nodes.forEach(Node::start));

    steps.assertAllSucceedSoftly(startLoad(Duration.ofSeconds(30)), "exceeded delivery_timeout_ms");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2_000})
  void slowDiskAmongIdleServersStallsNoHealthyRange(int latencyMillis) {
    faultyServer.getMachine().getDisk().setExtraLatency(Duration.ofMillis(latencyMillis));

    assertThat(awaitHealthyLatency(startLoad(Duration.ofSeconds(10))))
        .isLessThan(Duration.ofMillis(250));
  }

  private Node findOwner(byte[] key) {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return scenario.cluster.findNode(metadata.findOwnerHost(metadata.getRange(LOADED_TABLE, key)));
  }

  private void limitCpus(Duration byteCost) {
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().setReceiveCost(Duration.ZERO, byteCost));
  }

  /**
   * Writes new rows to the ranges in turn for {@code duration}, and returns each write's latency.
   * Every seventh write is an increment.
   */
  private List<CompletableFuture<Duration>> startLoad(Duration duration) {
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int index = 0; index < duration.dividedBy(WRITE_INTERVAL); index++) {
      byte[] key = Bytes.concat(START_KEYS.get(index % START_KEYS.size()), createKey(writeCount++));
      Mutation mutation =
          index % 7 == 0
              ? new Increment(LOADED_TABLE, key).add("count", 1)
              : new Put(LOADED_TABLE, key).add("value", steps.createRandomBytes(3_500));
      long startNanos = simulation.getNowNanos();
      latencies.add(
          scenario
              .client
              .write(mutation)
              .thenApply(result -> Duration.ofNanos(simulation.getNowNanos() - startNanos)));
      simulation.runFor(WRITE_INTERVAL);
    }
    return latencies;
  }

  /**
   * Returns the longest of {@code latencies} among the ranges of the other servers. A failed write
   * counts as its timeout.
   */
  private Duration awaitHealthyLatency(List<CompletableFuture<Duration>> latencies) {
    return IntStream.range(0, latencies.size())
        .filter(index -> isHealthyByRangeIndex.get(index % START_KEYS.size()))
        .mapToObj(
            index ->
                simulation.await(
                    latencies.get(index).exceptionally(failure -> Scenario.DELIVERY_TIMEOUT)))
        .max(Duration::compareTo)
        .orElseThrow();
  }
}
