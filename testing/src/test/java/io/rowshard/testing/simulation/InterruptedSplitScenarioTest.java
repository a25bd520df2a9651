package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;

import io.rowshard.protocol.Methods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Servers continue without a coordinator, whenever the outage begins. */
@ForEachSeed
final class InterruptedSplitScenarioTest {
  private final Scenario scenario;
  private final OpenBugSteps steps;

  InterruptedSplitScenarioTest(long seed) {
    scenario = new Scenario(seed);
    steps = new OpenBugSteps(scenario);
  }

  @Test
  @ExpectedToFail(
      value = "A closed range waits for a coordinator, because its release may have committed",
      withExceptions = MultipleFailuresError.class)
  void rangeServesIfTheCoordinatorsFailBeforeItsSplitCommits() {
    scenario.flushTable(); // The next commit is thus the release.
    List<Node> coordinators = scenario.cluster.getCoordinators();
    SimulatedMachine ownerMachine = scenario.getOwner().getMachine();
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          if (source != ownerMachine || Scenario.getMethodId(frame) != Methods.COMMIT.id()) {
            return Verdict.DELIVER;
          }
          scenario.simulation.schedule(Duration.ZERO, () -> coordinators.forEach(Node::kill));
          return Verdict.DISCARD_REST;
        });

    CompletableFuture<?> unused = scenario.startSplit();
    scenario.simulation.runUntil(() -> coordinators.stream().noneMatch(Node::isRunning));

    steps.assertAllSucceedSoftly(
        List.of(scenario.client.write(createPut("second"))),
        "exceeded delivery_timeout_ms.* is moving, splitting or merging");
  }
}
