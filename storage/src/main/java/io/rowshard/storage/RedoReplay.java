package io.rowshard.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.CellId;
import io.rowshard.storage.run.CellRequest;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.StoredCell;
import io.rowshard.storage.run.ValueBudget;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a memtable, which nothing else may use meanwhile, from redo records.
 *
 * <p>After a loss of log groups, an append's suffix can be an <em>orphan</em>: the record with the
 * value that it extends is gone. It then extends the value in the runs, as if the lost writes had
 * never happened. A complete log has no orphan, and its replay reads only {@link FlushedBases}.
 */
final class RedoReplay {
  private final RangeState state;
  private final BatchLookup.Context lookupContext;
  private final Memtable memtable;
  private final Memtable.Workspace workspace = new Memtable.Workspace();
  private final ColumnLookup lookup = new ColumnLookup();
  private final ByteBuilder bases = new ByteBuilder();
  private final Set<EntryKey> keysWithOrphans = new LinkedHashSet<>();

  /** The cells that orphans extend. One that a deletion of its row hides has no request. */
  private final Map<CellId, CellRequest> baseRequests = new HashMap<>();

  private final List<ByteBuf> redoRecords;

  /** Null unless earlier parts of the replay have been flushed. */
  private final @Nullable FlushedBases flushedBases;

  private final Set<EntryKey> keysWithMissingBases = new LinkedHashSet<>();
  private final TableInfo table;
  private final long minWriteMillis;
  private int nextIndex;

  RedoReplay(
      RangeState state,
      BatchLookup.Context lookupContext,
      Memtable memtable,
      List<ByteBuf> redoRecords,
      boolean hasEarlierParts) {
    this.state = state;
    this.lookupContext = lookupContext;
    this.memtable = memtable;
    this.redoRecords = redoRecords;
    flushedBases = hasEarlierParts ? new FlushedBases(state, lookupContext) : null;
    table = state.clock.getTable();
    minWriteMillis = state.getNewestFlushedMillis();
  }

  /** Completes with the number of records, once every suffix in the memtable has its base there. */
  CompletableFuture<Integer> replayRecords() {
    CompletableFuture<Void> applied = new CompletableFuture<>();
    applyRemainingRecords(applied);
    return applied
        .thenCompose(unused -> keysWithOrphans.isEmpty() ? completedFuture(0) : resolveOrphans())
        .thenApply(unused -> redoRecords.size());
  }

  private void applyRemainingRecords(CompletableFuture<Void> applied) {
    EventLoop loop = state.engine.loop();
    loop.observe(
        loop.submit(EventLoop.Pool.FLUSH, this::tryApplyRecords),
        isComplete -> {
          if (isComplete) {
            applied.complete(null);
          } else {
            loop.observe(
                requireNonNull(flushedBases).loadCells(),
                loaded -> applyRemainingRecords(applied),
                applied::completeExceptionally);
          }
        },
        applied::completeExceptionally);
  }

  /** Returns false if the record at {@link #nextIndex} needs a load of {@link #flushedBases}. */
  private boolean tryApplyRecords() throws IOException {
    RedoRecord record = new RedoRecord();
    for (; nextIndex < redoRecords.size(); nextIndex++) {
      readRecord(nextIndex, record);
      if (flushedBases != null && requestMissingBases(record, flushedBases)) {
        return false;
      }
      record.visitSuffixes(this::addUnguardedBases);
      record.replayInto(memtable, workspace, table, minWriteMillis);
    }
    keysWithMissingBases.forEach(this::findOrphans);
    return true;
  }

  private void readRecord(int index, RedoRecord target) throws IOException {
    RedoRecord.checkFormat(redoRecords.get(index));
    target.readFrom(redoRecords.get(index));
  }

  /** Returns whether {@code record} needs a load. It is then overwritten by the read-ahead. */
  private boolean requestMissingBases(RedoRecord record, FlushedBases flushed) throws IOException {
    visitUnresolvedBases(record, flushed::requireCell);
    if (!flushed.needsLoad()) {
      return false;
    }
    flushed.discardCells();
    visitUnresolvedBases(record, flushed::requireCell);
    int endIndex = Math.min(redoRecords.size(), nextIndex + FlushedBases.MAX_READ_AHEAD_COUNT);
    for (int index = nextIndex + 1; index < endIndex; index++) {
      readRecord(index, record);
      visitUnresolvedBases(record, flushed::prefetchCell);
    }
    return true;
  }

  /** Passes each cell that {@code record} extends, and that the memtable does not determine. */
  private void visitUnresolvedBases(RedoRecord record, Consumer<CellId> visitor) {
    record.visitSuffixes(
        (key, columns) -> lookUpColumns(key, columns, (id, index) -> visitor.accept(id)));
  }

