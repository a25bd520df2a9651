package io.rowshard.hbase;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;

/** Calls {@code locator} in the background. Thread-safe. */
record RowshardAsyncRegionLocator(RowshardRegionLocator locator)
    implements AsyncTableRegionLocator {
  @Override
  public TableName getName() {
    return locator.getName();
  }

  @Override
  public CompletableFuture<HRegionLocation> getRegionLocation(
      byte[] row, int replicaId, boolean reload) {
    return AsyncCalls.startCall(
        () -> locator.getRegionLocation(row, replicaId, reload), AsyncCalls.EXECUTOR);
  }

  @Override
  public CompletableFuture<List<HRegionLocation>> getRegionLocations(byte[] row, boolean reload) {
    return AsyncCalls.startCall(() -> locator.getRegionLocations(row, reload), AsyncCalls.EXECUTOR);
  }

  @Override
  public CompletableFuture<List<HRegionLocation>> getAllRegionLocations() {
    return AsyncCalls.startCall(locator::getAllRegionLocations, AsyncCalls.EXECUTOR);
  }

  @Override
  public void clearRegionLocationCache() {
    locator.clearRegionLocationCache();
  }
}
