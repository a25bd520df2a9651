package io.rowshard.client.internal.write;

import io.rowshard.client.internal.health.BufferShare;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The write state of one server: its ready ranges, requests in flight and recent failures. */
public final class ServerQueue {
  /** Null for the stand-in owner of ranges that are unassigned or not located yet. */
  public final @Nullable RpcChannel channel;

  public final BufferShare share;
  final ArrayDeque<RangeQueue> readyRanges = new ArrayDeque<>(2);

  /** In sending order. */
  public final ArrayDeque<WriteCall> calls = new ArrayDeque<>(2);

  long inFlightBytes;

  // Of the writes that became ready since readyRanges was last empty.
  long readyBytes;
  long oldestReadySequence = Long.MAX_VALUE;
  long oldestReadyNanos = Long.MAX_VALUE;

  /** Whether the sender must look at this server before the loop goes idle. */
  boolean isChanged;

  EventLoop.@Nullable Timer lingerTimer;
  long lingerEndNanos;
  boolean isBackingOff;

  /** Whether the last reply refused a write as overloaded. */
  public boolean isOverloaded;

  // Of the failures since the last reply.
  public int failureCount;
  long firstFailureNanos;
  public @Nullable IOException lastFailure;

  int timeoutCount;
  public long lastLatencyNanos;

  public ServerQueue(@Nullable RpcChannel channel, BufferShare share) {
    this.channel = channel;
    this.share = share;
  }

  void addReadyRange(RangeQueue queue, PendingWrite head) {
    readyRanges.add(queue);
    oldestReadySequence = Math.min(oldestReadySequence, head.sequence);
    oldestReadyNanos = Math.min(oldestReadyNanos, head.enqueueNanos);
  }

  /** Puts the ready ranges in the order of their oldest writes. */
  void sortReadyRanges() {
    List<RangeQueue> ranges = new ArrayList<>(readyRanges);
    ranges.sort(Comparator.comparingLong(RangeQueue::getHeadSequence));
    readyRanges.clear();
    readyRanges.addAll(ranges);
  }

  void resetReadyWrites() {
    readyBytes = 0;
    oldestReadySequence = Long.MAX_VALUE;
    oldestReadyNanos = Long.MAX_VALUE;
  }

  void recordFailure(IOException failure, long sendNanos) {
    if (failureCount++ == 0) {
      firstFailureNanos = sendNanos;
    }
    lastFailure = failure;
  }

  public void clearFailures() {
    failureCount = 0;
    lastFailure = null;
  }

  /**
   * Returns whether any write waits for this server, even one that another share is charged for.
   */
  public boolean hasWrites() {
    return share.getSizeBytes() > 0
        || Stream.concat(readyRanges.stream(), calls.stream().flatMap(call -> call.ranges.stream()))
            .anyMatch(queue -> queue.getHead() != null);
  }

  /** Returns how long this server makes writes wait, by its last reply and the missing ones. */
  public long getStallNanos(long nowNanos) {
    long stallNanos = lastLatencyNanos;
    if (!calls.isEmpty()) {
      stallNanos = Math.max(stallNanos, nowNanos - calls.element().sendNanos);
    }
    return failureCount == 0 ? stallNanos : Math.max(stallNanos, nowNanos - firstFailureNanos);
  }

  @Override
  public String toString() {
    return channel == null ? "none" : channel.getAddress().toString();
  }
}
