package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A minority's wrong clocks expire nothing early, refuse no write and leave no effect (I15). */
@ForEachSeed
final class WrongClockScenarioTest {
  private static final Duration ONE_YEAR = Duration.ofDays(365);

  private final Scenario scenario;

  WrongClockScenarioTest(long seed) {
    scenario = new Scenario(seed);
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
    restartOwnerWithClockOffset(ONE_YEAR);
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertNothingExpired();
  }

  @Test
  void tableIsAlteredWhileCoordinatorClockIsAhead() {
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().jumpWallClock(ONE_YEAR));
    setTimeToLive(Duration.ofDays(30));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  private Node restartOwnerWithClockOffset(Duration offset) {
    Node server = scenario.findOtherServer();
    server.getMachine().cutPower();
    server.getMachine().jumpWallClock(offset);
    server.start();
    scenario.simulation.runUntil(() -> scenario.cluster.isReady(server));
    scenario.simulation.await(scenario.startMove(server));
    return server;
  }

  private boolean isRowVisible() {
    return scenario.simulation.await(scenario.observer.get(TABLE, KEY)).isPresent();
  }

  private void assertNothingExpired() {
    scenario.save(createIncrement(5).idempotencyKey(toBytes("invoice")));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  private void assertNewCellExpiresOnTime() {
    setTimeToLive(Duration.ofSeconds(60));
    scenario.save(Scenario.createPut("second"));
    scenario.simulation.runFor(Duration.ofSeconds(59));
    assertThat(isRowVisible()).isTrue();
    scenario.simulation.runFor(Duration.ofSeconds(2));
    assertThat(isRowVisible()).as("the value's visibility").isFalse();
  }

  @Test
  void onlyMachinesWithClocksAheadRespond() {
    Node owner = restartOwnerWithClockOffset(Duration.ofDays(40));
    Node coordinator = requireNonNull(scenario.cluster.findActiveCoordinator());
    coordinator.getMachine().jumpWallClock(Duration.ofDays(40));
    for (Node server : scenario.cluster.getServers()) {
      if (server != owner) {
        scenario.network.block(server.getMachine(), coordinator.getMachine());
      }
    }
    scenario.simulation.runFor(Duration.ofSeconds(15));
    scenario.network.heal();

    assertNothingExpired();
  }

  /** If expiry followed the wrong clocks, it would remove the cell after 30 s. */
  @Test
  void cellOutlastsAPartitionWithOnlyClocksAhead() {
    setTimeToLive(Duration.ofSeconds(60));
    scenario.save(Scenario.createPut("second"));
    Node coordinator = requireNonNull(scenario.cluster.findActiveCoordinator());
    List<Node> wrongNodes = List.of(coordinator, scenario.getOwner(), scenario.findOtherServer());
    scenario.cluster.getServers().stream()
        .filter(server -> !wrongNodes.contains(server))
        .forEach(server -> scenario.network.block(server.getMachine(), coordinator.getMachine()));
    runWithFastClocks(wrongNodes);

    assertThat(isRowVisible()).as("the value's visibility").isTrue();
  }

  @Test
  void ownerClockIsAheadDuringOneGet() {
    scenario.getOwner().getMachine().jumpWallClock(ONE_YEAR);
    assertThat(isRowVisible()).isTrue();
    scenario.getOwner().getMachine().jumpWallClock(ONE_YEAR.negated());

    assertNewCellExpiresOnTime();
  }

  @Test
  void ownerClockIsAheadDuringOnePut() {
    scenario.getOwner().getMachine().jumpWallClock(ONE_YEAR);
    scenario.save(Scenario.createPut("second"));
    scenario.getOwner().getMachine().jumpWallClock(ONE_YEAR.negated());

    assertThat(scenario.readRow().getTimestamp("value"))
        .as("the value's timestamp")
        .isCloseTo(scenario.observerProcess.getWallClockMillis(), within(2500L));
    assertNewCellExpiresOnTime();
  }

  @Test
  void ownerWithClockBehindSavesWrites() {
    restartOwnerWithClockOffset(Duration.ofHours(-3));

    assertNewCellExpiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredCellStaysExpiredOnOwnerWithClockBehind(boolean isCrash) {
    setTimeToLive(Duration.ofSeconds(20));
    Node target = scenario.findOtherServer();
    target.getMachine().jumpWallClock(Duration.ofMinutes(-10));
    while (isRowVisible()) {
      scenario.simulation.runFor(Duration.ofMillis(20));
      assertThat(scenario.simulation.getNowNanos()).isLessThan(Duration.ofMinutes(1).toNanos());
    }
    if (isCrash) {
      scenario.crashOwner();
      assertThat(isRowVisible()).isFalse();
    }
    scenario.simulation.await(scenario.startMove(target));

    assertThat(isRowVisible()).isFalse();
  }

  /** At first, the three wrong clocks are most of those that respond. */
  @ParameterizedTest
  @ValueSource(ints = {-365, 365})
  void clusterRestartsWithWrongMinorityFirst(int offsetDays) {
    List<Node> wrongServers = scenario.cluster.getServers().subList(0, 3);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    wrongServers.forEach(server -> server.getMachine().jumpWallClock(Duration.ofDays(offsetDays)));
    scenario.cluster.getCoordinators().forEach(Node::start);
    wrongServers.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(40));
    scenario.cluster.getServers().forEach(Node::start);

    assertNothingExpired();
    wrongServers.forEach(server -> server.getMachine().jumpWallClock(Duration.ofDays(-offsetDays)));
    assertNewCellExpiresOnTime();
  }

  /** Two of five machines are wrong, and each runs a server and a coordinator under two names. */
  @ParameterizedTest
  @ValueSource(longs = {10, -10, 40 * 86_400, -40 * 86_400})
  void clusterRestartsWithTwoWrongMachinesOfFourNames(long offsetSeconds) {
    List<Node> wrongNodes = listNodesOfSharedMachines(2);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    jumpClocks(wrongNodes, Duration.ofSeconds(offsetSeconds));
    scenario.cluster.getNodes().forEach(Node::start);

    assertNothingExpired();
    jumpClocks(wrongNodes, Duration.ofSeconds(-offsetSeconds));
    assertNewCellExpiresOnTime();
  }

  /** Three of seven machines are wrong, so a vote by name would expire the cell after 30 s. */
  @Test
  void cellOutlastsWrongClocksOnThreeSharedMachines() {
    List.of("", "").forEach(scenario.cluster::addServer);
    setTimeToLive(Duration.ofSeconds(60));
    scenario.save(Scenario.createPut("second"));
    runWithFastClocks(listNodesOfSharedMachines(3));

    assertThat(isRowVisible()).as("the value's visibility").isTrue();
  }

  /** Three of seven machines are wrong, and have six of the ten names. */
  @ParameterizedTest
  @CsvSource({"40, false", "40, true", "-40, false", "-40, true"})
  void threeWrongMachinesOfSixNamesRestart(int offsetDays, boolean restartsAllNodes) {
    List<Node> addedServers =
        List.of(scenario.cluster.addServer(""), scenario.cluster.addServer(""));
    scenario.simulation.runUntil(() -> addedServers.stream().allMatch(scenario.cluster::isReady));
    List<Node> wrongNodes = listNodesOfSharedMachines(3);
    (restartsAllNodes ? scenario.cluster.getNodes() : wrongNodes).forEach(Node::kill);
    jumpClocks(wrongNodes, Duration.ofDays(offsetDays));
    wrongNodes.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(20));
    scenario.cluster.getNodes().forEach(Node::start);

    assertNothingExpired();
    jumpClocks(wrongNodes, Duration.ofDays(-offsetDays));
    assertNewCellExpiresOnTime();
  }

