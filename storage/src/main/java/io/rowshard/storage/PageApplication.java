package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.ByteStrings;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.proto.ChangePage;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.SourceSpan;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.storage.change.EncodedChange;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns one page of the primary into redo records: first its changes, and then its state, which the
 * primary has read at the page's position. The changes of rows that the copy has not reached are
 * skipped, so every copied row and key is exactly at the span's position.
 */
final class PageApplication implements StandbySink.Page {
  /**
   * A record ends after the first entry that reaches this size, which bounds a step of the loop.
   */
  private static final int RECORD_BYTES = 32 << 10;

  /** The limit of a scan for the rows that the primary no longer has. */
  private static final int LOCAL_SCAN_BYTES = 1 << 20;

  private final RangeState state;
  private final RangeStandby standby;
  private final SuffixResolver suffixes;
  private final ChangePage page;
  private final StandbySink.SourceTimes times;
  private final CopyPoint requestedPoint;
  private final byte[] changes;
  private final EncodedChange change = new EncodedChange();

  /** The progress so far. */
  private SourceSpan span;

  private int changeOffset;
  private boolean areChangesApplied;
  private @Nullable StateMerge stateMerge;

  // The record that is being built.
  private final RedoRecord record = new RedoRecord();
  private final ByteBuilder entries = new ByteBuilder();
  private int rowCount;

  PageApplication(
      RangeState state,
      RangeStandby standby,
      SuffixResolver suffixes,
      SourceSpan span,
      ChangePage page,
      StandbySink.SourceTimes times) {
    this.state = state;
    this.standby = standby;
    this.suffixes = suffixes;
    this.span = span;
    this.page = page;
    this.times = times;
    requestedPoint = span.getProgress().getCopyPoint();
    changes = ByteStrings.getSharedArray(page.getChanges());
  }

  @Override
  public Status applyNext(ByteBuf redo) throws IOException {
    if (!standby.isCurrent(span)) {
      return Status.FINISHED;
    }
    standby.checkCursorSize();
    state.clock.raiseHighestSourceCutoff(times.rowCutoffMillis());
    record.releaseMemory();
    entries.clear();
    rowCount = 0;
    SourceProgress.Builder progress = span.getProgress().toBuilder();
    Status status = areChangesApplied ? addState(progress) : addChanges(progress);
    boolean isComplete = status == Status.FINISHED && page.getComplete();
    if (isComplete && !progress.hasCopyPoint()) {
      progress.setWatermarkMillis(times.watermarkMillis());
    }
    if (!progress.getRestarts()) {
      progress.setLacksRows(
          progress.hasCopyPoint()
              && CopyPoints.getNamespace(progress.getCopyPoint()) == Namespace.ROW);
    }
    span = span.toBuilder().setProgress(progress).build();
    if (entries.getLength() > 0
        || (status == Status.FINISHED
            && !standby.hasEquivalentRecord(span, page.getMinPosition()))) {
      standby.addRecord(record, span, entries.slice(0, new Slice()), rowCount, redo);
    } else {
      standby.setCurrent(span);
    }
    if (isComplete) {
      standby.advanceRowCutoff(span, times.rowCutoffMillis());
    }
    return status;
  }

  private Status addChanges(SourceProgress.Builder progress) throws IOException {
    for (int endOffset = changeOffset + RECORD_BYTES;
        changeOffset < changes.length;
        changeOffset = change.getBytes().getEndOffset()) {
      if (changeOffset >= endOffset) {
        return Status.HAS_MORE;
      }
      checkChange(change.wrap(changes, changeOffset), progress.getPosition());
      Status interruption = addChange(progress);
      if (interruption != null) {
        return interruption;
      }
      progress.setPosition(change.getPosition());
    }
    progress.setPosition(page.getPosition()).setTermId(page.getTermId()).clearRestarts();
    areChangesApplied = true;
    return page.hasState()
            && progress.hasCopyPoint()
            && progress.getCopyPoint().equals(requestedPoint)
        ? Status.NEEDS_LOAD
        : Status.FINISHED;
  }

