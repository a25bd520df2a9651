package io.rowshard.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RpcTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final Codec<ProbeRequest> CODEC = Codec.of(ProbeRequest.parser());
  private static final Method<ProbeRequest, ProbeRequest> ECHO =
      new Method<>(1, "Echo", PeerIdentity.Role.CLIENT, CODEC, CODEC);
  private static final ProbeRequest MESSAGE =
      ProbeRequest.newBuilder().setPeerAddress("text").build();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine serverMachine = simulation.addMachine("server");
  private final SimulatedProcess server = serverMachine.startProcess();
  private final SimulatedProcess client = simulation.addMachine("client").startProcess();
  private final RpcChannel channel = createChannel();

  @BeforeEach
  void startServer() throws IOException {
    RpcServer rpc = new RpcServer(server.getNetwork(), 1 << 20);
    rpc.register(
        ECHO,
        (request, responder) -> {
          if (request.getTimeoutMillis() == 0) {
            responder.respond(request);
          }
        });
    rpc.listen(serverMachine.getAddress(1), 1024);
  }

  private RpcChannel createChannel() {
    return new RpcChannel(client, client.getNetwork(), serverMachine.getAddress(1));
  }

  private Code awaitFailure(CompletableFuture<?> call) {
    return simulation.await(call.handle((response, failure) -> ((RpcException) failure).getCode()));
  }

  @Test
  void malformedRequestClosesOnlyItsConnection() {
    assertThat(simulation.await(channel.call(ECHO, MESSAGE, TIMEOUT_NANOS))).isEqualTo(MESSAGE);
    Method<ByteBuf, ByteBuf> rawEcho =
        new Method<>(1, "Echo", PeerIdentity.Role.CLIENT, Codec.RAW, Codec.RAW);
    assertThat(
            awaitFailure(
                createChannel()
                    .call(rawEcho, Unpooled.wrappedBuffer(new byte[] {-1}), TIMEOUT_NANOS)))
        .isEqualTo(Code.DISCONNECTED);
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void timeoutClosesConnectionOnlyIfPeerIsSilent() {
    ProbeRequest unanswered = ProbeRequest.newBuilder().setTimeoutMillis(1).build();
    CompletableFuture<ProbeRequest> call = channel.call(ECHO, unanswered, TIMEOUT_NANOS);
    simulation.await(channel.call(ECHO, MESSAGE, TIMEOUT_NANOS));
    assertThat(awaitFailure(call)).isEqualTo(Code.TIMEOUT);
    assertThat(channel.isOpen()).isTrue();

    assertThat(awaitFailure(channel.call(ECHO, unanswered, TIMEOUT_NANOS))).isEqualTo(Code.TIMEOUT);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void distinguishesRefusedFromUnreachable() {
    server.kill();
    assertThat(awaitFailure(channel.call(ECHO, MESSAGE, TIMEOUT_NANOS)))
        .isEqualTo(Code.CONNECTION_REFUSED);
    simulation.getNetwork().isolate(serverMachine);
    assertThat(awaitFailure(channel.call(ECHO, MESSAGE, TIMEOUT_NANOS)))
        .isEqualTo(Code.UNREACHABLE);
  }

  @Test
  void oneResponseAboveThePendingLimitKeepsItsConnection() throws IOException {
    Method<ByteBuf, ByteBuf> fill =
        new Method<>(2, "Fill", PeerIdentity.Role.CLIENT, Codec.RAW, Codec.RAW);
    RpcServer rpc = new RpcServer(server.getNetwork(), 1 << 20);
    rpc.register(
        fill,
        (size, responder) -> responder.respond(Unpooled.wrappedBuffer(new byte[size.readInt()])));
    rpc.listen(serverMachine.getAddress(2), 1024);
    RpcChannel fillChannel =
        new RpcChannel(client, client.getNetwork(), serverMachine.getAddress(2));
    List<CompletableFuture<Integer>> sizes =
        Stream.of(20 << 20, 1)
            .map(
                size ->
                    fillChannel
                        .call(fill, Unpooled.copyInt(size), 10 * TIMEOUT_NANOS)
                        .thenApply(ByteBuf::readableBytes))
            .toList();
    assertThat(sizes.stream().map(simulation::await)).containsExactly(20 << 20, 1);
  }
}
