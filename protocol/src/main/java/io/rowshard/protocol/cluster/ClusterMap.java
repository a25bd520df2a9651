package io.rowshard.protocol.cluster;

import com.google.protobuf.MessageLite;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.PrunedTables;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versioned directory of tables, servers and routes, as coordinators and servers hold it.
 *
 * <p>Entries are indexed by the version of their last change. The update from any version is thus a
 * suffix of that index, a snapshot is the update from version 0, and no history is kept.
 */
public final class ClusterMap {
  private static final int PAGE_BYTES = 4 << 20;

  /** The servers and tables. */
  private final Long2ObjectSortedMap<MessageLite> entriesByVersion = new Long2ObjectRBTreeMap<>();

  private final Int2ObjectMap<ServerInfo> servers = new Int2ObjectAVLTreeMap<>();
  private final Int2ObjectMap<TableInfo> tables = new Int2ObjectOpenHashMap<>();
  private RouteIndex routes = new RouteIndex(0);
  private PrunedTables prunedTables = PrunedTables.getDefaultInstance();
  private long version;
  private long maxRangeId;
  private long tableHeapBytes;

  public long getVersion() {
    return version;
  }

  /** Returns the highest range ID that any applied route had, or 0. */
  public long getMaxRangeId() {
    return maxRangeId;
  }

  public @Nullable ServerInfo getServer(int serverId) {
    return servers.get(serverId);
  }

  /** Returns every server that ever registered, in ascending order of ID. */
  public Collection<ServerInfo> getServers() {
    return Collections.unmodifiableCollection(servers.values());
  }

  /** Returns the table, which may be dropped. */
  public @Nullable TableInfo getTable(int tableId) {
    TableInfo table = tables.get(tableId);
    return table != null || tableId > prunedTables.getLastTableId()
        ? table
        : TableInfo.newBuilder().setTableId(tableId).setDropped(true).build();
  }

  /** Returns every table, including recently dropped ones, in no particular order. */
  public Collection<TableInfo> getTables() {
    return Collections.unmodifiableCollection(tables.values());
  }

  /** Returns the route of a range, or null if it has been split, merged or dropped. */
  public @Nullable RangeRoute findRoute(long rangeId) {
    return routes.findRoute(rangeId);
  }

  /** Returns the heap that the tables and routes take on a server, which holds all of them. */
  public long estimateHeapBytes() {
    return tableHeapBytes + routes.estimateHeapBytes();
  }

  public int getRouteCount() {
    return routes.getRouteCount();
  }

  /** Removes the route of a range, if any. No update reports that to a receiver. */
  public void removeRoute(long rangeId) {
    routes.removeRoute(rangeId);
  }

  /** Applies a complete update, or the merge of an update's pages, that starts at this version. */
  public void apply(MapUpdate update) {
    for (ServerInfo server : update.getServersList()) {
      ServerInfo previous = servers.put(server.getServerId(), server);
      reindexEntry(previous == null ? 0 : previous.getMapVersion(), server.getMapVersion(), server);
    }
    if (routes.getFreeRowCount() < update.getRoutesCount()) {
      routes = routes.compact(update.getRoutesCount(), tableId -> true);
    }
    routes.putAll(update.getRoutesList());
    for (RangeRoute route : update.getRoutesList()) {
      maxRangeId = Math.max(maxRangeId, route.getRangeId());
    }
    for (TableInfo table : update.getTablesList()) {
      TableInfo previous = tables.put(table.getTableId(), table);
      reindexEntry(previous == null ? 0 : previous.getMapVersion(), table.getMapVersion(), table);
      tableHeapBytes +=
          MapHeap.estimateTableBytes(table)
              - (previous == null ? 0 : MapHeap.estimateTableBytes(previous));
    }
    update.getPrunedTablesList().forEach(this::pruneTables);
    if (update.getTablesList().stream().anyMatch(TableInfo::getDropped)
        || update.getPrunedTablesCount() > 0
        || routes.needsCompaction()) {
      routes = routes.compact(0, tableId -> !isDropped(tableId));
    }
    version = Math.max(version, update.getVersion());
  }

  /** Returns the test for a table that {@code entry} declares dropped. */
  public static Predicate<TableInfo> createPrunedTest(PrunedTables entry) {
    IntSet retainedIds = new IntOpenHashSet(entry.getRetainedTableIdsList());
    return table ->
        table.getTableId() <= entry.getLastTableId() && !retainedIds.contains(table.getTableId());
  }

  private void pruneTables(PrunedTables entry) {
    for (TableInfo table : tables.values().stream().filter(createPrunedTest(entry)).toList()) {
      tables.remove(table.getTableId());
      tableHeapBytes -= MapHeap.estimateTableBytes(table);
      entriesByVersion.remove(table.getMapVersion());
    }
    reindexEntry(prunedTables.getMapVersion(), entry.getMapVersion(), entry);
    prunedTables = entry;
  }

  private boolean isDropped(int tableId) {
    TableInfo table = getTable(tableId);
    return table != null && table.getDropped();
  }

  private void reindexEntry(long previousVersion, long newVersion, MessageLite entry) {
    entriesByVersion.remove(previousVersion);
    entriesByVersion.put(newVersion, entry);
  }

  /** Returns a page of the entries above {@code sinceVersion}, with the selected tables' routes. */
  public MapUpdate getUpdate(long sinceVersion, Predicate<TableInfo> includeRoutes) {
    if (!routes.isSorted()) {
      routes = routes.compact(0, tableId -> true);
    }
    MapUpdate.Builder update = MapUpdate.newBuilder();
    long endVersion = addRoutes(update, sinceVersion, includeRoutes);
    int sizeBytes = 0;
    for (var indexed : entriesByVersion.tailMap(sinceVersion + 1).long2ObjectEntrySet()) {
      if (indexed.getLongKey() > endVersion) {
        break;
      }
      if (sizeBytes >= PAGE_BYTES) {
        endVersion = indexed.getLongKey() - 1;
        removeRoutesAbove(update, endVersion);
        break;
      }
      if (indexed.getValue() instanceof ServerInfo server) {
        update.addServers(server);
      } else if (indexed.getValue() instanceof PrunedTables entry) {
        update.addPrunedTables(entry);
      } else {
        update.addTables((TableInfo) indexed.getValue());
      }
      sizeBytes += indexed.getValue().getSerializedSize();
    }
    return update.setVersion(endVersion).setComplete(endVersion == version).build();
  }

  /** Adds a page of routes, and returns the version up to which none is missing. */
  private long addRoutes(
      MapUpdate.Builder update, long sinceVersion, Predicate<TableInfo> includeRoutes) {
    int sizeBytes = 0;
    for (int row = routes.findRowAfter(sinceVersion); row < routes.getRowCount(); row++) {
      TableInfo table = tables.get(routes.getTableId(row));
      if (routes.isReplaced(row) || table == null || !includeRoutes.test(table)) {
        continue;
      }
      if (sizeBytes >= PAGE_BYTES) {
        return routes.getVersion(row) - 1;
      }
      RangeRoute route = routes.getRoute(row);
      update.addRoutes(route);
      sizeBytes += route.getSerializedSize();
    }
    return version;
  }

  private static void removeRoutesAbove(MapUpdate.Builder update, long endVersion) {
    List<RangeRoute> kept =
        update.getRoutesList().stream()
            .takeWhile(route -> route.getMapVersion() <= endVersion)
            .toList();
    update.clearRoutes().addAllRoutes(kept);
  }
}
