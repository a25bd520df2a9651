package io.rowshard.protocol.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches one port's requests, in arrival order, after checking the caller's role. A malformed
 * request, or a peer that stops reading responses, closes that connection alone.
 */
public final class RpcServer {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  /** Each refusal for a caller's role is logged. Further ones cost the caller a new handshake. */
  private static final int MAX_REFUSAL_COUNT = 128;

  /** Serves one method. */
  public interface Handler<Q, R> {
    void handle(Q request, Responder<R> responder);
  }

  /** Tells, on any thread, how long a request may wait, from the first two bytes of its body. */
  public interface DeferralRule {
    long getMaxDelayNanos(int methodId, int firstBodyShort);
  }

  private record Binding<Q, R>(Method<Q, R> method, Handler<Q, R> handler) {}

  private final Network network;
  private final long maxPendingBytes;
  private final @Nullable Binding<?, ?>[] bindings = new Binding<?, ?>[256];

  /**
   * A connection is closed when a response would queue behind {@code maxPendingBytes}, not counting
   * the one response that crossed that limit.
   */
  public RpcServer(Network network, long maxPendingBytes) {
    this.network = network;
    this.maxPendingBytes = maxPendingBytes;
  }

  public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
    checkState(bindings[method.id()] == null, "method id %s is registered twice", method.id());
    bindings[method.id()] = new Binding<>(method, handler);
  }

  public Network.Listener listen(Address address, int maxFrameBytes) throws IOException {
    return network.listen(address, maxFrameBytes, Peer::new);
  }

  /**
   * Listens for thousands of clients, whose deferrable requests may be dispatched a little late.
   */
  public Network.Listener listenForClients(Address address, int maxFrameBytes, DeferralRule rule)
      throws IOException {
    return network.listenForClients(
        address, maxFrameBytes, frame -> Frames.getMaxDelayNanos(frame, rule), Peer::new);
  }

  /** One accepted connection. */
  final class Peer implements Connection.Handler, RpcPeer {
    private final Connection connection;
    private boolean connected = true;
    private @Nullable Runnable disconnectListener;
    private @Nullable Object attachment;
    private int minBacklogBytes;
    private Runnable backlogListener = () -> {};
    private long sentBytes;
    private long refusalCount;

    /** The size of the last response that was sent within the limit. */
    private int exemptBytes;

    private Peer(Connection connection) {
      this.connection = connection;
    }

    ClusterVersion getMaxClusterVersion() {
      return connection instanceof VerifiedConnection verified
          ? verified.getPeerMaxClusterVersion()
          : ClusterVersion.LATEST;
    }

    String getClusterId() {
      return connection instanceof VerifiedConnection verified ? verified.getPeerClusterId() : "";
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (Connection.isKeepAlive(frame)) {
        connection.sendKeepAlive();
        return;
      }
      int methodId;
      int callId;
      try {
        methodId = Frames.readTag(frame);
        callId = frame.readInt();
      } catch (IOException | IndexOutOfBoundsException e) {
        closeWithWarning("malformed header: " + e.getMessage());
        return;
      }
      Binding<?, ?> binding = bindings[methodId];
      if (binding == null) {
        new Responder<>(this, Codec.RAW, callId)
            .fail(RpcException.createUnsupported("method " + methodId + " on this port"));
      } else {
        dispatchRequest(binding, callId, frame);
      }
    }

    private <Q, R> void dispatchRequest(Binding<Q, R> binding, int callId, ByteBuf body) {
      Method<Q, R> method = binding.method();
      Responder<R> responder = new Responder<>(this, method.responseCodec(), callId);
      PeerIdentity caller = getIdentity();
      if (!caller.role().includes(method.requiredRole())) {
        AuditLog.recordRefusal(method, body, caller, ++refusalCount);
        // The earlier refusals must have been sent, or the caller would repeat all of them.
        if (refusalCount > MAX_REFUSAL_COUNT && connection.getPendingBytes() == 0) {
          closeWithWarning("it has had " + refusalCount + " calls refused for its role");
          return;
        }
        responder.fail(
            Code.PERMISSION_DENIED,
            "%s needs role %s, but certificate '%s' has role %s"
                .formatted(method.name(), method.requiredRole(), caller.name(), caller.role()));
        return;
      }
      if (body.readableBytes() > method.maxRequestBytes()) {
        responder.fail(
            Code.INVALID_ARGUMENT,
            "%s request of %d bytes exceeds the limit of %d bytes"
                .formatted(method.name(), body.readableBytes(), method.maxRequestBytes()));
        return;
      }
      Q request;
      try {
        request = method.requestCodec().decode(body);
        if (request instanceof Message message) {
          UnknownOptions.checkMessage(message);
        }
      } catch (RpcException e) {
        responder.fail(e);
        return;
      } catch (IOException | IndexOutOfBoundsException e) {
        closeWithWarning("malformed " + method.name() + " request: " + e.getMessage());
        return;
      }
      binding.handler().handle(request, responder);
    }

    <T> void send(int tag, int callId, Codec<T> codec, T body) {
      if (!connected) {
        return;
      }
      long pendingBytes = connection.getPendingBytes();
      if (pendingBytes - exemptBytes > maxPendingBytes) {
        closeWithWarning("the peer has not read " + pendingBytes + " bytes of responses");
        return;
      }
      ByteBuf frame = Frames.encode(network.getAllocator(), tag, callId, codec, body);
      if (pendingBytes <= maxPendingBytes) {
        exemptBytes = frame.readableBytes();
      }
      sentBytes += frame.readableBytes();
      boolean isBacklogged = pendingBytes + frame.readableBytes() >= minBacklogBytes;
      connection.send(frame);
      if (isBacklogged) {
        backlogListener.run();
      }
    }

    @Override
    public void setBacklogListener(int minPendingBytes, Runnable listener) {
      minBacklogBytes = minPendingBytes;
      backlogListener = listener;
    }

    @Override
    public @Nullable Object getAttachment() {
      return attachment;
    }

    @Override
    public void setAttachment(Object attachment) {
      this.attachment = attachment;
    }

    @Override
    public long getSentBytes() {
      return sentBytes;
    }

    @Override
    public long getFrameProgressBytes() {
      return connected ? connection.getFrameProgressBytes() : 0;
    }

    @Override
    public long getPendingBytes() {
      return connected ? connection.getPendingBytes() : 0;
    }

    private void closeWithWarning(String reason) {
      LOG.warn("Closing a connection of '{}': {}", getIdentity().name(), reason);
      close();
    }

    @Override
    public void close() {
      connected = false;
      connection.close();
    }

    @Override
    public void onClose(IOException cause) {
      connected = false;
      if (disconnectListener != null) {
        disconnectListener.run();
      }
    }

    @Override
    public String getHost() {
      return connection.getPeerHost();
    }

    PeerIdentity getIdentity() {
      return connection.getPeerIdentity();
    }

    @Override
    public boolean isConnected() {
      return connected;
    }

    @Override
    public void setDisconnectListener(Runnable listener) {
      disconnectListener = listener;
    }
  }
}
