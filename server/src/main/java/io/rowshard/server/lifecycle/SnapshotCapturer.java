package io.rowshard.server.lifecycle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.proto.CaptureRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.standby.RangeProgresses;
import io.rowshard.server.write.Flusher;
import io.rowshard.server.write.GroupCommitter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An owner's part in a snapshot's cut. It freezes the memtables of the requested ranges, and holds
 * all replies from before the first freeze until every other owner has frozen too. So no client
 * learns of a write that the snapshot lacks while a write can still enter it. The flushes follow
 * without a hold.
 */
public final class SnapshotCapturer {
  /** The longest that one attempt delays a reply. */
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(400);

  private record Hold(int snapshotId, EventLoop.Timer timeout) {}

  private final EventLoop loop;
  private final int logId;
  private final RangeTable ranges;
  private final GroupCommitter groups;
  private final Flusher flusher;
  private final MetadataCommitter committer;
  private final SlicedExecutor executor;

  /** The captured ranges whose flush has not ended. Not iterated. */
  private final Set<Range> flushingRanges = new HashSet<>();

  private @Nullable Hold hold;

  /** Each attempt has a higher ID than those before it, which have then ended. */
  private int lastSnapshotId;

  SnapshotCapturer(
      EventLoop loop,
      int logId,
      RangeTable ranges,
      GroupCommitter groups,
      Flusher flusher,
      MetadataCommitter committer) {
    this.loop = loop;
    this.logId = logId;
    this.ranges = ranges;
    this.groups = groups;
    this.flusher = flusher;
    this.committer = committer;
    executor = new SlicedExecutor(loop);
  }

  public void handleRequest(CaptureRequest request, Responder<Empty> responder) {
    try {
      if (request.getStep() == CaptureRequest.Step.RELEASE) {
        verifyHold(request);
        endHold();
        responder.respond(Empty.getDefaultInstance());
        return;
      }
      verifyReadiness(request);
      if (request.getStep() == CaptureRequest.Step.CAPTURE) {
        hold = new Hold(request.getSnapshotId(), loop.schedule(MAX_HOLD_NANOS, this::endHold));
        groups.suspendReplies();
        captureRanges(request, 0, responder);
      } else {
        responder.respond(Empty.getDefaultInstance());
      }
    } catch (RpcException e) {
      responder.fail(e);
    }
  }

  /** Removes a dropped range. */
  void remove(Range range) {
    flushingRanges.remove(range);
  }

  private void verifyReadiness(CaptureRequest request) throws RpcException {
    if (request.getLogId() != logId) {
      throw new RpcException(Code.UNAVAILABLE, "log " + request.getLogId() + " is closed");
    }
    // A delayed request would replace the unsent captures of the current attempt.
    if (request.getSnapshotId() < lastSnapshotId) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "snapshot_id=%d is below the latest, %d"
              .formatted(request.getSnapshotId(), lastSnapshotId));
    }
    lastSnapshotId = request.getSnapshotId();
    if (hold != null) {
      throw new RpcException(
          Code.UNAVAILABLE, "replies are held for snapshot_id=" + hold.snapshotId);
    }
    for (long rangeId : request.getRangeIdsList()) {
      getCapturableRange(rangeId);
    }
  }

  private void verifyHold(CaptureRequest request) throws RpcException {
    if (hold == null || hold.snapshotId != request.getSnapshotId()) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "not all servers have captured within %d ms"
              .formatted(NANOSECONDS.toMillis(MAX_HOLD_NANOS)));
    }
  }

  /** A range with pending records is not readable. */
  private Range getCapturableRange(long rangeId) throws RpcException {
    Range range = ranges.find(rangeId);
    if (range == null || !range.isReadable()) {
      throw new RpcException(Code.UNAVAILABLE, "range " + rangeId + " is not open");
    }
    if (RangeProgresses.isBeingCopied(range)) {
      throw new RpcException(
          Code.UNAVAILABLE,
          range + " is being copied from its primary, so it may lack rows or idempotency keys");
    }
    if (range.hasUnconfirmedExpiry()) {
      throw new RpcException(Code.UNAVAILABLE, range.describeUnavailability());
    }
    if (flushingRanges.contains(range)) {
      throw new RpcException(Code.UNAVAILABLE, range + " is still flushing an earlier capture");
    }
    return range;
  }

  /** Each range is a task of its own, because a freeze encodes the range's sessions. */
  private void captureRanges(CaptureRequest request, int index, Responder<Empty> responder) {
    if (index == request.getRangeIdsCount()) {
      responder.respond(Empty.getDefaultInstance());
      return;
    }
    executor.execute(
        () -> {
          try {
            verifyHold(request);
            captureRange(getCapturableRange(request.getRangeIds(index)), request.getSnapshotId());
            captureRanges(request, index + 1, responder);
          } catch (RpcException e) {
            responder.fail(e);
          }
        });
  }

  private void captureRange(Range range, int snapshotId) {
    flushingRanges.add(range);
    flusher.freeze(
        range,
        () -> {
          flushingRanges.remove(range);
          committer.commitCapture(range, snapshotId);
        });
  }

  private void endHold() {
    requireNonNull(hold).timeout.cancel();
    hold = null;
    groups.resumeReplies();
  }
}
