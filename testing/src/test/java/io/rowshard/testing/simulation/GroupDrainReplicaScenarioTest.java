package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A drained group may stop together, so no file may have all its replicas in it. */
final class GroupDrainReplicaScenarioTest {
  @Test
  @ExpectedToFail(
      value = "The drain checks the racks of the servers, and not those of the files",
      withExceptions = MultipleFailuresError.class)
  void drainOfTheFirstRackLeavesNoRunOnlyInIt() {
    Scenario scenario = new Scenario(1, Collections.nCopies(3, "first"), 64 << 20);
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = OpenBugSteps.createKeys(60);
    steps.createTable("stored", keys);
    steps.saveRandomRows("stored", keys, 100_000);
    scenario.simulation.await(scenario.getAdmin().flushTable("stored"));
    List<Node> group = List.copyOf(scenario.cluster.getServers());
    for (String rack : List.of("second", "third", "third")) {
      Node added = scenario.cluster.addServer(rack);
      added.getMachine().getDisk().setExtraLatency(Duration.ofMillis(20));
    }
    scenario.simulation.runUntil(
        () -> scenario.cluster.getServers().stream().allMatch(scenario.cluster::isReady));

    String[] addresses =
        group.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new);
    if (steps.awaitError(scenario.getAdmin().drainServers(addresses)).isPresent()) {
      return; // A refusal keeps the promise too.
    }

    CommittedMetadata metadata = scenario.cluster.getMetadata();
    List<CommittedMetadata.Replica> replicas = metadata.listRunReplicas();
    assertThat(replicas).isNotEmpty();
    List<Long> safeFileIds =
        replicas.stream()
            .filter(replica -> !group.contains(scenario.cluster.findNode(replica.host())))
            .map(CommittedMetadata.Replica::fileId)
            .toList();
    assertSoftly(
        softly ->
            softly
                .assertThat(
                    replicas.stream()
                        .filter(replica -> !safeFileIds.contains(replica.fileId()))
                        .count())
                .as("the replicas of runs that only the group holds")
                .isZero());
  }
}
