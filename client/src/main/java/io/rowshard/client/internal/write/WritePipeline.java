package io.rowshard.client.internal.write;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.FailureLog;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.runtime.StepTimer;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The write path: buffer, router, sender and tracker.
 *
 * <p>Events (new writes, replies, timers, map and health changes) only update state and request a
 * step. One step serves all events of a loop iteration, and only a step routes rows and sends
 * requests.
 */
public final class WritePipeline {
  /** A failure decodes its mutation and builds a message, so a step yields after this many. */
  private static final int MAX_FAILURES_PER_STEP = 2_048;

  private final ClientContext context;
  private final WriteBuffer buffer;
  private final PendingWriteTracker tracker;
  private final UUID session;
  private final Runnable stepTask = this::runStep;

  // Replaced by each restart.
  private Locator locator;
  private LocationCache cache;
  private HealthMonitor monitor;
  private StallPolicy stalls;
  private WriteSender sender;
  private WriteRouter router;
  private StepTimer timer;

  private long nextDrainNanos;
  private boolean isStepRequested;
  private boolean isClosed;

  public WritePipeline(
      ClientContext context,
      Cluster cluster,
      HealthMonitor monitor,
      CallbackDispatcher dispatcher,
      FailureLog failureLog) {
    this.context = context;
    buffer = new WriteBuffer(context, stepTask);
    tracker = new PendingWriteTracker(context, dispatcher, failureLog, cluster.clock());
    RandomGenerator random = context.loop().getRandom();
    session = new UUID(random.nextLong(), random.nextLong());
    createStages(cluster, monitor);
  }

  /**
   * Sends the pending writes again through new stages. They keep their session, sequences and
   * deadlines, so to a server this is a retry on a new connection.
   */
  public void restart(Cluster cluster, HealthMonitor newMonitor) {
    nextDrainNanos = 0;
    isStepRequested = false;
    isClosed = false;
    PendingWrite unused = addBufferedWrites();
    tracker.recover();
    createStages(cluster, newMonitor);
    router.restoreWrites();
    // Also if a defect ends every step, each write gets an outcome.
    boolean unusedIsFinished = expireWrites(context.getNowNanos());
    buffer.setCapacityBytes(context.getInitialBacklogBytes());
    requestStep();
  }

  private void createStages(Cluster cluster, HealthMonitor newMonitor) {
    monitor = newMonitor;
    locator = cluster.locator();
    cache = cluster.cache();
    stalls = new StallPolicy(context, buffer, tracker);
    sender =
        new WriteSender(context, cluster, monitor, tracker, stalls, session, this::requestStep);
    QuotaLookups lookups = buffer.getTableBacklogs().getLookups();
    router = new WriteRouter(context, cluster, tracker, stalls, sender, lookups, this::requestStep);
    timer = new StepTimer(context.loop(), this::requestStep);
  }

  /** Returns the thread-safe entry of the pipeline. */
  public WriteBuffer getBuffer() {
    return buffer;
  }

  /** Returns whether this pipeline made {@code write}. Thread-safe. */
  public boolean isOwnerOf(UnknownWrite write) {
    return write.tracker == tracker;
  }

  /**
   * Sends all writes so far at once, and runs {@code listener} when each up to {@code sequence} has
   * its outcome.
   *
   * @param writer if set, only the outcomes of its writes are awaited
   */
  public void flush(long sequence, @Nullable WriterQueue writer, Runnable listener) {
    tracker.addFlush(sequence, writer, listener);
    sender.endLingerThrough(buffer.getLastSequence());
    requestStep();
  }

  /**
   * Like {@link #flush}, for all writes of the closed buffer. It also waits for the resolves, whose
   * answers no later call could get.
   */
  public void flushForClose(Runnable listener) {
    tracker.addCloseFlush(buffer.getLastSequence(), listener);
    sender.endLingerThrough(buffer.getLastSequence());
    requestStep();
  }

  public CompletableFuture<WriteStatus> resolve(UnknownWrite unknown, Mutation mutation) {
    if (unknown.resolution != null) {
      return unknown.resolution;
    }
    PendingWrite resolve = MutationEncoder.encodeResolve(unknown, mutation);
    if (unknown.queue == null || buffer.add(resolve, true) != WriteBuffer.Admission.ACCEPTED) {
      return CompletableFuture.completedFuture(unknown.status);
    }
    resolve.tableId = unknown.queue.tableId;
    CompletableFuture<WriteStatus> resolution = new CompletableFuture<>();
    unknown.resolution = resolution;
    sender.endLingerThrough(resolve.sequence);
    requestStep();
    return resolution;
  }

