package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.proto.TableInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts each write in the queue of its range, and moves the writes of the ranges that change. */
final class WriteRouter {
  /** The writes of a table whose routes are being fetched. */
  private static final class Lookup {
    final List<PendingWrite> writes = new ArrayList<>();

    /**
     * The queues of a dropped table of this name. Their replies decide whether their writes may go
     * to a new table, and later writes must not overtake those.
     */
    final ArrayDeque<RangeQueue> droppedRanges = new ArrayDeque<>();

    /**
     * What was routed to a table of this name before a restart or a denial of its routes, by table
     * ID. These never send.
     */
    final Map<Integer, RangeQueue> restoredQueues = new LinkedHashMap<>();

    final long startNanos;
    boolean isFetched;
    @Nullable IOException failure;

    Lookup(long startNanos) {
      this.startNanos = startNanos;
    }

    boolean isFinished() {
      while (!droppedRanges.isEmpty()
          && droppedRanges.element().state != RangeQueue.State.IN_FLIGHT) {
        droppedRanges.remove();
      }
      return isFetched && droppedRanges.isEmpty();
    }

    boolean hasUnknownWrites() {
      return restoredQueues.values().stream()
          .anyMatch(queue -> !queue.getUnknownWrites().isEmpty());
    }
  }

  private final ClientContext context;
  private final Cluster cluster;
  private final Locator locator;
  private final LocationCache cache;
  private final PendingWriteTracker tracker;
  private final StallPolicy stalls;
  private final WriteSender sender;
  private final QuotaLookups quotaLookups;
  private final Runnable stepRequester;
  private final Long2ObjectMap<RangeQueue> queuesByRangeId = new Long2ObjectOpenHashMap<>();

  private final LongSet changedRangeIds = new LongLinkedOpenHashSet();
  private final Map<String, Lookup> lookupsByTable = new LinkedHashMap<>();

  /**
   * The unknown writes of the tables that exist but have no routes, as while the client has no
   * grant. These queues never send, and keep the writes resolvable until the routes return.
   */
  private final Map<Integer, RangeQueue> unroutedQueuesByTableId = new LinkedHashMap<>();

  WriteRouter(
      ClientContext context,
      Cluster cluster,
      PendingWriteTracker tracker,
      StallPolicy stalls,
      WriteSender sender,
      QuotaLookups quotaLookups,
      Runnable stepRequester) {
    this.context = context;
    this.cluster = cluster;
    this.tracker = tracker;
    this.stalls = stalls;
    this.sender = sender;
    this.quotaLookups = quotaLookups;
    this.stepRequester = stepRequester;
    locator = cluster.locator();
    cache = cluster.cache();
    cache.addRangeListener(this::handleRangeChange);
  }

  /**
   * Queues {@code write}. Writes must be routed in sequence order, after {@link #applyMapChanges}.
   */
  void routeWrite(PendingWrite write) {
    String table = write.table;
    TableRoutes routes = lookupsByTable.containsKey(table) ? null : locator.getRoutes(table);
    UnknownWrite original = write.repetition == null ? null : write.repetition.findUndecidedWrite();
    // Such a copy relies on the key retention, which may have changed since the last map.
    if (routes == null || (original != null && !locator.hasResponseSince(write.enqueueNanos))) {
      getLookup(table).writes.add(write);
    } else {
      if (original != null) {
        tracker.limitCopy(write, original, cluster.computeKeyHistory(table));
      }
      RangeQueue range = getQueue(table, routes, write.findRange(routes));
      range.add(write);
      sender.handleNewWrite(range, write);
    }
  }

  /**
   * Routes again the writes of the ranges that have changed and of the lookups that have finished.
   */
  void applyMapChanges() {
    if (!unroutedQueuesByTableId.isEmpty()) {
      List.copyOf(unroutedQueuesByTableId.values()).forEach(this::updateUnroutedQueue);
    }
    if (!changedRangeIds.isEmpty()) {
      moveChangedRanges();
    }
    if (!lookupsByTable.isEmpty()) {
      new LinkedHashMap<>(lookupsByTable).forEach(this::finishLookup);
    }
  }