  private List<Node> listNodesOfSharedMachines(int machineCount) {
    return Stream.concat(
            scenario.cluster.getCoordinators().stream().limit(machineCount),
            scenario.cluster.getServers().stream().limit(machineCount))
        .toList();
  }

  /**
   * Runs the clocks of {@code nodes} at twice real time for 40 s, in steps so small that only the
   * vote can reject them, and then 40 days ahead for 10 s.
   */
  private void runWithFastClocks(List<Node> nodes) {
    for (int second = 0; second < 40; second++) {
      jumpClocks(nodes, Duration.ofSeconds(1));
      scenario.simulation.runFor(Duration.ofSeconds(1));
    }
    jumpClocks(nodes, Duration.ofDays(40));
    scenario.simulation.runFor(Duration.ofSeconds(10));
  }

  private static void jumpClocks(List<Node> nodes, Duration offset) {
    nodes.forEach(node -> node.getMachine().jumpWallClock(offset));
  }

  /** As after a suspension, which stops the client's monotonic clock. */
  @Test
  void clientWhoseEstimateIsBehindSavesItsWritesInOrder() {
    // The cluster time follows a forward step only if it ends a backward step.
    scenario.simulation.runFor(Duration.ofMinutes(2));
    jumpClocks(scenario.cluster.getNodes(), Duration.ofMinutes(-1));
    scenario.simulation.runFor(Duration.ofSeconds(3));
    scenario.save(Scenario.createPut("updates the client's estimate of the time"));
    assertThat(scenario.getCount("server.write.refusals")).isZero();
    jumpClocks(scenario.cluster.getNodes(), Duration.ofMinutes(1));
    scenario.simulation.runFor(Duration.ofSeconds(3));

    Stream.of("a", "b", "c")
        .map(suffix -> scenario.client.write(Scenario.createAppend(suffix)))
        .toList()
        .forEach(scenario.simulation::await);

    assertThat(scenario.getCount("server.write.refusals")).isPositive();
    assertThat(scenario.readText("list")).isEqualTo("abc");
  }

