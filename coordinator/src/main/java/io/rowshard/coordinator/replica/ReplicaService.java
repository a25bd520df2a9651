package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;

import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.BlockedRecovery;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.CommandId;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ReplicaCommand;
import io.rowshard.protocol.proto.ReplicaCounts;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.ReplicaReport;
import io.rowshard.protocol.proto.ReplicaStatus;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TimeWindow;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports the state of all replicas, and serves the operator's commands about them. */
public final class ReplicaService {
  private static final int MAX_RETAINED_OPERATION_COUNT = 16;
  private static final String UNKNOWN_TIME = "the cluster time is not known yet";

  private final Metadata metadata;
  private final Supplier<ClusterTime> clusterTime;
  private final MetadataReplication metadataReplication;
  private final ReplicaAuditor auditor;
  private final BlockedRecoveries blockedRecoveries;
  private final LossRecorder recorder;
  private final UnfencedLogs unfencedLogs;
  private final TableRepairs tableRepairs;
  private final StoppedServers stoppedServers;
  private final Long2ObjectLinkedOpenHashMap<ReplicaOperation> operationsByToken =
      new Long2ObjectLinkedOpenHashMap<>();

  public ReplicaService(
      EventLoop loop,
      Metadata metadata,
      Assigner assigner,
      Function<Address, RpcChannel> channelFactory,
      Supplier<ClusterTime> clusterTime,
      MetadataReplication metadataReplication) {
    this.clusterTime = clusterTime;
    this.metadata = metadata;
    this.metadataReplication = metadataReplication;
    auditor = new ReplicaAuditor(loop, metadata, channelFactory);
    blockedRecoveries = new BlockedRecoveries(metadata);
    tableRepairs = new TableRepairs(metadata);
    stoppedServers = new StoppedServers(metadata);
    recorder = new LossRecorder(metadata, assigner, auditor, tableRepairs);
    unfencedLogs = new UnfencedLogs(loop, metadata, assigner);
  }

  /** Does the periodic work, in time proportional to the number of servers. */
  public void auditReplicas() {
    auditor.auditServers();
    recorder.withdrawObsoleteDeclarations();
    unfencedLogs.observeOwners();
    stoppedServers.endExtendedWindows(clusterTime.get().getLatestMillis());
  }

  public StoppedServers getStoppedServers() {
    return stoppedServers;
  }

  /** See {@link LossRecorder#recordIncompleteCopy}. Returns what this must wait for, or null. */
  public @Nullable String recordIncompleteCopy(Table table, Map<Range, Long> eventTimesMillis) {
    ClusterTime time = clusterTime.get();
    if (time.getInitialMillis() == 0) {
      return UNKNOWN_TIME;
    }
    recorder.recordIncompleteCopy(table, eventTimesMillis, time);
    return null;
  }

  /** See {@link LossRecorder#numberEarlierLosses}. */
  public void numberEarlierLosses(Table table) {
    recorder.numberEarlierLosses(table);
  }

  public void recordHeartbeat(Server server, ReplicaReport report) {
    stoppedServers.recordContact(server);
    auditor.recordDamageVersion(server, report.getDamageVersion());
    blockedRecoveries.recordReports(server, report.getBlockedRecoveriesList());
  }

  /**
   * Returns whether all replicas or shards of a referenced file are verified, on servers that keep
   * them.
   */
  public boolean isIntact(FileInfo file) {
    return Replicas.listReplicas(file).stream().allMatch(auditor::isVerified)
        && file.getServerIdsList().stream()
            .allMatch(
                serverId ->
                    Topology.isAvailable(requireNonNull(metadata.getServer(serverId)).info));
  }

  public void addToStatus(ClusterStatus.Builder status) {
    for (ServerStatus.Builder server : status.getServersBuilderList()) {
      server.setReplicas(
          auditor.countReplicas(
              requireNonNull(metadata.getServer(server.getServer().getServerId()))));
    }
    status.setReplicas(
        buildStatus().toBuilder()
            .setPendingRepairs(
                PendingRepairs.newBuilder()
                    .addAllTables(tableRepairs.listPendingRepairs())
                    .addAllServers(stoppedServers.listReturnedServers())));
  }

