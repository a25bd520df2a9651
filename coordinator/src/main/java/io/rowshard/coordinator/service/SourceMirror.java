package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.coordinator.clock.SourceLag;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyProgressResponse.RangeProgress;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.stream.Positions;
import io.rowshard.protocol.stream.TickTerms;
import io.rowshard.runtime.EventLoop;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the options and the schema of a primary to its standby, for one generation. Each change of
 * the primary's entry raises its tick, so a tick and its term identify the entry's whole history.
 */
final class SourceMirror {
  /** The standby's state when it asked for a report, which must therefore cover its positions. */
  record Request(
      StandbyRecord standby, RangeProgress furthestRange, long sendNanos, long sendMillis) {
    /** Returns the lowest position whose term the report must name. */
    long getHistoryPosition() {
      return LongStream.of(
              standby.getPosition(), standby.getMirroredPosition(), furthestRange.getPosition())
          .filter(position -> position != 0)
          .min()
          .orElse(Long.MAX_VALUE);
    }
  }

  private final EventLoop loop;
  private final Metadata metadata;
  private final Table table;

  // Map versions of the primary's entry.
  private long adoptedVersion;
  private long enforcedVersion;

  /** The request of the last report that was mirrored with its schema. */
  private @Nullable Request completeRequest;

  private long completeMillis;

  SourceMirror(ReplicationContext context, Table table) {
    loop = context.loop();
    metadata = context.metadata();
    this.table = table;
  }

  /** Returns the standby's entry after {@code report}, which the caller stores in this batch. */
  TableInfo mirrorReport(Request request, ReplicationReport report) {
    StandbyRecord sent = request.standby;
    RangeProgress furthest = request.furthestRange;
    boolean isRolledBack =
        isOutsideHistory(report, sent.getPosition(), sent.getTermId())
            || isOutsideHistory(report, sent.getMirroredPosition(), sent.getMirroredTermId());
    if (!isRolledBack && isOutsideHistory(report, furthest.getPosition(), furthest.getTermId())) {
      isRolledBack = true;
      storePosition(furthest.getPosition(), furthest.getTermId()); // A new term has no answers.
    }
    TableInfo.Builder info = table.getInfo().toBuilder();
    info.getReplicationBuilder().setSourceRolledBack(isRolledBack);
    if (isRolledBack) {
      return info.build();
    }
    updateEnforcedVersion();
    TableInfo source = report.getTable();
    adoptedVersion = source.getMapVersion();
    storePosition(
        Positions.getTickStart(Positions.getTick(report.getEndPosition()) - 1),
        new TickTerms(report.getTickTermsList()).getLastTermId());
    // Only the old schema hides the cells of a removed column prefix until their deletes arrive.
    if (table.record.getStandby().getPosition() >= source.getReplication().getSchemaPosition()) {
      info.setSchema(source.getSchema())
          .clearColumnPrefixes()
          .addAllColumnPrefixes(source.getColumnPrefixesList());
    }
    if (RoleTransitions.hasSchema(info, source)) {
      completeRequest = request;
      completeMillis = Math.min(request.sendMillis, report.getTimeMillis());
    }
    boolean storesLag = metadata.getClusterVersion().isEnabled(Feature.SOURCE_LAG);
    if (!storesLag) {
      // The standby's own pauses would accept events whose expired keys a copy has omitted.
      info.clearExpiryPauses();
    }
    TableInfo mirrored = RoleTransitions.mirrorOptions(info.build(), report);
    if (storesLag) {
      long elapsedMillis = NANOSECONDS.toMillis(loop.getMonotonicNanos() - request.sendNanos);
      long expiryTimeMillis = metadata.getExpiryTimeMillis() - elapsedMillis;
      metadata.putStandbyRecord(
          table,
          SourceLag.measureLag(
              table.record.getStandby(), mirrored, report, expiryTimeMillis, request.sendMillis));
    }
    return mirrored;
  }

  private void storePosition(long position, long termId) {
    metadata.putStandbyRecord(
        table,
        table.record.getStandby().toBuilder()
            .setMirroredPosition(position)
            .setMirroredTermId(termId)
            .build());
  }

  /** A term that has been pruned, or that release 0.3.0 omits, leaves the last result unchanged. */
  private boolean isOutsideHistory(ReplicationReport report, long position, long termId) {
    if (position == 0) {
      return false;
    }
    long sourceTermId = new TickTerms(report.getTickTermsList()).findTermId(position);
    return position >= report.getEndPosition()
        || ((termId == 0 || sourceTermId == 0)
            ? table.getInfo().getReplication().getSourceRolledBack()
            : termId != sourceTermId);
  }

  private void updateEnforcedVersion() {
    if (enforcedVersion != adoptedVersion
        && TableChangeEnforcer.findWaitReason(metadata, table.getInfo().getMapVersion()) == null) {
      enforcedVersion = adoptedVersion;
    }
  }

  /** Returns a time of both clusters before which every change of the entry is mirrored, or 0. */
  long getCompleteMillis() {
    return completeMillis;
  }

  void addToReport(ReplicationReport.Builder report) {
    updateEnforcedVersion();
    report
        .setMirroredMapVersion(enforcedVersion)
        .setMirrorAgeMillis(
            completeRequest == null
                ? Long.MAX_VALUE
                : NANOSECONDS.toMillis(loop.getMonotonicNanos() - completeRequest.sendNanos));
  }
}
