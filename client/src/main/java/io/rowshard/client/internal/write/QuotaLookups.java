package io.rowshard.client.internal.write;

import io.rowshard.client.internal.ClientContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Blocks the writers of a table while its routes are being fetched. The same answer has its quota,
 * which may need minutes for the rows that they could buffer meanwhile. Thread-safe.
 */
public final class QuotaLookups {
  /** What the writers of one table buffer before they wait. */
  private static final int MAX_BYTES_WITHOUT_ROUTES = 16 << 10;

  private static final class Lookup {
    final CompletableFuture<Void> end = new CompletableFuture<>();
    final long deadlineNanos;
    long sizeBytes;
    boolean hasFailed;

    Lookup(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final ClientContext context;
  private final Map<String, Lookup> lookupsByTable = new LinkedHashMap<>();
  private volatile Set<String> routedTables = Set.of();

  /** Spares the writes of routed tables the lock. */
  private volatile boolean hasLookups;

  QuotaLookups(ClientContext context) {
    this.context = context;
  }

  /** Returns whether the writers of the table of {@code write} must wait now. */
  boolean addWrite(PendingWrite write) {
    if (routedTables.contains(write.table)) {
      return false;
    }
    synchronized (this) {
      // An unreachable cluster must not keep blocking a writer whose buffer has space.
      Lookup lookup =
          lookupsByTable.computeIfAbsent(
              write.table,
              table -> new Lookup(context.getNowNanos() + context.stallTimeoutNanos()));
      hasLookups = true;
      lookup.sizeBytes += write.getSizeBytes();
      return findWait(write.table) != null;
    }
  }

  /** Returns what a blocking writer of {@code table} must wait for, or null. */
  public @Nullable CompletableFuture<Void> findWait(String table) {
    if (!hasLookups) {
      return null;
    }
    synchronized (this) {
      Lookup lookup = lookupsByTable.get(table);
      return lookup == null || lookup.end.isDone() || lookup.sizeBytes <= MAX_BYTES_WITHOUT_ROUTES
          ? null
          : lookup.end;
    }
  }

  /**
   * Records that {@code table} is missing or denied. Each further write then starts a fetch, which
   * must not delay its thread's writes to other tables.
   */
  synchronized void recordFailure(String table) {
    Lookup lookup = lookupsByTable.get(table);
    if (lookup != null) {
      lookup.hasFailed = true;
    }
  }

  /**
   * Unblocks the writers whose lookup has ended or timed out. Call this on the loop, after the
   * quotas of the map are in force. Returns when to call again at the latest.
   */
  long finishLookups(Set<String> newRoutedTables, Predicate<String> isFetching, long nowNanos) {
    routedTables = newRoutedTables;
    if (!hasLookups) {
      return Long.MAX_VALUE;
    }
    long dueNanos = Long.MAX_VALUE;
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    synchronized (this) {
      for (var entries = lookupsByTable.entrySet().iterator(); entries.hasNext(); ) {
        Map.Entry<String, Lookup> entry = entries.next();
        Lookup lookup = entry.getValue();
        boolean isOverdue = nowNanos >= lookup.deadlineNanos;
        boolean keepsFailure =
            lookup.hasFailed && !isOverdue && !newRoutedTables.contains(entry.getKey());
        boolean isRemoved = !keepsFailure && !isFetching.test(entry.getKey());
        if (isRemoved) {
          entries.remove();
        } else if (!isOverdue) {
          dueNanos = Math.min(dueNanos, lookup.deadlineNanos);
        }
        if (isRemoved || isOverdue || lookup.hasFailed) {
          ends.add(lookup.end);
        }
      }
      hasLookups = !lookupsByTable.isEmpty();
    }
    ends.forEach(end -> end.complete(null));
    return dueNanos;
  }

  /** Unblocks all writers. The buffer must be closed. */
  void close() {
    long unused = finishLookups(routedTables, table -> false, 0);
  }
}
