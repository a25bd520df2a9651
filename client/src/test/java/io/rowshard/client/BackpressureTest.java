package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static io.rowshard.client.ClientSimulation.getRangeKey;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.runtime.EventLoop;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow server must not block the writing thread, and a busy cluster must. */
class BackpressureTest {
  private static final int SERVER_COUNT = 6;
  private static final Duration MAX_BLOCK = ofMillis(600);
  private static final Duration STALL_TIMEOUT = ofSeconds(2);
  private static final String VALUE = "x".repeat(1_000);

  private final ClientSimulation test = new ClientSimulation(SERVER_COUNT);
  private final ClientConfig.Builder config =
      test.configure().linger(ofMillis(200)).bufferBytes(256 << 10).stallTimeout(STALL_TIMEOUT);

  /** What happened to the rows for servers other than the first. */
  private record HealthyRows(Duration maxLatency, int failureCount) {}

  @Test
  void slowServerDoesNotDelayRowsForOtherServers() {
    ClientCore client = test.warmUp(test.connect(config));
    test.getServer(0).replyDelay = ofSeconds(5);

    assertHealthy(writeAtSteadyPace(client));
    assertThat(client.getMetrics().getNotAppliedRowCount()).isPositive();
  }

  /** The server is never silent for long, but gets enough rows to fill the buffer in 0.6 s. */
  @ParameterizedTest
  @CsvSource({"400, 5", "400, 120", "300, 250", "450, 60"})
  void intermittentServerDoesNotDelayRowsForOtherServers(int pauseMillis, int replyMillis) {
    ClientCore client = test.warmUp(test.connect(config));
    test.getServer(0).replyDelay = ofMillis(replyMillis);
    for (int startMillis = 1_000; startMillis < 15_000; startMillis += 500) {
      test.simulation.schedule(ofMillis(startMillis), test.getProcess(0)::pause);
      test.simulation.schedule(ofMillis(startMillis + pauseMillis), test.getProcess(0)::resume);
    }

    assertHealthy(writeAtSteadyPace(client, 0.5));
  }

  /**
   * The rows of one linger and one pause exceed half of the buffer, but a cap protects no other.
   */
  @ParameterizedTest
  @ValueSource(ints = {150, 350})
  void steadyWriterOfOneServerSeesNoErrorThroughAShortPause(int pauseMillis) {
    ClientCore client = test.warmUp(test.connect(config));
    for (int startMillis = 1_000; startMillis < 15_000; startMillis += 2_030) {
      test.simulation.schedule(ofMillis(startMillis), test.getProcess(0)::pause);
      test.simulation.schedule(ofMillis(startMillis + pauseMillis), test.getProcess(0)::resume);
    }

    for (int i = 0; i < 7_500; i++) {
      test.simulation.runFor(ofMillis(2));
      var unused = client.write(createPut(getRangeKey(0), VALUE));
      test.await(client.whenWritable());
    }

    assertThat(client.getMetrics().getNotAppliedRowCount()).isZero();
    test.await(client.flush());
  }

  /** The backlog takes 7.5 s, a quarter of the delivery timeout, and each reply another second. */
  @Test
  void rowsOfManyRangesWaitLittleLongerThanTheirServersBacklog() {
    ClientSimulation single = new ClientSimulation(1);
    String[] keys = IntStream.range(100, 180).mapToObj(String::valueOf).toArray(String[]::new);
    single.cluster.createTable("wide", keys);
    single.getServer(0).replyDelay = ofSeconds(1);
    single.getServer(0).windowBytes = 0;
    single.getServer(0).maxCreditBytes = 128 << 10;
    ClientCore client = single.connect(single.configure().overflowPolicy(OverflowPolicy.BLOCK));
    EventLoop clock = single.getServer(0).loop;
    LongSummaryStatistics latencyNanos = new LongSummaryStatistics();
    List<CompletableFuture<?>> writes = new ArrayList<>();

    for (int i = 0; i < 30_000; i++) {
      long startNanos = clock.getMonotonicNanos();
      Put put = new Put("wide", encode(keys[i % keys.length])).add("c", encode(VALUE));
      writes.add(
          client
              .write(put)
              .thenRun(() -> latencyNanos.accept(clock.getMonotonicNanos() - startNanos)));
      single.await(client.whenWritable());
    }
    writes.forEach(single::await);

    assertThat(Duration.ofNanos(latencyNanos.getMax())).isLessThan(ofSeconds(11));
  }

