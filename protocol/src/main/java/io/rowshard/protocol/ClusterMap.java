package io.rowshard.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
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

  private final Long2ObjectSortedMap<MessageLite> entriesByVersion = new Long2ObjectRBTreeMap<>();
  private final Int2ObjectMap<ServerInfo> servers = new Int2ObjectAVLTreeMap<>();
  private final Int2ObjectMap<TableInfo> tables = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Map<ByteString, RangeRoute>> routes = new Int2ObjectOpenHashMap<>();
  private long version;

  public long getVersion() {
    return version;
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
    return tables.get(tableId);
  }

  /** Returns every table, including dropped ones, in no particular order. */
  public Collection<TableInfo> getTables() {
    return Collections.unmodifiableCollection(tables.values());
  }

  /** Applies a complete update, or the merge of an update's pages, that starts at this version. */
  public void apply(MapUpdate update) {
    for (ServerInfo server : update.getServersList()) {
      ServerInfo previous = servers.put(server.getServerId(), server);
      reindexEntry(previous == null ? 0 : previous.getMapVersion(), server.getMapVersion(), server);
    }
    for (RangeRoute route : update.getRoutesList()) {
      RangeRoute previous =
          routes
              .computeIfAbsent(route.getTableId(), tableId -> new HashMap<>())
              .put(route.getStartKey(), route);
      reindexEntry(previous == null ? 0 : previous.getMapVersion(), route.getMapVersion(), route);
    }
    for (TableInfo table : update.getTablesList()) {
      TableInfo previous = tables.put(table.getTableId(), table);
      reindexEntry(previous == null ? 0 : previous.getMapVersion(), table.getMapVersion(), table);
      if (table.getDropped() && routes.containsKey(table.getTableId())) {
        for (RangeRoute route : routes.remove(table.getTableId()).values()) {
          entriesByVersion.remove(route.getMapVersion());
        }
      }
    }
    version = Math.max(version, update.getVersion());
  }

  private void reindexEntry(long previousVersion, long newVersion, MessageLite entry) {
    entriesByVersion.remove(previousVersion);
    entriesByVersion.put(newVersion, entry);
  }

  /** Returns a page of the entries above {@code sinceVersion}, with the selected tables' routes. */
  public MapUpdate getUpdate(long sinceVersion, Predicate<TableInfo> includeRoutes) {
    MapUpdate.Builder update = MapUpdate.newBuilder();
    int sizeBytes = 0;
    for (var indexed : entriesByVersion.tailMap(sinceVersion + 1).long2ObjectEntrySet()) {
      if (sizeBytes >= PAGE_BYTES) {
        return update.setVersion(indexed.getLongKey() - 1).build();
      }
      MessageLite entry = indexed.getValue();
      if (entry instanceof RangeRoute route) {
        TableInfo table = tables.get(route.getTableId());
        if (table == null || !includeRoutes.test(table)) {
          continue;
        }
        update.addRoutes(route);
      } else if (entry instanceof ServerInfo server) {
        update.addServers(server);
      } else {
        update.addTables((TableInfo) entry);
      }
      sizeBytes += entry.getSerializedSize();
    }
    return update.setVersion(version).setComplete(true).build();
  }
}
