package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all {@link DirectSocket}s of one loop share, and which therefore stay in the
 * CPU's cache. Confined to that loop.
 */
final class SocketBuffers {
  /** One read may complete a TLS record that an earlier one began, so its plaintext can double. */
  private static final int CAPACITY_BYTES = 2 * DirectSocket.MAX_TRANSFER_BYTES;

  private final ByteBufAllocator allocator;
  private @Nullable ByteBuf input;
  private @Nullable ByteBuf ciphertext;

  SocketBuffers(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns an empty buffer. It is a new one if a handler has retained a frame of the last. */
  ByteBuf getInputBuffer() {
    if (input != null && input.refCnt() > 1) {
      ByteBuf retained = input;
      input = null;
      retained.release();
    }
    if (input == null) {
      input = allocator.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
    }
    return input.clear();
  }

  /** Returns an empty buffer, which is valid until the next call. */
  ByteBuf getCiphertextBuffer() {
    if (ciphertext == null) {
      ciphertext = allocator.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
    }
    return ciphertext.clear();
  }

  void release() {
    if (input != null) {
      input.release();
      input = null;
    }
    if (ciphertext != null) {
      ciphertext.release();
      ciphertext = null;
    }
  }
}
