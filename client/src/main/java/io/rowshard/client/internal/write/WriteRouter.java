package io.rowshard.client.internal.write;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.client.internal.routing.TableRoutes;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts each write in the queue of its range, and moves the writes when the map changes. */
final class WriteRouter {
  private final ClientContext context;
  private final Locator locator;
  private final WriteLedger ledger;
  private final HealthMonitor health;
  private final WriteSender sender;
  private final Runnable pollTask;
  private final Long2ObjectMap<RangeQueue> queuesByRangeId = new Long2ObjectOpenHashMap<>();

  /** The writes of each table whose routes are being fetched. */
  private final Map<String, RangeQueue> unlocatedByTable = new HashMap<>();

  private final ServerQueue unlocatedOwner;

  WriteRouter(
      ClientContext context,
      Locator locator,
      WriteLedger ledger,
      HealthMonitor health,
      WriteSender sender,
      Runnable pollTask) {
    this.context = context;
    this.locator = locator;
    this.ledger = ledger;
    this.health = health;
    this.sender = sender;
    this.pollTask = pollTask;
    unlocatedOwner = health.createServer(null);
  }

  /** Queues {@code write}. Writes must be routed in sequence order. */
  void routeWrite(PendingWrite write) {
    String table = write.table;
    RangeQueue unlocated = unlocatedByTable.get(table);
    TableRoutes routes = unlocated == null ? locator.getRoutes(table) : null;
    if (routes == null) {
      (unlocated == null ? startLookup(table) : unlocated).add(write);
      return;
    }
    RangeQueue queue = getQueue(table, routes, routes.findRange(write));
    queue.add(write);
    health.enforceShare(write);
    if (!write.isFinished()) {
      sender.handleNewWrite(queue, write);
    }
  }

  boolean isUnlocated(PendingWrite write) {
    return write.queue != null && write.queue.server == unlocatedOwner;
  }

  void removeIfUnused(RangeQueue queue) {
    if (queue.isUnused() && queuesByRangeId.get(queue.rangeId) == queue) {
      queuesByRangeId.remove(queue.rangeId);
    }
  }

  /**
   * Moves the writes of every range whose location changed. A request in flight to the old location
   * is not awaited: the range's session state makes the new attempt a duplicate if it was applied.
   */
  void handleMapChange() {
    List<PendingWrite> displaced = new ArrayList<>();
    for (RangeQueue queue : List.copyOf(queuesByRangeId.values())) {
      TableRoutes routes = locator.getRoutes(queue.table);
      if (routes == null || routes.tableId != queue.tableId) {
        queuesByRangeId.remove(queue.rangeId);
        failDroppedWrites(queue);
      } else if (isCurrent(queue, routes)) {
        continue;
      } else {
        queuesByRangeId.remove(queue.rangeId);
        for (UnknownWrite unknown : List.copyOf(queue.getUnknownWrites())) {
          queue.removeUnknownWrite(unknown);
          getQueue(queue.table, routes, routes.findRange(unknown.key)).addUnknownWrite(unknown);
        }
      }
      removeWrites(queue, displaced);
    }
    displaced.sort(Comparator.comparingLong(write -> write.sequence));
    displaced.forEach(this::routeWrite);
  }

  private boolean isCurrent(RangeQueue queue, TableRoutes routes) {
    PendingWrite head = queue.getHead();
    int index;
    if (head != null) {
      index = routes.findRange(head);
    } else if (!queue.getUnknownWrites().isEmpty()) {
      index = routes.findRange(queue.getUnknownWrites().iterator().next().key);
    } else {
      return false;
    }
    return routes.getRangeId(index) == queue.rangeId
        && routes.getEpoch(index) == queue.epoch
        && sender.getServer(routes.getServerId(index)) == queue.server;
  }

  /** Leaves only the writes that are known not to have reached the dropped table. */
  private void failDroppedWrites(RangeQueue queue) {
    for (PendingWrite write = queue.getHead(), next; write != null; write = next) {
      next = write.nextInRange;
      if (write.unansweredCount > 0 || write.resolveTarget != null) {
        ledger.fail(
            write,
            ErrorCode.TABLE_NOT_FOUND,
            "the table was dropped, or this client lost its last grant on it");
      }
    }
    List.copyOf(queue.getUnknownWrites()).forEach(queue::removeUnknownWrite);
  }

  private RangeQueue getQueue(String table, TableRoutes routes, int index) {
    long rangeId = routes.getRangeId(index);
    RangeQueue queue = queuesByRangeId.get(rangeId);
    if (queue == null) {
      ServerQueue server = sender.getServer(routes.getServerId(index));
      queue = new RangeQueue(table, routes.tableId, rangeId, routes.getEpoch(index), server);
      queuesByRangeId.put(rangeId, queue);
    }
    return queue;
  }

  private RangeQueue startLookup(String table) {
    RangeQueue unlocated = new RangeQueue(table, 0, 0, 0, unlocatedOwner);
    unlocatedByTable.put(table, unlocated);
    long startNanos = context.getNowNanos();
    context
        .loop()
        .observe(
            locator.refreshMap(table, startNanos + context.deliveryTimeoutNanos()),
            unused -> finishLookup(unlocated, startNanos, null),
            failure -> finishLookup(unlocated, startNanos, failure));
    return unlocated;
  }

  private void finishLookup(RangeQueue unlocated, long startNanos, @Nullable IOException failure) {
    unlocatedByTable.remove(unlocated.table);
    ErrorCode code = failure == null ? null : Operation.getPermanentCode(failure);
    List<PendingWrite> writes = new ArrayList<>();
    removeWrites(unlocated, writes);
    for (PendingWrite write : writes) {
      // A later write may follow the table's creation, so it gets a lookup of its own.
      if (failure != null && code != null && write.enqueueNanos <= startNanos) {
        ledger.fail(write, code, String.valueOf(failure.getMessage()));
      } else {
        routeWrite(write);
      }
    }
    pollTask.run();
  }

  private static void removeWrites(RangeQueue queue, List<PendingWrite> target) {
    for (PendingWrite write; (write = queue.getHead()) != null; ) {
      queue.remove(write);
      target.add(write);
    }
  }
}
