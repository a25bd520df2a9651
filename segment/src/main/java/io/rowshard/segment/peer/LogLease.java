package io.rowshard.segment.peer;

import static io.rowshard.protocol.cluster.LogLeases.DURATION_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.RelayedConfirmations;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits for how long the local log acknowledges without evidence that it is open. A fence stops an
 * evicted owner at once, but a recovery omits it if all holders of a segment are declared lost.
 *
 * <p>The active coordinator renews the lease. In its absence, <em>grantors</em> on other machines
 * do: with the local one, they must be a majority of the machines, and know of no revocation.
 * {@link LogLeases} has the invariant. In a large cluster, a few {@linkplain LeaseGrantor relays}
 * collect their confirmations for all owners.
 */
public final class LogLease {
  private static final Logger LOG = LoggerFactory.getLogger(LogLease.class);

  /** Up to this size, calls between all servers are no more than those through relays. */
  private static final int MAX_DIRECT_SERVER_COUNT = 16;

  private static final int RELAY_COUNT = 3;
  private static final long RELAY_INTERVAL_NANOS = DURATION_NANOS / 10;
  private static final long FAILED_RELAY_NANOS = 3 * DURATION_NANOS;

  /** Relays are asked once this much of the lease remains, which is after a normal election. */
  private static final long RELAY_REMAINDER_NANOS = DURATION_NANOS * 2 / 3;

  /** If no relay has renewed the lease when this much remains, the owner asks each grantor. */
  private static final long FALLBACK_REMAINDER_NANOS = DURATION_NANOS / 3;

  private static final class Grantor {
    long expiryNanos = Long.MIN_VALUE;
    boolean isCallPending;
    boolean isRelayCallPending;
    long relayRetryNanos = Long.MIN_VALUE;

    void confirmUntil(long newExpiryNanos) {
      expiryNanos = Math.max(expiryNanos, newExpiryNanos);
    }
  }

  private final SegmentContext context;
  private final Peers peers;
  private final ClusterMap map;
  private final FeatureGate features;
  private final Int2ObjectMap<Grantor> grantorsByServerId = new Int2ObjectOpenHashMap<>();
  private final List<Runnable> renewalListeners = new ArrayList<>();

  /** No coordinator can close a log of a process that has never called one. */
  private boolean isEnforced;

  private long expiryNanos = Long.MIN_VALUE;
  private long nextRelayNanos = Long.MIN_VALUE;

  public LogLease(SegmentContext context, Peers peers, ClusterMap map, FeatureGate features) {
    this.context = context;
    this.peers = peers;
    this.map = map;
    this.features = features;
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

  /** Asks the relays or the grantors if the lease needs a renewal. Call this periodically. */
  public void requestConfirmations(int localServerId) {
    long nowNanos = context.getNowNanos();
    ServerInfo local = map.getServer(localServerId);
    if (!isEnforced || expiryNanos > nowNanos + RELAY_REMAINDER_NANOS || local == null) {
      return;
    }
    boolean usesRelays =
        features.isEnabled(Feature.LEASE_RELAYS)
            && map.getServers().size() > MAX_DIRECT_SERVER_COUNT;
    if (usesRelays && nowNanos >= nextRelayNanos) {
      askRelays(local, nowNanos);
    }
    long minExpiryNanos = nowNanos + DURATION_NANOS / 2;
    if (expiryNanos <= (usesRelays ? nowNanos + FALLBACK_REMAINDER_NANOS : minExpiryNanos)) {
      askGrantors(local, nowNanos, minExpiryNanos);
    }
  }

  private void askGrantors(ServerInfo local, long nowNanos, long minExpiryNanos) {
    for (int serverId : Iterables.concat(chooseGrantorIds(local))) {
      Grantor grantor = getGrantor(serverId);
      if (!grantor.isCallPending && grantor.expiryNanos <= minExpiryNanos) {
        grantor.isCallPending = true;
        peers.call(
            serverId,
            Peers.Traffic.INTERACTIVE,
            SegmentMethods.CONFIRM_MEMBERSHIP,
            local,
            confirmed -> {
              grantor.isCallPending = false;
              grantor.confirmUntil(nowNanos + DURATION_NANOS);
              extendUntil(computeQuorumExpiryNanos(chooseGrantorIds(local)));
            },
            failure -> grantor.isCallPending = false);
      }
    }
  }

  private void askRelays(ServerInfo local, long nowNanos) {
    nextRelayNanos = nowNanos + RELAY_INTERVAL_NANOS;
    for (int serverId : chooseRelayIds(nowNanos)) {
      Grantor relay = getGrantor(serverId);
      if (!relay.isRelayCallPending) {
        relay.isRelayCallPending = true;
        peers.call(
            serverId,
            Peers.Traffic.INTERACTIVE,
            SegmentMethods.RELAY_CONFIRMATIONS,
            local,
            confirmations -> {
              relay.isRelayCallPending = false;
              applyConfirmations(confirmations, nowNanos);
              extendUntil(computeQuorumExpiryNanos(chooseGrantorIds(local)));
            },
            failure -> {
              relay.isRelayCallPending = false;
              relay.relayRetryNanos = context.getNowNanos() + FAILED_RELAY_NANOS;
            });
      }
    }
  }

  private void applyConfirmations(RelayedConfirmations confirmations, long requestNanos) {
    int count =
        Math.min(confirmations.getServerIdsCount(), confirmations.getRemainingMillisCount());
    for (int index = 0; index < count; index++) {
      long remainingNanos = MILLISECONDS.toNanos(confirmations.getRemainingMillis(index));
      getGrantor(confirmations.getServerIds(index))
          .confirmUntil(requestNanos + Math.min(remainingNanos, DURATION_NANOS));
    }
  }

  /** All owners choose in one order, so that they share their relays. Racks differ if they can. */
  private List<Integer> chooseRelayIds(long nowNanos) {
    List<ServerInfo> servers =
        map.getServers().stream()
            .filter(
                server ->
                    server.getLive()
                        && getGrantor(server.getServerId()).relayRetryNanos <= nowNanos)
            .toList();
    Set<String> racks = new HashSet<>();
    return Stream.concat(
            servers.stream().filter(server -> racks.add(server.getRack())), servers.stream())
        .map(ServerInfo::getServerId)
        .distinct()
        .limit(RELAY_COUNT)
        .toList();
  }

  /**
   * Returns the servers of each other machine. A sample would not do, because its majority can lie
   * in a minority partition.
   */
  private List<List<Integer>> chooseGrantorIds(ServerInfo local) {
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

  private long computeQuorumExpiryNanos(List<List<Integer>> grantorIds) {
    int maxSilentCount = grantorIds.size() / 2;
    return grantorIds.stream()
        .mapToLong(
            serverIds ->
                serverIds.stream().mapToLong(id -> getGrantor(id).expiryNanos).max().orElseThrow())
        .sorted()
        .skip(maxSilentCount)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  private Grantor getGrantor(int serverId) {
    return grantorsByServerId.computeIfAbsent(serverId, unused -> new Grantor());
  }
}
