package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A thread that makes the system calls of accepted connections for a state machine's loop, and
 * exchanges their frames with that loop in batches.
 *
 * <p>A wake-up with cold caches costs more CPU than a small request. The relay therefore holds
 * frames that permit a delay, and delivers them together at multiples of that delay, at the same
 * time as other relays. While nearly all frames permit one, it also polls its sockets at an
 * interval instead of waking for each frame, as a network card moderates its interrupts. Under any
 * other traffic it adds no delay.
 */
final class SocketRelay {
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
  private static final double MIN_DEFERRABLE_SHARE = 0.9;
  private static final double SHARE_SMOOTHING = 1.0 / 256;

  /** Above this many undelivered bytes, polling pauses and TCP pushes back on the senders. */
  private static final long MAX_INBOUND_BYTES = 16 << 20;

  /** The time of a send grows with its size, so a backlog of larger frames is sent in slices. */
  private static final int MAX_SMALL_SEND_BYTES = 64 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 256;
  private static final long FULL_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private final NettyEventLoop relayLoop;
  private final TaskBatcher toOwner;
  private final TaskBatcher toRelay;
  private final AtomicLong inboundBytes = new AtomicLong();

  // Confined to the relay's thread.
  private final DeliveryBatcher deliveries;
  private final KeepAliveSender keepAlives;
  private final SlicedExecutor largeSends;
  private double deferrableShare;
  private long nextPollNanos;

  SocketRelay(String threadName, EventLoop owner) {
    relayLoop = new NettyEventLoop(threadName, this::isFull, owner::abort);
    keepAlives = new KeepAliveSender(relayLoop);
    largeSends = new SlicedExecutor(relayLoop);
    toOwner = new TaskBatcher(relayLoop, owner);
    toRelay = new TaskBatcher(owner, relayLoop);
    deliveries = new DeliveryBatcher(relayLoop, toOwner::add);
    relayLoop.execute(() -> relayLoop.getIoLoop().setPollDelay(this::computePollDelayNanos));
  }

  DeliveryBatcher getBatcher() {
    return deliveries;
  }

  NettyEventLoop getLoop() {
    return relayLoop;
  }

  /**
   * Returns the relay-side handler of {@code socket}, whose owner-side one comes from the acceptor.
   */
  Connection.Handler relayConnection(
      Connection socket,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Connection.Handler> acceptor) {
    RelayedConnection connection = new RelayedConnection(socket);
    toOwner.add(() -> connection.open(acceptor));
    DeliveryBatcher.Source source = deliveries.createSource();
    return new Connection.Handler() {
      private boolean isFrameIncomplete;
      private long lastKeepAliveNanos;

      /** On a slow link, the client's keep-alive waits behind the frame that is arriving. */
      @Override
      public void onPartialFrame() {
        long nowNanos = relayLoop.getMonotonicNanos();
        if (!isFrameIncomplete) {
          isFrameIncomplete = true;
          lastKeepAliveNanos = nowNanos;
        } else if (nowNanos - lastKeepAliveNanos >= KeepAliveSender.INTERVAL_NANOS) {
          lastKeepAliveNanos = nowNanos;
          socket.sendKeepAlive();
        }
      }

      @Override
      public void onFrame(ByteBuf frame) {
        isFrameIncomplete = false;
        if (Connection.isKeepAlive(frame)) {
          keepAlives.addReceiver(socket);
          socket.sendKeepAlive();
          return;
        }
        // A small frame is copied, which keeps the read buffer in the CPU's cache.
        boolean small = frame.readableBytes() <= DeliveryBatcher.MAX_FRAME_BYTES;
        long delayNanos = small ? maxDelayNanos.applyAsLong(frame) : 0;
        Runnable delivery =
            createDelivery(
                connection,
                small ? Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)) : frame.retain());
        deferrableShare += (Long.signum(delayNanos) - deferrableShare) * SHARE_SMOOTHING;
        if (delayNanos > 0) {
          holdDelivery(source, delivery, delayNanos);
        } else {
          keepAlives.addReceiver(socket);
          source.deliverNow(delivery);
        }
      }

