package io.rowshard.coordinator.service;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.coordinator.clock.ExpiryTime;
import io.rowshard.coordinator.health.FailureDetector;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.coordinator.placement.OpenFailurePolicy;
import io.rowshard.coordinator.replica.ReplicaService;
import io.rowshard.coordinator.replica.StoppedServers;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.RangeLoad;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.RegisterResponse;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves servers' registrations and heartbeats. */
public final class MembershipService {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);
  private static final int MAX_SERVER_INFO_BYTES = 4 << 10;

  /** The weight of a new load report against the previous estimate. */
  private static final double LOAD_SMOOTHING = 0.5;

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final Assigner assigner;
  private final FailureDetector detector;
  private final OpenFailurePolicy openFailurePolicy;
  private final ExpiryTime expiryTime;
  private final ReplicaService replicas;
  private final ServerAdmissions admissions;
  private final Supplier<List<Integer>> slowServerIds;
  private final ChangeStreams changeStreams;
  private final QuotaAllocator quotas;
  private final LeaseRenewals leases;

  public MembershipService(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      Assigner assigner,
      FailureDetector detector,
      OpenFailurePolicy openFailurePolicy,
      ExpiryTime expiryTime,
      ReplicaService replicas,
      ServerAdmissions admissions,
      Supplier<List<Integer>> slowServerIds,
      ChangeStreams changeStreams,
      LeaseRenewals leases) {
    this.loop = loop;
    this.changeStreams = changeStreams;
    quotas = new QuotaAllocator(this::hasQuota, logId -> metadata.getOpenLog(logId) != null);
    this.leases = leases;
    this.metadata = metadata;
    this.committer = committer;
    this.assigner = assigner;
    this.detector = detector;
    this.openFailurePolicy = openFailurePolicy;
    this.expiryTime = expiryTime;
    this.replicas = replicas;
    this.admissions = admissions;
    this.slowServerIds = slowServerIds;
  }

  /** Returns whether the request is valid, and otherwise fails it. */
  public boolean validateRegistration(
      RegisterRequest request, Responder<RegisterResponse> responder) {
    ServerInfo info = request.getServer();
    try {
      checkArgument(
          info.getSerializedSize() <= MAX_SERVER_INFO_BYTES,
          "the server's addresses and labels have %s bytes, above the limit of %s",
          info.getSerializedSize(),
          MAX_SERVER_INFO_BYTES);
      Address.parse(info.getClientAddress());
      Address.parse(info.getPeerAddress());
      return true;
    } catch (IllegalArgumentException e) {
      responder.fail(Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      return false;
    }
  }

  public void handleRegister(RegisterRequest request, Responder<RegisterResponse> responder) {
    String refusal = ClusterUpgrade.findRegistrationRefusal(metadata, request.getServer());
    if (refusal != null) {
      committer.failAfterCommit(responder, new RpcException(Code.INVALID_ARGUMENT, refusal));
      return;
    }
    Server server = metadata.getServer(request.getServer().getClientAddress());
    Server directoryOwner = findOtherOwner(server, request.getDirectoryOwnerIdsList());
    if (directoryOwner != null) {
      responder.fail(
          Code.PERMISSION_DENIED,
          "the data directory belongs to server %s; mount this server's own directory; if that server has moved to this address, use an empty directory, or decommission it first"
              .formatted(directoryOwner));
      return;
    }
    if (server == null || server.registration.getToken() != request.getToken()) {
      if (server != null && detector.isExcluded(server, request.getServer().getIncarnation())) {
        responder.fail(
            Code.PERMISSION_DENIED,
            "another rack could not store replicas on this server, so it must wait to rejoin; check its disk and its peer port");
        return;
      }
      server = registerServer(server, request, responder.getPeer().getHost());
    }
    detector.watchConnection(server, responder);
    RegisterResponse.Builder response =
        RegisterResponse.newBuilder()
            .setClusterId(metadata.getClusterId())
            .setServerId(server.id)
            .setLogId(server.registration.getLogId());
    admissions.respondAfterAdmission(
        server, responder, version -> response.setMetadataVersion(version).build());
  }

  /** Returns the server whose recoveries would miss the replicas in the directory, if any. */
  private @Nullable Server findOtherOwner(@Nullable Server server, List<Integer> ownerIds) {
    if (server != null && ownerIds.contains(server.id)) {
      return null;
    }
    return metadata.getServers().stream()
        .filter(
            owner ->
                ownerIds.contains(owner.id)
                    && owner.info.getState() != ServerInfo.State.DECOMMISSIONED)
        .findFirst()
        .orElse(null);
  }

  private Server registerServer(
      @Nullable Server previous, RegisterRequest request, String ipAddress) {
    boolean wasLive = previous != null && previous.info.getLive();
    if (previous != null) {
      previous.isWarm = previous.info.getIncarnation() == request.getServer().getIncarnation();
      StoppedServers stoppedServers = replicas.getStoppedServers();
      if (previous.isWarm) {
        stoppedServers.recordContact(previous);
      } else if (request.getDirectoryOwnerIdsList().contains(previous.id)) {
        stoppedServers.recordOwnDirectory(previous, request.getHighestMetadataVersion());
      } else {
        stoppedServers.recordEmptyDirectory(previous, committer.getCommittedVersion());
      }
    }
    boolean storesIpAddress = metadata.getClusterVersion().isEnabled(Feature.SERVER_IP_ADDRESSES);
    Server server =
        metadata.putServer(
            request.getServer().toBuilder()
                .setIpAddress(storesIpAddress ? ipAddress : "")
                .setServerId(previous == null ? metadata.allocateServerId() : previous.id)
                .setState(previous == null ? ServerInfo.State.ACTIVE : previous.info.getState())
                .setLive(true));
    detector.recordRegistration(server);
    assigner.replaceLog(server, request.getToken());
    if (!wasLive) {
      admissions.startAdmission(server);
    }
    LOG.info(
        "Server {} registered with server_id={} log_id={} range_count={}",
        server,
        server.id,
        server.registration.getLogId(),
        server.getRanges().size());
    return server;
  }

  public void handleHeartbeat(HeartbeatRequest request, Responder<HeartbeatResponse> responder) {
    HeartbeatResponse.Builder response =
        HeartbeatResponse.newBuilder()
            .setMetadataPressure(metadata.getBudget().getPressure())
            .setRunBudget(metadata.getBudget().getRunBudget())
            .setMeanStoredBytes(computeMeanStoredBytes())
            .addAllSlowServerIds(slowServerIds.get());
    Log log = metadata.getOpenLog(request.getLogId());
    if (log == null) {
      committer.respondAfterCommit(
          responder, version -> HeartbeatResponse.newBuilder().setLogClosed(true).build());
      return;
    }
    Server server = log.server;
    detector.recordHeartbeat(server, request);
    detector.watchConnection(server, responder);
    openFailurePolicy.recordFailures(log, request.getFailedRangeIdsList());
    openFailurePolicy.recordReadFailures(log, request.getUnreadableRangeIdsList());
    replicas.recordHeartbeat(server, request.getReplicas());
    server.backlog.recordAge(loop.getMonotonicNanos(), request.getBacklogMillis());
    if (request.getRangeLoadsCount() > 0) {
      recordLoads(log, request.getRangeLoadsList());
    }
    if (request.hasLoad()) {
      log.load = request.getLoad();
    }
    if (request.getDiskFull() != server.info.getDiskFull()) {
      metadata.putServer(server.info.toBuilder().setDiskFull(request.getDiskFull()));
    }
    response.putAllQuotaShares(
        quotas.allocateShares(request.getLogId(), request.getQuotaDemandsMap()));
    if (request.hasSendNanos()) {
      response.setLeaseStartNanos(leases.renewLease(log, request.getSendNanos()));
    }
    expiryTime.addTimes(response, log);
    response.setTick(changeStreams.getCommittedTick());
    response.setTickTermId(metadata.getTickTerms().getLastTermId());
    // Only committed transactions add to this list, so the response need not wait.
    server
        .garbageFileIds
        .longStream()
        .filter(fileId -> !replicas.getStoppedServers().isRetained(server, fileId))
        .forEach(response::addGarbageFileIds);
    server.garbageFileIds.clear();
    responder.respond(
        response
            .setMetadataVersion(
                response.getGarbageFileIdsCount() == 0 ? 0 : committer.getCommittedVersion())
            .build());
  }

  private boolean hasQuota(int tableId) {
    Table table = metadata.getTable(tableId);
    return table != null && table.getInfo().hasQuota();
  }

  private long computeMeanStoredBytes() {
    return metadata.getFiles().getRunBytes() / Math.max(1, metadata.getLiveServerCount());
  }

  private void recordLoads(Log log, List<RangeLoad> loads) {
    for (RangeLoad load : loads) {
      Range range = metadata.getRange(load.getRangeId());
      if (range != null && range.getOwner() == log && Float.isFinite(load.getRowsPerSecond())) {
        range.rowsPerSecond += LOAD_SMOOTHING * (load.getRowsPerSecond() - range.rowsPerSecond);
        range.setStoredBytes(load.getStoredBytes());
        range.isMergeable = load.getMergeable();
      }
    }
    log.server.busiestRanges = ClusterReport.selectBusiestRanges(log.ranges.stream());
  }
}
