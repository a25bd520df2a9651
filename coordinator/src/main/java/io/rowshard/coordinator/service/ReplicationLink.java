package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.proto.PurgeWait;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.Replication.Role;
import io.rowshard.protocol.proto.ReplicationCommand;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.Map;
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

  /**
   * A purge waits beyond the client's timeout only for a standby that is at most this far behind.
   */
  private static final long MAX_PURGE_LAG_MILLIS = 30_000;

  private final ReplicationContext context;
  private final Metadata metadata;
  private final Table table;
  private final long replicationId;
  private final PeerCluster peer;

  // These belong to the present generation.
  private StandbyProgress progress;
  private StandbyPurges purges;
  private SourceMirror mirror;
  private StandbyEvidence evidence;
  private @Nullable ReplicationReport peerReport;
  private @Nullable String peerFailure;

  /** How far the peer's time was behind this cluster's at the last report, or 0 if it was not. */
  private long peerSetbackMillis;

  /** How far the measured time is ahead of the watermarks' clock. An unknown lead counts as age. */
  private long measuredLeadMillis;

  private long lastWatermarkMillis;

  /** The peer's last report, if that was from a fenced table of an earlier generation. */
  private @Nullable ReplicationReport fencedReport;

  private boolean isPeerUnreachable;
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
    mirror = new SourceMirror(context, table);
    evidence = new StandbyEvidence(metadata, table);
    lastWatermarkMillis = table.record.getStandby().getWatermarkMillis();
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
    updateMeasuredLead();
  }

  private void readPeer() {
    if (!isCurrent()) {
      return;
    }
    int generation = getReplication().getGeneration();
    SourceMirror.Request request =
        new SourceMirror.Request(
            table.record.getStandby(),
            progress.findFurthestRange(),
            context.loop().getMonotonicNanos(),
            context.getTimeMillis());
    ReplicationCommand.Describe.Builder describe =
        ReplicationCommand.Describe.newBuilder().setCaller(describeSelf());
    if (ReplicationRoles.isStandby(table.getInfo())) {
      describe.setHistoryPosition(request.getHistoryPosition());
    }
    context
        .loop()
        .observe(
            peer.describeTable(
                getReplication().getPeerAddressesList(), table.getInfo().getName(), describe),
            report -> {
              isPeerUnreachable = false;
              if (isCurrent() && !getReplication().getAttached() && !hasOwnReplication(report)) {
                attachToPeer(report);
                return;
              }
              isReadingPeer = false;
              if (isCurrent() && generation == getReplication().getGeneration()) {
                peerSetbackMillis = Math.max(0, request.sendMillis() - report.getTimeMillis());
                applyReport(request, report);
                context.committer().scheduleBatch();
              }
            },
            this::recordPeerFailure);
  }

  private ReplicationCommand.Attach describeSelf() {
    return ReplicationCommand.Attach.newBuilder()
        .setReplicationId(replicationId)
        .setClusterId(metadata.getClusterId())
        .addAllAddresses(context.listAddresses())
        .build();
  }

  /** Takes the peer's addresses from its own call, while no report brings them. */
  void recordCaller(ReplicationCommand.Attach caller) {
    if (isPeerUnreachable
        && caller.getReplicationId() == replicationId
        && caller.getClusterId().equals(getReplication().getPeerClusterId())) {
      TableInfo.Builder info = table.getInfo().toBuilder();
      info.getReplicationBuilder()
          .clearPeerAddresses()
          .addAllPeerAddresses(caller.getAddressesList());
      putInfo(info.build());
    }
  }

  private boolean hasOwnReplication(ReplicationReport report) {
    return report.getTable().getReplication().getReplicationId() == replicationId;
  }

  private void recordPeerFailure(IOException failure) {
    isReadingPeer = false;
    isPeerUnreachable = true;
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
        .setAttach(describeSelf());
    context
        .loop()
        .observe(
            peer.sendCommand(getReplication().getPeerAddressesList(), request.build()),
            attached -> readPeer(),
            this::recordPeerFailure);
  }

  private void applyReport(SourceMirror.Request request, ReplicationReport report) {
    if (!hasOwnReplication(report)) {
      peerFailure =
          "the other cluster has deleted the replication or dropped the table; run 'replication delete' here";
      if (role == Role.PRIMARY) {
        LOG.info("The standby of table '{}' is gone", table.describeName());
        putInfo(table.getInfo().toBuilder().clearReplication().build());
      }
      return;
    }
    boolean wasStandby = ReplicationRoles.isStandby(table.getInfo());
    putInfo(
        RoleTransitions.applyReport(
            table.getInfo(), report, metadata.getExpiryTimeMillis(), table::findLastLossNumber));
    Replication other = report.getTable().getReplication();
    peerReport = null;
    fencedReport = null;
    if (other.getGeneration() < getReplication().getGeneration()) {
      fencedReport = other.getRole() == Role.FENCED ? report : null;
      peerFailure =
          fencedReport != null
              ? "the former primary is fenced, and is no standby"
              : "the other table is still in generation " + other.getGeneration();
      return;
    }
    if (role == Role.FENCED) {
      peerFailure = ReplicationRoles.describeReadOnly(table.getInfo());
      return;
    }
    peerFailure = null;
    if (ReplicationRoles.isSource(table.getInfo())) {
      peerReport = report;
      evidence.recordReport(report);
      return;
    }
    if (!wasStandby) {
      return; // The request has the positions of the previous generation.
    }
    if (ReplicationRoles.isSource(report.getTable())) {
      putInfo(mirror.mirrorReport(request, report));
    }
    if (getReplication().getSourceRolledBack()) {
      peerFailure =
          "the primary was rolled back to an older copy of its disks, so the standby follows neither its rows nor its options; promote the standby with --force, or drop and create it again";
      return;
    }
    peerReport = report;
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
    TableRecord.Builder record = createRecord(info);
    if (replication.getGeneration() != getReplication().getGeneration()) {
      record.setStandby(
          StandbyRecord.newBuilder()
              .setWatermarkMillis(replication.getHandover().getWatermarkMillis())
              .setMirroredPosition(replication.getHandover().getPosition())
              .setMirroredTermId(replication.getHandover().getTermId())
              .setPurgedVersion(
                  replication.hasHandover() ? replication.getSourcePurgeVersion() : 0));
      restartProgress();
      purges = new StandbyPurges(context, table);
      mirror = new SourceMirror(context, table);
      evidence = new StandbyEvidence(metadata, table);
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

  private TableRecord.Builder createRecord(TableInfo info) {
    TableRecord.Builder record = table.record.toBuilder().setTable(info);
    if (ReplicationRoles.isStandby(table.getInfo())
        && !ReplicationRoles.isStandby(info)
        && metadata.getClusterVersion().isEnabled(Feature.LOSS_TIMES)) {
      record.setStandbyEndMillis(Math.max(1, context.getTimeMillis()));
    }
    return record;
  }

  /** Ends the replication in this cluster and returns null, or returns what that waits for. */
  @Nullable String deleteReplication() {
    if (ReplicationRoles.isStandby(table.getInfo())) {
      if (metadata.getClusterVersion().isEnabled(Feature.STANDBY_DELETION)) {
        TableInfo.Builder info = table.getInfo().toBuilder();
        info.getReplicationBuilder().setRole(Role.PROMOTING).clearSwitchToken().setDeleting(true);
        putInfo(info.build());
        if (!isProgressFinal) {
          return "a server of the standby may still apply changes";
        }
      }
      int unknownCount = progress.summarize().unknownCount();
      if (unknownCount > 0) {
        return "%d ranges of the standby have not reported whether they are complete; 'rowshard status' shows why a range is not open"
            .formatted(unknownCount);
      }
      Map<Range, Long> ranges = progress.listCopiedRanges();
      String waitReason =
          ranges.isEmpty() ? null : context.replicas().recordIncompleteCopy(table, ranges);
      if (waitReason != null) {
        return waitReason;
      }
    }
    metadata.putTable(
        createRecord(
                context.adoptSourceCutoffs(table, progress.findCopyKeyCutoffMillis()).toBuilder()
                    .clearReplication()
                    .build())
            .clearStandby());
    return null;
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
              Math.max(mirror.getCompleteMillis(), table.record.getStandby().getWatermarkMillis()),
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
      purges.startDuePurge(findConfirmedPosition(summary));
      purges.pollPurge();
      if (role == Role.SWITCHING) {
        advanceSwitchover(summary);
      } else if (role == Role.PROMOTING) {
        advancePromotion(summary);
      }
    } catch (RpcException e) {
      LOG.debug("The purge of table '{}' waits: {}", table.describeName(), e.getMessage());
    }
  }

  /** Returns a position that all ranges have reached, and that is in the primary's history. */
  private long findConfirmedPosition(StandbyProgress.Summary summary) {
    return peerReport != null && summary.isComplete()
        ? Math.min(summary.position(), peerReport.getStandby().getPosition())
        : 0;
  }

  private void advanceSwitchover(StandbyProgress.Summary summary) {
    if (endPosition != 0 && findConfirmedPosition(summary) >= endPosition) {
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
  private void advancePromotion(StandbyProgress.Summary summary) throws RpcException {
    if (!isProgressFinal) {
      isProgressFinal =
          TableChangeEnforcer.findWaitReason(metadata, table.getInfo().getMapVersion()) == null;
      if (isProgressFinal) {
        restartProgress();
      }
    } else if (getReplication().getDeleting()) {
      deleteReplication();
    } else if (summary.copyingCount() > 0) {
      abortPromotion(describeCopy(summary));
    } else if (summary.isComplete()) {
      purges.startDuePurge(Long.MAX_VALUE); // No further delete can arrive.
      finishPromotion();
    }
  }

  private static String describeCopy(StandbyProgress.Summary summary) {
    return "%d ranges of the standby are being copied, so they may have counters without their idempotency keys; if the primary is lost, 'replication delete --force' opens them for a repair"
        .formatted(summary.copyingCount());
  }

  private void abortPromotion(String reason) {
    LOG.warn("The promotion of table '{}' is aborted: {}", table.describeName(), reason);
    abortReason = reason;
    setRole(Role.STANDBY, 0);
  }

  private void finishPromotion() {
    TableInfo.Builder info =
        context.adoptSourceCutoffs(table, progress.findCopyKeyCutoffMillis()).toBuilder()
            .setChangeStream(context.requireStream(table.getInfo()));
    Replication.Builder next =
        info.getReplicationBuilder()
            .setRole(Role.PRIMARY)
            .setGeneration(getReplication().getGeneration() + 1)
            .setSourcePurgeVersion(info.getPurgeVersion())
            .setKnownLossNumber(table.findLastLossNumber())
            .clearRetentionTimeMillis()
            .clearSourceRolledBack()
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
    TableCommands.requireValid(
        !getReplication().getDeleting(),
        "the replication is being deleted, and the table takes writes once all its ranges are open");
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

  /** Relates the measured time to the watermarks whenever these rise. */
  private void updateMeasuredLead() {
    long watermarkMillis = table.record.getStandby().getWatermarkMillis();
    if (watermarkMillis > lastWatermarkMillis) {
      measuredLeadMillis = readMeasuredMillis() - context.getTimeMillis() + peerSetbackMillis;
    }
    lastWatermarkMillis = watermarkMillis;
  }

  /** Unlike the cluster time, this does not follow a setback of the clocks. */
  private long readMeasuredMillis() {
    return Math.max(context.getTimeMillis(), context.clocks().getMeasuredMillis());
  }

  private long computeAgeMillis(long watermarkMillis) {
    return Math.max(0, readMeasuredMillis() - measuredLeadMillis - watermarkMillis);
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
    return getReplication().getLossWindowStartMillis() != 0 && fencedReport == null;
  }

  /**
   * Returns why the peer does not enforce the options that the table had at {@code mapVersion}, or
   * null. A replaced primary keeps its lifetimes and gains no grant, so only a revocation waits for
   * it.
   */
  @Nullable String findMirrorWait(long mapVersion, boolean isRevocation) throws RpcException {
    TableInfo info = table.getInfo();
    TableCommands.requireValid(
        role != Role.FENCED,
        ReplicationRoles.describeReadOnly(info) + "; repeat the command there");
    if (!ReplicationRoles.isSource(info)) {
      return null; // A switchover has handed the options over.
    }
    if (getReplication().getLossWindowStartMillis() == 0 && fencedReport == null) {
      return evidence.enforcesOptions(mapVersion)
          ? null
          : "the change has taken effect in this cluster, but is incomplete, because the standby has not confirmed it: %s; repeat the command once the standby follows again, or in the standby's cluster after its promotion"
              .formatted(describePeerProblem());
    }
    return !isRevocation || (fencedReport != null && enforcesRevocations(fencedReport))
        ? null
        : "the change has taken effect in this cluster, but is incomplete, because the former primary may still serve reads under the old grants: %s; repeat the command once it is reachable, or run 'replication delete --force' if it is gone for good"
            .formatted(describePeerProblem());
  }

  private boolean enforcesRevocations(ReplicationReport fenced) {
    TableOptions options = fenced.getTable().getOptions();
    return fenced.getDrained()
        && RoleTransitions.restrictGrants(options, table.getInfo().getOptions()).equals(options);
  }

  /** Returns the standby's part of the result of a purge, or what that waits for. */
  PurgeStatus pollStandbyPurge(long version, long requestPosition) {
    PurgeStatus status = evidence.pollPurge(version, requestPosition);
    if (status != null) {
      return status;
    }
    long lagMillis =
        metadata.getExpiryTimeMillis() - table.record.getStandby().getWatermarkMillis();
    return PurgeStatus.newBuilder()
        .setWait(
            PurgeWait.newBuilder()
                .setReason("the standby has not purged the table yet: " + describePeerProblem())
                .setProgressing(lagMillis < MAX_PURGE_LAG_MILLIS))
        .build();
  }

  private String describePeerProblem() {
    String problem =
        peerReport == null || peerFailure != null ? findPeerProblem() : peerReport.getProblem();
    return Strings.isNullOrEmpty(problem) ? "see 'rowshard replication status'" : problem;
  }

  void addToReport(ReplicationReport.Builder report) {
    long watermarkMillis = table.record.getStandby().getWatermarkMillis();
    report.setLagMillis(watermarkMillis == 0 ? 0 : computeLagMillis(watermarkMillis));
    report
        .setStoredStepMillis(metadata.getStoredStepMillis())
        .setWatermarkAgeMillis(computeAgeMillis(watermarkMillis))
        .setLossWindowAgeMillis(computeAgeMillis(getReplication().getLossWindowStartMillis()));
    if (ReplicationRoles.isStandby(table.getInfo())) {
      StandbyProgress.Summary summary = progress.summarize();
      // Until its first answer, a range of a new standby is being copied too.
      report
          .setCopyingRangeCount(
              summary.copyingCount()
                  + (summary.watermarkMillis() == 0 ? summary.unknownCount() : 0))
          .setProblem(summary.problem());
      mirror.addToReport(report);
      purges.addToReport(report);
    } else if (peerReport != null) {
      evidence.addToReport(report);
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
