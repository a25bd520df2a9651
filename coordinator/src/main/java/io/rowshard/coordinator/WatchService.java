package io.rowshard.coordinator;

import static java.util.Objects.requireNonNull;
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
  private static final long MAX_TRANSFER_BYTES = 32 << 20;

  private static final long TRANSFER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private record Watch(
      WatchRequest request, Responder<WatchResponse> responder, long deadlineNanos) {}

  private record Transfer(int sizeBytes, long deadlineNanos) {}

  private final EventLoop loop;
  private final ReferenceClock clock;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final MapPages pages;
  private final Map<Log, Watch> watches = new LinkedHashMap<>();

  /** Logs whose watch waits for one of the large transfers to finish. */
  private final Set<Log> queuedLogs = new LinkedHashSet<>();

  /** The large pages in transit. The log's next watch acknowledges one. */
  private final Map<Log, Transfer> transfers = new LinkedHashMap<>();

  private long transferBytes;

  private long notifiedMapVersion;

  WatchService(EventLoop loop, ReferenceClock clock, Metadata metadata, GroupCommitter committer) {
    this.loop = loop;
    this.clock = clock;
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
    endTransfer(log);
    resumeQueuedWatches();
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
    transfers.keySet().stream()
        .filter(log -> requireNonNull(transfers.get(log)).deadlineNanos() <= nowNanos)
        .toList()
        .forEach(this::endTransfer);
    resumeQueuedWatches();
    watches.entrySet().stream()
        .filter(entry -> entry.getValue().deadlineNanos() <= nowNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::evaluateWatch);
  }

  private void endTransfer(Log log) {
    Transfer transfer = transfers.remove(log);
    if (transfer != null) {
      transferBytes -= transfer.sizeBytes();
    }
  }

  private void resumeQueuedWatches() {
    while (transferBytes < MAX_TRANSFER_BYTES && !queuedLogs.isEmpty()) {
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
      if (transferBytes < MAX_TRANSFER_BYTES) {
        transfers.put(log, new Transfer(page.encoding().size(), nowNanos + TRANSFER_TIMEOUT_NANOS));
        transferBytes += page.encoding().size();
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
    sendResponse(watch, response, page);
  }

  private void respondClosed(Watch watch) {
    sendResponse(
        watch,
        WatchResponse.newBuilder().setLogClosed(true),
        MapPages.createEmptyPage(watch.request().getMapVersion()));
  }

  private void sendResponse(Watch watch, WatchResponse.Builder response, MapPages.Page page) {
    response.setReferenceClockMillis(clock.readMillis());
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
