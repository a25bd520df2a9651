package io.rowshard.hbase;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseIOException;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** An HBase scanner. It ignores later changes of its {@link Scan}. Not thread-safe. */
final class RowshardResultScanner implements ResultScanner {
  private final RowshardClient client;
  private final String table;
  private final ReadPlan plan;
  private final ReadOptions options;
  private final Iterator<Range<Bytes>> keyRanges;
  private final int batchSize;
  private final @Nullable ScanMetrics metrics;
  private final StartRowGuard startRowGuard;
  private long remainingRowCount;
  private @Nullable RowScanner scanner;
  private Iterator<Row> rows = Collections.emptyIterator();

  /** The rest of the current row. */
  private Iterator<List<Cell>> batches = Collections.emptyIterator();

  RowshardResultScanner(RowshardClient client, Schema schema, Scan scan) throws IOException {
    startRowGuard = new StartRowGuard(scan);
    this.client = client;
    table = schema.name().getNameAsString();
    plan = new ReadPlan(scan, /* isExistenceCheck= */ false, schema);
    options = plan.createScanOptions(scan);
    RangeSet<Bytes> keys = plan.getRows().subRangeSet(getBounds(scan));
    keyRanges = (scan.isReversed() ? keys.asDescendingSetOfRanges() : keys.asRanges()).iterator();
    batchSize = scan.getBatch() > 0 ? scan.getBatch() : Integer.MAX_VALUE;
    metrics = scan.isScanMetricsEnabled() ? new ScanMetrics() : null;
    remainingRowCount = scan.getLimit() > 0 ? scan.getLimit() : Long.MAX_VALUE;
  }

  @Override
  public @Nullable Result next() throws IOException {
    try {
      while (!batches.hasNext() && remainingRowCount > 0 && !plan.isFinished() && hasNextRow()) {
        acceptRow(plan.evaluateRow(rows.next()));
      }
    } catch (RowshardException e) {
      startRowGuard.recordFailure();
      IOException failure = Failures.toIoException(e);
      // After a retriable failure, MapReduce reopens the scan at its last row and discards the
      // first
      // result, which is another row if that one is gone.
      throw failure.getClass() == HBaseIOException.class
          ? new DoNotRetryIOException(e.getMessage(), e)
          : failure;
    } catch (IOException | RuntimeException e) {
      startRowGuard.recordFailure();
      throw e;
    }
    startRowGuard.recordSuccess();
    return batches.hasNext() ? Result.create(batches.next(), null, false, batches.hasNext()) : null;
  }

  @Override
  public void close() {
    remainingRowCount = 0;
    batches = Collections.emptyIterator();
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
    return metrics;
  }

  private boolean hasNextRow() {
    while (!rows.hasNext() && keyRanges.hasNext()) {
      Range<Bytes> range = keyRanges.next();
      scanner =
          client.scan(
              table,
              KeyRanges.getStart(range),
              KeyRanges.getEnd(range),
              options.withRowLimit(plan.getRowLimit(remainingRowCount)));
      rows = scanner.iterator();
    }
    return rows.hasNext();
  }

  private void acceptRow(List<Cell> cells) {
    if (!cells.isEmpty()) {
      remainingRowCount--;
      batches = Lists.partition(cells, Math.min(batchSize, cells.size())).iterator();
    }
    if (metrics != null) {
      metrics.countOfRowsScanned.incrementAndGet();
      metrics.countOfRowsFiltered.addAndGet(cells.isEmpty() ? 1 : 0);
      metrics.countOfBytesInResults.addAndGet(
          cells.stream().mapToLong(cell -> cell.getSerializedSize() + Integer.BYTES).sum());
    }
  }

  private static Range<Bytes> getBounds(Scan scan) {
    return scan.isReversed()
        ? KeyRanges.createRange(
            scan.getStopRow(), scan.includeStopRow(), scan.getStartRow(), scan.includeStartRow())
        : KeyRanges.createRange(
            scan.getStartRow(), scan.includeStartRow(), scan.getStopRow(), scan.includeStopRow());
  }
}
