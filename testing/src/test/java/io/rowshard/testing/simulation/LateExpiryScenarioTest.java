package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A read must not return an expired cell while the committed expiry time is behind. */
@ForEachSeed
final class LateExpiryScenarioTest {
  private final Scenario scenario;

  LateExpiryScenarioTest(long seed) {
    scenario = new Scenario(seed);
    TableOptions options = TableOptions.DEFAULT.withTimeToLive(Duration.ofMinutes(1));
    scenario.simulation.await(scenario.getAdmin().alterTable(TABLE, options));
  }

  private void assertReadReturnsNoRow() {
    boolean isReturned =
        scenario.simulation.await(
            scenario
                .observer
                .get(TABLE, KEY)
                .handle((row, failure) -> failure == null && row.isPresent()));
    assertThat(isReturned).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Only a coordinator advances the expiry time",
      withExceptions = AssertionError.class)
  void cellExpiresWithoutACoordinator() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.simulation.runFor(Duration.ofSeconds(70));

    assertReadReturnsNoRow();
  }

  @Test
  @ExpectedToFail(
      value = "No monotonic clock has measured the outage",
      withExceptions = AssertionError.class)
  void firstReadAfterLongOutageReturnsNoExpiredCell() {
    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getMachine().cutPower());
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofDays(8)));
    nodes.forEach(Node::start);

    assertReadReturnsNoRow();
  }
}
