package io.rowshard.coordinator;

import io.rowshard.coordinator.clock.ClockMonitor;
import io.rowshard.coordinator.clock.ExpiryTime;
import io.rowshard.coordinator.health.FailureDetector;
import io.rowshard.coordinator.health.HealthMonitor;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.coordinator.placement.Balancer;
import io.rowshard.coordinator.placement.Drainer;
import io.rowshard.coordinator.placement.FileMover;
import io.rowshard.coordinator.placement.OpenFailurePolicy;
import io.rowshard.coordinator.placement.RangeSplitter;
import io.rowshard.coordinator.placement.SnapshotRunCopies;
import io.rowshard.coordinator.replica.MetadataReplication;
import io.rowshard.coordinator.replica.ReplicaService;
import io.rowshard.coordinator.service.AdminService;
import io.rowshard.coordinator.service.ChangeStreams;
import io.rowshard.coordinator.service.CommitQueue;
import io.rowshard.coordinator.service.CommitService;
import io.rowshard.coordinator.service.LeaseRenewals;
import io.rowshard.coordinator.service.MembershipService;
import io.rowshard.coordinator.service.PurgeService;
import io.rowshard.coordinator.service.RegistrationQueue;
import io.rowshard.coordinator.service.ServerAdmissions;
import io.rowshard.coordinator.service.SnapshotService;
import io.rowshard.coordinator.service.TableChangeEnforcer;
import io.rowshard.coordinator.service.WatchService;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.CommitResponse;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.RegisterResponse;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The state and the components of one term. All of it is discarded when the term ends. */
final class ActiveCoordinator implements GroupCommitter.Listener {
  /** Such a batch takes about 100 ms, so the servers can watch again before it has committed. */
  private static final int MIN_ROUTE_BATCH_ENTRY_COUNT = 1_000;

  private static final int TICKS_PER_STALL_TIMEOUT = 15;
  private static final int TICKS_PER_PAUSE = 3;

  private final CoordinatorMetrics metrics;
  private final Consumer<String> stepDown;
  private final long tickNanos;
  private final TermLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final ClockMonitor clocks;
  private final ExpiryTime expiryTime;
  private final TableChangeEnforcer tableChanges;
  private final Assigner assigner;
  private final HealthMonitor healthMonitor;
  private final FailureDetector failureDetector;
  private final OpenFailurePolicy openFailurePolicy;
  private final ReplicaService replicas;
  private final Drainer drainer;
  private final Balancer balancer;
  private final SnapshotRunCopies snapshotRunCopies;
  private final FileMover fileMover;
  private final ServerAdmissions admissions;
  private final MembershipService membership;
  private final RegistrationQueue registrations;
  private final SnapshotService snapshots;
  private final PurgeService purges;
  private final ChangeStreams changeStreams;
  private final LeaseRenewals leases;
  private final CommitService commits;
  private final CommitQueue commitQueue;
  private final WatchService watches;
  private final AdminService admin;

  /** At the start of the latest batch. */
  private long batchMapVersion;

  /**
   * Whether a batch that reassigns many ranges is committing. The servers' commits wait meanwhile,
   * or every watch that arrives would wait for a further batch with their changes.
   */
  private boolean isRouteBatchCommitting;

