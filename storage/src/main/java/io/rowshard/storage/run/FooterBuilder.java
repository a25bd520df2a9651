package io.rowshard.storage.run;

import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.proto.NamespaceStatistics;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.protocol.proto.SampledRow;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Collects a run's statistics, key intervals and hash sample from its entries, in key order. */
final class FooterBuilder {
  private static final int SAMPLED_ROW_COUNT = 128;
  private static final Comparator<SampledRow> HASH_ORDER =
      Comparator.comparingLong(SampledRow::getKeyHash);

  private final NamespaceStatistics.Builder rows = NamespaceStatistics.newBuilder();
  private final NamespaceStatistics.Builder idempotencyKeys = NamespaceStatistics.newBuilder();
  private final KeyIntervalBuilder rowIntervals;

  /** Has no gaps, which would only separate the keys of different rows. */
  private final KeyIntervalBuilder keyIntervals = new KeyIntervalBuilder(1, 0);

  private final boolean hasRowSample;
  private final PriorityQueue<SampledRow> sample = new PriorityQueue<>(HASH_ORDER.reversed());
  private final GarbageSampleBuilder garbage = new GarbageSampleBuilder();
  private final VersionCursor cell = new VersionCursor();

  /** Those of the current entry's namespace. */
  private NamespaceStatistics.Builder statistics = rows;

  /** The current entry, if it belongs in the sample. */
  private SampledRow.@Nullable Builder sampledRow;

  // Of the current entry.
  private boolean isRow;
  private long entryKeyHash;
  private boolean hidesOlder;
  private boolean hasCells;
  private boolean hasPlainFingerprint;
  private long entryBytes;

  private long maxRowCellMillis;
  private long maxKeyCellMillis;
  private long maxEventTimeMillis;
  private boolean hasOnlyGuardedCells = true;

  FooterBuilder(int minGapRatio, boolean hasRowSample) {
    this.hasRowSample = hasRowSample;
    rowIntervals = new KeyIntervalBuilder(minGapRatio, KeyIntervalBuilder.MAX_GAP_COUNT);
  }

  /** Starts an entry, whose version has the header of {@code firstFragment}. */
  void startEntry(Slice key, long keyHash, Slice firstFragment) {
    isRow = Namespace.of(key) == Namespace.ROW;
    entryKeyHash = keyHash;
    hidesOlder = Version.hasFlag(firstFragment, Version.HIDES_OLDER);
    hasOnlyGuardedCells &= !(isRow && hidesOlder);
    hasCells = false;
    hasPlainFingerprint =
        Version.hasFlag(firstFragment, Version.HAS_FINGERPRINT) && !EntryKey.isHashed(key);
    entryBytes = 0;
    (isRow ? rowIntervals : keyIntervals).addKey(key);
    statistics = isRow ? rows : idempotencyKeys;
    long timestampMillis = Version.getTimestampMillis(firstFragment);
    if (statistics.getEntryCount() == 0) {
      statistics.setOldestTimestampMillis(Long.MAX_VALUE);
    }
    statistics.setEntryCount(statistics.getEntryCount() + 1);
    statistics.setNewestTimestampMillis(
        Math.max(statistics.getNewestTimestampMillis(), timestampMillis));
    if (isRow
        && hasRowSample
        && (sample.size() < SAMPLED_ROW_COUNT || keyHash < sample.element().getKeyHash())) {
      sampledRow =
          SampledRow.newBuilder()
              .setKeyHash(keyHash)
              .setTimestampMillis(timestampMillis)
              .setHidesOlder(hidesOlder);
    }
    addRawBytes(EntryCursor.HEADER_BYTES + key.getLength() + Version.HEADER_BYTES);
  }

