package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.client.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The cluster time moves back within the fault model, after a client has assigned a deadline. */
@ForEachSeed
final class LaggingTimeScenarioTest {
  private final Scenario scenario;

  LaggingTimeScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void unknownWriteIsRefusedTwoSecondsAfterItsTimeout() {
    Node owner = scenario.getOwner();
    List<Node> others =
        scenario.cluster.getServers().stream().filter(each -> each != owner).toList();
    List<Node> coordinators = scenario.cluster.getCoordinators();
    // All clocks are within 200 ms of the true time.
    List<Node> slowNodes = List.of(others.get(0), others.get(1), coordinators.get(0));
    scenario
        .cluster
        .getNodes()
        .forEach(
            node ->
                node.getMachine()
                    .jumpWallClock(Duration.ofMillis(slowNodes.contains(node) ? -200 : 200)));
    scenario.simulation.runFor(ClockFaults.READING_LIFETIME);
    scenario.save(createPut("saved"));
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> write = scenario.client.write(createPut("late"));
    scenario.simulation.runUntil(() -> !requests.isEmpty());

    // A minority of two wrong clocks moves the vote to the slow ones.
    owner.getMachine().jumpWallClock(Duration.ofHours(-1));
    coordinators.get(1).getMachine().jumpWallClock(Duration.ofHours(-1));
    WriteException failure = scenario.awaitFailure(write);
    scenario.simulation.runFor(Duration.ofMillis(2_100));

    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(scenario.simulation.await(scenario.deliverRequest(requests.get(0))))
        .containsExactly(WriteOutcome.DENIED);
    assertThat(scenario.readText("value")).isEqualTo("saved");
  }
}
