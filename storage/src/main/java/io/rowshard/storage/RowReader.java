package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.MutationView;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads single rows of one range, for gets and for increments and appends. */
final class RowReader {
  private record RunEntry(Run run, EntryKey key) {}

  private final RangeState state;

  /**
   * What the loads that just completed found. It is kept until their callers have applied, so they
   * progress even if the cache cannot hold it. Not iterated.
   */
  private final Map<RunEntry, byte[]> pinned = new HashMap<>();

  RowReader(RangeState state) {
    this.state = state;
  }

  /** Offers {@code lookup} the versions that it needs. Returns false if one needs a read. */
  boolean resolveColumns(EntryKey key, Cutoffs cutoffs, ColumnLookup lookup) {
    Memtable.Workspace workspace = state.engine.workspace();
    if (state.active.visitVersions(key, workspace, lookup::offerActive)) {
      return true;
    }
    byte[] frozenVersion = state.frozen == null ? null : state.frozen.read(key, workspace);
    if (frozenVersion != null && lookup.offerStored(frozenVersion)) {
      return true;
    }
    for (Run run : RangeState.selectLiveRuns(state.getRuns(), key.getNamespace(), cutoffs)) {
      byte[] version = pinned.isEmpty() ? null : pinned.get(new RunEntry(run, key));
      if (version == null) {
        version = run.peek(key);
      }
      if (version == null) {
        return false;
      }
      if (lookup.offerStored(version)) {
        break;
      }
    }
    return true;
  }

  CompletableFuture<Void> load(MutationView mutation) {
    if (!mutation.getType().isReadModifyWrite()) {
      return completedFuture(null);
    }
    state.engine.metrics().loads.increment();
    Map<RunEntry, byte[]> found = new HashMap<>();
    CompletableFuture<Void> reads = load(Namespace.ROW, mutation, found);
    if (mutation.getIdempotencyKeyLength() > 0) {
      reads = CompletableFuture.allOf(reads, load(Namespace.IDEMPOTENCY_KEY, mutation, found));
    }
    CompletableFuture<Void> loaded = new CompletableFuture<>();
    state
        .engine
        .loop()
        .observe(
            reads,
            unused -> {
              pinned.putAll(found);
              loaded.complete(null);
              state.engine.loop().execute(() -> pinned.keySet().removeAll(found.keySet()));
            },
            loaded::completeExceptionally);
    return loaded;
  }

  /** Reads all Bloom filters, then the newest candidate, and the others only if it falls short. */
  private CompletableFuture<Void> load(
      Namespace namespace, MutationView mutation, Map<RunEntry, byte[]> found) {
    Cutoffs cutoffs = state.clock.readCutoffs();
    EntryKey key = EntryKey.forMutation(namespace, mutation);
    ColumnLookup lookup = new ColumnLookup();
    lookup.start(mutation, cutoffs.getCutoffMillis(namespace));
    List<Run> runs = RangeState.selectLiveRuns(state.getRuns(), namespace, cutoffs);
    return Futures.collectAll(runs.stream().map(run -> run.mightContain(key)).toList())
        .thenCompose(
            mightContain -> {
              List<RunEntry> candidates = new ArrayList<>();
              for (int index = 0; index < runs.size(); index++) {
                RunEntry entry = new RunEntry(runs.get(index), key);
                if (mightContain.get(index)) {
                  candidates.add(entry);
                } else {
                  found.put(entry, Bytes.EMPTY);
                }
              }
              return candidates.isEmpty()
                  ? completedFuture(null)
                  : loadCandidates(candidates, lookup, found);
            });
  }

  private static CompletableFuture<Void> loadCandidates(
      List<RunEntry> candidates, ColumnLookup lookup, Map<RunEntry, byte[]> found) {
    return loadEntry(candidates.get(0), found)
        .thenCompose(
            newest ->
                lookup.offerStored(newest)
                    ? completedFuture(null)
                    : CompletableFuture.allOf(
                        candidates.stream()
                            .skip(1)
                            .map(entry -> loadEntry(entry, found))
                            .toArray(CompletableFuture<?>[]::new)));
  }

  private static CompletableFuture<byte[]> loadEntry(RunEntry entry, Map<RunEntry, byte[]> found) {
    return entry
        .run
        .lookUp(entry.key)
        .thenApply(
            version -> {
              found.put(entry, version);
              return version;
            });
  }

  CompletableFuture<ByteBuf> get(byte[] rowKey) {
    EntryKey key = EntryKey.forRow(rowKey);
    Cutoffs cutoffs = state.clock.readCutoffs();
    List<CompletableFuture<byte[]>> versions = new ArrayList<>();
    for (Memtable memtable : state.getMemtables()) {
      byte[] version = memtable.read(key, state.engine.workspace());
      if (version != null) {
        versions.add(completedFuture(version));
      }
    }
    for (Run run : RangeState.selectLiveRuns(state.getRuns(), Namespace.ROW, cutoffs)) {
      versions.add(run.lookUp(key));
    }
    return Futures.collectAll(versions)
        .thenCompose(found -> Futures.callNow(() -> mergeRow(found, cutoffs.rowMillis())));
  }

  private ByteBuf mergeRow(List<byte[]> found, long cutoffMillis) throws RpcException {
    List<Slice> versions = found.stream().filter(bytes -> bytes.length > 0).map(Slice::of).toList();
    Slice cells = readCells(new VersionMerger(), versions, cutoffMillis, new Slice());
    if (cells == null) {
      return Unpooled.EMPTY_BUFFER;
    }
    checkRowSize(cells);
    return state
        .engine
        .allocator()
        .buffer(cells.getLength())
        .writeBytes(cells.getArray(), cells.getOffset(), cells.getLength());
  }

  /** Points {@code view} at the row's cell block, or returns null if it has no cell. */
  static @Nullable Slice readCells(
      VersionMerger merger, List<Slice> versions, long cutoffMillis, Slice view) {
    Slice row = merger.merge(versions, VersionMerger.Mode.READ, cutoffMillis);
    return row == null
        ? null
        : view.wrap(
            row.getArray(),
            row.getOffset() + Version.HEADER_BYTES,
            row.getLength() - Version.HEADER_BYTES);
  }

  static void checkRowSize(Slice cells) throws RpcException {
    if (cells.getLength() > Limits.MAX_ROW_BYTES) {
      throw new RpcException(
          RpcException.Code.INVALID_ARGUMENT,
          MutationView.describeExcess("row", cells.getLength(), Limits.MAX_ROW_BYTES));
    }
  }
}
