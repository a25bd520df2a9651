package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.primitives.Bytes;
import io.rowshard.client.Condition;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowMutations;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No answer depends on a gap that no node has measured, until an operator confirms the time. */
@ForEachSeed
final class TimeConfirmationScenarioTest {
  private static final Duration GAP = Duration.ofDays(8);
  private static final Duration LIFETIME = Duration.ofMinutes(3);
  private static final byte[] OTHER_KEY = Bytes.concat(KEY, KEY);

  @Parameter long seed;

  private Scenario scenario;
  private Simulation simulation;
  private AsyncAdmin admin;
  private ClientCore client;
  private long writeMillis;
  private Increment event;

  private void startCluster(ClusterVersion version) {
    scenario = new Scenario(seed, version);
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    simulation.await(admin.alterTable(TABLE, new TableOptions(LIFETIME, LIFETIME)));
    simulation.await(admin.createTable("plain", List.of()));
    simulation.await(admin.createSnapshot("earlier", List.of(TABLE)));
    writeMillis = scenario.observerProcess.getWallClockMillis();
    event = createIncrement(7).idempotencyKey(toBytes("event"), writeMillis);
    scenario.save(event);
    scenario.save(createAppend("a"));
    scenario.save(new Increment("plain", KEY).add("count", 1));
  }

  private void restartWithGap(ClusterVersion version) {
    startCluster(version);
    scenario.cluster.getNodes().forEach(Node::kill);
    jumpClocks(GAP);
    startNodes();
    client = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
  }

