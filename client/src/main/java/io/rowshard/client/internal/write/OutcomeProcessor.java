package io.rowshard.client.internal.write;

import static io.rowshard.client.WriteStatus.SAVED;
import static io.rowshard.client.WriteStatus.UNKNOWN;
import static io.rowshard.protocol.WriteOutcome.REFUSED;
import static io.rowshard.protocol.WriteOutcome.RETRY;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.internal.Backoff;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.protocol.Redirect;
import io.rowshard.protocol.WriteOutcome;
import io.rowshard.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Applies the outcomes in a write reply: finishes writes, and records refusals and redirects. */
final class OutcomeProcessor {
  private final ClientContext context;
  private final EventLoop loop;
  private final LocationCache cache;
  private final Locator locator;
  private final WriteLedger ledger;
  private final HealthMonitor health;

  OutcomeProcessor(
      ClientContext context, Cluster cluster, WriteLedger ledger, HealthMonitor health) {
    this.context = context;
    this.ledger = ledger;
    this.health = health;
    loop = context.loop();
    cache = cluster.cache();
    locator = cluster.locator();
  }

  /**
   * Counts an overload as a refusal of every ready range. They all wait, because new rows would
   * otherwise take the server's capacity whenever the refused ones are backing off.
   */
  void recordOverload(ServerQueue server, String reason, long nowNanos) {
    for (RangeQueue queue : server.readyRanges) {
      queue.recordRefusal(reason, nowNanos);
      health.recordRefusal(queue, /* isMapStale= */ false, nowNanos);
    }
  }

  /** Applies one range's entries, and returns false if some of its writes must be retried. */
  boolean applyOutcomes(
      WriteCall call, WriteReply reply, RangeQueue queue, int firstIndex, long nowNanos) {
    int retryIndex = -1;
    for (int index = firstIndex; index < firstIndex + queue.sentCount; index++) {
      PendingWrite write = call.writes.get(index);
      write.unansweredCount--;
      WriteOutcome outcome = reply.getOutcome(index);
      // A previous owner's refusal says nothing about the write's new queue.
      if (write.isFinished() || (outcome.isRefusal() && write.queue != queue)) {
        continue;
      }
      switch (outcome) {
        case SAVED, DUPLICATE -> ledger.completeAsSaved(write, reply.getResult(index));
        case REJECTED -> ledger.completeAsRejected(write, reply.getMessage(index));
        case UNKNOWN -> ledger.fail(write, ErrorCode.REFUSED, "the outcome has expired");
        case REFUSED -> ledger.fail(write, ErrorCode.REFUSED, reply.getMessage(index));
        case WRONG_OWNER, RETRY, OVERLOADED -> retryIndex = retryIndex < 0 ? index : retryIndex;
      }
    }
    if (retryIndex != firstIndex && queue.refusalCount > 0) {
      queue.refusalCount = 0;
      queue.lastRefusal = null;
      queue.setShare(queue.server.share);
    }
    if (retryIndex < 0) {
      return true;
    }
    WriteOutcome refusal = reply.getOutcome(retryIndex);
    queue.recordRefusal((refusal + " " + reply.getMessage(retryIndex)).strip(), nowNanos);
    Redirect redirect = reply.findRedirect(retryIndex);
    boolean isRedirected =
        redirect != null
            && locator.followRedirect(
                queue, call.writes.get(retryIndex), redirect, reply.mapVersion);
    boolean isMapStale =
        refusal == WriteOutcome.WRONG_OWNER
            && !isRedirected
            && reply.mapVersion >= cache.getOldestVersion();
    health.recordRefusal(queue, isMapStale, nowNanos);
    return false;
  }

  /** Returns the delay before the next attempt of {@code ranges}, which one reply refused. */
  long computeRetryDelayNanos(List<RangeQueue> ranges, long retryAfterNanos, long nowNanos) {
    RangeQueue latest =
        Collections.max(ranges, Comparator.comparingLong(queue -> queue.firstRefusalNanos));
    return Math.min(retryAfterNanos, context.tuning().unhealthyNanos())
        + Backoff.computeAfterRefusal(
            loop.getRandom(), latest.refusalCount, nowNanos - latest.firstRefusalNanos);
  }
}
