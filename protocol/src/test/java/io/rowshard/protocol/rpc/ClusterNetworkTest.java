package io.rowshard.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.Handshake;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ClusterNetworkTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final Codec<Handshake> CODEC = Codec.of(Handshake.parser());

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess caller = simulation.addMachine("caller").startProcess();
  private final SimulatedProcess host = simulation.addMachine("host").startProcess();
  private final ClusterNetwork client = ClusterNetwork.createForClient(caller.getNetwork());
  private int lastPort;
  private int servedCount;

  @Test
  void clientStaysWithTheClusterThatAnsweredFirst() throws IOException {
    RpcChannel first = openChannel(client, createNode("a"));
    RpcChannel second = openChannel(client, createNode("b"));
    simulation.await(callAdmin(first));

    RpcException failure = awaitFailure(callAdmin(second));
    assertThat(failure.getCode()).isEqualTo(Code.CONNECTION_REFUSED);
    assertThat(failure).hasMessageContainingAll("another cluster", "cluster_id=a", "cluster_id=b");
    assertThat(servedCount).isEqualTo(1);
  }

  @Test
  void connectionOpenedBeforeTheCallerJoinedCarriesNoLaterRequest() throws IOException {
    RpcChannel channel = openChannel(client, createNode("b"));
    simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, content) ->
                source == host.getMachine() ? Verdict.HOLD : Verdict.DELIVER);
    CompletableFuture<?> earlier = callAdmin(channel);
    client.joinCluster("a");
    CompletableFuture<?> later = callAdmin(channel);
    simulation.runFor(Duration.ofMillis(100));
    simulation.getNetwork().setFrameFilter(null);
    simulation.getNetwork().releaseHeldFrames(host.getMachine());

    assertThat(awaitFailure(later).getCode()).isEqualTo(Code.CONNECTION_REFUSED);
    assertThat(earlier).isCompletedExceptionally();
    assertThat(servedCount).as("only the request from before the join").isEqualTo(1);
  }

  @Test
  void serverThatJoinsAnotherClusterStopsServingAnOpenConnection() throws IOException {
    ClusterNetwork server = createNode("");
    client.joinCluster("a");
    RpcChannel channel = openChannel(client, server);
    simulation.await(callAdmin(channel));

    server.joinCluster("b");
    assertThat(awaitFailure(callAdmin(channel)).getCode()).isEqualTo(Code.CONNECTION_REFUSED);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(servedCount).isEqualTo(1);
  }

  @Test
  void otherNodeServesNoRequestAndIsNoEvidenceOfAStop() throws IOException {
    RpcChannel channel = openChannel(client, createOtherNode());

    RpcException failure = awaitFailure(callAdmin(channel));
    assertThat(failure.getCode()).isEqualTo(Code.UNREACHABLE);
    assertThat(failure).hasMessageContainingAll("to host:1", "the node other:7400");
    assertThat(channel.isOpen()).isFalse();
    assertThat(channel.isPeerIncompatible()).isFalse();
    assertThat(servedCount).isZero();
  }

  /** The handshake for an alias names no node, like that of the previous release. */
  @Test
  void aliasReachesAnyNodeUntilItIsKnownAsTheAddressOfOne() throws IOException {
    RpcChannel channel = openChannel(client, createOtherNode());
    client.addAliases(List.of(channel.getAddress()));
    simulation.await(callAdmin(channel));

    client.removeAliases(channel.getAddress()::equals);
    assertThat(awaitFailure(callAdmin(channel)).getCode()).isEqualTo(Code.UNREACHABLE);
    assertThat(servedCount).isEqualTo(1);
  }

  @Test
  void wrongFallbackHostAlternatesWithTheNameUntilTheNameWorks() throws IOException {
    RpcChannel channel = openChannel(client, createNode("a"));
    client.setFallbackHost(channel.getAddress(), "unknown");
    SimulatedMachine other = simulation.addMachine("other");
    simulation.getNetwork().setHostRecord(caller.getMachine(), host.getMachine(), other);
    assertThat(awaitFailure(callAdmin(channel))).hasMessageNotContaining("unknown");
    simulation
        .getNetwork()
        .setHostRecord(caller.getMachine(), host.getMachine(), host.getMachine());
    assertThat(awaitFailure(callAdmin(channel))).hasMessageContaining("unknown");
    simulation.await(callAdmin(channel));

    channel.disconnect();
    CompletableFuture<?> abandoned = callAdmin(channel);
    channel.disconnect();
    assertThat(abandoned).isCompletedExceptionally();
    simulation.await(callAdmin(channel));
  }

  @Test
  void callerWithoutHandshakeIsNotServed() throws IOException {
    RpcChannel channel = openChannel(caller.getNetwork(), createNode("a"));
    assertThat(awaitFailure(callAdmin(channel))).isNotNull();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(channel.isOpen()).isFalse();
    assertThat(servedCount).isZero();
  }

  @Test
  void laterReleaseIsReachedOnlyWhileItSupportsThisVersion() throws IOException {
    int version = ClusterNetwork.PROTOCOL_VERSION;
    assertThat(simulation.await(callAdmin(openLaterRelease(version)))).isNotNull();

    RpcException failure = awaitFailure(callAdmin(openLaterRelease(version + 1)));
    assertThat(failure.getCode()).isEqualTo(Code.CONNECTION_REFUSED);
    assertThat(failure).hasMessageContaining("protocol versions " + (version + 1));
  }

  @Test
  void unknownMethodOptionAndMutationTypeAreAnsweredOnAnOpenConnection() throws IOException {
    RpcChannel channel = openChannel(client, createNode("a"));
    assertUnsupported(
        channel.call(Methods.PING, Empty.getDefaultInstance(), TIMEOUT_NANOS),
        "method " + Methods.PING.id());
    assertUnsupported(callWithNestedField(channel, 999), "field 999 of Empty");

    ByteBuf write = Unpooled.buffer();
    WriteRequest.writeHeader(write, 0, 1, 1);
    WriteRequest.writeBatchHeader(write, 1, 1, 0, 1);
    int typeOffset = write.writerIndex() + Integer.BYTES;
    MutationView.writePrefix(write, MutationType.DELETE, 1, 1, new byte[1], new byte[0], 0);
    assertUnsupported(
        channel.call(Methods.WRITE, write.setByte(typeOffset, 63), TIMEOUT_NANOS),
        "mutation type 63");

    assertThat(channel.isOpen()).isTrue();
    assertThat(servedCount).isZero();
  }

  @Test
  void unknownHintIsIgnored() throws IOException {
    simulation.await(callWithNestedField(openChannel(client, createNode("a")), 1000));
    assertThat(servedCount).isEqualTo(1);
  }

  @Test
  void impersonationLimitsANodeToTheNamedClient() throws IOException {
    client.impersonateClient("ingest");

    assertThat(awaitFailure(callAdmin(openChannel(client, createNode("a")))))
        .hasMessageContaining("certificate 'ingest' has role CLIENT");
  }

  @Test
  void clientCannotImpersonateAnother() throws IOException {
    caller.getMachine().setIdentity(new PeerIdentity(PeerIdentity.Role.CLIENT, "guest"));
    client.impersonateClient("ingest");

    assertThat(awaitFailure(callAdmin(openChannel(client, createNode("a")))))
        .hasMessageContaining("certificate 'guest' has role CLIENT");
  }

  @Test
  void impersonationIsRefusedByAReleaseThatWouldIgnoreIt() throws IOException {
    assertThat(simulation.await(callAdmin(openLaterRelease(4)))).isNotNull();
    client.impersonateClient("ingest");

    assertThat(awaitFailure(callAdmin(openLaterRelease(4))))
        .hasMessageContaining("protocol versions 4 to 5, but this process 6 to");
  }

  private ClusterNetwork createNode(String clusterId) {
    return ClusterNetwork.createForNode(host.getNetwork(), clusterId);
  }

  private ClusterNetwork createOtherNode() {
    ClusterNetwork node = createNode("a");
    node.setServerIdentity(new Address("other", 7400), new Address("other", 7900));
    return node;
  }

  /** Opens a channel to a later release, which answers the first call with an empty response. */
  private RpcChannel openLaterRelease(int minProtocolVersion) throws IOException {
    Handshake handshake =
        Handshake.newBuilder()
            .setProtocolVersion(minProtocolVersion + 1)
            .setMinProtocolVersion(minProtocolVersion)
            .build();
    Address address = host.getMachine().getAddress(++lastPort);
    ByteBufAllocator allocator = host.getNetwork().getAllocator();
    host.getNetwork()
        .listen(
            address,
            1024,
            connection -> {
              connection.send(Frames.encode(allocator, Frames.HANDSHAKE, 0, CODEC, handshake));
              connection.send(
                  Frames.encode(allocator, Frames.OK, 0, Codec.RAW, Unpooled.EMPTY_BUFFER));
              return new Connection.Handler() {
                @Override
                public void onFrame(ByteBuf frame) {}

                @Override
                public void onClose(IOException cause) {}
              };
            });
    return new RpcChannel(caller, client, address);
  }

  private RpcChannel openChannel(Network source, Network target) throws IOException {
    return openChannel(source, new RpcServer(target, 1 << 20));
  }

  private RpcChannel openChannel(Network source, RpcServer server) throws IOException {
    server.register(
        Methods.ADMIN,
        (request, responder) -> {
          servedCount++;
          responder.respond(AdminResponse.getDefaultInstance());
        });
    server.register(Methods.WRITE, (request, responder) -> servedCount++);
    Address address = host.getMachine().getAddress(++lastPort);
    server.listen(address, 1024);
    return new RpcChannel(caller, source, address);
  }

  private static CompletableFuture<?> callAdmin(RpcChannel channel) {
    return channel.call(Methods.ADMIN, AdminRequest.getDefaultInstance(), TIMEOUT_NANOS);
  }

  private static CompletableFuture<?> callWithNestedField(RpcChannel channel, int fieldNumber) {
    UnknownFieldSet fields = UnknownFieldSet.newBuilder().mergeVarintField(fieldNumber, 1).build();
    AdminRequest request =
        AdminRequest.newBuilder().setGetStatus(Empty.newBuilder().setUnknownFields(fields)).build();
    return channel.call(Methods.ADMIN, request, TIMEOUT_NANOS);
  }

  private void assertUnsupported(CompletableFuture<?> call, String feature) {
    RpcException failure = awaitFailure(call);
    assertThat(failure.getCode()).isEqualTo(Code.UNSUPPORTED);
    assertThat(failure).hasMessageContaining(feature);
  }

  private RpcException awaitFailure(CompletableFuture<?> call) {
    return simulation.await(call.handle((response, failure) -> (RpcException) failure));
  }
}
