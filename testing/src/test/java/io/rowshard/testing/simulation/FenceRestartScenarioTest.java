package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A declaration restarts a fence, and the outdated fence ends after the restarted one. Only the
 * declared holders have the last append, so the two can find different ends of the log. Stopped
 * processes refuse connections, so only the outdated fence waits for them. Durations are virtual.
 */
@Execution(ExecutionMode.CONCURRENT)
@ParameterizedClass(name = "seed={0} version={1}")
@MethodSource("listClusters")
class FenceRestartScenarioTest {
  /** Exceeds the timeout of a fence. */
  private static final Duration FENCE_WAIT = Duration.ofSeconds(10);

  private final Scenario scenario;
  private final Simulation simulation;
  private final Node firstOwner;
  private final Node stoppedFollower;
  private final Node rolledBackFollower;
  private final AsyncAdmin admin;

  /** In version 1 the held flush keeps the range from opening, and later it keeps its chain. */
  static Stream<Arguments> listClusters() {
    return Scenario.getSeeds()
        .boxed()
        .flatMap(seed -> Stream.of(ClusterVersion.values()).map(each -> Arguments.of(seed, each)));
  }

  FenceRestartScenarioTest(long seed, ClusterVersion version) {
    scenario =
        new Scenario(
            seed, Collections.nCopies(3, ""), server -> {}, /* isBalancing= */ false, version);
    simulation = scenario.simulation;
    firstOwner = scenario.getOwner();
    List<Node> followers =
        scenario.cluster.getServers().stream().filter(server -> server != firstOwner).toList();
    stoppedFollower = followers.get(0);
    rolledBackFollower = followers.get(1);
    admin =
        SimulatedCluster.createClient(
                simulation.addMachine("operator").startProcess(),
                List.of(rolledBackFollower),
                ClientConfig.builder(),
                ClientTuning.defaults())
            .getAdmin();
  }

  @BeforeEach
  void restartFence() {
    scenario.save(Scenario.createAppend("a"));
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedDisk disk = rolledBackFollower.getMachine().getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.createSnapshot();
    scenario.save(Scenario.createAppend("b"));

    firstOwner.kill();
    stoppedFollower.kill();
    rolledBackFollower.getMachine().cutPower();
    disk.restore(oldDisk);
    rolledBackFollower.start();
    scenario.cluster.addServer("");
    scenario.cluster.addServer("");
    simulation.runFor(Duration.ofSeconds(30));

    // The held flush keeps the closed log's replicas from being deleted.
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == SegmentMethods.WRITE_RUN.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);
    declareLost(firstOwner);
    simulation.runFor(Duration.ofSeconds(1));
    declareLost(stoppedFollower);
    CompletableFuture<WriteResult> put =
        scenario
            .addClient("writer", Scenario.DELIVERY_TIMEOUT)
            .write(Scenario.createPut("pending"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(put).as("the put before the timeout of the outdated fence").isCompleted();
  }

  @Test
  void failureOfTheOutdatedFenceLeavesTheRangeOpen() {
    releaseFlush();

    checkRowBeforeAndAfterCrash();
  }

  @Test
  void longerResultOfTheOutdatedFenceIsIgnored() {
    completeOutdatedFence();
    releaseFlush();

    checkRowBeforeAndAfterCrash();
  }

  @Test
  void successorUsesTheResultOfTheRestartedFence() {
    completeOutdatedFence();
    crashOwnerProcess();
    releaseFlush();

    checkRowBeforeAndAfterCrash();
  }

  private void completeOutdatedFence() {
    stoppedFollower.start();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(LogChain.listEarlierLogIds(scenario.getRange())).as("the closed logs").isNotEmpty();
    assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange()))
        .as("whether the range is open")
        .isEqualTo(scenario.cluster.isEnabled(Feature.OPEN_BEFORE_FLUSH));
  }

  private void releaseFlush() {
    scenario.network.setFrameFilter(null);
    scenario
        .cluster
        .getServers()
        .forEach(server -> scenario.network.releaseHeldFrames(server.getMachine()));
  }

  private void checkRowBeforeAndAfterCrash() {
    checkRow();
    int epoch = scenario.getRange().getEpoch();
    simulation.runFor(FENCE_WAIT);
    checkRow();
    assertThat(scenario.getRange().getEpoch()).as("the range's epoch").isEqualTo(epoch);

    crashOwnerProcess();
    checkRow();
    simulation.await(admin.waitUntilReplicated());
  }

  private void checkRow() {
    assertThat(scenario.readText("list")).isEqualTo("a");
    assertThat(scenario.readText("value")).isEqualTo("pending");
  }

  private void crashOwnerProcess() {
    Node owner = scenario.getOwner();
    owner.kill();
    owner.start();
  }

  private void declareLost(Node holder) {
    simulation.await(admin.declareReplicasLost(SimulatedCluster.getClientAddress(holder)));
  }
}
