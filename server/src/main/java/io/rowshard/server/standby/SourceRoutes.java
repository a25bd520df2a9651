package io.rowshard.server.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.KeyBound;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The primary's map of one table. It may be out of date or wrong, because the primary's servers
 * check each span. Confined to the event loop.
 */
final class SourceRoutes {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long MIN_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A primary that was rolled back reuses map versions, so lasting failures fetch the whole map.
   */
  private static final long FULL_REFRESH_DELAY_NANOS = SECONDS.toNanos(60);

  /** Keys that lie in one range of the primary. */
  record Part(ByteString startKey, ByteString endKey, long rangeId, Address owner) {}

  private record Route(long rangeId, int serverId) {}

  private final EventLoop loop;
  private final Supplier<TableInfo> localTable;
  private final Function<Address, RpcChannel> channels;
  private final NavigableMap<KeyBound, Route> routesByStart = new TreeMap<>();
  private final Map<Integer, Address> liveAddressesById = new TreeMap<>();
  private int tableId;
  private long version;
  private long revision;
  private boolean isRefreshing;
  private long lastRequestNanos;
  private long nextRefreshNanos;
  private long fullRefreshNanos;
  private String problem = "the primary's map is not known yet";

  SourceRoutes(
      EventLoop loop, Supplier<TableInfo> localTable, Function<Address, RpcChannel> channels) {
    this.loop = loop;
    this.localTable = localTable;
    this.channels = channels;
  }

  int getTableId() {
    return tableId;
  }

  /** Returns why a key may have no route. */
  String getProblem() {
    return problem;
  }

  /** Returns a number that rises whenever {@link #cutKeys} may give another result. */
  long getRevision() {
    return revision;
  }

  /**
   * Passes the parts of {@code [startKey, endKey)} that have an owner, and returns whether all do.
   */
  boolean cutKeys(ByteString startKey, ByteString endKey, Consumer<Part> action) {
    ByteString partStartKey = startKey;
    Map.Entry<KeyBound, Route> entry = routesByStart.floorEntry(new KeyBound(startKey));
    boolean isRouted = entry != null;
    while (entry != null) {
      Map.Entry<KeyBound, Route> next = routesByStart.higherEntry(entry.getKey());
      if (next != null && !endKey.isEmpty() && next.getKey().compareTo(new KeyBound(endKey)) >= 0) {
        next = null;
      }
      ByteString partEndKey = next == null ? endKey : next.getKey().bytes();
      Address owner = liveAddressesById.get(entry.getValue().serverId);
      if (owner == null) {
        isRouted = false;
      } else {
        action.accept(new Part(partStartKey, partEndKey, entry.getValue().rangeId, owner));
      }
      partStartKey = partEndKey;
      entry = next;
    }
    return isRouted;
  }

  /** Asks a random server for the changes of the map, unless one was just asked. */
  void requestRefresh() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastRequestNanos > FULL_REFRESH_DELAY_NANOS / 2) {
      fullRefreshNanos = nowNanos + FULL_REFRESH_DELAY_NANOS;
    }
    lastRequestNanos = nowNanos;
    if (isRefreshing || nowNanos < nextRefreshNanos) {
      return;
    }
    List<Address> addresses = new ArrayList<>(liveAddressesById.values());
    localTable
        .get()
        .getReplication()
        .getPeerAddressesList()
        .forEach(address -> addresses.add(Address.parse(address)));
    if (!addresses.isEmpty()) {
      isRefreshing = true;
      long baseVersion = nowNanos >= fullRefreshNanos ? 0 : version;
      fetchPage(
          addresses.get(loop.getRandom().nextInt(addresses.size())),
          baseVersion,
          baseVersion,
          new ArrayList<>());
    }
  }

  private void fetchPage(
      Address server, long baseVersion, long pageVersion, List<MapUpdate> pages) {
    GetMapRequest request =
        GetMapRequest.newBuilder()
            .setVersion(pageVersion)
            .addTableNames(localTable.get().getName())
            .build();
    loop.observe(
        channels
            .apply(server)
            .callWhileResponsive(
                Methods.GET_MAP,
                request,
                TIMEOUT_NANOS / 2,
                TIMEOUT_NANOS / 2,
                FULL_REFRESH_DELAY_NANOS),
        response -> {
          MapUpdate page = response.getMap();
          pages.add(page);
          if (!page.getComplete() && page.getVersion() > pageVersion) {
            fetchPage(server, baseVersion, page.getVersion(), pages);
            return;
          }
          if (page.getComplete() && page.getVersion() >= pageVersion) {
            applyPages(pages, /* isWholeMap= */ baseVersion == 0);
          }
          finishRefresh("a range of the primary has no owner");
        },
        failure -> finishRefresh("the primary's map is unavailable: " + failure.getMessage()));
  }

  private void finishRefresh(String newProblem) {
    problem = newProblem;
    isRefreshing = false;
    nextRefreshNanos = loop.getMonotonicNanos() + MIN_REFRESH_INTERVAL_NANOS;
  }

  private void applyPages(List<MapUpdate> pages, boolean isWholeMap) {
    if (isWholeMap
        || pages.stream().anyMatch(page -> page.getServersCount() + page.getRoutesCount() > 0)) {
      revision++;
    }
    if (isWholeMap) {
      routesByStart.clear();
      liveAddressesById.clear();
      fullRefreshNanos = loop.getMonotonicNanos() + FULL_REFRESH_DELAY_NANOS;
    }
    for (MapUpdate page : pages) {
      for (ServerInfo server : page.getServersList()) {
        liveAddressesById.compute(
            server.getServerId(),
            (id, old) -> server.getLive() ? Address.parse(server.getClientAddress()) : null);
      }
      page.getRoutesList().forEach(this::addRoute);
      version = page.getVersion();
    }
  }

  /** Routes ascend by version, and only one table at a time has the name. */
  private void addRoute(RangeRoute route) {
    if (route.getTableId() != tableId) {
      tableId = route.getTableId();
      routesByStart.clear();
    }
    KeyBound start = new KeyBound(route.getStartKey());
    if (route.hasEndKey()) {
      (route.getEndKey().isEmpty()
              ? routesByStart.tailMap(start)
              : routesByStart.subMap(start, new KeyBound(route.getEndKey())))
          .clear();
    }
    routesByStart.put(start, new Route(route.getRangeId(), route.getServerId()));
  }
}
