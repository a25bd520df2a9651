package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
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
  private static final SourceProgress NEW_COPY =
      SourceProgress.newBuilder()
          .setCopyPoint(CopyPoints.FIRST_ROW)
          .setRestarts(true)
          .setLacksRows(true)
          .build();

  /** Both cover all keys of the range. */
  private record Cursors(SourceSpans logged, SourceSpans current) {}

  private final RangeState state;
  private final CellResolver resolver;
  private final RangeLoader loader;
  private SourceCursor flushedCursor;
  private @Nullable Cursors cursors;

  RangeStandby(
      RangeState state, CellResolver resolver, RangeLoader loader, SourceCursor flushedCursor) {
    this.state = state;
    this.resolver = resolver;
    this.loader = loader;
    this.flushedCursor = flushedCursor;
  }

  @Override
  public List<SourceSpan> listSpans(int lossNumber) {
    Replication replication = state.clock.getTable().getReplication();
    SourceCursor.Scope scope =
        SourceCursor.Scope.newBuilder()
            .setReplicationId(replication.getReplicationId())
            .setGeneration(replication.getGeneration())
            .setLossNumber(lossNumber)
            .build();
    if (cursors == null || !cursors.current.getScope().equals(scope)) {
      cursors =
          new Cursors(loadLoggedSpans(replication, scope), loadLoggedSpans(replication, scope));
    }
    return listRangeSpans(cursors.current);
  }

  private List<SourceSpan> listRangeSpans(SourceSpans spans) {
    return spans.listSpans(
        UnsafeByteOperations.unsafeWrap(state.startKey),
        UnsafeByteOperations.unsafeWrap(state.endKey));
  }

  private SourceSpans loadLoggedSpans(Replication replication, SourceCursor.Scope scope) {
    boolean hasHandover =
        replication.hasHandover() && scope.getLossNumber() <= replication.getDrainedLossNumber();
    SourceSpans spans = new SourceSpans();
    spans.addCursor(
        SourceCursor.newBuilder()
            .setScope(scope)
            .addSpans(
                SourceSpan.newBuilder()
                    .setProgress(hasHandover ? replication.getHandover() : NEW_COPY))
            .build());
    Stream<SourceCursor> updates =
        Lists.reverse(state.getMemtables()).stream()
            .flatMap(memtable -> Stream.ofNullable(memtable.getSourceSpans()))
            .map(SourceSpans::toCursor);
    Stream.concat(Stream.of(flushedCursor), updates)
        .filter(layer -> layer.getScope().equals(scope))
        .forEach(spans::addCursor);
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
  public Page startPage(SourceSpan span, ChangePage page, long watermarkMillis) {
    return new PageApplication(
        state, this, new SuffixResolver(state, resolver, loader), span, page, watermarkMillis);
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
  void addRecord(SourceSpan span, Slice entries, int rowCount, ByteBuf redo) {
    long firstPosition = 0;
    if (rowCount > 0 && state.clock.getTable().hasChangeStream()) {
      firstPosition = state.engine.positions().getLastPosition() + 1;
      IntStream.range(0, rowCount).forEach(index -> state.engine.positions().allocatePosition());
    }
    RedoRecord record = new RedoRecord();
    record.setPage(
        firstPosition,
        SourceCursor.newBuilder().setScope(getCursors().logged.getScope()).addSpans(span).build(),
        entries);
    record.writeTo(redo);
    record.applyTo(state.active, state.engine.workspace());
    state.clock.advanceTo(state.active.getNewestTimestampMillis());
    getCursors().logged.addSpan(span);
    setCurrent(span);
  }

  /** Call this as the run of {@code memtable} replaces it. */
  void installFlush(Memtable memtable) {
    SourceSpans update = memtable.getSourceSpans();
    if (update != null) {
      SourceSpans spans = new SourceSpans();
      spans.addCursor(flushedCursor);
      spans.addCursor(update.toCursor());
      flushedCursor = spans.toCursor();
    }
  }

  /**
   * In a merge, {@code manifest} has the upper range's cursor. The merged range has the higher loss
   * number, so only the spans with that number count.
   */
  void addToManifest(RangeManifest.Builder manifest) {
    SourceCursor.Scope scope = flushedCursor.getScope();
    TableInfo table = state.clock.getTable();
    SourceCursor upperCursor = manifest.getSourceCursor();
    if (!table.hasReplication()
        || scope.getReplicationId() != table.getReplication().getReplicationId()
        || scope.getGeneration() != table.getReplication().getGeneration()
        || scope.getLossNumber() < upperCursor.getScope().getLossNumber()) {
      return;
    }
    SourceSpans spans = new SourceSpans();
    spans.addCursor(flushedCursor);
    SourceCursor.Builder cursor =
        SourceCursor.newBuilder().setScope(scope).addAllSpans(listRangeSpans(spans));
    manifest.setSourceCursor(
        upperCursor.getScope().equals(scope)
            ? cursor.addAllSpans(upperCursor.getSpansList())
            : cursor);
  }
}
