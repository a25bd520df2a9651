package io.rowshard.segment.recovery;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplayPage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Decodes the pages of all log reads, as many at a time as a holder scans. The others wait off the
 * heap, which thus holds few pages that no reservation counts.
 */
final class PageDecoder {
  private final SegmentContext context;
  private final Queue<Runnable> waitingDecodings = new ArrayDeque<>();
  private int runningCount;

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
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<ReplayPage> page =
        turn.thenCompose(
                unused ->
                    context
                        .loop()
                        .submit(Pool.FLUSH, () -> ReplayPage.decode(copy, firstLsn, maxLsn)))
            .whenComplete(
                (decoded, failure) -> {
                  copy.release();
                  runningCount--;
                  startDecodings();
                });
    waitingDecodings.add(() -> turn.complete(null));
    startDecodings();
    return page;
  }

  private void startDecodings() {
    while (runningCount < context.config().getConcurrentScanCount()
        && !waitingDecodings.isEmpty()) {
      runningCount++;
      waitingDecodings.remove().run();
    }
  }
}