      @Override
      public void onClose(IOException cause) {
        keepAlives.removeReceiver(socket);
        source.deliverNow(() -> connection.reportClose(cause));
      }
    };
  }

  private Runnable createDelivery(RelayedConnection connection, ByteBuf frame) {
    // A slice retains its whole read buffer.
    int chargedBytes =
        FRAME_OVERHEAD_BYTES + Objects.requireNonNullElse(frame.unwrap(), frame).capacity();
    inboundBytes.addAndGet(chargedBytes);
    return () -> {
      try {
        connection.deliver(frame);
      } finally {
        frame.release();
        inboundBytes.addAndGet(-chargedBytes);
      }
    };
  }

  private void holdDelivery(DeliveryBatcher.Source source, Runnable delivery, long delayNanos) {
    long nowNanos = relayLoop.getMonotonicNanos();
    if (nextPollNanos <= nowNanos) {
      nextPollNanos = nowNanos + Math.min(MAX_POLL_INTERVAL_NANOS, delayNanos / 2);
    }
    source.deliverWithin(delayNanos, nowNanos, delivery);
  }

  boolean isFull() {
    return inboundBytes.get() > MAX_INBOUND_BYTES;
  }

  private long computePollDelayNanos() {
    if (isFull()) {
      keepAlives.scheduleKeepAlives();
      return FULL_PAUSE_NANOS;
    }
    return deferrableShare < MIN_DEFERRABLE_SHARE
        ? 0
        : Math.min(nextPollNanos, deliveries.getReleaseNanos()) - relayLoop.getMonotonicNanos();
  }

  /** The owner's view of a socket on the relay. Confined to the owner's thread. */
  private final class RelayedConnection implements Connection {
    private final Connection socket;
    private final PeerIdentity peerIdentity;
    private final String peerHost;
    private long sentBytes;

    /** The part of {@link #sentBytes} that has reached the socket. Written by the relay alone. */
    private volatile long forwardedBytes;

    /** This connection's tasks in {@link #largeSends}. Confined to the relay's thread. */
    private int queuedTaskCount;

    private @Nullable Handler handler;
    private boolean closed;

    RelayedConnection(Connection socket) {
      this.socket = socket;
      peerIdentity = socket.getPeerIdentity();
      peerHost = socket.getPeerHost();
    }

    void open(Function<Connection, Handler> acceptor) {
      handler = acceptor.apply(this);
    }

    void deliver(ByteBuf frame) {
      if (!closed) {
        requireNonNull(handler).onFrame(frame);
      }
    }

    void reportClose(IOException cause) {
      if (!closed) {
        closed = true;
        requireNonNull(handler).onClose(cause);
      }
    }

    @Override
    public void send(ByteBuf frame) {
      sentBytes += frame.readableBytes();
      long endOffset = sentBytes;
      submitToRelay(
          frame.readableBytes() > MAX_SMALL_SEND_BYTES,
          () -> {
            socket.send(frame);
            forwardedBytes = endOffset;
          });
    }

    /** The tasks of one connection keep their order, and overtake the large sends of others. */
    private void submitToRelay(boolean isLargeSend, Runnable task) {
      toRelay.add(
          () -> {
            if (!isLargeSend && queuedTaskCount == 0) {
              task.run();
              return;
            }
            queuedTaskCount++;
            largeSends.execute(
                () -> {
                  queuedTaskCount--;
                  task.run();
                });
          });
    }

    @Override
    public long getFrameProgressBytes() {
      return socket.getFrameProgressBytes(); // A stale value only delays the progress.
    }

    @Override
    public long getPendingBytes() {
      // An open socket's count is one volatile field of its channel.
      return sentBytes - forwardedBytes + socket.getPendingBytes();
    }

    @Override
    public String getPeerHost() {
      return peerHost;
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return peerIdentity;
    }

    @Override
    public void close() {
      closed = true;
      submitToRelay(
          /* isLargeSend= */ false,
          () -> {
            keepAlives.removeReceiver(socket);
            socket.close();
          });
    }
  }
}