  public ReplicaStatus buildStatus() {
    ReplicaCounts.Builder sum = ReplicaCounts.newBuilder();
    for (Server server : metadata.getServers()) {
      ReplicaCounts counts = auditor.countReplicas(server);
      sum.setTotalCount(sum.getTotalCount() + counts.getTotalCount())
          .setMissingCount(sum.getMissingCount() + counts.getMissingCount())
          .setCorruptCount(sum.getCorruptCount() + counts.getCorruptCount())
          .setUnverifiedCount(sum.getUnverifiedCount() + counts.getUnverifiedCount());
    }
    return ReplicaStatus.newBuilder()
        .setCounts(sum)
        .setUnreadableFileCount(auditor.getUnreadableFileCount())
        .setUnreadableRunCount(auditor.countUnreadableRuns())
        .setMisplacedFileCount(auditor.countMisplacedFiles())
        .addAllBlockedRecoveries(blockedRecoveries.listRecoveries())
        .build();
  }

  /** Starts {@code command}, or returns the operation of an earlier attempt with its token. */
  public ReplicaOperation startOperation(ReplicaCommand command, CommandId id, long baseVersion)
      throws RpcException {
    for (Server server : findServers(command.getDeclareLost())) {
      server.requireUnchangedSince(baseVersion);
    }
    ReplicaOperation operation = operationsByToken.getAndMoveToLast(command.getToken());
    if (operation == null) {
      operation =
          switch (command.getActionCase()) {
            case WAIT_UNTIL_REPLICATED -> startWait();
            case DECLARE_LOST -> startDeclaration(command.getDeclareLost(), id);
            case ACCEPT_LOSS ->
                new LossOperation(
                    auditor,
                    metadata.getServers(),
                    () -> findAcceptanceWaitReason(command.getAcceptLoss()),
                    () -> planAcceptance(command.getAcceptLoss()));
            case LIST_ACCEPTED_LOSSES -> startListing(command.getIncludesDeclarations());
            case FINISH_REPAIR -> finishRepair(command.getFinishRepair());
            case ACTION_NOT_SET ->
                throw new RpcException(
                    Code.INVALID_ARGUMENT, "the replica command has no known action");
          };
      operationsByToken.put(command.getToken(), operation);
      if (operationsByToken.size() > MAX_RETAINED_OPERATION_COUNT) {
        operationsByToken.removeFirst();
      }
    }
    return operation;
  }

  private ReplicaOperation startWait() {
    long checkSequence = auditor.requestChecks(metadata.getServers());
    Supplier<List<Address>> missingCoordinators = metadataReplication.startCheck();
    return () -> {
      String problem = findReplicationProblem(checkSequence, missingCoordinators);
      if (problem == null) {
        metadata.forceWrite(); // A deposed coordinator does not know the latest files.
      }
      return problem;
    };
  }

  private @Nullable String findReplicationProblem(
      long checkSequence, Supplier<List<Address>> missingCoordinators) {
    if (!blockedRecoveries.listRecoveries().isEmpty()) {
      return "the recovery of a log is blocked; 'rowshard status' says what to do";
    }
    for (Server server : metadata.getServers()) {
      ReplicaCounts counts = auditor.countReplicas(server);
      if (counts.getTotalCount() > 0 && !auditor.isCheckedSince(server, checkSequence)) {
        return auditor.describePendingCheck(server);
      }
      if (!Replicas.areAllVerified(counts)) {
        return "server " + server + " has " + Replicas.describeCounts(counts);
      }
    }
    int misplacedFileCount = auditor.countMisplacedFiles();
    if (misplacedFileCount > 0) {
      return "the cluster has " + Replicas.describeMisplacedFiles(misplacedFileCount);
    }
    List<Address> coordinators = missingCoordinators.get();
    return coordinators.isEmpty()
        ? null
        : "coordinator " + coordinators.get(0) + " does not replicate the metadata";
  }

  private ReplicaOperation finishRepair(PendingRepairs repairs) {
    repairs.getTablesList().forEach(tableRepairs::finishRepair);
    repairs.getServersList().forEach(stoppedServers::releaseFiles);
    return () -> null;
  }

  private ReplicaOperation startListing(boolean includesDeclarations) {
    return new ReplicaOperation() {
      @Override
      public @Nullable String advanceCommand() {
        return null;
      }

      @Override
      public AdminResponse.Builder buildResponse() {
        return AdminResponse.newBuilder()
            .addAllAcceptedLosses(
                metadata.getLossHistory().listReports().stream()
                    .filter(report -> includesDeclarations || report.getDeclaredServersCount() == 0)
                    .toList());
      }
    };
  }

  private Set<Server> findServers(ReplicaCommand.DeclareLost command) throws RpcException {
    Set<Server> servers = new LinkedHashSet<>();
    for (String address : command.getServerAddressesList()) {
      Server server = metadata.getServer(address);
      if (server == null) {
        throw new RpcException(Code.INVALID_ARGUMENT, "the cluster has no server at " + address);
      }
      servers.add(server);
    }
    return servers;
  }

