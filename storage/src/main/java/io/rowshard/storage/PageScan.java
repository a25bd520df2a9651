package io.rowshard.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.RowExclusions;
import io.rowshard.protocol.client.ScanPage;
import io.rowshard.protocol.proto.NamespaceStatistics;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.Direction;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.FragmentSource.Footprint;
import io.rowshard.storage.entry.MergingCursor;
import io.rowshard.storage.entry.Projection;
import io.rowshard.storage.entry.RowProjector;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.memtable.MemtableSnapshot;
import io.rowshard.storage.memtable.MemtableSource;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.KeyIntervals;
import io.rowshard.storage.run.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a scan, from a snapshot of the memtables and runs. It alternates between
 * reading runs and merging. Only the start of a small page is merged on the event loop.
 */
final class PageScan {
  /** Why a merge step ended. */
  private enum Step {
    NEEDS_FETCH,
    NEEDS_BACKGROUND_THREAD,
    AT_LARGE_ROW,
    FINISHED
  }

  private static final int MAX_PAGE_BYTES = 8 << 20;

  /** A smaller page is merged on the event loop, which costs less than a handoff. */
  private static final int MAX_INLINE_PAGE_BYTES = 128 << 10;

  /** A page that meets much deleted or overwritten data leaves the event loop after this input. */
  private static final int MAX_INLINE_EXAMINED_BYTES = 2 * MAX_INLINE_PAGE_BYTES;

  /** A page ends, even with no row, after this input. */
  private static final int MAX_EXAMINED_BYTES = 4 * MAX_PAGE_BYTES;

  /** The runs of a page with a selection share this many times the usual size of a fetch. */
  private static final int SELECTION_FETCH_FACTOR = 8;

  private static final int ASSUMED_ROW_BYTES = 1 << 10;

  private final RangeState state;
  private final EventLoop loop;
  private final StorageConfig config;
  private final PagedRowReads pagedReads;
  private final PeerIdentity caller;
  private final int rowLimit;
  private final int byteLimit;
  private final long cutoffMillis;
  private final @Nullable LongUnaryOperator overdueCutoffs;
  private final List<MemtableSnapshot> memtables;
  private final List<Run> runs;
  private final MergingCursor cursor;
  private final MemoryPool fetchBudget;
  private final ByteBuf page;
  private final Direction direction;
  private final Projection projection;
  private final RowProjector projector;
  private final RowExclusions exclusions;
  private final Slice rowKeyView = new Slice();
  private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();

  /** The expected size of the rows from which the page is built. */
  private final long inputBytes;

  // Entry keys: where the request starts and ends, and of the last row that was examined.
  private final byte[] start;
  private final byte[] end;
  private final ByteBuilder lastKey = new ByteBuilder();

  private boolean isInline;
  private int rowCount;
  private long examinedBytes;

  PageScan(RangeState state, PagedRowReads pagedReads, ScanRequest request, PeerIdentity caller) {
    this.state = state;
    loop = state.engine.loop();
    this.pagedReads = pagedReads;
    this.caller = caller;
    rowLimit = Math.max(1, request.getRowLimit());
    byteLimit = Ints.constrainToRange(request.getByteLimit(), 1, MAX_PAGE_BYTES);
    start = computeStartKey(state, request);
    end = computeEndKey(state, request);
    fetchBudget = new MemoryPool(computeFetchBudgetBytes(state, request));
    direction = request.getReversed() ? Direction.DESCENDING : Direction.ASCENDING;
    projection = Projection.parse(request.getSelection());
    overdueCutoffs = state.clock.readOverdueCutoffs();
    projector = new RowProjector(projection, overdueCutoffs);
    exclusions = new RowExclusions(request.getExclusionsList());
    config = state.engine.config();
    Cutoffs cutoffs = state.clock.readCutoffs();
    cutoffMillis = cutoffs.rowMillis();
    memtables = state.getMemtables().stream().map(Memtable::openSnapshot).toList();
    runs = state.selectRunsForRead(cutoffs, projection.startMillis());
    inputBytes = Math.min(byteLimit, rowLimit * estimateRowBytes(runs));
    isInline = inputBytes <= MAX_INLINE_PAGE_BYTES;
    List<EntrySource> sources = new ArrayList<>();
    for (MemtableSnapshot memtable : memtables) {
      isInline &= !memtable.needsBackgroundSort();
      sources.add(
          new MemtableSource(
              memtable, start, end, direction, config.getLargeEntryBytes(), projection.columns()));
    }
    cursor = new MergingCursor(sources, direction);
    page = state.engine.allocator().buffer((int) inputBytes + config.blockBytes());
  }

