package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An entry that is not held in memory whole. Confined to the event loop. */
final class LargeEntry {
  /** Format version 1 wrote no entry above this size. */
  static final int MAX_UNINDEXED_BYTES = 64 << 20;

  /** A window of an unindexed entry is larger than a fetch, because each costs a whole read. */
  private static final int FETCHES_PER_WINDOW = 8;

  private final RunContext context;
  private final RunReader reader;
  private final SectionIndex partition;
  private final int sectionIndex;
  private final Priority priority;

  LargeEntry(RunReader reader, SectionIndex partition, int sectionIndex, Priority priority) {
    context = reader.getContext();
    this.reader = reader;
    this.partition = partition;
    this.sectionIndex = sectionIndex;
    this.priority = priority;
  }

  private boolean isIndexed() {
    return partition.getKind(sectionIndex) == SectionIndex.Kind.COLUMN_INDEX;
  }

  CompletableFuture<FragmentSource> openFragments() {
    int fetchBytes = context.fragmentFetchBytes();
    return isIndexed()
        ? reader
            .loadColumnIndex(
                partition.getOffset(sectionIndex), partition.getLength(sectionIndex), priority)
            .thenApply(index -> new IndexedFragmentSource(reader, index, fetchBytes, priority))
        : completedFuture(new UnindexedFragmentSource(this, FETCHES_PER_WINDOW * fetchBytes));
  }

  /**
   * Passes the version of an unindexed entry to {@code extractor} on a background thread. A server
   * holds one such version at a time, so the result must not refer to it.
   */
  <T> CompletableFuture<T> readUnindexed(Function<Slice, T> extractor) {
    MemoryPool.Reservation reservation =
        context.unindexedReads().reserve(/* ownerId= */ 0, MAX_UNINDEXED_BYTES);
    return reservation
        .awaitGrant()
        .thenCompose(unused -> reader.loadOnlyValue(partition, sectionIndex, priority))
        .thenCompose(
            version -> context.loop().submit(EventLoop.Pool.READ, () -> extractor.apply(version)))
        .whenComplete((result, failure) -> reservation.release());
  }
}
