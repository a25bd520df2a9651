package io.rowshard.segment;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** A closed log whose end is known, and whose segments each have a holder that responds. */
public interface FencedLog {
  /** Selects the records of one range and epoch above {@code flushedLsn}. */
  record ReplayFilter(long rangeId, int epoch, long flushedLsn) {}

  /**
   * Buffers of whole {@link LogRecords} in log order. They are immutable, may be read from any
   * thread, and need no release.
   *
   * @param committed the records up to the log's committed LSN in metadata, which every recovery
   *     finds
   * @param tail the later ones. Another recovery may find more or fewer of those that never
   *     committed.
   */
  record Records(List<ByteBuf> committed, List<ByteBuf> tail) {
    public List<ByteBuf> listAll() {
      return Stream.concat(committed.stream(), tail.stream()).toList();
    }
  }

  /**
   * The oldest records that a filter selects, in the form of {@link Records}.
   *
   * @param lastLsn the last group that was read, or empty if the read reached the end of the log
   */
  record Prefix(List<ByteBuf> records, OptionalLong lastLsn) {}

  /**
   * Reads the records of as many leading {@code filters} as fit in memory, which may be none. It
   * fails with an {@link java.io.IOException} that names the replicas, if none of a segment can be
   * read.
   *
   * @param reserver is given the size of the records so far, and returns whether they fit
   */
  CompletableFuture<List<Records>> readRecords(List<ReplayFilter> filters, LongPredicate reserver);

  /**
   * Like {@link #readRecords}, for records that do not fit in memory at once. It reads pages in log
   * order, and ends after the first that {@code reserver} refuses.
   */
  CompletableFuture<Prefix> readPrefix(ReplayFilter filter, LongPredicate reserver);
}
