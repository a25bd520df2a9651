package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reuses the buffers in which lookups read and decode blocks, which would otherwise be most of
 * their garbage. It grows to the peak demand, which {@link LookupQueue} bounds. Confined to the
 * event loop.
 */
public final class BlockBufferPool {
  private final int bufferBytes;
  private final Deque<ByteBuilder> idleBuffers = new ArrayDeque<>();

  public BlockBufferPool(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  int getBufferBytes() {
    return bufferBytes;
  }

  /** Returns an empty buffer. */
  ByteBuilder acquire() {
    ByteBuilder buffer = idleBuffers.pollFirst();
    if (buffer == null) {
      buffer = new ByteBuilder();
      buffer.extend(bufferBytes);
    }
    return buffer.clear();
  }

  /** Keeps {@code buffer} for another read, unless it has grown. */
  void release(ByteBuilder buffer) {
    if (buffer.getArray().length == bufferBytes) {
      idleBuffers.addFirst(buffer);
    }
  }
}
