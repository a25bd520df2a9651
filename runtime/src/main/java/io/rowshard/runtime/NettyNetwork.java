package io.rowshard.runtime;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelException;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production {@link Network}: TCP through Netty, with or without mutual TLS. */
final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  /** If the TLS files' file system hangs, connections proceed with the previous files. */
  private static final long RELOAD_TIMEOUT_NANOS = TlsCredentials.RELOAD_INTERVAL.toNanos();

  /** Netty's default of two arenas per core would reserve a 4 MiB chunk for nearly every thread. */
  private static final int ARENA_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          ARENA_COUNT,
          ARENA_COUNT,
          PooledByteBufAllocator.defaultPageSize(),
          PooledByteBufAllocator.defaultMaxOrder(),
          PooledByteBufAllocator.defaultSmallCacheSize(),
          PooledByteBufAllocator.defaultNormalCacheSize(),
          /* useCacheForAllThreads= */ false);

  /** One relay handles about 40,000 requests per second. Each further one adds wake-ups. */
  private static final int RELAY_COUNT = Runtime.getRuntime().availableProcessors() >= 16 ? 2 : 1;

  private final NettyEventLoop eventLoop;
  private final @Nullable TlsCredentials credentials;
  private final ReceiveBuffers responseBuffers = new ReceiveBuffers(() -> false, () -> false);
  private final HostRecords hostRecords;
  private final DatagramClient datagramClient;
  private final AbandonedHandshakes abandonedHandshakes = new AbandonedHandshakes();
  private final List<DeliveryBatcher> batchers = new ArrayList<>();

  /**
   * Keeps a hung file system from blocking more threads. Only the reload's task writes it, because
   * an {@link OutOfMemoryError} can discard that task or leave its future incomplete.
   */
  private volatile boolean isReloadRunning;

  /** Completes with the latest reload or its timeout. New connections wait for it. */
  private CompletableFuture<Void> reloadWait = CompletableFuture.completedFuture(null);

  NettyNetwork(
      NettyEventLoop eventLoop, @Nullable TlsCredentials credentials, HostRecords hostRecords) {
    this.hostRecords = hostRecords;
    this.eventLoop = eventLoop;
    this.credentials = credentials;
    datagramClient =
        new DatagramClient(
            eventLoop,
            ALLOCATOR,
            receiver -> NativeClientEndpoint.open(eventLoop.getIoLoop(), receiver));
  }

  static void initializeClasses() {
    Reflection.initialize(Transport.getSocketClass(), ReceiveBuffers.class);
    EmbeddedChannel channel =
        new EmbeddedChannel(DefaultChannelId.newInstance(), new ChannelDuplexHandler());
    channel.writeOutbound(ALLOCATOR.directBuffer(1));
    channel.finishAndReleaseAll();
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    return Transport.supportsDatagrams()
        ? datagramClient.connect(streamHandler -> connectStream(address, streamHandler), handler)
        : connectStream(address, handler);
  }

  private Connection connectStream(Address address, Connection.Handler handler) {
    // Responses are bounded by the requests in flight, so each connection has its own budget.
    FrameReader.Budget budget = new FrameReader.Budget(MAX_FRAME_BYTES);
    NettyConnection connection =
        new NettyConnection(eventLoop, MAX_FRAME_BYTES, budget, ALLOCATOR, handler);
    Channel handshaking = abandonedHandshakes.removeChannel(address);
    if (handshaking != null) {
      connection.attachChannel(handshaking);
      keepAbandonedHandshake(connection, address);
      return connection;
    }
    if (credentials != null && !isReloadRunning && credentials.tryClaimReload()) {
      startReload(credentials); // A client has no thread that polls the files.
    }
    if (reloadWait.isDone()) {
      resolveAndConnect(connection, address);
    } else {
      eventLoop.observe(
          reloadWait, unused -> resolveAndConnect(connection, address), connection::fail);
    }
    return connection;
  }

  private void keepAbandonedHandshake(NettyConnection connection, Address address) {
    connection.setChannelRecipient(channel -> abandonedHandshakes.tryAddChannel(address, channel));
  }

  private void startReload(TlsCredentials reloaded) {
    CompletableFuture<Void> wait = new CompletableFuture<>();
    eventLoop.schedule(RELOAD_TIMEOUT_NANOS, () -> wait.complete(null));
    reloadWait = wait;
    CompletableFuture<?> reload =
        eventLoop.submitReload(
            () -> {
              isReloadRunning = true;
              try {
                reloaded.reloadFiles();
              } finally {
                isReloadRunning = false;
              }
              return reloaded;
            });
    eventLoop.observe(
        reload,
        unused -> wait.complete(null),
        failure -> LOG.warn("Cannot reload the TLS files", failure));
  }

  private void resolveAndConnect(NettyConnection connection, Address address) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      new Connector(connection, address, List.of(literal)).openNextSocket();
    } else {
      eventLoop.observe(
          eventLoop.submitLookup(() -> hostRecords.resolveRecords(address)),
          records -> new Connector(connection, address, records).openNextSocket(),
          connection::fail);
    }
  }

  /** Tries the DNS records of an address in turn, until one accepts the connection. */
  private final class Connector {
    private final NettyConnection connection;
    private final Address address;
    private final List<InetAddress> records;
    private final Iterator<InetAddress> remainingRecords;

    /**
     * That of the resolver's first record, on which a node listens. A refusal at another one does
     * not show that the node has stopped.
     */
    private @Nullable IOException reportedFailure;

    Connector(NettyConnection connection, Address address, List<InetAddress> records) {
      this.connection = connection;
      this.address = address;
      this.records = records;
      remainingRecords = hostRecords.orderRecords(address, records).iterator();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    void openNextSocket() {
      if (connection.isClosed()) {
        return;
      }
      InetAddress host = remainingRecords.next();
      InetSocketAddress target = new InetSocketAddress(host, address.port());
      SocketChannel channel;
      try {
        channel = Transport.createSocket(host);
      } catch (RuntimeException e) {
        handleFailure(host, new IOException("cannot create a socket for " + target + ": " + e, e));
        return;
      }
      channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
      if (credentials != null) {
        channel.pipeline().addLast(credentials.createClientHandler(ALLOCATOR));
      }
      if (records.size() > 1) {
        channel.closeFuture().addListener(unused -> handleClose(host));
      } else if (credentials != null) {
        keepAbandonedHandshake(connection, address); // With several records, a retry tries another.
      }
      registerChannel(channel, connection, responseBuffers);
      if (!connection.isClosed()) {
        channel
            .connect(target)
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    handleFailure(host, NetworkErrors.convertConnectFailure(result.cause()));
                  }
                });
      }
    }

    private void handleClose(InetAddress host) {
      if (!connection.hasReachedPeer()) {
        hostRecords.recordFailure(address, host);
      }
    }

    private void handleFailure(InetAddress host, IOException failure) {
      if (host.equals(records.get(0))) {
        reportedFailure = failure;
      }
      if (remainingRecords.hasNext()) {
        connection.detachChannel();
        openNextSocket();
      } else {
        connection.fail(requireNonNullElse(reportedFailure, failure));
      }
    }
  }

  @Override
  public Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    return NettyListener.bind(
        eventLoop,
        address,
        createSocketAcceptor(maxFrameBytes, 4L * maxFrameBytes, () -> false, acceptor));
  }

  @Override
  public Listener listenForClients(
      Address address,
      int maxFrameBytes,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    NettyEventLoop datagramLoop = eventLoop.startDatagramLoop();
    NativeServerEndpoint endpoint = tryBindDatagrams(datagramLoop, address);
    if (endpoint == null) {
      return listenWithRelays(address, maxFrameBytes, maxDelayNanos, acceptor);
    }
    DatagramServer server =
        new DatagramServer(
            eventLoop,
            datagramLoop,
            ALLOCATOR,
            endpoint,
            maxDelayNanos,
            new SecureRandom(),
            /* isEncrypted= */ credentials != null);
    batchers.add(server.getBatcher());
    endpoint.start(server);
    try {
      return server.extendListener(
          listenWithRelays(
              address,
              maxFrameBytes,
              server::getMaxStreamDelayNanos,
              stream -> server.accept(stream, acceptor)));
    } catch (IOException e) {
      endpoint.close();
      throw e;
    }
  }

  @Override
  public boolean hasDueFrames() {
    return batchers.stream().anyMatch(DeliveryBatcher::hasDueBatch);
  }

  private static @Nullable NativeServerEndpoint tryBindDatagrams(
      NettyEventLoop loop, Address address) throws IOException {
    InetAddress host = InetAddress.getByName(address.host());
    try {
      return Transport.supportsDatagrams()
          ? NativeServerEndpoint.bind(loop, new InetSocketAddress(host, address.port()))
          : null;
    } catch (IOException e) {
      LOG.warn("Cannot bind UDP port {}, so all clients use TCP: {}", address, e.getMessage());
      return null;
    }
  }

  private Listener listenWithRelays(
      Address address,
      int maxFrameBytes,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    // Peers limit what they send at once, but any number of clients can fill this memory.
    long frameMemoryBytes = Math.min(4L * maxFrameBytes, Runtime.getRuntime().maxMemory() / 4);
    List<Consumer<SocketChannel>> relayAcceptors = new ArrayList<>();
    for (int i = 0; i < RELAY_COUNT; i++) {
      SocketRelay relay = eventLoop.startRelay();
      batchers.add(relay.getBatcher());
      Consumer<SocketChannel> relayAcceptor =
          new NettyNetwork(relay.getLoop(), credentials, hostRecords)
              .createSocketAcceptor(
                  maxFrameBytes,
                  frameMemoryBytes,
                  relay::isFull,
                  socket -> relay.relayConnection(socket, maxDelayNanos, acceptor));
      relayAcceptors.add(channel -> relay.getLoop().execute(() -> relayAcceptor.accept(channel)));
    }
    Iterator<Consumer<SocketChannel>> rotation = Iterators.cycle(relayAcceptors);
    return NettyListener.bind(eventLoop, address, channel -> rotation.next().accept(channel));
  }

  private Consumer<SocketChannel> createSocketAcceptor(
      int maxFrameBytes,
      long frameMemoryBytes,
      BooleanSupplier isReceiverFull,
      Function<Connection, Connection.Handler> acceptor) {
    long capacityBytes = Math.max(16 << 20, frameMemoryBytes);
    LargeFrameQueue largeFrames = new LargeFrameQueue(eventLoop, capacityBytes, isReceiverFull);
    FrameReader.Budget budget = new FrameReader.Budget(capacityBytes, largeFrames);
    ReceiveBuffers receiveBuffers =
        new ReceiveBuffers(isReceiverFull, largeFrames::hasWaitingFrames);
    HandshakeScheduler handshakes = new HandshakeScheduler(eventLoop);
    return channel -> {
      if (credentials != null) {
        channel
            .pipeline()
            .addLast(
                credentials.createServerHandler(ALLOCATOR, handshakes.createExecutor(channel)));
      }
      registerChannel(
          channel,
          new NettyConnection(eventLoop, maxFrameBytes, budget, ALLOCATOR, acceptor),
          receiveBuffers);
    };
  }

  private void registerChannel(
      SocketChannel channel, NettyConnection connection, ReceiveBuffers receiveBuffers) {
    connection.attachChannel(channel);
    try {
      channel
          .config()
          .setAllocator(ALLOCATOR)
          .setRecvByteBufAllocator(receiveBuffers)
          .setTcpNoDelay(true);
      Transport.enableKeepAlive(channel);
      Transport.enableLinearRetransmissionTimeouts(channel);
    } catch (ChannelException e) {
      // The socket is already broken; its first read reports that.
      LOG.debug("Cannot configure {}", channel, e);
    }
    eventLoop
        .getIoLoop()
        .register(channel)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.fail(new IOException("cannot register a socket", result.cause()));
              }
            });
  }

  @Override
  public OptionalLong getCertificateExpiryMillis() {
    return credentials == null
        ? OptionalLong.empty()
        : OptionalLong.of(credentials.getExpiry().toEpochMilli());
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ALLOCATOR;
  }
}
