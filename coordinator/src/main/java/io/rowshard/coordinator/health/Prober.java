package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Pings a suspected server, directly and through indirect probers. */
final class Prober {
  /** A dying process may accept a connection and then reset it; the next attempt is refused. */
  private static final int MAX_PING_ATTEMPT_COUNT = 4;

  private static final long PING_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final Function<Address, RpcChannel> channelFactory;

  Prober(EventLoop loop, Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.channelFactory = channelFactory;
  }

  /**
   * Reports {@link Liveness#DEAD} as soon as the registered process is known to have ended, and
   * {@link Liveness#SILENT} as soon as any node reaches it. Otherwise it reports {@link
   * Liveness#FAILED} if an indirect prober has confirmed the failure, or {@link
   * Liveness#UNREACHABLE}.
   */
  void probeServer(
      ServerInfo server,
      List<Server> indirectProbers,
      long timeoutNanos,
      Consumer<Liveness> onResult) {
    Probe probe = new Probe(indirectProbers.size() + 1, onResult);
    pingServer(server, timeoutNanos, 1, probe);
    ProbeRequest request =
        ProbeRequest.newBuilder()
            .setPeerAddress(server.getPeerAddress())
            .setTimeoutMillis((int) NANOSECONDS.toMillis(timeoutNanos))
            .build();
    for (Server indirectProber : indirectProbers) {
      callOnce(
          indirectProber.info,
          Methods.PROBE,
          request,
          timeoutNanos * 3 / 2,
          response ->
              probe.addEvidence(response.getReachable() ? Liveness.SILENT : Liveness.FAILED),
          failure -> probe.addEvidence(Liveness.UNREACHABLE));
    }
  }

  private void pingServer(ServerInfo server, long timeoutNanos, int attemptNumber, Probe probe) {
    callOnce(
        server,
        Methods.PING,
        Empty.getDefaultInstance(),
        timeoutNanos,
        response ->
            probe.addEvidence(
                response.getIncarnation() == server.getIncarnation()
                    ? Liveness.SILENT
                    : Liveness.DEAD),
        failure -> {
          Code code = RpcException.getCode(failure);
          if (code == Code.DISCONNECTED && attemptNumber < MAX_PING_ATTEMPT_COUNT) {
            loop.schedule(
                PING_RETRY_DELAY_NANOS,
                () -> pingServer(server, timeoutNanos, attemptNumber + 1, probe));
          } else {
            probe.addEvidence(
                code == Code.CONNECTION_REFUSED ? Liveness.DEAD : Liveness.UNREACHABLE);
          }
        });
  }

  private <Q, R> void callOnce(
      ServerInfo server,
      Method<Q, R> method,
      Q request,
      long callTimeoutNanos,
      Consumer<R> onResponse,
      Consumer<IOException> onFailure) {
    RpcChannel channel = channelFactory.apply(Address.parse(server.getPeerAddress()));
    CompletableFuture<R> call = channel.call(method, request, callTimeoutNanos);
    loop.observe(
        call.whenComplete((response, failure) -> channel.disconnect()), onResponse, onFailure);
  }

  /** Combines the answers to one probe. */
  private static final class Probe {
    private final Consumer<Liveness> onResult;
    private int pendingCount;
    private boolean confirmed;

    Probe(int pendingCount, Consumer<Liveness> onResult) {
      this.pendingCount = pendingCount;
      this.onResult = onResult;
    }

    void addEvidence(Liveness evidence) {
      if (pendingCount == 0) {
        return;
      }
      confirmed |= evidence == Liveness.FAILED;
      if (evidence == Liveness.SILENT || evidence == Liveness.DEAD) {
        pendingCount = 0;
        onResult.accept(evidence);
      } else if (--pendingCount == 0) {
        onResult.accept(confirmed ? Liveness.FAILED : Liveness.UNREACHABLE);
      }
    }
  }
}
