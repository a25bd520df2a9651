package io.rowshard.storage;

import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.run.RunSummary;
import java.util.function.Supplier;

/**
 * Applies the {@link StorageClock} and the table's options to one range. Neither its timestamps nor
 * its row cutoff ever decrease, and runs carry both to the next owner.
 */
final class RangeClock {
  private final StorageClock clock;

  private final Supplier<TableInfo> table;
  private long nowMillis = RunSummary.NO_TIMESTAMP + 1;
  private long rowCutoffMillis;

  /** The part of {@link #rowCutoffMillis} that may have been applied to runs. */
  private long retentionCutoffMillis;

  private boolean isRowExpirySuspended;

  RangeClock(StorageClock clock, Supplier<TableInfo> table) {

    this.clock = clock;
    this.table = table;
  }

  void advanceTo(long timestampMillis) {
    nowMillis = Math.max(nowMillis, timestampMillis);
  }

  void advanceTo(RunSummary summary) {
    advanceTo(summary.clockMillis());
    rowCutoffMillis = Math.max(rowCutoffMillis, summary.rowCutoffMillis());
    retentionCutoffMillis = Math.max(retentionCutoffMillis, summary.rowCutoffMillis());
  }

  /** Returns the timestamp for a write, which is never already expired. */
  long readMillis() {
    advanceTo(Math.max(clock.getTimestampMillis(), clock.getExpiryTimeMillis()));
    TableInfo info = table.get();
    advanceTo(Math.max(info.getExpiredBeforeMillis(), TableExpiry.findSnapshotStartMillis(info)));
    return nowMillis;
  }

  TableInfo getTable() {
    return table.get();
  }

  /** Returns the table's time to live, or 0 for none. */
  long getTimeToLiveMillis() {
    return table.get().getOptions().getTimeToLiveMillis();
  }

  /** While it is suspended, {@link #readCutoffs} expires no row, so nothing may reveal one. */
  void setRowExpirySuspended(boolean isSuspended) {
    isRowExpirySuspended = isSuspended;
  }

  /** Returns the cutoffs below which flushes and compactions may remove entries. */
  Cutoffs readRetentionCutoffs() {
    long retentionMillis = clock.getRetentionTimeMillis();
    TableInfo info = table.get();
    retentionCutoffMillis =
        Math.max(retentionCutoffMillis, TableExpiry.computeRowCutoffMillis(info, retentionMillis));
    Cutoffs cutoffs = readCutoffs();
    return new Cutoffs(
        cutoffs.nowMillis(),
        Math.min(cutoffs.rowMillis(), retentionCutoffMillis),
        TableExpiry.computeKeyCutoffMillis(info, retentionMillis));
  }

  /**
   * Returns the cutoff below which a cell is {@linkplain StorageClock#getDueExpiryTimeMillis
   * overdue} unless it has expired, or 0 if none is.
   */
  long readOverdueCutoffMillis() {
    long dueMillis = clock.getDueExpiryTimeMillis();
    return getTimeToLiveMillis() > 0 && dueMillis > clock.getExpiryTimeMillis()
        ? TableExpiry.computeRowCutoffMillis(table.get(), dueMillis)
        : 0;
  }

  Cutoffs readCutoffs() {
    long expiryMillis = clock.getExpiryTimeMillis();
    TableInfo info = table.get();
    rowCutoffMillis =
        Math.max(rowCutoffMillis, TableExpiry.computeRowCutoffMillis(info, expiryMillis));
    return new Cutoffs(
        readMillis(),
        isRowExpirySuspended ? 0 : rowCutoffMillis,
        TableExpiry.computeKeyCutoffMillis(info, expiryMillis));
  }
}
