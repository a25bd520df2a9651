package io.rowshard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.BooleanSupplier;

/**
 * Sizes the reads of sockets. A read that does not fill its buffer has drained the socket, so a
 * typical request takes one system call. The buffer returns to the pool as soon as its frames are
 * delivered.
 *
 * <p>Netty reads every ready socket of a poll before the loop can pause. While the receiver is
 * full, each of them gets one minimal read, so that thousands of sockets cannot add gigabytes.
 */
final class ReceiveBuffers extends AdaptiveRecvByteBufAllocator {
  private static final int MAX_READS_PER_POLL = 4;
  private static final int MINIMAL_READ_BYTES = 64;

  private final BooleanSupplier isReceiverFull;
  private final BooleanSupplier hasWaitingFrames;

  /**
   * While {@code hasWaitingFrames}, reads are small, because a paused connection keeps its last.
   */
  ReceiveBuffers(BooleanSupplier isReceiverFull, BooleanSupplier hasWaitingFrames) {
    super(16 << 10, 16 << 10, 512 << 10);
    maxMessagesPerRead(MAX_READS_PER_POLL);
    this.isReceiverFull = isReceiverFull;
    this.hasWaitingFrames = hasWaitingFrames;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new LimitedHandle((ExtendedHandle) super.newHandle());
  }

  private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle adaptive;

    LimitedHandle(ExtendedHandle adaptive) {
      super(adaptive);
      this.adaptive = adaptive;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      if (isReceiverFull.getAsBoolean()) {
        return allocator.ioBuffer(MINIMAL_READ_BYTES);
      }
      return hasWaitingFrames.getAsBoolean()
          ? allocator.ioBuffer(LargeFrameQueue.MAX_SMALL_FRAME_BYTES)
          : adaptive.allocate(allocator);
    }

    @Override
    public boolean continueReading() {
      return adaptive.continueReading() && !isReceiverFull.getAsBoolean();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return adaptive.continueReading(mayHaveMoreData) && !isReceiverFull.getAsBoolean();
    }
  }
}
