package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.Lists;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A range whose runs are lost or unreachable must not affect others. Durations are virtual. */
@ForEachSeed
final class RangeIsolationScenarioTest {
  private static final String OTHER_TABLE = "other";

  private final long seed;

  RangeIsolationScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void putToARangeWithALostRunFailsOverNoOtherRange() {
    Scenario scenario = new Scenario(seed);
    Simulation simulation = scenario.simulation;
    OpenBugSteps steps = new OpenBugSteps(scenario);
    scenario.flushTable();
    scenario.save(createAppend("unflushed"));
    steps.deleteReplicas(listRunFileIds(scenario.getRange()));
    // The put must arrive before the next owner finds that the run is lost.
    holdFrames(scenario, SegmentMethods.READ_RUN.id());
    Node owner = steps.killOwner();
    scenario.save(createPut("pending"));
    releaseFrames(scenario);
    simulation.await(scenario.getAdmin().createTable(OTHER_TABLE, List.of()));
    simulation.await(
        scenario.getAdmin().moveRange(OTHER_TABLE, KEY, SimulatedCluster.getClientAddress(owner)));
    assertThat(scenario.getCount("server.log.closures")).isZero();

    // These rows exceed the log limit of 910 KiB three times.
    for (List<byte[]> keys : Lists.partition(createKeys(350), 5)) {
      steps.saveRandomRows(OTHER_TABLE, keys, 8 << 10);
      simulation.runFor(Duration.ofMillis(100));
    }

    assertSoftly(
        softly ->
            softly.assertThat(scenario.getCount("server.log.closures")).as("closed logs").isZero());
  }

  @Test
  void incrementsOfRangesWithUnreachableRunsDoNotDelayOthers() {
    // Each row has its own block, so its first increment needs a read.
    StorageConfig storage = StorageConfig.builder(128 << 20).blockBytes(256).build();
    Scenario scenario =
        new Scenario(
            seed,
            Collections.nCopies(3, ""),
            server -> server.memoryBytes(1536 << 20).storage(storage));
    Simulation simulation = scenario.simulation;
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = createKeys(1_600);
    List<byte[]> startKeys = Lists.partition(keys, 40).stream().map(part -> part.get(0)).toList();
    steps.createTable(OTHER_TABLE, startKeys);
    steps.saveRandomRows(OTHER_TABLE, keys, 256);
    simulation.await(scenario.getAdmin().flushTable(OTHER_TABLE));
    simulation.await(scenario.getAdmin().dropTable(TABLE));
    List<Node> holders = scenario.cluster.getServers();
    for (int index = 0; index < 4; index++) {
      scenario.cluster.addServer("");
    }
    simulation.runUntil(
        () -> scenario.cluster.getServers().stream().allMatch(scenario.cluster::isReady));
    for (Node holder : holders) {
      simulation.await(scenario.getAdmin().drainServer(SimulatedCluster.getClientAddress(holder)));
    }
    simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    // The new owners cache the indexes.
    steps.saveRows(startKeys, key -> new Increment(OTHER_TABLE, key).add("count", 1));
    holders.forEach(holder -> holder.getMachine().findProcess().pause());
    simulation.runFor(Duration.ofSeconds(10));
    List<byte[]> healthyKeys = keys.subList(0, 5);
    steps.saveRows(
        healthyKeys,
        key ->
            new Put(TABLE, key)
                .add("count", new byte[8])
                .add("value", steps.createRandomBytes(256)));
    scenario.flushTable();

    List<CompletableFuture<WriteResult>> blockedIncrements =
        startWrites(scenario.client, keys, key -> new Increment(OTHER_TABLE, key).add("count", 1));
    simulation.runFor(Duration.ofMillis(500));
    assertThat(blockedIncrements).anyMatch(write -> !write.isDone());
    List<Duration> latencies =
        healthyKeys.stream()
            .map(key -> steps.measureLatency(new Increment(TABLE, key).add("count", 1)))
            .toList();

    assertSoftly(
        softly -> softly.assertThat(Collections.max(latencies)).isLessThan(Duration.ofSeconds(1)));
  }

  @Test
  void runThatIsLostDuringARestartDoesNotMakeTheNeighborUnreadable() {
    // A server looks for merges every 5 s, and these delays cover that period.
    for (int delayMillis = 0; delayMillis < 5_000; delayMillis += 500) {
      verifyNeighborOfLostRun(Duration.ofMillis(delayMillis));
    }
  }

  private void verifyNeighborOfLostRun(Duration openDelay) {
    Scenario scenario =
        new Scenario(
            seed,
            Collections.nCopies(3, ""),
            server -> server.splitRowsPerSecond(8).mergeIdleMillis(10_000));
    Simulation simulation = scenario.simulation;
    OpenBugSteps steps = new OpenBugSteps(scenario);
    SimulatedCluster cluster = scenario.cluster;
    Put lowerPut = new Put(TABLE, toBytes("lower")).add("value", toBytes("lower"));
    scenario.splitByLoad(lowerPut);
    simulation.await(scenario.getAdmin().startPurge(TABLE)); // No inherited run remains.
    simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
    Set<Long> lostFileIds =
        listRunFileIds(
            cluster.getMetadata().getRanges().stream()
                .filter(range -> range.getStartKey().isEmpty())
                .findAny()
                .orElseThrow());
    scenario.save(lowerPut); // The session checkpoint is in a later run.
    simulation.await(scenario.client.close(Scenario.DELIVERY_TIMEOUT)); // No session remains.
    simulation.runFor(Duration.ofSeconds(1));
    scenario.flushTable();
    cluster.getNodes().forEach(Node::kill);
    simulation.runFor(Duration.ofMinutes(1)); // Both ranges become idle.
    assertThat(cluster.getMetadata().getRanges())
        .hasSize(2)
        .anyMatch(range -> listRunFileIds(range).containsAll(lostFileIds));
    assertThat(listRunFileIds(scenario.getRange())).doesNotContainAnyElementsOf(lostFileIds);

    steps.deleteReplicas(lostFileIds);
    holdFrames(scenario, SegmentMethods.FENCE.id());
    cluster.getNodes().forEach(Node::start);
    simulation.runUntil(() -> cluster.getServers().stream().allMatch(cluster::isReady));
    simulation.runFor(openDelay);
    releaseFrames(scenario);
    simulation.runFor(Duration.ofSeconds(30));
    steps.stopServers(cluster.getServers()); // No cache serves the read.
    cluster.getServers().forEach(Node::start);

    steps.assertAllSucceed(List.of(scenario.observer.get(TABLE, KEY)));
    assertThat(scenario.readText("value")).isEqualTo("upper");
  }

  private static void holdFrames(Scenario scenario, int methodId) {
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == methodId ? Verdict.HOLD : Verdict.DELIVER);
  }

  private static void releaseFrames(Scenario scenario) {
    scenario.network.setFrameFilter(null);
    scenario.simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
  }
}
