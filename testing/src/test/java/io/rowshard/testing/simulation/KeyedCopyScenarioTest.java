package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One client saves a failed write and its copy once, also if the write has an idempotency key. */
final class KeyedCopyScenarioTest {
  @Test
  @ExpectedToFail(
      value = "The client sends every keyed copy, and relies on its key",
      withExceptions = MultipleFailuresError.class)
  void copyOfAResolvedIncrementCountsOnceAfterItsKeyHasExpired() {
    Scenario scenario = new Scenario(1);
    TableOptions options = new TableOptions(Duration.ZERO, Duration.ofSeconds(20));
    scenario.simulation.await(scenario.getAdmin().alterTable(Scenario.TABLE, options));
    scenario.save(Scenario.createPut("connected"));
    scenario.blockReplies();
    WriteException failure =
        scenario.awaitFailure(
            scenario.client.write(Scenario.createIncrement(1).idempotencyKey(Scenario.KEY)));
    scenario.dropRepliesAndHeal();
    assertThat(scenario.simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.SAVED);
    scenario.simulation.runFor(Duration.ofMinutes(2));

    scenario.save(failure.getMutation());

    long count = scenario.readRow().getLong("count");
    assertThat(count).isBetween(1L, 2L);
    assertSoftly(softly -> softly.assertThat(count).isOne());
  }
}
