package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.UnknownFieldSet;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Serves the long polls for the cluster map and for each log's assignments. */
final class WatchService {
  private static final int MAX_WAIT_MILLIS = 60_000;

  /** Bounds the send buffers when every server needs megabytes of the map at once. */
  private static final int MAX_LARGE_TRANSFER_COUNT = 8;

  private static final long LARGE_TRANSFER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private record Watch(
      WatchRequest request, Responder<WatchResponse> responder, long deadlineNanos) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final MapPages pages;
  private final Map<Log, Watch> watches = new LinkedHashMap<>();

  /** Logs whose watch waits for one of the large transfers to finish. */
  private final Set<Log> queuedLogs = new LinkedHashSet<>();

  /** The deadline of each large transfer. The log's next watch ends it earlier. */
  private final Map<Log, Long> largeTransfers = new LinkedHashMap<>();

  private long notifiedMapVersion;

  WatchService(EventLoop loop, Metadata metadata, GroupCommitter committer) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.pages = new MapPages(metadata.getMap());
    this.notifiedMapVersion = metadata.getMap().getVersion();
  }

  void handleWatch(WatchRequest request, Responder<WatchResponse> responder) {
    long waitNanos = MILLISECONDS.toNanos(Math.min(request.getWaitMillis(), MAX_WAIT_MILLIS));
    Watch watch = new Watch(request, responder, loop.getMonotonicNanos() + waitNanos);
    Log log = metadata.getOpenLog(request.getLogId());
    if (log == null) {
      respondClosed(watch);
      return;
    }
    log.appliedMapVersion = request.getMapVersion();
    Watch replaced = watches.put(log, watch);
    if (replaced != null) {
      replaced.responder().fail(Code.UNAVAILABLE, "a later Watch replaced this one");
    }
    if (largeTransfers.remove(log) != null) {
      resumeQueuedWatches();
    }
    evaluateWatch(log);
  }

  /** Answers the watches that the changes since the previous call concern. */
  void publishChanges() {
    Set<Log> changedLogs = metadata.takeChangedLogs();
    // New owners first, since a failover waits for them.
    changedLogs.forEach(this::evaluateWatch);
    if (notifiedMapVersion != metadata.getMap().getVersion()) {
      notifiedMapVersion = metadata.getMap().getVersion();
      List.copyOf(watches.keySet()).forEach(this::evaluateWatch);
    }
  }

  void expireWatches() {
    long nowNanos = loop.getMonotonicNanos();
    pages.expirePages(nowNanos);
    largeTransfers.values().removeIf(deadlineNanos -> deadlineNanos <= nowNanos);
    resumeQueuedWatches();
    watches.entrySet().stream()
        .filter(entry -> entry.getValue().deadlineNanos() <= nowNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::evaluateWatch);
  }

  private void resumeQueuedWatches() {
    while (largeTransfers.size() < MAX_LARGE_TRANSFER_COUNT && !queuedLogs.isEmpty()) {
      Log log = queuedLogs.iterator().next();
      queuedLogs.remove(log);
      evaluateWatch(log);
    }
  }

  private void evaluateWatch(Log log) {
    Watch watch = watches.get(log);
    if (watch == null) {
      return;
    }
    if (log.isClosed()) {
      watches.remove(log);
      respondClosed(watch);
      return;
    }
    WatchRequest request = watch.request();
    long nowNanos = loop.getMonotonicNanos();
    boolean expired = nowNanos >= watch.deadlineNanos();
    MapPages.Page page = pages.getPage(request.getMapVersion());
    if (page.isLarge()) {
      if (largeTransfers.size() < MAX_LARGE_TRANSFER_COUNT) {
        largeTransfers.put(log, nowNanos + LARGE_TRANSFER_TIMEOUT_NANOS);
      } else {
        queuedLogs.add(log);
        if (!expired) {
          return;
        }
        page = MapPages.createEmptyPage(request.getMapVersion());
      }
    }
    WatchResponse.Builder response = WatchResponse.newBuilder();
    long tag = AssignmentLists.computeTag(log);
    if (page.complete() && tag != request.getAssignmentTag()) {
      response.setAssignments(AssignmentLists.buildList(metadata, log, tag));
    } else if (!expired && request.getMapVersion() == metadata.getMap().getVersion()) {
      return;
    }
    watches.remove(log);
    respond(watch, response, page);
  }

  private void respondClosed(Watch watch) {
    respond(
        watch,
        WatchResponse.newBuilder().setLogClosed(true),
        MapPages.createEmptyPage(watch.request().getMapVersion()));
  }

  private void respond(Watch watch, WatchResponse.Builder response, MapPages.Page page) {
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

  void close() {
    watches.values().forEach(watch -> Coordinator.failAsStandby(watch.responder()));
  }
}