  /** Takes over the writes of a recovered tracker. They wait for the routes of their tables. */
  void restoreWrites() {
    for (UnknownWrite unknown : tracker.getUnknownWrites()) {
      if (unknown.queue != null) {
        getRestoredQueue(unknown.queue.table, unknown.queue.tableId).addUnknownWrite(unknown);
      }
    }
    for (PendingWrite write = tracker.getOldest(); write != null; write = write.next) {
      if (write.tableId == 0) {
        routeWrite(write);
      } else {
        getRestoredQueue(write.table, write.tableId).add(write);
      }
    }
  }

  private RangeQueue getRestoredQueue(String table, int tableId) {
    return getLookup(table)
        .restoredQueues
        .computeIfAbsent(tableId, id -> createQueueWithoutRange(table, id));
  }

  /** Returns null if the table has been dropped. */
  private @Nullable RangeQueue findUnroutedQueue(String table, int tableId) {
    return containsTable(table, tableId)
        ? unroutedQueuesByTableId.computeIfAbsent(tableId, id -> createQueueWithoutRange(table, id))
        : null;
  }

  private RangeQueue createQueueWithoutRange(String table, int tableId) {
    return new RangeQueue(table, tableId, 0, 0, sender.getServer(0), unused -> {});
  }

  private boolean containsTable(String table, int tableId) {
    TableInfo info = cache.getTable(table);
    return info != null && info.getTableId() == tableId;
  }

  /** Must precede the routing of any write, whose request would acknowledge unlisted outcomes. */
  private void updateUnroutedQueue(RangeQueue queue) {
    TableRoutes routes = locator.getRoutes(queue.table);
    if (routes != null || !containsTable(queue.table, queue.tableId)) {
      moveUnknownWrites(queue, routes);
    }
    if (queue.getUnknownWrites().isEmpty()) {
      unroutedQueuesByTableId.remove(queue.tableId);
    }
  }

  private void handleRangeChange(long rangeId) {
    if (queuesByRangeId.containsKey(rangeId)) {
      changedRangeIds.add(rangeId);
      stepRequester.run();
    }
  }

  /**
   * A request in flight to the old location does not delay the move: the range's session state
   * makes the new attempt a duplicate if the old one was applied.
   */
  private void moveChangedRanges() {
    List<RangeQueue> changedRanges =
        changedRangeIds
            .longStream()
            .mapToObj(queuesByRangeId::remove)
            .filter(Objects::nonNull)
            .toList();
    changedRangeIds.clear();
    List<PendingWrite> displaced = new ArrayList<>();
    List<PendingWrite> stalled = new ArrayList<>();
    for (RangeQueue range : changedRanges) {
      TableRoutes routes = locator.getRoutes(range.table);
      moveUnknownWrites(range, routes);
      if (routes == null || routes.tableId != range.tableId) {
        PendingWrite head = range.getHead();
        if (head != null) {
          Lookup lookup = getLookup(range.table);
          if (!wasReplacedBy(routes, range.tableId, head.enqueueNanos)) {
            lookup.droppedRanges.add(range);
          }
          if (containsTable(range.table, range.tableId)) {
            // A write that times out without a queue could not be resolved.
            List<PendingWrite> writes = new ArrayList<>();
            range.drainTo(writes);
            writes.forEach(getRestoredQueue(range.table, range.tableId)::add);
          } else {
            range.drainTo(lookup.writes);
          }
        }
        continue;
      }
      range.drainTo(range.share == null ? displaced : stalled);
    }
    displaced.addAll(stalled);
    sortBySequence(displaced);
    for (PendingWrite write : displaced) {
      routeWrite(write);
      requireNonNull(write.queue).server.health.recordAssignment();
    }
    stalled.forEach(write -> stalls.markStalled(requireNonNull(write.queue)));
  }

  /** Lists the unknown writes at their current ranges, or nowhere if their table is gone. */
  private void moveUnknownWrites(RangeQueue source, @Nullable TableRoutes routes) {
    for (UnknownWrite unknown : List.copyOf(source.getUnknownWrites())) {
      // Allocated first, because a restart forgets a write that has no queue.
      RangeQueue target =
          routes != null && routes.tableId == source.tableId
              ? getQueue(source.table, routes, routes.findRange(unknown.key))
              : findUnroutedQueue(source.table, source.tableId);
      if (wasReplacedBy(routes, source.tableId, unknown.enqueueNanos)) {
        unknown.status = WriteStatus.NOT_APPLIED;
      }
      source.removeUnknownWrite(unknown);
      if (target != null) {
        target.addUnknownWrite(unknown);
      }
    }
  }

