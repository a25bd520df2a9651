package io.rowshard.server.load;

import static java.util.Objects.requireNonNull;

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
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.List;

/**
 * Keeps the meters of the tables that have had a range on this server, and a sample of the writes.
 *
 * <p>A table's exported meters, and its part of each scrape, take far more heap than its counters.
 * So only as many tables are exported as the heap has room for. Beyond that, a table with requests
 * replaces the one that has had none for the longest time. Load reports cover every table.
 */
public final class LoadMonitor {
  /** Meters and a scrape take about 20 KiB for each table, which is a sixth of this. */
  private static final int RANGE_MEMORY_BYTES_PER_EXPORTED_TABLE = 128 << 10;

  private final MeterRegistry registry;
  private final ClusterMap map;
  private final DelayMonitor delays;
  private final WriteSampler sampler;
  private final Int2ObjectMap<TableMeters> metersByTableId = new Int2ObjectLinkedOpenHashMap<>();

  private final long maxExportedCount;

  /** In the order of the last window with a request. */
  private final IntLinkedOpenHashSet exportedTableIds = new IntLinkedOpenHashSet();

  public LoadMonitor(
      MeterRegistry registry,
      ClusterMap map,
      DelayMonitor delays,
      long rangeMemoryBytes,
      long seed) {
    maxExportedCount = Math.max(1, rangeMemoryBytes / RANGE_MEMORY_BYTES_PER_EXPORTED_TABLE);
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
      meters = new TableMeters(registry);
      metersByTableId.put(range.getTableId(), meters);
      if (exportedTableIds.size() < maxExportedCount) {
        exportTable(range.getTableId());
      }
    }
    return meters;
  }

  private void exportTable(int tableId) {
    // A dropped table may have had the same name.
    for (int exportedId : exportedTableIds.toIntArray()) {
      if (isDropped(exportedId)) {
        unexportTable(exportedId);
      }
    }
    if (!isDropped(tableId)) {
      metersByTableId.get(tableId).register(requireNonNull(map.getTable(tableId)).getName());
      exportedTableIds.add(tableId);
    }
  }

  private void unexportTable(int tableId) {
    if (exportedTableIds.remove(tableId)) {
      metersByTableId.get(tableId).unregister();
    }
  }

  /** Exports at most one more table, so that many active ones cause little work in each window. */
  private void updateExports(LoadReport.Builder report) {
    int activeExportedCount = 0;
    int candidateId = 0;
    for (TableLoad load : report.getTablesList()) {
      boolean isActive = load.getWriteRequestCount() > 0 || load.getReadsPerSecond() > 0;
      if (exportedTableIds.contains(load.getTableId())) {
        if (isActive) {
          exportedTableIds.addAndMoveToLast(load.getTableId());
          activeExportedCount++;
        }
      } else if (isActive || (candidateId == 0 && exportedTableIds.size() < maxExportedCount)) {
        candidateId = load.getTableId();
      }
    }
    if (candidateId != 0 && activeExportedCount < maxExportedCount) {
      if (exportedTableIds.size() == maxExportedCount) {
        unexportTable(exportedTableIds.firstInt());
      }
      exportTable(candidateId);
    }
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
    updateExports(report);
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
        unexportTable(tableId);
        metersByTableId.remove(tableId);
      }
    }
  }

  private boolean isDropped(int tableId) {
    TableInfo table = map.getTable(tableId);
    return table == null || table.getDropped();
  }
}
