package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.Assignment;
import io.rowshard.protocol.proto.AssignmentList;
import io.rowshard.protocol.proto.ChangeManifest;
import io.rowshard.protocol.proto.CheckReplicasResponse;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.PingResponse;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.ProbeResponse;
import io.rowshard.protocol.proto.RangeLoad;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RangeUpdate;
import io.rowshard.protocol.proto.ReadClockResponse;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.RegisterResponse;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The control protocol of a server that stores no row. Confined to its event loop. */
public final class ModelServer {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMillis(750);
  private static final long LOAD_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(5_000);
  private static final int WATCH_WAIT_MILLIS = 10_000;
  private static final int MAX_RUN_COUNT = 6;

  /** The health that heartbeats report. */
  public final HeartbeatRequest.Builder health = HeartbeatRequest.newBuilder();

  public final List<Long> hintedGarbage = new ArrayList<>();
  public Function<RangeRecord, RangeLoad.Builder> loadModel = record -> RangeLoad.newBuilder();
  public Consumer<MapUpdate> mapListener = update -> {};
  HeartbeatResponse lastHeartbeat = HeartbeatResponse.getDefaultInstance();
  public LongConsumer commitLatencyListener = nanos -> {};
  public boolean releasesRanges = true;
  public BooleanSupplier answersClockReads = () -> true;
  public boolean answersPings = true;
  public boolean opensRanges = true;
  public boolean callsStandbys;

  /** The time from a move's request to its release. */
  LongSupplier releaseDelayNanos = () -> 0;

  /** That of a real server in a cluster of up to 200. */
  long heartbeatIntervalNanos = MILLISECONDS.toNanos(83);

  /** If not null, stands for a fetch of the map from a peer's address, and returns its version. */
  ToLongFunction<String> peerMapVersions;

  long peerFetchNanos;

  /** Applies from the next registration on. */
  String rack = "";

  public long highestVersion;
  private ClusterVersion maxClusterVersion = ClusterVersion.LATEST;

  private final EventLoop loop;
  private final ClusterNetwork network;
  private final CoordinatorCaller coordinator;

  /** Heartbeats have their own connections, as on a real server. */
  private final CoordinatorCaller heartbeatCaller;

  private final ServerInfo info;
  private final Network.Listener listener;
  private final Map<Long, RangeRecord> ranges = new TreeMap<>();
  private final Map<Long, RangeUpdate> pendingUpdates = new LinkedHashMap<>();
  private final Map<Long, Integer> releasedEpochsByRangeId = new HashMap<>();
  private final Set<RangeRecord> releasingRanges = new HashSet<>();
  private RegisterResponse registration = RegisterResponse.getDefaultInstance();
  private LogManifest pendingLog;
  private volatile long mapVersion;
  private long pendingMapVersion;
  private long sequence;
  private long nextFileId;
  private long heartbeatCount;
  private boolean committing;
  private boolean closed;

