package io.rowshard.server.admission;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.rowshard.protocol.cluster.WriteQuotas;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.WriteQuota;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.StepTimer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A token bucket for this server's share of one table's quota. Tokens are in the quota's unit. A
 * write needs a positive balance and may overdraw it, so no row is too large.
 *
 * <p>No row waits here. Refused clients queue through their credit requests, and each in turn gets
 * an <em>allowance</em>: tokens that only it may spend. See journal/design/server/quotas.md.
 */
public final class TableThrottle {
  /** All buckets of a table together hold at most twice this much of its quota. */
  private static final double BURST_SECONDS = 0.5;

  /**
   * An allowance costs a credit request, so it is this much of the share if its client needs it.
   */
  private static final double ALLOWANCE_SECONDS = 0.05;

  /** With many clients in the queue, allowances shrink so that each has its turn this often. */
  private static final double MAX_ROUND_SECONDS = 2;

  private static final double ROW_SIZE_SMOOTHING = 1.0 / 64;

  private record Waiter(double backlog, Runnable listener) {}

  private static final class Allowance {
    final EventLoop.Timer timeout;
    long amount;

    Allowance(long amount, EventLoop.Timer timeout) {
      this.amount = amount;
      this.timeout = timeout;
    }
  }

  private final EventLoop loop;
  private final WriteQuota quota;
  private final String reason;
  private final double equalShare;
  private final StepTimer grantTimer;
  private final MeterRegistry registry;
  private final Counter refusals;
  private final List<Meter> meters;

  /** In the order of their turns. A client keeps its position when it renews its request. */
  private final Map<ClientAccount, Waiter> waiters = new LinkedHashMap<>();

  /** Not iterated. */
  private final Map<ClientAccount, Allowance> allowances = new HashMap<>();

  private double share;
  private double tokens;
  private long refillNanos;
  private double meanRowBytes;

  // Since the last report.
  private long spentAmount;
  private long reportNanos;

  /** The throttle has {@code equalShare} of the quota until the coordinator names another. */
  TableThrottle(EventLoop loop, TableInfo table, double equalShare, MeterRegistry registry) {
    this.loop = loop;
    this.equalShare = equalShare;
    this.registry = registry;
    quota = table.getQuota();
    reason = WriteQuotas.describeExcess(table.getName(), quota);
    grantTimer = new StepTimer(loop, this::grantAllowances);
    share = equalShare;
    tokens = getCapacity();
    refillNanos = loop.getMonotonicNanos();
    reportNanos = refillNanos;
    Tags tags = Tags.of("table", table.getName());
    refusals =
        Counter.builder("rowshard.table.quota.refusals")
            .description("Batches that the table's quota has refused, wholly or in part")
            .tags(tags)
            .register(registry);
    meters =
        List.of(
            refusals,
            Gauge.builder("rowshard.table.quota.share", () -> share)
                .description("Fraction of the table's quota that this server may use")
                .tags(tags)
                .register(registry),
            Gauge.builder("rowshard.table.quota.waiting.clients", waiters::size)
                .description("Clients that wait for the table's quota")
                .tags(tags)
                .register(registry));
  }

  public WriteQuota getQuota() {
    return quota;
  }

  /** Returns the reason of a refusal. */
  public String getReason() {
    return reason;
  }

  /** Returns whether {@code client} may write a row now, and counts a refusal otherwise. */
  public boolean admitsRow(ClientAccount client) {
    if (allowances.containsKey(client) || hasFreeTokens(0)) {
      return true;
    }
    refusals.increment();
    return false;
  }

  private boolean hasFreeTokens(double amount) {
    refillTokens();
    return waiters.isEmpty() && tokens > amount;
  }

  /** Charges a row that {@link #admitsRow} has admitted. */
  public void chargeRow(ClientAccount client, int byteCount) {
    long cost = WriteQuotas.computeCost(quota, 1, byteCount);
    spentAmount += cost;
    meanRowBytes += (byteCount - meanRowBytes) * (meanRowBytes == 0 ? 1 : ROW_SIZE_SMOOTHING);
    Allowance allowance = allowances.get(client);
    if (allowance == null) {
      tokens -= cost;
    } else if ((allowance.amount -= cost) <= 0) {
      returnAllowance(client);
    }
  }

