package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentMerger;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.MergingCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.RunBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges sources into new runs, for a flush, a compaction or a repair. It alternates between
 * merging on a background thread and I/O on the event loop, so no thread ever waits, and its memory
 * is one read for each source and one chunk of output. A large row needs more, which the job
 * reserves for one row at a time.
 *
 * <p>A flush writes one run, and other jobs as many of bounded size as they need. Each run opens
 * the sources anew, behind the last key of the previous one, so a failure costs only the current
 * run.
 */
final class RunWriteJob {
  /** What differs between kinds of job. */
  interface Plan {
    /**
     * Opens the sources of one namespace from the entry key {@code startKey} on, newest first.
     * Called on a background thread.
     */
    List<EntrySource> openSources(Namespace namespace, byte[] startKey, Cutoffs cutoffs);

    /** Returns whether to cache a row that increments or appends use. Likewise called. */
    boolean shouldCache(EntryKey key);

    /** Returns whether the first output belongs to the sorted run before it. */
    boolean isContinuation();

    /** Returns whether to hash the idempotency keys of the rows that the output lacks. */
    default boolean isPurge() {
      return false;
    }
  }

  /** Why a merge step ended. */
  private enum Step {
    NEEDS_FETCH,
    NEEDS_ROW_FETCH,
    AT_LARGE_ROW,
    HASHED_KEYS_DUE,
    CHUNK_FULL,
    FILE_FULL,
    FINISHED
  }

  /** The attempts at one run, after which a job discards the runs that it has finished. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** A cell is read, decoded or joined to its suffixes, merged, framed and compressed. */
  private static final int CELL_COPY_COUNT = 5;

  private final RangeState state;
  private final StorageConfig config;
  private final EventLoop loop;
  private final Plan plan;
  private final RunFiles.WriteClass writeClass;
  private final boolean isFlush;
  private final VersionMerger.Mode mode;
  private final long markerCutoffMillis;
  private final StorageMetrics.JobCounters counters;
  private final Cutoffs rangeCutoffs;

  /** Below which entries are dropped. An expired row stays while it may hide an unexpired one. */
  private final Cutoffs cutoffs;

  private final Consumer<List<Run>> onSuccess;
  private final Consumer<IOException> onFailure;

  private final Slice rowKeyView = new Slice();
  private VersionMerger merger;
  private final List<Run> outputs = new ArrayList<>();

  /** What a purge has hashed since the last of {@link #hashedKeyRuns}. */
  private final HashedKeyBatch hashedKeys;

  private final List<Run> hashedKeyRuns = new ArrayList<>();

  /** They protect the files of the finished runs from garbage collection. */
  private final List<RunFiles.Writer> finishedWriters = new ArrayList<>();

  /** Takes over the {@link #finishedWriters} after a success. */
  private Consumer<RunFiles.Writer> writerReleaser = RunFiles.Writer::close;

  private boolean hasFailed;
  private long newestMarkerMillis;

  private byte[] checkpoint = {};
  private boolean isCancelled;

  /** The least entry key of the current run. */
  private byte[] startKey = Namespace.ROW.getLowerBound(Bytes.EMPTY);

  private int failureCount;
  private RunBuilder builder;
  private Namespace namespace = Namespace.ROW;
  private @Nullable MergingCursor cursor;
  private RunFiles.@Nullable Writer writer;

  /** The merge of the cursor's row, while that is a large one. */
  private @Nullable FragmentMerger largeRow;

  /** The memory of {@link #largeRow}, until the chunk with its last cell is written. */
  private MemoryPool.@Nullable Reservation rowMemory;

  /** Reads the rows of {@link #outputs}, while a purge merges idempotency keys. */
  private @Nullable RowMatcher outputRows;

