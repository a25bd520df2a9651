package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Transfers bytes between a channel's socket and the loop's buffers, past the channel's pipeline.
 * On a connection that was idle, each object of that pipeline would be a cache miss.
 */
final class DirectSocket {
  /** The size of a read, and of the largest frame that is encrypted here: one TLS record. */
  static final int MAX_TRANSFER_BYTES = 16 << 10;

  private final Socket socket;
  private final @Nullable TlsHandler tls;
  private final SocketBuffers buffers;

  private DirectSocket(Socket socket, @Nullable TlsHandler tls, SocketBuffers buffers) {
    this.socket = socket;
    this.tls = tls;
    this.buffers = buffers;
  }

  /** Returns null unless the channel's transport and TLS engine are native. */
  static @Nullable DirectSocket create(Channel channel, SocketBuffers buffers) {
    Socket socket = Transport.getNativeSocket(channel);
    TlsHandler tls = channel.pipeline().get(TlsHandler.class);
    return socket != null
            && (tls == null || tls.supportsDirectUse())
            && buffers.getCiphertextBuffer().hasMemoryAddress()
        ? new DirectSocket(socket, tls, buffers)
        : null;
  }

  /** Returns whether bytes may bypass the pipeline now. */
  boolean isAvailable() {
    return socket.isOpen() && (tls == null || tls.isIdle());
  }

  /**
   * Reads once, and returns the plaintext, which may be empty. Returns null if the socket has no
   * bytes or has ended.
   */
  @Nullable ByteBuf receiveBytes() throws IOException {
    ByteBuf input = buffers.getInputBuffer();
    ByteBuf received = tls == null ? input : buffers.getCiphertextBuffer();
    int byteCount = socket.recvAddress(received.memoryAddress(), 0, MAX_TRANSFER_BYTES);
    if (byteCount <= 0) {
      return null;
    }
    received.writerIndex(byteCount);
    if (tls != null) {
      tls.decryptBytes(received, input);
    }
    return input;
  }

  /**
   * Sends what it can of {@code frame}, whose readable bytes are then those that the caller must
   * still pass to the pipeline. The channel must hold no earlier frame.
   *
   * @return whether the kernel has accepted the whole frame
   */
  boolean sendBytes(ByteBuf frame) throws IOException {
    if (!frame.hasMemoryAddress()) {
      return false;
    }
    if (tls == null) {
      return writeToSocket(frame);
    }
    if (frame.readableBytes() > MAX_TRANSFER_BYTES) {
      return false;
    }
    ByteBuf ciphertext = buffers.getCiphertextBuffer();
    tls.encryptBytes(frame, ciphertext);
    frame.skipBytes(frame.readableBytes());
    if (writeToSocket(ciphertext)) {
      return true;
    }
    tls.queueCiphertext(ciphertext);
    return false;
  }

  private boolean writeToSocket(ByteBuf bytes) throws IOException {
    bytes.skipBytes(
        socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
    return !bytes.isReadable();
  }
}
