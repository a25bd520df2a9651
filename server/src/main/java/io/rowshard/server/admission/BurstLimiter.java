package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Doubles;
import java.util.Collection;

/**
 * Keeps one tenant's burst from filling the server's queues while other clients use the server. A
 * request passes several threads and machines, so no order of service makes it fast when those are
 * saturated. As in LEDBAT, a burst's bytes in flight therefore follow the delay that it adds.
 *
 * <p>That costs the burst throughput. So the limit never applies to a tenant's usual load, to a
 * burst that is alone, or to rows near their deadline. Bulk writers have the log's commit window
 * instead. See journal/design/server/table-fairness.md.
 */
final class BurstLimiter {
  static final long MIN_LIMIT_BYTES = 64 << 10;

  /** The mean delay that a burst may add to the usual latency of writes. */
  static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** The limit changes by at most this fraction in a round trip. */
  private static final double MAX_GAIN = 0.25;

  /** Half of the default delivery timeout. */
  static final long MAX_ROW_AGE_NANOS = SECONDS.toNanos(15);

  /** The load that a rack's loss adds, and the catch-up after it, stay below this. */
  private static final double MIN_RATE_RATIO = 2;

  /** A tenant with a smaller part of the busiest one's demand is no cause of delay. */
  private static final double MIN_LOAD_FRACTION = 0.25;

  private static final long MAX_NEIGHBOR_IDLE_NANOS = SECONDS.toNanos(2);

  /** The weight of one {@link #update} in the usual latency. */
  private static final double LATENCY_SMOOTHING = 0.01;

  private final long startNanos;
  private long neighborIdleNanos = Long.MIN_VALUE;
  private double usualLatencyNanos;

  // Since the last update.
  private boolean hasNeighborRequest;
  private long requestCount;
  private long totalLatencyNanos;

  BurstLimiter(long nowNanos) {
    startNanos = nowNanos;
  }

  /** Records a read or write of a client of {@code tenant}. */
  void recordArrival(Tenant tenant) {
    hasNeighborRequest |= !tenant.isBursting;
  }

  /** Records the reply to a write, which still counts in the tenant's bytes in flight. */
  void recordReply(Tenant tenant, int requestBytes, long latencyNanos) {
    requestCount++;
    totalLatencyNanos += latencyNanos;
    if (tenant.isLimited) {
      double delayRatio = ((double) latencyNanos - usualLatencyNanos) / TARGET_DELAY_NANOS;
      double gain = MAX_GAIN * Doubles.constrainToRange(1 - delayRatio, -1, 1);
      long limitBytes = tenant.burstLimitBytes + (long) (gain * requestBytes);
      // A limit that the burst does not use is no evidence of capacity.
      if (gain < 0 || tenant.burstLimitBytes < 2 * (tenant.inFlightBytes + tenant.waitingBytes)) {
        tenant.burstLimitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
      }
    }
  }

  /**
   * Decides which of {@code tenants} are limited. Call this periodically while there are writes.
   */
  void update(Collection<Tenant> tenants, long nowNanos) {
    if (hasNeighborRequest) {
      neighborIdleNanos = nowNanos + MAX_NEIGHBOR_IDLE_NANOS;
    }
    double maxDemandBytes = tenants.stream().mapToDouble(Tenant::getDemandBytes).max().orElse(0);
    for (Tenant tenant : tenants) {
      tenant.isBursting =
          !tenant.isBulkWriter()
              && tenant.getDemandBytes() >= MIN_LOAD_FRACTION * maxDemandBytes
              && tenant.getRateRatio(nowNanos - startNanos) > MIN_RATE_RATIO;
      tenant.isLimited =
          tenant.isBursting
              && nowNanos < neighborIdleNanos
              && tenant.getOldestRowAgeNanos(nowNanos) < MAX_ROW_AGE_NANOS;
    }
    long fairBytes =
        tenants.stream()
            .filter(tenant -> !tenant.isBursting)
            .mapToLong(tenant -> tenant.inFlightBytes)
            .max()
            .orElse(0);
    for (Tenant tenant : tenants) {
      // A server that is slow without the burst must not starve it.
      tenant.burstLimitBytes =
          tenant.isBursting ? Math.max(tenant.burstLimitBytes, fairBytes) : MIN_LIMIT_BYTES;
    }
    if (requestCount > 0 && tenants.stream().noneMatch(Tenant::isHeldBack)) {
      usualLatencyNanos +=
          LATENCY_SMOOTHING
              * ((double) totalLatencyNanos / (double) requestCount - usualLatencyNanos);
    }
    hasNeighborRequest = false;
    requestCount = 0;
    totalLatencyNanos = 0;
  }
}
