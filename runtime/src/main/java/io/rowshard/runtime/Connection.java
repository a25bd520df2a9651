package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** An ordered stream of frames in each direction. Any suffix of either stream may be lost. */
public interface Connection {
  /** The size of the big-endian length that precedes each frame's content. */
  int LENGTH_BYTES = 4;

  /** The only byte of a keep-alive frame's content. */
  byte KEEP_ALIVE_VERSION = 1;

  /** The {@link #setMaxInputDelay} of a connection on which no frame is expected. */
  long NO_INPUT_EXPECTED = Long.MAX_VALUE;

  static boolean isKeepAlive(ByteBuf frame) {
    return frame.readableBytes() == 1 && frame.getByte(frame.readerIndex()) == KEEP_ALIVE_VERSION;
  }

  /** Receives one connection's events. No method is called from within a call to the connection. */
  interface Handler {
    /** Reports that an outbound connection is established. Before this, no byte has been sent. */
    default void onOpen() {}

    /**
     * Delivers a frame's content, without its length. The buffer is valid only during the call:
     * copy what must outlive it.
     */
    void onFrame(ByteBuf frame);

    /**
     * Reports that more bytes of a frame have arrived, and that it is still incomplete. An accepted
     * connection also repeats this while the frame waits for memory.
     */
    default void onPartialFrame() {}

    /**
     * Reports the end of the connection, once, unless {@link Connection#close} was called first.
     *
     * @param cause a {@link java.net.ConnectException} only if the peer's host refused the
     *     connection; an {@link javax.net.ssl.SSLException} if a certificate was refused, unless
     *     the peer's is outside its validity period
     */
    void onClose(IOException cause);
  }

  /**
   * Sends a frame now and takes ownership of the buffer. Its first {@link #LENGTH_BYTES} readable
   * bytes hold the length of the rest. A closed connection discards the frame.
   */
  void send(ByteBuf frame);

  /**
   * Like {@link #send}, for a request that the peer may defer and then answers with one frame, when
   * no other frame is expected soon. Both may travel as datagrams.
   */
  default void sendDeferrable(ByteBuf frame) {
    send(frame);
  }

  /** Sends a keep-alive frame, unless it would wait behind other frames. */
  default void sendKeepAlive() {
    if (getPendingBytes() == 0) {
      send(Unpooled.buffer(LENGTH_BYTES + 1).writeInt(1).writeByte(KEEP_ALIVE_VERSION));
    }
  }

  /**
   * Tells how long the expected frames may wait in the socket, which is initially 0. If every open
   * connection of a loop permits it, they are read when the loop next wakes for a timer.
   */
  default void setMaxInputDelay(long delayNanos) {}

  /** Returns the bytes passed to {@link #send} that the operating system has not accepted yet. */
  long getPendingBytes();

  /**
   * Returns how much of the oldest pending frame has left, although all of it counts as pending.
   */
  default long getFrameProgressBytes() {
    return 0;
  }

  /** Returns the peer's identity. Valid once the connection is open. */
  PeerIdentity getPeerIdentity();

  /** Returns the peer's IP address or host name. Valid once the connection is open. */
  String getPeerHost();

  /** Returns where the peer would receive datagrams, or null. Valid once the connection is open. */
  default @Nullable InetSocketAddress getPeerSocketAddress() {
    return null;
  }

  /** Closes the connection. Its handler receives no further event. */
  void close();

  /** Like {@link #close}, and makes the next connection try the host's other DNS records first. */
  default void rejectPeer() {
    close();
  }
}
