package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Servers that are healthy, but cannot recover a range. Durations are virtual. */
@ForEachSeed
class OpenFailureScenarioTest {
  private final Scenario scenario;

  OpenFailureScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(6, ""));
  }

  @Test
  void rangeMovesOffAnOwnerThatCannotOpenIt() {
    scenario.save(createAppend("a"));
    failFences(machine -> true);
    Node failingOwner = killOwner();
    failFences(machine -> machine == failingOwner.getMachine());
    CompletableFuture<WriteResult> write = scenario.client.write(createAppend("b"));

    // Each attempt fails after 5 s, and the second one exceeds the open timeout.
    scenario.simulation.runFor(Duration.ofSeconds(12));

    assertThat(write).isCompleted();
    assertThat(scenario.getOwner()).isNotSameAs(failingOwner);
    assertThat(scenario.readText("list")).isEqualTo("ab");
    assertThat(scenario.getCount("coordinator.moves.unopened")).isEqualTo(1);
    assertThat(scenario.getCount("coordinator.evictions")).isEqualTo(1);
  }

  @Test
  void rangeThatNoServerCanOpenMovesRarelyAndOpensWhenTheCauseEnds() {
    scenario.save(createAppend("a"));
    failFences(machine -> true);
    killOwner();

    // The owners have 4, 8, 16, 32, 64 and 128 s, each rounded up to whole attempts.
    scenario.simulation.runFor(Duration.ofSeconds(250));
    assertThat(scenario.getCount("coordinator.moves.unopened")).isEqualTo(5);

    failFences(machine -> false);
    scenario.simulation.runFor(Duration.ofSeconds(4));
    assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange())).isTrue();
    assertThat(scenario.readText("list")).isEqualTo("a");
  }

  @Test
  void rowsOfRecoveringRangesAreRefusedAtMostOnce() {
    List<byte[]> keys =
        IntStream.range(1000, 2200).mapToObj(index -> Scenario.toBytes("key" + index)).toList();
    scenario.simulation.await(scenario.getAdmin().createTable("wide", keys));
    scenario.save(new Put("wide", keys.get(0)).add("value", new byte[0]));
    failFences(machine -> true);
    killOwner();
    long initialCount = scenario.getCount("server.write.refusals");

    List<CompletableFuture<WriteResult>> writes =
        keys.stream()
            .map(key -> scenario.client.write(new Put("wide", key).add("value", new byte[0])))
            .toList();
    scenario.simulation.runFor(Duration.ofSeconds(3));

    // Each of the 5 new owners has 40 ranges, with one row each.
    assertThat(scenario.getCount("server.write.refusals") - initialCount).isLessThanOrEqualTo(200);
    assertThat(writes).filteredOn(write -> !write.isDone()).hasSize(200);
    failFences(machine -> false);
    writes.forEach(scenario.simulation::await);
  }

  /** Returns the next owner. */
  private Node killOwner() {
    Node owner = scenario.getOwner();
    owner.kill();
    scenario.simulation.runUntil(() -> scenario.getOwner() != owner);
    return scenario.getOwner();
  }

  /** Resets the connections on which the selected machines fence or read a log. */
  private void failFences(Predicate<SimulatedMachine> selector) {
    List<Integer> methodIds = List.of(SegmentMethods.FENCE.id(), SegmentMethods.READ_SEGMENT.id());
    scenario.network.setFrameFilter(
        (source, target, content) ->
            selector.test(source) && methodIds.contains(Scenario.getMethodId(content))
                ? Verdict.RESET
                : Verdict.DELIVER);
  }
}