  private ReplicaOperation startDeclaration(ReplicaCommand.DeclareLost command, CommandId id)
      throws RpcException {
    Set<Server> servers = findServers(command);
    return new LossOperation(
        auditor,
        servers,
        () ->
            lacksAssertion(command, unfencedLogs.needsStoppedMachines(servers))
                ? null // The conclusion refuses the command, so it revokes no lease.
                : unfencedLogs.findWaitReason(servers, command.getConfirmed()),
        () -> planDeclaration(servers, command, id));
  }

  private static boolean lacksAssertion(
      ReplicaCommand.DeclareLost command, boolean needsStoppedMachines) {
    return needsStoppedMachines && command.getConfirmed() && !command.getMachinesAreStopped();
  }

  private LossOperation.Plan planDeclaration(
      Set<Server> servers, ReplicaCommand.DeclareLost command, CommandId id) {
    boolean needsStoppedMachines = unfencedLogs.needsStoppedMachines(servers);
    Int2ObjectMap<LossDeclaration> declarations = new Int2ObjectLinkedOpenHashMap<>();
    for (Server server : servers) {
      declarations.put(server.id, LossDeclaration.create(server, metadata, auditor));
    }
    Predicate<ReplicaId> isDeclared =
        replica ->
            declarations.containsKey(replica.getServerId())
                && declarations.get(replica.getServerId()).coversFile().test(replica.getFileId());
    Predicate<FileInfo> isAtRisk =
        file ->
            Replicas.listReplicas(file).stream().anyMatch(isDeclared)
                && !auditor.isVerifiedReadable(file);
    List<Log> logs =
        metadata.getLogs().stream()
            .filter(
                log ->
                    FileReferences.listFiles(log.record.getManifest()).stream().anyMatch(isAtRisk))
            .toList();
    LossAssessment assessment =
        new LossAssessment(
            metadata,
            logs,
            isAtRisk,
            (range, affectedLogs) ->
                affectedLogs.stream()
                    .flatMap(
                        log ->
                            LossWindows.findUnrecordedTail(getManifest(log), isAtRisk).stream()));
    return new LossOperation.Plan(
        assessment,
        /* emptyAssessmentWaitReason= */ null,
        () -> {
          if (lacksAssertion(command, needsStoppedMachines)) {
            throw new RpcException(
                Code.INVALID_ARGUMENT,
                "the silent servers may be a majority that is only cut off, and whose writes would be lost; stop their machines, and confirm that with --machines-are-stopped");
          }
          LossReport report =
              assessment
                  .buildReport(clusterTime.get().getLatestMillis(), LongSet.of())
                  .setReplicaCount(
                      declarations.values().stream().mapToInt(LossDeclaration::replicaCount).sum())
                  .addAllDeclaredServers(servers.stream().map(Server::toString).toList())
                  .setNeedsStoppedMachines(needsStoppedMachines)
                  .build();
          if (command.getConfirmed()) {
            metadata.applyOnce(id, () -> applyDeclarations(declarations.values(), report));
          }
          return report;
        });
  }

  private void applyDeclarations(Collection<LossDeclaration> declarations, LossReport report) {
    boolean isNew = false;
    for (LossDeclaration declaration : declarations) {
      isNew |= recorder.declareReplicasLost(declaration);
    }
    if (metadata.getClusterVersion().isEnabled(Feature.DECLARATION_RECORDS)) {
      if (report.getNeedsStoppedMachines()) {
        stoppedServers.recordAssertion();
      }
      if (isNew && report.hasWindow()) {
        metadata.getLossHistory().addReport(report);
      }
    }
  }

  private @Nullable String findAcceptanceWaitReason(ReplicaCommand.AcceptLoss command) {
    if (command.hasFingerprint()) {
      // The bound of the loss needs the time, without which no server opens a range either.
      if (clusterTime.get().getInitialMillis() == 0) {
        return UNKNOWN_TIME;
      }
      for (Server server : metadata.getServers()) {
        if (auditor.hasUnconfirmedCorruption(server)) {
          return "server %s cannot open, or is still verifying, replicas that may be intact; check its log, or stop it and declare it lost"
              .formatted(server);
        }
      }
    }
    if (blockedRecoveries.hasPendingRetry()) {
      return "a blocked recovery has not been retried since the last declare-lost or accept-loss";
    }
    return unfencedLogs.findWaitReason(Set.of(), command.hasFingerprint());
  }

