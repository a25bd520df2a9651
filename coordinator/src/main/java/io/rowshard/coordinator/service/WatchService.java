package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * A complete response without its page, which the server first fetches from a peer. A new
   * response would wait for all changes since, and during a rack's failover each commit takes up to
   * a second. Any other response to a watch discards it, but those to commits can precede it.
   */
  private static final class DeferredResponse {
    final long mapVersion;
    final long endedAssignmentCount;

    /** The fields that every response has. */
    final WatchResponse.Builder header;

    /** Encoded, so that all lists together take about as much memory as their records. */
    final @Nullable ByteString assignments;

    boolean isCommitted;

    DeferredResponse(
        Log log, long mapVersion, WatchResponse.Builder header, @Nullable ByteString assignments) {
      this.mapVersion = mapVersion;
      this.endedAssignmentCount = log.endedAssignmentCount;
      this.header = header;
      this.assignments = assignments;
    }
  }

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final MapPages pages;
  private final MapDistributor distributor;
  private final Map<Log, Watch> watches = new LinkedHashMap<>();

  /** Not iterated. */
  private final Map<Log, DeferredResponse> deferredResponses = new HashMap<>();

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
    if (log.isClosed()) {
      deferredResponses.remove(log);
      if (watch != null) {
        watches.remove(log);
        respondClosed(watch);
      }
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
    DeferredResponse deferred = deferredResponses.get(log);
    if (deferred != null && !expired && isUsable(deferred, log, request)) {
      return !deferred.isCommitted || tryAdvanceDeferredResponse(log, watch, deferred);
    }
    deferredResponses.remove(log);
    MapPages.Page page = pages.getPage(request.getMapVersion(), request.getMaxRangeId());
    WatchResponse.Builder response = createHeader(request);
    boolean isMapCurrent = request.getMapVersion() == metadata.getMap().getVersion();
    if (!isMapCurrent) {
      MapDistributor.Transfer transfer = distributor.startTransfer(log, request, page);
      if (transfer == null && !expired) {
        return tryDeferResponse(log, request, response);
      }
      if (transfer == null || transfer.peer() != null) {
        page = MapPages.createEmptyPage(request.getMapVersion());
      }
      if (transfer != null && transfer.peer() != null) {
        response.setMapSource(transfer.peer().server.info.getPeerAddress());
      }
    }
    watches.remove(log);
    addEncodedFields(response, page, page.complete() ? encodeAssignments(log, request) : null);
    committer.respondAfterCommit(
        watch.responder(),
        version -> {
          distributor.startTimeout(log);
          return response.setMetadataVersion(version).build();
        });
    return true;
  }

  private boolean tryDeferResponse(Log log, WatchRequest request, WatchResponse.Builder header) {
    long mapVersion = metadata.getMap().getVersion();
    if (!request.getAcceptsReferral() || !distributor.isAvailableFromPeers(mapVersion)) {
      return false;
    }
    DeferredResponse deferred =
        new DeferredResponse(log, mapVersion, header, encodeAssignments(log, request));
    deferredResponses.put(log, deferred);
    committer.runAfterCommit(
        () -> {
          header.setMetadataVersion(committer.getCommittedVersion());
          deferred.isCommitted = true;
          loop.execute(() -> evaluateWatch(log));
        });
    return true;
  }

  /**
   * The list must name no range that the server has released since, which it would open again. And
   * the last page must be at least as recent as the source of every earlier one, whose version is
   * unknown after a failed fetch.
   */
  private boolean isUsable(DeferredResponse deferred, Log log, WatchRequest request) {
    return deferred.endedAssignmentCount == log.endedAssignmentCount
        && request.getAcceptsReferral()
        && (request.getMapVersion() == deferred.mapVersion
            || (request.getMapVersion() < deferred.mapVersion
                && distributor.isAvailableFromPeers(deferred.mapVersion)));
  }

  /** Sends a referral or, once the server has its map, the response itself. */
  private boolean tryAdvanceDeferredResponse(Log log, Watch watch, DeferredResponse deferred) {
    long serverMapVersion = watch.request().getMapVersion();
    WatchResponse.Builder response = deferred.header.clone();
    if (serverMapVersion == deferred.mapVersion) {
      deferredResponses.remove(log);
      addEncodedFields(response, MapPages.createLastPage(serverMapVersion), deferred.assignments);
    } else {
      MapDistributor.Transfer transfer = distributor.startReferral(log, deferred.mapVersion);
      if (transfer == null) {
        return false;
      }
      distributor.startTimeout(log);
      response.setMapSource(requireNonNull(transfer.peer()).server.info.getPeerAddress());
      addEncodedFields(response, MapPages.createEmptyPage(serverMapVersion), null);
    }
    watches.remove(log);
    watch.responder().respond(response.build());
    return true;
  }

  /** Returns null if the server has the current assignments. */
  private @Nullable ByteString encodeAssignments(Log log, WatchRequest request) {
    long tag = AssignmentLists.computeTag(metadata, log);
    return tag == request.getAssignmentTag()
        ? null
        : AssignmentLists.buildList(metadata, log, tag).toByteString();
  }

  private boolean hasTickTerms(WatchRequest request) {
    return request.getTickTermId() == metadata.getTickTerms().getLastTermId();
  }

  private void respondClosed(Watch watch) {
    WatchResponse.Builder response = createHeader(watch.request()).setLogClosed(true).clearTick();
    addEncodedFields(response, MapPages.createEmptyPage(watch.request().getMapVersion()), null);
    committer.respondAfterCommit(
        watch.responder(), version -> response.setMetadataVersion(version).build());
  }

  private WatchResponse.Builder createHeader(WatchRequest request) {
    WatchResponse.Builder response =
        WatchResponse.newBuilder()
            .putAllSettings(metadata.getSettings().getTexts())
            .setClusterVersion(metadata.getClusterVersion().getNumber())
            .setTick(metadata.getTick());
    if (!hasTickTerms(request)) {
      response.addAllTickTerms(metadata.getTickTerms().terms());
    }
    return response;
  }

  /** An unknown field is written verbatim, so its bytes are copied and not encoded again. */
  private static void addEncodedFields(
      WatchResponse.Builder response, MapPages.Page page, @Nullable ByteString assignments) {
    UnknownFieldSet.Builder fields =
        UnknownFieldSet.newBuilder()
            .mergeLengthDelimitedField(WatchResponse.MAP_FIELD_NUMBER, page.encoding());
    if (assignments != null) {
      fields.mergeLengthDelimitedField(WatchResponse.ASSIGNMENTS_FIELD_NUMBER, assignments);
    }
    response.setUnknownFields(fields.build());
  }

  public void close() {
    watches.values().forEach(watch -> Coordinator.failAsStandby(watch.responder()));
  }
}
