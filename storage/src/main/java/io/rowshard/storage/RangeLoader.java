package io.rowshard.storage;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.CellRequest;
import io.rowshard.storage.run.ColumnListing;
import io.rowshard.storage.run.CombinedFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves one range's loads in rounds, one round at a time. A round reads for the current mutation
 * of each waiting batch, and divides the rest of its memory among them for read-ahead. A load that
 * waits holds nothing but a cursor. Confined to the event loop.
 */
final class RangeLoader {
  /** About 8,000 cells. More would share more blocks, but delay the first mutation further. */
  private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

  private static final long MIN_READ_AHEAD_BYTES = 256;

  /** For about 400 columns of a range delete. */
  private static final long MIN_LISTING_BYTES = 64 << 10;

  private final RangeState state;
  private final CellResolver resolver;
  private final LoadScheduler scheduler;
  private final BatchLookup.Context lookupContext;
  private final Function<Namespace, @Nullable CombinedFilter> filters;
  private final Set<BatchLoad> waitingLoads = new LinkedHashSet<>();
  private @Nullable Subscription running;

  /** Falls when a round had to discard what it read ahead, and rises when it did not. */
  private long readAheadBytes = MAX_READ_AHEAD_BYTES;

  /**
   * The memory for each listing of a round: twice the size of the largest recent one. A round thus
   * reads ahead for fewer deletes of wide rows, instead of discarding their listings.
   */
  private long listingBytes = MIN_LISTING_BYTES;

  /** Whether a round has lacked memory for its cells. */
  private boolean hasLongCells;

  RangeLoader(
      RangeState state,
      CellResolver resolver,
      LoadScheduler scheduler,
      Function<Namespace, @Nullable CombinedFilter> filters) {
    this.state = state;
    this.resolver = resolver;
    this.scheduler = scheduler;
    this.filters = filters;
    lookupContext = scheduler.createLookupContext();
  }

  RangeStore.Load startLoad(WriteBatch batch) {
    BatchLoad load = new BatchLoad(new WriteBatch(batch));
    // A retry of an abandoned batch joins the round that it started, so that slow reads still
    // count.
    List<CellRequest> requests =
        running == null ? null : running.round.findRequests(load.peekMutation());
    if (running != null && requests != null) {
      running.addLoad(load, requests);
    } else {
      waitingLoads.add(load);
      updateQueue();
    }
    return load;
  }

  private void updateQueue() {
    if (waitingLoads.isEmpty()) {
      scheduler.remove(this);
    } else if (running == null) {
      scheduler.enqueue(this);
    }
  }

  /** Returns the least memory for a shared round. A load must be waiting. */
  long getRequiredBytes() {
    BatchLoad first = waitingLoads.iterator().next();
    return first.needsExclusiveRound ? Long.MAX_VALUE : first.getCostBytes();
  }

  /** Returns the memory for an exclusive round. A load must be waiting. */
  long getExclusiveBytes() {
    return waitingLoads.iterator().next().getCostBytes() + LoadRound.MAX_VALUE_BYTES;
  }

  /**
   * Starts a round for the first waiting load. Unless that load needs all its memory for values, it
   * also serves later loads and reads ahead, as far as {@code memory} allows.
   */
  void startRound(LoadScheduler.Reservation memory) {
    state.engine.metrics().loads.increment();
    BatchLoad first = waitingLoads.iterator().next();
    LoadRound round =
        new LoadRound(state, resolver, memory.getBytes(), first.getListingBytes(), hasLongCells);
    boolean hasLargestValues = first.needsExclusiveRound;
    Subscription started = new Subscription(round, memory, hasLargestValues);
    running = started;
    // The last quarter is left for the cells that appends extend.
    long remainingBytes = Math.min(MAX_READ_AHEAD_BYTES, memory.getBytes() / 4 * 3);
    if (hasLargestValues) {
      round.allowLargestValues(first.peekMutation());
      remainingBytes = 0;
    }
    do {
      BatchLoad load = waitingLoads.iterator().next();
      waitingLoads.remove(load);
      remainingBytes -= load.getCostBytes();
      started.addLoad(load, round.addMutation(load.peekMutation(), load.getCostBytes()));
    } while (!waitingLoads.isEmpty() && getRequiredBytes() <= remainingBytes);

    long limitBytes = Math.min(remainingBytes, readAheadBytes);
    state
        .engine
        .loop()
        .observe(
            state.tasks.runTask(() -> readCells(started, limitBytes)),
            isTruncated -> finishRound(started, isTruncated));
  }

  private CompletableFuture<Boolean> readCells(Subscription started, long readAheadLimitBytes) {
    LoadRound round = started.round;
    List<WriteBatch> batches = started.loads.stream().map(load -> load.batch).toList();
    return ReadAhead.addLaterMutations(state, round, batches, readAheadLimitBytes)
        .thenCompose(
            unused -> {
              started.memory.shrinkTo(round.getMemoryBytes());
              return round.readCells(lookupContext, filters);
            })
        .thenCompose(
            isTruncated ->
                started.hasLargestValues
                    ? round.rereadCurrentValues(lookupContext).thenApply(unused -> isTruncated)
                    : CompletableFuture.completedFuture(isTruncated));
  }