  /** Opens the port, which serves as both the client and the peer port. */
  public ModelServer(EventLoop loop, Network network, Address address, List<Address> coordinators) {
    this.loop = loop;
    this.network = ClusterNetwork.createForNode(network, "");
    this.coordinator = new CoordinatorCaller(loop, network, coordinators);
    this.heartbeatCaller = new CoordinatorCaller(loop, network, coordinators);
    this.info =
        ServerInfo.newBuilder()
            .setClientAddress(address.toString())
            .setPeerAddress(address.toString())
            .setMachine(address.toString())
            .setIncarnation(loop.getRandom().nextLong())
            .build();
    RpcServer rpcServer = new RpcServer(this.network, 1 << 20);
    rpcServer.register(
        Methods.PING,
        (request, responder) -> {
          if (answersPings) {
            responder.respond(
                PingResponse.newBuilder()
                    .setIncarnation(info.getIncarnation())
                    .setHighestMetadataVersion(highestVersion)
                    .build());
          }
        });
    rpcServer.register(
        Methods.CHECK_REPLICAS,
        (request, responder) ->
            responder.respond(
                CheckReplicasResponse.newBuilder().setIncarnation(info.getIncarnation()).build()));
    rpcServer.register(Methods.PROBE, this::handleProbe);
    rpcServer.register(
        Methods.READ_CLOCK,
        (request, responder) -> {
          if (answersClockReads.getAsBoolean()) {
            responder.respond(
                ReadClockResponse.newBuilder()
                    .setMachine(info.getMachine())
                    .setWallClockMillis(loop.getWallClockMillis())
                    .build());
          }
        });
    try {
      listener = rpcServer.listen(address, 1 << 20);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String getAddress() {
    return info.getClientAddress();
  }

  public int getServerId() {
    return registration.getServerId();
  }

  public int getLogId() {
    return registration.getLogId();
  }

  public long getMapVersion() {
    return mapVersion;
  }

  /** Returns the ranges assigned to the current log, with their latest manifests. */
  public Collection<RangeRecord> getRanges() {
    return ranges.values();
  }

  private void handleProbe(ProbeRequest request, Responder<ProbeResponse> responder) {
    RpcChannel channel = new RpcChannel(loop, network, Address.parse(request.getPeerAddress()));
    loop.observe(
        channel
            .call(
                Methods.PING,
                Empty.getDefaultInstance(),
                MILLISECONDS.toNanos(request.getTimeoutMillis()))
            .handle((response, failure) -> failure == null),
        reachable -> {
          channel.disconnect();
          responder.respond(ProbeResponse.newBuilder().setReachable(reachable).build());
        });
  }

  public void joinCluster(String clusterId) {
    network.joinCluster(clusterId);
  }

  /** Stands for a restart with another release, from the next registration on. */
  public void setMaxClusterVersion(ClusterVersion version) {
    maxClusterVersion = version;
  }

  public void register() {
    registration = RegisterResponse.getDefaultInstance();
    ranges.clear();
    pendingUpdates.clear();
    RegisterRequest request =
        RegisterRequest.newBuilder()
            .setServer(
                info.toBuilder().setRack(rack).setMaxClusterVersion(maxClusterVersion.getNumber()))
            .setToken(loop.getRandom().nextLong())
            .setHighestMetadataVersion(highestVersion)
            .build();
    loop.observe(
        coordinator.call(Methods.REGISTER, request, CALL_TIMEOUT),
        response -> {
          registration = response;
          joinCluster(response.getClusterId());
          recordVersion(response.getMetadataVersion());
          sequence = 0;
          committing = false;
          nextFileId = FileIds.getFirstFileId(getLogId());
          watchAssignments(0);
          sendHeartbeat(getLogId());
          replaceSegment();
        });
  }

  private void recordVersion(long version) {
    highestVersion = Math.max(highestVersion, version);
  }

  /** Makes a call whose response is dropped if the log has changed meanwhile. */
  private <Q, R> void callForLog(
      Method<Q, R> method, Q request, Duration timeout, Consumer<R> onResponse) {
    int logId = getLogId();
    loop.observe(
        (method.equals(Methods.HEARTBEAT) ? heartbeatCaller : coordinator)
            .call(method, request, timeout),
        response -> {
          if (logId == getLogId() && !closed) {
            onResponse.accept(response);
          }
        });
  }

  private void watchAssignments(long tag) {
    WatchRequest request =
        WatchRequest.newBuilder()
            .setLogId(getLogId())
            .setMapVersion(Math.max(mapVersion, pendingMapVersion))
            .setPendingMap(pendingMapVersion > 0)
            .setAcceptsReferral(peerMapVersions != null)
            .setAssignmentTag(tag)
            .setWaitMillis(WATCH_WAIT_MILLIS)
            .setHighestMetadataVersion(highestVersion)
            .build();
    callForLog(
        Methods.WATCH,
        request,
        CALL_TIMEOUT.plusMillis(WATCH_WAIT_MILLIS),
        response -> {
          recordVersion(response.getMetadataVersion());
          recordMapProgress(response);
          mapListener.accept(response.getMap());
          if (response.getLogClosed()) {
            register();
          } else if (response.hasAssignments()) {
            applyAssignments(response.getAssignments());
            watchAssignments(response.getAssignments().getTag());
          } else if (peerFetchNanos > 0 && !response.getMapSource().isEmpty()) {
            loop.schedule(peerFetchNanos, () -> watchAssignments(tag));
          } else {
            watchAssignments(tag);
          }
        });
  }

  private void recordMapProgress(WatchResponse response) {
    if (!response.getMapSource().isEmpty()) {
      pendingMapVersion = peerMapVersions.applyAsLong(response.getMapSource());
    } else if (peerMapVersions != null && !response.getMap().getComplete()) {
      pendingMapVersion = response.getMap().getVersion();
    } else {
      mapVersion = response.getMap().getVersion();
      pendingMapVersion = 0;
    }
  }

  private void applyAssignments(AssignmentList list) {
    Set<Long> assignedIds = new HashSet<>();
    for (Assignment assignment : list.getAssignmentsList()) {
      assignedIds.add(assignment.getRangeId());
      assertThat(assignment.getEpoch())
          .as("the listed epoch of range %d, which was released", assignment.getRangeId())
          .isGreaterThan(releasedEpochsByRangeId.getOrDefault(assignment.getRangeId(), 0));
      RangeRecord record = ranges.get(assignment.getRangeId());
      if (record == null || record.getEpoch() != assignment.getEpoch()) {
        record = assignment.getRecord();
        int dataLogId = record.getDataLogId();
        assertThat(assignment.hasRecord()).as("a new assignment has a record").isTrue();
        assertThat(
                dataLogId == 0
                    || list.getClosedLogsList().stream()
                        .anyMatch(log -> log.getLogId() == dataLogId && log.getClosed()))
            .as("the data log is listed as closed")
            .isTrue();
        ranges.put(record.getRangeId(), record);
        if (opensRanges) {
          queueUpdate(record, RangeUpdate.newBuilder());
        }
      }
      if (releasesRanges && (assignment.getRelease() || !assignment.getSplitKey().isEmpty())) {
        releaseRange(record, assignment.getSplitKey());
      }
    }
    ranges.keySet().retainAll(assignedIds);
    sendCommit();
  }

  private void releaseRange(RangeRecord record, ByteString splitKey) {
    RangeUpdate.Builder update =
        RangeUpdate.newBuilder()
            .setKind(RangeUpdate.Kind.RELEASE)
            .addAllSplitKeys(splitKey.isEmpty() ? List.of() : List.of(splitKey));
    long delayNanos = releaseDelayNanos.getAsLong();
    if (delayNanos == 0) {
      queueUpdate(record, update);
    } else if (releasingRanges.add(record)) {
      loop.schedule(
          delayNanos,
          () -> {
            releasingRanges.remove(record);
            if (record.equals(ranges.get(record.getRangeId()))) {
              queueUpdate(record, update);
              sendCommit();
            }
          });
    }
  }

  /** Opens a range that was assigned while {@link #opensRanges} was false. */
  void openRange(RangeRecord record) {
    queueUpdate(record, RangeUpdate.newBuilder());
    sendCommit();
  }

  /** Splits a range without a request of the coordinator, as a busy range's owner does. */
  void splitRange(RangeRecord record, ByteString splitKey) {
    queueUpdate(
        record, RangeUpdate.newBuilder().setKind(RangeUpdate.Kind.RELEASE).addSplitKeys(splitKey));
    sendCommit();
  }

  private void queueUpdate(RangeRecord record, RangeUpdate.Builder update) {
    pendingUpdates.put(
        record.getRangeId(),
        update
            .setRangeId(record.getRangeId())
            .setEpoch(record.getEpoch())
            .setManifest(record.getManifest())
            .build());
  }

  /** Adds a run on {@code serverIds} to a range, drops its oldest if necessary, and commits. */
  public long addRun(long rangeId, List<Integer> serverIds) {
    long fileId = allocateFileIds(1);
    List<RunInfo> runs = new ArrayList<>(listRuns(rangeId));
    runs.add(
        RunInfo.newBuilder()
            .setFile(
                FileInfo.newBuilder()
                    .setFileId(fileId)
                    .addAllServerIds(serverIds)
                    .setLength(1 << 20))
            .build());
    setRuns(rangeId, runs.subList(Math.max(0, runs.size() - MAX_RUN_COUNT), runs.size()));
    return fileId;
  }

  /** Returns the first of {@code count} new IDs, which the next commit may introduce. */
  long allocateFileIds(int count) {
    nextFileId += count;
    return nextFileId - count;
  }

  List<RunInfo> listRuns(long rangeId) {
    return Manifests.listRuns(ranges.get(rangeId).getManifest());
  }

  void setRuns(long rangeId, List<RunInfo> runs) {
    updateManifest(
        ranges.get(rangeId).toBuilder().setManifest(Manifests.createManifest(runs)).build());
  }

  void setChanges(long rangeId, ChangeManifest changes) {
    RangeRecord.Builder range = ranges.get(rangeId).toBuilder();
    range.getManifestBuilder().setChanges(changes);
    updateManifest(range.build());
  }

  public void clearRuns(long rangeId) {
    updateManifest(ranges.get(rangeId).toBuilder().clearManifest().build());
  }

  private void updateManifest(RangeRecord record) {
    ranges.put(record.getRangeId(), record);
    queueUpdate(
        record,
        pendingUpdates
            .getOrDefault(record.getRangeId(), RangeUpdate.getDefaultInstance())
            .toBuilder());
    loop.execute(this::sendCommit);
  }

  /** Makes a new segment on this server the log's only one, and commits. */
  public long replaceSegment() {
    long fileId = nextFileId++;
    setLog(
        LogManifest.newBuilder()
            .addSegments(
                SegmentInfo.newBuilder()
                    .setFileId(fileId)
                    .addReplicas(SegmentReplica.newBuilder().setServerId(getServerId())))
            .build());
    return fileId;
  }

  void setLog(LogManifest manifest) {
    pendingLog = manifest;
    loop.execute(this::sendCommit);
  }

  boolean hasUncommittedChanges() {
    return committing || !pendingUpdates.isEmpty();
  }

  private void sendCommit() {
    if (committing || getLogId() == 0 || (pendingUpdates.isEmpty() && pendingLog == null)) {
      return;
    }
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setLogId(getLogId())
            .setSequence(++sequence)
            .setFileIdFloor(nextFileId)
            .addAllRanges(pendingUpdates.values());
    if (pendingLog != null) {
      request.setLog(pendingLog);
    }
    pendingLog = null;
    pendingUpdates.clear();
    committing = true;
    long startNanos = loop.getMonotonicNanos();
    callForLog(
        Methods.COMMIT,
        request.build(),
        CALL_TIMEOUT,
        response -> {
          commitLatencyListener.accept(loop.getMonotonicNanos() - startNanos);
          recordVersion(response.getMetadataVersion());
          request.getRangesList().stream()
              .filter(update -> update.getKind() == RangeUpdate.Kind.RELEASE)
              .forEach(
                  update -> releasedEpochsByRangeId.put(update.getRangeId(), update.getEpoch()));
          committing = false;
          sendCommit();
        });
  }

  private void sendHeartbeat(int logId) {
    if (logId != getLogId()) {
      return;
    }
    HeartbeatRequest.Builder request =
        health.clone().setLogId(logId).setClientAddress(getAddress());
    if (++heartbeatCount % (LOAD_REPORT_INTERVAL_NANOS / heartbeatIntervalNanos) == 0) {
      ranges
          .values()
          .forEach(
              record ->
                  request.addRangeLoads(loadModel.apply(record).setRangeId(record.getRangeId())));
    }
    if (callsStandbys && !closed) {
      heartbeatCaller.callStandbys(Methods.HEARTBEAT, request.build(), HEARTBEAT_TIMEOUT);
    }
    callForLog(
        Methods.HEARTBEAT,
        request.build(),
        HEARTBEAT_TIMEOUT,
        response -> {
          coordinator.followCaller(heartbeatCaller);
          hintedGarbage.addAll(response.getGarbageFileIdsList());
          lastHeartbeat = response;
          loop.schedule(heartbeatIntervalNanos, () -> sendHeartbeat(logId));
        });
  }

  /** Closes the port and every connection, as the end of a process does. */
  public void close() {
    closed = true;
    listener.close();
    coordinator.close();
    heartbeatCaller.close();
  }
}
