package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Rack labels, from the servers' settings to the files on their disks. */
@ForEachSeed
class RackScenarioTest {
  private static final List<String> RACKS = List.of("a", "a", "a", "b", "b", "b", "c", "c");

  private final long seed;

  RackScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void everyRunHasOneReplicaInEachRack() {
    Scenario scenario = new Scenario(seed, RACKS);
    for (Node server : scenario.cluster.getServers()) {
      scenario.simulation.await(scenario.startMove(server));
      scenario.save(createAppend("a"));
      scenario.flushTable();
    }

    Map<Long, List<String>> racksByFileId = new TreeMap<>();
    for (int index = 0; index < RACKS.size(); index++) {
      var machine = scenario.cluster.getServers().get(index).getMachine();
      for (String name : ReplicaFiles.listFileNames(machine)) {
        if (!ReplicaFiles.isLogReplica(name)) {
          racksByFileId
              .computeIfAbsent(
                  ReplicaFiles.parseReplica(machine, name).fileId(), unused -> new ArrayList<>())
              .add(RACKS.get(index));
        }
      }
    }
    assertThat(racksByFileId.values())
        .hasSizeGreaterThanOrEqualTo(RACKS.size())
        .allSatisfy(racks -> assertThat(racks).containsExactly("a", "b", "c"));
  }
}
