package io.rowshard.segment;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** A closed log whose end is known, and whose segments each have a holder that responds. */
public interface FencedLog {
  /** Selects the records of one range and epoch above {@code flushedLsn}. */
  record ReplayFilter(long rangeId, int epoch, long flushedLsn) {}

  /**
   * Reads the records of as many leading {@code filters} as fit in memory, and always those of the
   * first. It fails with an {@link java.io.IOException} that names the replicas, if none of a
   * segment can be read.
   *
   * @param reserver is given the size of the records so far, and returns whether they fit
   * @return for each of those filters, buffers of whole {@link LogRecords} in log order. They are
   *     immutable, may be read from any thread, and need no release.
   */
  CompletableFuture<List<List<ByteBuf>>> readRecords(
      List<ReplayFilter> filters, LongPredicate reserver);
}
