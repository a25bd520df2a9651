package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentMerger;
import io.rowshard.storage.entry.MergingCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.RunBuilder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges sources into one new run, for a flush, a compaction or a repair. It alternates between
 * merging on a background thread and I/O on the event loop, so no thread ever waits, and its memory
 * is one read for each source and one chunk of output.
 */
final class RunWriteJob {
  /** What differs between kinds of job. */
  interface Plan {
    /** Opens the sources of one namespace, newest first. Called on a background thread. */
    List<EntrySource> openSources(Namespace namespace, Cutoffs cutoffs);

    /** Returns whether to cache a row that increments or appends use. Likewise called. */
    boolean shouldCache(EntryKey key);

    /** Returns the delay before more work, after {@code byteCount} bytes of I/O. */
    long getDelayNanos(long byteCount);
  }

  /** Why a merge step ended. */
  private enum Step {
    NEEDS_FETCH,
    AT_LARGE_ROW,
    CHUNK_FULL,
    FINISHED
  }

  private final RangeState state;
  private final EventLoop loop;
  private final Plan plan;
  private final EventLoop.Pool pool;
  private final VersionMerger.Mode mode;
  private final StorageMetrics.JobCounters counters;
  private final Cutoffs cutoffs;
  private final RunBuilder builder;
  private final Consumer<Run> onSuccess;
  private final Consumer<IOException> onFailure;

  private final Slice rowKeyView = new Slice();
  private final VersionMerger merger = new VersionMerger();

  private byte[] checkpoint = {};
  private Namespace namespace = Namespace.ROW;
  private @Nullable MergingCursor cursor;
  private RunFiles.@Nullable Writer writer;
  private boolean isCancelled;

  /** The merge of the cursor's row, while that is a large one. */
  private @Nullable FragmentMerger largeRow;

  /**
   * Exactly one of the callbacks runs, after the last use of the sources.
   *
   * @param onSuccess must put the run into the range's list, which then protects its file
   */
  RunWriteJob(
      RangeState state,
      Plan plan,
      EventLoop.Pool pool,
      VersionMerger.Mode mode,
      StorageMetrics.JobCounters counters,
      Consumer<Run> onSuccess,
      Consumer<IOException> onFailure) {
    this.state = state;
    this.plan = plan;
    this.pool = pool;
    this.mode = mode;
    this.counters = counters;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    loop = state.engine.loop();
    cutoffs = state.clock.readCutoffs();
    StorageConfig config = state.engine.config();
    builder =
        new RunBuilder(
            state.runContext,
            state.engine.allocator(),
            pool == EventLoop.Pool.FLUSH ? config.getFlushLayout() : config.getMergeLayout());
  }

  void start(CompletableFuture<byte[]> checkpoint) {
    continueWith(
        checkpoint,
        bytes -> {
          this.checkpoint = bytes;
          submitStep();
        });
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
          } else {
            next.accept(value);
          }
        },
        this::fail);
  }

  private void submitStep() {
    continueWith(loop.submit(pool, this::mergeEntries), this::performIo);
  }

  private void performIo(Step step) {
    switch (step) {
      case NEEDS_FETCH ->
          continueWith(
              largeRow == null ? requireNonNull(cursor).fetch() : largeRow.fetch(),
              this::submitStepAfterDelay);
      case AT_LARGE_ROW ->
          continueWith(
              Futures.collectAll(requireNonNull(cursor).openFragments()),
              versions -> {
                largeRow = new FragmentMerger(versions, mode, cutoffs.getCutoffMillis(namespace));
                submitStep();
              });
      case CHUNK_FULL, FINISHED -> writeChunk(step);
    }
  }

  private void writeChunk(Step step) {
    if (writer == null) {
      writer =
          state
              .runContext
              .files()
              .createWriter(
                  pool == EventLoop.Pool.FLUSH
                      ? RunFiles.WriteClass.FLUSH
                      : RunFiles.WriteClass.MERGE);
    }
    ByteBuf chunk = builder.takeChunk();
    int byteCount = chunk.readableBytes();
    if (step == Step.CHUNK_FULL) {
      continueWith(writer.append(chunk), unused -> submitStepAfterDelay(byteCount));
    } else {
      continueWith(writer.finish(chunk), this::completeWithFile);
    }
  }

  private void submitStepAfterDelay(int byteCount) {
    long delayNanos = plan.getDelayNanos(byteCount);
    if (delayNanos == 0) {
      submitStep();
    } else {
      loop.schedule(delayNanos, this::submitStep);
    }
  }

  private Step mergeEntries() throws IOException {
    while (!builder.isChunkFull()) {
      if (cursor == null) {
        cursor = new MergingCursor(plan.openSources(namespace, cutoffs));
      }
      if (largeRow != null) {
        if (mergeFragment(cursor.getKey(), largeRow) == Status.NEEDS_FETCH) {
          return Step.NEEDS_FETCH;
        }
        continue;
      }
      Status status = cursor.next();
      if (status == Status.READY) {
        if (!isInRange(cursor.getKey())) {
          continue;
        }
        if (cursor.hasLargeVersion()) {
          return Step.AT_LARGE_ROW;
        }
        addEntry(cursor.getKey(), cursor.getVersions());
      } else if (status == Status.NEEDS_FETCH) {
        return Step.NEEDS_FETCH;
      } else if (namespace == Namespace.ROW) {
        namespace = Namespace.IDEMPOTENCY_KEY;
        cursor = null;
      } else {
        builder.finish(checkpoint);
        return Step.FINISHED;
      }
    }
    return Step.CHUNK_FULL;
  }

  /** Idempotency keys do not sort by row key alone, so no interval selects a range's share. */
  private boolean isInRange(Slice key) {
    return namespace == Namespace.ROW || state.containsRow(EntryKey.sliceRowKey(key, rowKeyView));
  }

  private Status mergeFragment(Slice key, FragmentMerger row) throws IOException {
    Status status = row.mergeCells(state.engine.config().getLargeEntryBytes(), Long.MAX_VALUE);
    if (status == Status.READY) {
      builder.addFragment(key, row.takeFragment());
    } else if (status == Status.EXHAUSTED) {
      largeRow = null;
      if (builder.hasOpenLargeEntry()) {
        builder.addFragment(key, row.takeFragment());
        builder.endLargeEntry(key);
      } else {
        addEntry(key, List.of(row.takeFragment())); // The row may now be small, or empty.
      }
    }
    return status;
  }

  private void addEntry(Slice key, List<Slice> versions) throws IOException {
    Slice version = merger.merge(versions, mode, cutoffs.getCutoffMillis(namespace));
    if (version == null) {
      return;
    }
    builder.add(key, version);
    if (Version.hasFlag(version, Version.EVALUATED)) {
      EntryKey entryKey = EntryKey.copyOf(key);
      if (plan.shouldCache(entryKey)) {
        builder.cacheEntry(entryKey, version);
      }
    }
  }

  private void completeWithFile(FileInfo file) {
    Run run;
    try {
      run = builder.open(file, state.rangeId, 0, false, cutoffs);
    } catch (IOException e) {
      throw new IllegalStateException("a run that was just written is malformed", e);
    }
    counters.completions().increment();
    counters.writtenBytes().increment((double) file.getLength());
    onSuccess.accept(run);
    requireNonNull(writer).close();
  }

  private void fail(IOException failure) {
    builder.takeChunk().release();
    if (writer != null) {
      writer.close();
    }
    if (!isCancelled) {
      counters.failures().increment();
    }
    onFailure.accept(failure);
  }
}
