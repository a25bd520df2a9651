package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers of another cluster take over the addresses that a client knows. */
class IncompatibleClusterTest {
  private static final int SERVER_COUNT = 4;

  private final ClientSimulation test = new ClientSimulation(SERVER_COUNT);

  @ParameterizedTest
  @ValueSource(strings = {"write", "get", "admin"})
  void callsFailLongBeforeTheirDeadlineAfterClusterIsRecreated(String kind) throws IOException {
    ClientCore client = test.warmUp(test.connect());
    for (int i = 0; i < SERVER_COUNT; i++) {
      replaceServer(i);
    }

    for (int i = 0; i < 3; i++) {
      CompletableFuture<?> call =
          switch (kind) {
            case "write" -> client.write(createIncrement("a"));
            case "get" -> client.get("t", encode("a"));
            default -> client.getAdmin().createTable("new", List.of());
          };
      assertThat(test.measureWait(call)).isLessThan(ofSeconds(5));
      RowshardException failure = test.awaitFailure(call, RowshardException.class);
      assertThat(failure.getCode()).isEqualTo(ErrorCode.INCOMPATIBLE_CLUSTER);
      assertThat(failure).hasMessageContaining("another cluster");
    }
  }

  @Test
  void writeAwaitsFailoverIfOnlyTheBootstrapServerIsReplaced() throws IOException {
    FakeServer server = test.getServer(0);
    ClientCore client =
        test.warmUp(test.connect(test.configure().bootstrapServers(server.address.toString())));
    replaceServer(0);

    CompletableFuture<WriteResult> write = client.write(createIncrement("a"));
    test.simulation.runFor(ofSeconds(20));
    test.cluster.failOver(server);

    assertThat(test.await(write).getLong("n")).isEqualTo(1);
  }

  private void replaceServer(int index) throws IOException {
    test.getProcess(index).kill();
    SimulatedProcess process = test.getProcess(index).getMachine().startProcess();
    new RpcServer(ClusterNetwork.createForNode(process.getNetwork(), "other"), Long.MAX_VALUE)
        .listen(test.getServer(index).address, Limits.MAX_FRAME_BYTES);
    test.simulation.runFor(ofSeconds(1));
  }
}
