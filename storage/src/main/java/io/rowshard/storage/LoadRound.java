package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.ColumnLookup.Column;
import io.rowshard.storage.ColumnLookup.Need;
import io.rowshard.storage.entry.ColumnRanges;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.CellId;
import io.rowshard.storage.run.CellRequest;
import io.rowshard.storage.run.ColumnListing;
import io.rowshard.storage.run.CombinedFilter;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.StoredCell;
import io.rowshard.storage.run.ValueBudget;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The cells that one pass over a range's runs reads for many mutations, and the memory that they
 * may take. Mutations are added, the cells are read, and then they are looked up.
 */
final class LoadRound {
  /** Holds the cells and idempotency record of any mutation that is not rejected for its size. */
  static final long MAX_VALUE_BYTES = 2L * Limits.MAX_MUTATION_BYTES;

  /** The heap of a request with its key, map entry and result, apart from the bytes of names. */
  private static final int REQUEST_BYTES = 320;

  /** The heap that records which block of one run may answer a request. */
  private static final int REQUEST_BYTES_PER_RUN = 100;

  /**
   * The idempotency record of the same mutation and its hashed form are together at most this much
   * longer than its cells.
   */
  private static final int RECORD_OVERHEAD_BYTES = 64;

  /** What is set aside for a cell that an append extends, as far as the round's limit allows. */
  private static final int LONG_CELL_BYTES = 256 << 10;

  /** The same after the first cell of a round, in a range whose cells have been short so far. */
  private static final int SHORT_CELL_BYTES = 8 << 10;

  /** With its row and column ranges, this identifies a mutation across its attempts. */
  private record MutationId(long sequence, long deadlineMillis) {
    static MutationId of(MutationView mutation) {
      return new MutationId(mutation.getSequence(), mutation.getDeadlineMillis());
    }
  }

  private final RangeState state;
  private final CellResolver resolver;
  private final List<Run> runs;
  private final long limitBytes;
  private final long listingBytes;
  private final boolean expectsLongCells;
  private final Map<CellId, CellRequest> requests = new HashMap<>();
  private final Map<Namespace, List<CellRequest>> requestsByNamespace =
      new EnumMap<>(Namespace.class);
  private final ColumnLookup lookup = new ColumnLookup();
  private final ListMultimap<EntryKey, ColumnListing> listings = LinkedListMultimap.create();
  private List<MissingCell> lastMissingCells = List.of();

  /** The mutation that was given to {@link #allowLargestValues}. */
  private @Nullable MutationId exclusiveMutationId;

  private long requestBytes;
  private long recordBytes;
  private long appendedBytes;

  /**
   * Creates a round to which the caller adds mutations that together cost at most {@code
   * limitBytes}. The listing of each mutation's column ranges may take {@code listingBytes}.
   */
  LoadRound(
      RangeState state,
      CellResolver resolver,
      long limitBytes,
      long listingBytes,
      boolean expectsLongCells) {
    this.listingBytes = listingBytes;
    this.expectsLongCells = expectsLongCells;
    this.state = state;
    this.resolver = resolver;
    this.limitBytes = limitBytes;
    runs = state.getRuns();
  }

  boolean expectsLongCells() {
    return expectsLongCells;
  }

  /** Sets aside {@link #MAX_VALUE_BYTES} for {@code mutation}, the only one that is added. */
  void allowLargestValues(MutationView mutation) {
    exclusiveMutationId = MutationId.of(mutation);
    recordBytes = Limits.MAX_MUTATION_BYTES;
    appendedBytes = Limits.MAX_MUTATION_BYTES;
  }

  /** Returns the memory that adding a valid read-modify-write takes, without appended cells. */
  long computeCostBytes(MutationView mutation) {
    return computeFixedCostBytes(state, mutation) + (hasColumnRanges(mutation) ? listingBytes : 0);
  }

  /** As {@link #computeCostBytes}, without the listing, whose limit differs between rounds. */
  static long computeFixedCostBytes(RangeState state, MutationView mutation) {
    long bytesPerRequest = REQUEST_BYTES + (long) REQUEST_BYTES_PER_RUN * state.getRuns().size();
    long byteCount = mutation.getKeyLength();
    if (mutation.getType() == MutationType.COMPOUND) {
      CompoundColumns columns = new CompoundColumns(mutation.getCompound(), List.of());
      for (int index = 0; index < columns.getCount(); index++) {
        byteCount +=
            columns.isRead(index) ? bytesPerRequest + columns.getName(index).getLength() : 0;
      }
    } else {
      for (CellCursor cell = mutation.openCells(); cell.next(); ) {
        byteCount += bytesPerRequest + cell.getNameLength();
      }
    }
    if (mutation.getIdempotencyKeyLength() > 0) {
      byteCount += REQUEST_BYTES + mutation.getKeyLength() + mutation.getIdempotencyKeyLength();
      byteCount += selectRunsWithHashedKeys(state).isEmpty() ? 0 : REQUEST_BYTES;
    }
    return byteCount + computeRecordBytes(mutation);
  }

