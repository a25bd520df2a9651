package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.KeyBound;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.memtable.SourceSpans;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cursor of a standby's range. It has the layers of the data: the manifest has that of the
 * runs, and each memtable has what its records add. A page without any event is not logged, so the
 * current cursor can be ahead of the logged one, but is equivalent to it.
 */
final class RangeStandby implements StandbySink {
  /**
   * Each covers all keys of the range.
   *
   * @param rowCutoffs the primary's row cutoff at the last complete page since the range was opened
   */
  private record Cursors(
      SourceSpans logged, SourceSpans current, RangeMap<KeyBound, Long> rowCutoffs) {}

  private static final long UNKNOWN_CUTOFF = -1;
  private static final long UNMEASURED_BYTES = -1;

  private final RangeState state;
  private final CellResolver resolver;
  private final RangeLoader loader;
  private SourceCursor flushedCursor;
  private @Nullable Cursors cursors;

  /** The size of the logged cursor. It is measured from the first page on. */
  private long loggedBytes = UNMEASURED_BYTES;

  /** The newest memtable with a page that precedes the confirmation of a forced expiry. */
  private @Nullable Memtable confirmingMemtable;

  RangeStandby(
      RangeState state, CellResolver resolver, RangeLoader loader, RangeManifest manifest) {
    this.state = state;
    this.resolver = resolver;
    this.loader = loader;
    flushedCursor = manifest.getSourceCursor();
    if (ReplicationRoles.isStandby(state.clock.getTable())) {
      state.clock.forceCutoff(manifest.getForcedCutoffMillis());
    }
  }

  @Override
  public List<SourceSpan> listSpans(int lossNumber, ByteString startKey, ByteString endKey) {
    return loadCursors(lossNumber).current.listSpans(startKey, endKey);
  }

  @Override
  public List<SourceSpan> listSpans(int lossNumber) {
    return listRangeSpans(loadCursors(lossNumber).current);
  }

  @Override
  public SourceCursor getLoggedCursor(int lossNumber) {
    SourceSpans logged = loadCursors(lossNumber).logged;
    return SourceCursor.newBuilder()
        .setScope(logged.getScope())
        .setCopyKeyCutoffMillis(logged.getCopyKeyCutoffMillis())
        .addAllSpans(listRangeSpans(logged))
        .build();
  }

  @Override
  public long getCopyKeyCutoffMillis(int lossNumber) {
    return loadCursors(lossNumber).logged.getCopyKeyCutoffMillis();
  }

  /** The next record stores {@code cutoffMillis}. Each step of a copy has one. */
  void raiseCopyKeyCutoff(long cutoffMillis) {
    if (state.engine.features().isEnabled(Feature.SOURCE_LAG)) {
      getCursors().logged.raiseCopyKeyCutoff(cutoffMillis);
    }
  }

  @Override
  public List<ByteString> findCursorSplitKeys() {
    return loggedBytes > CursorLimits.SPLIT_BYTES
        ? CursorLimits.chooseSplitKeys(listRangeSpans(getCursors().logged))
        : List.of();
  }

  @Override
  public boolean hasUnconfirmedExpiry() {
    return state.clock.hasUnconfirmedExpiry();
  }

  /** Refuses a further record until the range has split, if the cursor has no space for one. */
  void checkCursorSize() throws IOException {
    if (loggedBytes == UNMEASURED_BYTES) {
      measureCursor();
    }
    if (loggedBytes > CursorLimits.MAX_LOGGED_BYTES) {
      throw new IOException(
          "its cursor has %d bytes, above the limit of %d, so it waits for a split"
              .formatted(loggedBytes, CursorLimits.MAX_LOGGED_BYTES));
    }
  }

  private void measureCursor() {
    loggedBytes = CursorLimits.measureSpans(listRangeSpans(getCursors().logged));
  }

