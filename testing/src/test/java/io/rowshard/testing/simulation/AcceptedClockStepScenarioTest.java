package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.node.http.StatusReport;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forward step of all clocks, which the cluster rejects until an operator confirms it. */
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

  private void confirmTime() {
    simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ false));
  }

  private void assertReadIsRefused() {
    assertThatThrownBy(() -> isRowVisible(TABLE)).hasMessageContaining("rowshard confirm-time");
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
    assertReadIsRefused();
    confirmTime();

    assertLifetimeIsExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 10_000})
  void confirmationWithoutARestartKeepsTheLifetime(int failoverDelayMillis) {
    CompletableFuture<Void> confirmation =
        scenario.getAdmin().confirmTime(/* discardsStep= */ false);
    simulation.runFor(Duration.ofMillis(failoverDelayMillis));
    requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    simulation.await(confirmation);

    assertLifetimeIsExact();
    assertThat(fetchProblems()).noneMatch(problem -> problem.contains("confirm-time"));
  }

  /** After the restart, timestamps follow the clocks, so the step must not prolong new cells. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "20, false", "60, true"})
  void cellWrittenBetweenARestartAndTheConfirmationExpiresOnTime(
      int outageSeconds, boolean hasFailover) {
    nodes.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(outageSeconds));
    nodes.forEach(Node::start);
    byte[] laterKey = Bytes.concat(KEY, KEY);
    ClientCore client = scenario.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    simulation.await(client.write(new Put(TABLE, laterKey).add("value", toBytes("later"))));
    Duration laterAge =
        Duration.ofMillis(scenario.observerProcess.getWallClockMillis() - writeMillis);
    simulation.runFor(Duration.ofSeconds(10));
    if (hasFailover) {
      requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    }
    simulation.runFor(Duration.ofSeconds(10));
    confirmTime();

    runUntilAge(LIFETIME.minus(MARGIN));
    assertThat(isRowVisible(TABLE)).isTrue();
    assertThat(saveKeyedIncrement(client).isDuplicate()).isTrue();
    runUntilAge(laterAge.plus(LIFETIME).minus(MARGIN));
    assertThat(simulation.await(client.get(TABLE, laterKey))).isPresent();
    runUntilAge(laterAge.plus(LIFETIME).plus(MARGIN));
    assertThat(simulation.await(client.get(TABLE, laterKey))).isEmpty();
    assertThat(isRowVisible(TABLE)).isFalse();
  }

  /** A key cutoff below an applied one would accept the replay of a key that was removed. */
  @Test
  void lateConfirmationAfterARestartLowersNoKeyCutoff() {
    Increment event = createIncrement(1).idempotencyKey(toBytes("timed"), writeMillis);
    scenario.save(event);
    nodes.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(30));
    nodes.forEach(Node::start);
    runUntilAge(LIFETIME.plusSeconds(40));
    ClientCore client = scenario.addClient("writer", Scenario.DELIVERY_TIMEOUT);
    assertThat(scenario.awaitFailure(client.write(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);

    confirmTime();

    assertThat(isRowVisible(TABLE)).isFalse();
    assertThat(scenario.awaitFailure(client.write(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  /** As after a suspension of all machines, in which the step has really passed. */
  @Test
  void discardedStepAgesCellsButNoKeys() {
    simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ true));

    assertThat(isRowVisible(TABLE)).isFalse();
    assertThat(saveKeyedIncrement(scenario.client).isDuplicate()).isTrue();
  }

  /** The outage cannot be distinguished from a part of the stored step. */
  @Test
  void stepRevertedDuringAnOutageOfAllNodesIsDiscardedByTheOperator() {
    nodes.forEach(Node::kill);
    stepClocks(STEP.negated());
    runUntilAge(LIFETIME.plus(MARGIN));
    nodes.forEach(Node::start);
    assertReadIsRefused();

    simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ true));

    assertThat(isRowVisible(TABLE)).isFalse();
  }

  @Test
  void revertedStepDelaysNoExpiryAfterARestart() {
    stepClocks(STEP.negated());
    nodes.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(10));
    nodes.forEach(Node::start);
    confirmTime(); // The outage exceeds a sixteenth of the time to live.

    assertLifetimeIsExact();
  }

  @Test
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
    confirmTime();

    runUntilAge(LIFETIME.minus(MARGIN));
    assertThat(isRowVisible(TABLE)).isTrue();
    ClientCore client = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    assertThat(saveKeyedIncrement(client).isDuplicate()).isTrue();
  }

  @Test
  void snapshotJustAfterThePauseRevivesNoCell() {
    stepClocks(STEP);
    runUntilAge(LIFETIME.minusSeconds(10));
    // This row keeps the run from being removed as a whole.
    scenario.save(new Put(TABLE, Bytes.concat(KEY, KEY)).add("value", toBytes("live")));
    simulation.await(scenario.getAdmin().flushTable(TABLE));
    runUntilAge(LIFETIME.plus(MARGIN));
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);
    confirmTime();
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
    confirmTime();

    runUntilAge(LIFETIME.minus(MARGIN));
    assertThat(isRowVisible("restored")).isTrue();
    runUntilAge(LIFETIME.plusSeconds(10));
    assertThat(isRowVisible("restored")).isFalse();
  }

  /** A running cluster cannot distinguish a correction from a wrong step. */
  @Test
  void timestampsKeepTheMeasuredTimeUntilTheConfirmation() {
    assertThat(scenario.readRow().getTimestamp("count"))
        .isLessThan(writeMillis + MARGIN.toMillis());
    assertThat(fetchProblems()).anyMatch(problem -> problem.contains("rowshard confirm-time"));

    confirmTime();
    scenario.save(createPut("after the confirmation"));

    assertThat(scenario.readRow().getTimestamp("value"))
        .isGreaterThan(writeMillis + STEP.minus(MARGIN).toMillis());
  }

  private List<String> fetchProblems() {
    return StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus())).problems();
  }
}
