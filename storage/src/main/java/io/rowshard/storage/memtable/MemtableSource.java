package io.rowshard.storage.memtable;

import static java.util.Objects.requireNonNull;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.ColumnSet;
import io.rowshard.storage.entry.Direction;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The entries of a memtable's snapshot in {@code [startKey, endKey)}, one version for each key. */
public final class MemtableSource implements EntrySource {
  private final MemtableSnapshot snapshot;
  private final KeyTable.Snapshot keys;
  private final Slice startKey;
  private final Slice endKey;
  private final Direction direction;
  private final int largeEntryBytes;
  private final @Nullable ColumnSet columns;
  private final Memtable.Workspace workspace = new Memtable.Workspace();
  private final ByteBuilder entryBytes = new ByteBuilder();
  private final EntryCursor entry = new EntryCursor();
  private final Slice key = new Slice();
  private int @Nullable [] sortedIds;

  // The part of sortedIds that has not been visited.
  private int startIndex;
  private int endIndex;

  private @Nullable VersionChain chain;

  /**
   * Creates a source whose first {@link #next} sorts the memtable's new keys.
   *
   * @param largeEntryBytes the size from which a value is left to {@link #openFragments}
   * @param columns those that a scan selects, or null for the canonical encoding of a flush
   */
  public MemtableSource(
      MemtableSnapshot snapshot,
      byte[] startKey,
      byte[] endKey,
      Direction direction,
      int largeEntryBytes,
      @Nullable ColumnSet columns) {
    this.columns = columns;
    this.direction = direction;
    this.snapshot = snapshot;
    keys = snapshot.getKeys();
    this.startKey = Slice.of(startKey);
    this.endKey = Slice.of(endKey);
    this.largeEntryBytes = largeEntryBytes;
  }

  @Override
  public Status next() {
    if (sortedIds == null) {
      sortedIds = keys.sortIds();
      startIndex = keys.findLowerBound(sortedIds, 0, startKey);
      endIndex = keys.findLowerBound(sortedIds, startIndex, endKey);
    }
    if (startIndex == endIndex) {
      return Status.EXHAUSTED;
    }
    int id = sortedIds[direction == Direction.ASCENDING ? startIndex++ : --endIndex];
    chain = snapshot.getChain(id);
    Slice version = chain.byteCount() < largeEntryBytes ? readVersion(chain) : new Slice();
    EntryCursor.append(entryBytes.clear(), keys.sliceKey(id, key), version);
    entry.wrap(entryBytes.getArray(), 0, entryBytes.getLength()).next();
    return Status.READY;
  }

  private Slice readVersion(VersionChain versions) {
    return columns == null ? versions.read(workspace) : versions.readColumns(columns, workspace);
  }

  @Override
  public int getInputBytes() {
    return entry.getValue().isEmpty() ? 0 : requireNonNull(chain).byteCount();
  }

  @Override
  public EntryCursor getEntry() {
    return entry;
  }

  @Override
  public CompletableFuture<FragmentSource> openFragments() {
    VersionChain versions = requireNonNull(chain);
    // Only a flush retains the memtable until the last fragment.
    return CompletableFuture.completedFuture(
        columns == null
            ? new ChainFragmentSource(versions, largeEntryBytes)
            : versions.openFragments());
  }
}
