package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcPeer;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.StepTimer;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which requests get a server's memory and time, and when refused ones should be retried.
 * It lives as long as the process, and is confined to the event loop. See
 * journal/design/server/server-admission.md.
 */
public final class Admission {
  /** A batch holds back the outcomes of the other ranges in its request for at most this long. */
  public static final long TASK_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /**
   * Further reads wait in the fair scheduler, instead of the FIFO queue of the disk threads. Bulk
   * flows get half of the slots.
   */
  static final int READ_SLOT_COUNT = 32;

  /** A slower read releases its slot, so that an unreachable run does not block other reads. */
  static final long READ_SLOT_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  /** How often throttled flows try again, and unread responses are measured. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(1);

  // Retries are spaced at several times the cost of receiving and refusing them.
  private static final long RETRY_NANOS_PER_REQUEST = MICROSECONDS.toNanos(250);

  private final EventLoop loop;
  private final MemoryBudget budget;
  private final CreditPool credits;
  private final IntakeQueue intake;
  private final FairScheduler writeScheduler;
  private final FairScheduler readScheduler;
  private final Set<ClientAccount> clientsWithUnreadResponses = new LinkedHashSet<>();
  private final StepTimer pollTimer;

  /** When each occupied read slot times out, in ascending order. */
  private final Object2LongLinkedOpenHashMap<CompletableFuture<?>> slotDeadlinesNanos =
      new Object2LongLinkedOpenHashMap<>();

  private long lastRetryNanos;

  /** The unread responses of the clients that were slow to read them, as of the last poll. */
  private long slowResponseBytes;