  /** See {@link RangeStore#estimateScanBufferBytes}. */
  static long estimateBufferBytes(RangeState state, ScanRequest request) {
    StorageConfig config = state.engine.config();
    Slice start = Slice.of(computeStartKey(state, request));
    byte[] end = computeEndKey(state, request);
    long blockBytes =
        config.getMergedBlockBytes()
            + Math.min(config.getLargeEntryBytes(), estimateRowBytes(state.getRuns()));
    long bufferBytes = 0;
    long fileBytes = 0;
    for (Run run : state.getRuns()) {
      KeyIntervals intervals = run.peekIntervals();
      Slice bound = intervals == null ? start : intervals.findLowerBound(start);
      if (run.getSummary().hasRows() && bound != null && bound.compare(end) < 0) {
        // A source holds a partition, a decoded block, and a block beyond its granted fetch size.
        long rawBytes = run.peekFooter() == null ? blockBytes : getRowStatistics(run).getRawBytes();
        bufferBytes +=
            Math.min(rawBytes, config.partitionBytes()) + 2 * Math.min(rawBytes, blockBytes);
        fileBytes += run.getInfo().getFile().getLength();
      }
    }
    return bufferBytes + Math.min(fileBytes, computeFetchBudgetBytes(state, request));
  }

  /** Returns how many bytes the runs of a page may together read ahead. */
  private static long computeFetchBudgetBytes(RangeState state, ScanRequest request) {
    long ioBytes = state.engine.config().ioBytes();
    if (request.getSelection().getSerializedSize() > 0 || request.getExclusionsCount() > 0) {
      return SELECTION_FETCH_FACTOR * ioBytes;
    }
    long inputBytes =
        Math.min(request.getByteLimit(), request.getRowLimit() * estimateRowBytes(state.getRuns()));
    return Math.max(ioBytes, Math.min(state.getRuns().size() * ioBytes, 2 * inputBytes));
  }

  private static byte[] computeStartKey(RangeState state, ScanRequest request) {
    byte[] startKey = request.getStartKey().toByteArray();
    return Namespace.ROW.getLowerBound(
        isLess(startKey, state.startKey) ? state.startKey : startKey);
  }

  private static byte[] computeEndKey(RangeState state, ScanRequest request) {
    byte[] requestEnd = Namespace.ROW.getUpperBound(request.getEndKey().toByteArray());
    byte[] rangeEnd = Namespace.ROW.getUpperBound(state.endKey);
    return isLess(requestEnd, rangeEnd) ? requestEnd : rangeEnd;
  }

