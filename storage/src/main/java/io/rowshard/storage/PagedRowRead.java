package io.rowshard.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentMerger;
import io.rowshard.storage.entry.FragmentOrigin;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.FragmentSource.Footprint;
import io.rowshard.storage.entry.RowProjector;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read of a large row: a merge of a snapshot that pauses after each page. It reserves its
 * memory before it starts, and merges on a background thread. Confined to the event loop. See
 * journal/design/storage/large-rows.md.
 *
 * <p>The merge holds its input buffers for one round trip per page. While reads wait for memory,
 * pages therefore grow to half the size of those buffers, which at most doubles a reservation and
 * shortens it in proportion to the page.
 *
 * <p>A slow client cannot be told from one that has vanished. An idle read for whose memory others
 * wait is therefore <i>suspended</i>: it frees its buffers, and keeps only its snapshot and its
 * next column. It ends instead if there is no memory for those, or once a memtable of the snapshot
 * is freed.
 */
final class PagedRowRead {
  /** Live cells of the row, and the request that continues after them. See {@link ColumnPage}. */
  record Page(long readId, int index, Slice cells, long examinedBytes) {
    boolean isLast() {
      return readId == ColumnPage.NO_READ_ID;
    }

    ByteBuf encode(ByteBufAllocator allocator) {
      return writeTo(allocator.buffer(ColumnPage.HEADER_BYTES + cells.getLength()));
    }

    ByteBuf writeTo(ByteBuf target) {
      return ColumnPage.writeHeader(target, readId, index)
          .writeBytes(cells.getArray(), cells.getOffset(), cells.getLength());
    }
  }

  /** The output of a merge that has reached the end of a page. */
  private record MergedCells(Slice cells, long examinedBytes, boolean isLast) {}

  /** What a suspended read keeps instead of its merge. */
  private record Suspension(Slice nextColumn, MemoryPool.Reservation reservation) {}

  /** The objects of a suspended read, for each of its versions. */
  private static final int SUSPENDED_BYTES_PER_VERSION = 2 << 10;

  /** How long an idle read keeps the memory for which other reads wait. */
  static final long CONTENDED_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The same for a read whose page is still being sent. It leaves waiting reads time to retry. */
  private static final long CONTENDED_SEND_TIMEOUT_NANOS = SECONDS.toNanos(6);

  /**
   * Shorter than a client's request timeout, so that memory goes to reads that a client still
   * awaits.
   */
  private static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  /** Every waiting read sees at least one check of the idle reads. */
  private static final long IDLE_CHECK_INTERVAL_NANOS = QUEUE_TIMEOUT_NANOS / 2;

  private static final int MAX_WAITING_COUNT_PER_RANGE = 32;

  /** A page ends, even with no cell, once its input has this many times the size of a page. */
  private static final int MAX_EXAMINED_PAGE_COUNT = 16;

  /** A large cell is held as it is stored, decompressed, and in a page. */
  private static final int CELL_COPY_COUNT = 3;

  /** A page is held as the merge's output and as a response. */
  private static final int PAGE_COPY_COUNT = 2;

  /** A merge may add a timestamp to each cell, which at most multiplies its size by this. */
  private static final int MAX_TIMESTAMP_GROWTH = 3;

  /** A page is copied in one step of the event loop, and must fit in a frame with a large cell. */
  private static final int MAX_CONTENDED_PAGE_BYTES = 8 << 20;

  private final EventLoop loop;
  private final SlicedExecutor pageCompletions;
  private final StorageMetrics metrics;
  private final long rangeId;
  private final long id;
  private final long cutoffMillis;
  private final long initialReservationBytes;
  private final int uncontendedPageBytes;
  private final int firstPageBytes;
  private final int contendedPageBytes;
  private final RowProjector projector;
  private final MemoryPool queue;
  private final MemoryPool suspendedReads;
  private final Runnable onEnd;

  /** Of all versions, or empty if one has none. */
  private final List<FragmentOrigin> origins;

  private MemoryPool.Reservation reservation;

  // Exactly one of these is null.
  private @Nullable FragmentMerger merger;
  private @Nullable Suspension suspension;

  /** The latest page. It is kept so that a request whose response was lost can be repeated. */
  private CompletableFuture<Page> page = new CompletableFuture<>();

  private int pageIndex;
  private long idleStartNanos;
  private int laterPageBytes;
  private EventLoop.@Nullable Timer timer;
  private boolean isCancelled;

