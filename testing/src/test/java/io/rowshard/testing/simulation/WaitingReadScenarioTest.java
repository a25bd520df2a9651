package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Methods;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read of a range that is not open is sent once to each owner. Durations are virtual. */
@ForEachSeed
final class WaitingReadScenarioTest {
  private static final int READ_COUNT = 40;

  private final Scenario scenario;
  private final Simulation simulation;

  WaitingReadScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(6, ""));
    simulation = scenario.simulation;
  }

  @Test
  void readsAreNotRepeatedDuringAReplayAndAreAnsweredWhenItEnds() {
    stallRecovery();
    ClientCore client = scenario.addClient("reader", Scenario.DELIVERY_TIMEOUT);
    CompletableFuture<Void> reads = startReads(client, READ_COUNT);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(reads).isNotDone();

    releaseFrames();
    simulation.runUntil(() -> scenario.cluster.getMetadata().isOpen(scenario.getRange()));

    simulation.await(reads, Duration.ofMillis(100));
    assertThat(client.getMetrics().getReadRequestCount()).isEqualTo(READ_COUNT);
    assertThat(client.getMetrics().getLocationRequestCount() - 1)
        .as("map requests apart from the new client's request for the server list")
        .isLessThanOrEqualTo(3);
  }

  /** One request is lost with its connection, one has the old epoch, and one the new epoch. */
  @Test
  void restartOfTheClusterCostsAtMostThreeRequestsPerRead() {
    scenario.saveLongTail();
    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getMachine().cutPower());
    CompletableFuture<Void> reads = startReads(scenario.client, READ_COUNT);
    simulation.runFor(Duration.ofSeconds(5));
    holdFrames(SegmentMethods.WRITE_RUN.id());
    nodes.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
    releaseFrames();

    simulation.await(reads);
    assertThat(scenario.client.getMetrics().getReadRequestCount())
        .isLessThanOrEqualTo(3 * READ_COUNT);
  }

  @Test
  void readsWithAnObsoleteRouteWaitForTheMap() {
    simulation.await(scenario.startMove(scenario.findOtherServer()));
    simulation.runFor(Duration.ofSeconds(1));
    holdFrames(Methods.GET_MAP.id());
    CompletableFuture<Void> reads = startReads(scenario.client, READ_COUNT);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(scenario.client.getMetrics().getReadRequestCount()).isEqualTo(READ_COUNT);

    releaseFrames();

    simulation.await(reads);
    assertThat(scenario.client.getMetrics().getReadRequestCount()).isEqualTo(2 * READ_COUNT);
  }

  @Test
  void waitingReadsDoNotDelayOtherRangesOfTheirServer() {
    stallRecovery();
    List<byte[]> keys = IntStream.range(1, 30).mapToObj(i -> new byte[] {(byte) i}).toList();
    simulation.await(scenario.getAdmin().createTable("other", keys));
    CompletableFuture<Void> reads = startReads(scenario.observer, 500);
    simulation.runFor(Duration.ofSeconds(1));

    for (byte[] key : keys) {
      simulation.await(scenario.observer.get("other", key), Duration.ofMillis(100));
    }
    assertThat(reads).isNotDone();
  }

  /** A server of 8 MiB holds about 300 reads. */
  @Test
  void readsBeyondTheMemoryLimitAreRefusedAndLeaveMemoryForWrites() {
    stallRecovery();
    List<CompletableFuture<Void>> reads =
        IntStream.range(0, 10)
            .mapToObj(
                i -> startReads(scenario.addClient("reader-" + i, Scenario.DELIVERY_TIMEOUT), 64))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(scenario.getCount("server.read.refusals")).isPositive();
    scenario.save(Scenario.createPut("pending"));
    releaseFrames();
    reads.forEach(simulation::await);
  }

  @Test
  void timeoutNamesTheRangeAndItsState() {
    stallRecovery();
    ClientCore client = scenario.addClient("reader", Duration.ofSeconds(3));

    assertThatThrownBy(() -> simulation.await(client.get(TABLE, KEY)))
        .hasMessageContaining("delivery_timeout_ms=3000")
        .hasMessageContaining("(epoch %d) is opening", scenario.getRange().getEpoch());
    assertThat(client.getMetrics().getReadRequestCount()).isLessThanOrEqualTo(4);
  }

  /** Fails the range over to a server that cannot flush its replay. */
  private void stallRecovery() {
    scenario.saveLongTail();
    holdFrames(SegmentMethods.WRITE_RUN.id());
    Node owner = scenario.getOwner();
    owner.kill();
    simulation.runUntil(() -> scenario.getOwner() != owner);
    simulation.runFor(Duration.ofMillis(500));
  }

  private void holdFrames(int methodId) {
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == methodId ? Verdict.HOLD : Verdict.DELIVER);
  }

  private void releaseFrames() {
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
  }

  /** Starts gets and scans in equal numbers. */
  private static CompletableFuture<Void> startReads(ClientCore client, int readCount) {
    return CompletableFuture.allOf(
        IntStream.range(0, readCount)
            .mapToObj(
                i ->
                    i % 2 == 0
                        ? client.get(TABLE, KEY)
                        : client.scanPage(TABLE, KEY, new byte[0], 1))
            .toArray(CompletableFuture<?>[]::new));
  }
}
