package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.ClusterVersion;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;

/** The cluster version reaches the disk of every server, and rises only by a finalization. */
@ForEachSeed
final class ClusterVersionScenarioTest {
  @Parameter long seed;

  @Test
  void newClusterHasLatestVersion() {
    Scenario scenario = new Scenario(seed);
    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(ClusterVersion.V2);
    assertThat(listIdentityFormats(scenario)).containsOnly(2);
  }

  @Test
  void finalizationReturnsOnceEveryServerHasStoredTheVersion() {
    Scenario scenario = new Scenario(seed, ClusterVersion.V1);
    scenario.cluster.getNodes().forEach(Node::kill);
    scenario.cluster.getNodes().forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(15));
    scenario.save(createPut("before"));
    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(ClusterVersion.V1);
    assertThat(listIdentityFormats(scenario)).containsOnly(1);

    scenario.finalizeUpgrade();

    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(ClusterVersion.V2);
    assertThat(listIdentityFormats(scenario)).containsOnly(2);
    scenario.save(createPut("after"));
  }

  private static List<Integer> listIdentityFormats(Scenario scenario) {
    return scenario.cluster.getServers().stream()
        .map(server -> ByteBuffer.wrap(server.getMachine().getDisk().readFile("identity")))
        .map(file -> Math.max(file.getInt(4), file.getInt(file.capacity() / 2 + 4)))
        .toList();
  }
}
