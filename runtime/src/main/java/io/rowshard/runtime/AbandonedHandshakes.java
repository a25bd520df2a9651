package io.rowshard.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sockets of outbound connections that were closed during their TLS handshakes, for the
 * next connection to the same address. Confined to the loop.
 *
 * <p>A restarted server queues thousands of handshakes for longer than a call's timeout. A retry on
 * a new socket would repeat the work of both ends, at the end of that queue. No frame is sent
 * before a handshake ends, so the next connection inherits none. A socket that is still here then,
 * or at the handshake's own timeout, is closed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure to close a socket leaves nothing to do.
final class AbandonedHandshakes {
  private final Map<Address, Channel> channels = new HashMap<>(0);

  /** Returns false if the caller must close {@code channel}. */
  boolean tryAddChannel(Address address, Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null
        || tls.handshakeFuture().isDone()
        || !channel.isActive()
        || channels.putIfAbsent(address, channel) != null) {
      return false;
    }
    channel.pipeline().replace(NettyConnection.class, null, new ClosingHandler(address));
    return true;
  }

  /** Returns a channel whose handshake is in progress, and whose last handler is that of TLS. */
  @Nullable Channel removeChannel(Address address) {
    Channel channel = channels.remove(address);
    if (channel == null || !channel.isActive()) {
      return null;
    }
    channel.pipeline().remove(ClosingHandler.class);
    return channel;
  }

  private final class ClosingHandler extends ChannelInboundHandlerAdapter {
    private final Address address;

    ClosingHandler(Address address) {
      this.address = address;
    }

    /** The TLS handler sends this event after a success, a failure, a close and a timeout. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent) {
        closeChannel(context.channel());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      closeChannel(context.channel());
    }

    private void closeChannel(Channel channel) {
      channels.remove(address, channel);
      channel.close();
    }
  }
}
