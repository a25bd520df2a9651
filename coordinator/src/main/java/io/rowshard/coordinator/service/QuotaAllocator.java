package io.rowshard.coordinator.service;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Divides each table's quota among the servers that write the table, by max-min fairness of the
 * demands in their heartbeats. All values are fractions of a quota, and none is stored. See
 * journal/design/server/quotas.md.
 */
final class QuotaAllocator {
  private record Claim(double demand, double share) {}

  private final IntPredicate hasQuota;
  private final IntPredicate isLogOpen;
  private final Map<Integer, Allocation> allocationsByTableId = new HashMap<>();

  QuotaAllocator(IntPredicate hasQuota, IntPredicate isLogOpen) {
    this.hasQuota = hasQuota;
    this.isLogOpen = isLogOpen;
  }

  /** Returns the shares of the server of {@code logId}. Both maps have table IDs as keys. */
  Map<Integer, Float> allocateShares(int logId, Map<Integer, Float> demands) {
    if (demands.isEmpty()) {
      return Map.of();
    }
    Map<Integer, Float> validDemands =
        Maps.filterEntries(
            demands, entry -> hasQuota.test(entry.getKey()) && entry.getValue() >= 0);
    if (!allocationsByTableId.keySet().containsAll(validDemands.keySet())) {
      allocationsByTableId.keySet().removeIf(tableId -> !hasQuota.test(tableId));
    }
    Map<Integer, Float> shares = new LinkedHashMap<>();
    validDemands.forEach(
        (tableId, demand) -> {
          Allocation allocation =
              allocationsByTableId.computeIfAbsent(tableId, unused -> new Allocation());
          shares.put(tableId, (float) allocation.allocateShare(logId, Math.min(1, demand)));
        });
    return shares;
  }

  /** The shares of one quota, whose sum never exceeds 1. */
  private final class Allocation {
    private final Map<Integer, Claim> claimsByLogId = new LinkedHashMap<>();
    private double allocatedShare;

    /** The highest demand that is satisfied in full. */
    private double maxShare;

    /** What each server gets beyond its demand, while the demands total less than the quota. */
    private double spareShare;

    private int claimsSinceDivision;

    double allocateShare(int logId, double demand) {
      Claim previous = claimsByLogId.put(logId, new Claim(demand, 0));
      allocatedShare -= previous == null ? 0 : previous.share();
      // One division for each round of heartbeats keeps their cost independent of their number.
      if (++claimsSinceDivision >= claimsByLogId.size() || previous == null) {
        divideQuota();
      }
      // A share grows only once other servers have been told to use less.
      double share =
          Math.max(0, Math.min(Math.min(demand, maxShare) + spareShare, 1 - allocatedShare));
      claimsByLogId.put(logId, new Claim(demand, share));
      allocatedShare += share;
      return share;
    }

    private void divideQuota() {
      claimsSinceDivision = 0;
      claimsByLogId.keySet().removeIf(logId -> !isLogOpen.test(logId));
      allocatedShare = claimsByLogId.values().stream().mapToDouble(Claim::share).sum();
      double[] demands =
          claimsByLogId.values().stream().mapToDouble(Claim::demand).sorted().toArray();
      double remainingShare = 1;
      for (int i = 0; i < demands.length; i++) {
        double equalShare = remainingShare / (demands.length - i);
        if (demands[i] >= equalShare) {
          maxShare = equalShare;
          spareShare = 0;
          return;
        }
        remainingShare -= demands[i];
      }
      maxShare = 1;
      spareShare = remainingShare / demands.length;
    }
  }
}
