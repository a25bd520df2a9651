package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Limits;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Wall clocks that are ahead of the time that monotonic clocks have measured. */
@ForEachSeed
final class ClockStepScenarioTest {
  private static final Duration STEP = Duration.ofDays(40);

  private final Scenario scenario;
  private final Simulation simulation;
  private final List<Node> nodes;

  ClockStepScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    nodes = scenario.cluster.getNodes();
    setTimeToLive(Duration.ofDays(30));
    saveKeyedIncrement();
  }

  private void setTimeToLive(Duration timeToLive) {
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(timeToLive)));
  }

  private WriteResult saveKeyedIncrement() {
    return scenario.save(createIncrement(7).idempotencyKey(toBytes("event")));
  }

  private static void stepClocks(List<Node> steppedNodes, Duration offset) {
    steppedNodes.forEach(node -> node.getMachine().jumpWallClock(offset));
  }

  private void restartWithClocksAhead() {
    nodes.forEach(Node::kill);
    stepClocks(nodes, STEP);
    nodes.forEach(Node::start);
  }

  private boolean isRowVisible() {
    return simulation.await(scenario.observer.get(TABLE, KEY)).isPresent();
  }

  private long fetchRejectedStepMillis() {
    return simulation
        .await(scenario.getAdmin().getClusterStatus())
        .getClocks()
        .getRejectedStepMillis();
  }

  private void assertPutWithCurrentTimeIsVisible() {
    scenario.save(createPut("latest").timestamp(scenario.observerProcess.getWallClockMillis()));
    assertThat(scenario.readText("value")).isEqualTo("latest");
  }

  @Test
  void stepOfAllClocksExpiresNothingAfterAFailover() {
    stepClocks(nodes, STEP);
    simulation.runFor(Duration.ofSeconds(5));
    requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(isRowVisible()).isTrue();
    assertThat(saveKeyedIncrement().isDuplicate()).isTrue();
    assertThat(fetchRejectedStepMillis()).isBetween(STEP.toMillis() - 1000, STEP.toMillis() + 1000);

    stepClocks(nodes, STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);
    assertThat(fetchRejectedStepMillis()).isZero();
  }

  @Test
  void stepOfAllClocksLeavesNoFloorOrTimestampAhead() {
    stepClocks(nodes, STEP);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    scenario.save(createPut("during the step"));
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(scenario.getCount("server.session.expirations")).isPositive();
    stepClocks(nodes, STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);
    scenario.save(createPut("updates the client's estimate of the time"));

    assertPutWithCurrentTimeIsVisible();
  }

  @Test
  void stepAfterTheCorrectionOfAGapIsRejected() {
    setTimeToLive(Duration.ofMinutes(5));
    restartWithClocksAhead();
    simulation.runFor(Duration.ofSeconds(10));
    stepClocks(nodes, STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);

    stepClocks(nodes, Duration.ofMinutes(10));
    simulation.runFor(ClockFaults.READING_LIFETIME);

    assertThat(isRowVisible()).isTrue();
  }

  /** No node can distinguish this from an outage of 40 days. */
  @Test
  void nothingExpiresEarlyAfterARestartWithAllClocksAhead() {
    setTimeToLive(Duration.ofSeconds(100));
    restartWithClocksAhead();
    simulation.runFor(Duration.ofSeconds(90));
    assertThatThrownBy(this::isRowVisible).hasMessageContaining("rowshard confirm-time");
    assertThat(saveKeyedIncrement().isDuplicate()).isTrue();
    stepClocks(nodes, STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);
    assertThat(isRowVisible()).isTrue();

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(isRowVisible()).isFalse();
  }

  @Test
  void expiryCatchesUpAtOnceAfterAnOutageThatServersHaveMeasured() {
    setTimeToLive(Duration.ofMinutes(15));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    simulation.runFor(Duration.ofMinutes(16));
    scenario.cluster.getCoordinators().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(isRowVisible()).isFalse();
  }

  /** Four of ten machines are wrong, but they are most of the servers' machines. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void minorityOfClocksAheadSetsNoTimestampAfterARestart(boolean restartsCoordinators) {
    List.of("", "").forEach(scenario.cluster::addServer);
    List<Node> servers = scenario.cluster.getServers();
    simulation.runUntil(() -> servers.stream().allMatch(scenario.cluster::isReady));
    List<Node> restartedNodes = restartsCoordinators ? scenario.cluster.getNodes() : servers;
    restartedNodes.forEach(Node::kill);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    stepClocks(servers.subList(0, 4), STEP);
    restartedNodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("after the restart"));
    simulation.runFor(Duration.ofSeconds(10));
    stepClocks(servers.subList(0, 4), STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);
    simulation.await(put);

    assertPutWithCurrentTimeIsVisible();
  }

  @Test
  void rangeAcceptsWritesAfterARestartWithAllClocksAheadIsCorrected() {
    restartWithClocksAhead();
    simulation.runFor(Duration.ofSeconds(15));
    ClientCore earlierClient = scenario.addClient("earlier-client", Scenario.DELIVERY_TIMEOUT);
    simulation.await(earlierClient.write(createPut("during the step")));
    simulation.runFor(Duration.ofMinutes(1));
    stepClocks(nodes, STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);

    ClientCore laterClient = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    CompletableFuture<WriteResult> put = laterClient.write(createPut("latest"));
    simulation.runUntil(put::isDone);
    assertThat(put).isCompleted();
  }

  @Test
  void nextOwnerAcceptsWritesAndNoDelayedCopyAfterTheCorrection() {
    setTimeToLive(STEP.multipliedBy(2)); // A shorter one would make the counter disputed.
    restartWithClocksAhead();
    simulation.runFor(Duration.ofSeconds(15));
    scenario.save(createPut("updates the client's estimate of the time"));
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(1));
    simulation.runUntil(() -> !requests.isEmpty());
    simulation.await(scenario.deliverRequest(requests.get(0)));
    simulation.runUntil(increment::isDone);
    simulation.runFor(Duration.ofMillis(Limits.OUTCOME_RETENTION_MILLIS).plusMinutes(1));
    simulation.await(scenario.observer.write(createPut("makes the flush store the sessions")));
    scenario.flushTable();
    nodes.forEach(Node::kill);
    stepClocks(nodes, STEP.negated());
    nodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(15));

    simulation.await(scenario.deliverRequest(requests.get(0)));
    ClientCore laterClient = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    assertThat(simulation.await(laterClient.write(createIncrement(1))).getLong("count"))
        .isEqualTo(9);
  }

  @Test
  void timestampsFollowTheCorrectionOfARestartWithAllClocksAhead() {
    restartWithClocksAhead();
    simulation.runFor(Duration.ofSeconds(15));
    scenario.save(createPut("during the step"));
    stepClocks(nodes, STEP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);
    ClientCore laterClient = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    simulation.await(laterClient.write(createPut("after the correction")));

    assertThat(scenario.readRow().getTimestamp("value"))
        .isLessThan(scenario.observerProcess.getWallClockMillis() + 2_500);
  }

  @Test
  void purgeWaitsOnlyForTheDeliveryTimeoutAfterACorrection() {
    assertPurgeFinishesAfterCorrection(Duration.ofHours(1), /* restartsNodes= */ false);
  }

  @Test
  void nextOwnerPurgesAfterALargeCorrection() {
    assertPurgeFinishesAfterCorrection(STEP, /* restartsNodes= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "The next owner cannot distinguish the stored deadline from that of a long timeout",
      withExceptions = MultipleFailuresError.class)
  void nextOwnerPurgesAfterASmallCorrection() {
    assertPurgeFinishesAfterCorrection(Duration.ofHours(1), /* restartsNodes= */ true);
  }

  /** Leaves an unacknowledged outcome whose deadline is ahead by {@code clockError}. */
  private void assertPurgeFinishesAfterCorrection(Duration clockError, boolean restartsNodes) {
    setTimeToLive(STEP.multipliedBy(2)); // A shorter one would make the counter disputed.
    nodes.forEach(Node::kill);
    stepClocks(nodes, clockError);
    nodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(15));
    scenario.save(createPut("updates the client's estimate of the time"));
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(1));
    simulation.runUntil(() -> !requests.isEmpty());
    simulation.await(scenario.deliverRequest(requests.get(0)));
    simulation.runUntil(increment::isDone);
    List<Node> restartedNodes = restartsNodes ? nodes : List.of();
    restartedNodes.forEach(Node::kill);
    stepClocks(nodes, clockError.negated());
    restartedNodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(30));

    simulation.await(scenario.getAdmin().startPurge(TABLE));
    CompletableFuture<?> purge = scenario.getAdmin().finishPurge(TABLE, progress -> {});
    simulation.runFor(Duration.ofMinutes(1));

    assertSoftly(softly -> softly.assertThat(purge).isDone());
    assertThat(purge).isCompleted();
    simulation.await(scenario.deliverRequest(requests.get(0)));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(8);
  }
}
