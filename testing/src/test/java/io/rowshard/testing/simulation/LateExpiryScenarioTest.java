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
import io.rowshard.client.Condition;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read must not return an expired cell while the committed expiry time is behind. */
@ForEachSeed
final class LateExpiryScenarioTest {
  private final long seed;
  private Scenario scenario;

  LateExpiryScenarioTest(long seed) {
    this.seed = seed;
    startCluster(ClusterVersion.LATEST);
  }

  private void startCluster(ClusterVersion version) {
    scenario = new Scenario(seed, version);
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
  void cellExpiresWithoutACoordinator() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.simulation.runFor(Duration.ofSeconds(70));

    assertReadReturnsNoRow();
  }

  @Test
  void onlyRequestsForOverdueCellsWaitForACoordinator() {
    byte[] conditionKey = Bytes.concat(KEY, toBytes("condition"));
    byte[] largeKey = Bytes.concat(KEY, toBytes("large"));
    byte[] liveKey = Bytes.concat(KEY, toBytes("live"));
    scenario.save(createIncrement(100));
    scenario.save(new Put(TABLE, conditionKey).add("value", toBytes("old")));
    scenario.save(new Put(TABLE, largeKey).add("value", new byte[100_000]));
    long writeMillis = scenario.observerProcess.getWallClockMillis();
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.simulation.runFor(Duration.ofSeconds(30));
    scenario.save(new Increment(TABLE, liveKey).add("count", 1));
    scenario.simulation.runFor(Duration.ofMillis(31_100));

    assertThat(scenario.save(new Increment(TABLE, liveKey).add("count", 1)).getLong("count"))
        .isEqualTo(2);
    assertThat(scenario.simulation.await(scenario.observer.get(TABLE, liveKey))).isPresent();
    CompletableFuture<WriteResult> increment = writeWithNewClient("increment", createIncrement(1));
    CompletableFuture<WriteResult> conditionalPut =
        writeWithNewClient(
            "condition",
            new Put(TABLE, conditionKey)
                .add("value", toBytes("new"))
                .condition(Condition.isAbsent("value")));
    CompletableFuture<WriteResult> expiredPut =
        writeWithNewClient("timestamp", createPut("expired").timestamp(writeMillis));
    CompletableFuture<Optional<Row>> largeRow = scenario.observer.get(TABLE, largeKey);
    scenario.simulation.runFor(Duration.ofMillis(500));
    scenario.cluster.getCoordinators().forEach(Node::start);

    assertThat(scenario.simulation.await(increment).getLong("count")).isEqualTo(1);
    assertThat(scenario.simulation.await(conditionalPut).isApplied()).isTrue();
    assertThat(scenario.simulation.await(largeRow)).isEmpty();
    scenario.simulation.runUntil(expiredPut::isDone);
    assertThatThrownBy(expiredPut::join).hasMessageContaining("has already expired");
  }

  private CompletableFuture<WriteResult> writeWithNewClient(String name, Mutation mutation) {
    return scenario.addClient(name, Scenario.DELIVERY_TIMEOUT).write(mutation);
  }

  /** Three of six servers are down, or two of five are down and a third is a day behind. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cellExpiresOnTimeWithoutAMajorityOfCorrectClocks(boolean hasSlowClocks) {
    List<Node> nodes =
        scenario.cluster.getNodes().stream()
            .filter(
                node ->
                    node != scenario.cluster.findActiveCoordinator() && node != scenario.getOwner())
            .toList();
    List<Node> servers = nodes.stream().filter(scenario.cluster.getServers()::contains).toList();
    if (hasSlowClocks) {
      servers.subList(0, 2).forEach(Node::kill);
      servers.get(2).getMachine().jumpWallClock(Duration.ofDays(-1));
    } else {
      List<Node> addedServers = List.of(scenario.cluster.addServer(""));
      scenario.simulation.runUntil(() -> addedServers.stream().allMatch(scenario.cluster::isReady));
      for (Node server : List.of(addedServers.get(0), servers.get(0), servers.get(1))) {
        server.kill();
        scenario.simulation.runFor(Duration.ofSeconds(90));
      }
    }
    scenario.simulation.runFor(Duration.ofSeconds(20));
    scenario.save(createPut("latest"));

    scenario.simulation.runFor(Duration.ofSeconds(59));
    assertThat(scenario.readText("value")).isEqualTo("latest");
    scenario.simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
  }

  @Test
  void cellExpiresOnTimeDuringOverlappingChangesOfOtherTables() {
    for (int index = 0; index < 16; index++) {
      scenario.simulation.await(scenario.getAdmin().createTable("other" + index, List.of()));
    }
    scenario.save(createPut("latest"));
    scenario.simulation.runFor(Duration.ofSeconds(58));
    for (int index = 0; index < 16; index++) {
      alterTableRepeatedly("other" + index, 1);
      scenario.simulation.runFor(Duration.ofMillis(7));
    }
    scenario.simulation.runFor(Duration.ofSeconds(3));

    CompletableFuture<Optional<Row>> row = scenario.observer.get(TABLE, KEY);
    scenario.simulation.runFor(Duration.ofMillis(100));
    assertThat(row).isCompletedWithValue(Optional.empty());
  }

  private void alterTableRepeatedly(String table, int dayCount) {
    var unused =
        scenario
            .getAdmin()
            .alterTable(table, TableOptions.DEFAULT.withTimeToLive(Duration.ofDays(dayCount)))
            .thenRun(() -> alterTableRepeatedly(table, dayCount + 1));
  }

  private void restartAfterLongOutage() {
    restartAfterOutage(Duration.ofDays(8));
  }

  private void restartAfterOutage(Duration outage) {
    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getMachine().cutPower());
    nodes.forEach(node -> node.getMachine().jumpWallClock(outage));
    nodes.forEach(Node::start);
  }

  private void confirmTime() {
    scenario.simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ false));
  }

  /** With {@code precedesVote}, a new term receives the command before any reading of a clock. */
  private void runCommand(Supplier<CompletableFuture<?>> command, boolean precedesVote) {
    if (precedesVote) {
      holdClockReadings();
      requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    }
    CompletableFuture<?> result = command.get();
    releaseClockReadings();
    scenario.simulation.await(result);
  }

