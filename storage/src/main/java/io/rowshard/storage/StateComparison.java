package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.ByteStrings;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares a primary's {@link StatePage} with the standby's entries at the same position, up to the
 * end of either side's page. It ignores what each side removes on its own schedule: delete markers
 * and expired cells. Each side's purge also hashes other idempotency keys, so only the primary's
 * unhashed keys are required, in either form.
 */
final class StateComparison {
  /** Each lookup of a hashed key is a scan, so a page ends before it needs more than these. */
  private static final int MAX_LOOKUP_COUNT = 64;

  /** An idempotency key of the primary that the standby may have as a hash. */
  private record AbsentKey(Slice key, long expiryTimestampMillis) {}

  private final RangeState state;
  private final ByteString startRowKey;
  private final ByteString endRowKey;
  private final boolean comparesRows;
  private final List<AbsentKey> absentKeys = new ArrayList<>();
  private final VerifyStandbyResponse.Builder result = VerifyStandbyResponse.newBuilder();

  /**
   * Opens its snapshot at once. {@code source} begins at {@code start}, and may have other rows.
   */
  static CompletableFuture<VerifyStandbyResponse> comparePage(
      RangeState state,
      ByteString startRowKey,
      ByteString endRowKey,
      CopyPoint start,
      StatePage source,
      int byteLimit) {
    StateComparison comparison = new StateComparison(state, startRowKey, endRowKey, start);
    return StateScan.readPage(
            state, startRowKey, endRowKey, start, byteLimit, /* isKeysOnly= */ false)
        .thenCompose(
            local ->
                state
                    .engine
                    .loop()
                    .submit(EventLoop.Pool.READ, () -> comparison.compareCells(source, local)))
        .thenCompose(StateComparison::findHashedKeys);
  }

  private StateComparison(
      RangeState state, ByteString startRowKey, ByteString endRowKey, CopyPoint start) {
    this.state = state;
    this.startRowKey = startRowKey;
    this.endRowKey = endRowKey;
    comparesRows = CopyPoints.getNamespace(start) == Namespace.ROW;
    result.setEndKey(endRowKey);
  }

  private StateComparison compareCells(StatePage sourcePage, StatePage localPage)
      throws IOException {
    CopyPoint end = CopyPoints.findEarlierEnd(sourcePage, localPage);
    if (end != null) {
      result.setNext(end);
    }
    long cutoffMillis =
        comparesRows
            ? sourcePage.getCutoffMillis()
            : Math.max(sourcePage.getCutoffMillis(), localPage.getCutoffMillis());
    LiveCells source = new LiveCells(sourcePage, end, cutoffMillis);
    LiveCells local = new LiveCells(localPage, end, cutoffMillis);
    boolean hasSource = source.advance();
    boolean hasLocal = local.advance();
    while (hasSource || hasLocal) {
      int order = !hasLocal ? -1 : !hasSource ? 1 : source.comparePosition(local);
      if (comparesRows) {
        result.setCellCount(result.getCellCount() + (order <= 0 ? 1 : 0));
        if (order != 0 || !source.hasContentOf(local)) {
          addDifference((order <= 0 ? source : local).getKey());
        }
      } else if (order <= 0) {
        if (source.isFirstOfEntry) {
          if (absentKeys.size() == MAX_LOOKUP_COUNT) {
            result.setNext(CopyPoints.create(source.getKey()));
            break;
          }
          result.setIdempotencyKeyCount(result.getIdempotencyKeyCount() + 1);
        }
        if (order < 0 && source.isFirstOfEntry) {
          absentKeys.add(
              new AbsentKey(
                  Slice.of(source.getKey().toByteArray()), source.cell.getExpiryTimestampMillis()));
        } else if (order == 0 && !source.hasContentOf(local)) {
          addDifference(source.getKey());
        }
      }
      hasSource = order <= 0 ? source.advance() : hasSource;
      hasLocal = order >= 0 ? local.advance() : hasLocal;
    }
    return this;
  }

  private void addDifference(Slice key) {
    result.setDifferenceCount(result.getDifferenceCount() + 1);
    ByteString rowKey = ByteString.copyFrom(EntryKey.sliceRowKey(key, new Slice()).toByteArray());
    if (result.getDifferingRowKeysCount() < Limits.MAX_DIFFERING_ROW_COUNT
        && !result.getDifferingRowKeysList().contains(rowKey)) {
      result.addDifferingRowKeys(rowKey);
    }
  }

  private CompletableFuture<VerifyStandbyResponse> findHashedKeys() {
    if (absentKeys.isEmpty()) {
      return completedFuture(result.build());
    }
    AbsentKey absent = absentKeys.remove(0);
    Slice hashedKey = EntryKey.computeHashedKey(absent.key).getBytes();
    return StateScan.readPage(
            state,
            startRowKey,
            endRowKey,
            CopyPoints.create(hashedKey),
            /* byteLimit= */ 1,
            /* isKeysOnly= */ true)
        .thenCompose(
            page -> {
              EntryCursor entry = CopyPoints.wrapEntries(page);
              if (!(entry.next() && entry.getKey().compare(hashedKey) == 0)
                  && absent.expiryTimestampMillis >= page.getCutoffMillis()) {
                addDifference(absent.key);
              }
              return findHashedKeys();
            });
  }

  /** Visits the live cells of a page's unhashed entries in the interval, before {@code end}. */
  private final class LiveCells {
    final VersionCursor cell = new VersionCursor();
    private final EntryCursor entry;
    private final @Nullable CopyPoint end;
    private final long cutoffMillis;
    boolean isFirstOfEntry;

    LiveCells(StatePage page, @Nullable CopyPoint end, long cutoffMillis) {
      entry = CopyPoints.wrapEntries(page);
      this.end = end;
      this.cutoffMillis = cutoffMillis;
    }

    Slice getKey() {
      return entry.getKey();
    }

    boolean advance() throws IOException {
      isFirstOfEntry = false;
      do {
        while (!cell.next()) {
          if (!advanceEntry()) {
            return false;
          }
          isFirstOfEntry = true;
        }
      } while (cell.hasFlag(Version.CELL_TOMBSTONE)
          || cell.getExpiryTimestampMillis() < cutoffMillis);
      return end == null
          || (CopyPoints.isWithinRow(end, getKey())
              ? cell.getName().compare(ByteStrings.getSharedArray(end.getColumn())) < 0
              : CopyPoints.hasReached(end, getKey()));
    }

    private boolean advanceEntry() throws IOException {
      while (entry.nextChecked()) {
        if (!EntryKey.isValid(getKey()) || !Version.isValid(entry.getValue())) {
          throw new IOException("an entry of a state page is malformed");
        }
        if (!EntryKey.isHashed(getKey())
            && CopyPoints.containsRow(
                startRowKey, endRowKey, EntryKey.sliceRowKey(getKey(), new Slice()))) {
          cell.wrap(entry.getValue());
          return true;
        }
      }
      return false;
    }

    int comparePosition(LiveCells other) {
      int order = getKey().compare(other.getKey());
      return order != 0 ? order : cell.getName().compare(other.cell.getName());
    }

    boolean hasContentOf(LiveCells other) {
      return cell.getValue().compare(other.cell.getValue()) == 0
          && cell.getTimestampMillis() == other.cell.getTimestampMillis()
          && cell.getExpiryTimestampMillis() == other.cell.getExpiryTimestampMillis();
    }
  }
}