  private void finishRound(Subscription finished, boolean isTruncated) {
    running = null;
    hasLongCells |= isTruncated;
    if (!finished.hasLargestValues) {
      readAheadBytes =
          isTruncated
              ? Math.max(MIN_READ_AHEAD_BYTES, readAheadBytes / 4)
              : Math.min(MAX_READ_AHEAD_BYTES, readAheadBytes * 3 / 2);
    }
    finished.round.findMaxListingBytes().ifPresent(this::updateListingBytes);
    finished.finishLoads();
    updateQueue();
  }

  private void updateListingBytes(long neededBytes) {
    listingBytes =
        Longs.constrainToRange(
            Math.max(2 * neededBytes, listingBytes * 3 / 4),
            MIN_LISTING_BYTES,
            MAX_READ_AHEAD_BYTES);
  }

  /** Follows the store's closure. The loads of a running round fail when its reads have ended. */
  void failWaitingLoads() {
    List<BatchLoad> loads = new ArrayList<>(waitingLoads);
    waitingLoads.clear();
    updateQueue();
    if (!loads.isEmpty()) {
      state
          .engine
          .loop()
          .execute(() -> loads.forEach(load -> load.fail(state.tasks.describeClosure())));
    }
  }

  /** A round and the open loads that use it. */
  private final class Subscription {
    final LoadRound round;
    final LoadScheduler.Reservation memory;
    final boolean hasLargestValues;
    final Set<BatchLoad> loads = new LinkedHashSet<>();

    /** True from the end of the round's reads until its release. */
    private boolean isPinned;

    Subscription(LoadRound round, LoadScheduler.Reservation memory, boolean hasLargestValues) {
      this.round = round;
      this.hasLargestValues = hasLargestValues;
      this.memory = memory;
    }

    void addLoad(BatchLoad load, List<CellRequest> requests) {
      requests.forEach(CellRequest::markRequired);
      loads.add(load);
      load.subscription = this;
      load.requests = requests;
    }

    void removeLoad(BatchLoad load) {
      loads.remove(load);
      load.subscription = null;
      load.requests = List.of();
      releaseIfUnused();
    }

    void finishLoads() {
      isPinned = true;
      resolver.pinRound(round);
      for (BatchLoad load : new ArrayList<>(loads)) {
        if (loads.contains(load)) { // The completion of one load may close another.
          finishLoad(load);
        }
      }
      releaseIfUnused();
    }

    private void finishLoad(BatchLoad load) {
      IOException failure =
          state.tasks.isClosed() ? state.tasks.describeClosure() : load.findFailure();
      if (failure != null) {
        load.fail(failure);
      } else if (!hasLargestValues && load.requests.stream().anyMatch(CellRequest::isTruncated)) {
        removeLoad(load);
        load.needsExclusiveRound = round.expectsLongCells();
        hasLongCells = true;
        waitingLoads.add(load);
      } else {
        load.completion.complete(null);
      }
    }

    private void releaseIfUnused() {
      if (loads.isEmpty() && isPinned) {
        isPinned = false;
        resolver.unpinRound(round);
        memory.release();
      }
    }
  }

  private final class BatchLoad implements RangeStore.Load {
    final WriteBatch batch;
    final long fixedCostBytes;
    final boolean hasColumnRanges;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    boolean needsExclusiveRound;
    @Nullable Subscription subscription;

    /** What the current mutation needs from the subscription's round. */
    List<CellRequest> requests = List.of();

    private boolean isOpen = true;

    BatchLoad(WriteBatch batch) {
      this.batch = batch;
      MutationView mutation = peekMutation();
      fixedCostBytes = LoadRound.computeFixedCostBytes(state, mutation);
      hasColumnRanges = LoadRound.hasColumnRanges(mutation);
    }

    long getListingBytes() {
      return needsExclusiveRound ? ColumnListing.MAX_BYTES : listingBytes;
    }

    long getCostBytes() {
      return fixedCostBytes + (hasColumnRanges ? getListingBytes() : 0);
    }

    MutationView peekMutation() {
      return batch.peek(new MutationView());
    }

    @Nullable IOException findFailure() {
      for (CellRequest request : requests) {
        if (request.getFailure() != null) {
          return request.getFailure();
        }
      }
      return null;
    }

    void fail(IOException failure) {
      if (isOpen) {
        close();
        completion.completeExceptionally(failure);
      }
    }

    @Override
    public CompletableFuture<Void> getCompletion() {
      return completion;
    }

    @Override
    public void close() {
      isOpen = false;
      if (subscription != null) {
        subscription.removeLoad(this);
      } else if (waitingLoads.remove(this)) {
        updateQueue();
      }
    }
  }
}