  /**
   * Exactly one of the callbacks runs, after the last use of the sources.
   *
   * @param olderRuns the runs that precede all sources
   * @param onSuccess must put the runs into the range's list, which then protects their files; the
   *     last one holds the checkpoint
   */
  RunWriteJob(
      RangeState state,
      Plan plan,
      RunFiles.WriteClass writeClass,
      List<Run> olderRuns,
      StorageMetrics.JobCounters counters,
      Consumer<List<Run>> onSuccess,
      Consumer<IOException> onFailure) {
    this.state = state;
    this.plan = plan;
    this.writeClass = writeClass;
    mode = chooseMode(writeClass, olderRuns);
    this.counters = counters;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    config = state.engine.config();
    loop = state.engine.loop();
    isFlush = writeClass.isFlush();
    hashedKeys = new HashedKeyBatch(config.getHashedKeyBatchBytes());
    rangeCutoffs = state.clock.readRetentionCutoffs();
    // A put that a delete marker must hide may still be in delivery.
    markerCutoffMillis =
        plan.isPurge() && !state.engine.features().isEnabled(Feature.RETAINED_DELETE_MARKERS)
            ? Long.MAX_VALUE
            : state.clock.getCellMillis() - Limits.MAX_DELIVERY_TIMEOUT_MILLIS;
    merger = new VersionMerger(markerCutoffMillis);
    cutoffs =
        RangeState.countExpiredRuns(olderRuns, rangeCutoffs) == olderRuns.size()
            ? rangeCutoffs
            : rangeCutoffs.withoutRowExpiry();
    builder = createBuilder();
  }

  /** Without older runs, the tombstones of a merge hide nothing. */
  private static VersionMerger.Mode chooseMode(
      RunFiles.WriteClass writeClass, List<Run> olderRuns) {
    return olderRuns.isEmpty() && !writeClass.isFlush()
        ? VersionMerger.Mode.COMPLETE
        : VersionMerger.Mode.PARTIAL;
  }

  private RunBuilder createBuilder() {
    return new RunBuilder(
        state.runContext,
        state.engine.allocator(),
        isFlush ? config.getFlushLayout() : config.getMergeLayout(),
        !state.getRuns().stream().allMatch(Run::hasGarbageSample));
  }

  void start(CompletableFuture<byte[]> checkpoint) {
    continueWith(
        checkpoint,
        bytes -> {
          this.checkpoint = bytes;
          submitStep();
        });
  }

  private void startNextRun() {
    builder = createBuilder();
    namespace = Namespace.of(Slice.of(startKey));
    cursor = null;
    largeRow = null;
    outputRows =
        plan.isPurge() && namespace == Namespace.IDEMPOTENCY_KEY
            ? new RowMatcher(outputs, config.getMergeFetchBytes(outputs.size()))
            : null;
    submitStep();
  }

  /** Makes the job fail as soon as its current step ends. */
  void cancel() {
    isCancelled = true;
  }

  private <T> void continueWith(CompletableFuture<T> future, Consumer<T> next) {
    loop.observe(
        future,
        value -> {
          if (isCancelled) {
            fail(state.tasks.describeClosure());
          } else if (hasDamagedOutput()) {
            fail(new IOException("a finished output run has lost a replica"));
          } else {
            next.accept(value);
          }
        },
        this::fail);
  }

  /**
   * No manifest lists the finished runs yet, so nothing repairs them or counts their replicas. They
   * must not replace intact inputs. Each call also starts the checks that are due.
   */
  private boolean hasDamagedOutput() {
    RunFiles files = state.runContext.files();
    return Stream.concat(hashedKeyRuns.stream(), outputs.stream())
        .anyMatch(run -> files.isDamaged(run.getInfo().getFile()));
  }

  private void submitStep() {
    if (largeRow == null) {
      releaseRowMemory();
    }
    if (rowMemory == null) {
      submitMerge();
    } else {
      continueWith(rowMemory.awaitExcess(), granted -> submitMerge());
    }
  }

  private void submitMerge() {
    continueWith(
        loop.submit(isFlush ? EventLoop.Pool.FLUSH : EventLoop.Pool.COMPACTION, this::mergeEntries),
        this::performIo);
  }

  private void performIo(Step step) {
    switch (step) {
      case NEEDS_FETCH ->
          continueWith(
              largeRow == null ? requireNonNull(cursor).fetch() : largeRow.fetch(),
              byteCount -> submitStep());
      case NEEDS_ROW_FETCH ->
          continueWith(requireNonNull(outputRows).fetch(), byteCount -> submitStep());
      case AT_LARGE_ROW ->
          continueWith(
              Futures.collectAll(requireNonNull(cursor).openFragments()), this::startLargeRow);
      case HASHED_KEYS_DUE -> writeHashedKeys();
      case CHUNK_FULL, FILE_FULL, FINISHED -> writeChunk(step);
    }
  }

