package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.MemberSummary;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks servers for the highest metadata version they acted on, during one election. One answer from
 * each is enough: any later commit reaches a quorum without this member. Thread-safe.
 */
final class MetadataVersionPoller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataVersionPoller.class);
  private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final Network network;
  private final String clusterId;
  private final ReportedVersions reports;
  private final Supplier<List<MemberSummary>> summariesSupplier;
  private final Map<String, Long> versions = new ConcurrentHashMap<>();
  private final Set<String> pendingServers = new HashSet<>(); // Confined to the event loop.
  private final Set<String> lostServers = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** Queries the servers that are named by the summaries with {@code clusterId}. */
  MetadataVersionPoller(
      EventLoop loop,
      Network network,
      String clusterId,
      ReportedVersions reports,
      Supplier<List<MemberSummary>> summariesSupplier) {
    this.loop = loop;
    this.network = ClusterNetwork.createForNode(network, clusterId);
    this.clusterId = clusterId;
    this.reports = reports;
    this.summariesSupplier = summariesSupplier;
  }

  ServerVersions getEvidence() {
    boolean everyCallerReported = reports.hasEveryCallerReported();
    return new ServerVersions(
        Map.copyOf(versions),
        Set.copyOf(lostServers),
        reports.listVersions(clusterId),
        everyCallerReported);
  }

  /** Excuses the silence of the live servers with these client addresses. */
  void declareServersLost(List<String> clientAddresses) {
    Map<String, String> lost =
        Maps.filterValues(collectClientAddresses(), clientAddresses::contains);
    if (lostServers.addAll(lost.keySet())) {
      LOG.warn(
          "An operator has declared {} lost; the election no longer waits for them", lost.values());
    }
  }

  /** Returns the client addresses of the live servers for which the election waits. */
  Collection<String> listSilentServers() {
    return Maps.filterKeys(collectClientAddresses(), getEvidence()::isAwaited).values();
  }

  /** Returns the racks of the live servers, by client address. */
  Map<String, String> collectRacks() {
    return mergeSummaries(MemberSummary::getRacksMap);
  }

  private Map<String, String> collectClientAddresses() {
    return mergeSummaries(MemberSummary::getClientAddressesMap);
  }

  private Map<String, String> mergeSummaries(Function<MemberSummary, Map<String, String>> field) {
    Map<String, String> entries = new TreeMap<>();
    summariesSupplier.get().stream()
        .filter(summary -> summary.getClusterId().equals(clusterId))
        .forEach(summary -> entries.putAll(field.apply(summary)));
    return entries;
  }

  void start() {
    loop.execute(this::startRound);
  }

  private void startRound() {
    if (closed) {
      return;
    }
    ServerVersions evidence = getEvidence();
    summariesSupplier.get().stream()
        .filter(summary -> summary.getClusterId().equals(clusterId))
        .flatMap(ElectionRules::listServers)
        .filter(server -> !evidence.hasVersion(server))
        .forEach(this::pingServer);
    loop.schedule(ROUND_INTERVAL_NANOS, this::startRound);
  }

  private void pingServer(String server) {
    if (!pendingServers.add(server)) {
      return;
    }
    RpcChannel channel = new RpcChannel(loop, network, Address.parse(server));
    loop.observe(
        channel.call(Methods.PING, Empty.getDefaultInstance(), PING_TIMEOUT_NANOS),
        response -> finishPing(server, channel, response.getHighestMetadataVersion()),
        failure -> finishPing(server, channel, 0));
  }

  private void finishPing(String server, RpcChannel channel, long version) {
    channel.disconnect();
    pendingServers.remove(server);
    versions.put(server, version);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
  }
}
