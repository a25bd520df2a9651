import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Measures a Netty server that only acknowledges requests: its round trip and CPU per request. */
final class LoopbackProbe {
  private static final int REQUEST_BYTES = 1_400;
  private static final int REPLY_BYTES = 32;
  private static final int CONNECTION_COUNT = 4_000;
  private static final int REQUESTS_PER_SECOND = 5_000;
  private static final int MEASURED_SECONDS = 5;
  private static final ByteBuffer BUFFER = ByteBuffer.allocateDirect(REQUEST_BYTES);

  private static final class Responder extends ChannelInboundHandlerAdapter {
    private int pendingBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      pendingBytes += ((ByteBuf) message).readableBytes();
      ((ByteBuf) message).release();
      for (; pendingBytes >= REQUEST_BYTES; pendingBytes -= REQUEST_BYTES) {
        context.writeAndFlush(context.alloc().ioBuffer(REPLY_BYTES).writeZero(REPLY_BYTES));
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      SocketAddress address = startServer(loop);
      SocketChannel[] connections = new SocketChannel[CONNECTION_COUNT];
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        connections[index] = SocketChannel.open(address);
        connections[index].setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
      long roundTripNanos = measureRoundTripNanos(connections[0]);
      sendRequests(connections, REQUESTS_PER_SECOND); // Warm-up.
      int requestCount = REQUESTS_PER_SECOND * MEASURED_SECONDS;
      long startCpuNanos = getCpuNanos(loop);
      sendRequests(connections, requestCount);
      System.out.printf(
          "loopback round trip p50 %.0f us; server CPU %.1f us per request%n",
          roundTripNanos / 1e3, (getCpuNanos(loop) - startCpuNanos) / 1e3 / requestCount);
    } finally {
      loop.shutdownGracefully();
    }
  }

  private static SocketAddress startServer(EventLoopGroup loop) throws InterruptedException {
    return new ServerBootstrap()
        .group(loop)
        .channel(EpollServerSocketChannel.class)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new Responder());
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .sync()
        .channel()
        .localAddress();
  }

  private static long measureRoundTripNanos(SocketChannel connection) throws IOException {
    long[] nanos = new long[40_000];
    for (int index = 0; index < nanos.length; index++) {
      long startNanos = System.nanoTime();
      connection.write(BUFFER.clear());
      for (BUFFER.clear().limit(REPLY_BYTES); BUFFER.hasRemaining(); ) {
        connection.read(BUFFER);
      }
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[nanos.length / 2];
  }

  /** Poisson arrivals. The few replies of each connection stay in its socket buffer. */
  private static void sendRequests(SocketChannel[] connections, int count) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long dueNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      dueNanos += (long) (random.nextExponential() * 1e9 / REQUESTS_PER_SECOND);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      connections[random.nextInt(connections.length)].write(BUFFER.clear());
    }
  }

  private static long getCpuNanos(EventLoopGroup loop) throws Exception {
    return loop.submit(() -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()).get();
  }
}
