package io.rowshard.segment.recovery;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplayPage;
import java.util.concurrent.CompletableFuture;

/**
 * Decodes the pages of all log reads, one at a time. The others wait off the heap, which thus holds
 * at most one page that no reservation counts.
 */
final class PageDecoder {
  private final SegmentContext context;

  /** Completes when the newest page has been decoded, or has failed. */
  private CompletableFuture<?> lastDecoding = CompletableFuture.completedFuture(null);

  PageDecoder(SegmentContext context) {
    this.context = context;
  }

  /** Borrows {@code response}. See {@link ReplayPage#decode}. */
  CompletableFuture<ReplayPage> decodePage(ByteBuf response, long firstLsn, long maxLsn) {
    ByteBuf copy =
        context
            .allocator()
            .ioBuffer(response.readableBytes())
            .writeBytes(response, response.readerIndex(), response.readableBytes());
    CompletableFuture<ReplayPage> page =
        lastDecoding.thenCompose(
            unused ->
                context
                    .loop()
                    .submit(
                        EventLoop.Pool.REPLICA, () -> ReplayPage.decode(copy, firstLsn, maxLsn)));
    lastDecoding = page.handle((decoded, failure) -> copy.release());
    return page;
  }
}
