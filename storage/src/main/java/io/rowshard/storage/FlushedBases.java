package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.CellId;
import io.rowshard.storage.run.CellRequest;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.StoredCell;
import io.rowshard.storage.run.ValueBudget;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The cells that appends in one part of a replay extend, and that earlier parts have flushed. It
 * holds those of one record, and a bounded read-ahead. One thread uses it at a time.
 */
final class FlushedBases {
  /** The limit on the later records, and on their cells, that one load includes. */
  static final int MAX_READ_AHEAD_COUNT = 256;

  private final RangeState state;
  private final BatchLookup.Context lookupContext;
  private final Map<CellId, CellRequest> requiredRequests = new LinkedHashMap<>();
  private final Map<CellId, CellRequest> readAheadRequests = new LinkedHashMap<>();

  /** Not iterated. */
  private final Map<CellId, StoredCell> cells = new HashMap<>();

  FlushedBases(RangeState state, BatchLookup.Context lookupContext) {
    this.state = state;
    this.lookupContext = lookupContext;
  }

  /** Adds a cell to the next load, unless it is loaded. */
  void requireCell(CellId id) {
    if (!cells.containsKey(id)) {
      requiredRequests.computeIfAbsent(id, FlushedBases::createRequest).markRequired();
    }
  }

  /** Adds a cell that the next load may omit. */
  void prefetchCell(CellId id) {
    if (readAheadRequests.size() < MAX_READ_AHEAD_COUNT && !requiredRequests.containsKey(id)) {
      readAheadRequests.put(id, createRequest(id));
    }
  }

  private static CellRequest createRequest(CellId id) {
    CellRequest request = new CellRequest(id);
    request.requestLongValue();
    return request;
  }

  boolean needsLoad() {
    return !requiredRequests.isEmpty();
  }

  void discardCells() {
    cells.clear();
  }

  /** Returns a loaded cell. */
  StoredCell getCell(CellId id) {
    return requireNonNull(cells.get(id));
  }

  /** Reads the requested cells. Called on the event loop. */
  CompletableFuture<Void> loadCells() {
    // The limit of a mutation bounds the cells that one append extends.
    return findCells(requiredRequests, Long.MAX_VALUE)
        .thenCompose(unused -> findCells(readAheadRequests, state.engine.config().ioBytes()))
        .thenCompose(unused -> takeResults());
  }

  private CompletableFuture<Void> findCells(Map<CellId, CellRequest> requests, long maxValueBytes) {
    List<Run> runs =
        RangeState.selectLiveRuns(state.getRuns(), Namespace.ROW, state.clock.readCutoffs());
    return BatchLookup.findCells(
        lookupContext,
        runs,
        List.copyOf(requests.values()),
        new ValueBudget(maxValueBytes, 0),
        null);
  }

  private CompletableFuture<Void> takeResults() {
    for (Map.Entry<CellId, CellRequest> entry :
        Iterables.concat(requiredRequests.entrySet(), readAheadRequests.entrySet())) {
      CellRequest request = entry.getValue();
      if (request.getFailure() != null) {
        return CompletableFuture.failedFuture(request.getFailure());
      }
      if (requiredRequests.containsKey(entry.getKey()) || !request.isTruncated()) {
        cells.put(entry.getKey(), requireNonNull(request.getCell()));
      }
    }
    requiredRequests.clear();
    readAheadRequests.clear();
    return CompletableFuture.completedFuture(null);
  }
}
