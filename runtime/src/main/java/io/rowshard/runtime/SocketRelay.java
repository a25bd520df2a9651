package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A thread that makes the system calls of accepted connections for a state machine's loop, and
 * exchanges their frames with that loop in batches.
 *
 * <p>A wake-up costs as much CPU as a small request. While nearly all frames are deferrable, the
 * relay therefore polls its sockets at a fixed interval instead of waking for each frame, as a
 * network card moderates its interrupts. Under any other traffic it adds no delay.
 */
final class SocketRelay {
  private static final long POLL_INTERVAL_NANOS =
      TimeUnit.MICROSECONDS.toNanos(Long.getLong("poll", 2500));
  private static final double MIN_DEFERRABLE_SHARE = 0.9;
  private static final double SHARE_SMOOTHING = 1.0 / 64;

  /** Above this many undelivered bytes, polling pauses and TCP pushes back on the senders. */
  private static final long MAX_INBOUND_BYTES = 16 << 20;

  private static final long FULL_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** What a retained frame pins at least: the buffer that it was read into. */
  private static final int FRAME_OVERHEAD_BYTES = 16 << 10;

  private final NettyEventLoop relayLoop;
  private final TaskBatcher toOwner;
  private final TaskBatcher toRelay;
  private final AtomicLong inboundBytes = new AtomicLong();

  // Confined to the relay's thread.
  private double deferrableShare;
  private long nextPollNanos;

  SocketRelay(String threadName, EventLoop owner) {

    relayLoop = new NettyEventLoop(threadName, owner::abort);
    toOwner = new TaskBatcher(relayLoop, owner);
    toRelay = new TaskBatcher(owner, relayLoop);
    relayLoop.execute(() -> relayLoop.getIoLoop().setPollDelay(this::getPollDelayNanos));
  }

  NettyEventLoop getLoop() {
    return relayLoop;
  }

  /**
   * Returns the relay-side handler of {@code socket}, whose owner-side one comes from the acceptor.
   */
  Connection.Handler relay(
      Connection socket,
      Predicate<ByteBuf> isDeferrable,
      Function<Connection, Connection.Handler> acceptor) {
    RelayedConnection connection = new RelayedConnection(socket);
    toOwner.add(() -> connection.open(acceptor));
    return new Connection.Handler() {
      @Override
      public void onFrame(ByteBuf frame) {
        recordFrame(isDeferrable.test(frame));
        int chargedBytes = FRAME_OVERHEAD_BYTES + frame.readableBytes();
        inboundBytes.addAndGet(chargedBytes);
        frame.retain();
        toOwner.add(
            () -> {
              try {
                connection.deliver(frame);
              } finally {
                frame.release();
                inboundBytes.addAndGet(-chargedBytes);
              }
            });
      }

      @Override
      public void onClose(IOException cause) {
        toOwner.add(() -> connection.reportClose(cause));
      }
    };
  }

  private void recordFrame(boolean deferrable) {
    deferrableShare += ((deferrable ? 1 : 0) - deferrableShare) * SHARE_SMOOTHING;
    if (deferrableShare < MIN_DEFERRABLE_SHARE) {
      nextPollNanos = 0;
    } else if (toOwner.isEmpty()) {
      nextPollNanos = relayLoop.getMonotonicNanos() + POLL_INTERVAL_NANOS;
    }
  }

  private long getPollDelayNanos() {
    return inboundBytes.get() > MAX_INBOUND_BYTES
        ? FULL_PAUSE_NANOS
        : nextPollNanos - relayLoop.getMonotonicNanos();
  }

  /** The owner's view of a socket on the relay. Confined to the owner's thread. */
  private final class RelayedConnection implements Connection {
    private final Connection socket;
    private final PeerIdentity peerIdentity;
    private final AtomicLong outboundBytes = new AtomicLong();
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
      int length = frame.readableBytes();
      outboundBytes.addAndGet(length);
      toRelay.add(
          () -> {
            socket.send(frame);
            outboundBytes.addAndGet(-length);
          });
    }

    @Override
    public long getPendingBytes() {
      // An open socket's count is one volatile field of its channel.
      return outboundBytes.get() + socket.getPendingBytes();
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return peerIdentity;
    }

    @Override
    public void close() {
      closed = true;
      toRelay.add(socket::close);
    }
  }
}
