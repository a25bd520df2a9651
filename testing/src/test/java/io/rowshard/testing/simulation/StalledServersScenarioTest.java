package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.Iterables;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner of the only range stalls after other servers, among eight. */
@ForEachSeed
final class StalledServersScenarioTest {
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(30);

  private final Scenario scenario;
  private final Simulation simulation;
  private final Node owner;

  /** The servers that hold no replica of the range's run. */
  private final List<Node> otherServers;

  StalledServersScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(8, ""));
    simulation = scenario.simulation;
    scenario.flushTable();
    owner = scenario.getOwner();
    long fileId =
        Iterables.getOnlyElement(Manifests.listRunFiles(scenario.getRange().getManifest()))
            .getFileId();
    otherServers =
        scenario.cluster.getServers().stream()
            .filter(server -> server != owner && !holdsFile(server, fileId))
            .toList();
  }

  @Test
  void ownerIsEvictedBesideOneStalledServer() {
    cutOffServersAndOwner(otherServers.subList(0, 1));

    assertThat(scenario.getOwner()).isNotSameAs(owner);
    scenario.save(createPut("second"));
  }

  @Test
  void ownerIsEvictedBesideTwoStalledServers() {
    cutOffServersAndOwner(otherServers.subList(0, 2));

    assertSoftly(softly -> softly.assertThat(scenario.getOwner()).isNotSameAs(owner));
    scenario.save(createPut("second"));
  }

  /** No other server could open the range, so an eviction would end its puts too. */
  @Test
  void ownerStaysWhileAllHoldersOfItsRunAreStalled() {
    List<Node> holders = new ArrayList<>(scenario.cluster.getServers());
    holders.removeAll(otherServers);
    holders.remove(owner);
    assertThat(holders).hasSize(2);

    cutOffServersAndOwner(holders);

    assertThat(scenario.getOwner()).isSameAs(owner);
  }

  private void cutOffServersAndOwner(List<Node> servers) {
    for (Node server : Iterables.concat(servers, List.of(owner))) {
      assertThat(scenario.getOwner()).isSameAs(owner);
      LastingFault.CUT_OFF_FROM_SERVERS.inject(scenario.cluster, server);
      simulation.runFor(FAULT_INTERVAL);
    }
  }

  private static boolean holdsFile(Node server, long fileId) {
    return ReplicaFiles.listReplicas(server.getMachine()).stream()
        .anyMatch(replica -> replica.fileId() == fileId);
  }
}
