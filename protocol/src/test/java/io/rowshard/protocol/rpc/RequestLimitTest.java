package io.rowshard.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AcknowledgeRequest;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.Handshake;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request of a caller below role node is parsed if it could exhaust the heap. */
final class RequestLimitTest {
  @Test
  void everyMethodBelowRoleNodeHasASizeLimit() throws IllegalAccessException {
    for (Field field : Methods.class.getFields()) {
      Method<?, ?> method = (Method<?, ?>) field.get(null);
      if (method.requiredRole() != Role.NODE) {
        assertThat(method.maxRequestBytes())
            .as(method.name())
            .isLessThanOrEqualTo(Limits.MAX_FRAME_BYTES);
      }
    }
  }

  @Test
  void oversizedHandshakeClosesItsConnection() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedProcess server = simulation.addMachine("server").startProcess();
    SimulatedProcess client = simulation.addMachine("client").startProcess();
    new RpcServer(ClusterNetwork.createForClient(server.getNetwork()), 1 << 20)
        .listen(server.getMachine().getAddress(1), Limits.MAX_FRAME_BYTES);
    ClusterNetwork network = ClusterNetwork.createForClient(client.getNetwork());
    Method<Handshake, ByteBuf> handshakeMethod =
        new Method<>(
            Frames.HANDSHAKE, "Handshake", Role.NODE, Codec.of(Handshake.parser()), Codec.RAW);
    Handshake handshake =
        network.getHandshake().toBuilder().setReleaseVersion("1".repeat(5000)).build();

    RpcException.Code code =
        simulation.await(
            new RpcChannel(client, network, server.getMachine().getAddress(1))
                .call(handshakeMethod, handshake, SECONDS.toNanos(1))
                .handle((response, failure) -> ((RpcException) failure).getCode()));

    assertThat(code).isEqualTo(RpcException.Code.DISCONNECTED);
  }

  @Test
  void largestRequestsOfTheClientAreAccepted() throws IOException {
    assertAccepted(Methods.ACKNOWLEDGE, createAcknowledgement(Long.MAX_VALUE / 2, 1 << 20));
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request
        .getCreateTableBuilder()
        .addAllSplitKeys(Collections.nCopies(250_000, ByteString.copyFrom(new byte[65])));
    assertAccepted(Methods.ADMIN, request.build());
  }

  @Test
  void tooManyPackedElementsAreRefused() {
    assertTooManyFields(Methods.ACKNOWLEDGE, createAcknowledgement(1, 3 << 20).toByteArray());
  }

  /** The fields are the hint 1001 as a group and as a varint, and field 1 with a wrong type. */
  @ParameterizedTest
  @ValueSource(strings = {"cb3e0801cc3e", "c83e01", "0d00000000"})
  void tooManyUnknownFieldsAreRefused(String fieldHex) throws IOException {
    for (Method<?, ?> method :
        new Method<?, ?>[] {
          Methods.ACKNOWLEDGE,
          Methods.ADMIN,
          Methods.FLUSH_RANGES,
          Methods.UPLOAD_PART,
          Methods.DOWNLOAD_RUNS
        }) {
      assertThat(method.requestCodec().decode(Unpooled.wrappedBuffer(repeatBytes(fieldHex, 10))))
          .isNotNull();
      assertTooManyFields(method, repeatBytes(fieldHex, 200_000));
    }
  }

  @Test
  void fieldsOfNestedMessagesAreCounted() {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getCreateTableBuilder().addAllSplitKeys(Collections.nCopies(2 << 20, ByteString.EMPTY));
    assertTooManyFields(Methods.ADMIN, request.build().toByteArray());
  }

  @Test
  void deeplyNestedGroupsAreMalformed() {
    ByteBuf body = Unpooled.wrappedBuffer(repeatBytes("cb3e", 100_000));
    assertThatThrownBy(() -> Methods.ADMIN.requestCodec().decode(body))
        .isInstanceOf(IOException.class);
  }

  private static AcknowledgeRequest createAcknowledgement(long firstSequence, int sequenceCount) {
    AcknowledgeRequest.Builder request = AcknowledgeRequest.newBuilder();
    LongStream.range(firstSequence, firstSequence + sequenceCount)
        .forEach(request::addUnknownSequences);
    return request.build();
  }

  private static byte[] repeatBytes(String hex, int count) {
    return ByteString.fromHex(hex.repeat(count)).toByteArray();
  }

  private static <Q extends Message> void assertAccepted(Method<Q, ?> method, Q request)
      throws IOException {
    assertThat(request.getSerializedSize()).isLessThanOrEqualTo(method.maxRequestBytes());
    assertThat(method.requestCodec().decode(Unpooled.wrappedBuffer(request.toByteArray())))
        .isEqualTo(request);
  }

  private static void assertTooManyFields(Method<?, ?> method, byte[] body) {
    assertThatThrownBy(() -> method.requestCodec().decode(Unpooled.wrappedBuffer(body)))
        .as(method.name())
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("too many fields");
  }
}