  private LossOperation.Plan planAcceptance(ReplicaCommand.AcceptLoss command) {
    ClusterTime time = clusterTime.get();
    List<Log> logs =
        blockedRecoveries.listRecoveries().stream()
            .filter(recovery -> recovery.getMissingReplicasCount() == 0)
            .map(recovery -> requireNonNull(metadata.getLog(recovery.getLogId())))
            .toList();
    LongSet segmentIds = listSegmentsAtRisk(logs);
    LossAssessment assessment =
        new LossAssessment(
            metadata,
            logs,
            auditor::isLost,
            (range, affectedLogs) -> findLostWindows(range, affectedLogs, segmentIds, time));
    List<Log> undecidedLogs = listUndecidedLogs();
    // Only an empty report waits for such a log, because its ranges may be unable to open until
    // another loss is accepted.
    return new LossOperation.Plan(
        assessment,
        command.hasFingerprint() || undecidedLogs.isEmpty()
            ? null
            : describeUndecidedRecovery(undecidedLogs.get(0)),
        () -> {
          LossReport report =
              assessment
                  .buildReport(LossRecorder.getUpperMillis(time), segmentIds)
                  .setUndecidedLogCount(undecidedLogs.size())
                  .build();
          // After a change of coordinator, a retry may find that nothing is left to accept.
          if (command.hasFingerprint() && report.getRangeCount() > 0) {
            if (command.getFingerprint() != report.getFingerprint()) {
              throw new RpcException(
                  Code.INVALID_ARGUMENT,
                  "the lost logs and runs are no longer those of the report; review a new one");
            }
            recorder.acceptLoss(assessment, segmentIds, report, time);
          }
          return report;
        });
  }

  /**
   * Returns the logs that have lost replicas, but whose recovery has neither failed nor finished.
   */
  private List<Log> listUndecidedLogs() {
    List<Integer> blockedLogIds =
        blockedRecoveries.listRecoveries().stream().map(BlockedRecovery::getLogId).toList();
    Predicate<FileInfo> isAtRisk =
        segment ->
            Replicas.listReplicas(segment).stream().anyMatch(auditor::isGone)
                && !auditor.isVerifiedReadable(segment);
    return metadata.getLogs().stream()
        .filter(
            log ->
                (log.isClosed() || log.server.info.getDeclaredLost())
                    && log.dependentRangeCount > 0
                    && !blockedLogIds.contains(log.id)
                    && FileReferences.listFiles(log.record.getManifest()).stream()
                        .anyMatch(isAtRisk))
        .toList();
  }

  private String describeUndecidedRecovery(Log log) {
    String remedy =
        hasEnoughResponsiveMachines()
            ? "see 'rowshard status'"
            : "fewer than "
                + Limits.REPLICA_COUNT
                + " machines are available, so add servers first";
    return "log %d of server %s has lost replicas, and the recovery of its %d ranges has neither failed nor finished; %s"
        .formatted(log.id, log.server, log.dependentRangeCount, remedy);
  }

  /** The map still lists a dead server as live if its eviction would leave too few machines. */
  private boolean hasEnoughResponsiveMachines() {
    List<ServerInfo> responsiveServers =
        metadata.getServers().stream()
            .filter(Server::isResponsive)
            .map(server -> server.info)
            .toList();
    return new Topology(responsiveServers).hasEnoughMachines();
  }

  /** Returns the segments that a report covers. A recovery skips the groups of no other. */
  private LongSet listSegmentsAtRisk(List<Log> logs) {
    LongSet segmentIds = new LongOpenHashSet();
    for (Log log : logs) {
      segmentIds.addAll(log.record.getAcceptedSegmentIdsList());
      FileReferences.listFiles(log.record.getManifest()).stream()
          .filter(segment -> !auditor.isVerifiedReadable(segment))
          .forEach(segment -> segmentIds.add(segment.getFileId()));
    }
    return segmentIds;
  }

  private Stream<TimeWindow> findLostWindows(
      RangeRecord range, List<LogChain.Entry> logs, LongSet segmentIds, ClusterTime time) {
    Predicate<FileInfo> isAtRisk = file -> segmentIds.contains(file.getFileId());
    // Commit marks lag the clocks by a rejected step.
    long stepMillis = LossRecorder.getUpperMillis(time) - time.getInitialMillis();
    Stream<TimeWindow> logWindows =
        logs.stream()
            .flatMap(log -> LossWindows.findInLog(getManifest(log), log.flushedLsn(), isAtRisk))
            .map(window -> LossWindows.extendEnd(window, stepMillis));
    TableInfo table = requireNonNull(metadata.getTable(range.getTableId())).getInfo();
    return Stream.concat(LossWindows.findInRuns(table, range, auditor::isLost), logWindows);
  }

  private LogManifest getManifest(LogChain.Entry log) {
    return requireNonNull(metadata.getLog(log.logId())).record.getManifest();
  }
}