  /** Returns null if the change is in the record or is skipped. */
  private @Nullable Status addChange(SourceProgress.Builder progress) {
    Slice key = Slice.of(Namespace.ROW.getLowerBound(change.getRowKey().toByteArray()));
    CopyPoint point = progress.getCopyPoint();
    if (progress.hasCopyPoint() && !CopyPoints.hasReached(point, key)) {
      return null;
    }
    Slice version = change.getVersion();
    if (!suffixes.listSuffixColumns(version).isEmpty()) {
      if (entries.getLength() > 0) {
        return Status.HAS_MORE; // The memtable must have every earlier entry, also in a replay.
      }
      ByteBuilder resolved = new ByteBuilder();
      Predicate<Slice> isUncopied =
          column ->
              CopyPoints.isWithinRow(point, key)
                  && column.compare(point.getColumn().toByteArray()) >= 0;
      SuffixResolver.Result result =
          suffixes.resolveVersion(EntryKey.copyOf(key), version, isUncopied, resolved);
      if (result == SuffixResolver.Result.NEEDS_LOAD) {
        return Status.NEEDS_LOAD;
      }
      if (result == SuffixResolver.Result.MISSING_BASE) {
        progress.setCopyPoint(CopyPoints.create(key));
        return null;
      }
      version = resolved.slice(0, new Slice());
      markCopiedBases(change.getVersion(), version);
    }
    if (!version.isEmpty()) {
      addEntry(key, version);
    }
    EntryCursor keyEntry = change.getKeyEntry();
    if (keyEntry != null) {
      addEntry(keyEntry.getKey(), keyEntry.getValue());
    }
    return null;
  }

  /** Keeps the suffixes of {@code original} in the standby's own stream. */
  private void markCopiedBases(Slice original, Slice resolved) {
    VersionCursor resolvedCell = new VersionCursor().wrap(resolved);
    for (VersionCursor cell = new VersionCursor().wrap(original);
        cell.next() && resolvedCell.next(); ) {
      int baseLength = resolvedCell.getValueLength() - cell.getValueLength();
      if (baseLength > 0) {
        record.markCopiedBase(rowCount, new Slice().wrap(cell.getName()), baseLength);
      }
    }
  }

  private void checkChange(EncodedChange next, long previousPosition) throws IOException {
    EntryCursor keyEntry = next.getKeyEntry();
    if (next.getPosition() <= previousPosition
        || !isInSpan(next.getRowKey())
        || !(next.getVersion().isEmpty() || Version.isValid(next.getVersion()))
        || (keyEntry != null
            && !(isValidKey(keyEntry.getKey()) && Version.isValid(keyEntry.getValue())))) {
      throw new IOException(
          "the change at position=%d is malformed, out of order or outside its span"
              .formatted(next.getPosition()));
    }
  }

  private boolean isValidKey(Slice key) {
    return EntryKey.isValid(key)
        && (EntryKey.isHashed(key) || isInSpan(EntryKey.sliceRowKey(key, new Slice())));
  }

  private boolean isInSpan(Slice rowKey) {
    return !rowKey.isEmpty()
        && CopyPoints.containsRow(span.getStartKey(), span.getEndKey(), rowKey);
  }

  private void addEntry(Slice key, Slice version) {
    EntryCursor.append(entries, key, version);
    rowCount += Namespace.of(key) == Namespace.ROW ? 1 : 0;
  }

  @Override
  public CompletableFuture<Void> startLoad() {
    if (!areChangesApplied) {
      return suffixes.loadBases(changes, changeOffset);
    }
    // An idempotency key that the primary lacks has expired, or is hashed there.
    CompletableFuture<StatePage> localRows =
        CopyPoints.getNamespace(requestedPoint) == Namespace.ROW
            ? StateScan.readPage(
                state,
                span.getStartKey(),
                span.getEndKey(),
                requestedPoint,
                LOCAL_SCAN_BYTES,
                /* isKeysOnly= */ true)
            : CompletableFuture.completedFuture(StatePage.getDefaultInstance());
    return localRows.thenAccept(
        rows -> stateMerge = new StateMerge(requestedPoint, page.getState(), rows));
  }

  private Status addState(SourceProgress.Builder progress) throws IOException {
    StateMerge merge = requireNonNull(stateMerge);
    standby.raiseCopyKeyCutoff(times.keyCutoffMillis());
    if (state.engine.features().isEnabled(Feature.LOSS_TIMES)) {
      progress.setMaxEventTimeMillis(
          Math.max(progress.getMaxEventTimeMillis(), page.getState().getMaxEventTimeMillis()));
    }
    while (merge.advance()) {
      if (!isValidKey(merge.getKey())) {
        throw new IOException("an entry of a state page is malformed or outside its span");
      }
      if (entries.getLength() >= RECORD_BYTES) {
        merge.repeatEntry();
        progress.setCopyPoint(CopyPoints.create(merge.getKey()));
        return Status.HAS_MORE;
      }
      addEntry(merge.getKey(), merge.getVersion(state.clock.readMillis()));
    }
    CopyPoint end = merge.getEnd();
    if (end == null) {
      progress.clearCopyPoint().clearMaxEventTimeMillis();
    } else {
      progress.setCopyPoint(end);
    }
    return Status.FINISHED;
  }

  @Override
  public void close() {
    suffixes.close();
  }
}
