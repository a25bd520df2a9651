package io.rowshard.segment.writer;

import io.rowshard.protocol.proto.SegmentReplica;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** The acknowledgements of one request that was sent to all replicas of a file. */
final class ReplicatedCall {
  private final List<SegmentReplica> replicas;
  private final long sentNanos;
  private final long backlogBytes;
  private int acknowledgedMask;
  private long firstLatencyNanos;
  private long latencyNanos;
  private boolean hasRemoteResponse;

  /** {@code backlogBytes} counts this request and the incomplete ones before it. */
  ReplicatedCall(List<SegmentReplica> replicas, long sentNanos, long backlogBytes) {
    this.replicas = replicas;
    this.sentNanos = sentNanos;
    this.backlogBytes = backlogBytes;
  }

  void acknowledge(int replicaIndex, long nowNanos) {
    latencyNanos = nowNanos - sentNanos;
    if (acknowledgedMask == 0) {
      firstLatencyNanos = latencyNanos;
    }
    acknowledgedMask |= 1 << replicaIndex;
  }

  /** Returns the time from the first acknowledgement to the latest. */
  long getLagNanos() {
    return latencyNanos - firstLatencyNanos;
  }

  /** Returns true for the first response of a remote replica. */
  boolean tryRecordRemoteResponse() {
    boolean isFirst = !hasRemoteResponse;
    hasRemoteResponse = true;
    return isFirst;
  }

  int getAcknowledgedCount() {
    return Integer.bitCount(acknowledgedMask);
  }

  boolean isComplete() {
    return getAcknowledgedCount() == replicas.size();
  }

  IntList getPendingServerIds() {
    IntList serverIds = new IntArrayList();
    for (int i = 0; i < replicas.size(); i++) {
      if ((acknowledgedMask & (1 << i)) == 0) {
        serverIds.add(replicas.get(i).getServerId());
      }
    }
    return serverIds;
  }

  long getSentNanos() {
    return sentNanos;
  }

  long getBacklogBytes() {
    return backlogBytes;
  }

  /** Returns the latency of the slowest replica that has acknowledged. */
  long getLatencyNanos() {
    return latencyNanos;
  }
}