  private RangeQueue getQueue(String table, TableRoutes routes, int index) {
    long rangeId = routes.getRangeId(index);
    RangeQueue range = queuesByRangeId.get(rangeId);
    if (range == null) {
      ServerQueue server = sender.getServer(routes.getServerId(index));
      range =
          new RangeQueue(
              table, routes.tableId, rangeId, routes.getEpoch(index), server, this::removeQueue);
      queuesByRangeId.put(rangeId, range);
    }
    return range;
  }

  private void removeQueue(RangeQueue range) {
    queuesByRangeId.remove(range.rangeId, range);
  }

  boolean hasLookup(String table) {
    return lookupsByTable.containsKey(table);
  }

  private Lookup getLookup(String table) {
    return lookupsByTable.computeIfAbsent(table, this::startLookup);
  }

  private Lookup startLookup(String table) {
    Lookup lookup = new Lookup(context.getNowNanos());
    fetchRoutes(table, lookup);
    return lookup;
  }

  private void fetchRoutes(String table, Lookup lookup) {
    lookup.isFetched = false;
    context
        .loop()
        .observe(
            locator.refreshMap(table, context.getNowNanos() + context.deliveryTimeoutNanos()),
            unused -> handleFetch(lookup, null),
            failure -> handleFetch(lookup, failure));
  }

  private void handleFetch(Lookup lookup, @Nullable IOException failure) {
    lookup.isFetched = true;
    lookup.failure = failure;
    stepRequester.run();
  }

  private void finishLookup(String table, Lookup lookup) {
    if (!lookup.isFinished()) {
      return;
    }
    lookup.writes.removeIf(PendingWrite::isFinished);
    IOException failure = lookup.failure;
    ErrorCode code = failure == null ? null : RetrySchedule.getPermanentCode(failure);
    if (failure != null && code == null && lookup.hasUnknownWrites()) {
      // A timeout does not show that the table is gone, so these writes stay resolvable.
      fetchRoutes(table, lookup);
      return;
    }
    lookupsByTable.remove(table);
    if (code != null) {
      quotaLookups.recordFailure(table);
    }
    TableRoutes routes = locator.getRoutes(table);
    for (RangeQueue restored : lookup.restoredQueues.values()) {
      moveUnknownWrites(restored, routes);
      restored.drainTo(lookup.writes);
    }
    sortBySequence(lookup.writes);
    for (PendingWrite write : lookup.writes) {
      boolean isSameTable = routes != null && routes.tableId == write.tableId;
      boolean mayBeInDroppedTable =
          write.unansweredCount > 0 && !wasReplacedBy(routes, write.tableId, write.enqueueNanos);
      if (failure != null && code == ErrorCode.INCOMPATIBLE_CLUSTER) {
        tracker.fail(write, code, String.valueOf(failure.getMessage()));
      } else if (!isSameTable && (mayBeInDroppedTable || write.resolveTarget != null)) {
        RangeQueue unrouted = findUnroutedQueue(table, write.tableId);
        if (unrouted != null) {
          unrouted.add(write); // The failure stays in this queue if it can be resolved.
        }
        tracker.fail(
            write,
            ErrorCode.TABLE_NOT_FOUND,
            "the table was dropped, or this client lost its last grant on it");
      } else if (failure != null && code != null && write.enqueueNanos <= lookup.startNanos) {
        tracker.fail(write, code, String.valueOf(failure.getMessage()));
      } else {
        // A later write may follow the table's creation, so it gets a lookup of its own.
        routeWrite(write);
      }
    }
  }

  /**
   * Returns whether the table of {@code routes} had replaced table {@code tableId} when a write
   * began. The write's attempts at that table then have no effect.
   */
  private static boolean wasReplacedBy(
      @Nullable TableRoutes routes, int tableId, long enqueueNanos) {
    return routes != null && routes.tableId > tableId && routes.wasCreatedBy(enqueueNanos);
  }

  private static void sortBySequence(List<PendingWrite> writes) {
    writes.sort(Comparator.comparingLong(write -> write.sequence));
  }
}
