package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster that is down, recovering or overloaded must get fewer requests, not more. */
class OutageTest {
  private static final int SERVER_COUNT = 6;
  private static final int RANGE_COUNT = 600;

  private final ClientSimulation test = new ClientSimulation(SERVER_COUNT);
  private final ClientCore client =
      test.warmUp(test.connect(test.configure().linger(ofMillis(200))));
  private final ClientMetrics metrics = client.getMetrics();
  private final List<CompletableFuture<Duration>> latencies = new ArrayList<>();

  @BeforeEach
  void createTable() {
    test.cluster.createTable(
        "wide", IntStream.range(1, RANGE_COUNT).mapToObj("%03d"::formatted).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({
    "killed, 10",
    "killed, 500",
    "paused, 10",
    "paused, 500",
    "OVERLOADED, 10",
    "RETRY, 500",
    "OVERLOADED, 500"
  })
  void outageLowersTheRequestRateAndEveryWriteEndsAtItsDeadline(String fault, int rowsPerSecond) {
    long usualRequestCount = writeAndCountRequests(rowsPerSecond, 20);
    for (int i = 0; i < SERVER_COUNT; i++) {
      switch (fault) {
        case "killed" -> test.getProcess(i).kill();
        case "paused" -> test.getProcess(i).pause();
        default -> test.getServer(i).refusal = WriteOutcome.valueOf(fault);
      }
    }

    assertThat(writeAndCountRequests(rowsPerSecond, 20)).isLessThan(usualRequestCount);
    assertThat(Collections.max(latencies.stream().map(test::await).toList()))
        .isBetween(ofSeconds(30), ofMillis(30_005));
  }

  @Test
  void deadServerGetsOnlyProbesHoweverManyWritesAndReadsWait() {
    test.getProcess(0).kill();
    var write = client.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(1));
    long dataRequestCount = metrics.getWriteRequestCount() + metrics.getReadRequestCount();

    var reads = IntStream.range(0, 1_000).mapToObj(i -> client.get("t", encode("a"))).toList();
    test.simulation.runFor(ofSeconds(20));

    assertThat(metrics.getWriteRequestCount() + metrics.getReadRequestCount())
        .isEqualTo(dataRequestCount);
    assertThat(metrics.getProbeRequestCount()).isBetween(2L, 10L);
    test.cluster.failOver(test.getServer(0));
    assertThat(test.measureWait(write)).isLessThan(ofMillis(100));
    reads.forEach(test::await);
  }

  @Test
  void stoppedClusterIsPolledAtASteadyRateFromTheStart() {
    writeAndCountRequests(500, 1);
    IntStream.range(0, SERVER_COUNT).forEach(index -> test.getProcess(index).kill());
    long startCount = metrics.getLocationRequestCount();

    writeAndCountRequests(500, 15);

    assertThat(metrics.getLocationRequestCount() - startCount).isBetween(10L, 16L);
  }

  @Test
  void writesWithCloseDeadlinesExpireTogether() {
    test.getProcess(0).kill();
    for (int i = 0; i < 1_000; i++) {
      var unused = client.write(createIncrement("a"));
      test.simulation.runFor(Duration.ofNanos(100_000));
    }

    int batchCount = 0;
    for (; metrics.getBufferedBytes() > 0; batchCount++) {
      long bufferedBytes = metrics.getBufferedBytes();
      test.simulation.runUntil(() -> metrics.getBufferedBytes() < bufferedBytes);
    }

    assertThat(batchCount).isBetween(20, 30);
  }

  @Test
  void resetConnectionIsReplacedAtOnce() {
    test.getServer(0).replyDelay = ofMillis(10);
    var write = client.write(createIncrement("a"));
    test.simulation.runUntil(() -> test.getCounter("a") == 1);

    test.simulation.getNetwork().resetConnections(test.getProcess(0).getMachine());

    assertThat(test.measureWait(write)).isLessThan(ofMillis(50));
    assertThat(write.join().getLong("n")).isEqualTo(1);
    assertThat(metrics.getProbeRequestCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"RETRY", "OVERLOADED"})
  void refusedRowIsSentAgainOnlyWhenTheServerTakesIt(WriteOutcome refusal) {
    FakeServer server = test.getServer(0);
    server.refusal = refusal;
    var write = client.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(20));

    server.refusal = null;

    assertThat(test.measureWait(write)).isLessThan(ofMillis(10));
    assertThat(server.requests).hasSize(2);
    assertThat(server.requests.get(1).isUrgent()).isTrue();
    assertThat(server.creditRequestCount).isLessThan(15);
    assertThat(metrics.getLocationRequestCount()).isLessThanOrEqualTo(3);
  }