  @Test
  void withoutTheCapASlowServerStallsEveryRow() {
    ClientCore client = test.warmUp(test.connect(config.overflowPolicy(OverflowPolicy.BLOCK)));
    test.getServer(0).replyDelay = ofSeconds(5);

    assertThat(writeAtSteadyPace(client).maxLatency()).isGreaterThan(ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "refusing", "overloaded", "unassigned"})
  void unavailableRangeDoesNotDelayRowsForOtherServers(String fault) {
    ClientCore client = test.warmUp(test.connect(config));
    switch (fault) {
      case "killed" -> test.getProcess(0).kill();
      case "paused" -> test.getProcess(0).pause();
      case "refusing" -> test.getServer(0).refusal = WriteOutcome.RETRY;
      case "overloaded" -> test.getServer(0).refusal = WriteOutcome.OVERLOADED;
      default -> test.cluster.moveRange("t", "a", 0);
    }

    assertHealthy(writeAtSteadyPace(client));
  }

  @Test
  void recoveredServerLosesItsCap() {
    ClientCore client = test.warmUp(test.connect(config));
    test.getServer(0).replyDelay = ofSeconds(5);
    var slow = client.write(createPut("a", VALUE));
    test.simulation.runFor(ofMillis(2_500));
    assertThat(client.getMetrics().getUnhealthyServers()).containsExactly("server-0:7400");
    test.getServer(0).replyDelay = Duration.ZERO;
    test.await(slow);

    writeInBulk(client, 1);

    assertThat(client.getMetrics().getUnhealthyServers()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, SERVER_COUNT})
  void bulkLoadIsBlockedAndSeesNoErrorThroughALogStall(int rangeCount) {
    ClientCore client = test.connect(config);
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(50));
    test.simulation.schedule(ofMillis(300), () -> test.getServer(0).replyDelay = ofMillis(1_500));
    test.simulation.schedule(ofMillis(1_800), () -> test.getServer(0).replyDelay = ofMillis(50));

