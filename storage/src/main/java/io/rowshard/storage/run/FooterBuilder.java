package io.rowshard.storage.run;

import io.rowshard.protocol.proto.NamespaceStatistics;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.protocol.proto.SampledRow;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.util.Comparator;
import java.util.PriorityQueue;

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

  private final PriorityQueue<SampledRow> sample = new PriorityQueue<>(HASH_ORDER.reversed());
  private final VersionCursor cell = new VersionCursor();

  // The bounds of the timestamps in the current entry's fragments.
  private long oldestMillis = Long.MAX_VALUE;
  private long newestMillis = Long.MIN_VALUE;

  FooterBuilder(int minGapRatio) {
    rowIntervals = new KeyIntervalBuilder(minGapRatio, KeyIntervalBuilder.MAX_GAP_COUNT);
  }

  /** Adds the timestamps of the next entry's version, or of one of its fragments. */
  void addTimestamps(Slice version) {
    addTimestamp(Version.getTimestampMillis(version));
    if (Version.hasFlag(version, Version.HAS_CELL_FLAGS)) {
      for (cell.wrap(version); cell.next(); ) {
        addTimestamp(cell.getTimestampMillis());
      }
    }
  }

  private void addTimestamp(long timestampMillis) {
    oldestMillis = Math.min(oldestMillis, timestampMillis);
    newestMillis = Math.max(newestMillis, timestampMillis);
  }

  /** Ends an entry, whose version of {@code versionBytes} starts with {@code firstFragment}. */
  void addEntry(Slice key, long keyHash, Slice firstFragment, long versionBytes) {
    boolean isRow = Namespace.of(key) == Namespace.ROW;
    NamespaceStatistics.Builder statistics = isRow ? rows : idempotencyKeys;
    if (statistics.getEntryCount() > 0) {
      addTimestamp(statistics.getOldestTimestampMillis());
      addTimestamp(statistics.getNewestTimestampMillis());
    }
    long rawBytes = EntryCursor.HEADER_BYTES + key.getLength() + versionBytes;
    statistics
        .setEntryCount(statistics.getEntryCount() + 1)
        .setRawBytes(statistics.getRawBytes() + rawBytes)
        .setOldestTimestampMillis(oldestMillis)
        .setNewestTimestampMillis(newestMillis);
    oldestMillis = Long.MAX_VALUE;
    newestMillis = Long.MIN_VALUE;
    (isRow ? rowIntervals : keyIntervals).addKey(key);
    if (isRow && (sample.size() < SAMPLED_ROW_COUNT || keyHash < sample.element().getKeyHash())) {
      sampleRow(keyHash, firstFragment, rawBytes);
    }
  }

  private void sampleRow(long keyHash, Slice version, long rawBytes) {
    boolean hasCell = cell.wrap(version).next();
    sample.add(
        SampledRow.newBuilder()
            .setKeyHash(keyHash)
            .setRawBytes(rawBytes)
            .setTimestampMillis(Version.getTimestampMillis(version))
            .setHidesOlder(Version.hasFlag(version, Version.HIDES_OLDER))
            .setTombstone(!hasCell || cell.hasFlag(Version.CELL_TOMBSTONE))
            .setFirstColumnHash(hasCell ? (int) cell.getName().computeHash() : 0)
            .build());
    if (sample.size() > SAMPLED_ROW_COUNT) {
      sample.remove();
    }
  }

  RunSample buildSample() {
    return RunSample.newBuilder().addAllRows(sample.stream().sorted(HASH_ORDER).toList()).build();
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
