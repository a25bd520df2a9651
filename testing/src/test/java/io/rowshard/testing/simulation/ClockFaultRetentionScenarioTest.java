package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.StartPosition;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** No fault of all clocks drops a cell, a change or a key within its lifetime by the true time. */
@ForEachSeed
final class ClockFaultRetentionScenarioTest {
  private static final Duration LIFETIME = Duration.ofMinutes(4);
  private static final Duration STEP = Duration.ofMinutes(10);
  private static final long MARGIN_MILLIS = 4_000;
  private static final int ACTION_COUNT = 12;

  private final Scenario scenario;
  private final Simulation simulation;
  private final AsyncAdmin admin;
  private final List<Node> nodes;

  /** The observer's clock is correct. */
  private final Map<String, Long> writeMillisByValue = new LinkedHashMap<>();

  private final List<String> actions = new ArrayList<>();

  ClockFaultRetentionScenarioTest(long seed) {
    scenario =
        new Scenario(seed, Collections.nCopies(5, ""), server -> server.splitRowsPerSecond(8));
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    nodes = scenario.cluster.getNodes();
  }

  @Test
  void randomClockFaultsDropNothingEarly() {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    for (int index = 0; index < ACTION_COUNT; index++) {
      switch (simulation.getRandom().nextInt(6)) {
        case 0 -> {
          jumpClocks(STEP);
          saveValue();
          if (simulation.getRandom().nextBoolean()) {
            restartNodes(Duration.ZERO);
            saveValue();
          }
          confirmTime();
        }
        case 1 -> {
          restartNodes(STEP);
          saveValue();
          jumpClocks(STEP.negated());
        }
        case 2 -> scenario.crashOwner();
        case 3 -> confirmTime();
        case 4 -> saveValueUnderSlowClocks(Duration.ofSeconds(simulation.getRandom().nextInt(60)));
        default -> jumpClocks(Duration.ofSeconds(-simulation.getRandom().nextInt(300)));
      }
      saveValue();
      simulation.runFor(Duration.ofSeconds(3));
      verifyRecentValues();
    }
  }

  @Test
  void confirmationOfARejectedStepKeepsChanges() {
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    jumpClocks(STEP);
    saveValue();
    confirmTime();

    verifyRecentValues();
  }

