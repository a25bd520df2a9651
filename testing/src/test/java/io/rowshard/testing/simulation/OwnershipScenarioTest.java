package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientMetrics;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Ranges that change their owner, and the locations and files that follow them. */
@ForEachSeed
class OwnershipScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  OwnershipScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  void replaySkipsEarlierEpochOfSameLog() {
    Node first = scenario.getOwner();
    // A second range stays, and keeps the log's early records from being released.
    simulation.await(scenario.startSplit());
    scenario.save(new Put(TABLE, toBytes("a")).add("value", toBytes("unflushed")));
    scenario.save(createPut("stale"));
    simulation.await(scenario.startMove(scenario.findOtherServer()));
    scenario.save(createPut("current"));
    simulation.await(scenario.startMove(first));
    scenario.save(createAppend("a"));

    scenario.crashOwner();

    assertThat(scenario.readText("value")).isEqualTo("current");
    assertThat(scenario.readText("list")).isEqualTo("a");
  }

  @Test
  void recoveredRowsAreInRunWhenRangeOpensWithoutACopy() {
    scenario.saveLongTail();
    List<RangeRecord> opens = new ArrayList<>();
    scenario
        .cluster
        .getMetadata()
        .setTransitionListener(
            range -> {
              if (range.getDataEpoch() == range.getEpoch()) {
                opens.add(range);
              }
            });
    assertThat(Manifests.listRuns(scenario.getRange().getManifest())).isEmpty();

    scenario.crashOwner();

    assertThat(opens).hasSize(1);
    assertThat(Manifests.listRuns(opens.get(0).getManifest())).hasSize(1);
    assertThat(opens.get(0).getDataLogId()).isEqualTo(opens.get(0).getOwnerLogId());
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void locationCacheConvergesDespiteLateRepliesOfFormerOwners() {
    Node first = scenario.getOwner();
    Node second = scenario.findOtherServer();
    scenario.network.setLinkDelay(
        first.getMachine(), scenario.clientMachine, Duration.ofMillis(900));
    scenario.network.setLinkDelay(
        second.getMachine(), scenario.clientMachine, Duration.ofMillis(400));
    List<CompletableFuture<WriteResult>> increments = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      increments.add(scenario.client.write(createIncrement(1)));
      simulation.await(
          i == 5
              ? scenario.startSplit()
              : scenario.startMove(scenario.getOwner() == first ? second : first));
      simulation.runFor(Duration.ofMillis(300));
    }
    simulation.await(scenario.client.flush());
    scenario.network.heal();
    scenario.save(createPut("locates the last owner"));
    simulation.runFor(Duration.ofSeconds(5));

    ClientMetrics metrics = scenario.client.getMetrics();
    long requestCount = metrics.getWriteRequestCount() + metrics.getLocationRequestCount();
    assertThat(scenario.save(createIncrement(1)).getLong("count")).isEqualTo(11);
    assertThat(metrics.getWriteRequestCount() + metrics.getLocationRequestCount())
        .isEqualTo(requestCount + 1);
    assertThat(increments.stream().map(increment -> increment.join().getLong("count")).toList())
        .isSorted();
  }

  @Test
  void unansweredLookupsStayFewAndCachedRangesContinue() {
    Put lowerPut = cacheRangesOfTwoServers();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == scenario.clientMachine
                    && Scenario.getMethodId(content) == Methods.GET_MAP.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    long lookupCount = scenario.client.getMetrics().getLocationRequestCount();
    scenario.getOwner().kill();

    // A lost lookup stalls its connection, which the lower range may share. So the loop is bounded
    // in time, and no increment reaches its deadline.
    long endNanos = simulation.getNowNanos() + Duration.ofSeconds(15).toNanos();
    List<CompletableFuture<WriteResult>> upperWrites = new ArrayList<>();
    while (simulation.getNowNanos() < endNanos) {
      upperWrites.add(scenario.client.write(createIncrement(1)));
      scenario.save(lowerPut);
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(upperWrites).noneMatch(CompletableFuture::isDone);
    assertThat(scenario.client.getMetrics().getLocationRequestCount() - lookupCount)
        .isBetween(1L, 15L);
    scenario.network.setFrameFilter(null);
    assertIncrementsApplyInOrder(upperWrites);
  }

  /** Only the client cannot reach the owner. The map stays, so the servers hold each lookup. */
  @Test
  void heldLookupsStayFewAndDelayNoCachedRange() {
    Put lowerPut = cacheRangesOfTwoServers();
    SimulatedMachine upperOwner = scenario.getOwner().getMachine();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == scenario.clientMachine && target == upperOwner
                ? Verdict.RESET
                : Verdict.DELIVER);
    long lookupCount = scenario.client.getMetrics().getLocationRequestCount();

    List<CompletableFuture<WriteResult>> upperWrites = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      upperWrites.add(scenario.client.write(createIncrement(1)));
      CompletableFuture<WriteResult> lowerWrite = scenario.client.write(lowerPut);
      simulation.runFor(Duration.ofMillis(100));
      assertThat(lowerWrite).as("the put of round %d", round).isCompleted();
    }

    assertThat(upperWrites).noneMatch(CompletableFuture::isDone);
    assertThat(scenario.client.getMetrics().getLocationRequestCount() - lookupCount)
        .isBetween(1L, 15L);
    scenario.network.setFrameFilter(null);
    assertIncrementsApplyInOrder(upperWrites);
  }

  /** Splits the table, moves its upper range, and returns a put for the lower one. */
  private Put cacheRangesOfTwoServers() {
    simulation.await(scenario.startSplit());
    simulation.await(scenario.startMove(scenario.findOtherServer()));
    Put lowerPut = new Put(TABLE, toBytes("a")).add("value", toBytes("lower"));
    scenario.save(lowerPut);
    scenario.save(createPut("upper"));
    return lowerPut;
  }

  private void assertIncrementsApplyInOrder(List<CompletableFuture<WriteResult>> increments) {
    for (int index = 0; index < increments.size(); index++) {
      assertThat(simulation.await(increments.get(index)).getLong("count")).isEqualTo(index + 1);
    }
  }

  @Test
  void garbageCollectionDeletesNothingWhileMetadataFails() {
    scenario.flushTable();
    long deletionCount = scenario.getCount("server.file.deletions");
    scenario.cluster.getStore().setFailureProbability(1);
    scenario.cluster.getStore().expireTerm();
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == Methods.FIND_GARBAGE.id()
                ? Verdict.RESET
                : Verdict.DELIVER);

    simulation.runFor(Duration.ofMinutes(3));

    assertThat(scenario.getCount("server.file.deletions")).isEqualTo(deletionCount);
    scenario.cluster.getStore().setFailureProbability(0);
    scenario.crashOwner();
    assertThat(scenario.readText("value")).isEqualTo("first");
  }
}