  /** Four of the eight machines are correct and running, which is no majority. */
  @Test
  void restartedServerTakesTimeOfRunningServers() {
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().jumpWallClock(ONE_YEAR));
    scenario.cluster.getServers().stream()
        .filter(server -> server != scenario.getOwner() && server != scenario.findOtherServer())
        .findFirst()
        .orElseThrow()
        .kill();
    scenario.simulation.runFor(Duration.ofSeconds(10));
    restartOwnerWithClockOffset(Duration.ZERO);
    scenario.save(Scenario.createPut("first"));
    scenario
        .cluster
        .getCoordinators()
        .forEach(node -> node.getMachine().jumpWallClock(ONE_YEAR.negated()));

    assertNothingExpired();
    assertNewCellExpiresOnTime();
  }

  @Test
  void firstReadAfterLongOutageReturnsNoExpiredCell() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    jumpClocks(scenario.cluster.getNodes(), Duration.ofDays(8));
    scenario.cluster.getNodes().forEach(Node::start);

    assertThatThrownBy(this::isRowVisible).hasMessageContaining("rowshard confirm-time");
    scenario.simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ false));
    assertThat(isRowVisible()).isFalse();
  }

  @Test
  void firstReadAfterShortOutageReturnsNoExpiredCell() {
    setTimeToLive(Duration.ofMinutes(7));
    scenario.simulation.runFor(Duration.ofMinutes(7).minusSeconds(15));
    assertThat(isRowVisible()).isTrue();
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().jumpWallClock(Duration.ofSeconds(18)));
    scenario.cluster.getNodes().forEach(Node::start);

    assertThat(isRowVisible()).isFalse();
  }

  @Test
  void writesContinueAndSessionsExpireWithoutCoordinators() {
    scenario.save(Scenario.createPut("acknowledges the increment"));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.getOwner().getMachine().jumpWallClock(ONE_YEAR.negated());
    scenario.simulation.runFor(Duration.ofMinutes(1));

    assertThat(scenario.getCount("server.session.expirations")).isEqualTo(1);
    assertThat(scenario.save(createIncrement(1)).getLong("count")).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {-365, 365})
  void clientWithWrongClockReachesOnlyTheOwner(int offsetDays) {
    scenario.save(Scenario.createPut("acknowledges the increment"));
    scenario.simulation.runFor(Duration.ofMinutes(1)); // The range now refuses old deadlines.
    SimulatedMachine machine = scenario.simulation.addMachine("wrong-client");
    machine.jumpWallClock(Duration.ofDays(offsetDays));
    Node owner = scenario.getOwner();
    scenario.cluster.getServers().stream()
        .filter(server -> server != owner)
        .forEach(server -> scenario.network.block(machine, server.getMachine()));
    ClientCore client =
        SimulatedCluster.createClient(
            machine.startProcess(),
            List.of(owner),
            ClientConfig.builder(),
            ClientTuning.defaults());

    assertThat(scenario.simulation.await(client.write(createIncrement(1))).getLong("count"))
        .isEqualTo(6);
  }

  @Test
  void expiryIgnoresJumpOfAllClocks() {
    setTimeToLive(Duration.ofMinutes(5));
    scenario.cluster.getNodes().forEach(node -> node.getMachine().jumpWallClock(ONE_YEAR));
    scenario.simulation.runFor(Duration.ofSeconds(290));
    assertNothingExpired();

    scenario.simulation.runFor(Duration.ofSeconds(11));
    assertThat(isRowVisible()).isFalse();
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
