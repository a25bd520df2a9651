package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.TableOptions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One wrong clock expires neither cells nor idempotency keys early. */
@ForEachSeed
final class WrongClockScenarioTest {
  private static final Duration ONE_YEAR = Duration.ofDays(365);

  private final Scenario scenario;

  WrongClockScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @BeforeEach
  void writeExpiringData() {
    setTimeToLive(Duration.ofDays(7));
    scenario.save(createIncrement(5).idempotencyKey(toBytes("invoice")));
    scenario.flushTable();
  }

  private void setTimeToLive(Duration timeToLive) {
    scenario.simulation.await(
        scenario.getAdmin().alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(timeToLive)));
    scenario.simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void serverStartsWithClockAhead() {
    Node server = scenario.findOtherServer();
    server.getMachine().cutPower();
    server.getMachine().jumpWallClock(ONE_YEAR);
    server.start();
    scenario.simulation.runUntil(() -> scenario.cluster.isReady(server));
    scenario.simulation.await(scenario.startMove(server));
    scenario.simulation.runFor(Duration.ofSeconds(5));

    scenario.save(createIncrement(5).idempotencyKey(toBytes("invoice")));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void tableIsAlteredWhileCoordinatorClockIsAhead() {
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().jumpWallClock(ONE_YEAR));
    setTimeToLive(Duration.ofDays(30));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void cellIsWrittenWhileOwnerClockIsBehind() {
    setTimeToLive(Duration.ofMinutes(1));
    scenario.getOwner().getMachine().jumpWallClock(Duration.ofHours(-1));
    scenario.simulation.runFor(Duration.ofMinutes(2));
    scenario.save(Scenario.createPut("second"));
    scenario.simulation.await(scenario.startMove(scenario.findOtherServer()));
    assertThat(scenario.readText("value")).isEqualTo("second");
  }
}
