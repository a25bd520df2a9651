package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A snapshot's repair copies bytes without decoding them, so only checksums protect it. */
@ForEachSeed
final class SnapshotCorruptionScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  SnapshotCorruptionScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  void repairCopiesNoCorruptReplicaAndAwaitsTheIntactOne() {
    AsyncAdmin admin = scenario.getAdmin();
    scenario.save(Scenario.createIncrement(7));
    simulation.await(admin.createSnapshot("snapshot", List.of(TABLE)));
    simulation.await(admin.dropTable(TABLE));
    List<Replica> replicas = scenario.cluster.getMetadata().listRunReplicas();
    Node intactHolder = getHolder(replicas.get(0));
    replicas.stream()
        .filter(replica -> !getHolder(replica).equals(intactHolder))
        .forEach(this::corruptReplica);

    intactHolder.kill();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(scenario.getCount("storage.repair.failures")).isPositive();
    assertThat(scenario.cluster.getMetadata().listRunReplicas()).isEqualTo(replicas);

    intactHolder.start();
    simulation.runFor(Duration.ofMinutes(5));

    assertThat(scenario.cluster.getMetadata().listRunReplicas())
        .hasSameSizeAs(replicas)
        .doesNotContainAnyElementsOf(replicas);
    simulation.await(admin.restoreSnapshot("snapshot", TABLE, "restored"));
    assertThat(simulation.await(scenario.client.get("restored", KEY)))
        .map(row -> row.getLong("count"))
        .contains(7L);
  }

  private Node getHolder(Replica replica) {
    return requireNonNull(scenario.cluster.findNode(replica.host()));
  }

  private void corruptReplica(Replica replica) {
    SimulatedMachine machine = getHolder(replica).getMachine();
    for (String name : ReplicaFiles.listFileNames(machine)) {
      if (ReplicaFiles.parseReplica(machine, name).equals(replica)) {
        machine.getDisk().flipBit(name, machine.getDisk().readFile(name).length / 2);
      }
    }
  }
}