  /** Adds the cells of the current entry's version, or of its next fragment. */
  void addCells(Slice fragment) {
    int cellsBytes = fragment.getLength() - Version.HEADER_BYTES;
    addRawBytes(cellsBytes);
    if (!Version.hasFlag(fragment, Version.HAS_CELL_FLAGS)) {
      addCellTimestamp(Version.getTimestampMillis(fragment));
    }
    // The first cells share the entry's key and headers, in proportion to their sizes.
    double sizeFactor = hasCells ? 1 : (double) entryBytes / Math.max(1, cellsBytes);
    hasCells |= cellsBytes > 0;
    int cellOffset = fragment.getOffset() + Version.HEADER_BYTES;
    for (cell.wrap(fragment); cell.next(); cellOffset = cell.getValue().getEndOffset()) {
      addCellTimestamp(cell.getTimestampMillis());
      if (isRow) {
        hasOnlyGuardedCells &=
            cell.hasFlag(Version.CELL_GUARDED) && !cell.hasFlag(Version.CELL_TOMBSTONE);
        int cellBytes = cell.getValue().getEndOffset() - cellOffset;
        garbage.addCell(entryKeyHash, cell, Math.round(sizeFactor * cellBytes));
      } else {
        maxEventTimeMillis =
            Math.max(maxEventTimeMillis, cell.getMaxEventTimeMillis(hasPlainFingerprint));
      }
      if (sampledRow != null) {
        if (sampledRow.getCellCount() == 0) {
          sampledRow.setFirstColumnHash((int) cell.getName().computeHash());
        }
        // A merge may keep a delete marker, and would be repeated if that counted as garbage.
        boolean isTombstone = cell.hasFlag(Version.CELL_TOMBSTONE) && !cell.isDeleteMarker();
        sampledRow
            .setCellCount(sampledRow.getCellCount() + 1)
            .setTombstone(sampledRow.getTombstone() || isTombstone);
      }
    }
    cell.clear();
  }

  void endEntry() {
    if (isRow) {
      garbage.addRow(entryKeyHash, entryBytes, hidesOlder, hasCells);
    }
    if (sampledRow != null) {
      sample.add(
          sampledRow
              .setTombstone(sampledRow.getTombstone() || sampledRow.getCellCount() == 0)
              .build());
      sampledRow = null;
      if (sample.size() > SAMPLED_ROW_COUNT) {
        sample.remove();
      }
    }
  }

  private void addRawBytes(int byteCount) {
    entryBytes += byteCount;
    statistics.setRawBytes(statistics.getRawBytes() + byteCount);
    if (sampledRow != null) {
      sampledRow.setRawBytes(sampledRow.getRawBytes() + byteCount);
    }
  }

  private void addCellTimestamp(long timestampMillis) {
    long knownMillis = Math.max(timestampMillis, RunSummary.NO_TIMESTAMP + 1);
    statistics.setOldestTimestampMillis(
        Math.min(statistics.getOldestTimestampMillis(), knownMillis));
    if (isRow) {
      maxRowCellMillis = Math.max(maxRowCellMillis, timestampMillis);
    } else {
      maxKeyCellMillis = Math.max(maxKeyCellMillis, timestampMillis);
    }
  }

  /** Returns by how much the highest timestamp of a cell exceeds the newest write time, or 0. */
  long getLeadMillis(Namespace namespace) {
    return Math.max(
        0,
        namespace == Namespace.ROW
            ? maxRowCellMillis - rows.getNewestTimestampMillis()
            : maxKeyCellMillis - idempotencyKeys.getNewestTimestampMillis());
  }

  /** Returns by how much all event times precede the newest key's write time, or 0 if by little. */
  long getEventLagMillis() {
    long lagMillis = idempotencyKeys.getNewestTimestampMillis() - maxEventTimeMillis;
    return lagMillis > LossBounds.MAX_UNRECORDED_LEAD_MILLIS ? lagMillis : 0;
  }

  /** Bounds the timestamps of the rows' cells, if their write times would overstate them. */
  void addBackfillBounds(RunFooter.Builder footer) {
    if (maxRowCellMillis < rows.getNewestTimestampMillis()) {
      footer.setCellEndMillis(maxRowCellMillis + 1).setOnlyGuardedCells(hasOnlyGuardedCells);
    }
  }

  RunSample buildSample() {
    return RunSample.newBuilder()
        .addAllRows(sample.stream().sorted(HASH_ORDER).toList())
        .setGarbage(garbage.buildSample())
        .build();
  }

  /** Returns a footer that lacks only the offsets of the checkpoint and the sample. */
  RunFooter.Builder buildFooter(long rowsEndOffset, long directoryOffset) {
    return RunFooter.newBuilder()
        .setDirectoryOffset(directoryOffset)
        .setRows(rows.setStoredBytes(rowsEndOffset))
        .setIdempotencyKeys(idempotencyKeys.setStoredBytes(directoryOffset - rowsEndOffset))
        .addAllIntervalBounds(rowIntervals.buildBounds())
        .addAllIntervalBounds(keyIntervals.buildBounds());
  }
}