  private static boolean isLess(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right) < 0;
  }

  private static NamespaceStatistics getRowStatistics(Run run) {
    return getFooter(run).getRows();
  }

  private static RunFooter getFooter(Run run) {
    return requireNonNullElse(run.peekFooter(), RunFooter.getDefaultInstance());
  }

  private static long estimateRowBytes(List<Run> runs) {
    long rawBytes = ASSUMED_ROW_BYTES;
    long entryCount = 1;
    for (Run run : runs) {
      rawBytes += getRowStatistics(run).getRawBytes();
      entryCount += getRowStatistics(run).getEntryCount();
    }
    return rawBytes / entryCount;
  }

  private static double estimateRawBytes(RangeState state, List<Run> runs) {
    double rawBytes = 1;
    for (Memtable memtable : state.getMemtables()) {
      rawBytes += (double) memtable.getMemoryBytes();
    }
    for (Run run : runs) {
      double share = (double) state.getStoredBytes(run) / run.getInfo().getFile().getLength();
      rawBytes +=
          Math.max(share, state.isMeasured(run) ? 0 : 1) * getRowStatistics(run).getRawBytes();
    }
    return rawBytes;
  }

  CompletableFuture<ByteBuf> readPage(ReadLimiter limiter) {
    int heldBytes = page.capacity();
    loop.observe(
        Futures.collectAll(
            runs.stream().map(run -> run.loadIntervals(RunFiles.Priority.FOREGROUND)).toList()),
        intervals -> {
          addRuns(intervals);
          fetchBlocks();
        },
        this::fail);
    return limiter.trackMemory(heldBytes, result);
  }

  /** Adds each run to the cursor, which reads it only on reaching its next key interval. */
  private void addRuns(List<KeyIntervals> intervalsByRun) {
    // Each run is expected to supply the same fraction of its data, plus a margin.
    double fraction = Math.min(1, 1.25 * inputBytes / estimateRawBytes(state, runs));
    Slice origin = Slice.of(direction == Direction.ASCENDING ? start : end);
    long overlapCount =
        intervalsByRun.stream().filter(intervals -> intervals.contains(origin)).count();
    // A selection discards most of its input, so the latency of its fetches is most of its time.
    int maxFetchBytes =
        projection.keepsWholeRows() && exclusions.isEmpty()
            ? config.ioBytes()
            : config.ioBytes() * Math.max(1, SELECTION_FETCH_FACTOR / Math.max(1, runs.size()));
    int neededCount = runs.size();
    while (neededCount > 0 && precedesTimeRange(runs.get(neededCount - 1))) {
      neededCount--;
    }
    for (int index = 0; index < neededCount; index++) {
      KeyIntervals intervals = intervalsByRun.get(index);
      Slice bound = findFirstKeyBound(intervals, origin);
      Run run = runs.get(index);
      if (bound == null || (precedesTimeRange(run) && getFooter(run).getOnlyGuardedCells())) {
        continue;
      }
      int shareBytes =
          (int)
              Math.max(
                  fraction * state.getStoredBytes(run),
                  estimateIntervalBytes(run, intervals, overlapCount));
      EntrySource source =
          run.openScanSource(start, end, direction, shareBytes, maxFetchBytes, fetchBudget);
      if (bound.compare(origin) == 0) {
        cursor.addSource(source);
      } else {
        cursor.addDeferredSource(source, Slice.of(bound.toByteArray()));
      }
    }
  }

  /** Such a run has no selected cell, and matters only if it can hide one of an older run. */
  private boolean precedesTimeRange(Run run) {
    long endMillis = getFooter(run).getCellEndMillis();
    return endMillis > 0
        ? endMillis <= projection.startMillis()
        : run.getSummary().getMaxCellMillis(Namespace.ROW) < projection.startMillis();
  }

  /** Returns a key before which the scan meets none of a run, or null if it meets none at all. */
  private @Nullable Slice findFirstKeyBound(KeyIntervals intervals, Slice origin) {
    if (direction == Direction.ASCENDING) {
      Slice bound = intervals.findLowerBound(origin);
      return bound != null && bound.compare(end) < 0 ? bound : null;
    }
    Slice bound = intervals.findUpperBound(origin);
    return bound != null && bound.compare(start) >= 0 ? bound : null;
  }

  /**
   * Returns the file bytes that the page may take from one interval of a run with gaps between its
   * rows, if {@code overlapCount} runs have keys at a time.
   */
  private double estimateIntervalBytes(Run run, KeyIntervals intervals, long overlapCount) {
    if (intervals.getCount() <= Namespace.values().length) {
      return 0;
    }
    NamespaceStatistics rows = getRowStatistics(run);
    double pageShare =
        (double) inputBytes / Math.max(1, overlapCount) / Math.max(1, rows.getRawBytes());
    return rows.getStoredBytes() * Math.min(1.0 / intervals.getCount(), pageShare);
  }

  private void fetchBlocks() {
    loop.observe(cursor.fetch(), unused -> mergeRows(), this::fail);
  }

  private void mergeRows() {
    loop.observe(
        isInline ? Futures.callNow(this::addRows) : loop.submit(EventLoop.Pool.READ, this::addRows),
        this::handleStep,
        this::fail);
  }

  private void handleStep(Step step) {
    switch (step) {
      // Not a direct call, which cached blocks would make recursive.
      case NEEDS_FETCH -> loop.execute(this::fetchBlocks);
      case NEEDS_BACKGROUND_THREAD -> {
        isInline = false;
        mergeRows();
      }
      case AT_LARGE_ROW ->
          loop.observe(
              Futures.collectAll(cursor.openFragments()),
              this::readLargeRow,
              this::handleLargeRowFailure);
      case FINISHED -> {
        memtables.forEach(MemtableSnapshot::close);
        result.complete(page);
      }
    }
  }

  private void fail(IOException failure) {
    memtables.forEach(MemtableSnapshot::close);
    page.release();
    result.completeExceptionally(failure);
  }

  private Step addRows() throws IOException {
    while (rowCount < rowLimit
        && page.readableBytes() < byteLimit
        && examinedBytes < MAX_EXAMINED_BYTES) {
      if (isInline && examinedBytes >= MAX_INLINE_EXAMINED_BYTES) {
        return Step.NEEDS_BACKGROUND_THREAD;
      }
      Status status = cursor.next();
      if (status == Status.NEEDS_FETCH) {
        if (page.readableBytes() <= byteLimit / 2) {
          return Step.NEEDS_FETCH;
        }
        break; // The next page's first reads cost no more than this one would.
      }
      if (status == Status.EXHAUSTED) {
        return writeTrailer(Bytes.EMPTY);
      }
      lastKey.clear().append(cursor.getKey());
      if (cursor.hasLargeVersion()
          || Slice.sumLengths(cursor.getVersions()) >= config.getLargeEntryBytes()) {
        return Step.AT_LARGE_ROW;
      }
      examinedBytes += cursor.getInputBytes();
      addRow(projector.projectRow(cursor.getVersions(), cutoffMillis));
    }
    return endPage(/* includesLastKey= */ true);
  }

  private void addRow(Slice cells) {
    if (cells.isEmpty()
        || exclusions.excludesRow(column -> RowProjector.findValue(cells, column))) {
      return;
    }
    Slice rowKey = EntryKey.sliceRowKey(cursor.getKey(), rowKeyView);
    ScanPage.writeRowHeader(page, rowKey.getLength(), cells.getLength())
        .writeBytes(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength())
        .writeBytes(cells.getArray(), cells.getOffset(), cells.getLength());
    rowCount++;
  }

  private void readLargeRow(List<FragmentSource> versions) {
    if (rowCount > 0
        && projection.keepsWholeRows()
        && Footprint.sum(versions).versionBytes() > config.rowPageBytes()) {
      // The client can use the earlier rows, or stop, before it has to read this one.
      handleStep(endPage(/* includesLastKey= */ false));
      return;
    }
    loop.observe(
        pagedReads.startRead(
            caller,
            EntryKey.copyOf(cursor.getKey()),
            versions,
            runs,
            new RowProjector(projection, overdueCutoffs),
            cutoffMillis),
        this::addLargeRow,
        this::handleLargeRowFailure);
  }

  private void addLargeRow(PagedRowRead.Page firstPage) {
    if (firstPage.isLast()) {
      // Even a row that needed no input has cost a read of its index and a handoff.
      examinedBytes += Math.max(config.getLargeEntryBytes(), firstPage.examinedBytes());
      addRow(firstPage.cells());
      mergeRows();
    } else if (rowCount > 0) {
      pagedReads.cancelRead(caller, firstPage.readId());
      handleStep(endPage(/* includesLastKey= */ false));
    } else {
      Step step = writeTrailer(EntryKey.sliceRowKey(cursor.getKey(), rowKeyView).toByteArray());
      firstPage.writeTo(page);
      handleStep(step);
    }
  }

  /** Keeps the page's progress, so that a scan advances while reads of large rows are refused. */
  private void handleLargeRowFailure(IOException failure) {
    if (examinedBytes == 0) {
      fail(failure);
    } else {
      handleStep(endPage(/* includesLastKey= */ false));
    }
  }

  /** Ends the page just after {@link #lastKey}, or just before it, in the scan's direction. */
  private Step endPage(boolean includesLastKey) {
    boolean isAscending = direction == Direction.ASCENDING;
    if (includesLastKey == isAscending) {
      lastKey.appendByte(0);
    }
    Slice resumeKey = lastKey.slice(0, new Slice());
    boolean hasMore = isAscending ? resumeKey.compare(end) < 0 : resumeKey.compare(start) > 0;
    return writeTrailer(
        hasMore ? EntryKey.sliceRowKey(resumeKey, rowKeyView).toByteArray() : Bytes.EMPTY);
  }

  private Step writeTrailer(byte[] resumeKey) {
    ScanPage.writeTrailer(page, resumeKey);
    return Step.FINISHED;
  }
}
