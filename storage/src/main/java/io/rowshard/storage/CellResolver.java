package io.rowshard.storage;

import io.rowshard.storage.entry.ColumnRanges;
import io.rowshard.storage.entry.ColumnSet;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.CellId;
import io.rowshard.storage.run.ColumnListing;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.StoredCell;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
   * Adds to {@code columns} at least those within {@code ranges} that have a live cell, unless one
   * memtable has more than {@code maxCount}.
   */
  Listing listColumns(
      EntryKey key, ColumnRanges ranges, Cutoffs cutoffs, int maxCount, List<Slice> columns) {
    ColumnSet selection = ranges.toColumnSet();
    for (Memtable memtable : state.getMemtables()) {
      byte[] version = memtable.readColumns(key, selection, state.engine.workspace());
      if (version == null) {
        continue;
      }
      int maxSize = columns.size() + maxCount;
      for (VersionCursor cell = new VersionCursor().wrap(Slice.of(version)); cell.next(); ) {
        if (!cell.hasFlag(Version.CELL_TOMBSTONE)) {
          columns.add(new Slice().wrap(cell.getName()));
        }
        if (columns.size() > maxSize) {
          return Listing.TOO_LARGE;
        }
      }
      if (Version.hasFlag(Slice.of(version), Version.HIDES_OLDER)) {
        return Listing.COMPLETE;
      }
    }
    Set<Run> liveRuns =
        Set.copyOf(RangeState.selectLiveRuns(state.getRuns(), key.getNamespace(), cutoffs));
    for (Run run : state.getRuns().reverse()) {
      for (LoadRound round : pinnedRounds) {
        ColumnListing listing = round.findListing(run, key, ranges);
        if (listing != null) {
          columns.addAll(listing.getColumns());
          return listing.isComplete() ? Listing.COMPLETE : Listing.TOO_LARGE;
        }
      }
      if (liveRuns.contains(run) && run.peekPresence(key) != Run.Presence.ABSENT) {
        return Listing.NEEDS_LOAD;
      }
    }
    return Listing.COMPLETE;
  }

  private void offerLoadedCells(Run run, EntryKey key, ColumnLookup lookup) {
    if (pinnedRounds.isEmpty()) {
      return;
    }
    for (int index = lookup.findUnresolved(0);
        index < lookup.getColumnCount();
        index = lookup.findUnresolved(index + 1)) {
      StoredCell cell = findLoadedCell(run, new CellId(key, lookup.getColumn(index).name));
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
      StoredCell loaded = findLoadedCell(run, id);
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
  private @Nullable StoredCell findLoadedCell(Run run, CellId id) {
    StoredCell best = null;
    for (int index = pinnedRounds.size() - 1; index >= 0; index--) {
      StoredCell cell = pinnedRounds.get(index).findCell(run, id);
      if (cell != null && cell.hasValue()) {
        return cell;
      }
      best = cell == null ? best : cell;
    }
    return best;
  }
}
