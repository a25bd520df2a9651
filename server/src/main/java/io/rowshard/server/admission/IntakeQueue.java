package io.rowshard.server.admission;

import io.rowshard.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The small write requests that wait, unparsed, for the write scheduler. To queue or to refuse a
 * batch of a few rows costs as much as to apply it, so a server that did so under overload would
 * save ever fewer rows. See journal/design/server/overload.md.
 *
 * <p>Tenants share the queue equally in bytes, by self-clocked fair queueing, and the requests of
 * one tenant keep their order. A request has no timeout here. Its client sends fewer and larger
 * requests while it waits, and {@link CreditPool} closes the windows of a tenant that waits long.
 */
final class IntakeQueue {
  /** Covers a request for the smallest credit, which its last row may exceed. */
  static final int MAX_REQUEST_BYTES = 32 << 10;

  private record Entry(
      ClientAccount client,
      CreditPool.Request request,
      long reservedBytes,
      long finishTag,
      long sequence,
      long arrivalNanos,
      Runnable starter) {}

  private final EventLoop loop;
  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::finishTag).thenComparingLong(Entry::sequence));

  /** The virtual time, in bytes: the finish tag of the last request that has started. */
  private long currentTag;

  private long nextSequence;

  IntakeQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns false if {@code client} has no memory for the request. */
  boolean tryAddRequest(ClientAccount client, CreditPool.Request request, Runnable starter) {
    long reservedBytes = HeldRequest.OVERHEAD_BYTES + (long) request.byteCount;
    if (!client.tryReserveRequest(reservedBytes)) {
      return false;
    }
    Tenant tenant = request.tenant;
    tenant.finishTag = Math.max(tenant.finishTag, currentTag) + reservedBytes;
    tenant.queuedRequestCount++;
    entries.add(
        new Entry(
            client,
            request,
            reservedBytes,
            tenant.finishTag,
            nextSequence++,
            loop.getMonotonicNanos(),
            starter));
    return true;
  }

  boolean hasRequests() {
    return !entries.isEmpty();
  }

  void startNextRequest() {
    Entry entry = entries.remove();
    currentTag = entry.finishTag;
    entry.request.intakeWaitNanos = loop.getMonotonicNanos() - entry.arrivalNanos;
    Tenant tenant = entry.request.tenant;
    tenant.intakeWaitNanos = --tenant.queuedRequestCount == 0 ? 0 : entry.request.intakeWaitNanos;
    entry.client.releaseRequest(entry.reservedBytes);
    entry.starter.run();
  }
}
