package io.rowshard.server.admission;

import static io.rowshard.protocol.Limits.MIN_CREDIT_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which clients may send their backlogs, so that those wait in the clients' buffers and
 * cross the network once. See journal/design/server/flow-control.md.
 *
 * <p>A client may have its <em>window</em> in flight, a fair share of the limit. For more it needs
 * a <em>credit</em>, which counts against the limit from its grant until the reply to the request
 * that used it. The limit follows the delay of writes. The {@link Tenant} that has had the least
 * service goes first, and in it the client with the oldest row. A window depends only on the
 * waiters of its client's tenant, so another tenant's backlog does not close it.
 */
public final class CreditPool {
  /** Well below the scheduler's timeout, so that a request with a credit is not refused. */
  static final long TARGET_QUEUE_NANOS = Admission.TASK_TIMEOUT_NANOS / 4;

  static final long MIN_LIMIT_BYTES = 2 << 20;

  /** The window of a server that many clients wait for, unless it is behind. */
  static final int MIN_WINDOW_BYTES = 4 << 10;

  /**
   * With older rows waiting, for a credit or in the {@link IntakeQueue}, small requests would take
   * the capacity that those need.
   */
  static final long MAX_LAG_NANOS = SECONDS.toNanos(2);

  /**
   * The target in the {@link IntakeQueue}, where a wait delays no other tenant and causes no
   * refusal. A credit's round trip takes several iterations of the loop, and the queue must not run
   * empty meanwhile, even if an iteration takes over 100 ms.
   */
  static final long TARGET_INTAKE_WAIT_NANOS = MAX_LAG_NANOS / 2;

