package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Length-delimited frames over TCP. Confined to one {@link EventLoop}, as are all callbacks. */
public interface Network {
  /** The largest frame on a connection that this process opened. */
  int MAX_FRAME_BYTES = 64 << 20;

  /** An open port. */
  interface Listener {
    /** Closes the port and every connection that it accepted. */
    void close();

    /** Any thread may call this, and may then get stale counts. */
    default DatagramServer.Counts getDatagramCounts() {
      return DatagramServer.Counts.ZERO;
    }
  }

  /**
   * Starts to connect. Frames may be sent at once; they are queued until the connection opens. A
   * failure is reported to {@code handler} later, never during this call.
   */
  Connection connect(Address address, Connection.Handler handler);

  /**
   * Accepts connections, each after its TLS handshake. A frame above {@code maxFrameBytes} closes
   * its connection.
   */
  Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor)
      throws IOException;

  /**
   * As {@link #listen}, for a port with thousands of connections. A frame may be delivered as much
   * as {@code maxDelayNanos} late, together with others, but never after a later frame of its
   * connection. That function runs on any thread, and must not change the frame. The network may
   * answer a keep-alive frame itself, and send further ones while the loop is behind.
   */
  default Listener listenForClients(
      Address address,
      int maxFrameBytes,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    return listen(address, maxFrameBytes, acceptor);
  }

  /**
   * Returns whether frames that {@link #listenForClients} has deferred are due, but not delivered
   * yet. Each socket thread delivers its own, at about the same time as the others.
   */
  default boolean hasDueFrames() {
    return false;
  }

  /** Returns the wall-clock time after which no peer accepts this process's TLS certificate. */
  default OptionalLong getCertificateExpiryMillis() {
    return OptionalLong.empty();
  }

  /** Returns the release version that handshakes name instead of the one in the jar's manifest. */
  default Optional<String> getReleaseVersionOverride() {
    return Optional.empty();
  }

  /** Returns the thread-safe allocator of frames and other short-lived buffers. */
  ByteBufAllocator getAllocator();
}
