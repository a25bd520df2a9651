package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges datagrams with the {@link DatagramClient}s of a port's connections. A relay loop makes
 * the system calls, decrypts and collects the requests, and the owner's loop orders them.
 *
 * <p>Each datagram that is accepted permits one in return, to its sender and of at most its size,
 * so a forged source address amplifies nothing. The server has no timer: a client that lacks a
 * response repeats its request on the stream, and the server then repeats the response there.
 */
public final class DatagramServer {
  /** Above this many undelivered bytes, requests are dropped, and TCP pushes back on them. */
  private static final long MAX_INBOUND_BYTES = 16 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int MAX_RESPONSE_BYTES =
      DatagramHeader.FRAGMENT_BYTES - DatagramCodec.TAG_BYTES;

  /**
   * Cumulative counts of a port.
   *
   * @param requestCount the frames that were delivered from datagrams
   * @param lostRequestCount the frames that were delivered only when the stream repeated them
   * @param repeatedRequestCount all frames that the stream repeated
   */
  public record Counts(long requestCount, long lostRequestCount, long repeatedRequestCount) {
    public static final Counts ZERO = new Counts(0, 0, 0);
  }

  private final EventLoop relay;
  private final ByteBufAllocator allocator;
  private final DatagramEndpoint endpoint;
  private final ToLongFunction<ByteBuf> maxDelayNanos;
  private final AtomicLong inboundBytes = new AtomicLong();

  // Confined to the owner's loop.
  private final TaskBatcher toRelay;
  private final RandomGenerator secrets;
  private final int keyBytes;
  private long requestCount;
  private long lostRequestCount;
  private long repeatedRequestCount;

  // Confined to the relay's loop.
  private final DeliveryBatcher deliveries;
  private final DeliveryBatcher.Source source;
  private final FragmentAssembler assembler = new FragmentAssembler();
  private final Long2ObjectMap<Grant> grantsById = new Long2ObjectOpenHashMap<>();
  private final Long2IntAVLTreeMap grantCountsByDelay = new Long2IntAVLTreeMap();

  /** What the relay needs of a connection. {@code delayNanos} is what its requests permit. */
  private record Grant(AcceptedConnection connection, DatagramCodec codec, long delayNanos) {}

  /**
   * Creates a server whose {@code endpoint} is confined to {@code relay}.
   *
   * @param secrets the source of connection IDs and keys
   */
  public DatagramServer(
      EventLoop owner,
      EventLoop relay,
      ByteBufAllocator allocator,
      DatagramEndpoint endpoint,
      ToLongFunction<ByteBuf> maxDelayNanos,
      RandomGenerator secrets,
      boolean isEncrypted) {
    this.relay = relay;
    this.allocator = allocator;
    this.endpoint = endpoint;
    this.maxDelayNanos = maxDelayNanos;
    this.secrets = secrets;
    keyBytes = isEncrypted ? DatagramCodec.KEY_BYTES : 0;
    toRelay = new TaskBatcher(owner, relay);
    deliveries = new DeliveryBatcher(relay, new TaskBatcher(relay, owner)::add);
    source = deliveries.createSource();
  }

  /** Returns the handler of an accepted stream. Call this on the owner's loop. */
  public Connection.Handler accept(
      Connection stream, Function<Connection, Connection.Handler> acceptor) {
    AcceptedConnection connection = new AcceptedConnection();
    connection.setStream(stream);
    connection.setHandler(acceptor.apply(connection));
    return connection;
  }

  /** Returns a listener for the owner's loop, which covers this server and that of its streams. */
  public Network.Listener extendListener(Network.Listener streamListener) {
    return new Network.Listener() {
      @Override
      public void close() {
        streamListener.close();
        toRelay.add(endpoint::close);
      }

      @Override
      public Counts getDatagramCounts() {
        return new Counts(requestCount, lostRequestCount, repeatedRequestCount);
      }
    };
  }

  /**
   * Returns the delay that a frame of a stream permits. After a pause, thousands of clients repeat
   * their requests, and those must not each wake the loop. Thread-safe.
   */
  public long getMaxStreamDelayNanos(ByteBuf frame) {
    return maxDelayNanos.applyAsLong(FrameSequencer.unwrapRepeat(frame));
  }

  public DeliveryBatcher getBatcher() {
    return deliveries;
  }

  /** Returns the time until which the socket need not be read. Call this on the relay's loop. */
  long getNextReadNanos() {
    long releaseNanos = deliveries.getReleaseNanos();
    return releaseNanos == Long.MAX_VALUE || grantCountsByDelay.isEmpty()
        ? 0
        : Math.min(releaseNanos, relay.getMonotonicNanos() + grantCountsByDelay.firstLongKey());
  }