  /** How often the tenants' rates are updated while there are writes. */
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** One client's entry in the queue. */
  public record Waiter(
      ClientAccount client,
      int tableId,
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
  record Credit(Tenant tenant, int byteCount, EventLoop.Timer timeout) {}

  /** A write request, from its arrival until its reply. */
  public static final class Request {
    final Tenant tenant;
    final int byteCount;
    private final boolean usesCredit;

    /** Set by {@link IntakeQueue}. */
    long intakeWaitNanos;

    private Request(Tenant tenant, int byteCount, boolean usesCredit) {
      this.tenant = tenant;
      this.byteCount = byteCount;
      this.usesCredit = usesCredit;
    }

    boolean usesCredit() {
      return usesCredit;
    }
  }

  private final EventLoop loop;
  private final long minLimitBytes;
  private final long maxLimitBytes;
  private final Int2ObjectMap<Tenant> tenantsByTableId = new Int2ObjectLinkedOpenHashMap<>();
  private final Set<Tenant> waitingTenants = new LinkedHashSet<>();
  private long limitBytes;
  private long usedBytes;
  private long nextSequence;
  private boolean isStepScheduled;
  private boolean isUpdateScheduled;
  private long updateNanos;

  CreditPool(EventLoop loop, long maxLimitBytes) {
    this.loop = loop;
    this.maxLimitBytes = maxLimitBytes;
    minLimitBytes = Math.min(MIN_LIMIT_BYTES, maxLimitBytes);
    limitBytes = minLimitBytes;
    updateNanos = loop.getMonotonicNanos();
  }

  private Tenant getTenant(int tableId) {
    return tenantsByTableId.computeIfAbsent(tableId, unused -> new Tenant());
  }

  /** Returns the bytes that {@code client} may have in flight without a credit. */
  public int getWindowBytes(ClientAccount client) {
    Tenant tenant = getTenant(client.tableId);
    if (tenant.intakeWaitNanos > MAX_LAG_NANOS) {
      return 0;
    }
    if (fitsLimit(tenant)) {
      return Ints.saturatedCast(limitBytes / 2);
    }
    int shareBytes = getShareBytes(tenant);
    if (shareBytes >= MIN_WINDOW_BYTES || tenant.waiters.isEmpty()) {
      return shareBytes;
    }
    boolean isBehind = tenant.getOldestRowAgeNanos(loop.getMonotonicNanos()) > MAX_LAG_NANOS;
    return isBehind ? 0 : MIN_WINDOW_BYTES;
  }

  /** Returns whether the tenant's waiters only await the next step, which is no overload. */
  private boolean fitsLimit(Tenant tenant) {
    return usedBytes + tenant.waitingBytes <= limitBytes;
  }

  /** See {@link Admission#getBacklogNanos}. */
  long getBacklogNanos() {
    long nowNanos = loop.getMonotonicNanos();
    long backlogNanos = 0;
    for (Tenant tenant : tenantsByTableId.values()) {
      long ageNanos = fitsLimit(tenant) ? 0 : tenant.getOldestRowAgeNanos(nowNanos);
      backlogNanos = Longs.max(backlogNanos, ageNanos, tenant.intakeWaitNanos);
    }
    return backlogNanos;
  }

  private int getShareBytes(Tenant tenant) {
    return Ints.saturatedCast(limitBytes / (2 + tenant.waiters.size()));
  }

  /** Queues a client. {@code grantListener} gets the size of its credit, in a later step. */
  public Waiter addWaiter(
      ClientAccount client, int requestedBytes, long oldestRowNanos, IntConsumer grantListener) {
    return addWaiter(
        new Waiter(
            client,
            client.tableId,
            requestedBytes,
            oldestRowNanos,
            loop.getMonotonicNanos(),
            nextSequence++,
            grantListener));
  }

  private Waiter addWaiter(Waiter waiter) {
    Tenant tenant = getTenant(waiter.tableId());
    tenant.waiters.add(waiter);
    tenant.waitingBytes += waiter.requestedBytes();
    waitingTenants.add(tenant);
    scheduleGrants();
    return waiter;
  }

  /** Returns the entry that replaces a queued one, whose client can now send an older row. */
  public Waiter promoteWaiter(Waiter waiter, long oldestRowNanos) {
    removeWaiter(waiter);
    return addWaiter(
        new Waiter(
            waiter.client(),
            waiter.tableId(),
            waiter.requestedBytes(),
            Math.min(waiter.oldestRowNanos(), oldestRowNanos),
            waiter.startNanos(),
            waiter.sequence(),
            waiter.grantListener()));
  }

  public void removeWaiter(Waiter waiter) {
    Tenant tenant = getTenant(waiter.tableId());
    if (tenant.waiters.remove(waiter)) {
      tenant.waitingBytes -= waiter.requestedBytes();
    }
    if (tenant.waiters.isEmpty()) {
      waitingTenants.remove(tenant);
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
    credit.tenant().inFlightBytes -= credit.byteCount();
    scheduleGrants();
    return true;
  }

  /** Starts a request, which uses the credit of {@code client} if it has one. */
  public Request startRequest(ClientAccount client, int requestBytes) {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      decayRates();
      loop.schedule(UPDATE_INTERVAL_NANOS, this::updateTenants);
    }
    Tenant tenant = getTenant(client.tableId);
    boolean usesCredit = revokeCredit(client);
    usedBytes += usesCredit ? requestBytes : 0;
    tenant.inFlightBytes += requestBytes;
    tenant.recordRequest(requestBytes);
    return new Request(tenant, requestBytes, usesCredit);
  }

  /**
   * Moves the limit by the request's size times its distance from the target delay. In one round
   * trip the limit therefore at most doubles or halves.
   *
   * @param queueNanos the mean wait of the request's batches. The log admits only what it commits
   *     soon, so this includes any backlog of the log.
   */
  public void finishRequest(Request request, long queueNanos) {
    // Larger credits would bypass the intake queue, and wait in the scheduler beyond its timeout.
    long intakeNanos =
        getShareBytes(request.tenant) <= MIN_CREDIT_BYTES ? request.intakeWaitNanos : 0;
    double schedulerLoad = (double) Math.max(0, queueNanos - intakeNanos) / TARGET_QUEUE_NANOS;
    double intakeLoad = (double) intakeNanos / TARGET_INTAKE_WAIT_NANOS;
    double gain = Math.max(-0.5, 1 - schedulerLoad - intakeLoad);
    // A request within its window shows no need for a higher limit. A small one does not lower it
    // either, or the few slow ones among thousands would hold it at its minimum.
    if (request.usesCredit || (gain < 0 && request.byteCount > MIN_CREDIT_BYTES)) {
      limitBytes =
          Longs.constrainToRange(
              limitBytes + (long) (gain * request.byteCount), minLimitBytes, maxLimitBytes);
    }
    usedBytes -= request.usesCredit ? request.byteCount : 0;
    request.tenant.inFlightBytes -= request.byteCount;
    scheduleGrants();
  }

  private void decayRates() {
    long nowNanos = loop.getMonotonicNanos();
    for (Tenant tenant : tenantsByTableId.values()) {
      tenant.decayRate(nowNanos - updateNanos);
    }
    updateNanos = nowNanos;
  }

  private void updateTenants() {
    isUpdateScheduled = false;
    decayRates();
    tenantsByTableId.values().removeIf(Tenant::isUnused);
  }

  /** Returns the tenant that gets the next credit, or null if none may get one now. */
  private @Nullable Tenant findNextTenant() {
    if (waitingTenants.isEmpty() || usedBytes >= limitBytes) {
      return null;
    }
    Tenant next = null;
    for (Tenant tenant : waitingTenants) {
      if (next == null || tenant.getServiceBytes() < next.getServiceBytes()) {
        next = tenant;
      }
    }
    return next;
  }

  private void scheduleGrants() {
    if (!isStepScheduled && findNextTenant() != null) {
      isStepScheduled = true;
      loop.execute(this::grantCredits);
    }
  }

  /** A busy loop runs few steps a second, so a limit on their grants would limit the throughput. */
  private void grantCredits() {
    for (Tenant tenant; (tenant = findNextTenant()) != null; ) {
      Waiter waiter = tenant.waiters.first();
      removeWaiter(waiter);
      ClientAccount client = waiter.client();
      int byteCount =
          Math.min(
              waiter.estimateBacklogBytes(loop.getMonotonicNanos()),
              Math.max(MIN_CREDIT_BYTES, getShareBytes(tenant)));
      revokeCredit(client);
      client.credit =
          new Credit(
              tenant,
              byteCount,
              loop.schedule(ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS, () -> revokeCredit(client)));
      usedBytes += byteCount;
      tenant.inFlightBytes += byteCount;
      waiter.grantListener().accept(byteCount);
    }
    isStepScheduled = false;
  }
}
