package io.rowshard.testing.simulation.workload;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.ClientCore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Makes the final get of a row that can have more pages than a client has round trips within its
 * {@code deliveryTimeout}. A client with the default timeout then returns the row, but only if the
 * first client requested pages at the network's rate until it timed out, and the row needs at least
 * that many requests. Every other failure reaches the caller. Both clients must be otherwise idle.
 */
public final class WideRowReader {
  /** A page takes four network hops of at most 4 ms: its request, the barrier, and both replies. */
  private static final long MAX_MEAN_PAGE_NANOS = MILLISECONDS.toNanos(20);

  private final WorkloadContext context;
  private final Supplier<ClientCore> defaultClient;

  public WideRowReader(WorkloadContext context, Supplier<ClientCore> defaultClientFactory) {
    this.context = context;
    this.defaultClient = Suppliers.memoize(defaultClientFactory::get);
  }

  CompletableFuture<Row> readRow(ClientCore client, String table, byte[] key) {
    long startNanos = context.getNowNanos();
    long previousRequestCount = getRequestCount(client);
    return WorkloadContext.readRow(client, table, key)
        .exceptionallyCompose(
            wrapper -> {
              long requestCount = getRequestCount(client) - previousRequestCount;
              return wrapper.getCause() instanceof RowshardException failure
                      && failure.getCode() == ErrorCode.TIMEOUT
                      && context.getNowNanos() - startNanos <= requestCount * MAX_MEAN_PAGE_NANOS
                  ? readWithDefaultClient(table, key, requestCount, failure)
                  : failedFuture(wrapper);
            });
  }

  private CompletableFuture<Row> readWithDefaultClient(
      String table, byte[] key, long minRequestCount, RowshardException timeout) {
    ClientCore client = defaultClient.get();
    long previousRequestCount = getRequestCount(client);
    return WorkloadContext.readRow(client, table, key)
        .thenApply(
            row -> {
              if (getRequestCount(client) - previousRequestCount < minRequestCount) {
                throw new CompletionException(timeout);
              }
              context.counts().increment("check.wide_row_timeout");
              return row;
            });
  }

  private static long getRequestCount(ClientCore client) {
    return client.getMetrics().getReadRequestCount();
  }
}