  private Cursors loadCursors(int lossNumber) {
    Replication replication = state.clock.getTable().getReplication();
    SourceCursor.Scope scope = createScope(replication, lossNumber);
    if (cursors == null || !cursors.current.getScope().equals(scope)) {
      RangeMap<KeyBound, Long> rowCutoffs = TreeRangeMap.create();
      rowCutoffs.put(
          KeyBound.createInterval(
              UnsafeByteOperations.unsafeWrap(state.startKey),
              UnsafeByteOperations.unsafeWrap(state.endKey)),
          UNKNOWN_CUTOFF);
      cursors =
          new Cursors(
              loadLoggedSpans(replication, scope), loadLoggedSpans(replication, scope), rowCutoffs);
      loggedBytes = UNMEASURED_BYTES;
    }
    return cursors;
  }

  private static SourceCursor.Scope createScope(Replication replication, int lossNumber) {
    return SourceCursor.Scope.newBuilder()
        .setReplicationId(replication.getReplicationId())
        .setGeneration(replication.getGeneration())
        .setLossNumber(lossNumber)
        .build();
  }

  private List<SourceSpan> listRangeSpans(SourceSpans spans) {
    return spans.listSpans(
        UnsafeByteOperations.unsafeWrap(state.startKey),
        UnsafeByteOperations.unsafeWrap(state.endKey));
  }

  private SourceSpans loadLoggedSpans(Replication replication, SourceCursor.Scope scope) {
    SourceSpans logged = new SourceSpans();
    Stream<SourceCursor> updates =
        Lists.reverse(state.getMemtables()).stream()
            .flatMap(memtable -> Stream.ofNullable(memtable.getSourceSpans()))
            .map(SourceSpans::toCursor);
    Stream.concat(Stream.of(flushedCursor), updates)
        .filter(layer -> SourceSpans.hasSameSource(layer.getScope(), scope))
        .forEach(logged::addCursor);
    logged.setScope(scope);
    SourceProgress handover = replication.getHandover();
    boolean isHandoverValid =
        replication.hasHandover() && scope.getLossNumber() <= replication.getDrainedLossNumber();
    SourceSpans spans = new SourceSpans();
    spans.setScope(scope);
    spans.raiseCopyKeyCutoff(logged.getCopyKeyCutoffMillis());
    spans.addSpan(
        SourceSpan.newBuilder()
            .setProgress(isHandoverValid ? handover : SourceSpans.createNewCopy(handover))
            .build());
    listRangeSpans(logged).forEach(spans::addSpan);
    return spans;
  }

  @Override
  public void restartCopy(SourceSpan span) {
    if (isCurrent(span)) {
      SourceSpan.Builder restarted = span.toBuilder();
      restarted.getProgressBuilder().setCopyPoint(CopyPoints.FIRST_ROW).setRestarts(true);
      setCurrent(restarted.build());
    }
  }

  @Override
  public Page startPage(SourceSpan span, ChangePage page, SourceTimes times) {
    return new PageApplication(
        state, this, new SuffixResolver(state, resolver, loader), span, page, times);
  }

  @Override
  public @Nullable CompletableFuture<VerifyStandbyResponse> compareState(
      ByteString startKey, ByteString endKey, CopyPoint start, ChangePage page, int byteLimit) {
    boolean isAtPage =
        getCursors().current.listSpans(startKey, endKey).stream()
            .map(SourceSpan::getProgress)
            .allMatch(
                progress ->
                    progress.getPosition() == page.getPosition() && !progress.hasCopyPoint());
    return isAtPage
        ? StateComparison.comparePage(state, startKey, endKey, start, page.getState(), byteLimit)
        : null;
  }

  private Cursors getCursors() {
    return requireNonNull(cursors);
  }

  /** Returns whether all keys of {@code span} have its progress. */
  boolean isCurrent(SourceSpan span) {
    return getCursors().current.listSpans(span.getStartKey(), span.getEndKey()).stream()
        .allMatch(part -> part.getProgress().equals(span.getProgress()));
  }

  void setCurrent(SourceSpan span) {
    getCursors().current.addSpan(span);
  }