  /** Fills {@link #lookup} from the memtable, and passes each unresolved column with its index. */
  private void lookUpColumns(
      EntryKey key,
      SortedMap<Slice, ColumnLookup.Need> columns,
      ObjIntConsumer<CellId> onUnresolved) {
    lookup.start(columns, Long.MIN_VALUE);
    memtable.visitVersions(key, workspace, lookup::offerActive);
    for (int index = lookup.findUnresolved(0);
        index < lookup.getColumnCount();
        index = lookup.findUnresolved(index + 1)) {
      onUnresolved.accept(
          new CellId(key, Slice.of(lookup.getColumn(index).name.toByteArray())), index);
    }
  }

  /**
   * A suffix extends the column's previous cell, which must not be guarded. It was not in the
   * writer's memtable, but that may have merged other versions than this one. This adds the current
   * value of each of {@code columns} whose newest cell is guarded, or is in an earlier part.
   */
  private void addUnguardedBases(EntryKey key, SortedMap<Slice, ColumnLookup.Need> columns) {
    lookUpColumns(
        key,
        columns,
        (id, index) -> {
          if (flushedBases != null) {
            lookup.offerLoaded(index, flushedBases.getCell(id));
          }
        });
    Version.appendHeader(bases.clear(), 0, memtable.getNewestTimestampMillis());
    for (int index = 0; index < lookup.getColumnCount(); index++) {
      ColumnLookup.Column column = lookup.getColumn(index);
      if (!column.exists) {
        keysWithMissingBases.add(key);
      } else if (!column.isInActiveMemtable) {
        bases.appendShort(column.name.getLength()).appendInt(column.valueLength);
        bases.append(column.name).append(column.value, 0, column.valueLength);
      }
    }
    if (bases.getLength() > Version.HEADER_BYTES) {
      memtable.add(key.getBytes(), bases.slice(0, new Slice()), workspace);
    }
  }

  private void findOrphans(EntryKey key) {
    Slice version = readVersion(key);
    for (VersionCursor cell = new VersionCursor().wrap(version); cell.next(); ) {
      if (cell.hasFlag(Version.CELL_SUFFIX)) {
        keysWithOrphans.add(key);
        if (!Version.hasFlag(version, Version.HIDES_OLDER)) {
          CellId id = new CellId(key, Slice.of(cell.getName().toByteArray()));
          CellRequest request = new CellRequest(id);
          request.markRequired();
          request.requestLongValue();
          baseRequests.put(id, request);
        }
      }
    }
  }

  /** Returns the number of rows with an orphan. */
  private CompletableFuture<Integer> resolveOrphans() {
    Cutoffs cutoffs = state.clock.readCutoffs();
    List<Run> runs = RangeState.selectLiveRuns(state.getRuns(), Namespace.ROW, cutoffs);
    // An orphan without its base would lose saved data, so no limit may skip a value.
    ValueBudget budget = new ValueBudget(Long.MAX_VALUE, 0);
    return BatchLookup.findCells(
            lookupContext, runs, List.copyOf(baseRequests.values()), budget, null)
        .thenCompose(
            unused ->
                state
                    .engine
                    .loop()
                    .submit(EventLoop.Pool.FLUSH, () -> addWholeValues(cutoffs.rowMillis())));
  }

  private int addWholeValues(long cutoffMillis) throws IOException {
    ByteBuilder output = new ByteBuilder();
    for (EntryKey key : keysWithOrphans) {
      Slice version = readVersion(key);
      int flags =
          Version.HAS_CELL_FLAGS | (Version.getFlags(version) & Version.HAS_EXPIRY_TIMESTAMPS);
      Version.appendHeader(output.clear(), flags, Version.getTimestampMillis(version));
      for (VersionCursor cell = new VersionCursor().wrap(version); cell.next(); ) {
        if (cell.hasFlag(Version.CELL_SUFFIX)) {
          cell.appendWithBase(output, getBase(key, cell, cutoffMillis));
        }
      }
      memtable.add(key.getBytes(), output.slice(0, new Slice()), workspace);
    }
    return keysWithOrphans.size();
  }

  private byte[] getBase(EntryKey key, VersionCursor orphan, long cutoffMillis) throws IOException {
    CellRequest request = baseRequests.get(new CellId(key, orphan.getName()));
    if (request == null) {
      return Bytes.EMPTY;
    }
    if (request.getFailure() != null) {
      throw request.getFailure();
    }
    StoredCell base = requireNonNull(request.getCell());
    // The append succeeded, so a base that leaves no space for it was replaced by a lost write.
    return base.isLive(cutoffMillis)
            && base.valueLength() + orphan.getValueLength() <= Limits.MAX_CELL_BYTES
        ? base.value()
        : Bytes.EMPTY;
  }

  private Slice readVersion(EntryKey key) {
    return Slice.of(requireNonNull(memtable.read(key, workspace)));
  }
}
