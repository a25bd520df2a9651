package io.rowshard.storage.run;

import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ColumnSet;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentOrigin;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The stored fragments of an entry that has a {@link ColumnIndex}. Large cells are deferred. */
final class IndexedFragmentSource implements FragmentSource {
  /** One fetch, which may exceed its size by a block, and one decoded block. */
  private static final int BUFFERED_FETCH_COUNT = 3;

  /** An entry of up to this many fetches is read in one. */
  private static final int MAX_MERGED_FETCH_COUNT = 4;

  private final ColumnIndex index;
  private final int fetchBytes;
  private final RunSource blocks;
  private final FragmentOrigin origin;

  /** The fragments that remain to be read after those that {@link #blocks} has selected. */
  private final BitSet laterFragments = new BitSet(0);

  private Slice fragment = new Slice();
  private @Nullable Slice deferredColumn;
  private boolean isDeferredCellFetched;

  /** The header may hide older versions, even if no fragment is selected. */
  private boolean isHeaderDue;

  IndexedFragmentSource(RunReader reader, ColumnIndex index, int fetchBytes, Priority priority) {
    this.index = index;
    long versionBytes = index.getVersionBytes();
    this.fetchBytes =
        versionBytes > 0 && versionBytes <= (long) MAX_MERGED_FETCH_COUNT * fetchBytes
            ? (int) versionBytes
            : fetchBytes;
    blocks = RunSource.openBlocks(reader, index.fragments(), this.fetchBytes, priority);
    origin =
        FragmentOrigin.of(
            index.fragments().getMemoryBytes(),
            () -> new IndexedFragmentSource(reader, index, fetchBytes, priority));
  }

  @Override
  public FragmentOrigin getOrigin() {
    return origin;
  }

  @Override
  public Footprint getFootprint() {
    return new Footprint(
        index.getVersionBytes(),
        (long) BUFFERED_FETCH_COUNT * fetchBytes,
        index.getMaxLargeCellBytes());
  }

  @Override
  public void restrictColumns(ColumnSet columns) {
    SectionIndex fragments = index.fragments();
    columns.visitRanges(
        (start, end) -> {
          int lastIndex =
              end.isEmpty() ? fragments.getCount() : fragments.find(ColumnIndex.encodeKey(end));
          laterFragments.set(
              fragments.find(ColumnIndex.encodeKey(start)),
              Math.min(lastIndex + 1, fragments.getCount()));
        });
    blocks.selectBlocks(0, -1);
    isHeaderDue = true;
  }

  @Override
  public Status next() throws IOException {
    deferredColumn = null;
    if (isDeferredCellFetched) {
      isDeferredCellFetched = false;
      return Status.READY;
    }
    fragment = index.getVersionHeader();
    if (isHeaderDue) {
      isHeaderDue = false;
      return Status.READY;
    }
    Status status = blocks.next();
    if (status == Status.EXHAUSTED && !laterFragments.isEmpty()) {
      int startIndex = laterFragments.nextSetBit(0);
      int endIndex = laterFragments.nextClearBit(startIndex);
      laterFragments.clear(startIndex, endIndex);
      blocks.selectBlocks(startIndex, endIndex - 1);
      status = blocks.next();
    }
    if (status == Status.READY) {
      if (blocks.getEntry().getValue().isEmpty()) {
        deferredColumn = ColumnIndex.sliceColumn(blocks.getEntry().getKey());
      } else {
        fragment = blocks.getEntry().getValue();
      }
    }
    return status;
  }

  @Override
  public Slice getFragment() {
    return fragment;
  }

  @Override
  public @Nullable Slice getDeferredColumn() {
    return deferredColumn;
  }

  @Override
  public CompletableFuture<Integer> fetch() {
    if (deferredColumn == null) {
      return blocks.fetch();
    }
    return blocks
        .fetchLargeValue()
        .thenApply(
            value -> {
              fragment = value;
              isDeferredCellFetched = true;
              return value.getLength();
            });
  }
}
