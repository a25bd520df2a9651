package io.rowshard.storage;

import com.google.common.collect.Range;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.entry.ColumnMerger;
import io.rowshard.storage.entry.ColumnMerger.ColumnState;
import io.rowshard.storage.entry.ColumnRanges;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.SeekableVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.CellId;
import io.rowshard.storage.run.ColumnListing;
import io.rowshard.storage.run.CoveredColumns;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.StoredCell;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a mutation depends on without any I/O: in one range's memtables, in the results of its
 * open loads, and in the cache.
 */
final class CellResolver {
  private final RangeState state;
  private final List<LoadRound> pinnedRounds = new ArrayList<>();

  CellResolver(RangeState state) {
    this.state = state;
  }

  void pinRound(LoadRound round) {
    pinnedRounds.add(round);
  }

  void unpinRound(LoadRound round) {
    pinnedRounds.remove(round);
  }

  /** Offers {@code lookup} the row's versions in memtables, and returns whether they suffice. */
  boolean resolveInMemtables(EntryKey key, ColumnLookup lookup) {
    Memtable.Workspace workspace = state.engine.workspace();
    boolean isResolved = state.active.visitVersions(key, workspace, lookup::offerActive);
    for (int index = 0; !isResolved && index < state.frozen.size(); index++) {
      isResolved = state.frozen.get(index).visitVersions(key, workspace, lookup::offerFrozen);
    }
    return isResolved;
  }

  /** Offers {@code lookup} all cells that it needs. Returns false if one needs a load. */
  boolean resolveColumns(EntryKey key, Cutoffs cutoffs, ColumnLookup lookup) {
    if (resolveInMemtables(key, lookup)) {
      return true;
    }
    List<Run> runs = state.getRuns();
    int expiredCount = RangeState.countExpiredRuns(runs, cutoffs);
    for (int index = runs.size() - 1; index >= expiredCount; index--) {
      Run run = runs.get(index);
      offerLoadedCells(run, key, lookup);
      if (lookup.isComplete()) {
        break;
      }
      if (run.getSummary().hasRows() && !offerCachedCells(run, key, lookup)) {
        return false;
      }
    }
    return true;
  }

  /** The result of {@link #listColumns}. */
  enum Listing {
    COMPLETE,
    NEEDS_LOAD,
    TOO_LARGE
  }

  /**
   * Adds to {@code columns} those that have a live cell within {@code ranges}, which are the column
   * ranges of {@code mutation}. The result does not depend on which cells have been flushed.
   */
  Listing listColumns(
      MutationView mutation, ColumnRanges ranges, Cutoffs cutoffs, List<Slice> columns) {
    EntryKey key = EntryKey.forMutation(EntryKey.Namespace.ROW, mutation);
    CoveredColumns covered = new CoveredColumns();
    ColumnMerger memtableColumns = mergeMemtableColumns(key, cutoffs);
    for (Range<ColumnRanges.Name> range : ranges.names().asRanges()) {
      Slice start = range.lowerEndpoint().bytes();
      for (Slice column = memtableColumns.findCeilingColumn(start);
          column != null && range.contains(new ColumnRanges.Name(column));
          column = memtableColumns.findCeilingColumn(start)) {
        if (memtableColumns.takeColumn(column) == ColumnState.LIVE) {
          if (!covered.tryAddColumn(column)) {
            return Listing.TOO_LARGE;
          }
          columns.add(column);
        }
      }
    }
    if (memtableColumns.hidesOlderVersions()) {
      return Listing.COMPLETE;
    }
    Set<Run> liveRuns =
        Set.copyOf(RangeState.selectLiveRuns(state.getRuns(), key.getNamespace(), cutoffs));
    for (Run run : state.getRuns().reverse()) {
      for (LoadRound round : pinnedRounds) {
        ColumnListing listing = round.findListing(run, key, ranges);
        if (listing != null) {
          return addRunColumns(key, listing.selectCells(ranges), cutoffs, covered, columns);
        }
        if (round.isOversized(run, key, ranges, mutation)) {
          return Listing.TOO_LARGE;
        }
      }
      if (liveRuns.contains(run) && run.peekPresence(key) != Run.Presence.ABSENT) {
        return Listing.NEEDS_LOAD;
      }
    }
    return Listing.COMPLETE;
  }