  @Test
  void backlogOfManyRecoveringRangesCrossesTheNetworkOnce() {
    test.cluster.servers.forEach(server -> server.refusal = WriteOutcome.RETRY);
    for (int i = 0; i < RANGE_COUNT; i++) {
      var unused =
          client.write(new Put("wide", encode("%03d".formatted(i))).add("c", new byte[30_000]));
    }
    test.simulation.runFor(ofSeconds(25));

    test.cluster.servers.forEach(server -> server.refusal = null);

    test.await(client.flush());
    assertThat(metrics.getSentRowCount()).isEqualTo(RANGE_COUNT);
  }

  @Test
  void backlogIsSentOldestFirstInRequestsOfTheCreditsSize() {
    test.cluster.servers.forEach(server -> server.windowBytes = 0);
    test.cluster.servers.forEach(server -> server.maxCreditBytes = 0);
    List<Integer> savedIndexes = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      int index = i;
      byte[] key = encode("%03d".formatted(RANGE_COUNT - SERVER_COUNT * (i + 1)));
      var unused =
          client
              .write(new Put("wide", key).add("c", new byte[5_000]))
              .thenRun(() -> savedIndexes.add(index));
      test.simulation.runFor(ofMillis(100));
    }
    assertThat(metrics.getSentRowCount()).isZero();

    test.cluster.servers.forEach(server -> server.maxCreditBytes = 50_000);

