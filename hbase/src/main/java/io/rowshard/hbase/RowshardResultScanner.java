package io.rowshard.hbase;

import io.rowshard.client.RowKeys;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** An HBase scanner. Columns are selected in the client. Not thread-safe. */
final class RowshardResultScanner implements ResultScanner {
  private final RowshardClient client;
  private final String table;
  private final Map<byte[], @Nullable NavigableSet<byte[]>> selection;
  private final byte[] endKey;
  private byte[] nextKey;
  private long remainingCount;
  private @Nullable RowScanner scanner;
  private Iterator<io.rowshard.client.Row> rows = Collections.emptyIterator();

  /** Rows that the current scanner may still return. */
  private long requestedCount;

  RowshardResultScanner(RowshardClient client, TableName name, Scan scan) {
    this.client = client;
    table = name.getNameAsString();
    selection = scan.getFamilyMap();
    nextKey = scan.includeStartRow() ? scan.getStartRow() : getSuccessor(scan.getStartRow());
    endKey = scan.includeStopRow() ? getSuccessor(scan.getStopRow()) : scan.getStopRow();
    remainingCount = scan.getLimit() > 0 ? scan.getLimit() : Long.MAX_VALUE;
  }

  @Override
  public @Nullable Result next() throws IOException {
    return Failures.call(this::findNextResult).orElse(null);
  }

  @Override
  public void close() {
    remainingCount = 0;
    if (scanner != null) {
      scanner.close();
    }
  }

  /** A scanner holds nothing on a server, so it cannot expire. */
  @Override
  public boolean renewLease() {
    return true;
  }

  @Override
  public @Nullable ScanMetrics getScanMetrics() {
    return null; // As in HBase when they are not enabled.
  }

  private Optional<Result> findNextResult() {
    while (remainingCount > 0 && (endKey.length == 0 || Bytes.compareTo(nextKey, endKey) < 0)) {
      // Rows without a selected cell do not count, so one request for the limit may not reach it.
      if (requestedCount == 0) {
        requestedCount = remainingCount;
        scanner = client.scan(table, nextKey, endKey, requestedCount);
        rows = scanner.iterator();
      }
      if (!rows.hasNext()) {
        break;
      }
      io.rowshard.client.Row row = rows.next();
      requestedCount--;
      nextKey = getSuccessor(row.getKey());
      Result result = Cells.toResult(row, selection);
      if (!result.isEmpty()) {
        remainingCount--;
        return Optional.of(result);
      }
    }
    return Optional.empty();
  }

  /** Returns the lowest key above {@code key}. The empty key is unbounded, and stays so. */
  private static byte[] getSuccessor(byte[] key) {
    return key.length == 0 ? key : RowKeys.getSuccessor(key);
  }
}