    writeInBulk(client, rangeCount);
  }

  @ParameterizedTest
  @CsvSource({
    "BLOCK, 1, 1500",
    "BLOCK, 6, 1500",
    "BLOCK, 6, 10000",
    "FAIL_STALLED, 1, 1500",
    "FAIL_STALLED, 6, 1500",
    "FAIL_STALLED, 6, 10000"
  })
  void bulkLoadFollowsItsPolicyThroughAPause(
      OverflowPolicy policy, int rangeCount, int pauseMillis) {
    ClientCore client = test.connect(config.overflowPolicy(policy));
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(50));
    test.simulation.schedule(ofMillis(300), test.getProcess(0)::pause);
    test.simulation.schedule(ofMillis(300 + pauseMillis), test.getProcess(0)::resume);

    assertPolicyWithFirstServerStalled(client, policy, rangeCount, MAX_BLOCK);
  }

  @ParameterizedTest
  @EnumSource
  void bulkLoadFollowsItsPolicyThroughAKill(OverflowPolicy policy) {
    ClientCore client = test.connect(config.overflowPolicy(policy));
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(50));
    test.simulation.schedule(ofMillis(300), test.getProcess(0)::kill);
    test.simulation.schedule(ofSeconds(5), () -> test.cluster.failOver(test.getServer(0)));

    assertPolicyWithFirstServerStalled(client, policy, SERVER_COUNT, MAX_BLOCK);
  }

  @ParameterizedTest
  @CsvSource({"1, server, 350", "6, server, 350", "6, client, 1500"})
  void bulkLoadSeesNoErrorThroughAShortServerPauseOrAClientPause(
      int rangeCount, String pausedRole, int pauseMillis) {
    ClientCore client = test.connect(config);
    SimulatedProcess paused =
        pausedRole.equals("server") ? test.getProcess(0) : test.getLastClientProcess();
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(300));
    test.simulation.schedule(ofMillis(1_100), paused::pause);
    test.simulation.schedule(ofMillis(1_100 + pauseMillis), paused::resume);

    writeInBulk(client, rangeCount);
  }

  @ParameterizedTest
  @CsvSource({"256, 20", "256, 150", "8192, 20", "8192, 150"})
  void silentServerBlocksABulkLoadForABoundedTime(int bufferKibibytes, int replyMillis) {
    ClientCore client = test.connect(config.bufferBytes(bufferKibibytes << 10));
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(replyMillis));
    measureLongestBlock(client, 20_000);

    test.getProcess(0).pause();

    assertThat(measureLongestBlock(client, 60_000)).isLessThan(MAX_BLOCK);
    assertThat(client.getMetrics().getUnhealthyServers()).containsExactly("server-0:7400");
  }

  /** The first requests to the silent servers hold nearly the whole buffer. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void rowsSentToSeveralSilentServersLeaveHalfOfTheBufferToOthers(int silentCount) {
    ClientCore client = test.connect(config);
    measureLongestBlock(client, SERVER_COUNT);
    test.await(client.flush());
    IntStream.range(0, silentCount).forEach(index -> test.getProcess(index).pause());
    var sentWrites =
        IntStream.range(0, 220)
            .mapToObj(i -> client.write(createPut(getRangeKey(i % silentCount), VALUE)))
            .toList();
    test.simulation.runFor(ofSeconds(1));

    var healthyWrites =
        IntStream.range(0, 110)
            .mapToObj(i -> client.tryWrite(createPut(getRangeKey(silentCount), VALUE)))
            .toList();

    healthyWrites.forEach(test::await);
    WriteException failure = test.awaitFailure(client.write(createPut("a", VALUE)));
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.BUFFER_FULL);
    IntStream.range(0, silentCount).forEach(index -> test.getProcess(index).resume());
    sentWrites.forEach(test::await);
  }

  @Test
  void serversThatFailInTurnDoNotBlockWritesToAHealthyServer() {
    ClientCore client = test.connect(config);
    measureLongestBlock(client, SERVER_COUNT);
    test.await(client.flush());
    for (int index = 1; index < SERVER_COUNT; index++) {
      test.getProcess(index).pause();
      var unused =
          client.write(createPut(getRangeKey(index), "x".repeat((450 << 10) / (SERVER_COUNT - 1))));
      test.simulation.runFor(ofSeconds(1));
    }

    for (int i = 0; i < 100; i++) {
      var write = client.write(createPut("a", VALUE));
      assertThat(test.measureWait(client.whenWritable())).isLessThan(ofSeconds(1));
      test.await(write);
    }
    assertThat(client.getMetrics().getBufferedBytes()).isBetween(450L << 10, 512L << 10);
  }

  @Test
  void rangeInRecoveryBlocksABulkLoadForABoundedTime() {
    ClientCore client = test.connect(config);
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(20));
    measureLongestBlock(client, 2_000);
    FakeServer newOwner = test.getServer(1);
    newOwner.admission =
        batch -> {
          MutationView row = batch.peek(new MutationView());
          return row.getBuffer().getByte(row.getKeyOffset()) == 'a' ? WriteOutcome.RETRY : null;
        };

    test.getProcess(0).kill();
    test.simulation.schedule(ofMillis(100), () -> test.cluster.moveRange("t", "a", newOwner.id));

    assertThat(measureLongestBlock(client, 60_000)).isLessThan(MAX_BLOCK);
    assertThat(client.getMetrics().getUnhealthyServers()).isEmpty();
  }

  @Test
  void writerWithRoomInItsBufferRequestsNoKeepAlive() {
    ClientCore client = test.warmUp(test.connect(config.bufferBytes(32 << 20)));
    test.getServer(0).replyDelay = ofSeconds(1);
    List<Integer> frameSizes = new ArrayList<>();
    test.simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, content) -> {
              frameSizes.add(content.remaining());
              return Verdict.DELIVER;
            });

    assertHealthy(writeAtSteadyPace(client));
    assertThat(frameSizes).isNotEmpty().doesNotContain(1);
  }

  @ParameterizedTest
  @CsvSource({
    "BLOCK, RETRY",
    "BLOCK, OVERLOADED",
    "FAIL_STALLED, RETRY",
    "FAIL_STALLED, OVERLOADED"
  })
  void bulkLoadFollowsItsPolicyWhileAServerRefuses(OverflowPolicy policy, WriteOutcome refusal) {
    ClientCore client = test.connect(config.overflowPolicy(policy));
    test.getServer(0).refusal = refusal;
    test.simulation.schedule(ofSeconds(5), () -> test.getServer(0).refusal = null);

    // The server is not silent, so its range counts as stalled only after the stall timeout.
    assertPolicyWithFirstServerStalled(client, policy, SERVER_COUNT, STALL_TIMEOUT);
  }

  /** A server that has never sent a frame cannot be told from a busy one. */
  @ParameterizedTest
  @CsvSource({
    "killed, true, 600",
    "killed, false, 600",
    "paused, true, 600",
    "paused, false, 5000",
    "RETRY, true, 5000",
    "OVERLOADED, true, 5000"
  })
  void defaultSettingsBoundTheBlockingByOneServer(
      String fault, boolean isConnected, int maxBlockMillis) {
    ClientCore client = test.warmUp(test.connect(test.configure().bufferBytes(256 << 10)));
    if (isConnected) {
      test.await(client.write(createPut(getRangeKey(0), VALUE)));
    }
    switch (fault) {
      case "killed" -> test.getProcess(0).kill();
      case "paused" -> test.getProcess(0).pause();
      default -> test.getServer(0).refusal = WriteOutcome.valueOf(fault);
    }
    test.simulation.schedule(ofSeconds(9), () -> test.cluster.failOver(test.getServer(0)));

    assertPolicyWithFirstServerStalled(
        client, OverflowPolicy.FAIL_STALLED, SERVER_COUNT, ofMillis(maxBlockMillis));
  }

  @ParameterizedTest
  @EnumSource
  void bulkLoadFollowsItsPolicyWithStarvedServersOfUnevenLatency(OverflowPolicy policy) {
    ClientCore client = test.connect(config.overflowPolicy(policy));
    for (FakeServer server : test.cluster.servers) {
      server.replyFilter =
          answers -> {
            server.replyDelay = ofMillis(test.simulation.getRandom().nextInt(300, 2_800));
            return answers;
          };
    }

    if (policy == OverflowPolicy.BLOCK) {
      writeInBulk(client, SERVER_COUNT);
    } else {
      assertSlowServersCountAsStalled(BulkLoad.run(test, client, 10_000, i -> i % SERVER_COUNT));
    }
  }

  /** The buffer holds 0.5 s of the server's capacity, so no row need wait much longer. */
  @ParameterizedTest
  @EnumSource(names = {"RETRY", "OVERLOADED"})
  void overloadedServerStarvesNoRange(WriteOutcome refusal) {
    assertThat(measureMaxLatencyUnderOverload(refusal)).isLessThan(ofMillis(1_500));
  }

  /** Writes to 100 ranges of one server that admits 2 MB/s and gives {@code refusal} beyond it. */
  private static Duration measureMaxLatencyUnderOverload(WriteOutcome refusal) {
    ClientSimulation single = new ClientSimulation(1);
    Simulation simulation = single.simulation;
    List<String> keys = IntStream.range(100, 200).mapToObj(String::valueOf).toList();
    single.cluster.createTable("bulk", keys.toArray(String[]::new));
    long[] nextAdmissionNanos = {0};
    single.getServer(0).replyDelay = ofMillis(5);
    single.getServer(0).admission =
        batch -> {
          long nowNanos = simulation.getNowNanos();
          if (nextAdmissionNanos[0] - nowNanos > MILLISECONDS.toNanos(100)) {
            return refusal;
          }
          nextAdmissionNanos[0] =
              Math.max(nextAdmissionNanos[0], nowNanos) + 500L * batch.getRemainingBytes();
          return null;
        };
    ClientCore client = single.connect(single.configure().bufferBytes(1 << 20));
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      long startNanos = simulation.getNowNanos();
      String key = keys.get(simulation.getRandom().nextInt(keys.size()));
      Put put = new Put("bulk", encode(key)).add("c", encode(VALUE));
      latencies.add(client.write(put).thenApply(saved -> simulation.getNowNanos() - startNanos));
      single.await(client.whenWritable());
    }
    return Duration.ofNanos(Collections.max(latencies.stream().map(single::await).toList()));
  }

  /**
   * A low-latency reply, such as one to a small request, does not prove that the cluster is idle.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void bulkLoadFollowsItsPolicyWithAMixOfLowAndHighLatencyReplies(long seed) {
    assertThat(runWithMixedLatency(seed, OverflowPolicy.BLOCK).failedServerIndexes()).isEmpty();
    assertSlowServersCountAsStalled(runWithMixedLatency(seed, OverflowPolicy.FAIL_STALLED));
  }

  private static BulkLoad runWithMixedLatency(long seed, OverflowPolicy policy) {
    ClientSimulation busy = new ClientSimulation(seed, SERVER_COUNT);
    RandomGenerator random = busy.simulation.getRandom();
    for (FakeServer server : busy.cluster.servers) {
      server.replyFilter =
          answers -> {
            server.replyDelay = ofMillis(random.nextInt(3) == 0 ? 20 : random.nextInt(500, 2_800));
            return answers;
          };
    }
    ClientCore client =
        busy.connect(
            busy.configure()
                .bufferBytes(256 << 10)
                .stallTimeout(STALL_TIMEOUT)
                .overflowPolicy(policy));
    return BulkLoad.run(busy, client, 5_000, i -> random.nextInt(SERVER_COUNT));
  }

  @ParameterizedTest
  @EnumSource
  void bulkLoadThatStartsWhileARequestIsLateFollowsItsPolicy(OverflowPolicy policy) {
    ClientCore client = test.warmUp(test.connect(config.overflowPolicy(policy)));
    test.cluster.servers.forEach(server -> server.replyDelay = ofMillis(20));
    test.getServer(0).replyDelay = ofMillis(1_200);
    var unused = client.write(createPut("a", VALUE));
    test.simulation.runFor(ofMillis(650));

    assertPolicyWithFirstServerStalled(client, policy, SERVER_COUNT, MAX_BLOCK);
  }

  @Test
  void bulkLoadIsNotThrottledByOneSlowServer() {
    ClientCore client = test.warmUp(test.connect(config));
    test.getServer(0).replyDelay = ofSeconds(5);
    long startNanos = test.simulation.getNowNanos();

    for (int i = 0; i < 10_000; i++) {
      var unused = client.write(createPut(getRangeKey(i % SERVER_COUNT), VALUE));
      test.await(client.whenWritable());
    }

    assertThat(Duration.ofNanos(test.simulation.getNowNanos() - startNanos))
        .isLessThan(ofSeconds(3));
  }

  /** The buffer alone would let the slow server's rows wait for 80 s. */
  @ParameterizedTest
  @ValueSource(ints = {1, SERVER_COUNT})
  void bulkLoadIsBlockedBeforeTheRowsOfASlowServerMissTheirDeadline(int rangeCount) {
    ClientCore client = test.connect(test.configure().overflowPolicy(OverflowPolicy.BLOCK));
    FakeServer slowServer = test.getServer(0);
    slowServer.windowBytes = 0;
    slowServer.maxCreditBytes = 40_000;
    slowServer.replyDelay = ofMillis(100);

    for (int i = 0; i < 20_000 * rangeCount; i++) {
      var unused = client.write(createPut(getRangeKey(i % rangeCount), VALUE));
      test.await(client.whenWritable());
    }

    test.await(client.flush());
    assertThat(client.getMetrics().getSavedRowCount()).isEqualTo(20_000L * rangeCount);
  }

  @Test
  void rowLargerThanTheBufferIsWritten() {
    ClientCore client = test.connect(config);
    var large = client.tryWrite(createPut("a", VALUE.repeat(1_000)));

    assertThat(test.awaitFailure(client.tryWrite(createPut("b", VALUE))).getCode())
        .isEqualTo(ErrorCode.BUFFER_FULL);
    assertThat(test.await(large)).isNotNull();
    assertThat(client.whenWritable()).isCompleted();
  }

  private void assertPolicyWithFirstServerStalled(
      ClientCore client, OverflowPolicy policy, int rangeCount, Duration maxBlock) {
    if (policy == OverflowPolicy.BLOCK) {
      writeInBulk(client, rangeCount);
    } else {
      BulkLoad load = BulkLoad.run(test, client, 10_000, i -> i % rangeCount);
      assertThat(load.failedServerIndexes()).containsExactly(0);
      assertThat(load.longestBlock()).isLessThan(maxBlock);
    }
  }

  /** Replies take longer than the stall timeout, so rows fail and the writer continues. */
  private static void assertSlowServersCountAsStalled(BulkLoad load) {
    assertThat(load.failedServerIndexes()).isNotEmpty();
    assertThat(load.longestBlock()).isLessThan(STALL_TIMEOUT.plus(MAX_BLOCK));
  }

  private static void assertHealthy(HealthyRows rows) {
    assertThat(rows.failureCount()).isZero();
    assertThat(rows.maxLatency()).isLessThan(ofMillis(220));
  }

  private HealthyRows writeAtSteadyPace(ClientCore client) {
    return writeAtSteadyPace(client, 0);
  }

  /**
   * Acts as one thread at 500 rows/s, and measures latency from each row's scheduled time.
   *
   * @param skew the fraction of rows that go to the first server, in addition to its equal share
   */
  private HealthyRows writeAtSteadyPace(ClientCore client, double skew) {
    Simulation simulation = test.simulation;
    long startNanos = simulation.getNowNanos();
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      long scheduledNanos = startNanos + MILLISECONDS.toNanos(2L * i);
      simulation.runFor(Duration.ofNanos(Math.max(0, scheduledNanos - simulation.getNowNanos())));
      boolean isSkewed = skew > 0 && simulation.getRandom().nextDouble() < skew;
      int serverIndex = isSkewed ? 0 : simulation.getRandom().nextInt(SERVER_COUNT);
      var write = client.write(createPut(getRangeKey(serverIndex), VALUE));
      if (serverIndex != 0) {
        latencies.add(
            write.handle(
                (result, failure) ->
                    failure == null ? simulation.getNowNanos() - scheduledNanos : -1));
      }
      test.await(client.whenWritable());
    }
    List<Long> nanos = latencies.stream().map(test::await).toList();
    return new HealthyRows(
        Duration.ofNanos(Collections.max(nanos)), Collections.frequency(nanos, -1L));
  }

  /** Writes to all servers as fast as the client allows; only the first server's rows may fail. */
  private Duration measureLongestBlock(ClientCore client, int rowCount) {
    Duration longestBlock = Duration.ZERO;
    List<CompletableFuture<WriteResult>> healthyWrites = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      var write = client.write(createPut(getRangeKey(i % SERVER_COUNT), VALUE));
      if (i % SERVER_COUNT != 0) {
        healthyWrites.add(write);
      }
      longestBlock = Comparators.max(longestBlock, test.measureWait(client.whenWritable()));
    }
    healthyWrites.forEach(test::await);
    return longestBlock;
  }

  private void writeInBulk(ClientCore client, int rangeCount) {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      writes.add(client.write(createPut(getRangeKey(i % rangeCount), VALUE)));
      assertThat(client.getMetrics().getBufferedBytes()).isLessThan(258 << 10);
      test.await(client.whenWritable());
    }
    test.await(client.flush());
    assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
  }
}
