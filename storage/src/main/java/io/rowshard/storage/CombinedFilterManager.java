package io.rowshard.storage;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.run.CombinedFilter;
import io.rowshard.storage.run.CombinedFilterWriter;
import io.rowshard.storage.run.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link CombinedFilter} for one namespace of a range while its Bloom filters do not fit in
 * the cache. It writes one when the reads that this would have saved cost as much as writing it, so
 * a range whose filters stay cached never has one. The manifest lists it as a pinned file, which
 * the next owner drops. Confined to the event loop.
 */
final class CombinedFilterManager {
  private static final Logger LOG = LoggerFactory.getLogger(CombinedFilterManager.class);

  /** Creating a file on three machines and committing it costs about this many reads. */
  private static final int FILE_CREATION_READ_COUNT = 32;

  private static final int FILTER_BYTES_PER_KEY = 2;

  private final RangeState state;
  private final Namespace namespace;
  private final MemoryPool writeQueue;
  private final Runnable onFileChanged;
  private @Nullable CombinedFilter filter;
  private boolean isWriting;
  private boolean isWriteDiscarded;

  /** Creates the state of a range that takes turns with others in {@code writeQueue}. */
  CombinedFilterManager(
      RangeState state, Namespace namespace, MemoryPool writeQueue, Runnable onFileChanged) {
    this.namespace = namespace;
    this.state = state;
    this.writeQueue = writeQueue;
    this.onFileChanged = onFileChanged;
  }

  /** Returns the filter for a lookup, and starts to write a new one if that is due. */
  @Nullable CombinedFilter prepareLookup() {
    List<Run> runs = selectRuns();
    if (filter != null && !isUseful(filter, runs)) {
      filter = null;
      onFileChanged.run();
    }
    if (!isWriting && isWriteDue(runs) && !state.runContext.files().isClusterFull()) {
      isWriting = true;
      MemoryPool.Reservation turn = writeQueue.reserve(state.rangeId, 1);
      state.engine.loop().observe(turn.awaitGrant(), unused -> writeFilter(turn));
    }
    return filter;
  }

  /** Returns the file that the next manifest must keep, and forgets one that is of no more use. */
  List<FileInfo> retainUsefulFile() {
    if (filter != null && !isUseful(filter, selectRuns())) {
      filter = null;
    }
    return filter == null ? List.of() : List.of(filter.getFile());
  }

  /** Forgets the filter, and the one that is being written. */
  void discardFilter() {
    filter = null;
    isWriteDiscarded = true;
  }

  private List<Run> selectRuns() {
    return RangeState.selectLiveRuns(state.getRuns(), namespace, state.clock.readCutoffs());
  }

  /** A damaged file is not repaired, but replaced when that is due. */
  private boolean isUseful(CombinedFilter current, List<Run> runs) {
    return !current.hasFailed()
        && runs.stream().anyMatch(current::covers)
        && !state.runContext.files().needsRepair(current.getFile());
  }

  private boolean isWriteDue(List<Run> runs) {
    long avoidableReadCount = 0;
    long partitionCount = 0;
    for (Run run : runs) {
      if (filter == null || !filter.covers(run)) {
        avoidableReadCount += run.getFilterMissCount(namespace);
      }
      RunFooter footer = run.peekFooter();
      long keyCount = footer == null ? 0 : countEntries(footer);
      partitionCount +=
          1 + keyCount * FILTER_BYTES_PER_KEY / state.engine.config().partitionBytes();
    }
    // Each partition is read and then written.
    return avoidableReadCount >= 2 * partitionCount + FILE_CREATION_READ_COUNT;
  }

  private long countEntries(RunFooter footer) {
    return (namespace == Namespace.ROW ? footer.getRows() : footer.getIdempotencyKeys())
        .getEntryCount();
  }

  private void writeFilter(MemoryPool.Reservation turn) {
    isWriteDiscarded = false;
    List<Run> runs = selectRuns();
    runs.forEach(run -> run.resetFilterMissCount(namespace));
    if (runs.isEmpty() || state.tasks.isClosed()) {
      endWrite(turn);
      return;
    }
    RunFiles.Writer writer = state.runContext.files().createWriter(RunFiles.WriteClass.MERGE);
    int pageBytes = Math.max(1, state.engine.config().partitionBytes() / 2);
    StorageMetrics.JobCounters counters = state.engine.metrics().filter;
    state
        .engine
        .loop()
        .observe(
            new CombinedFilterWriter(
                    state.runContext, writer, runs, namespace, pageBytes, state.tasks::isClosed)
                .writeFilter(),
            written -> {
              counters.completions().increment();
              counters.writtenBytes().increment((double) written.getFile().getLength());
              filter = isWriteDiscarded ? null : written;
              onFileChanged.run();
              writer.close();
              endWrite(turn);
            },
            failure -> {
              if (!state.tasks.isClosed()) {
                counters.failures().increment();
                LOG.debug("Writing the filter of range {} failed", state.rangeId, failure);
              }
              writer.close();
              endWrite(turn);
            });
  }

  private void endWrite(MemoryPool.Reservation turn) {
    isWriting = false;
    turn.release();
  }
}
