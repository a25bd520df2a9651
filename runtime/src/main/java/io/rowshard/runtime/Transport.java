package io.rowshard.runtime;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketChannelConfig;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects native epoll where its library loads, and the JDK's selector elsewhere. */
final class Transport {
  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final int KEEP_ALIVE_IDLE_SECONDS = 60;
  private static final int KEEP_ALIVE_INTERVAL_SECONDS = 10;
  private static final int KEEP_ALIVE_PROBE_COUNT = 6;

  /** Linux's option 16 of the level {@code IPPROTO_TCP}. */
  static final ChannelOption<Integer> TCP_THIN_LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", 6, 16);

  private static final int SOL_UDP = 17;

  /** The size into which the kernel or the network card splits a larger send, or 0. */
  static final int UDP_SEGMENT = 103;

  /** Whether the kernel may join the datagrams of one sender into a burst. */
  static final int UDP_GRO = 104;

  private Transport() {}

  static IoHandlerFactory createHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Class<? extends SocketChannel> getSocketClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  static SocketChannel createSocket(InetAddress host) {
    return Epoll.isAvailable() ? new EpollSocketChannel(getFamily(host)) : new NioSocketChannel();
  }

  static ServerSocketChannel createServerSocket(InetAddress host) {
    return Epoll.isAvailable()
        ? new EpollServerSocketChannel(getFamily(host))
        : new NioServerSocketChannel();
  }

  static boolean supportsDatagrams() {
    return Epoll.isAvailable();
  }

  static EpollDatagramChannel createDatagramSocket(InetAddress host) {
    return new EpollDatagramChannel(getFamily(host));
  }

  /** Consumes {@code bytes}, which are lost if the socket is closed or full. */
  static void sendPacket(Socket socket, ByteBuf bytes, InetSocketAddress target)
      throws IOException {
    if (socket.isOpen() && bytes.hasMemoryAddress()) {
      socket.sendToAddress(
          bytes.memoryAddress(),
          bytes.readerIndex(),
          bytes.writerIndex(),
          target.getAddress(),
          target.getPort());
    } else if (socket.isOpen()) {
      socket.sendTo(
          bytes.nioBuffer(), 0, bytes.readableBytes(), target.getAddress(), target.getPort());
    }
    bytes.skipBytes(bytes.readableBytes());
  }

  /** Sends each datagram of {@code burst} by itself, and releases it. */
  static void sendDatagrams(Socket socket, ByteBuf burst, InetSocketAddress target) {
    try {
      while (burst.isReadable()) {
        sendPacket(socket, DatagramEndpoint.readDatagram(burst), target);
      }
    } catch (IOException e) {
      LOG.debug("Cannot send a datagram to {}", target, e);
    } finally {
      burst.release();
    }
  }

  /** Sets an option of the level {@code SOL_UDP}, and returns false if the kernel lacks it. */
  static boolean trySetUdpOption(Socket socket, int option, int value) {
    try {
      socket.setIntOpt(SOL_UDP, option, value);
      return true;
    } catch (IOException | ChannelException e) {
      LOG.debug("Cannot set UDP option {} to {}", option, value, e);
      return false;
    }
  }

  /** Closes an idle socket two minutes after its peer vanishes. Linux's default is two hours. */
  static void enableKeepAlive(SocketChannel channel) {
    SocketChannelConfig config = channel.config().setKeepAlive(true);
    if (config instanceof EpollSocketChannelConfig epoll) {
      epoll
          .setTcpKeepIdle(KEEP_ALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(KEEP_ALIVE_INTERVAL_SECONDS)
          .setTcpKeepCnt(KEEP_ALIVE_PROBE_COUNT);
    } else {
      config.setOption(NioChannelOption.of(TCP_KEEPIDLE), KEEP_ALIVE_IDLE_SECONDS);
      config.setOption(NioChannelOption.of(TCP_KEEPINTERVAL), KEEP_ALIVE_INTERVAL_SECONDS);
      config.setOption(NioChannelOption.of(TCP_KEEPCOUNT), KEEP_ALIVE_PROBE_COUNT);
    }
  }

  /**
   * Keeps the first six retransmission timeouts from doubling while fewer than four packets are in
   * flight. Such a connection has no later packet that would reveal a loss, so a few losses in a
   * row would stall it for seconds. The JDK's selector ignores the option.
   */
  static void enableLinearRetransmissionTimeouts(SocketChannel channel) {
    channel.config().setOption(TCP_THIN_LINEAR_TIMEOUTS, 1);
  }

  /** Returns the descriptor of {@code channel}, or null if it uses the JDK's selector. */
  static @Nullable Socket getNativeSocket(Channel channel) {
    return channel instanceof EpollSocketChannel epoll && epoll.fd() instanceof Socket socket
        ? socket
        : null;
  }

  private static SocketProtocolFamily getFamily(InetAddress host) {
    return host instanceof Inet4Address ? SocketProtocolFamily.INET : SocketProtocolFamily.INET6;
  }
}
