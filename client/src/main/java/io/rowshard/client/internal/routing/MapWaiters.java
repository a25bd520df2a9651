package io.rowshard.client.internal.routing;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The callers that wait for a map that is at least as recent as their call. */
final class MapWaiters {
  /** A caller that needs the routes of {@code table}, unless that is null. */
  private record Waiter(
      @Nullable String table,
      boolean needsCurrentMap,
      long startNanos,
      long deadlineNanos,
      CompletableFuture<Void> future) {}

  private final ClientContext context;
  private final LocationCache cache;
  private final ClusterClock clock;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean needsCurrentMap;

  MapWaiters(ClientContext context, LocationCache cache, ClusterClock clock) {
    this.context = context;
    this.cache = cache;
    this.clock = clock;
  }

  CompletableFuture<Void> add(@Nullable String table, boolean needsCurrentMap, long deadlineNanos) {
    Waiter waiter =
        new Waiter(
            table,
            needsCurrentMap,
            context.getNowNanos(),
            deadlineNanos,
            new CompletableFuture<>());
    waiters.add(waiter);
    // A new client first takes any map, to learn of servers beyond its bootstrap list.
    this.needsCurrentMap |= needsCurrentMap && cache.getVersion() > 0;
    return waiter.future();
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Returns whether a caller that {@code fetch} could have answered still waits. */
  boolean hasWaiterBefore(MapFetch fetch) {
    return !waiters.isEmpty() && waiters.get(0).startNanos() <= fetch.startNanos;
  }

  /**
   * Returns whether a waiter needs a map that is known to be current, because it asked for one or
   * the last answer lacked its table or grant. Any other map may be from a server that is cut off
   * from the coordinators.
   */
  boolean needsCurrentMap() {
    return needsCurrentMap;
  }

  /**
   * Returns the tables that need a snapshot. One that seems not to exist needs only a delta. A new
   * client knows no table, so its first request asks a bootstrap server for no routes.
   */
  Set<String> findMissingTables() {
    Set<String> missingTables = new LinkedHashSet<>();
    for (Waiter waiter : waiters) {
      String table = waiter.table();
      if (table != null && cache.getRoutes(table) == null && cache.getTable(table) != null) {
        missingTables.add(table);
      }
    }
    return missingTables;
  }

  /** Returns the tables whose cached routes a waiter needs to be refreshed. */
  List<String> findCachedTables() {
    List<String> cachedTables = new ArrayList<>();
    for (Waiter waiter : waiters) {
      String table = waiter.table();
      if (table != null && cache.getRoutes(table) != null) {
        cachedTables.add(table);
      }
    }
    return cachedTables;
  }

  /** Completes the waiters that {@code fetch} has answered. The cache must reflect its response. */
  void completeAnswered(MapFetch fetch, List<String> deniedTables) {
    needsCurrentMap = false;
    completeWaiters(waiter -> completeIfAnswered(waiter, fetch, deniedTables));
  }

  /** Fails the waiters whose deadline is at most {@code deadlineNanos}. */
  void failThrough(long deadlineNanos, IOException failure) {
    completeWaiters(
        waiter -> {
          if (waiter.deadlineNanos() <= deadlineNanos) {
            waiter.future().completeExceptionally(failure);
          }
        });
  }

  private void completeWaiters(Consumer<Waiter> completer) {
    List.copyOf(waiters).forEach(completer); // A callback may add waiters.
    waiters.removeIf(waiter -> waiter.future().isDone());
    needsCurrentMap &= !waiters.isEmpty();
  }

  private void completeIfAnswered(Waiter waiter, MapFetch fetch, List<String> deniedTables) {
    if (fetch.startNanos < waiter.startNanos()
        || (waiter.needsCurrentMap() && !fetch.request.getRequireCurrent())) {
      needsCurrentMap |= waiter.needsCurrentMap();
      return;
    }
    String table = waiter.table();
    if (table == null
        || (clock.isSet()
            && cache.getRoutes(table) != null
            && fetch.request.getTableNamesList().contains(table))) {
      waiter.future().complete(null);
    } else if (deniedTables.contains(table)) {
      failIfMapIsCurrent(
          waiter,
          fetch,
          new RpcException(
              Code.PERMISSION_DENIED,
              "this client's certificate has no grant on table '" + table + "'"));
    } else if (cache.getTable(table) == null) {
      failIfMapIsCurrent(
          waiter, fetch, new RpcException(Code.NOT_FOUND, "table '" + table + "' does not exist"));
    } else if (fetch.request.getVersion() > 0) {
      // A refresh of the cached tables may have preceded the request that confirms a denial.
      needsCurrentMap |= fetch.request.getRequireCurrent();
    }
  }

  private void failIfMapIsCurrent(Waiter waiter, MapFetch fetch, RpcException failure) {
    if (fetch.request.getRequireCurrent()) {
      waiter.future().completeExceptionally(failure);
    } else {
      needsCurrentMap = true;
    }
  }
}
