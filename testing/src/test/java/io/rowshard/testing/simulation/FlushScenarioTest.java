package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A new owner gets each record once: from a run, or from the log after the last flush. */
@ForEachSeed
class FlushScenarioTest {
  private final Scenario scenario;

  FlushScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  /** The client's session has expired, so only the flushed LSN excludes its put from the replay. */
  @Test
  void flushedPutIsNotReplayedOverALaterOne() {
    scenario.save(createPut("older"));
    scenario.simulation.runFor(Scenario.DELIVERY_TIMEOUT.multipliedBy(2));
    scenario.simulation.await(scenario.observer.write(createPut("newer")));
    scenario.flushTable();

    scenario.crashOwner();

    assertThat(scenario.readText("value")).as("the value").isEqualTo("newer");
  }

  @Test
  void moveKeepsTheWritesThatFollowItsFirstFlush() {
    CompletableFuture<Void> move = scenario.startMove(scenario.findOtherServer());
    long savedCount = 0;
    while (!move.isDone()) {
      scenario.save(createIncrement(1));
      savedCount++;
    }
    scenario.simulation.await(move);

    assertThat(scenario.readRow().getLong("count")).as("the value").isEqualTo(savedCount);
  }
}