  private void holdClockReadings() {
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            Scenario.getMethodId(frame) == Methods.READ_CLOCK.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);
  }

  /** First leaves time for an election. */
  private void releaseClockReadings() {
    scenario.simulation.runFor(Duration.ofMillis(2500));
    scenario.network.setFrameFilter(null);
    scenario.simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
  }

  @Test
  void snapshotAfterLongOutageHasTheCurrentTime() {
    scenario.simulation.await(scenario.getAdmin().createTable("plain", List.of()));
    restartAfterLongOutage();
    scenario.simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of("plain")));

    assertSnapshotHasTheCurrentTime();
  }

  @Test
  void snapshotBeforeTheFirstVoteOfATermHasTheCurrentTime() {
    scenario.simulation.await(scenario.getAdmin().createTable("plain", List.of()));
    restartAfterLongOutage();
    scenario.simulation.runFor(Duration.ofSeconds(10));
    runCommand(() -> scenario.getAdmin().createSnapshot("snapshot", List.of("plain")), true);

    assertSnapshotHasTheCurrentTime();
  }

  private void assertSnapshotHasTheCurrentTime() {
    Instant now =
        Instant.ofEpochMilli(scenario.observerProcess.getWallClockMillis())
            .plus(Duration.ofDays(8));
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots()).get(0).time())
        .isBetween(now.minusSeconds(5), now.plusSeconds(1));
  }

  /** Later versions refuse these commands during the gap. */
  @Test
  void successiveRestoresAfterLongOutageReviveNoCell() {
    startCluster(ClusterVersion.V1);
    scenario.simulation.runFor(Duration.ofSeconds(50));
    // This row keeps the run from being removed as a whole.
    scenario.save(new Put(TABLE, Bytes.concat(KEY, KEY)).add("value", toBytes("live")));
    scenario.flushTable();
    scenario.simulation.runFor(Duration.ofSeconds(12));
    restartAfterLongOutage();
    String source = TABLE;
    for (String target : List.of("first", "second")) {
      scenario.simulation.await(scenario.getAdmin().createSnapshot(target, List.of(source)));
      scenario.simulation.await(scenario.getAdmin().restoreSnapshot(target, source, target));
      source = target;
    }
    byte[] liveKey = Bytes.concat(KEY, KEY);
    assertThat(scenario.simulation.await(scenario.observer.get(source, liveKey))).isPresent();
    scenario.simulation.runFor(Duration.ofSeconds(60));
    scenario.cluster.getServers().forEach(Node::kill);
    scenario.cluster.getServers().forEach(Node::start);

    assertThat(scenario.simulation.await(scenario.observer.get(source, KEY))).isEmpty();
    var overdueRead = scenario.observer.get(source, liveKey);
    assertThatThrownBy(() -> scenario.simulation.await(overdueRead))
        .hasMessageContaining("past its time to live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeIsIncompleteUntilExpiryHasCaughtUp(boolean precedesVote) {
    restartAfterOutage(Duration.ofMinutes(16));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    runCommand(() -> scenario.getAdmin().startPurge(TABLE), precedesVote);
    CompletableFuture<?> early = scenario.getAdmin().finishPurge(TABLE, progress -> {});
    scenario.simulation.runUntil(early::isDone);

    assertThatThrownBy(early::join).hasMessageContaining("expiry has not caught up");
    assertThatThrownBy(scenario::readRow).hasMessageContaining("rowshard confirm-time");

    confirmTime();
    scenario.simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
    assertThat(scenario.simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longerLifetimesBeforeTheFirstVoteReviveNothing(boolean isPause) {
    Increment event =
        createIncrement(1)
            .idempotencyKey(toBytes("event"), scenario.observerProcess.getWallClockMillis());
    scenario.simulation.await(
        scenario
            .getAdmin()
            .alterTable(TABLE, new TableOptions(Duration.ofMinutes(1), Duration.ofMinutes(1))));
    scenario.save(event);
    List<Node> coordinators = scenario.cluster.getCoordinators();
    coordinators.forEach(isPause ? node -> node.getMachine().findProcess().pause() : Node::kill);
    scenario.simulation.runFor(Duration.ofSeconds(70));
    holdClockReadings();
    CompletableFuture<?> change =
        scenario
            .getAdmin()
            .alterTable(TABLE, new TableOptions(Duration.ofHours(1), Duration.ofHours(1)));
    coordinators.forEach(isPause ? node -> node.getMachine().findProcess().resume() : Node::start);
    releaseClockReadings();
    scenario.simulation.await(change);

    assertThat(scenario.simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
    assertThat(scenario.awaitFailure(scenario.observer.write(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  @Test
  void restoreOfASnapshotBeforeTheFirstVoteRevivesNothing() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.simulation.runFor(Duration.ofSeconds(70));
    holdClockReadings();

    assertRestoreRevivesNothing();
  }

  @Test
  void restoreOfASnapshotAfterARejectedStepRevivesNothing() {
    stopCoordinatorsAfterRejectedStep();

    assertRestoreRevivesNothing();
  }

  @Test
  void snapshotWithoutATimeToLiveAfterARejectedStepNeedsNoMajority() {
    scenario.simulation.await(scenario.getAdmin().createTable("plain", List.of()));
    stopCoordinatorsAfterRejectedStep();
    scenario.cluster.getCoordinators().forEach(Node::start);

    scenario.simulation.await(scenario.getAdmin().createSnapshot("snapshot", List.of("plain")));

    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots())).hasSize(1);
  }

  private void assertRestoreRevivesNothing() {
    runCommandAtCoordinatorStart(scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE)));
    scenario.simulation.await(scenario.getAdmin().restoreSnapshot("snapshot", TABLE, "restored"));

    assertThat(scenario.simulation.await(scenario.observer.get("restored", KEY))).isEmpty();
  }

  @Test
  void longerTimeToLiveAfterARejectedStepRevivesNothing() {
    stopCoordinatorsAfterRejectedStep();
    TableOptions options = TableOptions.DEFAULT.withTimeToLive(Duration.ofHours(1));

    runCommandAtCoordinatorStart(scenario.getAdmin().alterTable(TABLE, options));

    assertThat(scenario.simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
  }

  /** The cell expires in the outage. The next term can read the clock of only one server. */
  private void stopCoordinatorsAfterRejectedStep() {
    SimulatedMachine owner = scenario.getOwner().getMachine();
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().jumpWallClock(Duration.ofMinutes(10)));
    scenario.simulation.runFor(ClockFaults.READING_LIFETIME);
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.simulation.runFor(Duration.ofSeconds(70));
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            target != owner && Scenario.getMethodId(frame) == Methods.READ_CLOCK.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);
  }

  private void runCommandAtCoordinatorStart(CompletableFuture<?> command) {
    scenario.cluster.getCoordinators().forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(5));
    releaseClockReadings();
    scenario.simulation.await(command);
  }

  @Test
  void purgeOfKeysIsIncompleteUntilExpiryHasCaughtUp() {
    Simulation simulation = scenario.simulation;
    AsyncAdmin admin = scenario.getAdmin();
    TableOptions options = TableOptions.DEFAULT.withIdempotencyKeyRetention(Duration.ofMinutes(5));
    simulation.await(admin.createTable("keyed", List.of(), options));
    simulation.await(admin.createTable("plain", List.of(), options));
    scenario.save(new Increment("keyed", KEY).add("count", 1).idempotencyKey(toBytes("event")));
    scenario.save(new Increment("plain", KEY).add("count", 1));
    restartAfterOutage(Duration.ofMinutes(16));

    assertThat(purgeTable("plain")).isCompleted();
    assertThatThrownBy(purgeTable("keyed")::join).hasMessageContaining("expiry has not caught up");
  }

  @Test
  void unfinishedPurgeSucceedsAtTheFirstResumeAfterExpiryHasCaughtUp() {
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.createSnapshot("snapshot", List.of(TABLE)));
    restartAfterOutage(Duration.ofMinutes(16));
    assertThatThrownBy(purgeTable(TABLE)::join).hasMessageContaining("expiry has not caught up");
    scenario.simulation.await(admin.deleteSnapshot("snapshot"));
    confirmTime();

    scenario.simulation.await(admin.finishPurge(TABLE, progress -> {}));
  }

  /** Returns the completed result. */
  private CompletableFuture<?> purgeTable(String table) {
    scenario.simulation.await(scenario.getAdmin().startPurge(table));
    CompletableFuture<?> result = scenario.getAdmin().finishPurge(table, progress -> {});
    scenario.simulation.runUntil(result::isDone);
    return result;
  }

  @Test
  void firstReadAfterLongOutageReturnsNoExpiredCell() {
    restartAfterLongOutage();

    assertReadReturnsNoRow();
  }
}
