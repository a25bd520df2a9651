package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How much of the closed logs a recovery reads, and where. Nine servers are in three racks. */
@ForEachSeed
final class LogReadScenarioTest {
  private static final String TABLE = "loaded";
  private static final int RACK_SIZE = 3;
  private static final List<byte[]> KEYS = createKeys(3 * RACK_SIZE * 12);

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  LogReadScenarioTest(long seed) {
    List<String> racks =
        IntStream.range(0, 3 * RACK_SIZE).mapToObj(index -> "r" + index / RACK_SIZE).toList();
    scenario =
        new Scenario(seed, racks, server -> server.memoryBytes(256 << 20), /* isBalancing= */ true);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    steps.createTable(TABLE, KEYS);
    simulation.runFor(Duration.ofSeconds(10)); // The grace period of the cluster's start ends.
    for (int round = 0; round < 15; round++) { // Each log gets about twelve segments.
      steps.saveRandomRows(TABLE, KEYS, 4_000);
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofSeconds(2)); // The metadata lists all groups as committed.
  }

  @Test
  void recoverySkipsTheGroupsBeforeTheAssignment() {
    Node target = scenario.findOtherServer();
    simulation.await(scenario.startMove(target));
    RangeRecord moved = scenario.getRange();
    scenario.save(createPut("moved"));

    scenario.crashOwner();

    assertThat(scenario.readText("value")).as("the value").isEqualTo("moved");
    assertThat(moved.getManifest().getFlushedLsn()).isPositive();
  }

  @Test
  void rangesOfTheFirstRackToLosePowerReturnToTheirLogs() {
    List<Node> owners = listOwners();
    List<Node> rack = scenario.cluster.getServers().subList(0, RACK_SIZE);
    rack.forEach(server -> server.getMachine().cutPower());
    incrementCounters();
    assertThat(listOwners()).doesNotContainAnyElementsOf(rack);

    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    long scanCount = scenario.getCount("segment.recovery.scans");
    scenario.cluster.getNodes().forEach(Node::start);
    incrementCounters();

    assertThat(scenario.getCount("segment.recovery.scans") - scanCount)
        .as("the scans of about 110 segments")
        .isLessThan(400);
    assertThat(listOwners()).isEqualTo(owners);
    for (byte[] key : KEYS) {
      Increment increment = new Increment(TABLE, key).add("count", 1);
      assertThat(scenario.save(increment).getLong("count")).isEqualTo(3);
    }
  }

  private void incrementCounters() {
    steps.saveRows(KEYS, key -> new Increment(TABLE, key).add("count", 1));
  }

  private List<Node> listOwners() {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return KEYS.stream()
        .map(
            key -> scenario.cluster.findNode(metadata.findOwnerHost(metadata.getRange(TABLE, key))))
        .toList();
  }
}
