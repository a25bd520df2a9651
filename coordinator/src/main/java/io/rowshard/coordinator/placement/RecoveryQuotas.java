package io.rowshard.coordinator.placement;

import com.google.common.math.Quantiles;
import io.rowshard.coordinator.metadata.Server;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Limits the ranges that each server recovers for an evicted one. The slowest recovery decides the
 * stall, and a server that it saturates also delays its other ranges. So shares are equal, and
 * shrink with a server's spare capacity, which is inversely proportional to its latency.
 */
final class RecoveryQuotas {
  /** Differences below this latency reflect commit delays that clients permit, and not load. */
  private static final double MIN_LATENCY_MILLIS = 30;

  private RecoveryQuotas() {}

  /** Returns positive quotas by server ID, whose sum is at least {@code rangeCount}. */
  static Int2IntMap computeQuotas(List<Server> servers, int rangeCount) {
    double medianMillis =
        Quantiles.median()
            .compute(servers.stream().map(each -> each.contact.getMeanLatencyMillis()).toList());
    double floorMillis = Math.max(MIN_LATENCY_MILLIS, medianMillis);
    ToDoubleFunction<Server> weigher =
        server -> floorMillis / Math.max(floorMillis, server.contact.getMeanLatencyMillis());
    double totalWeight = servers.stream().mapToDouble(weigher).sum();
    Int2IntMap quotas = new Int2IntOpenHashMap();
    for (Server server : servers) {
      quotas.put(server.id, 1 + (int) (rangeCount * weigher.applyAsDouble(server) / totalWeight));
    }
    return quotas;
  }
}
