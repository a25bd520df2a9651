package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Range;
import io.rowshard.protocol.Limits;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.ColumnRanges;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentMerger;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.SingleFragmentSource;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.run.LookupQueue.Read;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The live cells that the runs have in some column ranges of one row, without values longer than a
 * counter. It omits the cells that a memtable had deleted when they were read, which no later write
 * can revive. Confined to the event loop.
 */
public final class ColumnListing {
  /** The heap of one listed cell, apart from the bytes of its name. */
  private static final int CELL_BYTES = 144;

  /** The heap of the largest listing that {@link CoveredColumns} admits. */
  public static final int MAX_BYTES =
      CELL_BYTES * Limits.MAX_EVALUATED_COLUMN_COUNT + Limits.MAX_MUTATION_BYTES;

  private static final int FRAGMENT_BYTES = 64 << 10;

  /** An estimate of the buffers of the merge, which depend on the row. */
  private static final int READ_BYTES = 4 * FRAGMENT_BYTES;

  private final EntryKey key;
  private final ColumnRanges ranges;
  private final CellRequest request;
  private final SortedMap<Slice, StoredCell> cells = new TreeMap<>(Slice::compare);
  private final CoveredColumns covered = new CoveredColumns();
  private final Supplier<Predicate<Slice>> deletionTests;
  private final long limitBytes;
  private long heapBytes;

  /** Each of {@code deletionTests} is given the ascending columns of one event loop task. */
  public ColumnListing(
      EntryKey key,
      ColumnRanges ranges,
      long limitBytes,
      Supplier<Predicate<Slice>> deletionTests) {
    this.key = key;
    this.ranges = ranges;
    this.limitBytes = limitBytes;
    this.deletionTests = deletionTests;
    request = new CellRequest(CellId.forWholeVersion(key));
  }

  /** Returns a request that fails with the listing, and is truncated if that exceeds its limit. */
  public CellRequest getRequest() {
    return request;
  }

  public boolean isComplete() {
    return request.getCell() != null;
  }

  public ColumnRanges getRanges() {
    return ranges;
  }

  /** Returns the memory that the listing needed, which is a lower bound if it is truncated. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the cells within {@code selection} by their columns, in ascending order. */
  public Iterable<Map.Entry<Slice, StoredCell>> selectCells(ColumnRanges selection) {
    return FluentIterable.from(selection.names().asRanges())
        .transformAndConcat(range -> selectRange(range).entrySet());
  }

  private SortedMap<Slice, StoredCell> selectRange(Range<ColumnRanges.Name> range) {
    SortedMap<Slice, StoredCell> tail = cells.tailMap(range.lowerEndpoint().bytes());
    return range.hasUpperBound() ? tail.headMap(range.upperEndpoint().bytes()) : tail;
  }

  /**
   * Returns the cell of {@code column}, or null if the listing does not determine it. An absent
   * cell lacks its delete marker.
   */
  public @Nullable StoredCell findCell(Slice column) {
    return isComplete() && ranges.contains(column)
        ? cells.getOrDefault(column, StoredCell.ABSENT)
        : null;
  }

  /** Reads {@code runs}, which are newest first. The future never fails. */
  public CompletableFuture<Void> readCells(
      BatchLookup.Context context, List<Run> runs, long cutoffMillis) {
    return context
        .queue()
        .runAll(
            List.of(
                new Read(
                    READ_BYTES,
                    /* isSmall= */ false,
                    isReserved -> startRead(context.loop(), runs, cutoffMillis))));
  }

  private CompletableFuture<Void> startRead(EventLoop loop, List<Run> runs, long cutoffMillis) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    observe(
        loop,
        Futures.collectAll(runs.stream().map(this::openVersion).toList()),
        ended,
        versions ->
            mergeStep(
                loop,
                new FragmentMerger(
                    ranges
                        .toColumnSet()
                        .restrictSources(versions.stream().flatMap(List::stream).toList()),
                    VersionMerger.Mode.COMPLETE,
                    cutoffMillis),
                ended));
    return ended;
  }

  /** Returns the run's version of the row, or an empty list. */
  private CompletableFuture<List<FragmentSource>> openVersion(Run run) {
    return run.loadPresence(key)
        .thenCompose(
            presence ->
                switch (presence) {
                  case ABSENT -> completedFuture(List.<FragmentSource>of());
                  case LARGE -> run.openLargeEntry(key).thenApply(List::of);
                  case POSSIBLE ->
                      run.lookUp(key)
                          .thenApply(
                              version ->
                                  version.length == 0
                                      ? List.<FragmentSource>of()
                                      : List.<FragmentSource>of(
                                          SingleFragmentSource.of(Slice.of(version))));
                });
  }

  private void mergeStep(EventLoop loop, FragmentMerger merger, CompletableFuture<Void> ended) {
    observe(
        loop,
        loop.submit(EventLoop.Pool.READ, () -> merger.mergeCells(FRAGMENT_BYTES, Long.MAX_VALUE)),
        ended,
        status -> {
          if (status != Status.NEEDS_FETCH && !tryAddCells(merger.takeFragment())) {
            cells.clear();
            request.skip();
            ended.complete(null);
          } else if (status == Status.EXHAUSTED) {
            ended.complete(null);
          } else if (status == Status.NEEDS_FETCH) {
            observe(loop, merger.fetch(), ended, byteCount -> mergeStep(loop, merger, ended));
          } else {
            mergeStep(loop, merger, ended);
          }
        });
  }

  private <T> void observe(
      EventLoop loop, CompletableFuture<T> step, CompletableFuture<Void> ended, Consumer<T> next) {
    loop.observe(
        step,
        next,
        failure -> {
          request.fail(failure);
          ended.complete(null);
        });
  }

  /** Returns false if the listing exceeds a limit. */
  private boolean tryAddCells(Slice fragment) {
    Predicate<Slice> isDeleted = deletionTests.get();
    for (VersionCursor cell = new VersionCursor().wrap(fragment); cell.next(); ) {
      if (isDeleted.test(cell.getName())) {
        continue;
      }
      heapBytes += CELL_BYTES + cell.getName().getLength();
      if (heapBytes > limitBytes || !covered.tryAddColumn(cell.getName())) {
        return false;
      }
      int length = cell.getValueLength();
      byte[] value = length <= Long.BYTES ? cell.getValue().toByteArray() : Bytes.EMPTY;
      cells.put(
          Slice.of(cell.getName().toByteArray()),
          new StoredCell(
              cell.getTimestampMillis(), cell.getExpiryTimestampMillis(), length, value));
    }
    return true;
  }
}