  /** Records that the keys of {@code span} have every change from before the primary's cutoff. */
  void advanceRowCutoff(SourceSpan span, long cutoffMillis) {
    RangeMap<KeyBound, Long> rowCutoffs = getCursors().rowCutoffs;
    rowCutoffs.putCoalescing(
        KeyBound.createInterval(span.getStartKey(), span.getEndKey()), cutoffMillis);
    long lowestMillis = Collections.min(rowCutoffs.asMapOfRanges().values());
    if (lowestMillis != UNKNOWN_CUTOFF) {
      if (hasUnconfirmedExpiry()) {
        confirmingMemtable =
            state.getMemtables().stream()
                .filter(memtable -> memtable.getSourceSpans() != null)
                .findFirst()
                .orElse(null);
      }
      state.clock.setSourceCutoff(getCursors().current.getScope(), lowestMillis);
    }
  }

  /**
   * Returns whether the logged cursor could stand in for {@code span}, whose keys have had no event
   * since {@code minPosition}.
   */
  boolean hasEquivalentRecord(SourceSpan span, long minPosition) {
    SourceProgress progress = span.getProgress();
    return getCursors().logged.listSpans(span.getStartKey(), span.getEndKey()).stream()
        .map(SourceSpan::getProgress)
        .allMatch(
            logged ->
                logged.getPosition() >= minPosition
                    && logged.getTermId() == progress.getTermId()
                    && logged.getRestarts() == progress.getRestarts()
                    && logged.getCopyPoint().equals(progress.getCopyPoint()));
  }

  /** Applies the framed {@code entries}, which advance the keys of {@code span} to its progress. */
  void addRecord(RedoRecord record, SourceSpan span, Slice entries, int rowCount, ByteBuf redo) {
    long firstPosition = 0;
    // A copy's record needs a position for the change floor, also if it has no row.
    int positionCount = Math.max(rowCount, CopyPoints.mayCopyRows(span.getProgress()) ? 1 : 0);
    if (positionCount > 0 && state.clock.getTable().hasChangeStream()) {
      firstPosition = state.engine.positions().getLastPosition() + 1;
      IntStream.range(0, positionCount)
          .forEach(index -> state.engine.positions().allocatePosition());
    }
    record.setPage(
        firstPosition,
        SourceCursor.newBuilder()
            .setScope(getCursors().logged.getScope())
            .setCopyKeyCutoffMillis(getCursors().logged.getCopyKeyCutoffMillis())
            .addSpans(span)
            .build(),
        entries);
    record.writeTo(redo);
    record.applyTo(state.active, state.engine.workspace());
    state.clock.advanceTo(state.active.getNewestTimestampMillis());
    getCursors().logged.addSpan(span);
    measureCursor();
    setCurrent(span);
  }

  /** Call this as the run of {@code memtable} replaces it. */
  void installFlush(Memtable memtable) {
    if (memtable == confirmingMemtable) {
      confirmingMemtable = null;
    }
    SourceSpans update = memtable.getSourceSpans();
    if (update != null) {
      SourceSpans spans = new SourceSpans();
      spans.addCursor(flushedCursor);
      spans.addCursor(update.toCursor());
      flushedCursor = spans.toCursor();
    }
  }

  void addToManifest(RangeManifest.Builder manifest) {
    SourceCursor.Scope scope = flushedCursor.getScope();
    TableInfo table = state.clock.getTable();
    // The log may not have committed the pages that confirm the expiry, so only a flush counts.
    if (ReplicationRoles.isStandby(table)
        && (hasUnconfirmedExpiry() || confirmingMemtable != null)
        && state.engine.features().isEnabled(Feature.SOURCE_LAG)) {
      manifest.setForcedCutoffMillis(
          Math.max(manifest.getForcedCutoffMillis(), state.clock.getForcedCutoffMillis()));
    }
    if (table.hasReplication()
        && SourceSpans.hasSameSource(scope, createScope(table.getReplication(), 0))) {
      SourceSpans spans = new SourceSpans();
      spans.addCursor(flushedCursor);
      manifest.setSourceCursor(
          SourceCursor.newBuilder()
              .setScope(scope)
              .setCopyKeyCutoffMillis(spans.getCopyKeyCutoffMillis())
              .addAllSpans(CursorLimits.fitSpans(listRangeSpans(spans))));
    }
  }
}