  private static List<Run> selectRunsWithHashedKeys(RangeState state) {
    return state.selectRunsWithHashedKeys(state.clock.readCutoffs());
  }

  static boolean hasColumnRanges(MutationView mutation) {
    return mutation.getType() == MutationType.COMPOUND
        && mutation.getCompound().steps().stream().anyMatch(step -> step.kind().hasColumnRange());
  }

  private static int computeRecordBytes(MutationView mutation) {
    if (mutation.getIdempotencyKeyLength() == 0) {
      return 0;
    }
    int maxCellBytes =
        mutation.getType() == MutationType.APPEND
            ? Limits.MAX_COLUMN_NAME_BYTES
            : Limits.MAX_MUTATION_BYTES;
    return RECORD_OVERHEAD_BYTES + Math.min(mutation.getCellsLength(), maxCellBytes);
  }

  /** Requests the cells of {@code mutation} that the memtables lack, and returns the requests. */
  List<CellRequest> addMutation(MutationView mutation, long costBytes) {
    recordBytes += computeRecordBytes(mutation);
    requestBytes += costBytes - computeRecordBytes(mutation);
    List<CellRequest> added = new ArrayList<>(2);
    lastMissingCells = listMissingCells(mutation);
    for (MissingCell missing : lastMissingCells) {
      CellId id = missing.id;
      CellRequest request = requests.computeIfAbsent(id, this::createRequest);
      if (id.key().getNamespace() == Namespace.IDEMPOTENCY_KEY) {
        request.requestLongValue();
      } else if (missing.needsLongValue) {
        request.requestLongValue();
        int cellBytes = expectsLongCells || appendedBytes == 0 ? LONG_CELL_BYTES : SHORT_CELL_BYTES;
        appendedBytes = Math.min(appendedBytes + cellBytes, Limits.MAX_MUTATION_BYTES);
      }
      added.add(request);
    }
    if (hasColumnRanges(mutation)) {
      EntryKey key = EntryKey.forMutation(Namespace.ROW, mutation);
      ColumnListing listing =
          new ColumnListing(
              key,
              ColumnRanges.of(mutation.getCompound()),
              listingBytes,
              () -> resolver.createDeletionTest(key, state.clock.readCutoffs()));
      listings.put(key, listing);
      added.add(listing.getRequest());
    }
    return added;
  }

  private CellRequest createRequest(CellId id) {
    CellRequest request = new CellRequest(id);
    requestsByNamespace
        .computeIfAbsent(id.key().getNamespace(), unused -> new ArrayList<>())
        .add(request);
    return request;
  }

  /** As {@link #addMutation}, but returns null instead of adding a request. */
  @Nullable List<CellRequest> findRequests(MutationView mutation) {
    if (hasColumnRanges(mutation)) {
      return null;
    }
    List<CellRequest> found = new ArrayList<>(2);
    for (MissingCell missing : listMissingCells(mutation)) {
      CellRequest request = requests.get(missing.id);
      if (request == null) {
        return null;
      }
      found.add(request);
    }
    return found;
  }

  private record MissingCell(CellId id, boolean needsLongValue, long minTimestampMillis) {
    MissingCell(CellId id, boolean needsLongValue) {
      this(id, needsLongValue, Long.MIN_VALUE);
    }
  }

  private List<MissingCell> listMissingCells(MutationView mutation) {
    List<MissingCell> missingCells = new ArrayList<>(2);
    EntryKey rowKey = EntryKey.forMutation(Namespace.ROW, mutation);
    // Every cell counts as expired, so none is copied.
    if (mutation.getType() == MutationType.COMPOUND) {
      lookup.start(new CompoundColumns(mutation.getCompound(), List.of()), Long.MAX_VALUE);
    } else {
      lookup.start(mutation, Long.MAX_VALUE);
    }
    resolver.resolveInMemtables(rowKey, lookup);
    for (int index = lookup.findUnresolved(0);
        index < lookup.getColumnCount();
        index = lookup.findUnresolved(index + 1)) {
      Column column = lookup.getColumn(index);
      CellId id = new CellId(rowKey, Slice.of(column.name.toByteArray()));
      missingCells.add(
          new MissingCell(id, column.need != Need.COUNTER, column.getMinOlderMillis()));
    }
    lookup.clear();
    if (mutation.getIdempotencyKeyLength() > 0) {
      EntryKey key = EntryKey.forMutation(Namespace.IDEMPOTENCY_KEY, mutation);
      missingCells.add(new MissingCell(CellId.forWholeVersion(key), true));
      if (!selectRunsWithHashedKeys(state).isEmpty()) {
        EntryKey hashedKey = EntryKey.computeHashedKey(key.getBytes());
        missingCells.add(new MissingCell(CellId.forWholeVersion(hashedKey), true));
      }
    }
    return missingCells;
  }

