package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.RangeLoad;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Closes the loop between the coordinator and servers whose delay depends on their ranges. */
class SlowServerTest {
  private static final double TICK_SECONDS = 0.25;
  private static final int ROWS_PER_RANGE = 33;
  private static final int FLEET_SIZE = 300;
  private static final int FLEET_RANGE_COUNT = 40;
  private static final int SLOW_COUNT = 30;

  @ParameterizedTest
  @CsvSource({
    "2000, true, 1.5, 1",
    "2000, false, 1.5, 1",
    "200, true, 5.5, 0",
    "800, false, 4, 1",
    "200, false, 4, 1"
  })
  void slowServerLosesItsRanges(
      int delayMillis, boolean releasesRanges, double seconds, int expectedEvictionCount) {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.servers.get(0).releasesRanges = releasesRanges;
    IntBinaryOperator delays = (index, rangeCount) -> index == 0 ? delayMillis : 10;

    runWithDelays(cluster, seconds, delays);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);

    runWithDelays(cluster, 300, delays);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
    assertThat(cluster.getCount("evictions")).isEqualTo(expectedEvictionCount);
    assertThat(cluster.getStatus().getServersList()).filteredOn(ServerStatus::getSlow).hasSize(1);
    assertThat(cluster.servers.get(1).lastHeartbeat.getSlowServerIdsList())
        .containsExactly(cluster.servers.get(0).getServerId());
  }

  /**
   * The delays are those of a real process that ran for 5% of the time, and of a virtual machine.
   */
  @ParameterizedTest
  @CsvSource({"0.9, 380, 1, 1", "0.3, 330, 6, 0"})
  void serverIsEvictedIfItRunsTooLittleForPlannedMoves(
      float pressure, int medianMillis, double seconds, int expectedEvictionCount) {
    ControlPlane cluster = new ControlPlane(6, 60);
    HeartbeatRequest.Builder health = cluster.servers.get(0).health;
    health.setMedianWriteLatencyMillis(medianMillis).setLoopDelayMillis(240);
    health.getDelaysBuilder().setRecentCpuPressure(pressure);

    runWithDelays(cluster, seconds, (index, rangeCount) -> index == 0 ? 500 : 10);

    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
    assertThat(cluster.getCount("evictions")).isEqualTo(expectedEvictionCount);
  }

  /** The delays are those of a virtual machine that compiled its code after a restart of all. */
  @Test
  void coldServerShedsLoadInsteadOfBeingEvicted() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.servers.get(0).health.setLoopDelayMillis(405).setRoundTripMillis(543);

    runWithDelays(cluster, 6, (index, rangeCount) -> index == 0 ? 557 : 85);

    assertThat(cluster.countOpenRanges().get(0)).isZero();
    assertThat(cluster.getCount("evictions")).isZero();
  }

  /** Each release is prompt enough, but together they would take 20 s. */
  @Test
  void serverWhoseMovesAdvanceSlowlyIsEvicted() {
    ControlPlane cluster = new ControlPlane(6, 1200);
    SplittableRandom random = new SplittableRandom(1);
    cluster.servers.get(0).releaseDelayNanos = () -> random.nextLong(2_000_000_000, 4_000_000_000L);

    runWithDelays(cluster, 7, (index, rangeCount) -> index == 0 ? 400 : 10);

    assertThat(cluster.getCount("evictions")).isOne();
  }

  /** A cold process compiles its code meanwhile. An undrain waits for 60 s. */
  @ParameterizedTest
  @ValueSource(doubles = {1.5, 4, 8})
  void restartedServerWithALateLoopIsNotEvictedAndGetsItsShare(double lateSeconds) {
    ControlPlane cluster = new ControlPlane(6, 120);
    cluster.getServerProcess(0).kill();
    runWithDelays(cluster, 2, (index, rangeCount) -> 10);
    ModelServer server = cluster.startServer(0);
    cluster.simulation.runUntil(() -> !server.getRanges().isEmpty());

    server.health.setLoopDelayMillis(409).getDelaysBuilder().setRecentCpuPressure(0.5f);
    runWithDelays(cluster, lateSeconds, (index, rangeCount) -> 10);
    server.health.clear();
    runWithDelays(cluster, 58 - lateSeconds, (index, rangeCount) -> 10);

    assertThat(cluster.getCount("evictions")).as("only the crash").isOne();
    assertThat(cluster.countOpenRanges().get(0)).isGreaterThanOrEqualTo(17);
  }

  /** The rack's fault was not the servers' own, and a restart removes that of a single server. */
  @ParameterizedTest
  @CsvSource({"4, false, true", "1, true, true", "1, false, false"})
  void firstSilenceHasNoQuarantineIfItsCauseHasEnded(
      int silentCount, boolean restarts, boolean expectsRanges) {
    ControlPlane cluster =
        new ControlPlane(12, 360, UnaryOperator.identity(), index -> "rack-" + index / 4);
    cluster.runForSeconds(15);
    IntStream.range(0, silentCount).forEach(index -> cluster.getServerProcess(index).pause());
    cluster.runForSeconds(15);
    assertThat(cluster.getCount("evictions")).isEqualTo(silentCount);

    for (int index = 0; index < silentCount; index++) {
      if (restarts) {
        cluster.serverMachines.get(index).cutPower();
        cluster.startServer(index);
      } else {
        cluster.getServerProcess(index).resume();
      }
    }
    cluster.runForSeconds(5);

    assertThat(cluster.countOpenRanges().subList(0, silentCount))
        .allMatch(count -> count > 0 == expectsRanges);
  }

  @Test
  void manyOverloadedServersDisplaceOnlyTheirOwnRangesAndMaskNoFailure() {
    ControlPlane cluster = new ControlPlane(200, 4000);
    List<ModelServer> healthy = cluster.servers.subList(20, 200);
    List<List<Long>> rangeIds = healthy.stream().map(SlowServerTest::listRangeIds).toList();
    cluster.servers.subList(0, 20).forEach(server -> server.health.setMaxWriteLatencyMillis(2000));
    cluster.runForSeconds(5);
    assertThat(cluster.countOpenRanges().subList(0, 20)).containsOnly(0);
    for (int round = 0; round < 20; round++) {
      cluster.getServerProcess(round).pause();
      cluster.servers.get(19 - round).health.setLogStallMillis(2500);
      cluster.runForSeconds(2.5);
      cluster.getServerProcess(round).resume();
      cluster.servers.get(19 - round).health.setLogStallMillis(0);
      cluster.runForSeconds(5);
      assertThat(cluster.countOpenRanges().subList(0, 20)).containsOnly(0);
    }
    assertThat(cluster.readRanges())
        .filteredOn(range -> range.getEpoch() > 1)
        .as("displaced ranges")
        .hasSize(400)
        .noneMatch(range -> rangeIds.stream().anyMatch(ids -> ids.contains(range.getRangeId())));

    int evictionCount = cluster.getCount("evictions");
    cluster.serverMachines.get(50).cutPower();
    cluster.runForSeconds(0.6);
    assertThat(cluster.getCount("evictions")).isEqualTo(evictionCount + 1);
  }

  @Test
  void onePauseThatTwoReportsShowMovesNoRange() {
    ControlPlane cluster = new ControlPlane(6, 60);
    for (int round = 0; round < 20; round++) {
      runWithDelays(cluster, 2 * TICK_SECONDS, (index, rangeCount) -> index == 0 ? 900 : 10);
      runWithDelays(cluster, 5, (index, rangeCount) -> 10);
      cluster.runForSeconds(0.013);
    }
    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  /** An eviction would stall all its ranges, whose writes no longer wait. */
  @Test
  void serverWhoseDelayEndsBeforeItsFirstReleaseIsNotEvicted() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.servers.get(0).releasesRanges = false;

    runWithDelays(cluster, 2.5, (index, rangeCount) -> index == 0 ? 200 : 10);
    runWithDelays(cluster, 10, (index, rangeCount) -> 10);
    cluster.servers.get(0).releasesRanges = true;
    runWithDelays(cluster, 1, (index, rangeCount) -> 10);

    assertThat(cluster.getCount("evictions")).isZero();
  }

  /** The first row is a virtual machine whose host withholds 45% of the CPU. */
  @ParameterizedTest
  @CsvSource({
    "0.2, 0, 80, 30, 45",
    "0.2, 0, 10, 100, 100",
    "0.2, 0.2, 80, 100, 100",
    "0.08, 0, 80, 100, 100"
  })
  void cpuPressureShedsLoadBeforeTheDelayIsHigh(
      float pressure, float usualPressure, int delayMillis, int minCount, int maxCount) {
    ControlPlane cluster = new ControlPlane(10, 1000);
    cluster.servers.forEach(each -> each.health.getDelaysBuilder().setCpuPressure(usualPressure));
    cluster.servers.get(0).health.getDelaysBuilder().setCpuPressure(pressure);
    IntBinaryOperator delays = (index, rangeCount) -> index == 0 ? delayMillis : 10;

    runWithDelays(cluster, 6, delays);
    assertThat(cluster.countOpenRanges().get(0)).isBetween(minCount, maxCount);
    runWithDelays(cluster, 120, delays);
    assertThat(cluster.countOpenRanges().get(0)).isBetween(minCount, maxCount);
    assertThat(cluster.getCount("evictions")).isZero();

    cluster.servers.get(0).health.getDelaysBuilder().setCpuPressure(usualPressure);
    runWithDelays(cluster, 60, (index, rangeCount) -> 10);
    assertThat(cluster.countOpenRanges().get(0)).isGreaterThan(85);
  }

  @Test
  void cpuPressureWithANormalDelayMovesNoRange() {
    ControlPlane cluster = new ControlPlane(10, 1000);
    cluster
        .servers
        .subList(0, 4)
        .forEach(each -> each.health.getDelaysBuilder().setCpuPressure(0.2f));

    runWithDelays(cluster, 30, (index, rangeCount) -> 10);

    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void cpuPressureLeavesBudgetForAServerWithAHighDelay() {
    ControlPlane cluster = new ControlPlane(40, 2000);
    cluster
        .servers
        .subList(0, 12)
        .forEach(each -> each.health.getDelaysBuilder().setCpuPressure(0.4f));
    for (int count = 1; count <= 12; count++) {
      int lastIndex = count - 1;
      runWithDelays(
          cluster, 2, (index, rangeCount) -> index <= lastIndex && rangeCount > 0 ? 80 : 10);
    }

    runWithDelays(cluster, 5, (index, rangeCount) -> index == 39 ? 200 : 10);

    assertThat(cluster.countOpenRanges().get(39)).isLessThan(10);
  }

  /** They have the fewest ranges, but no capacity for more. */
  @Test
  void shedRangesAvoidServersThatLackCpu() {
    ControlPlane cluster = createFleet();
    List<ModelServer> starved = cluster.servers.subList(0, 40);
    starved.forEach(server -> server.health.getDelaysBuilder().setCpuPressure(0.2f));
    runWithDelays(cluster, 6, (index, rangeCount) -> index < 40 ? 80 : 10);
    runWithDelays(cluster, 35, (index, rangeCount) -> 10);
    List<Long> shedRangeIds = listRangeIds(cluster.servers.get(100));

    runWithDelays(cluster, 6, (index, rangeCount) -> index == 100 ? 200 : 10);

    assertThat(cluster.servers.get(100).getRanges()).isEmpty();
    assertThat(starved.stream().flatMap(server -> listRangeIds(server).stream()))
        .filteredOn(shedRangeIds::contains)
        .hasSizeLessThan(shedRangeIds.size() / 2);
  }

  /** As on 30 virtual machines, an earlier slow server still has no capacity. */
  @Test
  void survivorOfARackThatLacksCpuShedsLoadAtOnce() {
    ControlPlane cluster =
        new ControlPlane(30, 3000, UnaryOperator.identity(), index -> "rack-" + index % 3);
    runWithDelays(cluster, 10, (index, rangeCount) -> index == 0 ? 2000 : 10);
    for (int index = 2; index < 30; index += 3) {
      cluster.serverMachines.get(index).cutPower();
    }
    runWithDelays(cluster, 2, (index, rangeCount) -> index == 0 ? 2000 : 10);
    assertThat(cluster.countOpenRanges().get(1)).isGreaterThan(150);

    cluster.servers.get(1).health.getDelaysBuilder().setCpuPressure(0.25f);
    runWithDelays(cluster, 5, (index, rangeCount) -> index == 0 ? 2000 : index == 1 ? 600 : 200);

    assertThat(cluster.countOpenRanges().get(1)).isBetween(30, 100);
    assertThat(cluster.getCount("evictions")).isEqualTo(11);
  }

  /** As after a restart: all are slow, and the slowest saves so few rows that it looks idle. */
  @Test
  void serverThatIsBehindReceivesNoRanges() {
    ControlPlane cluster = new ControlPlane(10, 1000);
    IntBinaryOperator delays = (index, rangeCount) -> index == 0 ? 1900 : 1000;
    runWithDelays(cluster, 3, delays);
    for (ModelServer server : cluster.servers) {
      int rowsPerSecond = server == cluster.servers.get(0) ? 5 : ROWS_PER_RANGE;
      server.loadModel = range -> RangeLoad.newBuilder().setRowsPerSecond(rowsPerSecond);
    }

    runWithDelays(cluster, 30, delays);

    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void balancingWaitsUntilTheSurvivorsOfARackHaveCaughtUp() {
    ControlPlane cluster =
        new ControlPlane(12, 1200, UnaryOperator.identity(), index -> "rack-" + index % 3);
    runWithDelays(cluster, 10, (index, rangeCount) -> index == 1 && rangeCount > 0 ? 2000 : 10);
    runWithDelays(cluster, 40, (index, rangeCount) -> 10);
    IntStream.of(0, 3, 6, 9).forEach(index -> cluster.serverMachines.get(index).cutPower());
    runWithDelays(cluster, 1, (index, rangeCount) -> 10);
    int moveCount = cluster.getCount("moves");

    runWithDelays(cluster, 8, (index, rangeCount) -> 10);
    assertThat(cluster.getCount("moves")).isEqualTo(moveCount);

    runWithDelays(cluster, 60, (index, rangeCount) -> 10);
    assertThat(cluster.countOpenRanges().get(1)).as("the mean is 150").isGreaterThan(125);
  }

  @Test
  void overloadedServerShedsOnlyWhatItMust() {
    ControlPlane cluster = new ControlPlane(6, 120);
    runWithDelays(cluster, 15, (index, rangeCount) -> index == 0 && rangeCount > 16 ? 200 : 10);
    assertThat(cluster.countOpenRanges().get(0)).isBetween(13, 16);
    assertThat(cluster.getCount("evictions")).isZero();
  }

  @Test
  void severelyOverloadedServerShedsOnlyWhatItMust() {
    ControlPlane cluster = new ControlPlane(6, 120);
    IntBinaryOperator delays = (index, rangeCount) -> index == 0 && rangeCount > 16 ? 800 : 10;
    runWithDelays(cluster, 20, delays);
    assertThat(cluster.countOpenRanges().get(0)).as("ranges").isBetween(15, 16);
    assertThat(cluster.getCount("moves")).as("moves").isLessThanOrEqualTo(5);

    // Each return of its capacity overloads it again, after a quarantine of twice the length.
    double delayedSeconds = 0;
    for (double second = 0; second < 600; second += TICK_SECONDS) {
      runWithDelays(cluster, TICK_SECONDS, delays);
      delayedSeconds += TICK_SECONDS * countDelayedServers(cluster);
      assertThat(cluster.servers.get(0).getRanges()).hasSizeGreaterThanOrEqualTo(12);
    }
    assertThat(delayedSeconds).as("seconds with a delay").isLessThan(18);
    assertThat(cluster.getCount("evictions")).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Its capacity returns sooner than in release 0.3.0, and overloads it again",
      withExceptions = MultipleFailuresError.class)
  void severelyOverloadedServerNeedsAtMostFiveMovesInFortySeconds() {
    ControlPlane cluster = new ControlPlane(6, 120);
    runWithDelays(cluster, 40, (index, rangeCount) -> index == 0 && rangeCount > 16 ? 800 : 10);

    assertThat(cluster.getCount("evictions")).as("evictions").isZero();
    assertSoftly(
        softly -> {
          softly.assertThat(cluster.countOpenRanges().get(0)).as("ranges").isBetween(15, 16);
          softly.assertThat(cluster.getCount("moves")).as("moves").isLessThanOrEqualTo(5);
        });
  }

  @Test
  @ExpectedToFail(
      value = "The quarantine does not grow with the lost capacity",
      withExceptions = MultipleFailuresError.class)
  void evictedServerGetsNoRangeForThirtyThreeSecondsAfterItsDelayEnds() {
    ControlPlane cluster = new ControlPlane(8, 320);
    runWithDelays(cluster, 10, (index, rangeCount) -> index == 0 ? 2000 : 10);
    runWithDelays(cluster, 33, (index, rangeCount) -> 10);

    assertThat(cluster.getCount("evictions")).isOne();
    assertSoftly(softly -> softly.assertThat(cluster.countOpenRanges().get(0)).isZero());
  }

  @Test
  @ExpectedToFail(
      value = "The quarantine does not grow with the lost capacity",
      withExceptions = MultipleFailuresError.class)
  void starvedServersGetNoRangeForTwentySecondsAfterTheyShed() {
    ControlPlane cluster =
        new ControlPlane(30, 3000, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    List<Integer> starvedIndexes = List.of(0, 1, 3);
    starveServers(cluster, starvedIndexes, 0.2f, 0);

    assertSoftly(
        softly ->
            softly
                .assertThat(starvedIndexes.stream().map(cluster.countOpenRanges()::get))
                .containsOnly(0));
  }

  @Test
  void recoveredServerRegainsItsLoadGraduallyAndGetsNoRecoveriesMeanwhile() {
    ControlPlane cluster = new ControlPlane(8, 320);
    runWithDelays(cluster, 10, (index, rangeCount) -> index == 0 ? 2000 : 10);
    runWithDelays(cluster, 13, (index, rangeCount) -> 10);
    assertThat(cluster.countOpenRanges().get(0)).isZero();
    runWithDelays(cluster, 11.5, (index, rangeCount) -> 10);
    List<Long> lostRangeIds = listRangeIds(cluster.servers.get(1));
    assertThat(cluster.countOpenRanges().get(0)).isBetween(5, 20);

    cluster.getServerProcess(1).kill();
    cluster.runForSeconds(0.05);
    assertThat(listRangeIds(cluster.servers.get(0))).doesNotContainAnyElementsOf(lostRangeIds);

    runWithDelays(cluster, 30, (index, rangeCount) -> 10);
    assertThat(cluster.countOpenRanges().get(0)).isBetween(41, 46);
    assertThat(cluster.servers.get(0).lastHeartbeat.getSlowServerIdsList()).isEmpty();
  }

  @Test
  void thirtySlowServersOfThreeHundredKeepWhatTheyCanServe() {
    ControlPlane cluster = createFleet();
    SplittableRandom random = new SplittableRandom(1);
    // Ten pause at any load. Twenty can serve from 20% to 96% of their ranges.
    IntBinaryOperator delays =
        (index, rangeCount) -> {
          int noiseMillis = drawDelayMillis(random);
          if (index < 10) {
            return noiseMillis + 150 * (index + 1);
          }
          double servedShare = index < SLOW_COUNT ? 0.2 + 0.04 * (index - 10) : 1.5;
          double overload = rangeCount / (servedShare * FLEET_RANGE_COUNT) - 1;
          return noiseMillis + (overload > 0 ? (int) (150 + 1000 * overload) : 0);
        };
    runWithDelays(cluster, 8, delays);
    assertThat(computeDelayedShare(cluster)).isLessThan(0.005);

    double[] delayedShares = new double[240];
    for (int second = 0; second < delayedShares.length; second++) {
      runWithDelays(cluster, 1, delays);
      delayedShares[second] = computeDelayedShare(cluster);
    }

    List<Integer> counts = cluster.countOpenRanges();
    assertThat(Arrays.stream(delayedShares).average().orElseThrow()).isLessThan(0.005);
    assertThat(counts.subList(0, 10)).containsOnly(0);
    assertThat(counts.subList(10, SLOW_COUNT).stream().mapToInt(count -> count).sum())
        .as("ranges on servers that can serve a part")
        .isGreaterThan(FLEET_RANGE_COUNT * 5);
    assertThat(cluster.servers.subList(SLOW_COUNT, FLEET_SIZE))
        .as("healthy servers keep their first log")
        .allMatch(server -> server.getLogId() <= FLEET_SIZE);

    cluster.serverMachines.get(100).cutPower();
    int evictionCount = cluster.getCount("evictions");
    cluster.runForSeconds(0.3);
    assertThat(cluster.getCount("evictions")).isEqualTo(evictionCount + 1);
  }

  @Test
  void fleetWithoutSpareCapacityDoesNotCascade() {
    ControlPlane cluster = createFleet();
    IntBinaryOperator delays = createDelaysWithoutSpareCapacity();

    int seconds = 200;
    for (int second = 0; second < seconds; second++) {
      runWithDelays(cluster, 1, delays);
      // Shedding ends once a quarter is delayed.
      assertThat(countDelayedServers(cluster)).isLessThan(FLEET_SIZE / 3);
      assertThat(cluster.servers.stream().map(server -> server.getRanges().size()))
          .as("the load that the budget permits")
          .allMatch(count -> count <= FLEET_RANGE_COUNT * 5 / 4);
    }

    assertThat(countDelayedServers(cluster)).isLessThan(FLEET_SIZE / 10);
    assertThat((double) cluster.getCount("moves") / seconds)
        .as("moves per second")
        .isLessThan(0.003 * FLEET_SIZE * FLEET_RANGE_COUNT);
    assertThat(cluster.getCount("evictions")).isZero();
  }

  @Test
  void fleetWithoutSpareCapacitySettles() {
    ControlPlane cluster = createFleet();
    IntBinaryOperator delays = createDelaysWithoutSpareCapacity();
    runWithDelays(cluster, 110, delays);
    int moveCount = cluster.getCount("moves");

    runWithDelays(cluster, 20, delays);

    assertSoftly(
        softly -> {
          softly
              .assertThat(cluster.getCount("moves") - moveCount)
              .as("later moves")
              .isLessThan(FLEET_SIZE / 10);
          softly
              .assertThat(countDelayedServers(cluster))
              .as("delayed servers")
              .isLessThan(FLEET_SIZE / 10);
          softly.assertThat(cluster.getCount("evictions")).as("evictions").isZero();
        });
  }

  /** Its eviction would discard the recovery, and add it to those of the other busy survivors. */
  @Test
  void slowestSurvivorOfARackIsNotEvictedWhileItsRecoveryAdvances() {
    ControlPlane cluster =
        new ControlPlane(12, 360, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    ModelServer slowest = cluster.servers.get(1);
    List<Long> ownRangeIds = listRangeIds(slowest);
    slowest.opensRanges = false;
    slowest.releasesRanges = false;
    IntStream.of(0, 3, 6, 9).forEach(index -> cluster.serverMachines.get(index).cutPower());
    cluster.runForSeconds(1);
    List<RangeRecord> recoveringRanges =
        slowest.getRanges().stream()
            .filter(range -> !ownRangeIds.contains(range.getRangeId()))
            .toList();
    assertThat(recoveringRanges).hasSize(15);

    for (RangeRecord range : recoveringRanges) {
      runWithDelays(cluster, 1.25, (index, rangeCount) -> index == 1 ? 700 : 300);
      slowest.openRange(range);
    }
    assertThat(cluster.getCount("evictions")).isEqualTo(4);

    runWithDelays(cluster, 15, (index, rangeCount) -> index == 1 ? 200 : 10);
    assertThat(cluster.getCount("evictions")).as("once it has recovered").isEqualTo(5);
  }

  /** The servers are at 65% of their capacity, so the survivors have almost none to spare. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "5, 0.25", "6, 0.25", "7, 1.25", "8, 1.25"})
  void rackLossAfterShortDelaysSpreadsOverTheSurvivors(int seed, double secondsPerServer) {
    ControlPlane cluster =
        new ControlPlane(30, 3000, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    SplittableRandom random = new SplittableRandom(seed);
    int[] slowTickCounts = new int[30];
    IntBinaryOperator delays =
        (index, rangeCount) -> {
          // As measured on 30 virtual machines: 27 delays in 150 s, on a third of the machines.
          if (index < 10 && random.nextDouble() < 27 * TICK_SECONDS / 150 / 10) {
            slowTickCounts[index] = random.nextInt(6, 24);
          }
          double overload = rangeCount * 0.65 / 100 - 1;
          return drawDelayMillis(random)
              + (slowTickCounts[index]-- > 0 ? random.nextInt(130, 300) : 0)
              + (overload > 0 ? (int) (2000 * overload) : 0);
        };
    runWithDelays(cluster, 150, delays);

    for (int index = 2; index < 30; index += 3) {
      cluster.serverMachines.get(index).cutPower();
      runWithDelays(cluster, secondsPerServer, delays);
    }
    runWithDelays(cluster, 2, delays);

    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    int maxCount = 0;
    for (int second = 0; second < 60; second++) {
      List<Integer> counts = cluster.countOpenRanges();
      for (int index = 0; index < 30; index++) {
        maxCount = Math.max(maxCount, index % 3 == 2 ? 0 : counts.get(index));
      }
      runWithDelays(cluster, 1, delays);
    }
    assertThat(maxCount)
        .as("the most ranges of a survivor; the mean is 150")
        .isLessThanOrEqualTo(168);
  }

  /** Many servers are late for some log while a rack's logs are read. */
  @Test
  void rackThatIsEvictedInRoundsSpreadsOverLateSurvivorsToo() {
    ControlPlane cluster =
        new ControlPlane(150, 15_000, UnaryOperator.identity(), index -> "rack-" + index % 3);
    for (int index = 0; index < 100; index += 3) {
      int lateId = cluster.servers.get(index).getServerId();
      cluster.servers.get(1).health.addLateServerIds(lateId);
      cluster.servers.get(4).health.addLateServerIds(lateId);
    }
    cluster.runForSeconds(10);

    for (int index = 2; index < 150; index += 3) {
      cluster.serverMachines.get(index).cutPower();
      cluster.runForSeconds(0.03);
    }
    cluster.runForSeconds(0.7);

    assertThat(cluster.getCount("evictions")).isEqualTo(50);
    assertThat(cluster.countOpenRanges())
        .as("the mean is 150")
        .filteredOn(count -> count > 0)
        .allSatisfy(count -> assertThat(count).isBetween(140, 160));
  }

  /** On machines that are short of CPU, most servers are late for some log at any time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commonLatenessDoesNotConcentrateShedRanges(boolean reportsOwnDisk) {
    ControlPlane cluster = new ControlPlane(20, 2000);
    for (ModelServer late : cluster.servers.subList(2, 20)) {
      (reportsOwnDisk ? List.of(late) : cluster.servers.subList(0, 2))
          .forEach(reporter -> reporter.health.addLateServerIds(late.getServerId()));
    }

    runWithDelays(cluster, 10, (index, rangeCount) -> index == 0 ? 200 : 10);

    assertThat(cluster.countOpenRanges()).allSatisfy(count -> assertThat(count).isLessThan(110));
    assertThat(cluster.countOpenRanges().get(0)).isZero();
  }

  @Test
  void shedLoadReturnsOnceItsReceiversAreSlowerThanItsOwnersWere() {
    ControlPlane cluster = new ControlPlane(30, 3000);
    runWithDelays(cluster, 6, (index, rangeCount) -> index < 5 ? 200 : 10);
    runWithDelays(cluster, 5, (index, rangeCount) -> 10);
    assertThat(cluster.countOpenRanges().subList(0, 5)).containsOnly(0);

    // The load has grown to 90% of the capacity of all 30 servers.
    runWithDelays(cluster, 20, (index, rangeCount) -> rangeCount > 111 ? 500 : 10);

    assertThat(cluster.countOpenRanges()).allSatisfy(count -> assertThat(count).isBetween(90, 111));
    assertThat(cluster.getCount("evictions")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1.75, 100", "3, 70", "4, 25"})
  void shortDelayLeavesAServerPartOfItsRanges(double seconds, int minRangeCount) {
    ControlPlane cluster = new ControlPlane(10, 1000);
    runWithDelays(cluster, seconds, (index, rangeCount) -> index == 0 ? 300 : 10);
    runWithDelays(cluster, 5, (index, rangeCount) -> 10);
    assertThat(cluster.countOpenRanges().get(0)).isGreaterThanOrEqualTo(minRangeCount);
  }

  /** Its delay is normal only while it has no ranges, as on a machine that lacks CPU. */
  @Test
  void serverThatWasEvictedAsSlowRecoversLessOfARackThanOneThatShed() {
    ControlPlane cluster =
        new ControlPlane(30, 3000, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    runWithDelays(cluster, 4, (index, rangeCount) -> index == 0 && rangeCount > 0 ? 1200 : 10);
    assertThat(cluster.getCount("evictions")).isOne();
    IntBinaryOperator delays =
        (index, rangeCount) -> Set.of(0, 1, 3).contains(index) && rangeCount > 0 ? 300 : 10;
    runWithDelays(cluster, 100, delays);

    for (int index = 2; index < 30; index += 3) {
      cluster.serverMachines.get(index).cutPower();
    }
    runWithDelays(cluster, 2, delays);

    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    assertThat(cluster.getCount("evictions")).isEqualTo(11);
    List<Integer> counts = cluster.countOpenRanges();
    assertThat(counts.get(0)).as("the mean is 150").isBetween(1, 100);
    assertThat(counts.get(1)).as("the mean is 150").isGreaterThan(100);
  }

  /**
   * As on virtual machines, each of three servers shows {@code loadPressure} under load, and {@code
   * idlePressure} without. It can serve 70 ranges, and a healthy server 180.
   */
  @ParameterizedTest
  @CsvSource({
    "30, 0.2, 0, 0",
    "30, 0.2, 0.15, 0",
    "30, 0.2, 0.15, 1.25",
    "150, 0.2, 0, 0",
    "150, 0.2, 0.15, 0.25",
    "30, 0.45, 0, 0",
    "30, 0.45, 0.2, 0",
    "30, 0.45, 0.2, 1.25",
    "150, 0.45, 0, 0",
    "150, 0.45, 0.2, 0.25"
  })
  void rackLossDoesNotOverloadServersThatShedForLackOfCpu(
      int serverCount, float loadPressure, float idlePressure, double secondsPerServer) {
    ControlPlane cluster =
        new ControlPlane(
            serverCount, 100 * serverCount, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    List<Integer> starvedIndexes = List.of(0, 1, 3);
    IntBinaryOperator delays = starveServers(cluster, starvedIndexes, loadPressure, idlePressure);

    for (int index = 2; index < serverCount; index += 3) {
      cluster.serverMachines.get(index).cutPower();
      runWithDelays(cluster, secondsPerServer, delays);
    }

    for (int second = 0; second < 40; second++) {
      runWithDelays(cluster, 1, delays);
      assertThat(cluster.servers.stream().map(server -> server.health.getMaxWriteLatencyMillis()))
          .as("delays in second %d, with the ranges %s", second, cluster.countOpenRanges())
          .containsOnly(10);
    }
    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    assertThat(cluster.getCount("evictions")).isEqualTo(serverCount / 3);
  }

  /** Its eviction would add all its ranges to survivors that have no capacity to spare. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void overloadedSurvivorOfARackIsEvictedOnlyIfItCannotShed(
      boolean releasesRanges, int expectedEvictionCount) {
    ControlPlane cluster =
        new ControlPlane(12, 360, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    IntStream.of(0, 3, 6, 9).forEach(index -> cluster.serverMachines.get(index).cutPower());
    runWithDelays(cluster, 20, (index, rangeCount) -> 10);
    cluster.servers.get(1).releasesRanges = releasesRanges;

    runWithDelays(cluster, 4, (index, rangeCount) -> index == 1 && rangeCount > 36 ? 1200 : 10);

    assertThat(cluster.getCount("evictions")).isEqualTo(4 + expectedEvictionCount);
    assertThat(cluster.countOpenRanges().get(1)).isLessThanOrEqualTo(36);
  }

  @Test
  void rackThatFailsOverTwelveSecondsIsEvictedServerByServer() {
    ControlPlane cluster = createFleet();
    int rackSize = FLEET_SIZE / 3;
    for (int count = 1; count <= rackSize; count++) {
      cluster.serverMachines.get(3 * (count - 1)).cutPower();
      cluster.runForSeconds(0.12);
      // The timeout is still about 540 ms.
      assertThat(cluster.getCount("evictions")).isGreaterThanOrEqualTo(count - 5);
    }
    cluster.runForSeconds(0.6);

    assertThat(cluster.getCount("evictions")).isEqualTo(rackSize);
    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    assertThat(cluster.readRanges())
        .filteredOn(range -> range.getEpoch() > 2)
        .as("ranges that went to a server of the failing rack")
        .hasSizeLessThanOrEqualTo(FLEET_RANGE_COUNT);
  }

  /** A fifth of the servers is overloaded, and their ranges would overload the next ones. */
  private static IntBinaryOperator createDelaysWithoutSpareCapacity() {
    SplittableRandom random = new SplittableRandom(1);
    double[] servedShares = random.doubles(FLEET_SIZE, 0.95, 1.2).toArray();
    return (index, rangeCount) -> {
      double overload = rangeCount / (servedShares[index] * FLEET_RANGE_COUNT) - 1;
      return drawDelayMillis(random) + (overload > 0 ? (int) (150 + 1000 * overload) : 0);
    };
  }

  private static ControlPlane createFleet() {
    ControlPlane cluster =
        new ControlPlane(
            FLEET_SIZE,
            FLEET_SIZE * FLEET_RANGE_COUNT,
            UnaryOperator.identity(),
            index -> "rack-" + index % 3);
    for (ModelServer server : cluster.servers) {
      server.loadModel = range -> RangeLoad.newBuilder().setRowsPerSecond(5 * ROWS_PER_RANGE);
    }
    cluster.runForSeconds(10);
    return cluster;
  }

  /** Returns the longest delay of one tick on a healthy machine. One in 100 exceeds 100 ms. */
  private static int drawDelayMillis(SplittableRandom random) {
    return (int) Math.min(500, 10 / Math.sqrt(1 - random.nextDouble()));
  }

  /** Returns the share of the ranges whose server reports over 150 ms and is one of the slow. */
  private static double computeDelayedShare(ControlPlane cluster) {
    return cluster.servers.subList(0, SLOW_COUNT).stream()
            .filter(server -> server.health.getMaxWriteLatencyMillis() > 150)
            .mapToDouble(server -> server.getRanges().size())
            .sum()
        / (FLEET_SIZE * FLEET_RANGE_COUNT);
  }

  private static long countDelayedServers(ControlPlane cluster) {
    return cluster.servers.stream()
        .filter(server -> server.health.getMaxWriteLatencyMillis() > 150)
        .count();
  }

  private static List<Long> listRangeIds(ModelServer server) {
    return server.getRanges().stream().map(RangeRecord::getRangeId).toList();
  }

  /** {@code delays} maps a server's index and range count to its delay in milliseconds. */
  private static void runWithDelays(
      ControlPlane cluster, double seconds, IntBinaryOperator delays) {
    for (double elapsed = 0; elapsed < seconds; elapsed += TICK_SECONDS) {
      IntStream.range(0, cluster.servers.size())
          .forEach(
              index -> {
                ModelServer server = cluster.servers.get(index);
                int rangeCount = server.getRanges().size();
                server
                    .health
                    .setMaxWriteLatencyMillis(delays.applyAsInt(index, rangeCount))
                    .setRowsPerSecond(rangeCount * ROWS_PER_RANGE);
              });
      cluster.runForSeconds(TICK_SECONDS);
    }
  }

  /** Overloads the servers for 6 s, runs for 20 s more, and returns the model of delays. */
  private static IntBinaryOperator starveServers(
      ControlPlane cluster, List<Integer> starvedIndexes, float loadPressure, float idlePressure) {
    IntBinaryOperator delays =
        (index, rangeCount) -> {
          boolean isStarved = starvedIndexes.contains(index);
          float pressure = isStarved ? (rangeCount > 0 ? loadPressure : idlePressure) : 0;
          cluster.servers.get(index).health.getDelaysBuilder().setCpuPressure(pressure);
          return rangeCount > (isStarved ? 70 : 180) ? 500 : 10;
        };
    runWithDelays(
        cluster,
        6,
        (index, rangeCount) ->
            delays.applyAsInt(index, starvedIndexes.contains(index) ? 100 : rangeCount));
    runWithDelays(cluster, 10, delays);
    assertThat(starvedIndexes.stream().map(cluster.countOpenRanges()::get)).containsOnly(0);
    runWithDelays(cluster, 10, delays);
    return delays;
  }
}