  /**
   * Queues a read of {@code versions}, which are newest first.
   *
   * @param onEnd runs once, after the last use of {@code versions}
   */
  PagedRowRead(
      EngineContext engine,
      long rangeId,
      long id,
      List<FragmentSource> versions,
      RowProjector projector,
      long cutoffMillis,
      Runnable onEnd) {
    loop = engine.loop();
    pageCompletions = engine.pageCompletions();
    metrics = engine.metrics();
    this.rangeId = rangeId;
    this.id = id;
    this.onEnd = onEnd;
    int pageBytes = engine.config().rowPageBytes();
    uncontendedPageBytes = pageBytes;
    laterPageBytes = pageBytes;
    this.cutoffMillis = cutoffMillis;
    suspendedReads = engine.suspendedReads();
    List<FragmentOrigin> knownOrigins =
        versions.stream().map(FragmentSource::getOrigin).filter(Objects::nonNull).toList();
    origins = knownOrigins.size() == versions.size() ? knownOrigins : List.of();
    this.projector = projector;
    merger = projector.openMerger(versions, cutoffMillis);
    Footprint total = Footprint.sum(versions);
    // A read of one page never waits for a read whose duration depends on its client.
    boolean isSinglePage = total.versionBytes() <= pageBytes;
    firstPageBytes = isSinglePage ? MAX_TIMESTAMP_GROWTH * pageBytes : pageBytes;
    queue = isSinglePage ? engine.singlePageReads() : engine.multiPageReads();
    long inputBytes = total.bufferBytes() + (long) CELL_COPY_COUNT * total.maxDeferredBytes();
    contendedPageBytes =
        (int)
            Longs.min(inputBytes / PAGE_COPY_COUNT, total.versionBytes(), MAX_CONTENDED_PAGE_BYTES);
    initialReservationBytes =
        inputBytes + PAGE_COPY_COUNT * Math.min(total.versionBytes(), pageBytes);
    reservation = queue.reserve(rangeId, initialReservationBytes);
  }

  /** The first page keeps its size, because it competes for the server's response memory. */
  private void growPagesIfContended() {
    if (laterPageBytes < contendedPageBytes
        && queue.getWaitingCount() > 0
        && reservation.tryGrow((long) PAGE_COPY_COUNT * (contendedPageBytes - laterPageBytes))) {
      laterPageBytes = contendedPageBytes;
    }
  }

  /** Returns the first page. Once it is complete, the read no longer uses any memtable. */
  CompletableFuture<Page> start() {
    CompletableFuture<Page> firstPage = page;
    loop.observe(awaitMemory(), unused -> mergeCells(), this::fail);
    return firstPage;
  }

  private CompletableFuture<Void> awaitMemory() {
    growPagesIfContended();
    if (!reservation.awaitGrant().isDone()) {
      long timeoutNanos =
          queue.getWaitingCount(rangeId) > MAX_WAITING_COUNT_PER_RANGE ? 0 : QUEUE_TIMEOUT_NANOS;
      timer = loop.schedule(timeoutNanos, reservation::release);
    }
    return reservation.awaitGrant();
  }

  /**
   * Returns the latest page again or the one after it, or null for any other {@code index}. A
   * suspended read no longer has its latest page.
   */
  @Nullable CompletableFuture<Page> readPage(int index) {
    if (suspension != null && page.isDone()) {
      return index == pageIndex + 1 && canReopen() ? resume(suspension) : null;
    }
    if (index == pageIndex + 1 && page.isDone()) {
      metrics.continuedPages.increment();
      pageIndex = index;
      page = new CompletableFuture<>();
      growPagesIfContended();
      mergeCells();
    }
    return index == pageIndex ? page : null;
  }

  private boolean canReopen() {
    return !origins.isEmpty() && origins.stream().allMatch(FragmentOrigin::isAvailable);
  }

  private boolean trySuspend() {
    if (!canReopen()) {
      return false;
    }
    Slice nextColumn = Slice.of(requireNonNull(merger).copyNextColumn());
    MemoryPool.Reservation retained =
        suspendedReads.tryReserve(
            rangeId,
            nextColumn.getLength()
                + projector.estimateSelectionBytes()
                + origins.stream()
                    .mapToLong(origin -> SUSPENDED_BYTES_PER_VERSION + origin.getHeapBytes())
                    .sum());
    if (retained == null) {
      return false;
    }
    suspension = new Suspension(nextColumn, retained);
    merger = null;
    projector.releaseBuffers();
    page = CompletableFuture.failedFuture(new IOException("the read is suspended"));
    reservation.release();
    return true;
  }

