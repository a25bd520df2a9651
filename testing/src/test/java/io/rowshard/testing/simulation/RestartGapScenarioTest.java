package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Outages under load, beside a table whose time to live accepts a gap of only 15 s. */
@ForEachSeed
final class RestartGapScenarioTest {
  private static final String TELEMETRY = "telemetry";
  private static final Duration TIME_TO_LIVE = Duration.ofMinutes(4);
  private static final int OUTAGE_SECONDS = 20;

  private final Scenario scenario;
  private final Simulation simulation;
  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
  private int roundCount;

  RestartGapScenarioTest(long seed) {
    scenario = new Scenario(seed, List.of("a", "b", "c", "a", "b", "c"));
    simulation = scenario.simulation;
    simulation.await(scenario.getAdmin().createTable(TELEMETRY, List.of()));
    simulation.await(
        scenario
            .getAdmin()
            .alterTable(TELEMETRY, TableOptions.DEFAULT.withTimeToLive(TIME_TO_LIVE)));
  }

  @Test
  void unconfirmedGapFailsOnlyReadsOfCellsPastTheirTimeToLive() {
    runLoad(5);
    simulation.runFor(TIME_TO_LIVE.minusSeconds(OUTAGE_SECONDS));
    runOutage(scenario.cluster.getNodes());

    assertThat(getGapMillis()).isPositive();
    verifyLoad(/* firstLiveRound= */ 5);
    assertThatThrownBy(() -> simulation.await(scenario.observer.get(TELEMETRY, createKey(4))))
        .cause()
        .extracting("code")
        .isEqualTo(ErrorCode.TIME_UNCONFIRMED);
  }

  @Test
  void racksThatLosePowerInTurnLeaveNoGap() {
    List<Node> servers = scenario.cluster.getServers();
    for (int rack = 0; rack < 3; rack++) {
      runOutage(
          List.of(
              servers.get(rack),
              servers.get(rack + 3),
              scenario.cluster.getCoordinators().get(rack)));
    }

    assertThat(getGapMillis()).isZero();
    verifyLoad(/* firstLiveRound= */ 0);
  }

  private void runOutage(List<Node> nodes) {
    nodes.forEach(node -> node.getMachine().cutPower());
    runLoad(OUTAGE_SECONDS);
    nodes.forEach(Node::start);
    runLoad(12);
  }

  private void runLoad(int seconds) {
    for (int second = 0; second < seconds; second++, roundCount++) {
      byte[] key = createKey(roundCount);
      writes.add(scenario.client.write(new Put(TELEMETRY, key).add("value", key)));
      writes.add(scenario.client.write(createIncrement(1).idempotencyKey(key)));
      writes.add(scenario.client.write(createAppend("x")));
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private static byte[] createKey(int round) {
    return toBytes("device " + round);
  }

  private long getGapMillis() {
    return simulation
        .await(scenario.getAdmin().getClusterStatus())
        .getClocks()
        .getUnconfirmedGapMillis();
  }

  private void verifyLoad(int firstLiveRound) {
    writes.forEach(simulation::await);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(roundCount);
    assertThat(scenario.readText("list")).hasSize(roundCount);
    IntStream.range(firstLiveRound, roundCount)
        .forEach(
            round ->
                assertThat(simulation.await(scenario.observer.get(TELEMETRY, createKey(round))))
                    .isPresent());
  }
}
