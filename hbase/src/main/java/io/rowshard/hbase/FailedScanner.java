package io.rowshard.hbase;

import java.io.IOException;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.jspecify.annotations.Nullable;

/** A scanner that defers the {@code failure} of {@code getScanner} to its first read. */
record FailedScanner(IOException failure) {
  static ResultScanner createScanner(IOException failure) {
    return PartialImplementation.create(ResultScanner.class, new FailedScanner(failure));
  }

  @SuppressWarnings("DoNotCallSuggester") // It implements ResultScanner.next.
  public Result next() throws IOException {
    throw failure;
  }

  public @Nullable Object getScanMetrics() {
    return null;
  }

  public void close() {}
}
