package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.Replication.Role;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one table's side of a replication: it reads the peer, collects a standby's progress, and
 * advances a promotion. The roles are stored, so a new term continues where this one stops.
 */
final class ReplicationLink {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationLink.class);

  private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** No side takes writes during a change of roles, so each of its steps is polled faster. */
  private static final long TRANSITION_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** The owners are asked this long before the round that uses their answers. */
  private static final long PROGRESS_LEAD_NANOS = MILLISECONDS.toNanos(100);

  /** A switchover needs a standby that is this current, and is aborted after twice as long. */
  private static final long MAX_SWITCH_LAG_MILLIS = 10_000;

  private final ReplicationContext context;
  private final Metadata metadata;
  private final Table table;
  private final long replicationId;
  private final PeerCluster peer;

  // These four belong to the present generation.
  private StandbyProgress progress;
  private StandbyPurges purges;
  private @Nullable ReplicationReport peerReport;
  private @Nullable String peerFailure;

  /** How far the peer's time was behind this cluster's at the last report, or 0 if it was not. */
  private long peerSetbackMillis;

  /** The earlier of both clusters' times before the peer built its last report. */
  private long peerReportMillis;

  private boolean isPeerFenced;
  private boolean isReadingPeer;
  private long nextRoundNanos;
  private boolean hasAskedOwners;
  private boolean isClosed;

  // These belong to the present role.
  private Role role;
  private long roleStartNanos;

  /** While switching: a position that no change of the drained primary exceeds, or 0. */
  private long endPosition;

  /** While promoting: whether {@link #progress} was started after the last server had stopped. */
  private boolean isProgressFinal;

  private String abortReason = "the promotion was aborted";

  ReplicationLink(ReplicationContext context, Table table) {
    this.context = context;
    this.table = table;
    metadata = context.metadata();
    replicationId = getReplication().getReplicationId();
    peer = new PeerCluster(context.loop(), context.network(), getReplication().getPeerClusterId());
    progress = createProgress();
    purges = new StandbyPurges(context, table);
    role = getReplication().getRole();
    roleStartNanos = context.loop().getMonotonicNanos();
  }

  private Replication getReplication() {
    return table.getInfo().getReplication();
  }

  private StandbyProgress createProgress() {
    return new StandbyProgress(
        context.loop(),
        table,
        address -> new RpcChannel(context.loop(), context.network(), address));
  }

  /** Returns false once the table is dropped, or has another replication or none. */
  boolean isCurrent() {
    return !isClosed && getReplication().getReplicationId() == replicationId;
  }

  /** Call this at each tick. */
  void runDueRound() {
    long nowNanos = context.loop().getMonotonicNanos();
    askOwnersIfDue(nowNanos);
    if (nowNanos >= nextRoundNanos) {
      runRound(nowNanos);
      hasAskedOwners = false;
      askOwnersIfDue(nowNanos);
    }
  }

  private void askOwnersIfDue(long nowNanos) {
    if (!hasAskedOwners
        && nowNanos >= nextRoundNanos - PROGRESS_LEAD_NANOS
        && ReplicationRoles.isStandby(table.getInfo())) {
      hasAskedOwners = true;
      progress.askOwners();
    }
  }

  private void runRound(long nowNanos) {
    boolean isInTransition =
        ReplicationRoles.hasRole(table.getInfo(), Role.SWITCHING, Role.PROMOTING, Role.DRAINING);
    nextRoundNanos = nowNanos + (isInTransition ? TRANSITION_INTERVAL_NANOS : ROUND_INTERVAL_NANOS);
    if (!isReadingPeer) {
      isReadingPeer = true;
      // The peer must not see a replication whose creation may be lost.
      context.committer().runAfterCommit(this::readPeer);
    }
    if (ReplicationRoles.isStandby(table.getInfo())) {
      advanceStandby();
    }
  }

  private void readPeer() {
    if (!isCurrent()) {
      return;
    }
    int generation = getReplication().getGeneration();
    long sendMillis = context.getTimeMillis();
    context
        .loop()
        .observe(
            peer.describeTable(
                getReplication().getPeerAddressesList(),
                table.getInfo().getName(),
                /* includesSplitKeys= */ false),
            report -> {
              if (isCurrent() && !getReplication().getAttached() && !hasOwnReplication(report)) {
                attachToPeer(report);
                return;
              }
              isReadingPeer = false;
              if (isCurrent() && generation == getReplication().getGeneration()) {
                peerReportMillis = Math.min(sendMillis, report.getTimeMillis());
                peerSetbackMillis = sendMillis - peerReportMillis;
                applyReport(report);
                context.committer().scheduleBatch();
              }
            },
            this::recordPeerFailure);
  }

  private boolean hasOwnReplication(ReplicationReport report) {
    return report.getTable().getReplication().getReplicationId() == replicationId;
  }

  private void recordPeerFailure(IOException failure) {
    isReadingPeer = false;
    peerFailure =
        "the other cluster %s: %s"
            .formatted(
                RpcException.getCode(failure) == Code.INVALID_ARGUMENT
                    ? "refuses"
                    : "does not answer",
                failure.getMessage());
  }

  private void attachToPeer(ReplicationReport report) {
    AdminRequest.Builder request =
        AdminRequest.newBuilder().setBaseMapVersion(report.getTable().getMapVersion());
    request
        .getReplicationCommandBuilder()
        .setTableName(table.getInfo().getName())
        .getAttachBuilder()
        .setReplicationId(replicationId)
        .setClusterId(metadata.getClusterId())
        .addAllAddresses(context.listAddresses());
    context
        .loop()
        .observe(
            peer.sendCommand(getReplication().getPeerAddressesList(), request.build()),
            attached -> readPeer(),
            this::recordPeerFailure);
  }

  private void applyReport(ReplicationReport report) {
    if (!hasOwnReplication(report)) {
      peerFailure =
          "the other cluster has deleted the replication or dropped the table; run 'replication delete' here";
      if (role == Role.PRIMARY) {
        LOG.info("The standby of table '{}' is gone", table.describeName());
        putInfo(table.getInfo().toBuilder().clearReplication().build());
      }
      return;
    }
    putInfo(
        RoleTransitions.applyReport(
            table.getInfo(), report, metadata.getExpiryTimeMillis(), table::findLastLossNumber));
    Replication other = report.getTable().getReplication();
    peerReport = null;
    if (other.getGeneration() < getReplication().getGeneration()) {
      isPeerFenced = other.getRole() == Role.FENCED;
      peerFailure =
          isPeerFenced
              ? "the former primary is fenced, and is no standby"
              : "the other table is still in generation " + other.getGeneration();
      return;
    }
    if (role == Role.FENCED) {
      peerFailure = ReplicationRoles.describeReadOnly(table.getInfo());
      return;
    }
    peerReport = report;
    peerFailure = null;
    if (ReplicationRoles.isSource(table.getInfo())) {
      StandbyRecord.Builder standby = report.getStandby().toBuilder();
      // After a rollback, the standby's position may be one of a lost future.
      if (metadata.getTickTerms().findTermId(standby.getPosition()) != standby.getTermId()) {
        standby.clearPosition().clearTermId();
      }
      metadata.putStandbyRecord(table, standby.build());
      return;
    }
    purges.recordSource(report);
    if (role == Role.SWITCHING
        && endPosition == 0
        && report.getDrained()
        && other.getSwitchToken() == getReplication().getSwitchToken()) {
      endPosition = report.getEndPosition();
    }
  }

  private void putInfo(TableInfo info) {
    if (info.equals(table.getInfo())) {
      return;
    }
    Replication replication = info.getReplication();
    TableRecord.Builder record = table.record.toBuilder().setTable(info);
    if (replication.getGeneration() != getReplication().getGeneration()) {
      record.setStandby(
          StandbyRecord.newBuilder()
              .setWatermarkMillis(replication.getHandover().getWatermarkMillis())
              .setPurgedVersion(
                  replication.hasHandover() ? replication.getSourcePurgeVersion() : 0));
      restartProgress();
      purges = new StandbyPurges(context, table);
      peerReport = null;
    }
    metadata.putTable(record);
    if (info.hasReplication() && replication.getRole() != role) {
      role = replication.getRole();
      LOG.info(
          "Table '{}' is {} in generation {}", info.getName(), role, replication.getGeneration());
      roleStartNanos = context.loop().getMonotonicNanos();
      nextRoundNanos = 0;
      endPosition = 0;
      isProgressFinal = false;
    }
  }

  private void setRole(Role newRole, long switchToken) {
    TableInfo.Builder info = table.getInfo().toBuilder();
    info.getReplicationBuilder().setRole(newRole).setSwitchToken(switchToken);
    putInfo(info.build());
  }

  private void restartProgress() {
    progress.close();
    progress = createProgress();
  }

  private void advanceStandby() {
    StandbyProgress.Summary summary = progress.summarize();
    if (peerReport != null) {
      // The options are as recent as the report. The watermark falls if the primary's clocks do.
      long watermarkMillis =
          Longs.min(
              summary.watermarkMillis(),
              Math.max(peerReportMillis, table.record.getStandby().getWatermarkMillis()),
              peerReport.getTimeMillis());
      metadata.putStandbyRecord(
          table, table.record.getStandby().toBuilder().setWatermarkMillis(watermarkMillis).build());
    }
    StandbyRecord stored = table.record.getStandby();
    if (summary.isComplete()
        && summary.termId() != 0
        && summary.position() > stored.getPosition()) {
      metadata.putStandbyRecord(
          table,
          stored.toBuilder().setPosition(summary.position()).setTermId(summary.termId()).build());
    }
    try {
      if (summary.isComplete()) {
        purges.startDuePurge(role == Role.PROMOTING ? Long.MAX_VALUE : summary.position());
      }
      purges.pollPurge();
    } catch (RpcException e) {
      LOG.debug("The purge of table '{}' waits: {}", table.describeName(), e.getMessage());
      return;
    }
    if (role == Role.SWITCHING) {
      advanceSwitchover(summary);
    } else if (role == Role.PROMOTING) {
      advancePromotion(summary);
    }
  }

  private void advanceSwitchover(StandbyProgress.Summary summary) {
    // The primary reports the standby's position only if that is in its own history.
    if (endPosition != 0
        && peerReport != null
        && summary.isComplete()
        && Math.min(summary.position(), peerReport.getStandby().getPosition()) >= endPosition) {
      setRole(Role.PROMOTING, getReplication().getSwitchToken());
    } else if (context.loop().getMonotonicNanos() - roleStartNanos
        > MILLISECONDS.toNanos(2 * MAX_SWITCH_LAG_MILLIS)) {
      abortPromotion(
          "the standby did not catch up within %d s, so the primary resumes its writes: %s"
              .formatted(
                  2 * MAX_SWITCH_LAG_MILLIS / 1000,
                  peerFailure != null
                      ? peerFailure
                      : endPosition == 0 ? "the primary did not drain" : summary.problem()));
    }
  }

  /** A server may begin a copy until it learns of this role, so only later answers count. */
  private void advancePromotion(StandbyProgress.Summary summary) {
    if (!isProgressFinal) {
      isProgressFinal =
          TableChangeEnforcer.findWaitReason(metadata, table.getInfo().getMapVersion()) == null;
      if (isProgressFinal) {
        restartProgress();
      }
    } else if (summary.copyingCount() > 0) {
      abortPromotion(describeCopy(summary));
    } else if (summary.isComplete()) {
      finishPromotion();
    }
  }

  private static String describeCopy(StandbyProgress.Summary summary) {
    return "%d ranges of the standby are being copied, so they may have counters without their idempotency keys"
        .formatted(summary.copyingCount());
  }

  private void abortPromotion(String reason) {
    LOG.warn("The promotion of table '{}' is aborted: {}", table.describeName(), reason);
    abortReason = reason;
    setRole(Role.STANDBY, 0);
  }

  private void finishPromotion() {
    TableInfo.Builder info =
        table.getInfo().toBuilder().setChangeStream(context.requireStream(table.getInfo()));
    Replication.Builder next =
        info.getReplicationBuilder()
            .setRole(Role.PRIMARY)
            .setGeneration(getReplication().getGeneration() + 1)
            .setSourcePurgeVersion(info.getPurgeVersion())
            .setKnownLossNumber(table.findLastLossNumber())
            .clearRetentionTimeMillis()
            .clearLossWindowStartMillis()
            .clearHandover();
    if (next.getSwitchToken() == 0) {
      next.setLossWindowStartMillis(Math.max(1, table.record.getStandby().getWatermarkMillis()));
    } else {
      // Servers adopt the tick before the role, so each write of this generation exceeds it.
      long position = metadata.advanceTick();
      next.getHandoverBuilder()
          .setPosition(position)
          .setTermId(metadata.getTickTerms().findTermId(position))
          .setWatermarkMillis(table.record.getStandby().getWatermarkMillis());
    }
    putInfo(info.build());
  }

  /** Starts a promotion unless one runs. Returns what it must wait for first, or null. */
  @Nullable String startPromotion(boolean isForced) throws RpcException {
    if (role == Role.PROMOTING || (role == Role.SWITCHING && !isForced)) {
      return null;
    }
    StandbyProgress.Summary summary = progress.summarize();
    TableCommands.requireValid(summary.copyingCount() == 0, describeCopy(summary));
    if (isForced) {
      setRole(Role.PROMOTING, 0);
      return null;
    }
    if (peerFailure != null) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          peerFailure + "; if the primary is lost, use 'replication promote --force'");
    }
    if (peerReport == null || summary.unknownCount() > 0) {
      return "the standby's progress is not known yet";
    }
    long lagMillis = computeLagMillis(summary.watermarkMillis());
    TableCommands.requireValid(
        lagMillis <= MAX_SWITCH_LAG_MILLIS,
        "the standby is %d ms behind, and a switchover needs at most %d ms%s"
            .formatted(
                lagMillis,
                MAX_SWITCH_LAG_MILLIS,
                summary.problem().isEmpty() ? "" : ": " + summary.problem()));
    setRole(Role.SWITCHING, context.loop().getRandom().nextLong() | 1);
    return null;
  }

  /** Watermarks follow the earlier of both clusters' times, so their age does too. */
  private long computeLagMillis(long watermarkMillis) {
    return Math.max(0, context.getTimeMillis() - peerSetbackMillis - watermarkMillis);
  }

  String getAbortReason() {
    return abortReason;
  }

  /** Returns why the peer is not in this generation, or null if it is. */
  @Nullable String findPeerProblem() {
    return peerFailure != null || peerReport != null
        ? peerFailure
        : "the other cluster has not answered yet";
  }

  /** Returns whether a forced promotion has replaced a primary that is not known to be fenced. */
  boolean mayHaveActivePredecessor() {
    return getReplication().getLossWindowStartMillis() != 0 && !isPeerFenced;
  }

  void addToReport(ReplicationReport.Builder report) {
    long watermarkMillis = table.record.getStandby().getWatermarkMillis();
    report.setLagMillis(watermarkMillis == 0 ? 0 : computeLagMillis(watermarkMillis));
    if (ReplicationRoles.isStandby(table.getInfo())) {
      StandbyProgress.Summary summary = progress.summarize();
      // Until its first answer, a range of a new standby is being copied too.
      report
          .setCopyingRangeCount(
              summary.copyingCount()
                  + (summary.watermarkMillis() == 0 ? summary.unknownCount() : 0))
          .setProblem(summary.problem());
    } else if (peerReport != null) {
      report
          .setCopyingRangeCount(peerReport.getCopyingRangeCount())
          .setProblem(peerReport.getProblem());
    }
    if (peerFailure != null) {
      report.setProblem(peerFailure);
    }
  }

  void close() {
    isClosed = true;
    peer.close();
    progress.close();
  }
}
