package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.ClusterVersion;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cluster version reaches the disk of every server, and rises only by a finalization. */
@ForEachSeed
final class ClusterVersionScenarioTest {
  @Parameter long seed;

  @Test
  void newClusterHasLatestVersion() {
    Scenario scenario = new Scenario(seed);
    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(ClusterVersion.V3);
    assertThat(listIdentityFormats(scenario)).containsOnly(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2"})
  void finalizationReturnsOnceEveryServerHasStoredTheVersion(ClusterVersion initialVersion) {
    Scenario scenario = new Scenario(seed, initialVersion);
    scenario.cluster.getNodes().forEach(Node::kill);
    scenario.cluster.getNodes().forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(15));
    scenario.save(createPut("before"));
    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(initialVersion);
    assertThat(listIdentityFormats(scenario)).containsOnly(initialVersion.getNumber());

    scenario.finalizeUpgrade();

    assertThat(scenario.cluster.getMetadata().getClusterVersion()).isEqualTo(ClusterVersion.V3);
    assertThat(listIdentityFormats(scenario)).containsOnly(3);
    scenario.save(createPut("after"));
  }

  private static List<Integer> listIdentityFormats(Scenario scenario) {
    return scenario.cluster.getServers().stream()
        .map(server -> ByteBuffer.wrap(server.getMachine().getDisk().readFile("identity")))
        .map(file -> Math.max(file.getInt(4), file.getInt(file.capacity() / 2 + 4)))
        .toList();
  }
}
