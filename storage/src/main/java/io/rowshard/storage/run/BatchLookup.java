package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.run.LookupQueue.Read;
import io.rowshard.storage.run.LookupQueue.Starter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest cell for each of many requests in a range's runs. It first consults the indexes
 * of all runs at once. It then reads from the newest run to the oldest, each block at most once,
 * adjacent ones together, and only for the requests that no newer run has answered. A small lookup
 * first reads every request's newest block at once. Blocks are decoded on background threads; all
 * else is confined to the event loop.
 */
public final class BatchLookup {
  /**
   * What the lookups of a range use.
   *
   * @param blockBytes the usual size of a block before compression
   */
  public record Context(
      EventLoop loop, LookupQueue.RangeQueue queue, BlockBufferPool buffers, int blockBytes) {}

  private static final int MAX_SECTIONS_PER_READ = 16;

  /**
   * A lookup of up to this many requests computes little and shares few blocks. Its time depends on
   * its number of steps, each of which waits for an iteration of the event loop.
   */
  private static final int MAX_SMALL_REQUEST_COUNT = 128;

  /** Read-ahead ends after about this much decoding, which bounds the wait of required requests. */
  private static final long MAX_WORK_BYTES = 128 << 20;

  private static final long LARGE_SECTION_WORK_BYTES = 4 << 20;

  private final Context context;
  private final ValueBudget budget;
  private final @Nullable CombinedFilter filter;
  private final int requestCount;
  private long workBytes;

  private BatchLookup(
      Context context, ValueBudget budget, @Nullable CombinedFilter filter, int requestCount) {
    this.context = context;
    this.budget = budget;
    this.filter = filter;
    this.requestCount = requestCount;
  }

  /**
   * Returns a future that completes when every request has its outcome. It never fails, because a
   * failed read concerns only the requests that needed it.
   *
   * @param runs newest first
   * @param filter may cover any of the runs, in the namespace of all requests
   */
  public static CompletableFuture<Void> findCells(
      Context context,
      List<Run> runs,
      List<CellRequest> requests,
      ValueBudget budget,
      @Nullable CombinedFilter filter) {
    BatchLookup lookup = new BatchLookup(context, budget, filter, requests.size());
    Callable<List<CellRequest>> sorter =
        () -> ImmutableList.sortedCopyOf(Comparator.comparing(CellRequest::getId), requests);
    return (lookup.isSmall() ? Futures.callNow(sorter) : lookup.compute(sorter))
        .thenCompose(
            sorted ->
                lookup.testFilter(sorted).thenCompose(unused -> lookup.searchRuns(runs, sorted)));
  }

  private boolean isSmall() {
    return requestCount <= MAX_SMALL_REQUEST_COUNT;
  }

  private CompletableFuture<Void> testFilter(List<CellRequest> requests) {
    CombinedFilter combined = filter;
    if (combined == null) {
      return completedFuture(null);
    }
    return compute(() -> combined.findPages(requests, context.buffers.getBufferBytes()))
        .thenCompose(
            spans ->
                context.queue.runAll(
                    spans.stream().map(span -> createFilterRead(combined, span)).toList()));
  }

  /** The requests of a page that cannot be read use the runs' own filters. */
  private Read createFilterRead(CombinedFilter combined, List<CombinedFilter.Page> span) {
    return createRead(
        getIndexMemoryBytes(CombinedFilter.getLength(span)),
        failure -> combined.markFailed(),
        isReserved -> {
          if (combined.hasFailed()) {
            return completedFuture(null);
          }
          ByteBuilder bytes = new ByteBuilder();
          Callable<Integer> test = () -> CombinedFilter.testRequests(span, bytes.getArray());
          return combined
              .readPages(span, bytes)
              .thenCompose(unused -> isReserved ? compute(test) : Futures.callNow(test))
              .thenAccept(pageCount -> {});
        });
  }

  /** Runs {@code task} on a background thread, unless the handover would cost more than it. */
  private <T> CompletableFuture<T> compute(Callable<T> task) {
    return requestCount <= 1
        ? Futures.callNow(task)
        : context.loop.submit(EventLoop.Pool.READ, task);
  }

