package io.rowshard.testing.process;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.rowshard.testing.process.SocketOwners.PortPair;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards each port of {@link #HOST} to the same port of 127.0.0.1, and delays or blocks the bytes
 * between chosen processes. Blocked bytes arrive after {@link #heal}, as they do with TCP, unless
 * their connection is reset first. Linux only. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or connect closes the channel.
final class FaultProxy implements AutoCloseable {
  /** The loopback address that proxied nodes advertise. */
  static final String HOST = "127.0.0.2";

  private static final String TARGET_HOST = "127.0.0.1";
  private static final Duration BLOCKED = Duration.ofDays(1);
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /** Selects directed links by the names of the sending and the receiving process. */
  interface LinkFilter extends BiPredicate<String, String> {}

  /** Received bytes, or the end of the stream if {@code bytes} is null. */
  private record Chunk(@Nullable ByteBuf bytes, long arrivalNanos, double lossDraw) {}

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CallerResolver resolver;
  private final ChannelGroup listeners = new DefaultChannelGroup(group.next());

  // Confined to the group's only thread.
  private final Set<Stream> streams = new LinkedHashSet<>();
  private LinkFilter impairedLinks = (sender, receiver) -> false;
  private Duration delay = Duration.ZERO;

  /** The share of the chunks on {@link #impairedLinks} that {@link #delay} applies to. */
  private double delayedShare;

  private SplittableRandom random = new SplittableRandom(0);

  /** {@code processNames} returns the name of each running process by its ID. */
  FaultProxy(Supplier<Map<Long, String>> processNames) {
    resolver = new CallerResolver(processNames);
  }

  /** Forwards a port to which only the process {@code callerName} connects. */
  void forwardPort(String processName, int port, String callerName) {
    listen(processName, port, ports -> CompletableFuture.completedFuture(callerName));
  }

  /** Forwards a port to which any process may connect. */
  void forwardPort(String processName, int port) {
    listen(processName, port, resolver::findCallerName);
  }

  private void listen(
      String processName, int port, Function<PortPair, CompletableFuture<String>> callerFinder) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel caller) {
                    PortPair ports = new PortPair(caller.remoteAddress().getPort(), port);
                    connectTarget(caller, callerFinder.apply(ports), processName, port);
                  }
                })
            .bind(HOST, port);
    listeners.add(binding.syncUninterruptibly().channel());
  }

  /** Delays the bytes on {@code links}, and heals all others. */
  void delayLinks(LinkFilter links, Duration newDelay) {
    impairLinks(links, newDelay, 1);
  }

  /**
   * Delays random chunks on {@code links} as their retransmission would, together with the bytes
   * behind them. Heals all other links.
   */
  void losePackets(LinkFilter links, double probability, long seed) {
    runOnLoop(() -> random = new SplittableRandom(seed));
    impairLinks(links, RETRANSMISSION_TIMEOUT, probability);
  }

  private void impairLinks(LinkFilter links, Duration newDelay, double share) {
    runOnLoop(
        () -> {
          impairedLinks = links;
          delay = newDelay;
          delayedShare = share;
          List.copyOf(streams).forEach(Stream::forwardDueChunks);
        });
  }

  /** Holds the bytes on {@code links}, and heals all others. */
  void blockLinks(LinkFilter links) {
    delayLinks(links, BLOCKED);
  }

  void heal() {
    delayLinks((sender, receiver) -> false, Duration.ZERO);
  }

  /** Closes the connections of {@code links} and drops their held bytes. */
  void resetLinks(LinkFilter links) {
    runOnLoop(
        () ->
            streams.stream()
                .filter(stream -> stream.matches(links))
                .toList()
                .forEach(Stream::abort));
  }

  /** Returns how many bytes a fault is holding back. */
  long getHeldBytes() {
    return group
        .submit(
            () ->
                streams.stream()
                    .filter(stream -> !stream.chunks.isEmpty())
                    .mapToLong(stream -> stream.queuedBytes)
                    .sum())
        .syncUninterruptibly()
        .getNow();
  }

  @Override
  public void close() {
    listeners.close().syncUninterruptibly();
    resetLinks((sender, receiver) -> true);
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    resolver.close();
  }

  private void runOnLoop(Runnable task) {
    group.submit(task).syncUninterruptibly();
  }

  private void connectTarget(
      SocketChannel caller, CompletableFuture<String> callerName, String targetName, int port) {
    CompletableFuture<String> knownName = CompletableFuture.completedFuture(targetName);
    ChannelFuture connection =
        new Bootstrap()
            .group(group)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(TARGET_HOST, port);
    connection.addListener(
        unused -> {
          Channel target = connection.channel();
          if (connection.isSuccess() && caller.isActive()) {
            new Stream(caller, target, callerName, knownName).start();
            new Stream(target, caller, knownName, callerName).start();
          } else {
            caller.close();
            target.close();
          }
        });
  }

  /** One direction of a proxied connection. */
  private final class Stream extends ChannelInboundHandlerAdapter {
    private final Channel source;
    private final Channel sink;
    private final CompletableFuture<String> senderName;
    private final CompletableFuture<String> receiverName;
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private long queuedBytes;

    Stream(
        Channel source,
        Channel sink,
        CompletableFuture<String> senderName,
        CompletableFuture<String> receiverName) {
      this.source = source;
      this.sink = sink;
      this.senderName = senderName;
      this.receiverName = receiverName;
    }

    void start() {
      streams.add(this);
      source.pipeline().addLast(this);
      source.config().setAutoRead(true);
      CompletableFuture.allOf(senderName, receiverName).thenRunAsync(this::forwardDueChunks, group);
    }

    /** A caller that closed its connection before it was identified can be on any link. */
    boolean matches(LinkFilter links) {
      String sender = senderName.join();
      String receiver = receiverName.join();
      return sender.isEmpty() || receiver.isEmpty() || links.test(sender, receiver);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      addQueuedBytes(bytes.readableBytes());
      enqueueChunk(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      enqueueChunk(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      source.close();
    }

    void forwardDueChunks() {
      boolean mayBeImpaired = !delay.isZero() && sink.isActive();
      if (mayBeImpaired && !(senderName.isDone() && receiverName.isDone())) {
        return;
      }
      long delayNanos = mayBeImpaired && matches(impairedLinks) ? delay.toNanos() : 0;
      while (!chunks.isEmpty()
          && (chunks.element().lossDraw() >= delayedShare
              || System.nanoTime() - chunks.element().arrivalNanos() >= delayNanos)) {
        ByteBuf bytes = chunks.remove().bytes();
        if (bytes == null) {
          streams.remove(this);
          sink.writeAndFlush(sink.alloc().buffer(0)).addListener(unused -> sink.close());
        } else {
          int length = bytes.readableBytes();
          sink.writeAndFlush(bytes).addListener(unused -> addQueuedBytes(-length));
        }
      }
      if (!chunks.isEmpty() && !delay.equals(BLOCKED)) {
        long waitNanos = chunks.element().arrivalNanos() + delayNanos - System.nanoTime();
        group.schedule(this::forwardDueChunks, waitNanos, TimeUnit.NANOSECONDS);
      }
    }

    void abort() {
      source.close();
      sink.close();
      forwardDueChunks(); // The closed sink releases them.
    }

    private void enqueueChunk(@Nullable ByteBuf bytes) {
      chunks.add(new Chunk(bytes, System.nanoTime(), random.nextDouble()));
      if (chunks.size() == 1) {
        forwardDueChunks();
      }
    }

    private void addQueuedBytes(long delta) {
      queuedBytes += delta;
      source.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
    }
  }
}
