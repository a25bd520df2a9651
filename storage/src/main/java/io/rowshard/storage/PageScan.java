package io.rowshard.storage;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.ScanPage;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.MergingCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.memtable.MemtableSource;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Builds one page of a scan. It copies the memtables' share of the page at once, so that later
 * writes cannot affect it, and then alternates between reading runs and merging.
 */
final class PageScan {
  private static final int MAX_PAGE_BYTES = 8 << 20;

  /** A smaller page is merged on the event loop, which costs less than a handoff. */
  private static final int MAX_INLINE_PAGE_BYTES = 128 << 10;

  /** A page ends, even with no row, after this many bytes of deleted or overwritten data. */
  private static final int MAX_EXAMINED_BYTES = 4 * MAX_PAGE_BYTES;

  private static final int ASSUMED_ROW_BYTES = 1 << 10;

  private final EventLoop loop;
  private final ReadLimiter limiter;
  private final int rowLimit;
  private final int byteLimit;
  private final long cutoffMillis;
  private final boolean isInline;
  private final MergingCursor cursor;
  private final ByteBuf page;
  private final VersionMerger merger = new VersionMerger();
  private final Slice cellsView = new Slice();
  private final Slice rowKeyView = new Slice();
  private final ByteBuilder lastRowKey = new ByteBuilder();
  private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();

  // Entry keys: where the request starts and ends, and where the memtables' copies end.
  private final byte[] requestStart;
  private final byte[] requestEnd;
  private final byte[] snapshotEnd;

  private int rowCount;
  private long examinedBytes;
  private long copiedBytes;
  private boolean isLargeRead;

  static CompletableFuture<ByteBuf> start(
      RangeState state, byte[] startKey, byte[] endKey, int rowLimit, int byteLimit) {
    byte[] start =
        Namespace.ROW.getLowerBound(isLess(startKey, state.startKey) ? state.startKey : startKey);
    byte[] end = Namespace.ROW.getUpperBound(endKey);
    byte[] rangeEnd = Namespace.ROW.getUpperBound(state.endKey);
    PageScan scan =
        new PageScan(
            state,
            start,
            isLess(end, rangeEnd) ? end : rangeEnd,
            Math.max(1, rowLimit),
            Ints.constrainToRange(byteLimit, 1, MAX_PAGE_BYTES));
    long heldBytes = scan.copiedBytes + scan.page.capacity();
    scan.fetchBlocks();
    return scan.limiter.trackMemory(heldBytes, scan.result);
  }

