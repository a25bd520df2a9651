package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.protocol.proto.LossReport;
import io.rowshard.simulator.SimulatedDisk.Interceptor;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** All replicas of an intact run fail for a while, and an operator runs {@code accept-loss}. */
@ForEachSeed
final class TransientDiskErrorScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  TransientDiskErrorScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    scenario.save(Scenario.createPut("saved"));
    scenario.flushTable();
  }

  @Test
  void runIsNotLostAfterItsReadErrorsHaveEnded() {
    LossReport report = failRunOperation(Operation.READ);
    // A repair would replace the marked replicas.
    setInterceptor((operation, name) -> ReplicaFiles.isUpload(name));
    simulation.runFor(Duration.ofSeconds(15));

    simulation.await(scenario.getAdmin().acceptDataLoss(report));

    assertRunIsIntact();
  }

  @Test
  void acceptanceWaitsForReplicasThatCannotBeOpened() {
    LossReport report = failRunOperation(Operation.OPEN);

    assertThatThrownBy(() -> simulation.await(scenario.getAdmin().acceptDataLoss(report)))
        .hasMessageContaining("may be intact");

    assertRunIsIntact();
  }

  private LossReport failRunOperation(Operation failingOperation) {
    setInterceptor((operation, name) -> operation == failingOperation && name.endsWith(".run"));
    Node owner = scenario.getOwner();
    owner.kill();
    owner.start(); // Its recovery tries every replica.
    simulation.runFor(Duration.ofSeconds(5));
    LossReport report = simulation.await(scenario.getAdmin().findDataLoss());
    assertThat(report.getRangeCount()).isOne();
    return report;
  }

  private void setInterceptor(@Nullable Interceptor interceptor) {
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setInterceptor(interceptor));
  }

  private void assertRunIsIntact() {
    setInterceptor(null);
    simulation.await(scenario.getAdmin().waitUntilReplicated());
    assertThat(simulation.await(scenario.getAdmin().listAcceptedLosses())).isEmpty();
    assertThat(scenario.readText("value")).isEqualTo("saved");
  }
}
