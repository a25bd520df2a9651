package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** {@code table purge --resume}, which calls only {@link AsyncAdmin#finishPurge}. */
@ForEachSeed
final class ResumedPurgeScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  ResumedPurgeScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void resumeOfAPurgeThatNeverStartedFailsOrErases() {
    AsyncAdmin admin = scenario.getAdmin();
    scenario.save(new Put(TABLE, KEY).add("value", createSecret(1)));
    simulation.await(admin.startPurge(TABLE));
    simulation.await(admin.finishPurge(TABLE, progress -> {}));
    scenario.save(new Delete(TABLE, KEY));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    assertThat(steps.awaitError(admin.startPurge(TABLE))).isPresent();
    simulation.runFor(Duration.ofSeconds(10)); // No server forwards the command any longer.
    scenario.cluster.getCoordinators().forEach(Node::start);

    Optional<String> error = steps.awaitError(admin.finishPurge(TABLE, progress -> {}));

    if (error.isPresent()) {
      assertThat(error.get()).contains("purge");
    } else {
      assertSoftly(
          softly ->
              softly
                  .assertThat(scenario.cluster.findSecrets().keySet())
                  .as("the servers that store the deleted value")
                  .isEmpty());
    }
  }
}
