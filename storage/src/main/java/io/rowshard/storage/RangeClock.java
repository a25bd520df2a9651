package io.rowshard.storage;

import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.Replication.Role;
import io.rowshard.protocol.proto.SourceCursor;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.run.RunSummary;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link StorageClock} and the table's options to one range. Neither its write time nor
 * its row cutoff ever decrease, and runs carry both to the next owner. The <em>cell time</em>,
 * which readers see, is the write time unless wrong clocks have left that far ahead.
 */
final class RangeClock {
  /** The most by which a cell's timestamp is raised to keep it from decreasing. */
  static final long MAX_RAISE_MILLIS = 5_000;

  private final StorageClock clock;
  private final FeatureGate features;
  private final Supplier<TableInfo> table;
  private long nowMillis = RunSummary.NO_TIMESTAMP + 1;

  /** The cluster time, without its backward steps of up to {@link #MAX_RAISE_MILLIS}. */
  private long clusterMillis;

  private long skewedWriteMillis;
  private long rowCutoffMillis;

  /** The part of {@link #rowCutoffMillis} that may have been applied to runs. */
  private long retentionCutoffMillis;

  private boolean isRowExpirySuspended;

  /** The primary's row cutoff as of the changes that the range has, and the scope of those. */
  private long sourceCutoffMillis;

  private SourceCursor.Scope sourceScope = SourceCursor.Scope.getDefaultInstance();

  /** The highest row cutoff of the primary with which any page has arrived. */
  private long highestSourceCutoffMillis;

  /** The cutoff by which a full cluster has expired cells without the primary's changes, or 0. */
  private long forcedCutoffMillis;

