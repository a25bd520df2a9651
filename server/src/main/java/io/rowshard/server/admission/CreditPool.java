package io.rowshard.server.admission;

import static io.rowshard.protocol.Limits.MIN_CREDIT_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.runtime.EventLoop;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * Decides which clients may send their backlogs, so that those wait in the clients' buffers and
 * cross the network once. See journal/design/server/flow-control.md.
 *
 * <p>A client may have its <em>window</em> in flight, a fair share of the limit. For more it needs
 * a <em>credit</em>, which counts against the limit from its grant until the reply to the request
 * that used it. The client with the oldest row goes first. The limit follows the delay of writes.
 */
public final class CreditPool {
  /** Well below the scheduler's timeout, so that a request with a credit is not refused. */
  static final long TARGET_QUEUE_NANOS = Admission.TASK_TIMEOUT_NANOS / 4;

  static final long MIN_LIMIT_BYTES = 2 << 20;

  /** The window of a server that many clients wait for, unless it is behind. */
  static final int MIN_WINDOW_BYTES = 4 << 10;

  /** With older rows waiting, small requests would take the capacity that those need. */
  static final long MAX_LAG_NANOS = SECONDS.toNanos(2);

  /** One client's entry in the queue. */
  public record Waiter(
      ClientAccount client,
      int requestedBytes,
      long oldestRowNanos,
      long startNanos,
      long sequence,
      IntConsumer grantListener) {

    /**
     * Returns the client's probable backlog. A small one grows during the wait, and a credit for
     * its earlier size would leave the rest to another round trip.
     */
    int estimateBacklogBytes(long nowNanos) {
      double growth = (double) (nowNanos - startNanos) / Math.max(1, startNanos - oldestRowNanos);
      return Math.max(
          requestedBytes, (int) Math.min(MIN_CREDIT_BYTES, requestedBytes * (1 + growth)));
    }
  }

  /** A credit that its client has not used yet. */
  record Credit(int byteCount, EventLoop.Timer timeout) {}

  private final EventLoop loop;
  private final long minLimitBytes;
  private final long maxLimitBytes;
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::oldestRowNanos).thenComparingLong(Waiter::sequence));
  private long limitBytes;
  private long usedBytes;
  private long waitingBytes;
  private long nextSequence;
  private boolean isStepScheduled;

  CreditPool(EventLoop loop, long maxLimitBytes) {
    this.loop = loop;
    this.maxLimitBytes = maxLimitBytes;
    minLimitBytes = Math.min(MIN_LIMIT_BYTES, maxLimitBytes);
    limitBytes = minLimitBytes;
  }

  /** Returns the bytes that a client may have in flight without a credit. */
  public int getWindowBytes() {
    if (usedBytes + waitingBytes <= limitBytes) {
      // The waiters only await the next step, so they are no sign of overload.
      return Ints.saturatedCast(limitBytes / 2);
    }
    int shareBytes = getShareBytes();
    if (shareBytes >= MIN_WINDOW_BYTES || waiters.isEmpty()) {
      return shareBytes;
    }
    boolean isBehind = loop.getMonotonicNanos() - waiters.first().oldestRowNanos() > MAX_LAG_NANOS;
    return isBehind ? 0 : MIN_WINDOW_BYTES;
  }

  private int getShareBytes() {
    return Ints.saturatedCast(limitBytes / (2 + waiters.size()));
  }

  /** Queues a client. {@code grantListener} gets the size of its credit, in a later step. */
  public Waiter addWaiter(
      ClientAccount client, int requestedBytes, long oldestRowNanos, IntConsumer grantListener) {
    Waiter waiter =
        new Waiter(
            client,
            requestedBytes,
            oldestRowNanos,
            loop.getMonotonicNanos(),
            nextSequence++,
            grantListener);
    waiters.add(waiter);
    waitingBytes += requestedBytes;
    scheduleGrants();
    return waiter;
  }

  /** Returns the entry that replaces a queued one, whose client can now send an older row. */
  public Waiter promoteWaiter(Waiter waiter, long oldestRowNanos) {
    Waiter promoted =
        new Waiter(
            waiter.client(),
            waiter.requestedBytes(),
            Math.min(waiter.oldestRowNanos(), oldestRowNanos),
            waiter.startNanos(),
            waiter.sequence(),
            waiter.grantListener());
    waiters.remove(waiter);
    waiters.add(promoted);
    return promoted;
  }

  public void removeWaiter(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waitingBytes -= waiter.requestedBytes();
    }
  }

  /** Takes back the unused credit of {@code client}, and returns whether it had one. */
  public boolean revokeCredit(ClientAccount client) {
    Credit credit = client.credit;
    if (credit == null) {
      return false;
    }
    client.credit = null;
    credit.timeout().cancel();
    usedBytes -= credit.byteCount();
    scheduleGrants();
    return true;
  }

  /** Returns whether the request uses a credit, which {@link #finishRequest} must be told. */
  public boolean startRequest(ClientAccount client, int requestBytes) {
    boolean usesCredit = revokeCredit(client);
    if (usesCredit) {
      usedBytes += requestBytes;
    }
    return usesCredit;
  }

  /**
   * Moves the limit by the request's size times its distance from the target delay. In one round
   * trip the limit therefore at most doubles or halves.
   *
   * @param queueNanos the mean wait of the request's batches. The log admits only what it commits
   *     soon, so this includes any backlog of the log.
   */
  public void finishRequest(int requestBytes, boolean usesCredit, long queueNanos) {
    double gain = Math.max(-0.5, 1 - (double) queueNanos / TARGET_QUEUE_NANOS);
    // A request within its window shows no need for a higher limit. A small one does not lower it
    // either, or the few slow ones among thousands would hold it at its minimum.
    if (usesCredit || (gain < 0 && requestBytes > MIN_CREDIT_BYTES)) {
      limitBytes =
          Longs.constrainToRange(
              limitBytes + (long) (gain * requestBytes), minLimitBytes, maxLimitBytes);
    }
    if (usesCredit) {
      usedBytes -= requestBytes;
      scheduleGrants();
    }
  }

  private boolean canGrant() {
    return !waiters.isEmpty() && usedBytes < limitBytes;
  }

  private void scheduleGrants() {
    if (!isStepScheduled && canGrant()) {
      isStepScheduled = true;
      loop.execute(this::grantCredits);
    }
  }

  /** A busy loop runs few steps a second, so a limit on their grants would limit the throughput. */
  private void grantCredits() {
    while (canGrant()) {
      Waiter waiter = waiters.first();
      removeWaiter(waiter);
      ClientAccount client = waiter.client();
      int byteCount =
          Math.min(
              waiter.estimateBacklogBytes(loop.getMonotonicNanos()),
              Math.max(MIN_CREDIT_BYTES, getShareBytes()));
      revokeCredit(client);
      client.credit =
          new Credit(
              byteCount,
              loop.schedule(ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS, () -> revokeCredit(client)));
      usedBytes += byteCount;
      waiter.grantListener().accept(byteCount);
    }
    isStepScheduled = false;
  }
}
