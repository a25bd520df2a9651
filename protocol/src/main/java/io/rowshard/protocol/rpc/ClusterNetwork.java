package io.rowshard.protocol.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Release;
import io.rowshard.protocol.proto.Handshake;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * A network that reaches only the processes of one cluster that have a compatible protocol version.
 * Table, range, log and file IDs are unique only within a cluster, so a frame from any other could
 * name the wrong data. To a caller, such a peer is a port that refuses connections.
 *
 * <p>A node's advertised address identifies it, but an outdated DNS record can lead to another
 * node. So each connection names the address that it was opened for, and any other node refuses it.
 * To the caller, the expected node is then unreachable.
 */
public final class ClusterNetwork implements Network {
  public static final int PROTOCOL_VERSION = 6;
  private static final int MIN_PROTOCOL_VERSION = 5;
  private static final int IMPERSONATION_PROTOCOL_VERSION = 6;

  /** What the process that last answered a connection to an address has said of itself. */
  private record Peer(String releaseVersion, long certificateExpiryMillis) {}

  private static final Peer UNKNOWN_PEER = new Peer("", 0);

  private final Network network;
  private final boolean joinsFirstPeer;
  private final List<Address> coordinators;
  private final Set<VerifiedConnection> connections = new LinkedHashSet<>();
  private final Map<Address, Peer> peers = new HashMap<>();

  /** The addresses that may lead to any node, such as that of a load balancer. */
  private final Set<Address> aliases = new HashSet<>();

  private final FallbackHosts fallbackHosts = new FallbackHosts();
  private Handshake handshake;
  private String ownAddress = "";
  private Predicate<Handshake> isExpected = caller -> true;

  private ClusterNetwork(
      Network network, String clusterId, boolean joinsFirstPeer, List<Address> coordinators) {
    this.coordinators = coordinators;
    this.network = network;
    this.joinsFirstPeer = joinsFirstPeer;
    handshake =
        Handshake.newBuilder()
            .setClusterId(clusterId)
            .setReleaseVersion(network.getReleaseVersionOverride().orElse(Release.VERSION))
            .setMaxClusterVersion(ClusterVersion.LATEST.getNumber())
            .setCertificateExpiryMillis(network.getCertificateExpiryMillis().orElse(0))
            .setProtocolVersion(PROTOCOL_VERSION)
            .setMinProtocolVersion(MIN_PROTOCOL_VERSION)
            .build();
  }

  /** Creates a node's network. An empty {@code clusterId} admits any until {@link #joinCluster}. */
  public static ClusterNetwork createForNode(Network network, String clusterId) {
    return createForNode(network, clusterId, List.of());
  }

  /** Creates the network of a process that calls {@code coordinators}, or is one of them. */
  public static ClusterNetwork createForNode(
      Network network, String clusterId, List<Address> coordinators) {
    return new ClusterNetwork(network, clusterId, false, coordinators);
  }

  /** Creates a client's network, which belongs for good to the cluster that answers it first. */
  public static ClusterNetwork createForClient(Network network) {
    return new ClusterNetwork(network, "", true, List.of());
  }

  /**
   * Creates a client's network over the same transport, for the cluster {@code clusterId}, or for
   * the one that answers first if that is empty.
   */
  public ClusterNetwork createForOtherCluster(String clusterId) {
    return new ClusterNetwork(network, clusterId, true, List.of());
  }

  /**
   * Limits all connections to the grants of the client {@code name}. Call it before the first one.
   * A node that cannot enforce the limit refuses them.
   */
  public void impersonateClient(String name) {
    handshake =
        handshake.toBuilder()
            .setImpersonatedClient(name)
            .setMinProtocolVersion(IMPERSONATION_PROTOCOL_VERSION)
            .build();
  }

  /** Restricts all connections, open ones included, to {@code clusterId} from their next frame. */
  public void joinCluster(String clusterId) {
    if (!clusterId.equals(handshake.getClusterId())) {
      handshake = handshake.toBuilder().setClusterId(clusterId).build();
      connections.forEach(VerifiedConnection::sendHandshake);
    }
  }

  /** Makes this server refuse each caller that expects an address other than these two. */
  public void setServerIdentity(Address clientAddress, Address peerAddress) {
    ownAddress = clientAddress.toString();
    List<String> addresses = List.of(ownAddress, peerAddress.toString());
    isExpected = caller -> addresses.contains(caller.getExpectedAddress());
  }