  RangeClock(StorageClock clock, FeatureGate features, Supplier<TableInfo> table) {
    this.clock = clock;
    this.features = features;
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

  /** Returns the write time, which is never already expired. */
  long readMillis() {
    TableInfo info = table.get();
    long minMillis =
        Math.max(
            Math.max(clock.getExpiryTimeMillis(), rowCutoffMillis),
            Math.max(info.getExpiredBeforeMillis(), TableExpiry.findSnapshotStartMillis(info)));
    long timestampMillis = clock.getTimestampMillis();
    long readingMillis = Math.max(timestampMillis, minMillis);
    if (readingMillis > clusterMillis || clusterMillis - readingMillis > MAX_RAISE_MILLIS) {
      clusterMillis = readingMillis;
    }
    advanceTo(readingMillis);
    if (nowMillis - timestampMillis > MAX_RAISE_MILLIS) {
      raiseSkewedWriteMillis(nowMillis);
    }
    return nowMillis;
  }

  /** Returns the cell time at the last reading of the write time. It is not expired either. */
  long getCellMillis() {
    return nowMillis - clusterMillis > MAX_RAISE_MILLIS
            && features.isEnabled(Feature.CELL_TIMESTAMP_RULE)
        ? clusterMillis
        : nowMillis;
  }

  /** Returns the highest write time that was far ahead of the cluster time, or 0. */
  long getSkewedWriteMillis() {
    return skewedWriteMillis;
  }

  void raiseSkewedWriteMillis(long writeMillis) {
    skewedWriteMillis = Math.max(skewedWriteMillis, writeMillis);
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

  void setSourceCutoff(SourceCursor.Scope scope, long cutoffMillis) {
    sourceScope = scope;
    sourceCutoffMillis = cutoffMillis;
  }

  void raiseHighestSourceCutoff(long cutoffMillis) {
    highestSourceCutoffMillis = Math.max(highestSourceCutoffMillis, cutoffMillis);
  }

  /** Returns the row cutoff at the primary's last mirrored expiry time, or 0 unless a standby. */
  long computeMirroredCutoffMillis() {
    TableInfo info = table.get();
    return ReplicationRoles.isStandby(info)
        ? TableExpiry.computeRowCutoffMillis(info, findRetentionTimeMillis(info))
        : 0;
  }

  /** Expires the cells below {@code cutoffMillis}, although the primary may have renewed them. */
  void forceCutoff(long cutoffMillis) {
    forcedCutoffMillis = Math.max(forcedCutoffMillis, cutoffMillis);
    rowCutoffMillis = Math.max(rowCutoffMillis, cutoffMillis);
  }

  long getForcedCutoffMillis() {
    return forcedCutoffMillis;
  }

  /** See {@link StandbySink#hasUnconfirmedExpiry}. */
  boolean hasUnconfirmedExpiry() {
    return forcedCutoffMillis > findPeerCutoffMillis(table.get());
  }

  /** A standby purges only once it has the changes from before the table's stored cutoff. */
  void startPurge() {
    rowCutoffMillis = Math.max(rowCutoffMillis, table.get().getExpiredBeforeMillis());
  }

  /**
   * Returns whether the peer may have renewed a cell or prolonged its time to live, so that the
   * range cannot expire it alone.
   */
  private static boolean dependsOnPeer(TableInfo info) {
    return ReplicationRoles.isReadOnly(info) && !ReplicationRoles.hasRole(info, Role.FENCED);
  }

  private boolean hasSourceCutoff(TableInfo info) {
    return ReplicationRoles.isStandby(info)
        && sourceScope.getReplicationId() == info.getReplication().getReplicationId()
        && sourceScope.getGeneration() == info.getReplication().getGeneration();
  }

  /** Returns a row cutoff below which the peer changes no cell that the range has. */
  private long findPeerCutoffMillis(TableInfo info) {
    if (ReplicationRoles.hasRole(info, Role.DRAINING)) {
      return TableExpiry.computeRowCutoffMillis(
          info, info.getReplication().getRetentionTimeMillis());
    }
    return hasSourceCutoff(info) ? sourceCutoffMillis : 0;
  }

  private long findRetentionTimeMillis(TableInfo info) {
    return ReplicationRoles.isReadOnly(info)
        ? Math.min(clock.getRetentionTimeMillis(), info.getReplication().getRetentionTimeMillis())
        : clock.getRetentionTimeMillis();
  }

  /** Returns the cutoffs below which flushes and compactions may remove entries. */
  Cutoffs readRetentionCutoffs() {
    TableInfo info = table.get();
    long retentionMillis = findRetentionTimeMillis(info);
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
   * overdue} unless it has expired, or 0 if none is. Until the primary has sent its cutoff, that is
   * every cell which an earlier owner may have hidden.
   */
  long readOverdueCutoffMillis() {
    long dueMillis = clock.getDueExpiryTimeMillis();
    TableInfo info = table.get();
    if (dependsOnPeer(info) && !hasSourceCutoff(info)) {
      return TableExpiry.computeRowCutoffMillis(
          info, Math.max(dueMillis, clock.getExpiryTimeMillis()));
    }
    return getTimeToLiveMillis() > 0 && dueMillis > clock.getExpiryTimeMillis()
        ? TableExpiry.computeRowCutoffMillis(info, dueMillis)
        : 0;
  }

  /**
   * Returns the overdue cutoff of a read as a function of a row's last write time, or null if no
   * cell is overdue. A standby's rows can be ahead of its cutoff, which needs a complete page for
   * all keys. A cell that may have expired before its row's last write is then overdue too, because
   * the primary may never have had that row.
   */
  @Nullable LongUnaryOperator readOverdueCutoffs() {
    long cutoffMillis = readOverdueCutoffMillis();
    TableInfo info = table.get();
    long highestMillis = highestSourceCutoffMillis;
    if (highestMillis > sourceCutoffMillis && hasSourceCutoff(info)) {
      return writeMillis ->
          Math.max(
              cutoffMillis,
              Math.min(highestMillis, TableExpiry.computeRowCutoffMillis(info, writeMillis)));
    }
    return cutoffMillis == 0 ? null : writeMillis -> cutoffMillis;
  }

  Cutoffs readCutoffs() {
    long expiryMillis = clock.getExpiryTimeMillis();
    TableInfo info = table.get();
    long cutoffMillis = TableExpiry.computeRowCutoffMillis(info, expiryMillis);
    if (dependsOnPeer(info)) {
      cutoffMillis = Math.min(cutoffMillis, findPeerCutoffMillis(info));
    }
    rowCutoffMillis = Math.max(rowCutoffMillis, cutoffMillis);
    return new Cutoffs(
        readMillis(),
        isRowExpirySuspended ? 0 : rowCutoffMillis,
        TableExpiry.computeKeyCutoffMillis(info, expiryMillis));
  }
}