  private CompletableFuture<Void> searchRuns(List<Run> runs, List<CellRequest> requests) {
    CompletableFuture<Void> indexSteps = completedFuture(null);
    List<CompletableFuture<Void>> indexReads = new ArrayList<>();
    List<RunSearch> searches = runs.stream().map(RunSearch::new).toList();
    // The search of each run's cached index is a task of its own, so that no step is long.
    Executor executor = isSmall() ? Runnable::run : context.loop;
    for (RunSearch search : searches) {
      indexSteps =
          indexSteps.thenRunAsync(() -> indexReads.add(search.findBlocks(requests)), executor);
    }
    CompletableFuture<Void> chain =
        indexSteps.thenCompose(
            unused -> CompletableFuture.allOf(indexReads.toArray(CompletableFuture<?>[]::new)));
    if (isSmall()) {
      chain = chain.thenCompose(unused -> readNewestBlocks(searches));
    }
    for (RunSearch search : searches) {
      chain = chain.thenCompose(unused -> search.readCells());
    }
    return chain;
  }

  private static CompletableFuture<Void> readNewestBlocks(List<RunSearch> searches) {
    Set<CellRequest> takenRequests = Sets.newIdentityHashSet();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (RunSearch search : searches) {
      reads.add(search.takeRequests(takenRequests::add).readCells());
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
  }

  /** An index arrives in a network buffer, is copied to the heap, and is decoded. */
  private static long getIndexMemoryBytes(long length) {
    return 4 * length;
  }

  /** Blocks arrive in a network buffer, are copied to a pooled one, and are decoded in another. */
  private long getBlockMemoryBytes(long length) {
    int bufferBytes = context.buffers.getBufferBytes();
    return length + Math.max(length, bufferBytes) + bufferBytes;
  }

  private long getMaxSpanBytes() {
    return (long) MAX_SECTIONS_PER_READ * context.blockBytes / 2;
  }

  /** Returns a read whose failure fails {@code requests}. */
  private Read createRead(long memoryBytes, List<CellRequest> requests, Starter action) {
    return createRead(
        memoryBytes, failure -> requests.forEach(request -> request.fail(failure)), action);
  }

  private Read createRead(long memoryBytes, Consumer<IOException> onFailure, Starter action) {
    return new Read(
        memoryBytes,
        /* isSmall= */ memoryBytes <= getBlockMemoryBytes(getMaxSpanBytes()),
        isReserved -> {
          CompletableFuture<Void> ended = new CompletableFuture<>();
          context.loop.observe(
              action.startRead(isReserved),
              ended::complete,
              failure -> {
                onFailure.accept(failure);
                ended.complete(null);
              });
          return ended;
        });
  }

  /** The part of the lookup that concerns one run. */
  private final class RunSearch {
    private final Run run;
    private final RunReader reader;
    private final List<LookupTarget> blocks = new ArrayList<>();
    private final List<Read> largeReads = new ArrayList<>();

    RunSearch(Run run) {
      this.run = run;
      reader = run.getReader();
    }

    /** Fills {@link #blocks} with those that the intervals and Bloom filters do not rule out. */
    CompletableFuture<Void> findBlocks(List<CellRequest> allRequests) {
      int runIndex = filter == null ? -1 : filter.findRunIndex(run);
      List<CellRequest> requests =
          allRequests.stream().filter(request -> request.isCandidateRun(runIndex)).toList();
      List<CellRequest> covered = new ArrayList<>();
      List<Read> partitionReads = new ArrayList<>();
      return useIndex(
              reader.peekIntervals(),
              () -> reader.loadIntervals(Priority.FOREGROUND),
              requests,
              intervals ->
                  requests.stream()
                      .filter(request -> intervals.contains(request.getKeyBytes()))
                      .forEachOrdered(covered::add))
          .thenCompose(
              unused ->
                  useIndex(
                      reader.peekDirectory(),
                      () -> reader.loadDirectory(Priority.FOREGROUND),
                      covered,
                      directory -> searchDirectory(directory, covered, partitionReads)))
          .thenCompose(unused -> context.queue.runAll(partitionReads));
    }

    /** Passes an index to {@code consumer} if there are {@code requests}, or else fails them. */
    private <T> CompletableFuture<Void> useIndex(
        @Nullable T cached,
        Supplier<CompletableFuture<T>> loader,
        List<CellRequest> requests,
        Consumer<T> consumer) {
      if (requests.isEmpty()) {
        return completedFuture(null);
      }
      if (cached != null) {
        consumer.accept(cached);
        return completedFuture(null);
      }
      return context.queue.runAll(
          List.of(
              createRead(
                  getIndexMemoryBytes(context.blockBytes),
                  requests,
                  isReserved -> loader.get().thenAccept(consumer))));
    }

    private void searchDirectory(
        SectionIndex directory, List<CellRequest> requests, List<Read> partitionReads) {
      requests.removeIf(request -> request.getKeyBytes().compare(directory.getHeader()) < 0);
      LookupTarget.groupBySection(
          directory,
          requests,
          id -> id.key().getBytes(),
          (group, index) -> {
            SectionIndex cached = reader.peekPartition(directory, index);
            if (cached != null) {
              searchPartition(cached, group);
              return;
            }
            partitionReads.add(
                createRead(
                    getIndexMemoryBytes(directory.getLength(index)),
                    group,
                    isReserved ->
                        reader
                            .loadPartition(directory, index, Priority.FOREGROUND)
                            .thenAccept(partition -> searchLoadedPartition(partition, group))));
          });
    }

    private void searchLoadedPartition(SectionIndex partition, List<CellRequest> requests) {
      Namespace namespace = requests.get(0).id.key().getNamespace();
      int blockCount = blocks.size();
      searchPartition(partition, requests);
      if (blocks.size() == blockCount) {
        run.countFilterMiss(namespace);
      }
    }

    private void searchPartition(SectionIndex partition, List<CellRequest> requests) {
      requests.removeIf(
          request -> !BloomFilter.mightContain(partition.getHeader(), request.id.key().getHash()));
      LookupTarget.groupBySection(
          partition,
          requests,
          id -> id.key().getBytes(),
          (group, index) -> blocks.add(LookupTarget.of(partition, index, false, group)));
    }

    /** Moves the requests that {@code selector} accepts from {@link #blocks} to a new search. */
    RunSearch takeRequests(Predicate<CellRequest> selector) {
      RunSearch search = new RunSearch(run);
      blocks.forEach(block -> search.blocks.add(block.takeRequests(selector)));
      return search;
    }

    CompletableFuture<Void> readCells() {
      CellExtractor extractor = new CellExtractor(run, budget);
      blocks.removeIf(extractor::answerFromCache);
      List<LookupTarget> targets = new ArrayList<>();
      List<Read> columnIndexReads = new ArrayList<>();
      for (LookupTarget block : blocks) {
        if (block.kind() == SectionIndex.Kind.COLUMN_INDEX) {
          columnIndexReads.add(
              createRead(
                  getIndexMemoryBytes(block.length()),
                  block.requests(),
                  isReserved ->
                      reader
                          .loadColumnIndex(block.offset(), block.length(), Priority.FOREGROUND)
                          .thenAccept(
                              index -> searchColumnIndex(index, block.requests(), targets))));
        } else {
          targets.add(block);
        }
      }
      return context.queue.runAll(columnIndexReads).thenCompose(unused -> readTargets(targets));
    }

    /** Adds to {@code targets} the fragments for {@code requests}, which all have one key. */
    private void searchColumnIndex(
        ColumnIndex columnIndex, List<CellRequest> requests, List<LookupTarget> targets) {
      if (requests.get(0).id.key().getNamespace() == Namespace.IDEMPOTENCY_KEY) {
        largeReads.add(
            createRead(
                getBlockMemoryBytes(0),
                requests,
                isReserved -> readWholeVersion(columnIndex, requests.get(0))));
        return;
      }
      CellExtractor extractor = new CellExtractor(run, budget);
      List<CellRequest> absent =
          LookupTarget.groupBySection(
              columnIndex.fragments(),
              requests,
              id -> ColumnIndex.encodeKey(id.column()),
              (group, index) -> {
                LookupTarget fragment =
                    LookupTarget.of(columnIndex.fragments(), index, true, group);
                if (!extractor.answerFromCache(fragment)) {
                  targets.add(fragment);
                }
              });
      HeapVersion header = new HeapVersion(columnIndex.getVersionHeader());
      absent.forEach(request -> extractor.answerRequest(request, header));
    }

    private CompletableFuture<Void> readWholeVersion(ColumnIndex columnIndex, CellRequest request) {
      ByteBuilder version = new ByteBuilder().append(columnIndex.getVersionHeader());
      SectionIndex fragments = columnIndex.fragments();
      CompletableFuture<Void> chain = completedFuture(null);
      for (int index = 0; index < fragments.getCount(); index++) {
        int fragmentIndex = index;
        chain =
            chain
                .thenCompose(
                    unused -> reader.loadOnlyValue(fragments, fragmentIndex, Priority.FOREGROUND))
                .thenAccept(
                    fragment ->
                        version.append(
                            fragment.getArray(),
                            fragment.getOffset() + Version.HEADER_BYTES,
                            fragment.getLength() - Version.HEADER_BYTES));
      }
      return chain.thenRun(
          () ->
              new CellExtractor(run, budget)
                  .answerRequest(request, new HeapVersion(version.slice(0, new Slice()))));
    }

    private CompletableFuture<Void> readTargets(List<LookupTarget> targets) {
      targets.sort(Comparator.comparingLong(LookupTarget::offset));
      List<Read> reads = new ArrayList<>();
      for (int start = 0, end; start < targets.size(); start = end) {
        end = findSpanEnd(targets, start);
        List<Read> queue = targets.get(start).isLarge() ? largeReads : reads;
        queue.add(createSpanRead(targets.subList(start, end)));
      }
      CompletableFuture<Void> chain = context.queue.runAll(reads);
      for (Read read : largeReads) {
        chain = chain.thenCompose(unused -> runLargeRead(read));
      }
      return chain;
    }

    /**
     * The decoded size of a large block is not known in advance, so a server reads one at a time.
     */
    private CompletableFuture<Void> runLargeRead(Read read) {
      MemoryPool.Reservation reservation =
          reader
              .getContext()
              .unindexedReads()
              .reserve(/* ownerId= */ 0, LargeEntry.MAX_UNINDEXED_BYTES);
      return reservation
          .awaitGrant()
          .thenCompose(unused -> read.starter().startRead(/* isReserved= */ true))
          .whenComplete((unused, failure) -> reservation.release());
    }

    /** Returns the end of the adjacent targets that one read covers from {@code start}. */
    private int findSpanEnd(List<LookupTarget> targets, int start) {
      long maxEndOffset = targets.get(start).offset() + getMaxSpanBytes();
      int maxEnd = Math.min(targets.size(), start + MAX_SECTIONS_PER_READ);
      int end = start + 1;
      while (end < maxEnd
          && !targets.get(start).isLarge()
          && !targets.get(end).isLarge()
          && targets.get(end).offset() == targets.get(end - 1).getEndOffset()
          && targets.get(end).getEndOffset() <= maxEndOffset) {
        end++;
      }
      return end;
    }

    private Read createSpanRead(List<LookupTarget> span) {
      List<CellRequest> requests = new ArrayList<>();
      span.forEach(target -> requests.addAll(target.requests()));
      long length = span.get(span.size() - 1).getEndOffset() - span.get(0).offset();
      return createRead(
          getBlockMemoryBytes(length),
          requests,
          isReserved -> readSpan(span, length, requests, isReserved));
    }

    private CompletableFuture<Void> readSpan(
        List<LookupTarget> span, long length, List<CellRequest> requests, boolean isReserved) {
      if (workBytes > MAX_WORK_BYTES) {
        budget.markExhausted();
      }
      if (budget.isExhausted() && requests.stream().noneMatch(request -> request.isRequired)) {
        requests.forEach(CellRequest::skip);
        return completedFuture(null);
      }
      long expectedRawBytes =
          span.get(0).isLarge()
              ? LARGE_SECTION_WORK_BYTES
              : (long) span.size() * context.blockBytes;
      workBytes += Math.max(length, expectedRawBytes);
      if (!isReserved) {
        return readUnreservedSpan(span, length);
      }
      ByteBuilder bytes = context.buffers.acquire();
      ByteBuilder decoded = context.buffers.acquire();
      Callable<Integer> decode = () -> decodeSpan(span, bytes.getArray(), decoded);
      return reader
          .read(span.get(0).offset(), length, Priority.FOREGROUND, bytes)
          .thenCompose(
              unused ->
                  span.get(0).isLarge()
                      ? context.loop.submit(EventLoop.Pool.READ, decode)
                      : compute(decode))
          .whenComplete(
              (sectionCount, failure) -> {
                context.buffers.release(bytes);
                context.buffers.release(decoded);
              })
          .thenAccept(sectionCount -> {});
    }

    /** Allocates its buffers when the response arrives, and decodes it in the same task. */
    private CompletableFuture<Void> readUnreservedSpan(List<LookupTarget> span, long length) {
      ByteBuilder bytes = new ByteBuilder();
      return reader
          .read(span.get(0).offset(), length, Priority.FOREGROUND, bytes)
          .thenCompose(
              unused ->
                  Futures.callNow(() -> decodeSpan(span, bytes.getArray(), new ByteBuilder())))
          .thenAccept(sectionCount -> {});
    }

    /** May run on a background thread. Returns the number of sections. */
    private int decodeSpan(List<LookupTarget> span, byte[] bytes, ByteBuilder decoded)
        throws IOException {
      CellExtractor extractor = new CellExtractor(run, budget);
      for (LookupTarget target : span) {
        try {
          extractor.answerFromBlock(
              target, bytes, (int) (target.offset() - span.get(0).offset()), decoded);
        } catch (IOException e) {
          throw reader.describeCorruption(target.offset(), e);
        }
      }
      return span.size();
    }
  }
}