  /** {@code stepDown} receives the reason, and must call {@link #close}. */
  ActiveCoordinator(
      CoordinatorConfig config,
      EventLoop processLoop,
      ClusterNetwork network,
      MetadataStore.Activation activation,
      Metadata metadata,
      CoordinatorMetrics metrics,
      Consumer<String> stepDown) {
    // No component may retain the activation, whose entries are a copy of all metadata.
    MetadataStore.Term term = activation.term();
    this.metrics = metrics;
    this.stepDown = stepDown;
    tickNanos = config.stallTimeoutNanos() / TICKS_PER_STALL_TIMEOUT;
    this.metadata = metadata;
    if (activation.entries().isEmpty()) {
      metadata.setInitialClusterVersion(config.initialClusterVersion());
    }
    network.joinCluster(metadata.getClusterId());
    loop = new TermLoop(processLoop, TICKS_PER_PAUSE * tickNanos);
    committer = new GroupCommitter(loop, config, activation, metadata, metrics, this);
    assigner = new Assigner(loop, config, metadata, metrics);
    Function<Address, RpcChannel> channelFactory =
        address -> new RpcChannel(processLoop, network, address);
    clocks = new ClockMonitor(processLoop, config.coordinators(), metadata, channelFactory);
    snapshots = new SnapshotService(loop, metadata, committer, assigner, channelFactory);
    expiryTime =
        new ExpiryTime(processLoop, metadata, committer, clocks, snapshots::getAttemptTimeMillis);
    tableChanges = new TableChangeEnforcer(loop, metadata, committer, channelFactory);
    failureDetector =
        new FailureDetector(loop, config, metadata, this::evaluateHealth, channelFactory);
    openFailurePolicy = new OpenFailurePolicy(loop, config, metadata, assigner, metrics);
    replicas =
        new ReplicaService(
            loop,
            metadata,
            assigner,
            channelFactory,
            clocks::getTime,
            new MetadataReplication(config.coordinators(), term, metadata, committer));
    drainer = new Drainer(metadata, assigner);
    healthMonitor =
        new HealthMonitor(
            loop,
            config,
            metadata,
            committer,
            metrics,
            assigner,
            failureDetector,
            openFailurePolicy);
    balancer = new Balancer(loop, config, metadata, assigner);
    snapshotRunCopies = new SnapshotRunCopies(loop, metadata, replicas::isIntact);
    fileMover = new FileMover(loop, config, metadata, snapshotRunCopies, metrics, channelFactory);
    admissions = new ServerAdmissions(metadata, committer, term, failureDetector);
    changeStreams = new ChangeStreams(loop, metadata, committer);
    leases = new LeaseRenewals(metadata, committer);
    membership =
        new MembershipService(
            loop,
            metadata,
            committer,
            assigner,
            failureDetector,
            openFailurePolicy,
            expiryTime,
            replicas,
            admissions,
            healthMonitor::getSlowServerIds,
            changeStreams,
            leases);
    registrations = new RegistrationQueue(loop, config, metadata, assigner);
    purges = new PurgeService(loop, metadata, committer, channelFactory);
    commits =
        new CommitService(
            metadata,
            committer,
            assigner,
            new RangeSplitter(config, metadata, assigner, metrics),
            snapshots,
            replicas,
            snapshotRunCopies,
            metrics);
    commitQueue =
        new CommitQueue(
            loop,
            () ->
                isRouteBatchCommitting
                    || metadata.getPendingWriteBytes() >= config.getTransactionBytes() / 2,
            this::hasOpeningRanges,
            (request, responder) -> {
              commits.handleCommit(request, responder);
              finishCall();
            });
    watches = new WatchService(loop, config, metadata, committer);
    admin =
        new AdminService(
            loop,
            network,
            clocks,
            expiryTime,
            config,
            metadata,
            committer,
            assigner,
            balancer,
            fileMover,
            replicas,
            snapshots,
            purges,
            term);
  }

  void start(MetadataStore.Term term) {
    admissions.resumeAdmissions();
    failureDetector.monitorSilence();
    runTick();
    loop.observe(term.getEndFuture(), unused -> stepDown.accept("the term has ended"));
  }

  private void runTick() {
    clocks.pollClocks();
    expiryTime.advanceToVote();
    evaluateHealth();
    admissions.advanceAdmissions();
    assigner.cancelStaleMoves();
    drainer.drainServers();
    balancer.shedLoad();
    if (snapshots.allowsBalancing()) {
      balancer.balanceIfDue();
    }
    tableChanges.enforceChanges();
    replicas.auditReplicas();
    snapshotRunCopies.substituteCopies();
    fileMover.advanceMoves();
    purges.advancePurges();
    changeStreams.advanceTickIfDue();
    metrics.updateReplicationGauges(admin.advanceReplications());
    admin.advanceCommands();
    watches.expireWatches();
    metrics.updateGauges(metadata, assigner.getMoveCount());
    metrics.updateFileMoveGauges(fileMover.getStatus());
    metrics.updateClockGauges(expiryTime.getStatus());
    metrics.updateReplicaGauges(replicas.buildStatus());
    committer.scheduleBatch();
    loop.schedule(tickNanos, this::runTick);
  }

