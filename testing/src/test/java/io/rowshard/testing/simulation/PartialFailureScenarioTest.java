package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.protocol.Methods;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Ranges and table commands keep working while a node has lost only a part of its functions. */
@ForEachSeed
final class PartialFailureScenarioTest {
  private final Scenario scenario;

  PartialFailureScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server ->
                server
                    .splitRowsPerSecond(8)
                    .segment(SegmentConfig.builder().segmentBytes(4 << 20).build()));
  }

  @Test
  void dueSplitWaitsForACoordinator() {
    Put lowerPut = new Put(TABLE, toBytes("a")).add("value", new byte[1]);
    scenario.cluster.getCoordinators().forEach(Node::kill);

    for (int index = 0; index < 150; index++) {
      scenario.save(lowerPut);
      scenario.save(Scenario.createPut("upper"));
      scenario.save(Scenario.createPut("upper"));
      scenario.simulation.runFor(Duration.ofMillis(200));
    }

    assertThat(scenario.readText("value")).isEqualTo("upper");
    scenario.cluster.getCoordinators().forEach(Node::start);
    scenario.splitByLoad(lowerPut);
  }

  @Test
  void serverThatSendsOnlyHeartbeatsIsEvictedForATableChange() {
    Node owner = scenario.getOwner();
    Set<Integer> methodIds = Set.of(Methods.WATCH.id(), Methods.REGISTER.id());
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == owner.getMachine() && methodIds.contains(Scenario.getMethodId(frame))
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);

    scenario.simulation.await(
        scenario
            .getAdmin()
            .alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(Duration.ofDays(1))));

    assertThat(scenario.getOwner()).isNotEqualTo(owner);
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void drainedServerWithAFailedDiskIsEvictedForATableChange() {
    Node server = scenario.findOtherServer();
    scenario.simulation.await(
        scenario.getAdmin().drainServer(SimulatedCluster.getClientAddress(server)));
    server.getMachine().getDisk().setErrorProbability(1);

    scenario.simulation.await(scenario.getAdmin().createTable("other", List.of()));

    scenario.simulation.runFor(Duration.ofSeconds(1)); // Its next heartbeat reports the eviction.
    assertThat(scenario.cluster.isReady(server)).isFalse();
  }
}