    test.await(client.flush());
    assertThat(savedIndexes).hasSize(100).isSorted();
    assertThat(test.cluster.servers.stream().flatMap(server -> server.requests.stream()))
        .hasSize(10)
        .allMatch(request -> request.rowCount() == 10);
  }

  @ParameterizedTest
  @CsvSource({"700, 0", "7000, 1"})
  void waitForACreditCostsOneRenewal(int waitMillis, int locationRequestCount) {
    test.await(client.write(new Put("wide", encode("000")).add("c", new byte[1])));
    long startCount = metrics.getLocationRequestCount();
    var write = writeWithoutCredit();
    test.simulation.runFor(ofMillis(waitMillis));

    test.cluster.servers.forEach(server -> server.maxCreditBytes = 50_000);

    test.await(write);
    assertThat(metrics.getCreditRequestCount()).isEqualTo(2);
    assertThat(metrics.getLocationRequestCount() - startCount).isEqualTo(locationRequestCount);
  }

  @Test
  void heldCreditRequestFollowsItsRangeAfterAnEarlierEvictionEndedThePoll() {
    var write = writeWithoutCredit();
    test.simulation.runFor(ofSeconds(2));
    test.cluster.failOver(test.getServer(3));
    test.simulation.runFor(ofSeconds(1));
    assertThat(test.getServer(1).creditRequestCount).as("requests to the owner").isEqualTo(2);

    test.getProcess(1).pause();
    test.cluster.servers.forEach(server -> server.maxCreditBytes = 50_000);
    test.cluster.failOver(test.getServer(1));

    assertThat(test.measureWait(write)).isLessThan(ofMillis(100));
  }

  @Test
  void refusedRangeJoinsTheWaitingCreditRequestOfYoungerRows() {
    test.await(client.write(new Put("wide", encode("001")).add("c", new byte[1])));
    FakeServer owner = test.getServer(1);
    owner.windowBytes = 1_000;
    test.await(client.write(new Put("wide", encode("001")).add("c", new byte[1])));
    owner.requests.clear();
    owner.replyDelay = ofMillis(50);
    owner.admission = batch -> WriteOutcome.RETRY;
    byte[] refusedKey = encode("%03d".formatted(1 + SERVER_COUNT));
    var refusedWrite = client.write(new Put("wide", refusedKey).add("c", new byte[1]));
    test.simulation.runUntil(() -> !owner.requests.isEmpty());
    var youngerWrite = writeWithoutCredit();
    var unused = client.flush();
    test.simulation.runUntil(() -> owner.creditRequestCount == 1);
    assertThat(owner.lastCreditRequest.getWaitsForRange()).isFalse();
    assertThat(owner.lastCreditRequest.getRangeIdsCount()).isEqualTo(1);

    test.simulation.runFor(ofMillis(100));

    assertThat(owner.lastCreditRequest.getRangeIdsCount()).isEqualTo(2);
    assertThat(owner.lastCreditRequest.getWaitsForRange()).isFalse();
    owner.admission = batch -> null;
    owner.maxCreditBytes = 50_000;
    test.await(refusedWrite);
    test.await(youngerWrite);
  }

  @Test
  void overloadedRowReplacesTheWaitingCreditRequestOfYoungerRows() {
    ClientCore writer = test.connect(test.configure().linger(Duration.ZERO));
    FakeServer owner = test.getServer(1);
    owner.windowBytes = 1_000;
    test.await(writer.write(new Put("wide", encode("001")).add("c", new byte[1])));
    owner.replyDelay = ofSeconds(2);
    owner.admission = batch -> WriteOutcome.OVERLOADED;
    owner.maxCreditBytes = 0;
    byte[] oldKey = encode("%03d".formatted(1 + SERVER_COUNT));
    var unusedOldWrite = writer.write(new Put("wide", oldKey).add("c", new byte[1]));
    test.simulation.runFor(ofSeconds(1));
    var unusedYoungWrite = writer.write(new Put("wide", encode("001")).add("c", new byte[5_000]));
    test.simulation.runFor(ofMillis(900));
    assertThat(owner.lastCreditRequest.getAgeMillisList()).hasSize(1);
    assertThat(owner.lastCreditRequest.getWaitMillis()).as("wait_millis").isGreaterThan(2_000);

    test.simulation.runFor(ofMillis(600));

    assertThat(owner.lastCreditRequest.getAgeMillisList()).hasSize(2);
    assertThat(owner.lastCreditRequest.getAgeMillis(0)).isGreaterThanOrEqualTo(2_000);
  }

  @Test
  void movedRowReplacesTheWaitingCreditRequestOfYoungerRows() {
    var unusedOldWrite = writeWithoutCredit();
    test.simulation.runFor(ofSeconds(3));
    var unusedYoungWrite = client.write(new Put("wide", encode("002")).add("c", new byte[5_000]));
    test.simulation.runFor(ofSeconds(1));
    FakeServer newOwner = test.getServer(2);
    int requestCount = newOwner.creditRequestCount;

    test.cluster.moveRange("wide", "001", newOwner.id);
    test.simulation.runFor(ofSeconds(1));

    assertThat(newOwner.creditRequestCount).isEqualTo(requestCount + 1);
    assertThat(newOwner.lastCreditRequest.getAgeMillis(0)).isGreaterThanOrEqualTo(4_000);
  }

  @Test
  void restartedServerMayTakeLongToAnswerItsProbe() {
    test.getProcess(0).kill();
    var write = client.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(5));
    long probeCount = metrics.getProbeRequestCount();

    SimulatedProcess process = restartServer(0);
    process.pause();
    test.simulation.runFor(ofSeconds(9));
    process.resume();

    test.await(write);
    assertThat(metrics.getProbeRequestCount() - probeCount).isEqualTo(1);
  }

  @Test
  void lostProbeOfARestartedServerIsRepeatedWhateverTheDeliveryTimeout() {
    ClientCore longTimeoutClient =
        test.warmUp(test.connect(test.configure().deliveryTimeout(Duration.ofMinutes(20))));
    test.getProcess(0).kill();
    var write = longTimeoutClient.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(5));
    SimulatedProcess process = restartServer(0);
    process.pause();
    test.simulation.runFor(ofSeconds(5));

    process.getMachine().cutPower();
    test.simulation.runFor(ofSeconds(1));
    restartServer(0);

    assertThat(test.measureWait(write)).isLessThan(ofSeconds(10));
    assertThat(write.join().getLong("n")).isEqualTo(1);
  }

  @Test
  void stalledClientSendsNoAcknowledgementUntilItIsIdle() {
    test.await(client.write(createIncrement("a")));
    var write = writeWithoutCredit();
    test.simulation.runFor(ofSeconds(5));
    assertThat(test.getServer(0).acknowledgementCount).isZero();

    test.cluster.servers.forEach(server -> server.maxCreditBytes = 50_000);
    test.await(write);
    test.simulation.runFor(ofSeconds(3));

    assertThat(test.getServer(0).acknowledgementCount).isEqualTo(1);
  }

  /** Writes a row of server 1 that exceeds the initial window, while no server grants a credit. */
  private CompletableFuture<WriteResult> writeWithoutCredit() {
    test.cluster.servers.forEach(server -> server.maxCreditBytes = 0);
    return client.write(new Put("wide", encode("001")).add("c", new byte[5_000]));
  }

  @Test
  void lateOwnerCausesNoLocationRequestForEachChangeOfOtherRoutes() {
    test.getServer(0).replyDelay = ofSeconds(9);
    long startCount = metrics.getLocationRequestCount();
    var write = client.write(createIncrement("a"));

    for (int i = 0; i < 8; i++) {
      test.simulation.runFor(ofSeconds(1));
      test.cluster.createTable("table" + i);
    }

    test.await(write);
    assertThat(metrics.getLocationRequestCount() - startCount).isEqualTo(1);
  }

  @Test
  void clientsDoNotRetryAFailedCallInLockstep() {
    FakeServer server = test.getServer(0);
    List<ClientCore> clients =
        IntStream.range(0, 100).mapToObj(i -> test.warmUp(test.connect())).toList();
    server.callFailure = Code.UNAVAILABLE;
    CompletableFuture<?>[] writes =
        clients.stream()
            .map(each -> each.write(createIncrement("a")))
            .toArray(CompletableFuture<?>[]::new);
    test.simulation.runFor(ofSeconds(1));
    server.requests.clear();

    server.callFailure = null;

    assertThat(test.measureWait(CompletableFuture.allOf(writes))).isLessThan(ofMillis(60));
    assertThat(
            server.requests.stream()
                .collect(groupingBy(request -> request.nanos() / 1_000_000, counting()))
                .values())
        .isNotEmpty()
        .allMatch(count -> count <= 15);
  }

  @Test
  void retryOfAnOverloadedCallWaitsForTheServersHint() {
    FakeServer server = test.getServer(0);
    server.callFailure = Code.OVERLOADED;
    server.retryAfterMillis = 3_000;
    var write = client.write(createIncrement("a"));
    test.simulation.runUntil(() -> server.failedCallCount > 0);

    server.callFailure = null;

    assertThat(test.measureWait(write)).isBetween(ofMillis(3_000), ofMillis(3_800));
  }

  @Test
  void slowReplyOnAWorkingConnectionIsAwaited() {
    test.getServer(0).replyDelay = ofSeconds(9);

    test.await(client.write(createIncrement("a")));

    assertThat(metrics.getRetriedRowCount()).isZero();
  }

  @Test
  void writeIsSavedSoonAfterNewConnectionsStopBeingReset() {
    SimulatedMachine machine = test.getProcess(0).getMachine();
    long endNanos = test.simulation.getNowNanos() + ofMillis(700).toNanos();
    test.simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, content) ->
                source == machine && test.simulation.getNowNanos() < endNanos
                    ? Verdict.RESET
                    : Verdict.DELIVER);

    assertThat(test.measureWait(client.write(createIncrement("a")))).isLessThan(ofMillis(1_200));
    assertThat(test.getCounter("a")).isEqualTo(1);
  }

  @Test
  void longWaitFetchesManyMapChangesAtOnce() {
    test.getProcess(0).kill();
    var unused = client.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(15));
    long startCount = metrics.getLocationRequestCount();

    for (int i = 0; i < 500; i++) {
      test.cluster.moveRange("t", "b", 2 + i % 2);
      test.simulation.runFor(ofMillis(20));
    }

    assertThat(metrics.getLocationRequestCount() - startCount).isBetween(4L, 10L);
  }

  private long writeAndCountRequests(int rowsPerSecond, int seconds) {
    long startCount = countRequests();
    for (int i = 0; i < rowsPerSecond * seconds; i++) {
      long startNanos = test.simulation.getNowNanos();
      byte[] key = encode("%03d".formatted(test.simulation.getRandom().nextInt(RANGE_COUNT)));
      latencies.add(
          client
              .write(new Put("wide", key).add("c", key))
              .handle(
                  (result, failure) ->
                      Duration.ofNanos(test.simulation.getNowNanos() - startNanos)));
      test.simulation.runFor(ofSeconds(1).dividedBy(rowsPerSecond));
    }
    return countRequests() - startCount;
  }

  private long countRequests() {
    return metrics.getWriteRequestCount()
        + metrics.getCreditRequestCount()
        + metrics.getLocationRequestCount()
        + metrics.getProbeRequestCount();
  }

  private SimulatedProcess restartServer(int index) {
    SimulatedProcess process = test.getProcess(index).getMachine().startProcess();
    FakeServer killed = test.getServer(index);
    var unused =
        new FakeServer(test.cluster, killed.id, process, process.getNetwork(), killed.address);
    return process;
  }
}
