package io.rowshard.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.internal.health.MonitoredServer;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client's connections, one per server, and the choice of a server when any will do. */
public final class ServerChannels {
  private static final long AVOID_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final ClusterNetwork network;
  private final List<Address> bootstrapServers;
  private final LocationCache cache;
  private final Map<Address, RpcChannel> channels = new LinkedHashMap<>();
  private final Map<Address, Long> avoidedUntilNanos = new HashMap<>();

  /** The servers whose map request has failed since the last map arrived. */
  private final Set<Address> failedSources = new LinkedHashSet<>();

  private @Nullable RpcChannel lastResponder;

  /** Like {@link #lastResponder}, but the reply to a read counts too. */
  private @Nullable RpcChannel lastUsedChannel;

  ServerChannels(
      EventLoop loop, ClusterNetwork network, List<Address> bootstrapServers, LocationCache cache) {
    this.loop = loop;
    this.network = network;
    this.bootstrapServers = bootstrapServers;
    this.cache = cache;
  }

  String getClusterId() {
    return network.getClusterId();
  }

  /** Returns the map's live servers, or the bootstrap servers until it has any. */
  List<Address> getKnownServers() {
    return cache.getLiveServers().isEmpty() ? bootstrapServers : cache.getLiveServers();
  }

  /** Makes the bootstrap addresses that the map lists lead only to those servers. */
  void identifyBootstrapServers() {
    network.removeAliases(cache::containsServer);
  }

  /**
   * Closes the connections to those of {@code previousServers} that are evicted and stay silent.
   * After a partition, TCP's backoff would delay the first requests on them by up to its duration.
   */
  void probeEvictedServers(List<Address> previousServers, long timeoutNanos) {
    if (previousServers.equals(cache.getLiveServers())) {
      return;
    }
    Set<Address> liveServers = new HashSet<>(cache.getLiveServers());
    for (Address address : previousServers) {
      RpcChannel channel = channels.get(address);
      if (!liveServers.contains(address) && channel != null && channel.isOpen()) {
        // A channel disconnects when a call times out without any frame.
        loop.observe(
            channel.call(Methods.GET, MonitoredServer.PROBE, timeoutNanos),
            response -> {},
            failure -> {});
      }
    }
  }

  public RpcChannel getChannel(Address address) {
    return channels.computeIfAbsent(address, this::createChannel);
  }

  /** Returns a separate channel, which the caller must disconnect. */
  RpcChannel createChannel(Address address) {
    return new RpcChannel(loop, network, address);
  }

  /** Makes {@link #chooseChannel} pass over a server that failed or is late, for a while. */
  public void avoidServer(Address address) {
    avoidedUntilNanos.put(address, loop.getMonotonicNanos() + AVOID_NANOS);
  }

  /** Like {@link #avoidServer}, and makes {@link #chooseChannel} try all other servers first. */
  void recordFetchFailure(Address address) {
    avoidServer(address);
    failedSources.add(address);
  }

  void clearFetchFailures() {
    failedSources.clear();
  }

  boolean hasUntriedBootstrapServer() {
    return !failedSources.containsAll(bootstrapServers);
  }

  private List<Address> listUntried(List<Address> servers) {
    return servers.stream().filter(address -> !failedSources.contains(address)).toList();
  }

  /**
   * Returns the channel of a random live server, other than {@code excluded} if possible. Bootstrap
   * servers are the fallback, so the client recovers even if all the servers it knows are gone.
   */
  public RpcChannel chooseChannel(@Nullable Address excluded) {
    List<Address> liveServers = cache.getLiveServers();
    Address address = chooseResponsive(listUntried(liveServers), excluded);
    if (address == null) {
      address = chooseResponsive(listUntried(bootstrapServers), excluded);
    }
    if (address == null) {
      address = chooseResponsive(liveServers, excluded);
    }
    if (address == null) {
      address = chooseResponsive(bootstrapServers, excluded);
    }
    if (address == null) {
      address =
          chooseRandom(Stream.concat(liveServers.stream(), bootstrapServers.stream()).toList());
    }
    return getChannel(address);
  }

  public void recordReply(RpcChannel channel) {
    lastResponder = channel;
    lastUsedChannel = channel;
    avoidedUntilNanos.remove(channel.getAddress());
    failedSources.remove(channel.getAddress());
  }

  public void recordReadReply(RpcChannel channel) {
    lastUsedChannel = channel;
  }

  /** Returns null if that channel's server is not live in the map. */
  @Nullable RpcChannel getLastUsedChannel() {
    return lastUsedChannel != null && cache.getLiveServers().contains(lastUsedChannel.getAddress())
        ? lastUsedChannel
        : null;
  }

  /**
   * Returns the server that answered last, unless it has been avoided since. After a rack's loss,
   * it is more likely to be alive than a random one.
   */
  RpcChannel chooseLastResponder(@Nullable Address excluded) {
    return choosePreferred(lastResponder, excluded);
  }

  /** Returns {@code channel}, or another one if it is null or its server is avoided. */
  RpcChannel choosePreferred(@Nullable RpcChannel channel, @Nullable Address excluded) {
    return channel != null && chooseResponsive(List.of(channel.getAddress()), null) != null
        ? channel
        : chooseChannel(excluded);
  }

  boolean hasResponsiveServer() {
    return chooseResponsive(cache.getLiveServers(), null) != null;
  }

  /** Returns whether a connection is open, or a bootstrap server has not failed recently. */
  boolean mayReachAnyServer() {
    return channels.values().stream().anyMatch(RpcChannel::isOpen)
        || hasResponsiveBootstrapServer();
  }

  boolean hasResponsiveBootstrapServer() {
    return chooseResponsive(bootstrapServers, null) != null;
  }

  /** Returns whether most bootstrap servers are incompatible, and every live server has failed. */
  boolean isClusterIncompatible() {
    long incompatibleCount =
        bootstrapServers.stream()
            .map(this::getChannel)
            .filter(RpcChannel::isPeerIncompatible)
            .count();
    return 2 * incompatibleCount > bootstrapServers.size() && !hasResponsiveServer();
  }

  List<Address> listResponsiveBootstrapServers() {
    return listResponsive(bootstrapServers, null);
  }

  private @Nullable Address chooseResponsive(List<Address> servers, @Nullable Address excluded) {
    List<Address> candidates = listResponsive(servers, excluded);
    return candidates.isEmpty() ? null : chooseRandom(candidates);
  }

  private List<Address> listResponsive(List<Address> servers, @Nullable Address excluded) {
    long nowNanos = loop.getMonotonicNanos();
    return servers.stream()
        .filter(address -> avoidedUntilNanos.getOrDefault(address, 0L) <= nowNanos)
        .filter(address -> !address.equals(excluded))
        .toList();
  }

  private Address chooseRandom(List<Address> servers) {
    return servers.get(loop.getRandom().nextInt(servers.size()));
  }

  public void disconnectAll() {
    List.copyOf(channels.values()).forEach(RpcChannel::disconnect);
  }
}
