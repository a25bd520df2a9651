package io.rowshard.hbase;

import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.PublicAsyncRegistry;

/** Replaces {@link RowshardRegistry} with HBase 2.2. */
public final class RowshardAsyncRegistry
    implements PublicAsyncRegistry, SelectedAsyncConnection.RowshardSelector {
  /** Called by {@code ConnectionFactory}. */
  public RowshardAsyncRegistry(Configuration configuration) {
    SelectedAsyncConnection.selectImplementation(configuration);
  }

  @Override
  public CompletableFuture<String> getClusterId() {
    return CompletableFuture.completedFuture(HConstants.CLUSTER_ID_DEFAULT);
  }

  @Override
  public void close() {}
}
