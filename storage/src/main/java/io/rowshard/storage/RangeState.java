package io.rowshard.storage;

import com.google.common.collect.ImmutableList;
import io.rowshard.protocol.ByteStrings;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.RunContext;
import io.rowshard.storage.run.RunSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The layers of one range, from new to old: the active memtable, the frozen ones, and the runs. It
 * owns the memtables, which stay valid for every task of {@link #tasks}. Confined to the event
 * loop.
 */
final class RangeState {
  final EngineContext engine;
  final RunContext runContext;
  final RangeClock clock;
  final TaskScope tasks;
  final long rangeId;

  /** Both bounds share their arrays with the range's record, and must not be modified. */
  final byte[] startKey;

  /** Empty means unbounded. */
  final byte[] endKey;

  /** The range belongs to a snapshot, whose shared runs are rewritten only to repair them. */
  final boolean isInSnapshot;

  private final boolean isMerged;

  /** See {@link RangeStore#setLostKeys}. */
  LostKeys lostKeys = LostKeys.NONE;

  Memtable active;

  /** Newest first. The last may be being flushed. */
  final List<Memtable> frozen = new ArrayList<>(0);

  /** Oldest first. */
  private ImmutableList<Run> runs;

  // Both cover the time since takeDiscardedFiles. The set is not iterated.
  private final Set<Run> addedRuns = new HashSet<>();
  private final List<FileInfo> discardedFiles = new ArrayList<>();

  /** For runs inherited in a split: their bytes within the bounds, once measured. Not iterated. */
  private final Map<Run, Long> inheritedBytes = new HashMap<>();

  /** The timestamp of the newest delete marker that the last purge kept, or 0. */
  long retainedMarkerMillis;

  private long newestFlushedMillis;

  RangeState(
      EngineContext engine,
      RunContext runContext,
      RangeRecord range,
      Supplier<TableInfo> table,
      List<Run> runs) {
    this.engine = engine;
    this.runContext = runContext;
    this.runs = ImmutableList.copyOf(runs);
    rangeId = range.getRangeId();
    isMerged = range.getMerged();
    isInSnapshot = table.get().getSnapshotId() != 0;
    startKey = ByteStrings.getSharedArray(range.getStartKey());
    endKey = ByteStrings.getSharedArray(range.getEndKey());
    tasks = new TaskScope(rangeId, () -> getMemtables().forEach(Memtable::release));
    active = new Memtable(engine.chunks());
    clock = new RangeClock(engine.clock(), engine.features(), table);
    runs.forEach(run -> clock.advanceTo(run.getSummary()));
    newestFlushedMillis =
        Math.max(range.getManifest().getRemovedWriteMillis(), findNewestRunMillis());
    clock.advanceTo(newestFlushedMillis);
    clock.raiseSkewedWriteMillis(range.getManifest().getSkewedWriteMillis());
    retainedMarkerMillis = range.getManifest().getRetainedMarkerMillis();
  }

  /** Returns whether {@code rowKey} is within the range's bounds. Thread-safe. */
  boolean containsRow(Slice rowKey) {
    return rowKey.compare(startKey) >= 0 && (endKey.length == 0 || rowKey.compare(endKey) < 0);
  }

  /** Returns the memtables, newest first. */
  List<Memtable> getMemtables() {
    return frozen.isEmpty()
        ? List.of(active)
        : ImmutableList.<Memtable>builder().add(active).addAll(frozen).build();
  }

  /** Returns the runs, oldest first. The list never changes. */
  ImmutableList<Run> getRuns() {
    return runs;
  }

  @Nullable Run findRun(long fileId) {
    return runs.stream()
        .filter(run -> run.getInfo().getFile().getFileId() == fileId)
        .findFirst()
        .orElse(null);
  }

  /** Returns the runs, oldest first, grouped by the flush or merge that wrote them. */
  List<List<Run>> getSortedRuns() {
    List<List<Run>> sortedRuns = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= runs.size(); end++) {
      if (end == runs.size() || !runs.get(end).getInfo().getContinuation()) {
        sortedRuns.add(runs.subList(start, end));
        start = end;
      }
    }
    return sortedRuns;
  }

  boolean hasHashedKeysInMemtables() {
    return active.hasHashedKeys()
        || (!frozen.isEmpty() && frozen.stream().anyMatch(Memtable::hasHashedKeys));
  }

  /** Returns whether a memtable has the hashed form of the idempotency key {@code key}. */
  boolean hasHashedFormInMemtable(EntryKey key) {
    if (!hasHashedKeysInMemtables()) {
      return false;
    }
    EntryKey hashedKey = EntryKey.computeHashedKey(key.getBytes());
    return getMemtables().stream().anyMatch(memtable -> memtable.findChain(hashedKey) != null);
  }

  /** Returns the runs that may have an unexpired hashed key. */
  List<Run> selectRunsWithHashedKeys(Cutoffs cutoffs) {
    return runs.stream()
        .filter(run -> run.getSummary().hasHashedKeys())
        .filter(run -> run.getSummary().hasLiveEntries(Namespace.IDEMPOTENCY_KEY, cutoffs))
        .toList();
  }

  /**
   * Returns the newest write time that a run has or had. A replay raises records to it, so no
   * compaction may change it.
   */
  long getNewestFlushedMillis() {
    return newestFlushedMillis;
  }

  /** Returns {@link #getNewestFlushedMillis} if no run has that write any more, and otherwise 0. */
  long findRemovedWriteMillis() {
    return newestFlushedMillis > findNewestRunMillis() ? newestFlushedMillis : 0;
  }

  /** Returns the newest write time, flushed or not. */
  long findNewestWriteMillis() {
    return getMemtables().stream()
        .mapToLong(Memtable::getNewestTimestampMillis)
        .reduce(newestFlushedMillis, Math::max);
  }

  /** Bounds the event times of all idempotency keys. */
  long findMaxEventTimeMillis() {
    return Math.max(
        getMemtables().stream().mapToLong(Memtable::getMaxEventTimeMillis).max().orElse(0),
        runs.stream().mapToLong(run -> run.getSummary().getMaxEventTimeMillis()).max().orElse(0));
  }

  private long findNewestRunMillis() {
    return runs.stream().mapToLong(run -> run.getSummary().getNewestMillis()).max().orElse(0);
  }

  /** Returns those of {@code runs} that a read of {@code namespace} needs, newest first. */
  static List<Run> selectLiveRuns(List<Run> runs, Namespace namespace, Cutoffs cutoffs) {
    List<Run> liveRuns = new ArrayList<>(runs.size());
    int expiredCount = countExpiredRuns(runs, cutoffs);
    for (int index = runs.size() - 1; index >= 0; index--) {
      RunSummary summary = runs.get(index).getSummary();
      if (namespace == Namespace.ROW
          ? index >= expiredCount && summary.hasRows()
          : summary.hasLiveEntries(namespace, cutoffs)) {
        liveRuns.add(runs.get(index));
      }
    }
    return liveRuns;
  }

  /**
   * Returns how many of the oldest {@code runs} have no unexpired row. In any later run, an expired
   * cell or tombstone may hide an older cell to which a client gave a higher timestamp.
   */
  static int countExpiredRuns(List<Run> runs, Cutoffs cutoffs) {
    int count = 0;
    while (count < runs.size()
        && !runs.get(count).getSummary().hasLiveEntries(Namespace.ROW, cutoffs)) {
      count++;
    }
    return count;
  }

  /** Returns the runs that a read of cells from {@code startMillis} on needs, newest first. */
  List<Run> selectRunsForRead(Cutoffs cutoffs, long startMillis) {
    // To such a read, an older cell is as good as expired.
    long rowMillis = Math.max(cutoffs.rowMillis(), startMillis);
    return selectLiveRuns(
        runs,
        Namespace.ROW,
        new Cutoffs(cutoffs.nowMillis(), rowMillis, cutoffs.idempotencyKeyMillis()));
  }

  void addRun(Run run) {
    runs = ImmutableList.<Run>builder().addAll(runs).add(run).build();
    addedRuns.add(run);
    newestFlushedMillis = Math.max(newestFlushedMillis, run.getSummary().getNewestMillis());
  }

  /** Replaces consecutive runs. */
  void replaceRuns(List<Run> inputs, List<Run> outputs) {
    int index = runs.indexOf(inputs.get(0));
    runs =
        ImmutableList.<Run>builder()
            .addAll(runs.subList(0, index))
            .addAll(outputs)
            .addAll(runs.subList(index + inputs.size(), runs.size()))
            .build();
    addedRuns.addAll(outputs);
    for (Run input : inputs) {
      inheritedBytes.remove(input);
      input.evictFromCache();
      if (addedRuns.remove(input)) {
        discardedFiles.add(input.getInfo().getFile());
      }
    }
  }

  /** Returns whether {@code run} is from before a split, so that it may exceed the bounds. */
  boolean isInherited(Run run) {
    return !isMerged && run.getSummary().rangeId() != rangeId;
  }

  /** See {@link RangeStore#takeDiscardedFiles}. */
  List<FileInfo> takeDiscardedFiles() {
    List<FileInfo> files = List.copyOf(discardedFiles);
    discardedFiles.clear();
    addedRuns.clear();
    return files;
  }

  boolean isMeasured(Run run) {
    return !isInherited(run) || inheritedBytes.containsKey(run);
  }

  void setInheritedBytes(Run run, long byteCount) {
    if (runs.contains(run)) {
      inheritedBytes.put(run, byteCount);
    }
  }

  /**
   * Returns the bytes of {@code run} within the range's bounds. An inherited run counts as empty
   * until it is measured, so that its whole size cannot cause another split.
   */
  long getStoredBytes(Run run) {
    return isInherited(run)
        ? inheritedBytes.getOrDefault(run, 0L)
        : run.getInfo().getFile().getLength();
  }

  long getStoredBytes(List<Run> someRuns) {
    long byteCount = 0;
    for (Run run : someRuns) {
      byteCount += getStoredBytes(run);
    }
    return byteCount;
  }
}