  private static boolean isLess(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right) < 0;
  }

  private PageScan(RangeState state, byte[] start, byte[] end, int rowLimit, int byteLimit) {
    this.rowLimit = rowLimit;
    this.byteLimit = byteLimit;
    loop = state.engine.loop();
    limiter = state.engine.reads();
    requestStart = start;
    requestEnd = end;
    Cutoffs cutoffs = state.clock.readCutoffs();
    cutoffMillis = cutoffs.rowMillis();
    List<Run> runs = RangeState.selectLiveRuns(state.getRuns(), Namespace.ROW, cutoffs);
    long pageBytes = Math.min(byteLimit, rowLimit * estimateRowBytes(runs));
    isInline = pageBytes <= MAX_INLINE_PAGE_BYTES;
    // Each layer is expected to supply the same fraction of its data, plus a margin.
    double fraction = Math.min(1, 1.25 * pageBytes / estimateRawBytes(state, runs));

    StorageConfig config = state.engine.config();
    List<EntrySource> sources = new ArrayList<>();
    for (Memtable memtable : state.getMemtables()) {
      MemtableSource source = new MemtableSource(memtable, start, end, state.engine.workspace());
      long shareBytes = (long) (2 * fraction * memtable.getMemoryBytes()) + config.blockBytes();
      end = source.takeSnapshot(rowLimit, (int) Math.min(byteLimit, shareBytes), end);
      copiedBytes += source.getCopiedBytes();
      sources.add(source);
    }
    snapshotEnd = end;
    for (Run run : runs) {
      int shareBytes = (int) (fraction * state.getStoredBytes(run));
      sources.add(
          run.openSource(start, end, shareBytes, config.ioBytes(), RunFiles.Priority.FOREGROUND));
    }
    cursor = new MergingCursor(sources, cutoffMillis);
    page = state.engine.allocator().buffer((int) pageBytes + config.blockBytes());
  }

  private static long estimateRowBytes(List<Run> runs) {
    long rawBytes = ASSUMED_ROW_BYTES;
    long entryCount = 1;
    for (Run run : runs) {
      rawBytes += run.getSummary().rawBytes();
      entryCount += run.getSummary().entryCount();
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
      rawBytes += Math.max(share, state.isMeasured(run) ? 0 : 1) * run.getSummary().rawBytes();
    }
    return rawBytes;
  }

  private void fetchBlocks() {
    if (isLargeRead || !cursor.isReadingLargeRow()) {
      loop.observe(cursor.fetch(), unused -> mergeRows(), this::fail);
      return;
    }
    isLargeRead = true;
    loop.observe(
        limiter.submitLargeRead(
            () -> {
              fetchBlocks();
              return result;
            }),
        unused -> {},
        this::fail);
  }

  private void mergeRows() {
    loop.observe(
        isInline
            ? Futures.callNow(this::fillPage)
            : loop.submit(EventLoop.Pool.READ, this::fillPage),
        isComplete -> {
          if (isComplete) {
            result.complete(page);
          } else {
            loop.execute(
                this::fetchBlocks); // Not a direct call, which cached blocks would make recursive.
          }
        },
        this::fail);
  }

  private void fail(IOException failure) {
    if (!result.isDone()) {
      page.release();
      result.completeExceptionally(failure);
    }
  }

  /** Adds rows until a source needs a fetch. Returns whether the page is complete. */
  private boolean fillPage() throws IOException {
    try {
      return addRows();
    } catch (RpcException oversizedRow) {
      if (cursor.getKey().compare(requestStart) == 0) {
        throw oversizedRow;
      }
      byte[] rowKey = cursor.getKey().toByteArray();
      endPage(isLess(rowKey, snapshotEnd) ? rowKey : snapshotEnd);
      return true;
    }
  }

  private boolean addRows() throws IOException {
    while (rowCount < rowLimit
        && page.readableBytes() < byteLimit
        && examinedBytes < MAX_EXAMINED_BYTES) {
      Status status = cursor.next();
      if (status == Status.NEEDS_FETCH) {
        if (page.readableBytes() <= byteLimit / 2) {
          return false;
        }
        break; // The next page's first reads cost no more than this one would.
      }
      if (status == Status.EXHAUSTED || cursor.getKey().compare(snapshotEnd) >= 0) {
        endPage(snapshotEnd);
        return true;
      }
      addRow();
    }
    endPage(Namespace.ROW.getLowerBound(lastRowKey.appendByte(0).toByteArray()));
    return true;
  }

  /** Adds the cursor's row if it is live. */
  private void addRow() throws RpcException {
    List<Slice> versions = cursor.getVersions();
    Slice rowKey = EntryKey.sliceRowKey(cursor.getKey(), rowKeyView);
    Slice cells = RowReader.readCells(merger, versions, cutoffMillis, cellsView);
    if (cells != null) {
      ScanPage.writeRowHeader(page, rowKey.getLength(), cells.getLength())
          .writeBytes(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength())
          .writeBytes(cells.getArray(), cells.getOffset(), cells.getLength());
      rowCount++;
    }
    lastRowKey.clear().append(rowKey);
    for (int index = 0; index < versions.size(); index++) {
      examinedBytes += rowKey.getLength() + versions.get(index).getLength();
    }
  }

  private void endPage(byte[] resumeEntryKey) {
    ScanPage.writeTrailer(
        page,
        isLess(resumeEntryKey, requestEnd)
            ? EntryKey.sliceRowKey(Slice.of(resumeEntryKey), rowKeyView).toByteArray()
            : Bytes.EMPTY);
  }
}