  /**
   * Returns what {@code client} may write of a backlog of {@code backlogBytes}, or null if there is
   * no shortage. After 0, {@code listener} runs in a later step, when the answer may have changed.
   */
  public @Nullable Long requestAllowance(
      ClientAccount client, int backlogBytes, Runnable listener) {
    Allowance allowance = allowances.get(client);
    if (allowance != null) {
      return allowance.amount;
    }
    long rowCount = (long) Math.ceil(backlogBytes / Math.max(1, meanRowBytes));
    double backlog = (double) WriteQuotas.computeCost(quota, rowCount, backlogBytes);
    if (hasFreeTokens(backlog)) {
      return null;
    }
    if (hasFreeTokens(0)) {
      return grantAllowance(client, backlog);
    }
    waiters.put(client, new Waiter(backlog, listener));
    scheduleGrants();
    return 0L;
  }

  private void scheduleGrants() {
    if (!waiters.isEmpty() && (tokens > 0 || share > 0)) {
      double waitSeconds = tokens > 0 ? 0 : Math.min(-tokens / getUnitsPerSecond(), 1);
      grantTimer.runBy(refillNanos + (long) (waitSeconds * 1e9) + 1);
    }
  }

  private void grantAllowances() {
    refillTokens();
    while (tokens > 0 && !waiters.isEmpty()) {
      Map.Entry<ClientAccount, Waiter> first = waiters.entrySet().iterator().next();
      long unused = grantAllowance(first.getKey(), first.getValue().backlog());
      loop.execute(first.getValue().listener());
      waiters.remove(first.getKey());
    }
    scheduleGrants();
  }

  private long grantAllowance(ClientAccount client, double backlog) {
    double seconds = Math.min(ALLOWANCE_SECONDS, MAX_ROUND_SECONDS / waiters.size());
    double limit = Math.max(seconds * getUnitsPerSecond(), tokens / Math.max(1, waiters.size()));
    long amount = (long) Math.ceil(Math.min(backlog, limit));
    tokens -= (double) amount;
    allowances.put(
        client,
        new Allowance(
            amount,
            loop.schedule(
                ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS, () -> returnAllowance(client))));
    return amount;
  }

  /** Settles the unused or overdrawn part of an allowance with the bucket. */
  private void returnAllowance(ClientAccount client) {
    Allowance allowance = allowances.remove(client);
    if (allowance != null) {
      allowance.timeout.cancel();
      tokens = Math.min(getCapacity(), tokens + (double) allowance.amount);
      scheduleGrants();
    }
  }

  private void refillTokens() {
    long nowNanos = loop.getMonotonicNanos();
    tokens =
        Math.min(
            getCapacity(), tokens + getUnitsPerSecond() * (double) (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
  }

  private double getUnitsPerSecond() {
    return share * (double) WriteQuotas.getUnitsPerSecond(quota);
  }

  private double getCapacity() {
    return BURST_SECONDS
        * Math.max(share, equalShare)
        * (double) WriteQuotas.getUnitsPerSecond(quota);
  }

  /**
   * Returns the share that would sustain the rate since the last call, and within a second also
   * serve the queue and fill the bucket.
   */
  double takeDemand() {
    refillTokens();
    double demand =
        (double) spentAmount * 1e9 / (double) Math.max(1, refillNanos - reportNanos)
            + waiters.values().stream().mapToDouble(Waiter::backlog).sum()
            + (getCapacity() - tokens);
    spentAmount = 0;
    reportNanos = refillNanos;
    return demand / (double) WriteQuotas.getUnitsPerSecond(quota);
  }

  void setShare(double newShare) {
    refillTokens();
    share = newShare;
    scheduleGrants();
  }

  /** Ends all waits, because the table has another quota or none. */
  void close() {
    grantTimer.close();
    meters.forEach(registry::remove);
    waiters.values().forEach(waiter -> loop.execute(waiter.listener()));
    waiters.clear();
  }
}
