package io.rowshard.segment.peer;

import static io.rowshard.protocol.cluster.LogLeases.DURATION_NANOS;

import com.google.common.collect.Iterables;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits for how long the local log acknowledges without evidence that it is open. A fence stops an
 * evicted owner at once, but a recovery omits it if all holders of a segment are declared lost.
 *
 * <p>The active coordinator renews the lease. In its absence, <em>witnesses</em> on other machines
 * do: with the local one, they must be a majority of the machines, and know of no revocation.
 * {@link LogLeases} has the invariant.
 */
public final class LogLease {
  private static final Logger LOG = LoggerFactory.getLogger(LogLease.class);

  private static final class Witness {
    long expiryNanos = Long.MIN_VALUE;
    boolean isCallPending;
  }

  private final SegmentContext context;
  private final Peers peers;
  private final ClusterMap map;
  private final Int2ObjectMap<Witness> witnessesByServerId = new Int2ObjectOpenHashMap<>();
  private final List<Runnable> renewalListeners = new ArrayList<>();

  /** No coordinator can close a log of a process that has never called one. */
  private boolean isEnforced;

  private long expiryNanos = Long.MIN_VALUE;

  public LogLease(SegmentContext context, Peers peers, ClusterMap map) {
    this.context = context;
    this.peers = peers;
    this.map = map;
  }

  public boolean isExpired() {
    return isEnforced && context.getNowNanos() >= expiryNanos;
  }

  /** Runs {@code listener} once, after the next renewal of the expired lease. */
  public void addRenewalListener(Runnable listener) {
    LOG.warn(
        "Holding all replies: no coordinator and too few servers confirm that the log is open");
    renewalListeners.add(listener);
  }

  /** See {@link io.rowshard.segment.SegmentService#renewLease}. */
  public void renewFrom(long requestNanos) {
    isEnforced = true;
    extendUntil(requestNanos + DURATION_NANOS);
  }

  private void extendUntil(long newExpiryNanos) {
    expiryNanos = Math.max(expiryNanos, newExpiryNanos);
    if (!isExpired()) {
      renewalListeners.forEach(context.loop()::execute);
      renewalListeners.clear();
    }
  }

  /** Asks the witnesses once half of the lease has passed. Call this periodically. */
  public void requestConfirmations(int localServerId) {
    long nowNanos = context.getNowNanos();
    long minExpiryNanos = nowNanos + DURATION_NANOS / 2;
    ServerInfo local = map.getServer(localServerId);
    if (!isEnforced || expiryNanos > minExpiryNanos || local == null) {
      return;
    }
    for (int serverId : Iterables.concat(chooseWitnessIds(local))) {
      Witness witness = getWitness(serverId);
      if (!witness.isCallPending && witness.expiryNanos <= minExpiryNanos) {
        witness.isCallPending = true;
        peers.call(
            serverId,
            Peers.Traffic.INTERACTIVE,
            SegmentMethods.CONFIRM_MEMBERSHIP,
            local,
            confirmed -> {
              witness.isCallPending = false;
              witness.expiryNanos = nowNanos + DURATION_NANOS;
              extendUntil(computeQuorumExpiryNanos(chooseWitnessIds(local)));
            },
            failure -> witness.isCallPending = false);
      }
    }
  }

  /**
   * Serves as a witness. {@code caller} is the caller's entry in its own map. A process without a
   * map refuses, because its predecessor may have applied a revocation.
   */
  public CompletableFuture<Empty> confirmMembership(ServerInfo caller) throws RpcException {
    ServerInfo entry = map.getServer(caller.getServerId());
    if (entry == null || entry.getMapVersion() > caller.getMapVersion()) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "server_id=%d is not in the map, or has changed since map_version=%d"
              .formatted(caller.getServerId(), caller.getMapVersion()));
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /**
   * Returns the servers of each other machine. A sample would not do, because its majority can lie
   * in a minority partition.
   */
  private List<List<Integer>> chooseWitnessIds(ServerInfo local) {
    Map<String, List<Integer>> serverIdsByMachine =
        map.getServers().stream()
            .filter(LogLeases::isMember)
            .filter(server -> !server.getMachine().equals(local.getMachine()))
            .collect(
                Collectors.groupingBy(
                    ServerInfo::getMachine,
                    LinkedHashMap::new,
                    Collectors.mapping(ServerInfo::getServerId, Collectors.toList())));
    return List.copyOf(serverIdsByMachine.values());
  }

  private long computeQuorumExpiryNanos(List<List<Integer>> witnessIds) {
    int maxSilentCount = witnessIds.size() / 2;
    return witnessIds.stream()
        .mapToLong(
            serverIds ->
                serverIds.stream().mapToLong(id -> getWitness(id).expiryNanos).max().orElseThrow())
        .sorted()
        .skip(maxSilentCount)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  private Witness getWitness(int serverId) {
    return witnessesByServerId.computeIfAbsent(serverId, unused -> new Witness());
  }
}