  /**
   * Makes the coordinator at {@code index} refuse each caller that expects another node. A caller
   * may have other names for the coordinators, and their order then identifies them.
   */
  public void setCoordinatorIdentity(int index) {
    List<String> addresses = coordinators.stream().map(Address::toString).toList();
    ownAddress = addresses.get(index);
    isExpected =
        caller ->
            addresses.contains(caller.getExpectedAddress())
                ? caller.getExpectedAddress().equals(ownAddress)
                : caller.getExpectedCoordinatorNumber() == index + 1;
  }

  /**
   * Lets connections to the node with {@code address} try {@code host} too, until its name leads to
   * it. The handshake makes a wrong {@code host} as harmless as an outdated DNS record.
   */
  public void setFallbackHost(Address address, String host) {
    fallbackHosts.setFallback(address, host);
  }

  /** Lets later connections to {@code addresses} reach any node. */
  public void addAliases(Collection<Address> addresses) {
    aliases.addAll(addresses);
  }

  /**
   * Removes the aliases that {@code isNodeAddress} identifies as a node's own address. That applies
   * to open connections from their next frame.
   */
  public void removeAliases(Predicate<Address> isNodeAddress) {
    if (aliases.removeIf(isNodeAddress)) {
      connections.forEach(VerifiedConnection::updateExpectation);
    }
  }

  /** Returns an empty string until this network has joined a cluster. */
  public String getClusterId() {
    return handshake.getClusterId();
  }

  /** Returns the release that last answered a connection to {@code address}, or an empty string. */
  public String getReleaseVersion(Address address) {
    return peers.getOrDefault(address, UNKNOWN_PEER).releaseVersion();
  }

  /** Returns the expiry of the certificate that last answered a connection to {@code address}. */
  public OptionalLong getPeerCertificateExpiryMillis(Address address) {
    long expiryMillis = peers.getOrDefault(address, UNKNOWN_PEER).certificateExpiryMillis();
    return expiryMillis == 0 ? OptionalLong.empty() : OptionalLong.of(expiryMillis);
  }

  @Override
  public OptionalLong getCertificateExpiryMillis() {
    return network.getCertificateExpiryMillis();
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    return VerifiedConnection.connect(this, network, address, handler);
  }

  @Override
  public Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    return network.listen(
        address,
        maxFrameBytes,
        connection -> VerifiedConnection.accept(this, connection, acceptor));
  }

  @Override
  public Listener listenForClients(
      Address address,
      int maxFrameBytes,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    return network.listenForClients(
        address,
        maxFrameBytes,
        maxDelayNanos,
        connection -> VerifiedConnection.accept(this, connection, acceptor));
  }

  @Override
  public boolean hasDueFrames() {
    return network.hasDueFrames();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  /** Sends the handshake again if the certificate has been renewed since it was sent. */
  void announceRenewal() {
    long expiryMillis = network.getCertificateExpiryMillis().orElse(0);
    if (expiryMillis != handshake.getCertificateExpiryMillis()) {
      handshake = handshake.toBuilder().setCertificateExpiryMillis(expiryMillis).build();
      connections.forEach(VerifiedConnection::sendHandshake);
    }
  }

  Handshake getHandshake() {
    return handshake;
  }

  FallbackHosts getFallbackHosts() {
    return fallbackHosts;
  }

  boolean isAlias(Address address) {
    return aliases.contains(address);
  }

  /** Returns the position of {@code address} among the coordinators from 1, or 0 for a server. */
  int getCoordinatorNumber(Address address) {
    return coordinators.indexOf(address) + 1;
  }

  /** Returns whether this node is not the one that {@code caller} expects. */
  boolean isOtherNode(Handshake caller) {
    return !caller.getExpectedAddress().isEmpty() && !isExpected.test(caller);
  }

  String getOwnAddress() {
    return ownAddress;
  }

  void recordPeer(Address address, Handshake peer) {
    peers.put(
        address, new Peer(peer.getReleaseVersion().intern(), peer.getCertificateExpiryMillis()));
    if (joinsFirstPeer && handshake.getClusterId().isEmpty()) {
      joinCluster(peer.getClusterId());
    }
  }

  void addConnection(VerifiedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(VerifiedConnection connection) {
    connections.remove(connection);
  }
}
