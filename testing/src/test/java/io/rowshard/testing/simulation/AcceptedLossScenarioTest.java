package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Increment;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An increment is repeated after the loss of its run, although a later value includes it. */
@ForEachSeed
final class AcceptedLossScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  AcceptedLossScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  @ExpectedToFail(
      value = "An accepted loss drops idempotency keys whose increments survive",
      withExceptions = MultipleFailuresError.class)
  void replayDoesNotCountTwice() {
    Increment increment =
        createIncrement(1)
            .idempotencyKey(toBytes("event"), scenario.observerProcess.getWallClockMillis());
    scenario.save(increment);
    loseRunBeforeIncrement(10);

    CompletableFuture<WriteResult> replay = scenario.client.write(increment);
    simulation.runUntil(replay::isDone); // A refusal is permitted.

    assertSoftly(softly -> softly.assertThat(scenario.readRow().getLong("count")).isEqualTo(11));
  }

  @Test
  @ExpectedToFail(
      value = "An accepted loss drops session marks whose increments survive",
      withExceptions = MultipleFailuresError.class)
  void retryDoesNotCountTwice() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> write = scenario.client.write(createIncrement(1));
    simulation.runFor(Duration.ofMillis(200));
    loseRunBeforeIncrement(10);
    assertThat(write).isNotDone();

    scenario.dropRepliesAndHeal();
    simulation.runUntil(write::isDone); // A refusal is permitted.

    assertSoftly(softly -> softly.assertThat(scenario.readRow().getLong("count")).isEqualTo(11));
  }

  /** Flushes a count of 1, logs an increment by {@code delta}, and accepts the loss of the run. */
  private void loseRunBeforeIncrement(long delta) {
    scenario.flushTable();
    simulation.await(scenario.observer.write(createIncrement(delta)));
    Node owner = scenario.getOwner();
    owner.kill();
    steps.deleteReplicas(listRunFileIds(scenario.getRange()));
    owner.start();
    simulation.runFor(Duration.ofSeconds(5));
    LossReport report = simulation.await(scenario.getAdmin().findDataLoss());
    assertThat(report.getRangeCount()).isOne();
    simulation.await(scenario.getAdmin().acceptDataLoss(report));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(1 + delta);
  }
}
