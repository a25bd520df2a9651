package io.rowshard.protocol.rpc;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.Handshake;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection of a {@link ClusterNetwork}. Each end sends its handshake first, and again when it
 * learns its cluster or which node it expects, and delivers a frame only while the two handshakes
 * match.
 *
 * <p>Requests follow the handshake without waiting for the peer's, so it costs no round trip. That
 * is safe because frames arrive in order: the receiver has judged the sender's latest handshake
 * before it sees the next request.
 */
final class VerifiedConnection implements Connection, Connection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(VerifiedConnection.class);
  private static final Codec<Handshake> CODEC = Codec.of(Handshake.parser());
  private static final int MAX_HANDSHAKE_BYTES = 4 << 10;

  private final ClusterNetwork network;

  /** The address to which this end connected, or null if it accepted the connection. */
  private final @Nullable Address target;

  /** Where this end has looked for {@link #target}, or null once the attempt has an outcome. */
  private @Nullable Address pendingEndpoint;

  private final Connection transport;
  private final Handler handler;
  private @Nullable Handshake peer;
  private boolean verified;

  /** Kept apart from {@link #peer}, which each request would otherwise load. */
  private @Nullable PeerIdentity impersonatedClient;

  /** Whether only the node whose own address is {@link #target} may answer. */
  private boolean expectsNode;

  private VerifiedConnection(
      ClusterNetwork network,
      @Nullable Address target,
      Function<Handler, Connection> transportFactory,
      Function<Connection, Handler> handlerFactory) {
    this.network = network;
    this.target = target;
    expectsNode = target != null && !network.isAlias(target);
    transport = transportFactory.apply(this);
    network.addConnection(this);
    sendHandshake();
    handler = handlerFactory.apply(this);
  }

  static Connection connect(
      ClusterNetwork network, Network transport, Address address, Handler handler) {
    Address endpoint = network.getFallbackHosts().selectEndpoint(address);
    VerifiedConnection connection =
        new VerifiedConnection(
            network, address, self -> transport.connect(endpoint, self), self -> handler);
    connection.pendingEndpoint = endpoint;
    return connection;
  }

  static Handler accept(
      ClusterNetwork network, Connection transport, Function<Connection, Handler> acceptor) {
    return new VerifiedConnection(network, null, self -> transport, acceptor);
  }

  String getPeerClusterId() {
    return peer == null ? "" : peer.getClusterId();
  }

  ClusterVersion getPeerMaxClusterVersion() {
    return ClusterVersion.fromNumber(peer == null ? 0 : peer.getMaxClusterVersion());
  }

  void sendHandshake() {
    verified = peer != null && findMismatch(peer) == null && !network.isOtherNode(peer);
    Handshake.Builder handshake = network.getHandshake().toBuilder();
    if (expectsNode && target != null) {
      handshake
          .setExpectedAddress(target.toString())
          .setExpectedCoordinatorNumber(network.getCoordinatorNumber(target));
    } else if (peer != null && network.isOtherNode(peer)) {
      handshake.setUnexpectedAddress(network.getOwnAddress());
    }
    transport.send(
        Frames.encode(network.getAllocator(), Frames.HANDSHAKE, 0, CODEC, handshake.build()));
  }

  /** Names the expected node, if the target has ceased to be an alias. */
  void updateExpectation() {
    if (!expectsNode && target != null && !network.isAlias(target)) {
      expectsNode = true;
      sendHandshake();
    }
  }

  @Override
  public void onOpen() {
    handler.onOpen();
  }

  @Override
  public void onFrame(ByteBuf frame) {
    network.announceRenewal();
    if (Frames.trySkipHandshakeHeader(frame)) {
      try {
        handleHandshake(decodeHandshake(frame));
      } catch (IOException e) {
        closeWithFailure(e);
      }
    } else if (Connection.isKeepAlive(frame)) {
      handler.onFrame(frame);
    } else if (verified) {
      finishAttempt(/* isSuccess= */ true); // Another node sends a handshake too, but no response.
      handler.onFrame(frame);
    } else if (peer == null) {
      String reason = "the peer sent no handshake, so it is an older release or another program";
      LOG.debug("Closing a connection of '{}': {}", getPeerIdentity().name(), reason);
      closeWithFailure(new IOException(reason));
    }
  }

  @Override
  public void onPartialFrame() {
    if (verified) {
      handler.onPartialFrame();
    }
  }

  private static Handshake decodeHandshake(ByteBuf body) throws IOException {
    if (body.readableBytes() > MAX_HANDSHAKE_BYTES) {
      throw new IOException(
          "handshake of %d bytes exceeds the limit of %d bytes"
              .formatted(body.readableBytes(), MAX_HANDSHAKE_BYTES));
    }
    return CODEC.decode(body);
  }

  private void handleHandshake(Handshake handshake) throws IOException {
    String mismatch = findMismatch(handshake);
    peer = handshake;
    impersonatedClient =
        !handshake.getImpersonatedClient().isEmpty()
                && transport.getPeerIdentity().role().includes(PeerIdentity.Role.ADMIN)
            ? new PeerIdentity(PeerIdentity.Role.CLIENT, handshake.getImpersonatedClient())
            : null;
    verified = mismatch == null && !network.isOtherNode(handshake);
    if (target != null) {
      if (mismatch != null) {
        throw new HandshakeException(mismatch);
      }
      if (!handshake.getUnexpectedAddress().isEmpty()) {
        throw new WrongNodeException(
            handshake.getUnexpectedAddress(), network.getCoordinatorNumber(target) > 0);
      }
      network.recordPeer(target, handshake);
    } else if (!verified) {
      // Closing here would reset a connection with unread requests, and the caller could miss the
      // cause. It finds that in this frame, and closes the connection itself.
      sendHandshake();
    }
  }

  private @Nullable String findMismatch(Handshake remote) {
    Handshake local = network.getHandshake();
    if (remote.getProtocolVersion() < local.getMinProtocolVersion()
        || local.getProtocolVersion() < remote.getMinProtocolVersion()) {
      return "the peer supports protocol versions %d to %d, but this process %d to %d"
          .formatted(
              remote.getMinProtocolVersion(),
              remote.getProtocolVersion(),
              local.getMinProtocolVersion(),
              local.getProtocolVersion());
    }
    if (!remote.getClusterId().isEmpty()
        && !local.getClusterId().isEmpty()
        && !remote.getClusterId().equals(local.getClusterId())) {
      return "the peer belongs to another cluster: it has cluster_id=%s, but this process has cluster_id=%s"
          .formatted(remote.getClusterId(), local.getClusterId());
    }
    return null;
  }

  private void finishAttempt(boolean isSuccess) {
    if (pendingEndpoint != null && target != null) {
      network.getFallbackHosts().recordAttempt(target, pendingEndpoint, isSuccess);
      pendingEndpoint = null;
    }
  }

  private void closeWithFailure(IOException cause) {
    transport.rejectPeer();
    onClose(cause);
  }

  @Override
  public void onClose(IOException cause) {
    finishAttempt(/* isSuccess= */ false);
    network.removeConnection(this);
    handler.onClose(cause);
  }

  @Override
  public void send(ByteBuf frame) {
    transport.send(frame);
  }

  @Override
  public void sendDeferrable(ByteBuf frame) {
    transport.sendDeferrable(frame);
  }

  @Override
  public void sendKeepAlive() {
    transport.sendKeepAlive();
  }

  @Override
  public void setMaxInputDelay(long delayNanos) {
    transport.setMaxInputDelay(delayNanos);
  }

  @Override
  public long getFrameProgressBytes() {
    return transport.getFrameProgressBytes();
  }

  @Override
  public long getPendingBytes() {
    return transport.getPendingBytes();
  }

  @Override
  public String getPeerHost() {
    return transport.getPeerHost();
  }

  @Override
  public PeerIdentity getPeerIdentity() {
    return impersonatedClient != null ? impersonatedClient : transport.getPeerIdentity();
  }

  @Override
  public void close() {
    finishAttempt(/* isSuccess= */ false);
    network.removeConnection(this);
    transport.close();
  }
}
