package io.rowshard.runtime;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes a listening socket accept its waiting connections in batches. Netty's native transport
 * takes an accepted descriptor for the length of a short read, and so accepts one connection for
 * each poll: about 25 a second on a busy loop, while thousands of clients wait after a restart.
 */
final class AcceptBatches implements RecvByteBufAllocator {
  static final int MAX_ACCEPTS_PER_POLL = 128;

  private final RecvByteBufAllocator limit =
      new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_POLL);

  @Override
  public ExtendedHandle newHandle() {
    return new BatchHandle((ExtendedHandle) limit.newHandle());
  }

  private static final class BatchHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle limit;

    BatchHandle(ExtendedHandle limit) {
      super(limit);
      this.limit = limit;
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return limit.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
    }
  }
}
