package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.protocol.Limits;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An entry that is not held in memory whole. Confined to the event loop. */
final class LargeEntry {
  /** Format version 1 wrote no entry above this size. */
  static final int MAX_UNINDEXED_BYTES = 64 << 20;

  /** A window of an unindexed entry is larger than a fetch, because each costs a whole read. */
  private static final int FETCHES_PER_WINDOW = 8;

  private static final int MAX_SELECTED_BYTES = 3 * Limits.MAX_MUTATION_BYTES;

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
            .loadColumnIndex(partition, sectionIndex, priority)
            .thenApply(index -> new IndexedFragmentSource(reader, index, fetchBytes, priority))
        : completedFuture(new UnindexedFragmentSource(this, FETCHES_PER_WINDOW * fetchBytes));
  }

  /** Returns the entry's version with only the cells of {@code columns}, which ascend. */
  CompletableFuture<byte[]> selectColumns(List<Slice> columns) {
    CompletableFuture<ByteBuilder> selected =
        isIndexed()
            ? reader
                .loadColumnIndex(partition, sectionIndex, priority)
                .thenCompose(index -> selectFromFragments(index, columns))
            : readUnindexed(
                version ->
                    appendCells(
                        new ByteBuilder().append(Version.sliceHeader(version)), version, columns));
    return selected.thenApply(ByteBuilder::toByteArray);
  }

  private CompletableFuture<ByteBuilder> selectFromFragments(
      ColumnIndex index, List<Slice> columns) {
    SectionIndex fragments = index.fragments();
    CompletableFuture<ByteBuilder> selected =
        completedFuture(new ByteBuilder().append(index.getVersionHeader()));
    for (int start = 0, end; start < columns.size(); start = end) {
      int fragmentIndex = fragments.find(ColumnIndex.encodeKey(columns.get(start)));
      if (fragmentIndex == fragments.getCount()) {
        break;
      }
      Slice lastColumn = ColumnIndex.sliceColumn(fragments.getLastKey(fragmentIndex));
      end = start + 1;
      while (end < columns.size() && columns.get(end).compare(lastColumn) <= 0) {
        end++;
      }
      List<Slice> fragmentColumns = columns.subList(start, end);
      selected =
          selected.thenCompose(
              target ->
                  target.getLength() > MAX_SELECTED_BYTES
                      ? CompletableFuture.failedFuture(
                          new IOException(
                              "the selected cells exceed " + MAX_SELECTED_BYTES + " bytes"))
                      : reader
                          .loadOnlyValue(fragments, fragmentIndex, priority)
                          .thenApply(fragment -> appendCells(target, fragment, fragmentColumns)));
    }
    return selected;
  }

  private static ByteBuilder appendCells(ByteBuilder target, Slice version, List<Slice> columns) {
    int cellOffset = version.getOffset() + Version.HEADER_BYTES;
    VersionCursor cell = new VersionCursor().wrap(version);
    for (int index = 0; index < columns.size() && cell.next(); ) {
      int endOffset = cell.getValue().getEndOffset();
      for (; index < columns.size() && columns.get(index).compare(cell.getName()) <= 0; index++) {
        if (columns.get(index).compare(cell.getName()) == 0) {
          target.append(version.getArray(), cellOffset, endOffset - cellOffset);
        }
      }
      cellOffset = endOffset;
    }
    return target;
  }

  /**
   * Passes the version of an unindexed entry to {@code extractor} on a background thread. A server
   * holds one such version at a time, so the result must not refer to it.
   */
  <T> CompletableFuture<T> readUnindexed(Function<Slice, T> extractor) {
    ReadQueue.Reservation reservation = context.unindexedReads().reserve(MAX_UNINDEXED_BYTES);
    return reservation
        .awaitGrant()
        .thenCompose(unused -> reader.loadOnlyValue(partition, sectionIndex, priority))
        .thenCompose(
            version -> context.loop().submit(EventLoop.Pool.READ, () -> extractor.apply(version)))
        .whenComplete((result, failure) -> reservation.release());
  }
}
