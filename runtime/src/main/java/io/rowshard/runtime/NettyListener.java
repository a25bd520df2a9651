package io.rowshard.runtime;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket and the connections that it accepted. Confined to the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure to close a socket leaves nothing to do.
final class NettyListener extends ChannelInboundHandlerAdapter implements Network.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(NettyListener.class);
  private static final long ACCEPT_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final ServerSocketChannel channel;
  private final Consumer<SocketChannel> socketAcceptor;
  private final Set<SocketChannel> sockets = ConcurrentHashMap.newKeySet();
  private final long maxConnectionCount = computeMaxConnectionCount();

  private NettyListener(
      EventLoop eventLoop, ServerSocketChannel channel, Consumer<SocketChannel> socketAcceptor) {
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.socketAcceptor = socketAcceptor;
  }

  static NettyListener bind(
      NettyEventLoop eventLoop, Address address, Consumer<SocketChannel> socketAcceptor)
      throws IOException {
    checkState(eventLoop.getIoLoop().inEventLoop(), "listen() must be called on the event loop");
    InetAddress host = InetAddress.getByName(address.host());
    ServerSocketChannel channel = Transport.createServerSocket(host);
    NettyListener listener = new NettyListener(eventLoop, channel, socketAcceptor);
    channel.config().setReuseAddress(true).setRecvByteBufAllocator(new AcceptBatches());
    channel.pipeline().addLast(listener);
    // On the loop's own thread, both operations complete before they return.
    ChannelFuture result = eventLoop.getIoLoop().register(channel);
    if (result.isSuccess()) {
      result = channel.bind(new InetSocketAddress(host, address.port()));
    }
    checkState(result.isDone(), "binding %s did not complete synchronously", address);
    if (!result.isSuccess()) {
      channel.close();
      throw new BindException("cannot listen on " + address + ": " + result.cause().getMessage());
    }
    return listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    SocketChannel socket = (SocketChannel) message;
    sockets.add(socket);
    socket
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelUnregistered(ChannelHandlerContext socketContext) {
                sockets.remove(socket);
              }
            });
    socketAcceptor.accept(socket);
    if (sockets.size() >= maxConnectionCount) {
      pauseAccepting(sockets.size() + " connections take three quarters of the descriptor limit");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      eventLoop.abort(failure);
    } else {
      // The socket stays readable, so retrying now would spin.
      pauseAccepting(String.valueOf(failure.getMessage()));
    }
  }

  private void pauseAccepting(String reason) {
    if (channel.config().isAutoRead()) {
      LOG.warn("Pausing accepts on {}: {}", channel.localAddress(), reason);
      channel.config().setAutoRead(false);
      eventLoop.schedule(ACCEPT_RETRY_NANOS, this::resumeAccepting);
    }
  }

  private void resumeAccepting() {
    if (sockets.size() < maxConnectionCount) {
      channel.config().setAutoRead(true);
    } else {
      eventLoop.schedule(ACCEPT_RETRY_NANOS, this::resumeAccepting);
    }
  }

  /** Keeps a quarter of the descriptors for files and for the other ports. */
  private static long computeMaxConnectionCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount() / 4 * 3
        : Long.MAX_VALUE;
  }

  @Override
  public void close() {
    channel.close();
    sockets.stream().filter(SocketChannel::isRegistered).forEach(SocketChannel::close);
  }
}
