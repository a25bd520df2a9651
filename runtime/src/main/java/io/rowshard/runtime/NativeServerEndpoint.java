package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UDP socket of a {@link DatagramServer}, on a loop of its own. That loop sleeps while requests
 * may wait in the socket, and then reads them with {@code recvmmsg}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure to close a socket leaves nothing to do.
final class NativeServerEndpoint extends SimpleChannelInboundHandler<DatagramPacket>
    implements DatagramEndpoint {
  private static final Logger LOG = LoggerFactory.getLogger(NativeServerEndpoint.class);

  /** Linux limits this to {@code net.core.rmem_max} and {@code net.core.wmem_max}. */
  private static final int BUFFER_BYTES = 4 << 20;

  /** What Linux charges to the buffer for a datagram of full size. */
  private static final int KERNEL_DATAGRAM_BYTES = 2304;

  private static final int MAX_BURST_BYTES = DatagramHeader.MAX_FRAGMENT_COUNT * MAX_DATAGRAM_BYTES;
  private static final int BURSTS_PER_READ = 16;
  private static final int MAX_BURSTS_PER_EVENT = 1024;
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(50);
  private static final double RATE_DECAY = 0.75;

  private final NettyEventLoop loop;
  private final EpollDatagramChannel channel;
  private final Socket socket;
  private final int capacityCount;
  private @Nullable DatagramServer server;

  // Their ratio is the recent time between datagrams. Both decay with each read.
  private double recentCount;
  private double recentNanos;

  private long lastReadNanos;
  private long nextReadNanos;

  private NativeServerEndpoint(NettyEventLoop loop, EpollDatagramChannel channel) {
    this.loop = loop;
    this.channel = channel;
    socket = (Socket) channel.fd();
    channel
        .config()
        .setAllocator(NettyNetwork.ALLOCATOR)
        .setReceiveBufferSize(BUFFER_BYTES)
        .setSendBufferSize(BUFFER_BYTES)
        .setMaxDatagramPayloadSize(MAX_BURST_BYTES)
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(BURSTS_PER_READ * MAX_BURST_BYTES)
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_BURSTS_PER_EVENT));
    Transport.trySetUdpOption(socket, Transport.UDP_GRO, 1);
    capacityCount = channel.config().getReceiveBufferSize() / KERNEL_DATAGRAM_BYTES;
  }

  static NativeServerEndpoint bind(NettyEventLoop loop, InetSocketAddress address)
      throws IOException {
    try {
      EpollDatagramChannel channel = Transport.createDatagramSocket(address.getAddress());
      try {
        NativeServerEndpoint endpoint = new NativeServerEndpoint(loop, channel);
        endpoint.socket.bind(address);
        return endpoint;
      } catch (IOException | ChannelException e) {
        channel.fd().close();
        throw e;
      }
    } catch (ChannelException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Starts to pass datagrams to {@code receiver}. Thread-safe. */
  void start(DatagramServer receiver) {
    loop.execute(
        () -> {
          server = receiver;
          channel.pipeline().addLast(this);
          loop.getIoLoop().register(channel);
          channel.read();
          loop.getIoLoop().setPollDelay(() -> nextReadNanos - loop.getMonotonicNanos());
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    while (packet.content().isReadable()) {
      recentCount++;
      requireNonNull(server)
          .receiveDatagram(DatagramEndpoint.readDatagram(packet.content()), packet.sender());
    }
  }

  /** At the recent rate, the socket fills to a quarter before the next read. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long nowNanos = loop.getMonotonicNanos();
    recentNanos += Math.min(nowNanos - lastReadNanos, MAX_SAMPLE_NANOS);
    long fillNanos = (long) (recentNanos / Math.max(1, recentCount) * capacityCount / 4);
    nextReadNanos = Math.min(requireNonNull(server).getNextReadNanos(), nowNanos + fillNanos);
    lastReadNanos = nowNanos;
    recentCount *= RATE_DECAY;
    recentNanos *= RATE_DECAY;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof IOException) {
      LOG.debug("Cannot receive a datagram", failure);
    } else {
      loop.abort(failure);
    }
  }

  @Override
  public void sendBurst(ByteBuf burst, InetSocketAddress target) {
    Transport.sendDatagrams(socket, burst, target);
  }

  /** Thread-safe. */
  @Override
  public void close() {
    loop.execute(channel::close);
  }
}
