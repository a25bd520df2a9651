package io.rowshard.simulator;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/**
 * Allocates heap buffers that hold garbage before their first write and after their release, as
 * pooled buffers do.
 */
final class PoisoningAllocator extends AbstractByteBufAllocator {
  static final byte POISON = (byte) 0xDB;

  private long liveBufferCount;

  long getLiveBufferCount() {
    return liveBufferCount;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  // The inherited methods add a leak detector, which has static state and samples at random.
  @Override
  public CompositeByteBuf compositeHeapBuffer(int maxComponentCount) {
    return new CompositeByteBuf(this, false, maxComponentCount);
  }

  @Override
  public CompositeByteBuf compositeDirectBuffer(int maxComponentCount) {
    return compositeHeapBuffer(maxComponentCount);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new Buffer(initialCapacity, maxCapacity);
  }

  /** Stops counting {@code buffer} as live, because the network owns it now. */
  static void excludeFromCount(ByteBuf buffer) {
    if (buffer instanceof Buffer counted) {
      counted.stopCounting();
    }
  }

  private final class Buffer extends UnpooledHeapByteBuf {
    private boolean isCounted = true;

    Buffer(int initialCapacity, int maxCapacity) {
      super(PoisoningAllocator.this, initialCapacity, maxCapacity);
      liveBufferCount++;
    }

    @Override
    protected byte[] allocateArray(int capacity) {
      byte[] array = new byte[capacity];
      Arrays.fill(array, POISON);
      return array;
    }

    @Override
    protected void freeArray(byte[] array) {
      Arrays.fill(array, POISON);
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      stopCounting();
    }

    void stopCounting() {
      if (isCounted) {
        isCounted = false;
        liveBufferCount--;
      }
    }
  }
}
