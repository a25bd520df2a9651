package io.rowshard.segment.peer;

import static java.util.Objects.requireNonNull;

import io.netty.util.ReferenceCountUtil;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Calls the holders of replicas by server ID. The local holder is called like any other, but
 * without a connection or an encoding.
 */
public final class Peers {
  /** Each class of traffic has its own connection, so a transfer never delays an append. */
  public enum Traffic {
    LOG,
    INTERACTIVE,
    BULK
  }

  /** Serves one method. It borrows the request's buffer, and transfers the response's. */
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(Q request) throws IOException;
  }

  /** {@link PendingCalls} detects a failed holder much earlier. */
  private static final long MAX_CALL_NANOS = TimeUnit.HOURS.toNanos(1);

  private record Link(RpcChannel channel, PendingCalls calls) {}

  private record Peer(ServerInfo server, Map<Traffic, Link> links) {}

  private final SegmentContext context;
  private final EventLoop loop;
  private final Network network;
  private final RpcServer rpcServer;
  private final ClusterMap map;
  private final long incarnation;
  private final Int2ObjectMap<Handler<?, ?>> handlers = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();
  private final Map<Traffic, PendingCalls> localCalls = new EnumMap<>(Traffic.class);
  private final SilentRacks silentRacks;

  public Peers(
      SegmentContext context,
      Network network,
      RpcServer rpcServer,
      ClusterMap map,
      SilentRacks silentRacks,
      long incarnation) {
    this.context = context;
    this.loop = context.loop();
    this.network = network;
    this.rpcServer = rpcServer;
    this.map = map;
    this.silentRacks = silentRacks;
    this.incarnation = incarnation;
  }

  public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
    handlers.put(method.id(), handler);
    rpcServer.register(
        method,
        (request, responder) ->
            loop.observe(
                invokeHandler(handler, request),
                response -> {
                  responder.respond(response);
                  ReferenceCountUtil.release(response);
                },
                responder::fail));
  }

  public boolean isLocal(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server != null && server.getIncarnation() == incarnation;
  }

  /**
   * Sends a request, and runs exactly one of the callbacks later. The buffer of the request is
   * borrowed until this returns, and that of the response until {@code onResponse} returns.
   */
  public <Q, R> void call(
      int serverId,
      Traffic traffic,
      Method<Q, R> method,
      Q request,
      Consumer<R> onResponse,
      Consumer<IOException> onFailure) {
    ServerInfo server = map.getServer(serverId);
    if (server == null) {
      String message = "serverId=" + serverId + " is not in the cluster map";
      loop.execute(() -> onFailure.accept(new RpcException(Code.UNREACHABLE, message)));
    } else if (server.getIncarnation() == incarnation) {
      @SuppressWarnings("unchecked") // register stored it with the same method.
      Handler<Q, R> handler = (Handler<Q, R>) requireNonNull(handlers.get(method.id()));
      observeLocalCall(
          getLocalCalls(serverId, traffic), invokeHandler(handler, request), onResponse, onFailure);
    } else {
      Link link = getLink(server, traffic);
      long callId = link.calls.addCall(onFailure);
      loop.observe(
          link.channel.call(method, request, MAX_CALL_NANOS),
          response -> {
            silentRacks.recordResponse(server);
            if (link.calls.tryRemove(callId)) {
              onResponse.accept(response);
            }
          },
          failure -> failCall(link.calls, callId, failure, onFailure));
    }
  }

  /**
   * Asks a remote server for a keep-alive, which waits for no disk. The result tells whether any
   * frame has since arrived on the connection for {@code traffic}.
   */
  public BooleanSupplier requestKeepAlive(int serverId, Traffic traffic) {
    RpcChannel channel = getLink(requireNonNull(map.getServer(serverId)), traffic).channel;
    long frameCount = channel.getReceivedFrameCount();
    channel.requestKeepAlive();
    return () -> channel.getReceivedFrameCount() > frameCount;
  }

  /**
   * Fails the calls to servers that have restarted or been declared dead. A connection to a machine
   * that lost power would otherwise stay silent until its timeout.
   */
  public void disconnectLostServers() {
    for (Peer peer : List.copyOf(peers.values())) {
      int serverId = peer.server.getServerId();
      ServerInfo current = requireNonNull(map.getServer(serverId));
      if (current.getIncarnation() != peer.server.getIncarnation()
          || (peer.server.getLive() && !current.getLive())) {
        peers.remove(serverId);
        peer.links.values().forEach(link -> link.channel.disconnect());
      } else {
        peers.put(serverId, new Peer(current, peer.links));
      }
    }
  }

  /** A local call times out like a remote one, because a disk can stall. */
  private PendingCalls getLocalCalls(int serverId, Traffic traffic) {
    return localCalls.computeIfAbsent(
        traffic,
        unused ->
            new PendingCalls(context, serverId, context.scheduler()::awaitProgress, () -> {}));
  }

  private <R> void observeLocalCall(
      PendingCalls calls,
      CompletableFuture<R> response,
      Consumer<R> onResponse,
      Consumer<IOException> onFailure) {
    long callId = calls.addCall(onFailure);
    Runnable observation =
        () ->
            loop.observe(
                response,
                value -> {
                  if (calls.tryRemove(callId)) {
                    onResponse.accept(value);
                  }
                  ReferenceCountUtil.release(value);
                },
                failure -> failCall(calls, callId, failure, onFailure));
    if (response.isDone()) {
      loop.execute(observation);
    } else {
      observation.run();
    }
  }

  private static void failCall(
      PendingCalls calls, long callId, IOException failure, Consumer<IOException> onFailure) {
    if (calls.tryRemove(callId)) {
      onFailure.accept(failure);
    }
  }

  private Link getLink(ServerInfo server, Traffic traffic) {
    Peer peer = peers.get(server.getServerId());
    if (peer == null) {
      peer = new Peer(server, new EnumMap<>(Traffic.class));
      peers.put(server.getServerId(), peer);
    }
    return peer.links.computeIfAbsent(traffic, unused -> createLink(server));
  }

  private Link createLink(ServerInfo server) {
    RpcChannel channel = new RpcChannel(loop, network, Address.parse(server.getPeerAddress()));
    return new Link(
        channel,
        new PendingCalls(
            context,
            server.getServerId(),
            () ->
                channel.call(
                    SegmentMethods.AWAIT_PROGRESS, Empty.getDefaultInstance(), MAX_CALL_NANOS),
            channel::disconnect));
  }

  private static <Q, R> CompletableFuture<R> invokeHandler(Handler<Q, R> handler, Q request) {
    try {
      return handler.handle(request);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
