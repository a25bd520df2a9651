package io.rowshard.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.storage.change.EncodedChange;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a primary's append for a standby. A suffix extends a cell in the same memtable, and the
 * standby flushes at other times, so it may have to store the whole value instead.
 */
final class SuffixResolver {
  enum Result {
    RESOLVED,
    NEEDS_LOAD,
    /** An extended cell has expired on the standby before the change arrived. */
    MISSING_BASE
  }

  /** Bounds the part of a page for which one load reads ahead. */
  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  private final RangeState state;
  private final CellResolver resolver;
  private final RangeLoader loader;
  private final ColumnLookup lookup = new ColumnLookup();
  private final VersionCursor cell = new VersionCursor();
  private RangeStore.@Nullable Load load;

  SuffixResolver(RangeState state, CellResolver resolver, RangeLoader loader) {
    this.state = state;
    this.resolver = resolver;
    this.loader = loader;
  }

  /** Returns the columns of {@code version} that have a suffix, in ascending order. */
  List<Slice> listSuffixColumns(Slice version) {
    if (version.isEmpty() || !Version.hasFlag(version, Version.HAS_CELL_FLAGS)) {
      return List.of();
    }
    List<Slice> columns = new ArrayList<>();
    for (cell.wrap(version); cell.next(); ) {
      if (cell.hasFlag(Version.CELL_SUFFIX)) {
        columns.add(new Slice().wrap(cell.getName()));
      }
    }
    return columns;
  }

  /**
   * If the result is {@link Result#RESOLVED}, this has appended to {@code target} a form of {@code
   * version} that the active memtable can take.
   *
   * @param isUncopied tests whether a later page replaces a column, so that it needs no base
   */
  Result resolveVersion(
      EntryKey key, Slice version, Predicate<Slice> isUncopied, ByteBuilder target) {
    SortedMap<Slice, ColumnLookup.Need> needs = new TreeMap<>(Slice::compare);
    listSuffixColumns(version).forEach(column -> needs.put(column, ColumnLookup.Need.APPEND_BASE));
    Cutoffs cutoffs = state.clock.readCutoffs();
    lookup.start(needs, cutoffs.rowMillis());
    if (!resolver.resolveColumns(key, cutoffs, lookup) || !lookup.hasStoredValues()) {
      return Result.NEEDS_LOAD;
    }
    target.append(Version.sliceHeader(version));
    int offset = version.getOffset() + Version.HEADER_BYTES;
    int index = 0;
    for (cell.wrap(version); cell.next(); offset = cell.getValue().getEndOffset()) {
      ColumnLookup.Column base =
          cell.hasFlag(Version.CELL_SUFFIX) ? lookup.getColumn(index++) : null;
      if (base == null || (base.exists && base.isInActiveMemtable)) {
        target.append(version.getArray(), offset, cell.getValue().getEndOffset() - offset);
      } else if (base.exists || isUncopied.test(base.name)) {
        cell.appendWithBase(target, base.value);
      } else {
        return Result.MISSING_BASE;
      }
    }
    return Result.RESOLVED;
  }

  /**
   * Loads the bases of the change at {@code offset} and of later ones, as a client's appends do.
   */
  CompletableFuture<Void> loadBases(byte[] changes, int offset) {
    ByteBuf mutations = Unpooled.buffer();
    EncodedChange change = new EncodedChange();
    try {
      for (int next = offset;
          next < changes.length && next - offset < MAX_READ_AHEAD_BYTES;
          next = change.getBytes().getEndOffset()) {
        if (Version.isValid(change.wrap(changes, next).getVersion())) {
          appendMutation(change, mutations);
        }
      }
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    close();
    load = loader.startLoad(new WriteBatch(state.rangeId, mutations));
    return load.getCompletion();
  }

  private void appendMutation(EncodedChange change, ByteBuf target) {
    ByteBuilder cells = new ByteBuilder();
    listSuffixColumns(change.getVersion())
        .forEach(column -> cells.appendShort(column.getLength()).appendInt(0).append(column));
    if (cells.getLength() > 0) {
      MutationView.writePrefix(
          target,
          MutationType.APPEND,
          /* sequence= */ 1,
          /* deadlineMillis= */ 0,
          change.getRowKey().toByteArray(),
          Bytes.EMPTY,
          cells.getLength());
      target.writeBytes(cells.getArray(), 0, cells.getLength());
    }
  }

  void close() {
    if (load != null) {
      load.close();
      load = null;
    }
  }
}