  public Admission(EventLoop loop, MemoryBudget budget, long sliceNanos) {
    this.loop = loop;
    this.budget = budget;
    pollTimer = new StepTimer(loop, this::pollResources);
    credits = new CreditPool(loop, budget.requests().getLimitBytes());
    intake = new IntakeQueue(loop);
    writeScheduler =
        new FairScheduler(loop, sliceNanos, isSparse -> true, intake, this::schedulePoll);
    readScheduler =
        new FairScheduler(
            loop, sliceNanos, this::hasReadSlot, new IntakeQueue(loop), this::schedulePoll);
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  public CreditPool getCredits() {
    return credits;
  }

  public FairScheduler getWriteScheduler() {
    return writeScheduler;
  }

  public FairScheduler getReadScheduler() {
    return readScheduler;
  }

  /**
   * Returns the age of the oldest row that waits for this server's capacity, or 0 without a
   * backlog. That includes the rows in clients that wait for a credit, but none of a range that
   * takes no writes or lacks quota.
   */
  public long getBacklogNanos() {
    return credits.getBacklogNanos();
  }

  /**
   * Queues a small write request as a whole, if the write scheduler has a backlog.
   *
   * @param starter submits the request's batches, in a later task of the loop
   * @return false if the caller must submit them now
   */
  public boolean tryQueueRequest(
      ClientAccount client, CreditPool.Request request, Runnable starter) {
    if (request.byteCount > IntakeQueue.MAX_REQUEST_BYTES
        || !writeScheduler.hasBacklog()
        || !intake.tryAddRequest(client, request, starter)) {
      return false;
    }
    writeScheduler.scheduleSlice();
    return true;
  }

  /** Returns the account of a connection, which lives as long as the connection does. */
  public ClientAccount getAccount(RpcPeer peer) {
    if (peer.getAttachment() instanceof ClientAccount account) {
      return account;
    }
    ClientAccount account = new ClientAccount(peer, budget);
    peer.setAttachment(account);
    peer.setBacklogListener(ClientAccount.MIN_TRACKED_BYTES, () -> trackSentResponses(account));
    return account;
  }

  /**
   * Returns whether another read of a sparse or bulk flow may wait for a disk. A slot serves one
   * read in each iteration of the loop, so their number grows with the iteration, as the slice
   * does.
   */
  public boolean hasReadSlot(boolean isSparse) {
    long slotCount = READ_SLOT_COUNT * readScheduler.getSliceFactor();
    return slotDeadlinesNanos.size() < (isSparse ? slotCount : slotCount / 2);
  }

  /** Takes a read slot until {@code evaluation} completes in any way, or the slot times out. */
  public void occupyReadSlot(CompletableFuture<?> evaluation) {
    if (evaluation.isDone()) {
      return;
    }
    long deadlineNanos = loop.getMonotonicNanos() + READ_SLOT_TIMEOUT_NANOS;
    slotDeadlinesNanos.put(evaluation, deadlineNanos);
    pollTimer.runBy(deadlineNanos);
    loop.observe(
        evaluation, result -> releaseReadSlot(evaluation), failure -> releaseReadSlot(evaluation));
  }

  private void releaseReadSlot(CompletableFuture<?> evaluation) {
    slotDeadlinesNanos.removeLong(evaluation);
    readScheduler.scheduleSlice();
  }

  /**
   * Returns whether there is memory for {@code byteCount} more bytes of responses to a client.
   *
   * <p>Slow readers can hold the pool for minutes. Their responses, which are off the heap,
   * therefore do not count against other clients, up to the size of the pool.
   */
  public boolean admitsResponse(ClientAccount client, long byteCount) {
    MemoryPool pool = budget.responses();
    long demandBytes = client.getResponseBytes() + byteCount;
    return pool.admits(
        demandBytes,
        client.isSlowToRead(demandBytes) ? 0 : Math.min(slowResponseBytes, pool.getLimitBytes()));
  }

  /** Counts what has been sent to {@code client} as used memory, until the client has read it. */
  private void trackSentResponses(ClientAccount client) {
    client.measureReadRate(loop.getMonotonicNanos());
    if (client.updateUnreadBytes() && clientsWithUnreadResponses.add(client)) {
      schedulePoll();
    }
  }

  private void schedulePoll() {
    pollTimer.runBy(loop.getMonotonicNanos() + POLL_INTERVAL_NANOS);
  }

  /** Frees what has timed out or been read, and lets the throttled flows try again. */
  private void pollResources() {
    long nowNanos = loop.getMonotonicNanos();
    for (ClientAccount client : clientsWithUnreadResponses) {
      client.measureReadRate(nowNanos);
      client.enforceReadTimeout(nowNanos);
    }
    clientsWithUnreadResponses.removeIf(client -> !client.updateUnreadBytes());
    slowResponseBytes =
        clientsWithUnreadResponses.stream().mapToLong(ClientAccount::getSlowResponseBytes).sum();
    if (!clientsWithUnreadResponses.isEmpty()) {
      schedulePoll();
    }
    while (!slotDeadlinesNanos.isEmpty()) {
      long deadlineNanos = slotDeadlinesNanos.getLong(slotDeadlinesNanos.firstKey());
      if (deadlineNanos > nowNanos) {
        pollTimer.runBy(deadlineNanos);
        break;
      }
      releaseReadSlot(slotDeadlinesNanos.firstKey());
    }
    writeScheduler.resumeThrottledFlows();
    readScheduler.resumeThrottledFlows();
  }

  /** Refuses a small request because of {@code cause}, with a retry hint. */
  public void refuseAsOverloaded(Responder<?> responder, String cause) {
    responder.failAsOverloaded(allocateRetryMillis(), describeOverload(cause));
  }

  public static String describeOverload(String cause) {
    return "the server is overloaded: " + cause;
  }

  /** Successive hints name successive times, so that retries do not become the load. */
  int allocateRetryMillis() {
    long nowNanos = loop.getMonotonicNanos();
    lastRetryNanos =
        Longs.constrainToRange(
            lastRetryNanos + RETRY_NANOS_PER_REQUEST,
            nowNanos + MIN_RETRY_NANOS,
            nowNanos + MAX_RETRY_NANOS);
    return (int) NANOSECONDS.toMillis(lastRetryNanos - nowNanos);
  }
}
