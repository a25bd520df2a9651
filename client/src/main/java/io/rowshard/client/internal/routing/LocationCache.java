package io.rowshard.client.internal.routing;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.PrunedTables;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.WriteQuota;
import io.rowshard.runtime.Address;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The client's copy of the cluster map: all servers and tables, and the routes of those in use. */
public final class LocationCache {
  private record Server(Address address, String ipAddress, boolean isLive) {}

  private final Int2ObjectMap<Server> servers = new Int2ObjectLinkedOpenHashMap<>();
  private final SortedMap<String, TableInfo> tables = new TreeMap<>();
  private final Map<String, TableRoutes> routesByTable = new LinkedHashMap<>();
  private List<Address> liveServers = List.of();
  private Map<String, WriteQuota> quotas = Map.of();
  private @Nullable Set<String> routedTables;
  private final List<LongConsumer> rangeListeners = new ArrayList<>(2);
  private final BiConsumer<Address, String> ipAddressListener;

  /** The version of the servers and tables. Each table's routes have that or a lower version. */
  private long version;

  /**
   * Passes {@code ipAddressListener} each known server that has a new IP address, and that address.
   */
  LocationCache(BiConsumer<Address, String> ipAddressListener) {
    this.ipAddressListener = ipAddressListener;
  }

  /**
   * Passes {@code listener} the ID of each range whose route is replaced or removed. It runs during
   * the update, so it must not read the cache.
   */
  public void addRangeListener(LongConsumer listener) {
    rangeListeners.add(listener);
  }

  public long getVersion() {
    return version;
  }

  /** Returns the version from which an update brings every cached table up to date. */
  public long getOldestVersion() {
    return routesByTable.values().stream()
        .mapToLong(routes -> routes.version)
        .min()
        .orElse(version);
  }

  /** Returns the address of a server, or null for 0, the owner of unassigned ranges. */
  public @Nullable Address getAddress(int serverId) {
    Server server = servers.get(serverId);
    return server == null ? null : server.address();
  }

  public boolean containsServer(Address address) {
    return servers.values().stream().anyMatch(server -> server.address().equals(address));
  }

  public List<Address> getLiveServers() {
    return liveServers;
  }

  public @Nullable TableInfo getTable(String name) {
    return tables.get(name);
  }

  public Collection<TableInfo> getTables() {
    return tables.values();
  }

  /** Returns an immutable map by table name. */
  public Map<String, WriteQuota> getQuotas() {
    return quotas;
  }

  public @Nullable TableRoutes getRoutes(String table) {
    return routesByTable.get(table);
  }

  /** Returns an immutable set of the tables that have routes. */
  public Set<String> getRoutedTables() {
    if (routedTables == null) {
      routedTables = Set.copyOf(routesByTable.keySet());
    }
    return routedTables;
  }

  /** Returns the tables that have routes, in ascending order of their routes' version. */
  List<String> getCachedTableNames() {
    return routesByTable.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getValue().version))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Applies the complete answer to a request for {@code tableNames}. The request's version was 0
   * or, if all those tables are cached, at most {@link #getOldestVersion}. The update's version
   * must be at least {@link #getVersion}.
   *
   * @param deniedTables those of {@code tableNames} whose routes the answer lacks
   */
  void apply(List<String> tableNames, List<String> deniedTables, MapUpdate update) {
    applyServers(update.getServersList());
    applyTables(update.getTablesList());
    for (PrunedTables pruned : update.getPrunedTablesList()) {
      applyTables(
          tables.values().stream()
              .filter(ClusterMap.createPrunedTest(pruned))
              .map(table -> table.toBuilder().setDropped(true).build())
              .toList());
    }
    version = update.getVersion();
    for (String name : tableNames) {
      TableInfo table = tables.get(name);
      if (deniedTables.contains(name)) {
        removeRoutes(name);
      } else if (table != null) {
        applyRoutes(table, update);
      }
    }
  }

  /** Records the ages of tables that a server measured before {@code nowNanos}. */
  void recordTableAges(Map<Integer, Long> ageNanosByTableId, long nowNanos) {
    for (TableRoutes routes : routesByTable.values()) {
      routes.recordAge(ageNanosByTableId.getOrDefault(routes.tableId, 0L), nowNanos);
    }
  }

  void removeAllRoutes() {
    List.copyOf(routesByTable.keySet()).forEach(this::removeRoutes);
  }

  private void removeRoutes(String table) {
    TableRoutes routes = routesByTable.remove(table);
    if (routes != null) {
      routedTables = null;
      routes.reportRanges(serverId -> true);
    }
  }

  private void reportRangeChange(long rangeId) {
    rangeListeners.forEach(listener -> listener.accept(rangeId));
  }

  private void applyServers(List<ServerInfo> changedServers) {
    for (ServerInfo server : changedServers) {
      Address address = Address.parse(server.getClientAddress());
      String ipAddress = server.getIpAddress();
      Server previous =
          servers.put(server.getServerId(), new Server(address, ipAddress, server.getLive()));
      if (previous != null && !ipAddress.isEmpty() && !ipAddress.equals(previous.ipAddress())) {
        ipAddressListener.accept(address, ipAddress);
      }
      if (previous != null && !previous.address().equals(address)) {
        routesByTable
            .values()
            .forEach(routes -> routes.reportRanges(serverId -> serverId == server.getServerId()));
      }
    }
    if (!changedServers.isEmpty()) {
      liveServers = servers.values().stream().filter(Server::isLive).map(Server::address).toList();
    }
  }

  private void applyTables(List<TableInfo> changedTables) {
    for (TableInfo table : changedTables) {
      TableInfo known = tables.get(table.getName());
      int knownId = known == null ? 0 : known.getTableId();
      if (table.getTableId() < knownId) {
        continue; // An earlier table of the same name.
      }
      if (table.getDropped() || table.getTableId() != knownId) {
        removeRoutes(table.getName());
      }
      if (table.getDropped()) {
        tables.remove(table.getName());
      } else {
        tables.put(table.getName(), table);
      }
    }
    if (!changedTables.isEmpty()) {
      quotas =
          ImmutableMap.copyOf(
              Maps.transformValues(
                  Maps.filterValues(tables, TableInfo::hasQuota), TableInfo::getQuota));
    }
  }

  private void applyRoutes(TableInfo table, MapUpdate update) {
    if (!routesByTable.containsKey(table.getName())) {
      routedTables = null;
    }
    TableRoutes routes =
        routesByTable.computeIfAbsent(
            table.getName(), name -> new TableRoutes(table.getTableId(), this::reportRangeChange));
    routes.apply(
        update.getRoutesList().stream()
            .filter(
                route ->
                    route.getTableId() == routes.tableId && route.getMapVersion() > routes.version)
            .toList());
    routes.version = update.getVersion();
    if (!routes.isComplete()) {
      removeRoutes(table.getName());
    }
  }
}
