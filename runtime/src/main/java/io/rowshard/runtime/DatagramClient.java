package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the {@linkplain Connection#sendDeferrable deferrable} frames of outbound connections to a
 * {@link DatagramServer}, through one socket. Confined to one loop.
 *
 * <p>A connection uses datagrams once the server has answered a probe of full size, so a path that
 * drops them delays no frame. It has one frame in flight, which bounds its rate. If no response
 * arrives in time, it repeats that frame on the stream, and stays there for a period that doubles,
 * or until a slow server has recovered. The timeout follows the server's latency, because the
 * stream costs a slow server more packets.
 */
public final class DatagramClient {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramClient.class);

  /** Above a server's longest deferral and a commit, and below TCP's shortest timeout of 200 ms. */
  public static final long RESPONSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

  /** The timeout is this multiple of the recent peak latency, if that is longer. */
  private static final int LATENCY_FACTOR = 3;

  /** Bounds a loss's delay at 300 ms, which is less than a client takes to suspect a server. */
  private static final long MAX_PEAK_LATENCY_NANOS = MILLISECONDS.toNanos(100);

  private static final long NO_REQUEST = Long.MAX_VALUE;

  /** Timeouts are rounded up to a multiple of this, so that they share timers. */
  private static final long TIMEOUT_STEP_NANOS = MILLISECONDS.toNanos(20);

  private static final long MIN_PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_FAILURE_COUNT = 8;
  private static final int MAX_MESSAGE_BYTES =
      DatagramHeader.MAX_FRAGMENT_COUNT * DatagramHeader.FRAGMENT_BYTES - DatagramCodec.TAG_BYTES;

  /** Opens a socket on any port. */
  public interface EndpointFactory {
    /** A datagram is valid only during the call to {@code receiver}. */
    DatagramEndpoint openEndpoint(Consumer<ByteBuf> receiver) throws IOException;
  }

  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private final EndpointFactory endpointFactory;
  private final Long2ObjectMap<OutboundConnection> connectionsById =
      new Long2ObjectOpenHashMap<>(4);

  /** Open from the first probe until {@link #connectionsById} is empty. */
  private @Nullable DatagramEndpoint endpoint;

  public DatagramClient(
      EventLoop loop, ByteBufAllocator allocator, EndpointFactory endpointFactory) {
    this.loop = loop;
    this.allocator = allocator;
    this.endpointFactory = endpointFactory;
  }

  /** Returns a connection over the stream that {@code connector} opens. */
  public Connection connect(
      Function<Connection.Handler, Connection> connector, Connection.Handler handler) {
    OutboundConnection connection = new OutboundConnection();
    connection.setHandler(handler);
    connection.setStream(connector.apply(connection));
    return connection;
  }

  private void receiveDatagram(ByteBuf datagram) {
    DatagramHeader header = DatagramHeader.read(datagram);
    OutboundConnection connection =
        header == null ? null : connectionsById.get(header.connectionId());
    if (header != null && connection != null) {
      connection.receiveResponse(header, datagram);
    }
  }

  private enum State {
    /** No deferrable frame has been sent. */
    NEW,
    /** The server has not granted datagrams, and an older release never does. */
    REQUESTED,
    SUSPENDED,
    PROBING,
    ACTIVE
  }

  private final class OutboundConnection extends FrameSequencer {
    private State state = State.NEW;
    private @Nullable DatagramCodec codec;
    private @Nullable InetSocketAddress serverAddress;
    private EventLoop.@Nullable Timer responseTimer;
    private long nextProbeNanos;

    /** When the unanswered deferrable frame was last sent, so that a loss is not latency. */
    private long requestNanos = NO_REQUEST;

    /** Falls by a quarter with each faster response. */
    private long peakLatencyNanos;

    /** Rises with each probe and timeout, and falls with each response. */
    private int failureCount;

    OutboundConnection() {
      super(DatagramClient.this.allocator);
    }

    @Override
    public void sendDeferrable(ByteBuf frame) {
      requestNanos = loop.getMonotonicNanos();
      if (isClosed() || hasUnacknowledgedMessage() || getMessageBytes(frame) > MAX_MESSAGE_BYTES) {
        send(frame);
      } else if (state == State.ACTIVE) {
        sendRequest(createMessage(frame));
      } else {
        if (state == State.NEW) {
          state = State.REQUESTED;
          sendOnStream(startControlFrame(OPEN, 0));
        } else if (state != State.REQUESTED && loop.getMonotonicNanos() >= nextProbeNanos) {
          sendProbe();
        }
        send(frame);
      }
    }

    private void sendRequest(byte[] message) {
      long stepCount = (requestNanos + getTimeoutNanos()) / TIMEOUT_STEP_NANOS + 1;
      responseTimer =
          loop.schedule(stepCount * TIMEOUT_STEP_NANOS - requestNanos, this::handleTimeout);
      requireNonNull(codec)
          .sendMessage(
              getLastSentSequence(),
              message,
              allocator,
              requireNonNull(endpoint),
              requireNonNull(serverAddress));
    }

    private void sendProbe() {
      postponeProbe();
      if (endpoint == null) {
        try {
          endpoint = endpointFactory.openEndpoint(DatagramClient.this::receiveDatagram);
        } catch (IOException e) {
          LOG.debug("Cannot open a UDP socket, so all requests use TCP", e);
          return;
        }
      }
      state = State.PROBING;
      ByteBuf probe = allocator.ioBuffer(DatagramEndpoint.MAX_DATAGRAM_BYTES);
      DatagramHeader.createProbe(requireNonNull(codec).getConnectionId()).write(probe);
      endpoint.sendBurst(
          probe.writeZero(DatagramHeader.FRAGMENT_BYTES), requireNonNull(serverAddress));
    }

    private void postponeProbe() {
      nextProbeNanos = loop.getMonotonicNanos() + (MIN_PROBE_INTERVAL_NANOS << failureCount);
      failureCount = Math.min(failureCount + 1, MAX_FAILURE_COUNT);
    }

    /** An isolated timeout is usually a short pause, so the next request need not avoid it. */
    private void handleTimeout() {
      state = State.SUSPENDED;
      repeatMessage();
      if (failureCount == 0) {
        sendProbe();
      } else {
        postponeProbe();
      }
    }

    @Override
    void repeatMessage() {
      cancelTimer();
      if (hasUnacknowledgedMessage()) {
        requestNanos = loop.getMonotonicNanos();
      }
      super.repeatMessage();
    }

    @Override
    void deliverFrame(ByteBuf content) {
      if (requestNanos != NO_REQUEST) {
        recordLatency(loop.getMonotonicNanos() - requestNanos);
        requestNanos = NO_REQUEST;
      }
      super.deliverFrame(content);
    }

    /** The timeouts of a server that has become fast again say nothing about the path. */
    private void recordLatency(long latencyNanos) {
      boolean wasSlow = getTimeoutNanos() > RESPONSE_TIMEOUT_NANOS;
      peakLatencyNanos =
          Math.max(Math.min(latencyNanos, MAX_PEAK_LATENCY_NANOS), peakLatencyNanos * 3 / 4);
      if (wasSlow && getTimeoutNanos() == RESPONSE_TIMEOUT_NANOS) {
        failureCount = 0;
        nextProbeNanos = 0;
      }
    }

    private long getTimeoutNanos() {
      return Math.max(RESPONSE_TIMEOUT_NANOS, LATENCY_FACTOR * peakLatencyNanos);
    }

    private void cancelTimer() {
      if (responseTimer != null) {
        responseTimer.cancel();
        responseTimer = null;
      }
    }

    void receiveResponse(DatagramHeader header, ByteBuf fragment) {
      if (header.isProbe()) {
        state = state == State.PROBING ? State.ACTIVE : state;
        return;
      }
      ByteBuf message =
          header.getFragmentCount() == 1 && isNextFrame(header.sequence())
              ? requireNonNull(codec).openMessage(header.sequence(), ByteBufUtil.getBytes(fragment))
              : null;
      if (message != null) {
        applyAcknowledgement(removeTrailer(message));
        if (!hasUnacknowledgedMessage()) {
          cancelTimer();
        }
        failureCount = Math.max(0, failureCount - 1);
        deliverFrame(message);
      }
    }

    @Override
    boolean handleControlFrame(int type, ByteBuf body) {
      if (type == REPEAT) {
        return receiveRepeat(body);
      }
      int keyBytes = body.readableBytes() - Long.BYTES;
      if (type != GRANT
          || state != State.REQUESTED
          || (keyBytes != 0 && keyBytes != DatagramCodec.KEY_BYTES)) {
        return false;
      }
      long connectionId = body.readLong();
      serverAddress = getStream().getPeerSocketAddress();
      if (serverAddress != null && !connectionsById.containsKey(connectionId)) {
        codec = new DatagramCodec(connectionId, ByteBufUtil.getBytes(body), /* isServer= */ false);
        connectionsById.put(connectionId, this);
        state = State.SUSPENDED;
      }
      return true;
    }

    @Override
    void releaseResources() {
      cancelTimer();
      if (codec != null) {
        connectionsById.remove(codec.getConnectionId(), this);
      }
      if (connectionsById.isEmpty() && endpoint != null) {
        endpoint.close();
        endpoint = null;
      }
    }
  }
}
