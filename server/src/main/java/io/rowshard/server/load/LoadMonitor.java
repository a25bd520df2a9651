package io.rowshard.server.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableLoad;
import io.rowshard.server.range.Range;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * Keeps the meters of the tables that have had a range on this server, and a sample of the writes.
 */
public final class LoadMonitor {
  private final MeterRegistry registry;
  private final ClusterMap map;
  private final DelayMonitor delays;
  private final WriteSampler sampler;
  private final Int2ObjectMap<TableMeters> metersByTableId = new Int2ObjectLinkedOpenHashMap<>();

  public LoadMonitor(MeterRegistry registry, ClusterMap map, DelayMonitor delays, long seed) {
    this.registry = registry;
    this.map = map;
    this.delays = delays;
    sampler = new WriteSampler(seed);
  }

  public DelayMonitor getDelays() {
    return delays;
  }

  WriteSampler getSampler() {
    return sampler;
  }

  TableMeters getMeters(Range range) {
    TableMeters meters = metersByTableId.get(range.getTableId());
    if (meters == null) {
      removeDroppedTables(); // One of them may have had the same name.
      meters = new TableMeters(registry, range.getTable().getName());
      metersByTableId.put(range.getTableId(), meters);
    }
    return meters;
  }

  /** Reports the window that has just ended for {@code openRanges}, and starts the next. */
  public LoadReport endWindow(double windowSeconds, List<Range> openRanges) {
    removeDroppedTables();
    ListMultimap<TableMeters, Range> rangesByMeters = ArrayListMultimap.create();
    for (Range range : openRanges) {
      if (!isDropped(range.getTableId())) {
        rangesByMeters.put(getMeters(range), range);
      }
    }
    LoadReport.Builder report = LoadReport.newBuilder();
    metersByTableId.forEach(
        (tableId, meters) -> {
          TableLoad.Builder load = meters.endWindow(windowSeconds, rangesByMeters.get(meters));
          if (rangesByMeters.containsKey(meters) || load.getWriteRequestCount() > 0) {
            report.addTables(load.setTableId(tableId));
          }
        });
    sampler.endWindow(windowSeconds, report);
    return report.build();
  }

  /** Discards the current window and the sizes, when the server has lost its ranges. */
  public void discardWindow() {
    endWindow(/* windowSeconds= */ 1, List.of());
  }

  private void removeDroppedTables() {
    for (int tableId : metersByTableId.keySet().toIntArray()) {
      if (isDropped(tableId)) {
        metersByTableId.remove(tableId).unregister();
      }
    }
  }

  private boolean isDropped(int tableId) {
    TableInfo table = map.getTable(tableId);
    return table == null || table.getDropped();
  }
}
