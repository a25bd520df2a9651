package io.rowshard.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.simulator.DatagramFaults;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Deferrable requests beside a call that the server holds. */
final class LongPollTest {
  private static final long TIMEOUT_NANOS = MINUTES.toNanos(1);
  private static final long DEFERRAL_NANOS = MILLISECONDS.toNanos(30);
  private static final Codec<Empty> EMPTY = Codec.of(Empty.parser());
  private static final Method<Empty, Empty> POLL =
      new Method<>(1, "Poll", Role.CLIENT, EMPTY, EMPTY);
  private static final Method<Write, Empty> WRITE =
      new Method<>(2, "Write", Role.CLIENT, new WriteCodec(), EMPTY);

  private record Write() implements DeferrableRequest {
    @Override
    public long getMaxResponseDelayNanos() {
      return DEFERRAL_NANOS;
    }
  }

  private static final class WriteCodec implements Codec<Write> {
    @Override
    public int estimateSize(Write value) {
      return Short.BYTES;
    }

    @Override
    public void encode(Write value, ByteBuf target) {
      target.writeShort(0);
    }

    @Override
    public Write decode(ByteBuf source) {
      return new Write();
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final Queue<Responder<Empty>> heldPolls = new ArrayDeque<>();
  private final Network.Listener listener;
  private final RpcChannel channel;
  private boolean isPollAnsweredFirst;

  LongPollTest() throws IOException {
    simulation.getNetwork().enableDatagrams(DatagramFaults.NONE);
    SimulatedMachine server = simulation.addMachine("server");
    RpcServer rpc = new RpcServer(server.startProcess().getNetwork(), 1 << 20);
    rpc.register(POLL, (request, responder) -> heldPolls.add(responder));
    rpc.register(
        WRITE,
        (request, responder) -> {
          if (isPollAnsweredFirst && !heldPolls.isEmpty()) {
            heldPolls.remove().respond(Empty.getDefaultInstance());
          }
          responder.respond(Empty.getDefaultInstance());
        });
    listener = rpc.listenForClients(server.getAddress(1), 1024, (method, body) -> DEFERRAL_NANOS);
    SimulatedProcess client = simulation.addMachine("client").startProcess();
    channel = new RpcChannel(client, client.getNetwork(), server.getAddress(1));
    sendWrites(3);
  }

  /** Returns how many of them arrived as datagrams. */
  private long sendWrites(int writeCount) {
    long startCount = listener.getDatagramCounts().requestCount();
    for (int i = 0; i < writeCount; i++) {
      simulation.await(channel.call(WRITE, new Write(), TIMEOUT_NANOS));
      simulation.runFor(Duration.ofMillis(400));
    }
    return listener.getDatagramCounts().requestCount() - startCount;
  }

  private CompletableFuture<Empty> startPoll() {
    return channel.call(POLL, Empty.getDefaultInstance(), TIMEOUT_NANOS);
  }

  @Test
  void onlyALongPollLetsLaterRequestsUseDatagrams() {
    CompletableFuture<Empty> poll = startPoll();
    assertThat(sendWrites(5)).isZero();

    channel.markLongPoll(poll);
    assertThat(sendWrites(5)).isEqualTo(5);
  }

  @Test
  void pollMayTakeTheDatagramOfAnotherResponse() {
    CompletableFuture<Empty> poll = startPoll();
    channel.markLongPoll(poll);
    isPollAnsweredFirst = true;

    assertThat(sendWrites(5)).isEqualTo(5);
    assertThat(poll).isCompleted();
  }

  @Test
  void pollOfAClosedConnectionNoLongerCounts() {
    CompletableFuture<Empty> poll = startPoll();
    channel.markLongPoll(poll);
    channel.disconnect();
    channel.markLongPoll(poll);
    sendWrites(3);

    assertThat(sendWrites(5)).isEqualTo(5);
  }
}
