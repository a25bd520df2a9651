package io.rowshard.storage;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.CellId;
import io.rowshard.storage.run.CellRequest;
import io.rowshard.storage.run.CombinedFilter;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.StoredCell;
import io.rowshard.storage.run.ValueBudget;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** An idempotency record of the same mutation is at most this much longer than its cells. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** What is set aside for a cell that an append extends, as far as the round's limit allows. */
  private static final int APPENDED_CELL_BYTES = 256 << 10;

  private final RangeState state;
  private final CellResolver resolver;
  private final List<Run> runs;
  private final long limitBytes;
  private final Map<CellId, CellRequest> requests = new HashMap<>();
  private final Map<Namespace, List<CellRequest>> requestsByNamespace =
      new EnumMap<>(Namespace.class);
  private final ColumnLookup lookup = new ColumnLookup();
  private long requestBytes;
  private long recordBytes;
  private long appendedBytes;

  /** Creates a round to which the caller adds mutations that together cost at most the limit. */
  LoadRound(RangeState state, CellResolver resolver, long limitBytes) {
    this.state = state;
    this.resolver = resolver;
    this.limitBytes = limitBytes;
    runs = state.getRuns();
  }

  /** Sets aside {@link #MAX_VALUE_BYTES}, whatever the mutations that are added. */
  void allowLargestValues() {
    recordBytes = Limits.MAX_MUTATION_BYTES;
    appendedBytes = Limits.MAX_MUTATION_BYTES;
  }

  /** Returns the memory that adding a valid increment or append takes, without appended cells. */
  static long computeCostBytes(RangeState state, MutationView mutation) {
    long bytesPerRequest = REQUEST_BYTES + (long) REQUEST_BYTES_PER_RUN * state.getRuns().size();
    long byteCount = mutation.getKeyLength();
    for (CellCursor cell = mutation.openCells(); cell.next(); ) {
      byteCount += bytesPerRequest + cell.getNameLength();
    }
    if (mutation.getIdempotencyKeyLength() > 0) {
      byteCount += REQUEST_BYTES + mutation.getKeyLength() + mutation.getIdempotencyKeyLength();
    }
    return byteCount + computeRecordBytes(mutation);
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
    for (CellId id : listMissingCells(mutation)) {
      CellRequest request = requests.computeIfAbsent(id, this::createRequest);
      if (id.key().getNamespace() == Namespace.IDEMPOTENCY_KEY) {
        request.requestLongValue();
      } else if (mutation.getType() == MutationType.APPEND) {
        request.requestLongValue();
        appendedBytes = Math.min(appendedBytes + APPENDED_CELL_BYTES, Limits.MAX_MUTATION_BYTES);
      }
      added.add(request);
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
    List<CellRequest> found = new ArrayList<>(2);
    for (CellId id : listMissingCells(mutation)) {
      CellRequest request = requests.get(id);
      if (request == null) {
        return null;
      }
      found.add(request);
    }
    return found;
  }

  private List<CellId> listMissingCells(MutationView mutation) {
    List<CellId> ids = new ArrayList<>(2);
    EntryKey rowKey = EntryKey.forMutation(Namespace.ROW, mutation);
    lookup.start(mutation, Long.MAX_VALUE); // Every cell counts as expired, so none is copied.
    resolver.resolveInMemtables(rowKey, lookup);
    for (int index = lookup.findUnresolved(0);
        index < lookup.getColumnCount();
        index = lookup.findUnresolved(index + 1)) {
      ids.add(new CellId(rowKey, Slice.of(lookup.getColumn(index).name.toByteArray())));
    }
    lookup.clear();
    if (mutation.getIdempotencyKeyLength() > 0) {
      ids.add(CellId.forWholeVersion(EntryKey.forMutation(Namespace.IDEMPOTENCY_KEY, mutation)));
    }
    return ids;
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
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> budget.isExhausted());
  }

  /** Returns the newest cell in {@code run} and all older runs, or null if it is not known. */
  @Nullable StoredCell findCell(Run run, CellId id) {
    boolean isCovered = !runs.isEmpty() && runs.get(runs.size() - 1).equals(run);
    CellRequest request = isCovered ? requests.get(id) : null;
    return request == null ? null : request.getCell();
  }
}