  private Listing addRunColumns(
      EntryKey key,
      Iterable<Map.Entry<Slice, StoredCell>> cells,
      Cutoffs cutoffs,
      CoveredColumns covered,
      List<Slice> columns) {
    ColumnMerger memtableColumns = mergeMemtableColumns(key, cutoffs);
    for (Map.Entry<Slice, StoredCell> cell : cells) {
      if (cell.getValue().isLive(cutoffs.rowMillis())
          && memtableColumns.takeColumn(cell.getKey()) == ColumnState.UNDETERMINED) {
        if (!covered.tryAddColumn(cell.getKey())) {
          return Listing.TOO_LARGE;
        }
        columns.add(cell.getKey());
      }
    }
    return Listing.COMPLETE;
  }

  /**
   * Returns a test of whether the memtables have deleted a column of the row. It takes ascending
   * columns, and is valid until the memtables change.
   */
  Predicate<Slice> createDeletionTest(EntryKey key, Cutoffs cutoffs) {
    ColumnMerger memtableColumns = mergeMemtableColumns(key, cutoffs);
    return column -> memtableColumns.takeColumn(column) == ColumnState.DELETED;
  }

  private ColumnMerger mergeMemtableColumns(EntryKey key, Cutoffs cutoffs) {
    List<SeekableVersion> versions = new ArrayList<>();
    for (Memtable memtable : state.getMemtables()) {
      versions.addAll(memtable.listIndexedVersions(key, state.engine.workspace()));
    }
    return new ColumnMerger(versions, cutoffs.rowMillis());
  }

  private void offerLoadedCells(Run run, EntryKey key, ColumnLookup lookup) {
    if (pinnedRounds.isEmpty()) {
      return;
    }
    for (int index = lookup.findUnresolved(0);
        index < lookup.getColumnCount();
        index = lookup.findUnresolved(index + 1)) {
      ColumnLookup.Column column = lookup.getColumn(index);
      StoredCell cell = findLoadedCell(run, new CellId(key, column.name), column.hasCell());
      if (cell != null) {
        lookup.offerLoaded(index, cell);
      }
    }
  }

  private static boolean offerCachedCells(Run run, EntryKey key, ColumnLookup lookup) {
    for (int index = lookup.findUnresolved(0); index < lookup.getColumnCount(); ) {
      Run.VersionPart part = run.peek(key, lookup.getColumn(index).name);
      if (part == null) {
        return false;
      }
      index = lookup.offerStored(part.version(), index, part.lastColumn());
    }
    return true;
  }

  /** Returns the newest version of an idempotency key, or null if that needs a load. */
  @Nullable StoredCell findIdempotencyRecord(EntryKey key, Cutoffs cutoffs) {
    for (Memtable memtable : state.getMemtables()) {
      byte[] version = memtable.read(key, state.engine.workspace());
      if (version != null) {
        return StoredCell.ofVersion(Slice.of(version), version);
      }
    }
    CellId id = CellId.forWholeVersion(key);
    for (Run run : state.getRuns().reverse()) {
      StoredCell loaded = findLoadedCell(run, id, /* hasNewerCell= */ false);
      if (loaded != null && loaded.hasValue()) {
        return loaded;
      }
      if (run.getSummary().hasLiveEntries(key.getNamespace(), cutoffs)) {
        Run.VersionPart part = run.peek(key, id.column());
        if (part == null) {
          return null;
        }
        Slice version = part.version().getBytes();
        if (!version.isEmpty()) {
          return StoredCell.ofVersion(version, version.toByteArray());
        }
      }
    }
    return StoredCell.ABSENT;
  }

  /** Returns what a load found in {@code run} and all older runs, with its value if any has it. */
  private @Nullable StoredCell findLoadedCell(Run run, CellId id, boolean hasNewerCell) {
    StoredCell best = null;
    for (int index = pinnedRounds.size() - 1; index >= 0; index--) {
      StoredCell cell = pinnedRounds.get(index).findCell(run, id, hasNewerCell);
      if (cell != null && cell.hasValue()) {
        return cell;
      }
      best = cell == null ? best : cell;
    }
    return best;
  }
}