  @Test
  void setbackKeepsEarlierAndLaterChanges() {
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    saveValue();
    jumpClocks(STEP.negated());
    saveValue();

    verifyRecentValues();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfASetbackAgesOnlyEarlierCells(boolean hasFailover) {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    scenario.save(createPut("before the setback"));
    simulation.runFor(Duration.ofSeconds(2));
    jumpClocks(STEP.negated());
    simulation.runFor(LIFETIME);
    saveValue();
    if (hasFailover) {
      scenario.cluster.findActiveCoordinator().kill();
    }
    jumpClocks(STEP);
    simulation.runFor(LIFETIME.minusSeconds(20));

    verifyRecentValues();
    assertThat(simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(simulation.await(scenario.observer.get(TABLE, toBytes("value 0")))).isEmpty();
  }

  @Test
  void endOfASetbackWhileTheServersAreDownKeepsCells() {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    jumpClocks(STEP.negated());
    simulation.runFor(LIFETIME);
    saveValue();
    scenario.cluster.getServers().forEach(Node::kill);
    simulation.runFor(ClockFaults.READING_LIFETIME);
    jumpClocks(STEP);
    scenario.cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(12));

    verifyRecentValues();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfASetbackWhileAllNodesAreDownKeepsCells(boolean restartsDuringTheSetback) {
    saveValueAfterASetback(STEP);
    if (restartsDuringTheSetback) {
      restartNodes(Duration.ZERO);
    }
    restartNodes(STEP);
    confirmTime();

    verifyRecentValues();
    assertThat(simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
  }

  @Test
  void stepBeyondTheEndOfASetbackKeepsCells() {
    saveValueAfterASetback(STEP);
    jumpClocks(STEP.multipliedBy(2));
    confirmTime();

    verifyRecentValues();
  }

  @Test
  void acceptedGapAtTheEndOfASetbackAgesNoCellEarly() {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    Duration setback = Duration.ofSeconds(8);
    jumpClocks(setback.negated());
    simulation.runFor(setback);
    saveValue();
    restartNodes(setback);
    long writeMillis = writeMillisByValue.get("value 0");
    simulation.runFor(LIFETIME.minusMillis(getNowMillis() - writeMillis + MARGIN_MILLIS + 1000));

    verifyRecentValues();
  }

  /** The slow clocks pass the expiry time, so timestamps no longer stand still at their return. */
  @Test
  void endOfAShortSetbackAgesEarlierCells() {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    scenario.save(createPut("before the setback"));
    simulation.runFor(Duration.ofSeconds(2));
    Duration setback = LIFETIME.dividedBy(2);
    jumpClocks(setback.negated());
    simulation.runFor(LIFETIME);
    saveValue();
    jumpClocks(setback);

    assertThat(simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
    simulation.runFor(LIFETIME.minusSeconds(20));
    verifyRecentValues();
  }

  @Test
  @ExpectedToFail(
      value = "The expiry time stands still until the clocks reach it",
      withExceptions = MultipleFailuresError.class)
  void cellExpiresDuringASetback() {
    saveValueAfterASetback(STEP);

    verifyRecentValues();
    boolean isPresent = simulation.await(scenario.observer.get(TABLE, KEY)).isPresent();
    assertSoftly(softly -> softly.assertThat(isPresent).isFalse());
  }

  /** Saves {@code KEY} before the setback, and a value one time to live later. */
  private void saveValueAfterASetback(Duration setback) {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    scenario.save(createPut("before the setback"));
    simulation.runFor(Duration.ofSeconds(2));
    jumpClocks(setback.negated());
    simulation.runFor(LIFETIME);
    saveValue();
  }

  @Test
  void restartWithFastClocksKeepsCells() {
    setTimeToLive(TABLE);
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    saveValue();
    restartNodes(STEP);
    jumpClocks(STEP.negated());

    verifyRecentValues();
  }

  @Test
  void restartWithFastClocksKeepsChangesAndKeysWithoutAConfirmation() {
    simulation.await(
        admin.alterTable(TABLE, TableOptions.DEFAULT.withIdempotencyKeyRetention(LIFETIME)));
    simulation.await(admin.enableChangeStream(TABLE, LIFETIME));
    Increment event = createIncrement(1).idempotencyKey(KEY);
    scenario.save(event);
    saveValue();
    restartNodes(STEP);

    verifyRecentValues();
    assertThat(simulation.await(createClient().write(event)).isDuplicate()).isTrue();
    assertThat(simulation.await(admin.getClusterStatus()).getClocks().getUnconfirmedGapMillis())
        .isZero();
  }

  @Test
  void correctionThatNoCoordinatorHasSeenExpiresNoLaterWrite() {
    setTimeToLive(TABLE);
    simulation.await(admin.createTable("plain", List.of()));
    Put plainPut = new Put("plain", KEY).add("value", KEY);
    scenario.save(plainPut);
    scenario.save(createPut("first"));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    jumpClocks(STEP);
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("second"));
    scenario.save(plainPut);
    simulation.runFor(Scenario.DELIVERY_TIMEOUT.plusSeconds(5));
    restartNodes(Duration.ZERO);
    confirmTime();

    assertThat(simulation.await(createClient().get(TABLE, KEY)).isPresent())
        .isEqualTo(!put.isCompletedExceptionally());
  }

  @Test
  @ExpectedToFail(
      value = "Sessions expire by the accepted time, and raise the range's floor to it",
      withExceptions = CompletionException.class)
  void rangeAcceptsWritesAfterAnAcceptedGapIsCorrected() {
    restartNodes(STEP);
    simulation.await(createClient().write(createPut("before the correction")));
    simulation.runFor(Scenario.DELIVERY_TIMEOUT.multipliedBy(2));
    jumpClocks(STEP.negated());

    simulation.await(createClient().write(createPut("after the correction")));

    assertThat(scenario.readText("value")).isEqualTo("after the correction");
  }

  @Test
  void mergeableRangeAcceptsWritesAfterAGapIsCorrected() {
    Duration timeToLive = Duration.ofSeconds(40);
    scenario.splitByLoad(new Put(TABLE, toBytes("lower")).add("value", KEY));
    simulation.await(admin.alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(timeToLive)));
    restartNodes(Duration.ofDays(40));
    simulation.await(createClient().write(createPut("before the correction")));
    simulation.runFor(timeToLive.multipliedBy(3));
    jumpClocks(Duration.ofDays(-40));

    simulation.await(createClient().write(createPut("after the correction")));

    assertThat(scenario.readText("value")).isEqualTo("after the correction");
  }

  @Test
  void snapshotFromAGapIncludesTheConfirmedOutageInTheAgeOfCells() {
    scenario.save(createPut("before the outage"));
    restartNodes(Duration.ofHours(3));
    byte[] laterKey = toBytes("later");
    simulation.await(createClient().write(new Put(TABLE, laterKey).add("value", KEY)));
    simulation.await(admin.createSnapshot("snapshot", List.of(TABLE)));
    confirmTime();
    simulation.await(admin.restoreSnapshot("snapshot", TABLE, "restored"));
    setTimeToLive("restored");

    assertThat(simulation.await(scenario.observer.get("restored", KEY))).isEmpty();
    assertThat(simulation.await(scenario.observer.get("restored", laterKey))).isPresent();
  }

  private void setTimeToLive(String table) {
    simulation.await(admin.alterTable(table, TableOptions.DEFAULT.withTimeToLive(LIFETIME)));
  }

  private long getNowMillis() {
    return scenario.observerProcess.getWallClockMillis();
  }

  /** A new client has no outdated estimate of the cluster time. */
  private ClientCore createClient() {
    return scenario.addClient(
        "client-" + simulation.getMachines().size(), Scenario.DELIVERY_TIMEOUT);
  }

  private void saveValue() {
    String value = "value " + writeMillisByValue.size();
    writeMillisByValue.put(value, getNowMillis());
    // A range refuses deadlines below those of its expired sessions, also after a setback.
    ClientCore client =
        scenario.addClient("writer-" + writeMillisByValue.size(), Duration.ofHours(1));
    simulation.await(client.write(new Put(TABLE, toBytes(value)).add("value", toBytes(value))));
    simulation.await(admin.flushTable(TABLE));
  }

  private void saveValueUnderSlowClocks(Duration duration) {
    jumpClocks(STEP.negated());
    simulation.runFor(duration);
    saveValue();
    jumpClocks(STEP);
  }

  private void jumpClocks(Duration offset) {
    actions.add("step of " + offset);
    nodes.forEach(node -> node.getMachine().jumpWallClock(offset));
    simulation.runFor(ClockFaults.READING_LIFETIME);
  }

  private void restartNodes(Duration offset) {
    actions.add("restart with an offset of " + offset);
    nodes.forEach(Node::kill);
    nodes.forEach(node -> node.getMachine().jumpWallClock(offset));
    nodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(12));
  }

  private void confirmTime() {
    actions.add("confirmation");
    simulation.await(admin.confirmTime(/* discardsStep= */ false));
  }

  private void verifyRecentValues() {
    List<String> changedValues =
        new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().listValues();
    writeMillisByValue.forEach(
        (value, writeMillis) -> {
          long ageMillis = getNowMillis() - writeMillis;
          if (ageMillis < LIFETIME.toMillis() - MARGIN_MILLIS) {
            String description = "%s, aged %d ms, after %s".formatted(value, ageMillis, actions);
            assertThat(changedValues).as("the change of " + description).contains(value);
            assertThat(simulation.await(scenario.observer.get(TABLE, toBytes(value))))
                .as("the cell of " + description)
                .isPresent();
          }
        });
  }
}
