package io.rowshard.segment.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.ChangedServers;
import io.rowshard.protocol.proto.ChangedServersRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.RelayedConfirmations;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms other servers' {@linkplain LogLease leases}, itself or as a <em>relay</em> for all
 * grantors.
 *
 * <p>A relay asks each grantor which servers have changed above the relay's map version. The
 * grantor's entry of any other server is thus no newer than the relay's. So if the relay confirms
 * that server, the grantor would have done so too when it answered.
 */
public final class LeaseGrantor {
  /** A relay repeats its call to a grantor after this time, as long as owners ask it. */
  private static final long REFRESH_NANOS = LogLeases.DURATION_NANOS / 5;

  /** A relay's calls to one grantor. */
  private static final class Poll {
    boolean isPending;
    long dueNanos = Long.MIN_VALUE;

    /** The start of the last answered call, plus the duration of a lease. */
    long expiryNanos = Long.MIN_VALUE;

    IntSet changedServerIds = IntSets.emptySet();
  }

  private final SegmentContext context;
  private final Peers peers;
  private final ClusterMap map;
  private final Int2ObjectMap<Poll> pollsByServerId = new Int2ObjectOpenHashMap<>();

  public LeaseGrantor(SegmentContext context, Peers peers, ClusterMap map) {
    this.context = context;
    this.peers = peers;
    this.map = map;
  }

  public void registerMethods() {
    peers.register(SegmentMethods.CONFIRM_MEMBERSHIP, this::confirmMembership);
    peers.register(SegmentMethods.LIST_CHANGED_SERVERS, this::listChangedServers);
    peers.register(SegmentMethods.RELAY_CONFIRMATIONS, this::relayConfirmations);
  }

  /** {@code caller} is the caller's entry in its own map. */
  private CompletableFuture<Empty> confirmMembership(ServerInfo caller) throws RpcException {
    requireUnchanged(caller);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /** A process without a map refuses, because its predecessor may have applied a revocation. */
  private void requireUnchanged(ServerInfo caller) throws RpcException {
    ServerInfo entry = map.getServer(caller.getServerId());
    if (entry == null || entry.getMapVersion() > caller.getMapVersion()) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "server_id=%d is not in the map, or has changed since map_version=%d"
              .formatted(caller.getServerId(), caller.getMapVersion()));
    }
  }

  private CompletableFuture<ChangedServers> listChangedServers(ChangedServersRequest request)
      throws RpcException {
    if (map.getServers().isEmpty()) {
      throw new RpcException(Code.UNAVAILABLE, "this server has no cluster map yet");
    }
    ChangedServers.Builder changed = ChangedServers.newBuilder();
    map.getServers().stream()
        .filter(server -> server.getMapVersion() > request.getMapVersion())
        .forEach(server -> changed.addServerIds(server.getServerId()));
    return CompletableFuture.completedFuture(changed.build());
  }

  /** Answers from the grantors' earlier responses, so that a silent one delays no owner. */
  private CompletableFuture<RelayedConfirmations> relayConfirmations(ServerInfo caller)
      throws RpcException {
    requireUnchanged(caller);
    long nowNanos = context.getNowNanos();
    RelayedConfirmations.Builder response = RelayedConfirmations.newBuilder();
    for (ServerInfo server : map.getServers()) {
      if (!LogLeases.isMember(server)) {
        continue;
      }
      Poll poll = pollsByServerId.computeIfAbsent(server.getServerId(), unused -> new Poll());
      if (poll.expiryNanos > nowNanos && !poll.changedServerIds.contains(caller.getServerId())) {
        response
            .addServerIds(server.getServerId())
            .addRemainingMillis((int) NANOSECONDS.toMillis(poll.expiryNanos - nowNanos));
      }
      if (!poll.isPending && poll.dueNanos <= nowNanos) {
        pollGrantor(server.getServerId(), poll, nowNanos);
      }
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private void pollGrantor(int serverId, Poll poll, long nowNanos) {
    poll.isPending = true;
    poll.dueNanos = nowNanos + REFRESH_NANOS;
    peers.call(
        serverId,
        Peers.Traffic.INTERACTIVE,
        SegmentMethods.LIST_CHANGED_SERVERS,
        ChangedServersRequest.newBuilder().setMapVersion(map.getVersion()).build(),
        changed -> {
          poll.isPending = false;
          poll.expiryNanos = nowNanos + LogLeases.DURATION_NANOS;
          poll.changedServerIds = new IntOpenHashSet(changed.getServerIdsList());
        },
        failure -> poll.isPending = false);
  }
}
