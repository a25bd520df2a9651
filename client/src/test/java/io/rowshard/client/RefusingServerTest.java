package io.rowshard.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers refuse a running client's certificate, as one does whose clock is past its expiry. */
class RefusingServerTest {
  private static final int SERVER_COUNT = 3;

  private final ClientSimulation test = new ClientSimulation(SERVER_COUNT);
  private final ClientCore client = test.warmUp(test.connect());

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void mapRequestMovesToAnotherServer(int refusingIndex) throws IOException {
    replaceWithRefusingServer(refusingIndex);

    for (int index = 0; index < 20; index++) {
      assertThat(readAbsentTable("absent" + index)).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
    }
  }

  @Test
  void refusalByEveryServerFailsTheCall() throws IOException {
    for (int index = 0; index < SERVER_COUNT; index++) {
      replaceWithRefusingServer(index);
    }

    assertThat(readAbsentTable("absent")).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private ErrorCode readAbsentTable(String table) {
    CompletableFuture<?> read = client.get(table, ClientSimulation.encode("a"));
    assertThat(test.measureWait(read)).isLessThan(ofSeconds(5));
    return test.awaitFailure(read, RowshardException.class).getCode();
  }

  private void replaceWithRefusingServer(int index) throws IOException {
    test.getProcess(index).kill();
    SimulatedProcess process = test.getProcess(index).getMachine().startProcess();
    RpcServer server =
        new RpcServer(ClusterNetwork.createForNode(process.getNetwork(), "fake"), Long.MAX_VALUE);
    server.register(
        Methods.GET_MAP,
        (request, responder) -> responder.fail(Code.PERMISSION_DENIED, "certificate expired"));
    server.listen(test.getServer(index).address, Limits.MAX_FRAME_BYTES);
    test.simulation.runFor(ofSeconds(1));
  }
}
