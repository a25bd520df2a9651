package io.rowshard.hbase;

import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.RegionLocations;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.PublicConnectionRegistry;
import org.apache.hadoop.hbase.security.User;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@code hbase.client.registry.impl}. {@code ConnectionFactory.createAsyncConnection}
 * ignores {@code hbase.client.connection.impl} and finds its cluster through the registry. This one
 * selects Rowshard's connection and locates no server, so that no part of an application keeps
 * using an HBase cluster.
 */
public final class RowshardRegistry
    implements PublicConnectionRegistry, SelectedAsyncConnection.RowshardSelector {
  /** Called by {@code ConnectionFactory}. */
  public RowshardRegistry(Configuration configuration, @Nullable User user) {
    this(configuration);
  }

  /** Called by {@code ConnectionFactory} of older HBase releases. */
  public RowshardRegistry(Configuration configuration) {
    SelectedAsyncConnection.selectImplementation(configuration);
  }

  @Override
  public CompletableFuture<String> getClusterId() {
    return CompletableFuture.completedFuture(HConstants.CLUSTER_ID_DEFAULT);
  }

  @Override
  public CompletableFuture<RegionLocations> getMetaRegionLocations() {
    return rejectLookup();
  }

  @Override
  public CompletableFuture<ServerName> getActiveMaster() {
    return rejectLookup();
  }

  @Override
  public String getConnectionString() {
    return "rowshard";
  }

  @Override
  public void close() {}

  private static <T> CompletableFuture<T> rejectLookup() {
    return CompletableFuture.failedFuture(
        Unsupported.create(
            "HBase's own connection; set hbase.client.connection.impl="
                + RowshardConnection.class.getName()));
  }
}
