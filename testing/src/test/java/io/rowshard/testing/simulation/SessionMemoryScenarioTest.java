package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Append;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Four servers whose session pools of 410 KiB fill up. Durations are virtual. */
@ForEachSeed
final class SessionMemoryScenarioTest {
  private static final String LOADED_TABLE = "loaded";
  private static final int SERVER_COUNT = 4;
  private static final int LONG_KEY_BYTES = 128;

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  SessionMemoryScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(SERVER_COUNT, ""), 2 << 20);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void rangesOfAFailedServerOpenBesideTheMarksOfLiveClients() {
    // The marks of 30 clients take 3 KiB in each range, and 360 KiB on each server.
    List<byte[]> keys = createKeys(120 * SERVER_COUNT);
    steps.createTable(LOADED_TABLE, keys);
    for (int index = 0; index < 30; index++) {
      ClientCore client = scenario.addClient("writer-" + index, Duration.ofMinutes(5));
      offerWrites(client, keys, SessionMemoryScenarioTest::createRowPut);
    }

    scenario.cluster.getServers().get(0).kill();
    simulation.runFor(Duration.ofSeconds(10));

    steps.assertAllSucceed(
        keys.stream().map(key -> scenario.observer.get(LOADED_TABLE, key)).toList());
  }

  @Test
  void newClientWritesAfterManyClientsHaveCrashed() {
    // The 49th client doubles the marks' 3 KiB in each range, which exceeds the pool.
    List<byte[]> keys = createKeys(100 * SERVER_COUNT);
    steps.createTable(LOADED_TABLE, keys);
    runCrashingClients(50, keys, SessionMemoryScenarioTest::createRowPut);

    steps.assertAllSucceed(
        startWrites(scenario.observer, keys, SessionMemoryScenarioTest::createRowPut));
  }

  @Test
  void largeResultsOfOneClientDoNotDelayTheIncrementsOfAnother() {
    List<byte[]> keys = createKeys(20 * SERVER_COUNT);
    steps.createTable(LOADED_TABLE, keys);
    steps.saveRandomRows(LOADED_TABLE, keys, 8 << 10);

    CompletableFuture<?> appends = CompletableFuture.completedFuture(null);
    for (byte[] key : keys) {
      Append append = new Append(LOADED_TABLE, key).add("value", new byte[1]).returnCells();
      appends = appends.thenCompose(previous -> scenario.client.write(append));
    }
    List<Duration> latencies = new ArrayList<>();
    while (!appends.isDone()) {
      latencies.add(steps.measureLatency(createIncrement(1)));
    }
    simulation.await(appends);

    assertSoftly(
        softly -> softly.assertThat(Collections.max(latencies)).isLessThan(Duration.ofSeconds(1)));
  }

  @Test
  void unknownWritesAreResolvedAfterLaterIncrementsAndARestart() {
    List<byte[]> keys = createKeys(8 * SERVER_COUNT, LONG_KEY_BYTES);
    steps.createTable(LOADED_TABLE, keys);
    List<WriteException> failures = createUnknownIncrements(keys);
    List<byte[]> batchKeys = Collections.nCopies(10, keys).stream().flatMap(List::stream).toList();
    for (int batch = 0; batch < 7; batch++) {
      steps.saveRows(batchKeys, SessionMemoryScenarioTest::createRowIncrement);
    }
    assertThat(scenario.getCount("server.session.evictions")).isZero();

    steps.stopServers(scenario.cluster.getServers());
    scenario.cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertAllAreResolved(failures);
  }

  @Test
  void unknownWritesAreResolvedAfterOtherClientsHaveCrashed() {
    List<byte[]> keys = createKeys(20, LONG_KEY_BYTES);
    steps.createTable(LOADED_TABLE, keys.subList(0, 1));
    List<WriteException> failures = createUnknownIncrements(keys);

    runCrashingClients(60, keys.subList(0, 10), SessionMemoryScenarioTest::createRowIncrement);

    assertAllAreResolved(failures);
  }

  @Test
  void idleClientClaimsItsOutcomesAtTheNextOwner() {
    List<byte[]> keys = createKeys(20, LONG_KEY_BYTES);
    steps.createTable(LOADED_TABLE, keys.subList(0, 1));
    List<WriteException> failures = createUnknownIncrements(keys);
    for (Node server : scenario.cluster.getServers()) {
      server.kill();
      simulation.runFor(Duration.ofSeconds(10));
      server.start();
      simulation.runFor(Duration.ofSeconds(10));
    }

    runCrashingClients(60, keys.subList(0, 10), SessionMemoryScenarioTest::createRowIncrement);

    assertThat(scenario.getCount("server.session.evictions")).isPositive();
    assertAllAreResolved(failures);
  }

  @Test
  void replayRestoresNoOutcomeThatWasAcknowledgedAfterAnUnknownWrite() {
    List<byte[]> keys = createKeys(8 * SERVER_COUNT, LONG_KEY_BYTES);
    steps.createTable(LOADED_TABLE, keys);
    createUnknownIncrements(keys);
    for (int batch = 0; batch < 70; batch++) {
      steps.saveRows(keys, SessionMemoryScenarioTest::createRowIncrement);
    }
    scenario.clientMachine.findProcess().kill();

    steps.stopServers(scenario.cluster.getServers());
    scenario.cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(scenario.getCount("server.session.evictions")).isZero();
  }

  @Test
  void concurrentLargeResultsAreAcknowledgedInsteadOfEvicted() {
    List<byte[]> keys = createKeys(40 * SERVER_COUNT);
    steps.createTable(LOADED_TABLE, keys);
    steps.saveRandomRows(LOADED_TABLE, keys, 8 << 10);

    steps.saveRows(
        keys, key -> new Append(LOADED_TABLE, key).add("value", new byte[1]).returnCells());

    assertThat(scenario.getCount("server.session.evictions")).isZero();
  }

  @Test
  void lostWriteIsResolvedAfterSmallOutcomesOfCrashedClientsAreEvicted() {
    List<byte[]> keys = createKeys(30 * SERVER_COUNT);
    steps.createTable(LOADED_TABLE, keys);
    scenario.interceptRequests();
    WriteException failure =
        scenario.awaitFailure(scenario.client.write(createRowIncrement(keys.get(0))));
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    scenario.network.setFrameFilter(null);

    runCrashingClients(30, keys, SessionMemoryScenarioTest::createRowIncrement);

    assertThat(scenario.getCount("server.session.evictions")).isPositive();
    assertThat(simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);
  }

  @Test
  @ExpectedToFail(
      value = "A server cannot tell a client that is cut off from one that has crashed",
      withExceptions = MultipleFailuresError.class)
  void unknownWritesAreResolvedAfterOtherClientsHaveCrashedDuringAPartition() {
    List<byte[]> keys = createKeys(20, LONG_KEY_BYTES);
    steps.createTable(LOADED_TABLE, keys.subList(0, 1));
    List<WriteException> failures = createUnknownIncrements(keys);
    scenario.blockReplies();

    runCrashingClients(60, keys.subList(0, 10), SessionMemoryScenarioTest::createRowIncrement);

    scenario.dropRepliesAndHeal();
    assertAllAreResolved(failures);
  }

  private static Put createRowPut(byte[] key) {
    return new Put(LOADED_TABLE, key).add("value", new byte[1]);
  }

  private static Increment createRowIncrement(byte[] key) {
    return new Increment(LOADED_TABLE, key).add("count", 1);
  }

  /** Waits at most 1 s for the writes, since the servers may refuse them. */
  private void offerWrites(
      ClientCore client, List<byte[]> keys, Function<byte[], Mutation> mutationFactory) {
    CompletableFuture<Void> writes =
        CompletableFuture.allOf(
            startWrites(client, keys, mutationFactory).toArray(CompletableFuture<?>[]::new));
    boolean unused = simulation.tryRunUntil(writes::isDone, Duration.ofSeconds(1));
  }

  private void runCrashingClients(
      int clientCount, List<byte[]> keys, Function<byte[], Mutation> mutationFactory) {
    for (int index = 0; index < clientCount; index++) {
      String host = "crashing-" + index;
      offerWrites(scenario.addClient(host, Duration.ofHours(1)), keys, mutationFactory);
      simulation.findMachine(host).findProcess().kill();
    }
  }

  /** Applies an increment to each of {@code keys}, and drops the replies. */
  private List<WriteException> createUnknownIncrements(List<byte[]> keys) {
    steps.saveRows(keys, SessionMemoryScenarioTest::createRowPut); // The client connects.
    scenario.blockReplies();
    List<WriteException> failures =
        startWrites(scenario.client, keys, SessionMemoryScenarioTest::createRowIncrement).stream()
            .map(scenario::awaitFailure)
            .toList();
    assertThat(failures).map(WriteException::getStatus).containsOnly(WriteStatus.UNKNOWN);
    scenario.dropRepliesAndHeal();
    return failures;
  }

  private void assertAllAreResolved(List<WriteException> failures) {
    List<WriteStatus> statuses =
        failures.stream().map(scenario.client::resolve).map(simulation::await).toList();
    assertThat(statuses).isSubsetOf(WriteStatus.SAVED, WriteStatus.UNKNOWN);
    assertSoftly(softly -> softly.assertThat(statuses).containsOnly(WriteStatus.SAVED));
  }
}
