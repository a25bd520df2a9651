package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forward step of all clocks, which the cluster rejects until all nodes restart. */
@ForEachSeed
final class AcceptedClockStepScenarioTest {
  private static final Duration STEP = Duration.ofMinutes(10);
  private static final Duration LIFETIME = Duration.ofSeconds(90);
  private static final Duration MARGIN = Duration.ofSeconds(3);

  private final Scenario scenario;
  private final Simulation simulation;
  private final List<Node> nodes;

  /** The observer's wall clock at the first increment. That clock does not step. */
  private final long writeMillis;

  AcceptedClockStepScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    nodes = scenario.cluster.getNodes();
    TableOptions options =
        TableOptions.DEFAULT.withTimeToLive(LIFETIME).withIdempotencyKeyRetention(LIFETIME);
    simulation.await(scenario.getAdmin().alterTable(TABLE, options));
    scenario.save(createPut("before the step"));
    simulation.runFor(MARGIN);
    stepClocks(STEP);
    writeMillis = scenario.observerProcess.getWallClockMillis();
    saveKeyedIncrement(scenario.client);
  }

  private void stepClocks(Duration offset) {
    nodes.forEach(node -> node.getMachine().jumpWallClock(offset));
    simulation.runFor(ClockFaults.READING_LIFETIME);
  }

  private WriteResult saveKeyedIncrement(ClientCore client) {
    return simulation.await(client.write(createIncrement(7).idempotencyKey(toBytes("event"))));
  }

  private boolean isRowVisible(String table) {
    return simulation.await(scenario.observer.get(table, KEY)).isPresent();
  }

  private void runUntilAge(Duration age) {
    simulation.runFor(age.minusMillis(scenario.observerProcess.getWallClockMillis() - writeMillis));
  }

  private void assertLifetimeIsExact() {
    runUntilAge(LIFETIME.minus(MARGIN));
    assertThat(isRowVisible(TABLE)).isTrue();
    ClientCore client = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    assertThat(saveKeyedIncrement(client).isDuplicate()).isTrue();
    runUntilAge(LIFETIME.plus(MARGIN));
    assertThat(isRowVisible(TABLE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartKeepsTheLifetimeOfWritesSinceTheStep(boolean stopsServersFirst) {
    if (stopsServersFirst) {
      scenario.cluster.getServers().forEach(Node::kill);
      simulation.runFor(ClockFaults.READING_LIFETIME);
      scenario.cluster.getCoordinators().forEach(Node::kill);
    } else {
      nodes.forEach(Node::kill);
    }
    simulation.runFor(Duration.ofSeconds(10));
    nodes.forEach(Node::start);

    assertLifetimeIsExact();
  }

  @Test
  void revertedStepDelaysNoExpiryAfterARestart() {
    stepClocks(STEP.negated());
    nodes.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(10));
    nodes.forEach(Node::start);

    assertLifetimeIsExact();
  }

  @Test
  @ExpectedToFail(
      value = "The next term cannot distinguish the outage from a part of the stored step",
      withExceptions = AssertionError.class)
  void stepRevertedWithoutACoordinatorDelaysNoExpiry() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    stepClocks(STEP.negated());
    runUntilAge(LIFETIME.plus(MARGIN));
    scenario.cluster.getCoordinators().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(isRowVisible(TABLE)).isFalse();
  }

  /** The gap is shorter than the stored step, but still contains half of it. */
  @Test
  void partlyRevertedStepExpiresNothingEarlyAfterARestart() {
    nodes.forEach(Node::kill);
    stepClocks(STEP.dividedBy(2).negated());
    nodes.forEach(Node::start);

    runUntilAge(LIFETIME.minus(MARGIN));
    assertThat(isRowVisible(TABLE)).isTrue();
    ClientCore client = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    assertThat(saveKeyedIncrement(client).isDuplicate()).isTrue();
  }

  /** The total step exceeds 15 minutes, so the expiry time passes it at twice real time. */
  @Test
  void snapshotWithinThePauseRevivesNoCell() {
    stepClocks(STEP);
    runUntilAge(LIFETIME.minusSeconds(10));
    // This row keeps the run from being removed as a whole.
    scenario.save(new Put(TABLE, Bytes.concat(KEY, KEY)).add("value", toBytes("live")));
    simulation.await(scenario.getAdmin().flushTable(TABLE));
    runUntilAge(LIFETIME.plus(MARGIN));
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE)));
    simulation.runFor(Duration.ofSeconds(20));
    simulation.await(scenario.getAdmin().restoreSnapshot("snapshot", TABLE, "restored"));

    assertThat(isRowVisible(TABLE)).isFalse();
    assertThat(isRowVisible("restored")).isFalse();
  }

  @Test
  void restoreDuringARejectedStepKeepsTheRemainingLifetime() {
    simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE)));
    simulation.await(scenario.getAdmin().restoreSnapshot("snapshot", TABLE, "restored"));
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);

    runUntilAge(LIFETIME.minus(MARGIN));
    assertThat(isRowVisible("restored")).isTrue();
    runUntilAge(LIFETIME.plusSeconds(10));
    assertThat(isRowVisible("restored")).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A running cluster cannot distinguish a correction from a wrong step",
      withExceptions = AssertionError.class)
  void timestampFollowsCorrectedClocksWithoutARestart() {
    Row row = simulation.await(scenario.observer.get(TABLE, KEY)).orElseThrow();

    assertThat(row.getTimestamp("count"))
        .isGreaterThan(writeMillis + STEP.minus(MARGIN).toMillis());
  }
}