  /** Handles a datagram, which is valid only during the call. Call this on the relay's loop. */
  public void receiveDatagram(ByteBuf datagram, InetSocketAddress sender) {
    DatagramHeader header = DatagramHeader.read(datagram);
    Grant grant = header == null ? null : grantsById.get(header.connectionId());
    if (header == null || grant == null || inboundBytes.get() > MAX_INBOUND_BYTES) {
      return;
    }
    if (header.isProbe()) {
      if (datagram.readableBytes() == DatagramHeader.FRAGMENT_BYTES) {
        endpoint.sendBurst(header.write(allocator.ioBuffer(DatagramHeader.HEADER_BYTES)), sender);
      }
      return;
    }
    long sequence = header.sequence();
    byte[] sealed = assembler.addFragment(header, datagram);
    ByteBuf content = sealed == null ? null : grant.codec.openMessage(sequence, sealed);
    if (content == null) {
      return;
    }
    int messageBytes = content.readableBytes();
    long peerReceivedCount = FrameSequencer.removeTrailer(content);
    AcceptedConnection connection = grant.connection;
    inboundBytes.addAndGet(MESSAGE_OVERHEAD_BYTES + messageBytes);
    Runnable delivery =
        () -> {
          inboundBytes.addAndGet(-MESSAGE_OVERHEAD_BYTES - messageBytes);
          connection.receiveRequest(sequence, peerReceivedCount, content, sender);
        };
    long delayNanos = maxDelayNanos.applyAsLong(content);
    if (delayNanos > 0) {
      source.deliverWithin(delayNanos, relay.getMonotonicNanos(), delivery);
    } else {
      source.deliverNow(delivery);
    }
  }

  /** If two connections draw one ID, the second gets no response to its probes. */
  private void addGrant(Grant grant) {
    if (grantsById.putIfAbsent(grant.codec.getConnectionId(), grant) == null) {
      grantCountsByDelay.addTo(grant.delayNanos, 1);
    }
  }

  private void removeGrant(Grant grant) {
    if (grantsById.remove(grant.codec.getConnectionId(), grant)
        && grantCountsByDelay.addTo(grant.delayNanos, -1) == 1) {
      grantCountsByDelay.remove(grant.delayNanos);
    }
  }

  /** Confined to the owner's loop. */
  private final class AcceptedConnection extends FrameSequencer {
    private @Nullable Grant grant;
    private boolean isGrantRequested;

    /** The sender of the last request, while that permits a datagram as its response. */
    private @Nullable InetSocketAddress responseAddress;

    private int maxResponseBytes;

    AcceptedConnection() {
      super(DatagramServer.this.allocator);
    }

    void receiveRequest(
        long sequence, long peerReceivedCount, ByteBuf content, InetSocketAddress sender) {
      if (isNextFrame(sequence)) {
        requestCount++;
        applyAcknowledgement(peerReceivedCount);
        responseAddress = sender;
        maxResponseBytes = Math.min(content.readableBytes() + TRAILER_BYTES, MAX_RESPONSE_BYTES);
        deliverFrame(content);
      }
    }

    @Override
    public void send(ByteBuf frame) {
      InetSocketAddress target = responseAddress;
      responseAddress = null;
      if (grant == null
          || target == null
          || hasUnacknowledgedMessage()
          || isKeepAliveWithLength(frame)
          || getMessageBytes(frame) > maxResponseBytes) {
        super.send(frame);
        return;
      }
      DatagramCodec codec = grant.codec;
      byte[] message = createMessage(frame);
      long sequence = getLastSentSequence();
      toRelay.add(() -> codec.sendMessage(sequence, message, allocator, endpoint, target));
    }

    @Override
    boolean handleControlFrame(int type, ByteBuf body) {
      if (type == OPEN && grant == null) {
        isGrantRequested = true;
        return true;
      }
      if (type != REPEAT || body.readableBytes() < Long.BYTES) {
        return false;
      }
      repeatedRequestCount++;
      lostRequestCount += isNextFrame(body.getLong(body.readerIndex())) ? 1 : 0;
      responseAddress = null;
      repeatMessage();
      return receiveRepeat(body);
    }

    @Override
    void deliverFrame(ByteBuf content) {
      if (isGrantRequested) {
        isGrantRequested = false;
        sendGrant(maxDelayNanos.applyAsLong(content));
      }
      super.deliverFrame(content);
    }

    private void sendGrant(long delayNanos) {
      if (delayNanos == 0) {
        return;
      }
      long connectionId = secrets.nextLong();
      byte[] key = new byte[keyBytes];
      secrets.nextBytes(key);
      Grant newGrant =
          new Grant(this, new DatagramCodec(connectionId, key, /* isServer= */ true), delayNanos);
      grant = newGrant;
      toRelay.add(() -> addGrant(newGrant));
      ByteBuf frame = startControlFrame(GRANT, Long.BYTES + keyBytes);
      sendOnStream(frame.writeLong(connectionId).writeBytes(key));
    }

    @Override
    void releaseResources() {
      Grant oldGrant = grant;
      if (oldGrant != null) {
        grant = null;
        toRelay.add(() -> removeGrant(oldGrant));
      }
    }
  }
}
