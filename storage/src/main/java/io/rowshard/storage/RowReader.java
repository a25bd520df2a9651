package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.MutationView;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.Run.Presence;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads single rows of one range, for increments and appends. */
final class RowReader {
  /**
   * A run's version of a key.
   *
   * @param columns empty for the whole version, or else the only columns that were kept
   */
  private record RunEntry(Run run, EntryKey key, ByteString columns) {
    RunEntry(Run run, EntryKey key) {
      this(run, key, ByteString.EMPTY);
    }
  }

  private record LargeLoad(EntryKey key, ByteString columns) {}

  /** The runs that may have an entry for one key, newest first. */
  private static final class Candidates {
    final List<Run> runs = new ArrayList<>();
    boolean hasLargeEntry;

    void offer(Run run, Presence presence) {
      if (presence != Presence.ABSENT) {
        runs.add(run);
        hasLargeEntry |= presence == Presence.LARGE;
      }
    }
  }

  private interface VersionVisitor {
    /** Takes a run's version, or an empty array, and returns whether older ones are irrelevant. */
    boolean visit(Run run, byte[] version) throws IOException;
  }

  private final RangeState state;

  /**
   * What the loads that just completed found. It is kept until their callers have applied, so they
   * progress even if the cache cannot hold it. Not iterated.
   */
  private final Map<RunEntry, byte[]> pinned = new HashMap<>();

  /** The loads of large rows in progress, which retries and other clients join. Not iterated. */
  private final Map<LargeLoad, CompletableFuture<Map<RunEntry, byte[]>>> largeLoads =
      new HashMap<>();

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
      if (version == null && !pinned.isEmpty()) {
        version = pinned.get(new RunEntry(run, key, lookup.encodeColumnNames()));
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

  /** Reads all Bloom filters at once, and then only as many versions as the mutation needs. */
  private CompletableFuture<Void> load(
      Namespace namespace, MutationView mutation, Map<RunEntry, byte[]> found) {
    Cutoffs cutoffs = state.clock.readCutoffs();
    EntryKey key = EntryKey.forMutation(namespace, mutation);
    ColumnLookup lookup = new ColumnLookup();
    lookup.start(mutation, cutoffs.getCutoffMillis(namespace));
    List<Run> runs = RangeState.selectLiveRuns(state.getRuns(), namespace, cutoffs);
    return findCandidates(runs, key)
        .thenCompose(
            candidates -> {
              for (Run run : runs) {
                if (!candidates.runs.contains(run)) {
                  found.put(new RunEntry(run, key), Bytes.EMPTY);
                }
              }
              if (candidates.hasLargeEntry) {
                return joinLargeLoad(candidates.runs, key, lookup).thenAccept(found::putAll);
              }
              return lookUpInOrder(
                  candidates.runs.iterator(),
                  run -> run.lookUp(key),
                  (run, version) -> {
                    found.put(new RunEntry(run, key), version);
                    return lookup.offerStored(version);
                  });
            });
  }

  private CompletableFuture<Map<RunEntry, byte[]>> joinLargeLoad(
      List<Run> runs, EntryKey key, ColumnLookup lookup) {
    LargeLoad id = new LargeLoad(key, lookup.encodeColumnNames());
    CompletableFuture<Map<RunEntry, byte[]>> running = largeLoads.get(id);
    if (running != null) {
      return running;
    }
    CompletableFuture<Map<RunEntry, byte[]>> load =
        state
            .engine
            .reads()
            .submitLargeLoad(() -> loadColumns(runs, id, lookup))
            .whenComplete((versions, failure) -> largeLoads.remove(id));
    if (!load.isDone()) {
      largeLoads.put(id, load);
    }
    return load;
  }

  /**
   * Keeps only the cells that {@code lookup} needs, because the whole row may not fit in memory.
   */
  private static CompletableFuture<Map<RunEntry, byte[]>> loadColumns(
      List<Run> runs, LargeLoad id, ColumnLookup lookup) {
    Map<RunEntry, byte[]> found = new HashMap<>();
    List<Slice> columns =
        IntStream.range(0, lookup.getColumnCount())
            .mapToObj(index -> lookup.getColumn(index).name)
            .toList();
    return lookUpInOrder(
            runs.iterator(),
            run -> run.lookUpColumns(id.key, columns),
            (run, version) -> {
              byte[] selected = lookup.selectUnresolvedCells(version);
              found.put(new RunEntry(run, id.key, id.columns), selected);
              long keptBytes = found.values().stream().mapToLong(bytes -> bytes.length).sum();
              if (keptBytes > 3L * Limits.MAX_MUTATION_BYTES) {
                throw new IOException("the mutation's columns hold " + keptBytes + " bytes");
              }
              return lookup.offerStored(selected);
            })
        .thenApply(unused -> found);
  }

  private static CompletableFuture<Candidates> findCandidates(List<Run> runs, EntryKey key) {
    Candidates candidates = new Candidates();
    for (Run run : runs) {
      Presence presence = run.peekPresence(key);
      if (presence == null) {
        return loadCandidates(runs, key);
      }
      candidates.offer(run, presence);
    }
    return completedFuture(candidates);
  }

  private static CompletableFuture<Candidates> loadCandidates(List<Run> runs, EntryKey key) {
    return Futures.collectAll(runs.stream().map(run -> run.loadPresence(key)).toList())
        .thenApply(
            presences -> {
              Candidates candidates = new Candidates();
              for (int index = 0; index < runs.size(); index++) {
                candidates.offer(runs.get(index), presences.get(index));
              }
              return candidates;
            });
  }

  private static CompletableFuture<Void> lookUpInOrder(
      Iterator<Run> runs, Function<Run, CompletableFuture<byte[]>> lookUp, VersionVisitor visitor) {
    if (!runs.hasNext()) {
      return completedFuture(null);
    }
    Run run = runs.next();
    return lookUp
        .apply(run)
        .thenCompose(version -> Futures.callNow(() -> visitor.visit(run, version)))
        .thenCompose(
            isDone -> isDone ? completedFuture(null) : lookUpInOrder(runs, lookUp, visitor));
  }
}
