package io.rowshard.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The audit log has every refusal for a caller's role, so each connection gets only some. */
final class RefusalLimitTest {
  private final Simulation simulation = new Simulation(1);
  private RpcChannel channel;

  @BeforeEach
  void startServer() throws IOException {
    SimulatedProcess server = simulation.addMachine("server").startProcess();
    RpcServer rpc = new RpcServer(server.getNetwork(), 1 << 20);
    rpc.register(
        Methods.ADMIN,
        (request, responder) -> responder.respond(AdminResponse.getDefaultInstance()));
    rpc.listen(server.getMachine().getAddress(1), 1024);
    SimulatedMachine machine = simulation.addMachine("client");
    machine.setIdentity(new PeerIdentity(PeerIdentity.Role.CLIENT, "ingest"));
    SimulatedProcess client = machine.startProcess();
    channel = new RpcChannel(client, client.getNetwork(), server.getMachine().getAddress(1));
  }

  @Test
  void connectionIsClosedAfterItsRefusals() {
    for (int index = 0; index < 128; index++) {
      assertThat(simulation.await(startCall())).isEqualTo(Code.PERMISSION_DENIED);
    }

    assertThat(simulation.await(startCall())).isEqualTo(Code.DISCONNECTED);
  }

  private CompletableFuture<Code> startCall() {
    return channel
        .call(Methods.ADMIN, AdminRequest.getDefaultInstance(), SECONDS.toNanos(1))
        .handle((response, failure) -> ((RpcException) failure).getCode());
  }
}
