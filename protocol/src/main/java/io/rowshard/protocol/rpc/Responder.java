package io.rowshard.protocol.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.PeerIdentity;
import java.io.IOException;

/** Answers one call, at most once. An answer to a closed connection is discarded. */
public final class Responder<R> {
  private final RpcServer.Peer peer;
  private final Codec<R> codec;
  private final int callId;
  private Runnable responseListener = () -> {};

  Responder(RpcServer.Peer peer, Codec<R> codec, int callId) {
    this.peer = peer;
    this.codec = codec;
    this.callId = callId;
  }

  public PeerIdentity getCaller() {
    return peer.getIdentity();
  }

  /** Returns the cluster that the caller's handshake names, or an empty string. */
  public String getCallerClusterId() {
    return peer.getClusterId();
  }

  /** Returns the highest cluster version that the caller's release supports. */
  public ClusterVersion getCallerMaxClusterVersion() {
    return peer.getMaxClusterVersion();
  }

  public RpcPeer getPeer() {
    return peer;
  }

  /** Sends {@code response}, which is encoded before this returns. */
  public void respond(R response) {
    peer.send(Frames.OK, callId, codec, response);
    responseListener.run();
  }

  /** Replaces the task that runs after {@link #respond}. */
  public void setResponseListener(Runnable listener) {
    responseListener = listener;
  }

  public void fail(Code code, String message) {
    if (code == Code.OVERLOADED) {
      failAsOverloaded(0, message);
    } else {
      peer.send(code.id, callId, Codec.RAW, Unpooled.wrappedBuffer(message.getBytes(UTF_8)));
    }
  }

  /** Forwards a failure. A nested call's transport failure becomes {@link Code#UNAVAILABLE}. */
  public void fail(IOException failure) {
    Code code = RpcException.getCode(failure);
    fail(
        switch (code) {
          case TIMEOUT, DISCONNECTED, UNREACHABLE, CONNECTION_REFUSED -> Code.UNAVAILABLE;
          default -> code;
        },
        String.valueOf(failure.getMessage()));
  }

  public void failAsOverloaded(int retryAfterMillis, String message) {
    ByteBuf body =
        Unpooled.buffer().writeShort(retryAfterMillis).writeBytes(message.getBytes(UTF_8));
    peer.send(Code.OVERLOADED.id, callId, Codec.RAW, body);
  }

  /** Replaces the task that runs if the peer closes this call's connection. */
  public void setDisconnectListener(Runnable listener) {
    peer.setDisconnectListener(listener);
  }
}