  OutboundReachability describeOutboundReachability() {
    List<Server> servers = metadata.getServers().stream().filter(Server::isResponsive).toList();
    return new OutboundReachability(
        servers.size(),
        servers.stream()
            .filter(server -> clocks.isVoteMissing(server.id))
            .map(server -> server.info.getPeerAddress())
            .toList());
  }

  private boolean hasOpeningRanges(int logId) {
    Log log = metadata.getOpenLog(logId);
    return log != null && log.openingRangeCount > 0;
  }

  private void evaluateHealth() {
    registrations.runDueRegistrations();
    healthMonitor.evaluateServers();
    committer.scheduleBatch();
  }

  @Override
  public void onBatchStart() {
    admin.advanceCommands();
    watches.publishChanges();
    long mapVersion = metadata.getMap().getVersion();
    if (mapVersion - batchMapVersion >= MIN_ROUTE_BATCH_ENTRY_COUNT) {
      isRouteBatchCommitting = true;
      committer.runAfterCommit(
          () -> {
            isRouteBatchCommitting = false;
            commitQueue.resumeCommits();
          });
    }
    batchMapVersion = mapVersion;
    commitQueue.resumeCommits();
    leases.onBatchStart();
  }

  @Override
  public void onFailure(String reason) {
    stepDown.accept(reason);
  }

  /** Must follow each handler, to commit its changes. */
  void finishCall() {
    committer.scheduleBatch();
  }

  void handleRegister(RegisterRequest request, Responder<RegisterResponse> responder) {
    if (membership.validateRegistration(request, responder)) {
      registrations.addRegistration(
          request.getServer(), () -> membership.handleRegister(request, responder));
    }
  }

  void handleWatch(WatchRequest request, Responder<WatchResponse> responder) {
    if (verifyLogId(request.getLogId(), responder)) {
      Log log = metadata.getOpenLog(request.getLogId());
      if (log != null) {
        admissions.recordStoredVersion(log.server, request.getHighestMetadataVersion());
      }
      watches.handleWatch(request, responder);
    }
  }

  void handleCommit(CommitRequest request, Responder<CommitResponse> responder) {
    if (verifyLogId(request.getLogId(), responder)) {
      commitQueue.addCommit(request, responder);
    }
  }

  void handleHeartbeat(HeartbeatRequest request, Responder<HeartbeatResponse> responder) {
    if (verifyLogId(request.getLogId(), responder)) {
      membership.handleHeartbeat(request, responder);
    }
  }

  void handleFindGarbage(FileIdList request, Responder<FileIdList> responder) {
    commits.handleFindGarbage(request, responder);
  }

  void handleAdmin(AdminRequest request, Responder<AdminResponse> responder) {
    admin.handleAdmin(request, responder);
  }

  /** See {@link ServerAdmissions#updateWitnesses}. */
  List<String> updateWitnesses(List<String> stoppedServers) {
    List<String> witnesses = admissions.updateWitnesses(stoppedServers);
    finishCall();
    return witnesses;
  }

  /** Thread-safe. */
  ClusterSettings getSettings() {
    return metadata.getSettings();
  }

  long getCommittedVersion() {
    return committer.getCommittedVersion();
  }

  /** A log from a later term must not be reported as closed. */
  private boolean verifyLogId(int logId, Responder<?> responder) {
    if (metadata.isLogIdIssued(logId)) {
      return true;
    }
    responder.fail(Code.NOT_ACTIVE, "this coordinator has not issued log_id=" + logId);
    return false;
  }

  void close() {
    loop.close();
    committer.close();
    commitQueue.close();
    failureDetector.close();
    admissions.close();
    watches.close();
    admin.close();
    fileMover.close();
    clocks.close();
    metrics.clearGauges();
  }
}