  /** Returns the most memory that the round will hold, apart from the buffers of its reads. */
  long getMemoryBytes() {
    return Math.min(limitBytes, requestBytes + recordBytes + appendedBytes);
  }

  /**
   * Gives every request its outcome, and returns whether the limits on memory or work ended the
   * read-ahead. The future never fails.
   */
  CompletableFuture<Boolean> readCells(
      BatchLookup.Context context, Function<Namespace, @Nullable CombinedFilter> filters) {
    ValueBudget budget =
        new ValueBudget(getMemoryBytes() - requestBytes - recordBytes, recordBytes);
    Cutoffs cutoffs = state.clock.readCutoffs();
    List<CompletableFuture<Void>> lookups = new ArrayList<>();
    requestsByNamespace.forEach(
        (namespace, selected) -> {
          List<Run> liveRuns = RangeState.selectLiveRuns(runs, namespace, cutoffs);
          CombinedFilter filter = filters.apply(namespace);
          lookups.add(BatchLookup.findCells(context, liveRuns, selected, budget, filter));
        });
    for (ColumnListing listing : listings.values()) {
      List<Run> liveRuns = RangeState.selectLiveRuns(runs, Namespace.ROW, cutoffs);
      lookups.add(listing.readCells(context, liveRuns, cutoffs.rowMillis()));
    }
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> budget.isExhausted());
  }

  /**
   * Follows {@link #readCells} in a round for one mutation. If cells that have expired or lost to
   * others took the memory of a needed value, this reads only the current values again.
   */
  CompletableFuture<Void> rereadCurrentValues(BatchLookup.Context context) {
    List<CellRequest> rowRequests = requestsByNamespace.getOrDefault(Namespace.ROW, List.of());
    if (rowRequests.stream().noneMatch(CellRequest::isTruncated)) {
      return CompletableFuture.completedFuture(null);
    }
    Cutoffs cutoffs = state.clock.readCutoffs();
    List<CellRequest> repeatedRequests = new ArrayList<>();
    for (MissingCell missing : lastMissingCells) {
      CellRequest request = requireNonNull(requests.get(missing.id));
      StoredCell cell = request.getCell();
      if (cell != null && missing.id.key().getNamespace() == Namespace.ROW) {
        boolean isCurrent =
            cell.isLive(cutoffs.rowMillis())
                && cell.timestampMillis() >= missing.minTimestampMillis;
        request.restartLookup(isCurrent ? cell.timestampMillis() : Long.MAX_VALUE);
        repeatedRequests.add(request);
      }
    }
    return BatchLookup.findCells(
        context,
        RangeState.selectLiveRuns(runs, Namespace.ROW, cutoffs),
        repeatedRequests,
        new ValueBudget(Limits.MAX_MUTATION_BYTES, 0),
        /* filter= */ null);
  }

  /**
   * Returns the newest cell in {@code run} and all older runs, or null if it is not known. Unless
   * the column {@code hasNewerCell}, an absent cell is known only with its delete marker.
   */
  @Nullable StoredCell findCell(Run run, CellId id, boolean hasNewerCell) {
    if (!endsWith(run)) {
      return null;
    }
    // Unlike other merges, a purge adds entries, which this round has not seen.
    if (EntryKey.isHashed(id.key().getBytes())
        && !runs.containsAll(selectRunsWithHashedKeys(state))) {
      return null;
    }
    CellRequest request = requests.get(id);
    StoredCell cell = request == null ? null : request.getCell();
    if (cell == null && !listings.isEmpty()) {
      for (ColumnListing listing : listings.get(id.key())) {
        StoredCell listed = listing.findCell(id.column());
        if (listed != null && (hasNewerCell || !listed.isAbsent())) {
          return listed;
        }
      }
    }
    return cell;
  }

  /** Returns a complete listing that encloses {@code ranges} in {@code run} and all older runs. */
  @Nullable ColumnListing findListing(Run run, EntryKey key, ColumnRanges ranges) {
    for (ColumnListing listing : endsWith(run) ? listings.get(key) : List.<ColumnListing>of()) {
      if (listing.isComplete() && listing.getRanges().encloses(ranges)) {
        return listing;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code ranges} exceeded the limits while {@code mutation} waited for this
   * round. That proves nothing about a later mutation, because columns may have been deleted.
   */
  boolean isOversized(Run run, EntryKey key, ColumnRanges ranges, MutationView mutation) {
    return endsWith(run)
        && MutationId.of(mutation).equals(exclusiveMutationId)
        && listings.get(key).stream()
            .anyMatch(
                listing ->
                    listing.getRequest().isTruncated() && listing.getRanges().equals(ranges));
  }

  /** Returns the {@link ColumnListing#getHeapBytes} of the largest listing, if there is one. */
  OptionalLong findMaxListingBytes() {
    return listings.values().stream().mapToLong(ColumnListing::getHeapBytes).max();
  }

  private boolean endsWith(Run run) {
    return !runs.isEmpty() && runs.get(runs.size() - 1).equals(run);
  }
}
