package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Direction;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An open run. Opening reads nothing, so a failover's duration does not depend on the stored data.
 * A lookup returns the key's version, or an empty array if the run has none. Confined to the event
 * loop, except for {@link #isCached}.
 */
public final class Run {
  /** An entry key, with the approximate number of file bytes between the previous sample and it. */
  public record KeySample(Slice key, long byteCount) {}

  /** Whether a run has an entry for a key. */
  public enum Presence {
    ABSENT,
    POSSIBLE,
    /** It has one, which may take many megabytes. */
    LARGE
  }

  /**
   * Consecutive cells of a version, with its header.
   *
   * @param version {@link HeapVersion#NONE} if the run has no entry for the key
   * @param lastColumn the last column that the part covers, or null if it covers all later ones
   */
  public record VersionPart(HeapVersion version, @Nullable Slice lastColumn) {}

  private static final VersionPart NO_VERSION = new VersionPart(HeapVersion.NONE, null);

  /** With fewer partitions than this in an interval, their blocks are sampled instead. */
  private static final int MIN_SAMPLED_PARTITIONS = 32;

  private final RunSummary summary;
  private final RunCache cache;
  private final long runId;
  private final RunReader reader;
  private final Multiset<Namespace> filterMissCounts = EnumMultiset.create(Namespace.class);
  private RunInfo info;

  Run(RunContext context, RunInfo info, long runId, @Nullable RunFooter footer) throws IOException {
    this.info = info;
    this.runId = runId;
    summary = RunSummary.parse(info.getSummary(), info.getFile().getLength());
    cache = context.cache();
    reader = new RunReader(context, info.getFile(), summary, runId, footer);
  }

  /** Opens a run of a manifest. It fails if the run has an unknown format version. */
  public static Run open(RunContext context, RunInfo info) throws IOException {
    return new Run(context, info, context.cache().allocateRunId(), null);
  }

  public RunInfo getInfo() {
    return info;
  }

  /** Continues on a file with the same content. */
  public void replaceFile(FileInfo file) {
    info = info.toBuilder().setFile(file).build();
    reader.replaceFile(file);
  }

  public RunSummary getSummary() {
    return summary;
  }

  public CompletableFuture<byte[]> readCheckpoint(Priority priority) {
    return reader.readCheckpoint(priority);
  }

  /** Returns the footer without its interval bounds. It is null only before its first load. */
  public @Nullable RunFooter peekFooter() {
    return reader.peekFooter();
  }

  public CompletableFuture<RunFooter> loadFooter(Priority priority) {
    return reader.loadFooter(priority);
  }

  /** Returns the key intervals, or null if they are not in memory. */
  public @Nullable KeyIntervals peekIntervals() {
    return reader.peekIntervals();
  }

  public CompletableFuture<KeyIntervals> loadIntervals(Priority priority) {
    return reader.loadIntervals(priority);
  }

  public boolean hasGarbageSample() {
    return RunSummary.hasGarbageSample(getInfo().getSummary());
  }

  /** Reads the hash sample, which is empty in format versions 1 and 2. */
  public CompletableFuture<RunSample> loadSample(Priority priority) {
    return reader.loadSample(priority);
  }

  /**
   * Returns how many partitions lookups have read since the last reset, only to find that the Bloom
   * filter has none of their keys.
   */
  public int getFilterMissCount(Namespace namespace) {
    return filterMissCounts.count(namespace);
  }

  public void resetFilterMissCount(Namespace namespace) {
    filterMissCounts.setCount(namespace, 0);
  }

  void countFilterMiss(Namespace namespace) {
    filterMissCounts.setCount(namespace, IntMath.saturatedAdd(getFilterMissCount(namespace), 1));
  }

  RunReader getReader() {
    return reader;
  }

  /**
   * Returns the part of the key's version that would hold {@code column}, or null if that needs a
   * read. An idempotency key's version is always whole.
   */
  public @Nullable VersionPart peek(EntryKey key, Slice column) {
    Presence presence = peekPresence(key);
    if (presence == Presence.ABSENT) {
      return NO_VERSION;
    }
    HeapVersion whole = peekCached(key, RunCache.WHOLE_VERSION);
    if (whole != null) {
      return new VersionPart(whole, null);
    }
    return presence == Presence.LARGE && key.getNamespace() == Namespace.ROW
        ? peekFragment(key, column)
        : null;
  }

  private @Nullable VersionPart peekFragment(EntryKey key, Slice column) {
    SectionIndex directory = reader.peekDirectory();
    SectionIndex partition =
        directory == null ? null : reader.peekPartition(directory, findPartition(directory, key));
    SectionIndex fragments =
        partition == null ? null : reader.peekPartition(partition, partition.find(key.getBytes()));
    if (fragments == null) {
      return null;
    }
    HeapVersion header = new HeapVersion(new ColumnIndex(fragments).getVersionHeader());
    int index = fragments.find(ColumnIndex.encodeKey(column));
    if (index == fragments.getCount()) {
      return new VersionPart(header, null);
    }
    Slice lastColumn = ColumnIndex.sliceColumn(fragments.getLastKey(index));
    if (fragments.isLarge(index) && lastColumn.compare(column) != 0) {
      return new VersionPart(header, column);
    }
    HeapVersion fragment = peekCached(key, fragments.getOffset(index));
    return fragment == null ? null : new VersionPart(fragment, lastColumn);
  }

  @Nullable HeapVersion peekCached(EntryKey key, long offset) {
    return cache.entries.peekVersion(new RunCache.EntryId(runId, key, offset));
  }

  /** See {@link RunCache#putEntry}. Thread-safe. */
  HeapVersion cacheVersion(EntryKey key, long offset, Slice version) {
    return cache.putEntry(new RunCache.EntryId(runId, key, offset), version);
  }

  /** Returns whether the cache holds this run's entry for {@code key}. Thread-safe. */
  public boolean isCached(EntryKey key) {
    return cache.entries.containsVersion(new RunCache.EntryId(runId, key, RunCache.WHOLE_VERSION));
  }

  /**
   * Returns what the intervals, index and Bloom filter say about {@code key}, or null if they are
   * not in memory.
   */
  public @Nullable Presence peekPresence(EntryKey key) {
    KeyIntervals intervals = reader.peekIntervals();
    if (intervals == null) {
      return null;
    }
    if (!intervals.contains(key.getBytes())) {
      return Presence.ABSENT;
    }
    SectionIndex directory = reader.peekDirectory();
    if (directory == null) {
      return null;
    }
    int index = findPartition(directory, key);
    if (index < 0) {
      return Presence.ABSENT;
    }
    SectionIndex partition = reader.peekPartition(directory, index);
    return partition == null ? null : getPresence(partition, key);
  }

  /** As {@link #peekPresence}, but reads what is missing. This reads no data block. */
  public CompletableFuture<Presence> loadPresence(EntryKey key) {
    return reader
        .loadIntervals(Priority.FOREGROUND)
        .thenCompose(
            intervals ->
                intervals.contains(key.getBytes())
                    ? loadPartition(key).thenApply(partition -> testLoadedPartition(partition, key))
                    : completedFuture(Presence.ABSENT));
  }

  private Presence testLoadedPartition(@Nullable SectionIndex partition, EntryKey key) {
    Presence presence = getPresence(partition, key);
    if (partition != null && presence == Presence.ABSENT) {
      countFilterMiss(key.getNamespace());
    }
    return presence;
  }

  private static Presence getPresence(@Nullable SectionIndex partition, EntryKey key) {
    if (partition == null || !BloomFilter.mightContain(partition.getHeader(), key.getHash())) {
      return Presence.ABSENT;
    }
    int index = partition.find(key.getBytes());
    if (index == partition.getCount()) {
      return Presence.ABSENT;
    }
    if (!partition.isLarge(index)) {
      return Presence.POSSIBLE;
    }
    return partition.getLastKey(index).compare(key.getBytes()) == 0
        ? Presence.LARGE
        : Presence.ABSENT;
  }

  /** Opens the entry of a key whose presence is {@link Presence#LARGE}. */
  public CompletableFuture<FragmentSource> openLargeEntry(EntryKey key) {
    return loadPartition(key)
        .thenCompose(partition -> getLargeEntry(requireNonNull(partition), key).openFragments());
  }

  private LargeEntry getLargeEntry(SectionIndex partition, EntryKey key) {
    return new LargeEntry(reader, partition, partition.find(key.getBytes()), Priority.FOREGROUND);
  }

  /** Looks up a key whose presence is {@link Presence#POSSIBLE}. */
  public CompletableFuture<byte[]> lookUp(EntryKey key) {
    HeapVersion cached = peekCached(key, RunCache.WHOLE_VERSION);
    if (cached != null) {
      return completedFuture(cached.getBytes().getArray());
    }
    return loadPartition(key)
        .thenCompose(
            partition -> {
              int index = partition == null ? 0 : partition.find(key.getBytes());
              return partition == null || index == partition.getCount()
                  ? completedFuture(Bytes.EMPTY)
                  : reader
                      .loadBlock(partition, index, Priority.FOREGROUND)
                      .thenApply(block -> findVersion(block, key));
            });
  }

  /** Reads the partition whose interval covers {@code key}, if there is one. */
  private CompletableFuture<? extends @Nullable SectionIndex> loadPartition(EntryKey key) {
    return reader
        .loadDirectory(Priority.FOREGROUND)
        .thenCompose(
            directory -> {
              int index = findPartition(directory, key);
              return index < 0
                  ? completedFuture(null)
                  : reader.loadPartition(directory, index, Priority.FOREGROUND);
            });
  }

  /** Returns the partition whose interval covers {@code key}, or -1. */
  private static int findPartition(SectionIndex directory, EntryKey key) {
    int index = directory.find(key.getBytes());
    return index == directory.getCount() || key.getBytes().compare(directory.getHeader()) < 0
        ? -1
        : index;
  }

  private byte[] findVersion(byte[] block, EntryKey key) {
    byte[] version = Bytes.EMPTY;
    for (EntryCursor entry = new EntryCursor().wrap(block, 0, block.length); entry.next(); ) {
      if (entry.getKey().compare(key.getBytes()) == 0) {
        version = entry.getValue().toByteArray();
        break;
      }
    }
    if (cache.isCacheable(version.length)) {
      cache.entries.putVersion(
          new RunCache.EntryId(runId, key, RunCache.WHOLE_VERSION),
          new HeapVersion(Slice.of(version)));
    }
    return version;
  }

  /**
   * Returns the entries in {@code [startKey, endKey)}.
   *
   * @param firstFetchBytes the size of the first read; each later one doubles
   */
  public EntrySource openSource(
      byte[] startKey, byte[] endKey, int firstFetchBytes, int maxFetchBytes, Priority priority) {
    return new RunSource(
        reader,
        startKey,
        endKey,
        firstFetchBytes,
        maxFetchBytes,
        new MemoryPool(maxFetchBytes),
        priority);
  }

  /** As {@link #openSource}, in the foreground, with reads that grow only within {@code budget}. */
  public EntrySource openScanSource(
      byte[] startKey,
      byte[] endKey,
      Direction direction,
      int firstFetchBytes,
      int maxFetchBytes,
      MemoryPool budget) {
    return direction == Direction.ASCENDING
        ? new RunSource(
            reader, startKey, endKey, firstFetchBytes, maxFetchBytes, budget, Priority.FOREGROUND)
        : new ReverseRunSource(reader, startKey, endKey, firstFetchBytes, maxFetchBytes, budget);
  }

  /** Returns ascending samples of the keys in {@code [startKey, endKey)}, from the index alone. */
  public CompletableFuture<List<KeySample>> sampleKeys(
      byte[] startKey, byte[] endKey, KeySampler sampler) {
    Predicate<KeySample> isSelected =
        sample ->
            EntryKey.isValid(sample.key)
                && !EntryKey.isHashed(sample.key)
                && sample.key.compare(startKey) >= 0
                && sample.key.compare(endKey) < 0;
    return reader
        .loadDirectory(Priority.BACKGROUND)
        .thenCompose(
            directory -> {
              int first = directory.find(Slice.of(startKey));
              int last = Math.min(directory.find(Slice.of(endKey)), directory.getCount() - 1);
              List<CompletableFuture<List<KeySample>>> parts = new ArrayList<>();
              parts.add(completedFuture(List.of(new KeySample(directory.getHeader(), 0))));
              for (int index = first; index <= last; index++) {
                boolean isCoarse =
                    last - first >= MIN_SAMPLED_PARTITIONS && index > first && index < last;
                int partitionIndex = index;
                int sampleCount = Math.max(1, sampler.sampleCount() / (last - first + 1));
                parts.add(
                    isCoarse
                        ? completedFuture(samplePartition(directory, index))
                        : sampler.loadSamples(
                            () ->
                                sampleBlocks(directory, partitionIndex, isSelected, sampleCount)));
              }
              return Futures.collectAll(parts);
            })
        .thenApply(
            parts ->
                KeySampler.reduceSamples(
                    parts.stream().flatMap(List::stream).filter(isSelected).toList(),
                    sampler.sampleCount()));
  }

  private static List<KeySample> samplePartition(SectionIndex directory, int index) {
    long byteCount = directory.getOffset(index) - directory.getOffset(index - 1);
    return List.of(new KeySample(directory.getLastKey(index), byteCount));
  }

  /** A sample extends from the end of the previous section, so that it includes fragments. */
  private CompletableFuture<List<KeySample>> sampleBlocks(
      SectionIndex directory,
      int partitionIndex,
      Predicate<KeySample> isSelected,
      int sampleCount) {
    return reader
        .loadPartition(directory, partitionIndex, Priority.BACKGROUND)
        .thenApply(
            partition -> {
              List<KeySample> samples = new ArrayList<>();
              long offset = partitionIndex == 0 ? 0 : directory.getEndOffset(partitionIndex - 1);
              for (int index = 0; index < partition.getCount(); index++) {
                long endOffset = partition.getEndOffset(index);
                samples.add(new KeySample(partition.getLastKey(index), endOffset - offset));
                offset = endOffset;
              }
              return KeySampler.reduceSamples(
                  samples.stream().filter(isSelected).toList(), sampleCount);
            });
  }

  /** Frees the run's share of the cache. Reads in progress are unaffected. */
  public void evictFromCache() {
    reader.evictIndexes();
    cache.entries.evictRun(runId, reader.getContext().loop());
  }
}
