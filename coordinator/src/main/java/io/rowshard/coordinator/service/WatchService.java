package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.UnknownFieldSet;
import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.StepTimer;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Serves the long polls for the cluster map and for each log's assignments. */
public final class WatchService {
  private static final int MAX_WAIT_MILLIS = 60_000;

  /**
   * Moves and splits reach the servers that they do not concern at most once in this time for each
   * server, so that all servers together get at most 4,000 such responses a second.
   */
  private static final long BROADCAST_NANOS_PER_SERVER = MICROSECONDS.toNanos(250);

  private record Watch(
      WatchRequest request, Responder<WatchResponse> responder, long deadlineNanos) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final MapPages pages;
  private final MapDistributor distributor;
  private final Map<Log, Watch> watches = new LinkedHashMap<>();

  /** Logs whose watch waits for a transfer of the map to end. */
  private final ObjectLinkedOpenHashSet<Log> queuedLogs = new ObjectLinkedOpenHashSet<>();

  private final StepTimer broadcastTimer;

  /** The map version that every server gets without waiting for a further broadcast. */
  private long notifiedMapVersion;

  private long nextBroadcastNanos = Long.MIN_VALUE;

  public WatchService(
      EventLoop loop, CoordinatorConfig config, Metadata metadata, GroupCommitter committer) {

    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.pages = new MapPages(metadata.getMap(), config.heapBytes());
    this.distributor = new MapDistributor(loop, config, metadata);
    this.broadcastTimer = new StepTimer(loop, this::broadcastMap);
    this.notifiedMapVersion = metadata.getMap().getVersion();
  }

  public void handleWatch(WatchRequest request, Responder<WatchResponse> responder) {
    long waitNanos = MILLISECONDS.toNanos(Math.min(request.getWaitMillis(), MAX_WAIT_MILLIS));
    Watch watch = new Watch(request, responder, loop.getMonotonicNanos() + waitNanos);
    Log log = metadata.getOpenLog(request.getLogId());
    if (log == null) {
      respondClosed(watch);
      return;
    }
    // A server that receives the pages of a large map is making progress too.
    if (request.getPendingMap() || request.getMapVersion() > log.appliedMapVersion) {
      log.unconfirmedSinceNanos = OptionalLong.empty();
    }
    if (!request.getPendingMap()) {
      log.appliedMapVersion = request.getMapVersion();
      log.server.maxAppliedMapVersion =
          Math.max(log.server.maxAppliedMapVersion, log.appliedMapVersion);
    }
    log.isMapSource = request.getAcceptsReferral();
    Watch replaced = watches.put(log, watch);
    if (replaced != null) {
      replaced.responder().fail(Code.UNAVAILABLE, "a later Watch replaced this one");
    }
    distributor.endTransfer(log);
    resumeQueuedWatches();
    evaluateWatch(log);
  }

  /** Answers the watches that the changes since the previous call concern. */
  public void publishChanges() {
    Set<Log> changedLogs = metadata.takeChangedLogs();
    // New owners first, since a failover waits for them.
    changedLogs.forEach(this::evaluateWatch);
    if (metadata.getUrgentMapVersion() > notifiedMapVersion
        || loop.getMonotonicNanos() >= nextBroadcastNanos) {
      broadcastMap();
    } else if (notifiedMapVersion != metadata.getMap().getVersion()) {
      broadcastTimer.runBy(nextBroadcastNanos);
    }
  }

  private void broadcastMap() {
    if (notifiedMapVersion != metadata.getMap().getVersion()) {
      notifiedMapVersion = metadata.getMap().getVersion();
      nextBroadcastNanos =
          loop.getMonotonicNanos() + BROADCAST_NANOS_PER_SERVER * metadata.getLiveServerCount();
      List.copyOf(watches.keySet()).forEach(this::evaluateWatch);
    }
  }

  public void expireWatches() {
    long nowNanos = loop.getMonotonicNanos();
    pages.expirePages(nowNanos);
    distributor.expireTransfers();
    resumeQueuedWatches();
    watches.entrySet().stream()
        .filter(entry -> entry.getValue().deadlineNanos() <= nowNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::evaluateWatch);
  }

  private void resumeQueuedWatches() {
    while (!queuedLogs.isEmpty()) {
      Log log = queuedLogs.first();
      evaluateWatch(log);
      if (queuedLogs.contains(log)) {
        return;
      }
    }
  }

  private void evaluateWatch(Log log) {
    Watch watch = watches.get(log);
    if (watch != null && !log.isClosed() && !tryRespond(log, watch)) {
      queuedLogs.add(log);
      return;
    }
    queuedLogs.remove(log);
    if (watch != null && log.isClosed()) {
      watches.remove(log);
      respondClosed(watch);
    }
  }

  /**
   * Answers a watch if there is a reason to. Returns false if that needs a free source of the map.
   */
  private boolean tryRespond(Log log, Watch watch) {
    WatchRequest request = watch.request();
    boolean expired = loop.getMonotonicNanos() >= watch.deadlineNanos();
    long tag = AssignmentLists.computeTag(metadata, log);
    if (!expired
        && request.getMapVersion() >= notifiedMapVersion
        && request.getMapVersion() <= metadata.getMap().getVersion()
        && !request.getPendingMap()
        && tag == request.getAssignmentTag()
        && hasTickTerms(request)) {
      return true;
    }
    MapPages.Page page = pages.getPage(request.getMapVersion());
    WatchResponse.Builder response = WatchResponse.newBuilder();
    boolean isMapCurrent = request.getMapVersion() == metadata.getMap().getVersion();
    if (!isMapCurrent) {
      MapDistributor.Transfer transfer = distributor.startTransfer(log, request, page);
      if (transfer == null && !expired) {
        return false;
      }
      if (transfer == null || transfer.peer() != null) {
        page = MapPages.createEmptyPage(request.getMapVersion());
      }
      if (transfer != null && transfer.peer() != null) {
        response.setMapSource(transfer.peer().server.info.getPeerAddress());
      }
    }
    if (page.complete() && tag != request.getAssignmentTag()) {
      response.setAssignments(AssignmentLists.buildList(metadata, log, tag));
    }
    watches.remove(log);
    sendResponse(watch, response, page);
    return true;
  }

  private boolean hasTickTerms(WatchRequest request) {
    return request.getTickTermId() == metadata.getTickTerms().getLastTermId();
  }

  private void respondClosed(Watch watch) {
    sendResponse(
        watch,
        WatchResponse.newBuilder().setLogClosed(true),
        MapPages.createEmptyPage(watch.request().getMapVersion()));
  }

  private void sendResponse(Watch watch, WatchResponse.Builder response, MapPages.Page page) {
    response.putAllSettings(metadata.getSettings().getTexts());
    response.setClusterVersion(metadata.getClusterVersion().getNumber());
    response.setTick(response.getLogClosed() ? 0 : metadata.getTick());
    if (!hasTickTerms(watch.request())) {
      response.addAllTickTerms(metadata.getTickTerms().terms());
    }
    // An unknown field is written verbatim, so the page is copied and not encoded again.
    response.setUnknownFields(
        UnknownFieldSet.newBuilder()
            .addField(
                WatchResponse.MAP_FIELD_NUMBER,
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(page.encoding()).build())
            .build());
    committer.respondAfterCommit(
        watch.responder(), version -> response.setMetadataVersion(version).build());
  }

  public void close() {
    watches.values().forEach(watch -> Coordinator.failAsStandby(watch.responder()));
  }
}