  /** Fails the pending writes with {@code reason}, and stops. The buffer must be closed. */
  public void close(String reason) {
    PendingWrite unused = addBufferedWrites();
    for (PendingWrite write; (write = tracker.getOldest()) != null; ) {
      tracker.fail(write, ErrorCode.TIMEOUT, reason + describeAttempts(write));
    }
    isClosed = true;
    buffer.release(tracker.takeReleasedBytes());
    buffer.getTableBacklogs().close();
    sender.close();
    tracker.finishFlushes();
    timer.close();
  }

  private void requestStep() {
    if (!isStepRequested) {
      isStepRequested = true;
      context.loop().execute(stepTask);
    }
  }

  private void runStep() {
    isStepRequested = false;
    if (isClosed) {
      tracker.finishFlushes();
      return;
    }
    router.applyMapChanges();
    PendingWrite firstNewWrite = addBufferedWrites();
    for (PendingWrite write = firstNewWrite; write != null; write = write.next) {
      tracker.indexCallerExpiry(write);
      router.routeWrite(write);
    }
    long nowNanos = context.getNowNanos();
    PendingWrite newest = tracker.getNewest();
    TableBacklogs tableBacklogs = buffer.getTableBacklogs();
    boolean hasFullTable = tableBacklogs.hasFullBacklog();
    if ((buffer.wasFull() || hasFullTable) && newest != null) {
      sender.endLingerThrough(newest.sequence);
      timer.runBy(
          stalls.handleFullBuffer(
              sender.getServers(), monitor.getLastPauseEndNanos(nowNanos), nowNanos));
    }
    if (hasFullTable) {
      timer.runBy(stalls.exemptLastingStalls(nowNanos));
    }
    if (!expireWrites(nowNanos) || !stalls.failExcessRows(MAX_FAILURES_PER_STEP)) {
      requestStep();
    }
    stalls.limitBacklogs(sender.getServers(), nowNanos);
    timer.runBy(tableBacklogs.updateLimits(cache, tracker, router::hasLookup, nowNanos));
    buffer.release(tracker.takeReleasedBytes());
    monitor.recordBufferChange(nowNanos);
    sender.sendDueRequests(nowNanos);
    timer.runBy(sender.acknowledgeIfIdle(nowNanos));
    tracker.finishFlushes();
    PendingWrite firstExpiring = tracker.findFirstExpiringWrite();
    if (firstExpiring != null) {
      timer.runBy(context.alignDeadline(getDeadlineNanos(firstExpiring)));
    }
    // Rows that cannot be sent start no linger, but their successors need not each wake the loop
    // either.
    if (firstNewWrite != null
        && context.lingerNanos() > 0
        && !sender.hasLingerTimer()
        && nowNanos >= nextDrainNanos) {
      nextDrainNanos = context.getSendNanos(nowNanos);
    }
    boolean hasDrainTimer = nowNanos < nextDrainNanos;
    if (hasDrainTimer) {
      timer.runBy(nextDrainNanos);
    }
    buffer.endStep((sender.hasLingerTimer() || hasDrainTimer) && !stalls.isNearLimit());
  }

  /** Moves the buffer's new writes to the tracker, and returns the first of them. */
  private @Nullable PendingWrite addBufferedWrites() {
    PendingWrite first = buffer.drain();
    for (PendingWrite write = first, next; write != null; write = next) {
      next = write.next;
      tracker.add(write);
    }
    return first;
  }

  /** Fails the writes whose deadline has passed, and returns false if more of them remain. */
  private boolean expireWrites(long nowNanos) {
    int failureCount = 0;
    for (PendingWrite write;
        (write = tracker.findFirstExpiringWrite()) != null
            && getDeadlineNanos(write) <= nowNanos; ) {
      if (failureCount++ == MAX_FAILURES_PER_STEP) {
        return false;
      }
      String limit =
          getDeadlineNanos(write) == write.callerExpiryNanos
              ? "the deadline of its call"
              : context.describeDeliveryTimeout();
      String reason = "exceeded " + limit + describeAttempts(write);
      tracker.fail(write, ErrorCode.TIMEOUT, reason);
    }
    tracker.expireUnknownWrites(nowNanos);
    return true;
  }

  private String describeAttempts(PendingWrite write) {
    RangeQueue range = write.queue;
    if (range == null) {
      return locator.getRoutes(write.table) == null
          ? " while locating the table: " + locator.getLastFailure()
          : "";
    }
    String cause = range.server.findWaitReason(range);
    return " on server="
        + range.server
        + " after attempt_count="
        + write.attemptCount
        + (cause == null ? "" : ": " + cause);
  }

  private long getDeadlineNanos(PendingWrite write) {
    return write.getExpiryNanos(context.deliveryTimeoutNanos());
  }
}
