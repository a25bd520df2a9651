package io.rowshard.segment.writer;

import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FileRequest;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.GroupFormat;
import io.rowshard.segment.format.GroupPayload;
import io.rowshard.segment.peer.AppendRequest;
import io.rowshard.segment.peer.FollowerLags;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.SegmentMethods;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The owner's view of one unsealed segment that the log has used. It counts acknowledgements by
 * itself, so those of different segments never add up.
 */
final class OpenSegment {
  /** Bounds the memory of a segment that a recovery has decompressed. */
  private static final int MAX_COMPRESSION_RATIO = 3;

  /** The log. */
  interface Listener {
    /** Reports that all replicas have acknowledged the request with this {@code sequence}. */
    void onAcknowledged(long sequence);

    void onReplicaFailed(OpenSegment segment, int serverId, IOException failure);
  }

  private record Append(long lsn, int frameBytes, ReplicatedCall call) {}

  private final SegmentContext context;
  private final Peers peers;
  private final FollowerLags followerLags;
  private final SegmentInfo info;
  private final LatenessPolicy latenessPolicy;
  private final Listener listener;
  private final long firstLsn;
  private final ArrayDeque<Append> appends = new ArrayDeque<>();
  private @Nullable ReplicatedCall barrier;
  private long lastLsn;
  private long durableLsn;
  private long byteCount;
  private long backlogBytes;
  private boolean abandoned;
  private boolean cancelled;

  OpenSegment(
      SegmentContext context,
      WriterContext writer,
      SegmentInfo info,
      long firstLsn,
      LatenessPolicy latenessPolicy,
      Listener listener) {
    this.context = context;
    this.peers = writer.peers();
    this.followerLags = writer.placement().getFollowerLags();
    this.info = info;
    this.latenessPolicy = latenessPolicy;
    this.listener = listener;
    this.firstLsn = firstLsn;
    this.lastLsn = firstLsn - 1;
    this.durableLsn = firstLsn - 1;
  }

  SegmentInfo getInfo() {
    return info;
  }

  long getFileId() {
    return info.getFileId();
  }

  List<SegmentReplica> getReplicas() {
    return info.getReplicasList();
  }

  long getFirstLsn() {
    return firstLsn;
  }

  /** Returns the last LSN that was sent. */
  long getLastLsn() {
    return lastLsn;
  }

  /** Returns the last LSN that is synced on all replicas. */
  long getDurableLsn() {
    return durableLsn;
  }

  /**
   * Returns whether a group keeps the file within {@code limitBytes}. The first one always does.
   */
  boolean hasCapacity(GroupPayload group, long limitBytes) {
    return byteCount == 0 || byteCount + getChargedBytes(group) <= limitBytes;
  }

  boolean hasBarrierInFlight() {
    return barrier != null;
  }

  /** Returns whether the log no longer depends on the requests in flight. They may still count. */
  boolean isAbandoned() {
    return abandoned;
  }

  void abandon() {
    abandoned = true;
  }

  /** Makes the replicas drop the groups that they have not written, and waits for no response. */
  void cancelAppends() {
    if (cancelled || appends.isEmpty()) {
      return;
    }
    cancelled = true;
    FileRequest request = FileRequest.newBuilder().setFileId(getFileId()).build();
    for (SegmentReplica replica : getReplicas()) {
      peers.call(
          replica.getServerId(),
          Traffic.LOG,
          SegmentMethods.CANCEL_APPENDS,
          request,
          response -> {},
          failure -> {});
    }
  }

  @Nullable ReplicatedCall getOldestCall() {
    Append append = appends.peekFirst();
    if (append == null
        || (barrier != null && barrier.getSentNanos() < append.call.getSentNanos())) {
      return barrier;
    }
    return append.call;
  }

  /** Sends the group that follows {@link #getLastLsn}, and does not release it. */
  void sendGroup(long sequence, GroupPayload group) {
    int frameBytes = GroupFormat.getFrameBytes(group.bytes().readableBytes());
    byteCount += getChargedBytes(group);
    backlogBytes += frameBytes;
    long lsn = ++lastLsn;
    ReplicatedCall call = new ReplicatedCall(getReplicas(), context.getNowNanos(), backlogBytes);
    appends.addLast(new Append(lsn, frameBytes, call));
    callReplicas(
        SegmentMethods.APPEND,
        new AppendRequest(getFileId(), lsn, group.checksum(), group.bytes()),
        call,
        () -> {
          // A replica acknowledges a group only when all earlier ones are synced.
          while (durableLsn < lsn) {
            Append completed = appends.removeFirst();
            durableLsn = completed.lsn;
            backlogBytes -= completed.frameBytes;
          }
          listener.onAcknowledged(sequence);
        });
  }

  void sendBarrier(long sequence) {
    barrier = new ReplicatedCall(getReplicas(), context.getNowNanos(), backlogBytes);
    callReplicas(
        SegmentMethods.BARRIER,
        FileRequest.newBuilder().setFileId(getFileId()).build(),
        barrier,
        () -> {
          barrier = null;
          listener.onAcknowledged(sequence);
        });
  }

  private static int getChargedBytes(GroupPayload group) {
    return Math.max(
        GroupFormat.getFrameBytes(group.bytes().readableBytes()),
        group.getRecordBytes() / MAX_COMPRESSION_RATIO);
  }

  private <Q> void callReplicas(
      Method<Q, Empty> method, Q request, ReplicatedCall call, Runnable onComplete) {
    // The local replica is listed first and has the shortest path, so it is called last.
    for (int i = info.getReplicasCount() - 1; i >= 0; i--) {
      int replicaIndex = i;
      int serverId = info.getReplicas(i).getServerId();
      peers.call(
          serverId,
          Traffic.LOG,
          method,
          request,
          acknowledged -> {
            long nowNanos = context.getNowNanos();
            call.acknowledge(replicaIndex, nowNanos);
            if (!peers.isLocal(serverId) && method.equals(SegmentMethods.APPEND)) {
              followerLags.recordLag(serverId, call.getLagNanos(), nowNanos);
            }
            latenessPolicy.recordAcknowledgement(call);
            if (!abandoned && !peers.isLocal(serverId) && call.tryRecordRemoteResponse()) {
              // A delay that all remote replicas share is probably that of the local machine.
              context.scheduler().recordAppendDelay(call.getLatencyNanos());
            }
            if (call.isComplete()) {
              onComplete.run();
            }
          },
          failure -> listener.onReplicaFailed(this, serverId, failure));
    }
  }
}