  private void writeHashedKeys() {
    CompletableFuture<List<Run>> written = new CompletableFuture<>();
    RunWriteJob job =
        new RunWriteJob(
            state,
            hashedKeys,
            RunFiles.WriteClass.MERGE,
            List.of(),
            counters,
            written::complete,
            written::completeExceptionally);
    job.writerReleaser = this::retainWriter;
    job.submitStep();
    continueWith(
        written,
        runs -> {
          hashedKeyRuns.addAll(0, runs); // An earlier batch may have a later use of the same key.
          hashedKeys.clear();
          submitStep();
        });
  }

  /** A nested job passes on its writers after its result, which may have ended this job. */
  private void retainWriter(RunFiles.Writer finishedWriter) {
    if (hasFailed) {
      finishedWriter.close();
    } else {
      finishedWriters.add(finishedWriter);
    }
  }

  private void startLargeRow(List<FragmentSource> versions) {
    FragmentSource.Footprint footprint = FragmentSource.Footprint.sum(versions);
    long fragmentBytes = (long) config.getLargeEntryBytes() + footprint.maxDeferredBytes();
    releaseRowMemory();
    rowMemory =
        (isFlush ? state.engine.flushedRows() : state.engine.mergedRows())
            .reserve(state.rangeId, footprint.bufferBytes() + CELL_COPY_COUNT * fragmentBytes);
    continueWith(
        rowMemory.awaitGrant(),
        granted -> {
          largeRow =
              new FragmentMerger(
                  versions, mode, cutoffs.getCutoffMillis(namespace), markerCutoffMillis);
          submitStep();
        });
  }

  private void releaseRowMemory() {
    if (rowMemory != null) {
      rowMemory.release();
      rowMemory = null;
    }
  }

  private void writeChunk(Step step) {
    if (writer == null) {
      writer = state.runContext.files().createWriter(writeClass);
    }
    if (step == Step.CHUNK_FULL) {
      continueWith(writer.append(builder.takeChunk()), unused -> submitStep());
    } else {
      continueWith(writer.finish(builder.takeChunk()), file -> addOutput(file, step));
    }
  }

  private Step mergeEntries() throws IOException {
    while (!builder.isChunkFull()) {
      if (cursor == null) {
        byte[] firstKey =
            namespace == Namespace.of(Slice.of(startKey))
                ? startKey
                : namespace.getLowerBound(Bytes.EMPTY);
        cursor = new MergingCursor(plan.openSources(namespace, firstKey, cutoffs));
      }
      if (largeRow != null) {
        if (mergeFragment(cursor.getKey(), largeRow) == Status.NEEDS_FETCH) {
          return Step.NEEDS_FETCH;
        }
        continue;
      }
      if (hashedKeys.isFull()) {
        return Step.HASHED_KEYS_DUE;
      }
      Status status = outputRows != null && outputRows.isSeeking() ? Status.READY : cursor.next();
      if (status == Status.READY) {
        if (!isInRange(cursor.getKey())) {
          continue;
        }
        if (outputRows != null
            && !EntryKey.isHashed(cursor.getKey())
            && !outputRows.trySeek(cursor.getKey())) {
          return Step.NEEDS_ROW_FETCH;
        }
        if (isAtEndOfRun()) {
          builder.finish(Bytes.EMPTY, state.engine.features());
          return Step.FILE_FULL;
        }
        if (cursor.hasLargeVersion()) {
          return Step.AT_LARGE_ROW;
        }
        builder.expectBlock(cursor.findExclusiveBlock());
        addEntry(cursor.getKey(), cursor.getVersions());
      } else if (status == Status.NEEDS_FETCH) {
        return Step.NEEDS_FETCH;
      } else if (namespace == Namespace.ROW) {
        namespace = Namespace.IDEMPOTENCY_KEY;
        cursor = null;
      } else if (!hashedKeys.isEmpty()) {
        return Step.HASHED_KEYS_DUE;
      } else {
        builder.finish(checkpoint, state.engine.features());
        return Step.FINISHED;
      }
    }
    return Step.CHUNK_FULL;
  }

  /** A purge ends a run before the first idempotency key, so that it can read all its rows. */
  private boolean isAtEndOfRun() {
    return (!isFlush && builder.hasReachedSize(config.maxFileBytes()))
        || (plan.isPurge() && namespace == Namespace.IDEMPOTENCY_KEY && outputRows == null);
  }