  private void startNodes() {
    scenario.cluster.getNodes().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void jumpClocks(Duration offset) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().jumpWallClock(offset));
  }

  private void runUntilAge(Duration age) {
    simulation.runFor(age.minusMillis(scenario.observerProcess.getWallClockMillis() - writeMillis));
  }

  private void confirmTime() {
    simulation.await(admin.confirmTime(/* discardsStep= */ false));
  }

  private List<String> fetchProblems() {
    return StatusReport.create(simulation.await(admin.getClusterStatus())).problems();
  }

  private void assertFailsAtOnce(CompletableFuture<?> call, ErrorCode code, String messagePart) {
    simulation.runFor(Duration.ofMillis(500));
    assertThat(call).isDone();
    assertThatThrownBy(call::join)
        .cause()
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            RowshardException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  private void assertUnconfirmed(CompletableFuture<?> call) {
    assertFailsAtOnce(call, ErrorCode.TIME_UNCONFIRMED, "rowshard confirm-time");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestsForDisputedCellsFailAtOnce(boolean isFlushed) {
    restartWithGap(ClusterVersion.LATEST);
    if (isFlushed) {
      scenario.flushTable();
    }

    assertUnconfirmed(client.get(TABLE, KEY));
    assertUnconfirmed(client.getAll(TABLE, List.of(OTHER_KEY, KEY), ReadOptions.DEFAULT));
    assertUnconfirmed(client.scanPage(TABLE, new byte[0], new byte[0], 10));
    for (var mutation :
        List.of(
            createIncrement(1),
            createAppend("b"),
            createPut("new").condition(Condition.isAbsent("value")),
            new Put(TABLE, OTHER_KEY).add("value", toBytes("old")).timestamp(writeMillis))) {
      CompletableFuture<WriteResult> write = client.write(mutation);
      assertUnconfirmed(write);
      assertThat(scenario.awaitFailure(write).getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    }
    assertThat(fetchProblems()).anyMatch(problem -> problem.contains("rowshard confirm-time"));
  }

  @Test
  void otherRequestsContinue() {
    restartWithGap(ClusterVersion.LATEST);

    simulation.await(client.write(createPut("new")));
    ReadOptions recent =
        ReadOptions.DEFAULT.withTimeRange(writeMillis + GAP.toMillis(), Long.MAX_VALUE);
    assertThat(simulation.await(client.get(TABLE, KEY, recent)).orElseThrow().getValue("value"))
        .isEqualTo(toBytes("new"));
    assertThat(incrementCounter("plain", KEY)).isEqualTo(2);
    assertThat(incrementCounter(TABLE, OTHER_KEY)).isEqualTo(1);
    assertThat(incrementCounter(TABLE, OTHER_KEY)).isEqualTo(2);
    assertThat(simulation.await(client.write(event)).isDuplicate()).isTrue();
    simulation.await(admin.createSnapshot("plain", List.of("plain")));
  }

  private long incrementCounter(String table, byte[] rowKey) {
    return simulation
        .await(client.write(new Increment(table, rowKey).add("count", 1)))
        .getLong("count");
  }

  /** The write grant alone permits this mutation, so its outcome must not depend on the cell. */
  @Test
  void timestampedPutStepReplacesADisputedCell() {
    restartWithGap(ClusterVersion.LATEST);
    Put put = createPut("recent").timestamp(writeMillis + GAP.toMillis());

    assertUnconfirmed(client.write(new RowMutations(TABLE, KEY).add(createAppend("b")).add(put)));
    simulation.await(client.write(new RowMutations(TABLE, KEY).add(put)));

    confirmTime();
    assertThat(scenario.readText("value")).isEqualTo("recent");
  }

  @Test
  void failingIncrementsDelayNoPut() {
    restartWithGap(ClusterVersion.LATEST);
    assertIncrementsDelayNoPut();
  }

  @Test
  @ExpectedToFail(
      value = "A refusal ends its batch, and version 1 has no rejection for this cause",
      withExceptions = AssertionError.class)
  void failingIncrementsOfAnOlderClientDelayNoPut() {
    restartWithGap(ClusterVersion.LATEST);
    client = OlderClient.create(scenario);
    assertIncrementsDelayNoPut();
  }

  @Test
  void olderClientIsRefusedWithTheCause() {
    restartWithGap(ClusterVersion.LATEST);
    client = OlderClient.create(scenario);

    for (var mutation : List.of(createIncrement(1), createPut("old").timestamp(writeMillis))) {
      assertFailsAtOnce(client.write(mutation), ErrorCode.REFUSED, "rowshard confirm-time");
    }
  }

  private void assertIncrementsDelayNoPut() {
    List<CompletableFuture<WriteResult>> increments = new ArrayList<>();
    List<CompletableFuture<WriteResult>> puts = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      increments.add(client.write(createIncrement(1)));
      puts.add(client.write(createPut("value " + index)));
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
    assertThat(increments).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void failingTimestampedPutsDelayNoOtherPut() {
    restartWithGap(ClusterVersion.LATEST);
    List<CompletableFuture<WriteResult>> disputedPuts = new ArrayList<>();
    List<CompletableFuture<WriteResult>> expiredPuts = new ArrayList<>();
    List<CompletableFuture<WriteResult>> otherPuts = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      disputedPuts.add(client.write(createPut("disputed").timestamp(writeMillis)));
      expiredPuts.add(client.write(createPut("expired").timestamp(1)));
      otherPuts.add(client.write(createPut("recent").timestamp(writeMillis + GAP.toMillis())));
      otherPuts.add(client.write(createPut("value " + index)));
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(otherPuts.stream().filter(put -> !put.isDone()).count()).isZero();
    assertThat(otherPuts).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertNotApplied(disputedPuts, ErrorCode.TIME_UNCONFIRMED);
    assertNotApplied(expiredPuts, ErrorCode.INVALID_ARGUMENT);
    confirmTime();
    assertThat(scenario.readText("value")).isEqualTo("value 1999");
  }

  private void assertNotApplied(List<CompletableFuture<WriteResult>> writes, ErrorCode code) {
    assertThat(writes)
        .map(scenario::awaitFailure)
        .extracting(WriteException::getCode, WriteException::getStatus)
        .containsOnly(tuple(code, WriteStatus.NOT_APPLIED));
  }

  /** Its reply is lost, and the retry arrives after the cell has become readable again. */
  @Test
  void rejectedIncrementIsNeverApplied() {
    restartWithGap(ClusterVersion.LATEST);
    scenario.save(createPut("updates the client's estimate of the time"));
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(1));
    simulation.runUntil(() -> !requests.isEmpty());
    simulation.await(scenario.deliverRequest(requests.get(0)));
    confirmTime();
    scenario.crashOwner();
    scenario.network.setFrameFilter(null);

    WriteException failure = scenario.awaitFailure(increment);

    assertThat(simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(incrementCounter(TABLE, KEY)).isEqualTo(1);
  }

  @Test
  void confirmationExpiresCellsAndPausesKeys() {
    restartWithGap(ClusterVersion.LATEST);

    confirmTime();

    assertThat(simulation.await(client.get(TABLE, KEY))).isEmpty();
    assertThat(fetchProblems()).noneMatch(problem -> problem.contains("confirm-time"));
    runUntilAge(LIFETIME.minusSeconds(2));
    assertThat(simulation.await(client.write(event)).isDuplicate()).isTrue();
    // The restart, which no node has measured, counts as part of the gap.
    runUntilAge(LIFETIME.plusSeconds(10));
    assertThat(scenario.awaitFailure(client.write(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  @Test
  void cellWrittenDuringTheGapExpiresOnTime() {
    restartWithGap(ClusterVersion.LATEST);
    simulation.await(client.write(createPut("new")));
    writeMillis = scenario.observerProcess.getWallClockMillis();
    simulation.runFor(Duration.ofSeconds(30));
    confirmTime();

    runUntilAge(LIFETIME.minusSeconds(1));
    assertThat(scenario.readText("value")).isEqualTo("new");
    runUntilAge(LIFETIME.plusSeconds(1));
    assertThat(simulation.await(client.get(TABLE, KEY))).isEmpty();
  }

  @Test
  void gapOutlastsFailoversAndRestarts() {
    restartWithGap(ClusterVersion.LATEST);
    requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    simulation.runFor(Duration.ofSeconds(10));
    assertUnconfirmed(client.get(TABLE, KEY));
    simulation.await(client.write(createPut("new")));
    assertThat(
            simulation
                .await(client.get(TABLE, KEY, ReadOptions.DEFAULT.withColumns("value")))
                .orElseThrow()
                .getTimestamp("value"))
        .isGreaterThan(writeMillis + GAP.toMillis());

    scenario.cluster.getNodes().forEach(Node::kill);
    startNodes();
    assertUnconfirmed(client.get(TABLE, KEY));
  }

  @Test
  void stepRevertedDuringTheGapDelaysNoExpiry() {
    restartWithGap(ClusterVersion.LATEST);
    jumpClocks(GAP);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    jumpClocks(GAP.negated());
    simulation.runFor(ClockFaults.READING_LIFETIME);

    confirmTime();

    assertThat(simulation.await(client.get(TABLE, KEY))).isEmpty();
  }

  /** The owner learns the pause for keys from its map, and the expiry time from a heartbeat. */
  @Test
  void ownerWithAStaleMapExpiresNoKeyAfterTheConfirmation() {
    restartWithGap(ClusterVersion.LATEST);
    SimulatedMachine owner = scenario.getOwner().getMachine();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == owner && Scenario.getMethodId(content) == Methods.WATCH.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    simulation.runFor(Duration.ofSeconds(15));
    CompletableFuture<Void> confirmation = admin.confirmTime(/* discardsStep= */ false);

    for (int index = 0; index < 100; index++) {
      assertThat(simulation.await(client.write(event)).isDuplicate()).isTrue();
      simulation.runFor(Duration.ofMillis(50));
    }
    scenario.network.setFrameFilter(null);
    simulation.await(confirmation);
  }

  /** The coordinator's samples of the clocks are still ahead when the command arrives. */
  @Test
  void confirmationJustAfterACorrectionExpiresNothing() {
    restartWithGap(ClusterVersion.LATEST);
    jumpClocks(GAP.negated());

    confirmTime();

    simulation.runFor(ClockFaults.READING_LIFETIME);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(7);
    assertThat(fetchProblems()).noneMatch(problem -> problem.contains("confirm-time"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 300, 500})
  void confirmationPausesKeysAlthoughTheCoordinatorFails(int delayMillis) {
    restartWithGap(ClusterVersion.LATEST);
    CompletableFuture<Void> confirmation = admin.confirmTime(/* discardsStep= */ false);
    simulation.runFor(Duration.ofMillis(delayMillis));
    requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    simulation.await(confirmation);

    assertThat(simulation.await(client.get(TABLE, KEY))).isEmpty();
    assertThat(simulation.await(client.write(event)).isDuplicate()).isTrue();
  }

  @Test
  void commandsThatStoreACutoffFailUntilTheConfirmation() {
    restartWithGap(ClusterVersion.LATEST);
    TableOptions longer = TableOptions.DEFAULT.withTimeToLive(Duration.ofDays(30));

    assertUnconfirmed(admin.createSnapshot("snapshot", List.of("plain", TABLE)));
    assertUnconfirmed(admin.alterTable(TABLE, longer));
    assertUnconfirmed(admin.restoreSnapshot("earlier", TABLE, "restored"));

    confirmTime();
    simulation.await(admin.createSnapshot("snapshot", List.of(TABLE)));
    simulation.await(admin.alterTable(TABLE, longer));
    simulation.await(admin.restoreSnapshot("snapshot", TABLE, "restored"));
    assertThat(simulation.await(client.get(TABLE, KEY))).isEmpty();
    assertThat(simulation.await(client.get("restored", KEY))).isEmpty();
    Increment replay =
        new Increment("restored", KEY)
            .add("count", 7)
            .idempotencyKey(toBytes("event"), writeMillis);
    assertThat(simulation.await(client.write(replay)).isDuplicate()).isTrue();
  }

  /** Four of eight machines are correct, which is enough to serve but not to expire. */
  @Test
  void restartWithoutAMajorityOfClocksReturnsNoExpiredCell() {
    startCluster(ClusterVersion.LATEST);
    List<Node> wrongNodes = new ArrayList<>(scenario.cluster.getCoordinators());
    wrongNodes.add(scenario.findOtherServer());
    scenario.cluster.getNodes().forEach(Node::kill);
    simulation.runFor(LIFETIME.plusSeconds(10));
    wrongNodes.forEach(node -> node.getMachine().jumpWallClock(GAP.negated()));
    startNodes();

    assertUnconfirmed(scenario.observer.get(TABLE, KEY));
    assertThatThrownBy(this::confirmTime).hasMessageContaining("no majority of the machines");

    wrongNodes.forEach(node -> node.getMachine().jumpWallClock(GAP));
    simulation.runFor(ClockFaults.READING_LIFETIME);
    assertThat(simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
  }

  @Test
  void version1ClosesTheGapAtTwiceRealTime() {
    restartWithGap(ClusterVersion.V1);
    assertFailsAtOnce(
        admin.confirmTime(/* discardsStep= */ false), ErrorCode.UNSUPPORTED, "upgrade finalize");

    assertThat(fetchProblems()).anyMatch(problem -> problem.contains("upgrade finalize"));
    runUntilAge(LIFETIME.dividedBy(2).minusSeconds(5).minus(Scenario.DELIVERY_TIMEOUT));
    assertReadIsOverdue();
    runUntilAge(LIFETIME.dividedBy(2).plusSeconds(10));
    assertThat(simulation.await(client.get(TABLE, KEY))).isEmpty();
  }

  private void assertReadIsOverdue() {
    assertThatThrownBy(() -> simulation.await(client.get(TABLE, KEY)))
        .hasMessageContaining("past its time to live");
  }

  @Test
  void version1AcceptsARejectedStepAtARestart() {
    startCluster(ClusterVersion.V1);
    jumpClocks(Duration.ofMinutes(10));
    simulation.runFor(ClockFaults.READING_LIFETIME);
    scenario.cluster.getNodes().forEach(Node::kill);
    startNodes();

    runUntilAge(LIFETIME.minusSeconds(3));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(7);
    runUntilAge(LIFETIME.plusSeconds(3));
    assertThat(simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalizationEndsTheCatchUp(boolean areClocksCorrect) {
    restartWithGap(ClusterVersion.V1);
    CompletableFuture<?> overdueRead = client.get(TABLE, KEY);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(overdueRead).isNotDone();

    scenario.finalizeUpgrade();

    assertUnconfirmed(client.get(TABLE, KEY));
    requireNonNull(scenario.cluster.findActiveCoordinator()).kill();
    runUntilAge(LIFETIME.minusSeconds(30));
    assertUnconfirmed(client.get(TABLE, KEY));
    if (areClocksCorrect) {
      confirmTime();
    } else {
      jumpClocks(GAP.negated());
      simulation.runFor(ClockFaults.READING_LIFETIME);
    }
    assertThat(simulation.await(client.get(TABLE, KEY)).isEmpty()).isEqualTo(areClocksCorrect);
    ClientCore lastClient = scenario.addClient("last-client", Scenario.DELIVERY_TIMEOUT);
    assertThat(simulation.await(lastClient.write(event)).isDuplicate()).isTrue();
  }
}
