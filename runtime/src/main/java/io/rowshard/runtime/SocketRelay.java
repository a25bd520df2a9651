package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final double MIN_DEFERRABLE_SHARE = 0.9;
  private static final double SHARE_SMOOTHING = 1.0 / 256;

  /** Smaller frames are copied, which keeps the read buffer in the CPU's cache, and may be held. */
  private static final int SMALL_FRAME_BYTES = 16 << 10;

  private static final int MAX_HELD_FRAME_COUNT = 512;

  /** Above this many undelivered bytes, polling pauses and TCP pushes back on the senders. */
  private static final long MAX_INBOUND_BYTES = 16 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 256;
  private static final long FULL_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long NEVER = Long.MAX_VALUE;

  private final NettyEventLoop relayLoop;
  private final TaskBatcher toOwner;
  private final TaskBatcher toRelay;
  private final AtomicLong inboundBytes = new AtomicLong();

  // Confined to the relay's thread.
  private final List<Runnable> heldDeliveries = new ArrayList<>();
  private final KeepAliveSender keepAlives;
  private long releaseCount;
  private long releaseNanos = NEVER;
  private EventLoop.@Nullable Timer releaseTimer;
  private double deferrableShare;
  private long nextPollNanos;

  SocketRelay(String threadName, EventLoop owner) {
    relayLoop = new NettyEventLoop(threadName, owner::abort);
    keepAlives = new KeepAliveSender(relayLoop);
    toOwner = new TaskBatcher(relayLoop, owner);
    toRelay = new TaskBatcher(owner, relayLoop);
    relayLoop.execute(() -> relayLoop.getIoLoop().setPollDelay(this::computePollDelayNanos));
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
    return new Connection.Handler() {
      /** Equals {@link #releaseCount} while a frame of this connection is held. */
      private long heldReleaseCount = -1;

      @Override
      public void onFrame(ByteBuf frame) {
        if (Connection.isKeepAlive(frame)) {
          keepAlives.addReceiver(socket);
          socket.sendKeepAlive();
          return;
        }
        boolean small = frame.readableBytes() <= SMALL_FRAME_BYTES;
        long delayNanos = small ? maxDelayNanos.applyAsLong(frame) : 0;
        Runnable delivery =
            createDelivery(
                connection,
                small ? Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)) : frame.retain());
        deferrableShare += (Long.signum(delayNanos) - deferrableShare) * SHARE_SMOOTHING;
        if (delayNanos > 0) {
          heldReleaseCount = releaseCount;
          holdDelivery(delivery, delayNanos);
        } else {
          keepAlives.addReceiver(socket);
          forwardInOrder(delivery);
        }
      }

      @Override
      public void onClose(IOException cause) {
        keepAlives.removeReceiver(socket);
        forwardInOrder(() -> connection.reportClose(cause));
      }

      private void forwardInOrder(Runnable event) {
        if (heldReleaseCount == releaseCount) {
          releaseHeldDeliveries();
        }
        toOwner.add(event);
      }
    };
  }

  private Runnable createDelivery(RelayedConnection connection, ByteBuf frame) {
    int chargedBytes = FRAME_OVERHEAD_BYTES + frame.readableBytes();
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

  private void holdDelivery(Runnable delivery, long delayNanos) {
    heldDeliveries.add(delivery);
    long nowNanos = relayLoop.getMonotonicNanos();
    if (nextPollNanos <= nowNanos) {
      nextPollNanos = nowNanos + Math.min(MAX_POLL_INTERVAL_NANOS, delayNanos / 2);
    }
    long dueNanos = (nowNanos / delayNanos + 1) * delayNanos;
    if (heldDeliveries.size() >= MAX_HELD_FRAME_COUNT) {
      releaseHeldDeliveries();
    } else if (dueNanos < releaseNanos) {
      cancelReleaseTimer();
      releaseNanos = dueNanos;
      releaseTimer = relayLoop.schedule(dueNanos - nowNanos, this::releaseHeldDeliveries);
    }
  }

  private void releaseHeldDeliveries() {
    cancelReleaseTimer();
    releaseNanos = NEVER;
    releaseCount++;
    heldDeliveries.forEach(toOwner::add);
    heldDeliveries.clear();
  }

  private void cancelReleaseTimer() {
    if (releaseTimer != null) {
      releaseTimer.cancel();
      releaseTimer = null;
    }
  }

  private long computePollDelayNanos() {
    if (inboundBytes.get() > MAX_INBOUND_BYTES) {
      keepAlives.scheduleKeepAlives();
      return FULL_PAUSE_NANOS;
    }
    return deferrableShare < MIN_DEFERRABLE_SHARE
        ? 0
        : Math.min(nextPollNanos, releaseNanos) - relayLoop.getMonotonicNanos();
  }

  /** The owner's view of a socket on the relay. Confined to the owner's thread. */
  private final class RelayedConnection implements Connection {
    private final Connection socket;
    private final PeerIdentity peerIdentity;
    private long sentBytes;

    /** The part of {@link #sentBytes} that has reached the socket. Written by the relay alone. */
    private volatile long forwardedBytes;

    private @Nullable Handler handler;
    private boolean closed;

    RelayedConnection(Connection socket) {
      this.socket = socket;
      peerIdentity = socket.getPeerIdentity();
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
      toRelay.add(
          () -> {
            socket.send(frame);
            forwardedBytes = endOffset;
          });
    }

    @Override
    public long getPendingBytes() {
      // An open socket's count is one volatile field of its channel.
      return sentBytes - forwardedBytes + socket.getPendingBytes();
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return peerIdentity;
    }

    @Override
    public void close() {
      closed = true;
      toRelay.add(
          () -> {
            keepAlives.removeReceiver(socket);
            socket.close();
          });
    }
  }
}