  /** Idempotency keys do not sort by row key alone, so no interval selects a range's share. */
  private boolean isInRange(Slice key) {
    return namespace == Namespace.ROW
        || EntryKey.isHashed(key)
        || state.containsRow(EntryKey.sliceRowKey(key, rowKeyView));
  }

  /** Returns whether a purge stores {@code key}, at which the last seek has ended, as a hash. */
  private boolean needsHashing(Slice key) {
    return outputRows != null && (EntryKey.isHashed(key) || !outputRows.hasRowOf(key));
  }

  private Status mergeFragment(Slice key, FragmentMerger row) throws IOException {
    Status status = row.mergeCells(config.getLargeEntryBytes(), Long.MAX_VALUE);
    if (status == Status.READY && needsHashing(key)) {
      addEntry(key, List.of(row.takeFragment()));
    } else if (status == Status.READY) {
      addFragment(key, row.takeFragment());
    } else if (status == Status.EXHAUSTED) {
      largeRow = null;
      if (builder.hasOpenLargeEntry()) {
        addFragment(key, row.takeFragment());
        builder.endLargeEntry(key);
      } else {
        addEntry(key, List.of(row.takeFragment())); // The row may now be small, or empty.
        merger =
            new VersionMerger(
                markerCutoffMillis); // The old one may refer to a copy of a large cell.
      }
    }
    return status;
  }

  private void addFragment(Slice key, Slice fragment) throws IOException {
    recordDeleteMarkers(fragment);
    builder.addFragment(key, fragment);
  }

  private void recordDeleteMarkers(Slice version) {
    if (plan.isPurge() && Version.hasFlag(version, Version.HAS_CELL_FLAGS)) {
      for (VersionCursor cell = new VersionCursor().wrap(version); cell.next(); ) {
        if (cell.isDeleteMarker()) {
          newestMarkerMillis = Math.max(newestMarkerMillis, cell.getTimestampMillis());
        }
      }
    }
  }

  /** After a purge's success, returns the timestamp of the newest delete marker it kept, or 0. */
  long getNewestMarkerMillis() {
    return newestMarkerMillis;
  }

  private void addEntry(Slice key, List<Slice> versions) throws IOException {
    Slice version = merger.merge(versions, mode, cutoffs.getCutoffMillis(namespace));
    if (version == null) {
      return;
    }
    if (needsHashing(key)) {
      hashedKeys.addKey(key, version);
      return;
    }
    recordDeleteMarkers(version);
    builder.add(key, version);
    if (Version.hasFlag(version, Version.EVALUATED)) {
      EntryKey entryKey = EntryKey.copyOf(key);
      if (plan.shouldCache(entryKey)) {
        builder.cacheEntry(entryKey, version);
      }
    }
  }

  private void addOutput(FileInfo file, Step step) {
    releaseRowMemory();
    boolean isContinuation = !outputs.isEmpty() || plan.isContinuation();
    try {
      outputs.add(builder.open(file, state.rangeId, isContinuation, rangeCutoffs));
    } catch (IOException e) {
      throw new IllegalStateException("a run that was just written is malformed", e);
    }
    finishedWriters.add(requireNonNull(writer));
    writer = null;
    counters.completions().increment();
    counters.writtenBytes().increment((double) file.getLength());
    if (step == Step.FILE_FULL) {
      startKey = requireNonNull(cursor).getKey().toByteArray();
      failureCount = 0;
      startNextRun();
    } else {
      state.engine.metrics().continuationRuns.increment(outputs.size() - 1);
      outputs.addAll(0, hashedKeyRuns);
      onSuccess.accept(outputs);
      finishedWriters.forEach(writerReleaser);
    }
  }

  private void fail(IOException failure) {
    largeRow = null;
    releaseRowMemory();
    builder.takeChunk().release();
    if (writer != null) {
      writer.close();
      writer = null;
    }
    if (!isCancelled) {
      counters.failures().increment();
      if (!outputs.isEmpty() && !hasDamagedOutput() && ++failureCount < MAX_ATTEMPT_COUNT) {
        state.engine.metrics().resumedMerges.increment();
        loop.schedule(config.maintenanceIntervalNanos() / 2, this::startNextRun);
        return;
      }
    }
    hasFailed = true;
    finishedWriters.forEach(RunFiles.Writer::close);
    outputs.forEach(Run::evictFromCache);
    hashedKeyRuns.forEach(Run::evictFromCache);
    onFailure.accept(failure);
  }
}
