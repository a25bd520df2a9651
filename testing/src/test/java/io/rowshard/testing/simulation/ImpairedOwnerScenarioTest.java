package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * An owner that sends heartbeats and commits its log, but cannot serve a range that others could.
 */
@ForEachSeed
final class ImpairedOwnerScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  ImpairedOwnerScenarioTest(long seed) {
    scenario =
        new Scenario(seed, Collections.nCopies(7, ""), server -> {}, /* isBalancing= */ true);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void rangeWithFailingReadsCountsAsUnavailableUntilItHasMoved() {
    cutOwnerOffFromHolders();
    Node owner = scenario.getOwner();
    CompletableFuture<?> read = scenario.client.get(TABLE, createKey(0));

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.getOwner()).isSameAs(owner);
    for (int count = countUnavailableRanges();
        owner.equals(scenario.getOwner());
        count = countUnavailableRanges()) {
      assertThat(count).as("the unavailable ranges before the move").isOne();
      assertThat(read).isNotDone();
      simulation.runFor(Duration.ofMillis(100));
    }

    steps.assertAllSucceed(List.of(read));
    assertThat(countUnavailableRanges()).isZero();
  }

  private int countUnavailableRanges() {
    return simulation.await(scenario.getAdmin().getClusterStatus()).getUnavailableRangeCount();
  }

  private void cutOwnerOffFromHolders() {
    steps.saveRandomRows(TABLE, createKeys(100), 1_000);
    scenario.flushTable();
    List<Node> holders =
        scenario.cluster.getMetadata().listRunReplicas().stream()
            .map(replica -> scenario.cluster.findNode(replica.host()))
            .toList();
    assertThat(holders).hasSize(3);
    Node owner =
        scenario.cluster.getServers().stream()
            .filter(server -> !holders.contains(server))
            .findFirst()
            .orElseThrow();
    simulation.await(scenario.startMove(owner));

    for (Node holder : holders) {
      scenario.network.block(owner.getMachine(), holder.getMachine());
    }
  }

  @Test
  void rangeIsReadableIfOnlyItsOwnerCannotReachItsRun() {
    cutOwnerOffFromHolders();
    // The owner has 60 s of failing reads in which to release the range.
    for (int second = 0; second < 60; second++) {
      CompletableFuture<?> unused = scenario.client.get(TABLE, createKey(second));
      simulation.runFor(Duration.ofSeconds(1));
    }

    steps.assertAllSucceed(List.of(scenario.observer.get(TABLE, createKey(0))));
  }

  @Test
  void rangeOpensIfOnlyItsOwnerCannotFinishTheRecoveryFlush() {
    discardRunWrites(machine -> true);
    Node owner = steps.killOwner();
    discardRunWrites(machine -> machine == owner.getMachine());
    simulation.runFor(Duration.ofMinutes(2));

    steps.assertAllSucceed(List.of(scenario.observer.get(TABLE, KEY)));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void ownerThatCannotFlushPassesItsPendingRecordsOn() {
    discardRunWrites(machine -> true);
    Node owner = steps.killOwner();
    discardRunWrites(machine -> machine == owner.getMachine());
    scenario.save(Scenario.createPut("pending"));
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(scenario.readText("value")).isEqualTo("pending");
  }

  @Test
  void evictedServerWithoutACoordinatorEndsItsClientsMapPolls() {
    Node owner = scenario.getOwner();
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      scenario.network.block(owner.getMachine(), coordinator.getMachine());
    }
    CompletableFuture<?> earlierPoll = startMapPoll(owner);
    scenario.awaitOwnerOtherThan(owner);
    simulation.runUntil(() -> scenario.getCount("server.log.closures") > 0);
    CompletableFuture<?> laterPoll = startMapPoll(owner);

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(earlierPoll).isCompleted();
    assertThat(laterPoll).isCompleted();
  }

  private CompletableFuture<?> startMapPoll(Node server) {
    GetMapRequest request =
        GetMapRequest.newBuilder().setVersion(Long.MAX_VALUE).setWaitMillis(40_000).build();
    return scenario
        .openChannel(server)
        .call(Methods.GET_MAP, request, Duration.ofMinutes(1).toNanos());
  }

  private void discardRunWrites(Predicate<SimulatedMachine> sourceSelector) {
    scenario.network.setFrameFilter(
        (source, target, content) ->
            sourceSelector.test(source)
                    && Scenario.getMethodId(content) == SegmentMethods.WRITE_RUN.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
  }
}
