package io.rowshard.client.internal.write;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.FailureLog;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Connects the stages of the write path: buffer, router, sender and ledger. Every event ends with
 * {@link #poll}, which moves all work forward and sets the one timer for deadlines and health.
 */
public final class WritePipeline {
  private final ClientContext context;
  private final Locator locator;
  private final WriteBuffer buffer;
  private final WriteLedger ledger;
  private final HealthMonitor health;
  private final WriteSender sender;
  private final WriteRouter router;
  private EventLoop.@Nullable Timer timer;
  private long timerNanos = Long.MAX_VALUE;
  private boolean isClosed;

  public WritePipeline(
      ClientContext context,
      Cluster cluster,
      CallbackDispatcher dispatcher,
      FailureLog failureLog) {
    this.context = context;
    locator = cluster.locator();
    buffer = new WriteBuffer(context, this::poll);
    ledger =
        new WriteLedger(context, dispatcher, failureLog, cluster.clock(), this::removeIfUnused);
    health = new HealthMonitor(context, cluster, ledger, this::poll);
    sender = new WriteSender(context, cluster, ledger, health, this::removeIfUnused, this::poll);
    router = new WriteRouter(context, locator, ledger, health, sender, this::poll);
  }

  /** Returns the thread-safe entry of the pipeline. */
  public WriteBuffer getBuffer() {
    return buffer;
  }

  /** Returns whether this pipeline made {@code write}. Thread-safe. */
  public boolean isOwnerOf(UnknownWrite write) {
    return write.ledger == ledger;
  }

  /** Sends all writes so far at once, and runs {@code listener} when each has its outcome. */
  public void flush(Runnable listener) {
    long sequence = buffer.getLastSequence();
    ledger.addFlush(sequence, listener);
    sender.endLingerThrough(sequence);
    poll();
  }

  public CompletableFuture<WriteStatus> resolve(UnknownWrite unknown, Mutation mutation) {
    if (unknown.resolution != null) {
      return unknown.resolution;
    }
    PendingWrite resolve = MutationEncoder.encodeResolve(unknown, mutation);
    if (unknown.queue == null || buffer.add(resolve, true) != WriteBuffer.Admission.ACCEPTED) {
      return CompletableFuture.completedFuture(unknown.status);
    }
    CompletableFuture<WriteStatus> resolution = new CompletableFuture<>();
    unknown.resolution = resolution;
    sender.endLingerThrough(resolve.sequence);
    poll();
    return resolution;
  }

  public void handleMapChange() {
    router.handleMapChange();
    poll();
  }

  /** Fails the pending writes with {@code reason}, and stops. The buffer must be closed. */
  public void close(ErrorCode code, String reason) {
    PendingWrite unused = addBufferedWrites();
    for (PendingWrite write; (write = ledger.getOldest()) != null; ) {
      ledger.fail(write, code, reason + describeAttempts(write));
    }
    isClosed = true;
    buffer.release(ledger.takeReleasedBytes());
    ledger.finishFlushes();
    sender.close();
    if (timer != null) {
      timer.cancel();
    }
  }

  private void poll() {
    if (isClosed) {
      ledger.finishFlushes();
      return;
    }
    try {
      advanceStages();
    } catch (RuntimeException | Error e) {
      // The state can no longer be trusted, but every write still gets a correct outcome.
      buffer.close();
      close(ErrorCode.INTERNAL, "the client stopped after " + e);
      throw e;
    }
  }

  private void advanceStages() {
    for (PendingWrite write = addBufferedWrites(), next; write != null; write = next) {
      next = write.next;
      router.routeWrite(write);
    }
    long nowNanos = context.getNowNanos();
    expireWrites(nowNanos);
    health.checkServers(nowNanos);
    PendingWrite newest = ledger.getNewest();
    if (buffer.release(ledger.takeReleasedBytes()) && newest != null) {
      health.recordBackpressure(nowNanos);
      sender.endLingerThrough(newest.sequence);
    }
    sender.sendDueRequests(nowNanos);
    ledger.finishFlushes();
    scheduleTimer(nowNanos);
    buffer.endPoll(sender.hasLingerTimer() && !health.isCapping());
  }

  /** Moves the buffer's new writes to the ledger, and returns the first of them. */
  private @Nullable PendingWrite addBufferedWrites() {
    PendingWrite first = buffer.drain();
    for (PendingWrite write = first, next; write != null; write = next) {
      next = write.next;
      ledger.add(write);
    }
    return first;
  }

  private void expireWrites(long nowNanos) {
    for (PendingWrite write;
        (write = ledger.getOldest()) != null && getDeadlineNanos(write) <= nowNanos; ) {
      String reason = "exceeded " + context.describeDeliveryTimeout() + describeAttempts(write);
      ledger.fail(write, ErrorCode.TIMEOUT, reason);
    }
    ledger.expireUnknownWrites(nowNanos);
  }

  private String describeAttempts(PendingWrite write) {
    if (router.isUnlocated(write)) {
      return " while locating the table: " + locator.getLastFailure();
    }
    RangeQueue queue = write.queue;
    if (queue == null) {
      return "";
    }
    IOException failure = queue.server.lastFailure;
    String cause = failure == null ? queue.lastRefusal : failure.getMessage();
    return " on server=%s after attempt_count=%d%s"
        .formatted(queue.server, write.attemptCount, cause == null ? "" : ": " + cause);
  }

  /** An earlier timer is left to expire, so prompt replies cost no timer operation. */
  private void scheduleTimer(long nowNanos) {
    PendingWrite oldest = ledger.getOldest();
    long dueNanos =
        Math.min(
            health.getNextCheckNanos(), oldest == null ? Long.MAX_VALUE : getDeadlineNanos(oldest));
    if (dueNanos >= timerNanos) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer =
        context
            .loop()
            .schedule(
                Math.max(0, dueNanos - nowNanos),
                () -> {
                  timer = null;
                  timerNanos = Long.MAX_VALUE;
                  poll();
                });
  }

  private long getDeadlineNanos(PendingWrite write) {
    return write.enqueueNanos + context.deliveryTimeoutNanos();
  }

  private void removeIfUnused(RangeQueue queue) {
    router.removeIfUnused(queue);
  }
}
