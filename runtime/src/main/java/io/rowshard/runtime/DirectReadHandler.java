package io.rowshard.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets each {@link NettyConnection} read a small input itself, through its {@link DirectSocket}.
 * All other events go to the channel. Netty's epoll is level-triggered, so unread bytes are
 * reported again. Confined to one loop.
 */
final class DirectReadHandler implements IoHandler {
  private final IoHandler transport;
  private final BooleanSupplier isReceiverFull;

  /** While {@code isReceiverFull}, the channels read, and {@link ReceiveBuffers} limits them. */
  DirectReadHandler(IoHandler transport, BooleanSupplier isReceiverFull) {
    this.transport = transport;
    this.isReceiverFull = isReceiverFull;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (handle instanceof EpollIoHandle epollHandle
        && findLastHandler(handle) instanceof NettyConnection connection) {
      return transport.register(new SocketHandle(epollHandle, connection));
    }
    return transport.register(handle);
  }

  private static @Nullable ChannelHandler findLastHandler(IoHandle handle) {
    return handle instanceof Channel.Unsafe channelHandle
        ? channelHandle.voidPromise().channel().pipeline().last()
        : null;
  }

  @Override
  public void initialize() {
    transport.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return transport.run(context);
  }

  @Override
  public void wakeup() {
    transport.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return transport.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    transport.prepareToDestroy();
  }

  @Override
  public void destroy() {
    transport.destroy();
  }

  private final class SocketHandle implements EpollIoHandle {
    private final EpollIoHandle channelHandle;
    private NettyConnection connection;

    SocketHandle(EpollIoHandle channelHandle, NettyConnection connection) {
      this.channelHandle = channelHandle;
      this.connection = connection;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (connection.isClosed()
          && findLastHandler(channelHandle) instanceof NettyConnection successor) {
        connection = successor; // See AbandonedHandshakes.
      }
      if (!((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)
          || isReceiverFull.getAsBoolean()
          || !connection.tryReceiveDirectly()) {
        channelHandle.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channelHandle.fd();
    }

    @Override
    public void registered() {
      channelHandle.registered();
    }

    @Override
    public void unregistered() {
      channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
      channelHandle.close();
    }
  }
}
