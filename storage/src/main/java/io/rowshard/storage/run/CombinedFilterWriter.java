package io.rowshard.storage.run;

import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.Unpooled;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Writes a {@link CombinedFilter} from the partitions of runs, one {@link FilterGroup} at a time,
 * in key order. Confined to the event loop.
 */
public final class CombinedFilterWriter {
  /**
   * A group has at least this many partitions that end in it, and two for each run. Each run has
   * one more, which the next group repeats.
   */
  private static final int MIN_GROUP_PARTITION_COUNT = 32;

  private final RunContext context;
  private final RunFiles.Writer writer;
  private final List<Run> runs;
  private final Namespace namespace;
  private final int pageBytes;
  private final BooleanSupplier isCancelled;
  private final List<FilterGroup> groups = new ArrayList<>();

  /** For each run, the first partition that has not ended in a group. */
  private final int[] nextPartitions;

  /** For each run, the partition after the last one that may have keys of the namespace. */
  private final int[] endPartitions;

  /** The indexes of the runs with a next partition, by the last key of that partition. */
  private final Queue<Integer> unfinishedRuns =
      new PriorityQueue<>(
          Comparator.comparing(this::getNextLastKey, Slice::compare).thenComparing(naturalOrder()));

  private List<SectionIndex> directories = List.of();
  private long fileBytes;

  /** Creates a writer that aims at pages of {@code pageBytes}. The caller closes {@code writer}. */
  public CombinedFilterWriter(
      RunContext context,
      RunFiles.Writer writer,
      List<Run> runs,
      Namespace namespace,
      int pageBytes,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.writer = writer;
    this.runs = runs;
    this.namespace = namespace;
    this.pageBytes = pageBytes;
    this.isCancelled = isCancelled;
    nextPartitions = new int[runs.size()];
    endPartitions = new int[runs.size()];
  }

  public CompletableFuture<CombinedFilter> writeFilter() {
    Slice firstKey = Slice.of(namespace.getLowerBound(Bytes.EMPTY));
    Slice endKey = Slice.of(namespace.getUpperBound(Bytes.EMPTY));
    return Futures.collectAll(
            runs.stream().map(run -> run.getReader().loadDirectory(Priority.BACKGROUND)).toList())
        .thenCompose(
            loaded -> {
              directories = loaded;
              for (int index = 0; index < runs.size(); index++) {
                SectionIndex directory = loaded.get(index);
                nextPartitions[index] = directory.find(firstKey);
                // Before format version 3, one partition could span both namespaces.
                endPartitions[index] = Math.min(directory.find(endKey) + 1, directory.getCount());
                enqueueIfUnfinished(index);
              }
              return writeRemainingGroups();
            });
  }

  private CompletableFuture<CombinedFilter> writeRemainingGroups() {
    if (isCancelled.getAsBoolean()) {
      return failedFuture(new IOException("writing the filter was cancelled"));
    }
    if (unfinishedRuns.isEmpty()) {
      return writer
          .finish(Unpooled.EMPTY_BUFFER)
          .thenApply(file -> new CombinedFilter(context, file, runs, groups));
    }
    int[] firstPartitions = nextPartitions.clone();
    Slice lastKey = advancePartitions();
    return Futures.collectAll(loadFilters(firstPartitions))
        .thenCompose(
            filters -> {
              FilterGroup group = new FilterGroup(lastKey, fileBytes, filters, pageBytes);
              groups.add(group);
              return context
                  .loop()
                  .submit(EventLoop.Pool.COMPACTION, () -> group.encodePages(filters));
            })
        .thenCompose(
            sections -> {
              fileBytes += sections.length;
              return writer.append(Unpooled.wrappedBuffer(sections));
            })
        .thenCompose(unused -> writeRemainingGroups());
  }

  /** Passes the partitions that end in the next group, and returns the last key of that group. */
  private Slice advancePartitions() {
    Slice lastKey = new Slice();
    for (int count = Math.max(MIN_GROUP_PARTITION_COUNT, 2 * runs.size()); count > 0; count--) {
      Integer runIndex = unfinishedRuns.poll();
      if (runIndex == null) {
        break;
      }
      lastKey = getNextLastKey(runIndex);
      nextPartitions[runIndex]++;
      enqueueIfUnfinished(runIndex);
    }
    return lastKey;
  }

  private void enqueueIfUnfinished(int runIndex) {
    if (nextPartitions[runIndex] < endPartitions[runIndex]) {
      unfinishedRuns.add(runIndex);
    }
  }

  private Slice getNextLastKey(int runIndex) {
    return directories.get(runIndex).getLastKey(nextPartitions[runIndex]);
  }

  private List<CompletableFuture<FilterGroup.Filter>> loadFilters(int[] firstPartitions) {
    List<CompletableFuture<FilterGroup.Filter>> filters = new ArrayList<>();
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      int endIndex = Math.min(nextPartitions[runIndex] + 1, endPartitions[runIndex]);
      for (int index = firstPartitions[runIndex]; index < endIndex; index++) {
        filters.add(loadFilter(runIndex, index));
      }
    }
    return filters;
  }

  private CompletableFuture<FilterGroup.Filter> loadFilter(int runIndex, int partitionIndex) {
    SectionIndex directory = directories.get(runIndex);
    return runs.get(runIndex)
        .getReader()
        .loadPartition(directory, partitionIndex, Priority.BACKGROUND)
        .thenApply(
            partition ->
                new FilterGroup.Filter(
                    runIndex, directory.getLastKey(partitionIndex), partition.getHeader()));
  }
}
