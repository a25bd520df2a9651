package io.rowshard.storage;

import static com.google.common.collect.Iterables.getOnlyElement;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.runtime.ExponentialBackoff;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.Direction;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.memtable.MemtableSource;
import io.rowshard.storage.run.Run;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a frozen memtable as a run, retrying until it succeeds or is cancelled. */
final class Flush implements RunWriteJob.Plan {
  private static final Logger LOG = LoggerFactory.getLogger(Flush.class);

  private final RangeState state;
  private final Memtable memtable;
  private final byte[] checkpoint;
  private final RunFiles.WriteClass writeClass;
  private final CompletableFuture<Run> result = new CompletableFuture<>();

  /** The attempt in progress, or null between attempts. */
  private @Nullable RunWriteJob job;

  private int failureCount;

  private boolean isCancelled;

  Flush(RangeState state, Memtable memtable, byte[] checkpoint, RunFiles.WriteClass writeClass) {
    this.writeClass = writeClass;
    this.state = state;
    this.memtable = memtable;
    this.checkpoint = checkpoint;
  }

  /** Returns the run. The future fails only after {@link #cancel}, once the memtable is unused. */
  CompletableFuture<Run> start() {
    startAttempt();
    return result;
  }

  private void startAttempt() {
    if (isCancelled) {
      return;
    }
    job =
        new RunWriteJob(
            state,
            this,
            writeClass,
            state.getRuns(),
            state.engine.metrics().flush,
            runs -> result.complete(getOnlyElement(runs)),
            this::handleFailure);
    job.start(completedFuture(checkpoint));
  }

  private void handleFailure(IOException failure) {
    job = null;
    if (isCancelled) {
      result.completeExceptionally(failure);
      return;
    }
    if (Integer.bitCount(++failureCount) == 1) {
      LOG.info("Flush {} of range {} failed: {}", failureCount, state.rangeId, failure.toString());
    }
    state
        .engine
        .loop()
        .schedule(chooseRetryDelayNanos(state.engine, failureCount - 1), this::startAttempt);
  }

  static long chooseRetryDelayNanos(EngineContext engine, int earlierFailureCount) {
    long retryNanos =
        new ExponentialBackoff(
                engine.config().flushRetryNanos(), engine.config().maintenanceIntervalNanos())
            .getDelayNanos(earlierFailureCount);
    return retryNanos / 2 + engine.loop().getRandom().nextLong(retryNanos);
  }

  RunFiles.WriteClass getWriteClass() {
    return writeClass;
  }

  void cancel() {
    isCancelled = true;
    if (job == null) {
      result.completeExceptionally(state.tasks.describeClosure());
    } else {
      job.cancel();
    }
  }

  @Override
  public List<EntrySource> openSources(Namespace namespace, byte[] startKey, Cutoffs cutoffs) {
    return List.of(
        new MemtableSource(
            memtable.viewFrozen(),
            startKey,
            namespace.getUpperBound(Bytes.EMPTY),
            Direction.ASCENDING,
            state.engine.config().getLargeEntryBytes(),
            /* columns= */ null));
  }

  @Override
  public boolean shouldCache(EntryKey key) {
    return true;
  }

  @Override
  public boolean isContinuation() {
    return false;
  }
}
