package io.rowshard.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoordinatorClientTest {
  @Test
  void warnsEveryTenSecondsWithEachCoordinatorsFailure() {
    Simulation simulation = new Simulation(1);
    simulation.addMachine("first");
    simulation.addMachine("second");
    SimulatedProcess process = simulation.addMachine("server").startProcess();
    CoordinatorClient client =
        new CoordinatorClient(
            process,
            process.getNetwork(),
            List.of(new Address("first", 8900), new Address("second", 8900)));
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;

    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      client.callUntilAnswered(
          Methods.REGISTER,
          RegisterRequest::getDefaultInstance,
          /* waitNanos= */ 0,
          () -> true,
          response -> {});
      simulation.runFor(Duration.ofSeconds(25));
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8).lines())
        .hasSize(2)
        .allSatisfy(
            line ->
                assertThat(line).contains("No active coordinator", "first:8900", "second:8900"));
  }
}
