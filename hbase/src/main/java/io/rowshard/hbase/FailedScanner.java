package io.rowshard.hbase;

import java.io.IOException;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.jspecify.annotations.Nullable;

/** A scanner that defers the {@code failure} of {@code getScanner} to its first read. */
record FailedScanner(IOException failure, @Nullable ScanMetrics metrics) {
  static ResultScanner createScanner(Scan scan, IOException failure) {
    ScanMetrics metrics = scan.isScanMetricsEnabled() ? new ScanMetrics() : null;
    return PartialImplementation.create(ResultScanner.class, new FailedScanner(failure, metrics));
  }

  @SuppressWarnings("DoNotCallSuggester") // It implements ResultScanner.next.
  public Result next() throws IOException {
    throw failure;
  }

  public boolean renewLease() {
    return false;
  }

  public @Nullable Object getScanMetrics() {
    return metrics;
  }

  public void close() {}
}