  /** Returns the next page. If that gets no memory, the read stays suspended for a retry. */
  private CompletableFuture<Page> resume(Suspension suspended) {
    cancelTimer();
    CompletableFuture<Page> nextPage = new CompletableFuture<>();
    page = nextPage;
    pageIndex++;
    List<Runnable> releases = origins.stream().map(FragmentOrigin::retainVersion).toList();
    laterPageBytes = uncontendedPageBytes;
    reservation = queue.reserve(rangeId, initialReservationBytes);
    loop.observe(
        awaitMemory(),
        granted -> {
          metrics.continuedPages.increment();
          merger =
              projector.reopenMerger(
                  origins.stream().map(FragmentOrigin::openFragments).toList(),
                  cutoffMillis,
                  suspended.nextColumn);
          suspension = null;
          suspended.reservation.release();
          mergeCells();
        },
        refusal -> {
          pageIndex--;
          if (isCancelled) {
            end();
          } else {
            startIdleTimer();
          }
          nextPage.completeExceptionally(refusal);
        });
    return nextPage.whenComplete((result, failure) -> releases.forEach(Runnable::run));
  }

  private void mergeCells() {
    cancelTimer();
    loop.observe(reservation.awaitExcess(), granted -> submitMerge(), this::fail);
  }

  private void submitMerge() {
    int pageBytes = pageIndex == 0 ? firstPageBytes : laterPageBytes;
    FragmentMerger merger = requireNonNull(this.merger);
    loop.observe(
        loop.submit(EventLoop.Pool.READ, () -> mergePage(merger, pageBytes)),
        merged ->
            merged.ifPresentOrElse(
                cells -> pageCompletions.execute(() -> completePage(cells)),
                () -> loop.observe(merger.fetch(), byteCount -> mergeCells(), this::fail)),
        this::fail);
  }

  /** Runs on a background thread. Returns nothing if the merge needs a fetch. */
  private Optional<MergedCells> mergePage(FragmentMerger merger, int pageBytes) throws IOException {
    Status status = merger.mergeCells(pageBytes, (long) MAX_EXAMINED_PAGE_COUNT * pageBytes);
    if (status == Status.NEEDS_FETCH) {
      return Optional.empty();
    }
    long examinedBytes = merger.getExaminedBytes();
    Slice cells = projector.projectFragment(merger.takeFragment());
    return Optional.of(
        new MergedCells(
            cells, examinedBytes, status == Status.EXHAUSTED || projector.isRowComplete()));
  }

  private void completePage(MergedCells merged) {
    boolean isLast = merged.isLast;
    if (isLast || isCancelled) {
      end();
    } else {
      startIdleTimer();
    }
    page.complete(
        new Page(
            isLast ? ColumnPage.NO_READ_ID : id, pageIndex, merged.cells, merged.examinedBytes));
  }

  /** Restarts the idle time, because the client is still receiving the latest page. */
  void renew() {
    if (page.isDone()) {
      idleStartNanos = loop.getMonotonicNanos();
    }
  }

  private void startIdleTimer() {
    long pageNanos = loop.getMonotonicNanos();
    idleStartNanos = pageNanos;
    timer = loop.schedule(CONTENDED_IDLE_TIMEOUT_NANOS, () -> checkIdleRead(pageNanos));
  }

  /** A read whose client is still receiving its page is suspended later, and never ended early. */
  private void checkIdleRead(long pageNanos) {
    long nowNanos = loop.getMonotonicNanos();
    boolean isIdle = nowNanos - idleStartNanos >= CONTENDED_IDLE_TIMEOUT_NANOS;
    boolean mustYield =
        queue.getWaitingCount() > 0
            && (isIdle || nowNanos - pageNanos >= CONTENDED_SEND_TIMEOUT_NANOS);
    boolean canContinue =
        suspension != null ? canReopen() : (!mustYield || trySuspend() || !isIdle);
    if (!canContinue || nowNanos - idleStartNanos >= RangeStore.READ_IDLE_TIMEOUT_NANOS) {
      end();
    } else {
      reservation.yieldExcessIfDue();
      timer = loop.schedule(IDLE_CHECK_INTERVAL_NANOS, () -> checkIdleRead(pageNanos));
    }
  }

  /** Ends the read, after the page in progress if there is one. */
  void cancel() {
    isCancelled = true;
    if (page.isDone()) {
      end();
    }
  }

  private void fail(IOException failure) {
    end();
    page.completeExceptionally(failure);
  }

  private void end() {
    cancelTimer();
    reservation.release();
    if (suspension != null) {
      suspension.reservation.release();
    }
    onEnd.run();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
