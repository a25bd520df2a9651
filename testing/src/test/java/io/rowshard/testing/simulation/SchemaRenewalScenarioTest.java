package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HBase adapter's calls wait for its schemas, which it reads as {@code listTables} does. */
@ForEachSeed
final class SchemaRenewalScenarioTest {
  private final Scenario scenario;

  SchemaRenewalScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewalWaitsForNoUnrelatedServer(boolean isWriter) {
    var client = scenario.addClient("adapter", Duration.ofSeconds(30));
    if (isWriter) {
      scenario.simulation.await(client.write(createPut("second")));
    } else {
      scenario.simulation.await(client.get(TABLE, KEY));
    }
    for (Node server : scenario.cluster.getServers()) {
      if (server != scenario.getOwner()) {
        scenario.network.block(scenario.simulation.findMachine("adapter"), server.getMachine());
      }
    }

    for (int round = 0; round < 30; round++) {
      var renewal = client.getAdmin().listTables();
      scenario.simulation.runFor(Duration.ofMillis(500));
      assertThat(renewal).isCompleted();
    }
  }

  @Test
  void renewalAfterAnIdlePeriodDoesNotWaitForTheLastUsedServer() {
    var client = scenario.addClient("adapter", Duration.ofSeconds(30));
    scenario.simulation.await(client.get(TABLE, KEY));
    scenario.network.block(
        scenario.simulation.findMachine("adapter"), scenario.getOwner().getMachine());
    scenario.simulation.runFor(Duration.ofMillis(5_500));

    var renewal = client.getAdmin().listTables();
    scenario.simulation.runFor(Duration.ofMillis(500));
    boolean isTimely = renewal.isDone();

    assertThat(scenario.simulation.await(renewal)).hasSize(1);
    assertThat(isTimely).as("the renewal has ended within 0.5 s").isTrue();
  }

  @Test
  void renewalSkipsTheLastUsedServerAfterItsEviction() {
    var client = scenario.addClient("adapter", Duration.ofSeconds(30));
    scenario.simulation.await(client.get(TABLE, KEY));
    Node owner = scenario.getOwner();
    owner.getMachine().cutPower();
    scenario.awaitOwnerOtherThan(owner);
    scenario.simulation.await(client.getAdmin().listTables()); // This map has the eviction.

    for (int round = 0; round < 50; round++) {
      var renewal = client.getAdmin().listTables();
      scenario.simulation.runFor(Duration.ofMillis(500));
      assertThat(renewal).as("round=%d", round).isCompleted();
    }
  }

  @Test
  void renewalAvoidsAnOwnerThatAnswersOnlyWrites() {
    Node owner = scenario.getOwner();
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == scenario.clientMachine
                    && target == owner.getMachine()
                    && Scenario.getMethodId(frame) == Methods.GET_MAP.id()
                ? Verdict.RESET
                : Verdict.DELIVER);

    var renewal = scenario.client.getAdmin().listTables();
    for (int round = 0; round < 1_000 && !renewal.isDone(); round++) {
      scenario.save(createPut("second"));
    }

    assertThat(renewal).isCompleted();
  }
}
