package io.rowshard.client.internal.write;

import com.google.common.collect.ImmutableMap;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.protocol.cluster.WriteQuotas;
import io.rowshard.protocol.proto.WriteQuota;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns quotas into backpressure on the writers of their tables only. It has a {@link TableBacklog}
 * for each table whose quota the map names or a server has reported. The queries are thread-safe.
 * See journal/design/server/quotas.md.
 */
public final class TableBacklogs {
  private final ClientContext context;
  private final QuotaLookups lookups;
  private volatile Map<String, TableBacklog> backlogsByTable = Map.of();
  private Map<String, WriteQuota> mapQuotas = Map.of();

  TableBacklogs(ClientContext context) {
    this.context = context;
    lookups = new QuotaLookups(context);
  }

  public QuotaLookups getLookups() {
    return lookups;
  }

  @Nullable TableBacklog find(String table) {
    return backlogsByTable.get(table);
  }

  /** Returns what a blocking writer of {@code table} must wait for, or null. */
  public @Nullable CompletableFuture<Void> findWait(String table) {
    CompletableFuture<Void> lookup = lookups.findWait(table);
    if (lookup != null) {
      return lookup;
    }
    TableBacklog backlog = find(table);
    return backlog == null ? null : backlog.findWait();
  }

  /** Returns null unless the backlog of {@code table} is full. */
  public @Nullable String describeLimit(String table) {
    TableBacklog backlog = find(table);
    return backlog == null || !backlog.isFull()
        ? null
        : WriteQuotas.describeExcess(table, backlog.getQuota());
  }

  boolean hasFullBacklog() {
    return !backlogsByTable.isEmpty()
        && backlogsByTable.values().stream().anyMatch(TableBacklog::isFull);
  }

  /** Records that a server lacks quota for {@code table}. The client's map may not have it yet. */
  void recordThrottle(String table, WriteQuota quota, PendingWriteTracker tracker, long nowNanos) {
    putQuota(table, quota, tracker).recordThrottle(nowNanos);
  }

  private TableBacklog putQuota(String table, WriteQuota quota, PendingWriteTracker tracker) {
    TableBacklog backlog = find(table);
    if (backlog != null) {
      backlog.setQuota(quota);
      return backlog;
    }
    backlog = new TableBacklog(context, quota);
    backlogsByTable =
        ImmutableMap.<String, TableBacklog>builder()
            .putAll(backlogsByTable)
            .put(table, backlog)
            .buildOrThrow();
    for (PendingWrite write = tracker.getOldest(); write != null; write = write.next) {
      if (write.table.equals(table)) {
        backlog.addWrite(write);
      }
    }
    return backlog;
  }

  /** Unblocks the writers that have space. Returns when to call again at the latest. */
  long updateLimits(
      LocationCache cache,
      PendingWriteTracker tracker,
      Predicate<String> isFetching,
      long nowNanos) {
    if (!cache.getQuotas().equals(mapQuotas)) {
      cache.getQuotas().forEach((table, quota) -> putQuota(table, quota, tracker));
    }
    mapQuotas = cache.getQuotas();
    if (!backlogsByTable.isEmpty()) {
      updateBacklogs(nowNanos);
    }
    return lookups.finishLookups(cache.getRoutedTables(), isFetching, nowNanos);
  }

  private void updateBacklogs(long nowNanos) {
    long throttledCount =
        backlogsByTable.values().stream().filter(TableBacklog::isThrottled).count();
    // Throttled tables leave half of the buffer to the others.
    long maxThrottledBytes = context.bufferBytes() / 2 / Math.max(1, throttledCount);
    backlogsByTable.forEach(
        (table, backlog) -> {
          backlog.updateLimit(maxThrottledBytes, nowNanos);
          if (!backlog.isThrottled() && !mapQuotas.containsKey(table)) {
            Map<String, TableBacklog> remaining = new LinkedHashMap<>(backlogsByTable);
            remaining.remove(table);
            backlogsByTable = remaining;
            backlog.close();
          }
        });
  }

  /** Unblocks all writers for good. */
  void close() {
    lookups.close();
    backlogsByTable.values().forEach(TableBacklog::close);
  }
}
