package io.rowshard.server.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The throttles of the tables that have a quota and have had a write on this server. */
public final class Quotas {
  private final EventLoop loop;
  private final ClusterMap map;
  private final MeterRegistry registry;
  private final Map<Integer, TableThrottle> throttlesByTableId = new LinkedHashMap<>();

  public Quotas(EventLoop loop, ClusterMap map, MeterRegistry registry) {
    this.loop = loop;
    this.map = map;
    this.registry = registry;
  }

  /** Returns null if {@code table} has no quota. */
  public @Nullable TableThrottle findThrottle(TableInfo table) {
    if (!table.hasQuota()) {
      return null;
    }
    TableThrottle throttle = throttlesByTableId.get(table.getTableId());
    if (throttle == null || !throttle.getQuota().equals(table.getQuota())) {
      removeOutdatedThrottles(); // One of them may have had the same table name.
      throttle = new TableThrottle(loop, table, computeEqualShare(), registry);
      throttlesByTableId.put(table.getTableId(), throttle);
    }
    return throttle;
  }

  private double computeEqualShare() {
    return 1.0 / Math.max(1, map.getServers().stream().filter(ServerInfo::getLive).count());
  }

  /** Returns the {@code quota_demands} of the next heartbeat. */
  public Map<Integer, Float> takeDemands() {
    removeOutdatedThrottles();
    Map<Integer, Float> demands = new LinkedHashMap<>();
    throttlesByTableId.forEach(
        (tableId, throttle) -> demands.put(tableId, (float) throttle.takeDemand()));
    return demands;
  }

  /** Applies the {@code quota_shares} of a heartbeat's response. They hold until the next one. */
  public void setShares(Map<Integer, Float> shares) {
    shares.forEach(
        (tableId, share) -> {
          TableThrottle throttle = throttlesByTableId.get(tableId);
          if (throttle != null) {
            throttle.setShare(share);
          }
        });
  }

  private void removeOutdatedThrottles() {
    for (Map.Entry<Integer, TableThrottle> entry : List.copyOf(throttlesByTableId.entrySet())) {
      TableInfo table = map.getTable(entry.getKey());
      TableThrottle throttle = entry.getValue();
      if (table == null || !table.getQuota().equals(throttle.getQuota())) {
        throttlesByTableId.remove(entry.getKey());
        throttle.close();
      }
    }
  }
}
