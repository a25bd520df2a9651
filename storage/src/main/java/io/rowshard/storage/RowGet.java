package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.storage.PagedRowRead.Page;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Projection;
import io.rowshard.storage.entry.RowProjector;
import io.rowshard.storage.entry.SingleFragmentSource;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.memtable.VersionChain;
import io.rowshard.storage.run.CombinedFilter;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.Run.Presence;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Takes the snapshot of one get, and reads its first page. Small versions are merged on the event
 * loop, and all others by a {@link PagedRowRead}.
 */
final class RowGet {
  /** The read of a combined filter replaces all of these reads but the one of the row's run. */
  private static final int MIN_UNCACHED_FILTER_COUNT = 3;

  private final RangeState state;
  private final PagedRowReads pagedReads;
  private final CombinedFilterManager rowFilter;
  private final PeerIdentity caller;
  private final EntryKey key;
  private final Projection projection;
  private final RowProjector projector;
  private final Cutoffs cutoffs;

  /** All versions, newest first. */
  private final List<CompletableFuture<FragmentSource>> versions = new ArrayList<>();

  /** The same for as long as each is small. A run without the row has an empty slice. */
  private final List<CompletableFuture<Slice>> smallVersions = new ArrayList<>();

  RowGet(
      RangeState state,
      PagedRowReads pagedReads,
      CombinedFilterManager rowFilter,
      PeerIdentity caller,
      EntryKey key,
      Projection projection) {
    this.state = state;
    this.pagedReads = pagedReads;
    this.rowFilter = rowFilter;
    this.caller = caller;
    this.key = key;
    this.projection = projection;
    cutoffs = state.clock.readCutoffs();
    projector = new RowProjector(projection, state.clock.readOverdueCutoffs());
  }

  CompletableFuture<Page> readFirstPage() {
    List<Memtable> retained = new ArrayList<>();
    long copiedBytes = 0;
    boolean hidesRuns = false;
    for (Memtable memtable : state.getMemtables()) {
      VersionChain chain = hidesRuns ? null : memtable.findChain(key);
      if (chain == null) {
        continue;
      }
      if (isLarge(chain.byteCount())) {
        retained.add(memtable.retain());
        versions.add(completedFuture(chain.openFragments()));
      } else {
        Slice version =
            Slice.of(
                chain.readColumns(projection.columns(), state.engine.workspace()).toByteArray());
        addSmallVersion(completedFuture(version));
        copiedBytes += version.getLength();
        hidesRuns = Version.hasFlag(version, Version.HIDES_OLDER);
      }
    }
    List<Run> runs =
        hidesRuns ? List.of() : state.selectRunsForRead(cutoffs, projection.startMillis());
    CompletableFuture<Page> page =
        findPresences(runs)
            .thenCompose(presences -> readRuns(runs, presences))
            .whenComplete((firstPage, failure) -> retained.forEach(Memtable::release));
    return state.engine.reads().trackMemory(copiedBytes, page);
  }

  private boolean isLarge(long byteCount) {
    return byteCount >= state.engine.config().getLargeEntryBytes();
  }

  private void addSmallVersion(CompletableFuture<Slice> version) {
    smallVersions.add(version);
    versions.add(version.thenApply(SingleFragmentSource::of));
  }

  private CompletableFuture<List<Presence>> findPresences(List<Run> runs) {
    List<Presence> presences = new ArrayList<>(runs.size());
    List<Integer> uncachedIndexes = new ArrayList<>(0);
    for (Run run : runs) {
      Presence presence = run.peekPresence(key);
      if (presence == null) {
        uncachedIndexes.add(presences.size());
      }
      presences.add(presence == null ? Presence.ABSENT : presence);
    }
    if (uncachedIndexes.isEmpty()) {
      return completedFuture(presences);
    }
    return findCandidateRuns(Lists.transform(uncachedIndexes, runs::get))
        .thenCompose(
            isCandidate ->
                CompletableFuture.allOf(
                    uncachedIndexes.stream()
                        .filter(index -> isCandidate.test(runs.get(index)))
                        .map(
                            index ->
                                runs.get(index)
                                    .loadPresence(key)
                                    .thenAccept(loaded -> presences.set(index, loaded)))
                        .toArray(CompletableFuture<?>[]::new)))
        .thenApply(loaded -> presences);
  }

  private CompletableFuture<Predicate<Run>> findCandidateRuns(List<Run> uncachedRuns) {
    CombinedFilter filter =
        uncachedRuns.size() < MIN_UNCACHED_FILTER_COUNT ? null : rowFilter.prepareLookup();
    return filter != null
            && uncachedRuns.stream().filter(filter::covers).count() >= MIN_UNCACHED_FILTER_COUNT
        ? filter.findCandidateRuns(key)
        : completedFuture(run -> true);
  }

  private CompletableFuture<Page> readRuns(List<Run> runs, List<Presence> presences) {
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      switch (presences.get(index)) {
        case ABSENT -> {}
        case POSSIBLE -> addSmallVersion(run.lookUp(key).thenApply(Slice::of));
        case LARGE -> versions.add(run.openLargeEntry(key));
      }
    }
    if (smallVersions.size() < versions.size()) {
      return startPagedRead(runs);
    }
    CompletableFuture<List<Slice>> found = completedFuture(new ArrayList<>());
    for (CompletableFuture<Slice> version : smallVersions) {
      found = found.thenCombine(version, RowGet::addIfPresent);
    }
    return found.thenCompose(
        slices ->
            isLarge(Slice.sumLengths(slices))
                ? startPagedRead(runs)
                : Futures.callNow(() -> mergeVersions(slices)));
  }

  private static List<Slice> addIfPresent(List<Slice> slices, Slice version) {
    if (!version.isEmpty()) {
      slices.add(version);
    }
    return slices;
  }

  private Page mergeVersions(List<Slice> slices) throws OverdueCellException {
    Slice cells = projector.projectRow(slices, cutoffs.rowMillis());
    return new Page(ColumnPage.NO_READ_ID, 0, cells, Slice.sumLengths(slices));
  }

  private CompletableFuture<Page> startPagedRead(List<Run> runs) {
    return Futures.collectAll(versions)
        .thenCompose(
            sources ->
                pagedReads.startRead(caller, key, sources, runs, projector, cutoffs.rowMillis()));
  }
}
