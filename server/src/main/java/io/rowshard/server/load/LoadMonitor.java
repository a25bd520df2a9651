package io.rowshard.server.load;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.server.range.Range;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the meters of the tables that have a range on this server, and a sample of the writes. */
public final class LoadMonitor {
  private final MeterRegistry registry;
  private final ClusterMap map;
  private final WriteSampler sampler;
  private final Map<String, TableMeters> metersByTableName = new LinkedHashMap<>();

  public LoadMonitor(MeterRegistry registry, ClusterMap map, long seed) {
    this.registry = registry;
    this.map = map;
    sampler = new WriteSampler(seed);
  }

  WriteSampler getSampler() {
    return sampler;
  }

  TableMeters getMeters(String tableName) {
    TableMeters meters = metersByTableName.get(tableName);
    if (meters == null) {
      meters = new TableMeters(registry, tableName);
      metersByTableName.put(tableName, meters);
    }
    return meters;
  }

  /** Reports the window that has just ended for {@code openRanges}, and starts the next. */
  public LoadReport endWindow(double windowSeconds, List<Range> openRanges) {
    ListMultimap<String, Range> rangesByTableName =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (Range range : openRanges) {
      TableInfo table = map.getTable(range.getTableId());
      if (table != null && !table.getDropped()) {
        rangesByTableName.put(table.getName(), range);
      }
    }
    retainMeters(rangesByTableName.keySet());
    LoadReport.Builder report = LoadReport.newBuilder();
    for (String tableName : rangesByTableName.keySet()) {
      List<Range> ranges = rangesByTableName.get(tableName);
      report.addTables(
          getMeters(tableName)
              .endWindow(windowSeconds, ranges)
              .setTableId(ranges.get(0).getTableId()));
    }
    sampler.endWindow(windowSeconds, report);
    return report.build();
  }

  /** Removes all meters and samples, when the server has lost its ranges. */
  public void clear() {
    retainMeters(Set.of());
    sampler.clear();
  }

  private void retainMeters(Set<String> tableNames) {
    metersByTableName.forEach(
        (tableName, meters) -> {
          if (!tableNames.contains(tableName)) {
            meters.unregister();
          }
        });
    metersByTableName.keySet().retainAll(tableNames);
  }
}
