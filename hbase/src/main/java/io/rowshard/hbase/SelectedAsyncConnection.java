package io.rowshard.hbase;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.AsyncAdminBuilder;
import org.apache.hadoop.hbase.client.AsyncBufferedMutatorBuilder;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTableBuilder;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;
import org.apache.hadoop.hbase.client.Hbck;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.util.ReflectionUtils;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous connection to the store that {@code hbase.client.registry.impl} selects.
 *
 * <p>Rowshard's registries can select this class only by changing the application's configuration.
 * A copy inherits that setting, even if it then gets another registry, and removing the setting
 * would break concurrent calls of {@code createAsyncConnection}. Thread-safe.
 */
public final class SelectedAsyncConnection implements AsyncConnection {
  /** Marks Rowshard's registries, of which each release of HBase can load only one. */
  interface RowshardSelector {}

  private static final String IMPLEMENTATION_KEY = "hbase.client.async.connection.impl";

  private final AsyncConnection delegate;

  /** Called by {@code ConnectionFactory} since HBase 2.6. */
  public SelectedAsyncConnection(
      Configuration configuration,
      Object registry,
      String clusterId,
      @Nullable User user,
      @Nullable Map<String, byte[]> attributes)
      throws IOException {
    delegate =
        registry instanceof RowshardSelector
            ? new RowshardAsyncConnection(configuration, user)
            : createHBaseConnection(configuration, registry, clusterId, user, attributes);
  }

  /** Called by {@code ConnectionFactory} before HBase 2.6. */
  public SelectedAsyncConnection(
      Configuration configuration, Object registry, String clusterId, @Nullable User user)
      throws IOException {
    delegate =
        registry instanceof RowshardSelector
            ? new RowshardAsyncConnection(configuration, user)
            : createHBaseConnection(configuration, registry, clusterId, user);
  }

  /** Does what {@code ConnectionFactory} does without the setting. HBase's class is not public. */
  private static AsyncConnection createHBaseConnection(@Nullable Object... arguments)
      throws IOException {
    try {
      Class<?> type = Class.forName("org.apache.hadoop.hbase.client.AsyncConnectionImpl");
      return (AsyncConnection) ReflectionUtils.newInstance(type, arguments);
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  static void selectImplementation(Configuration configuration) {
    configuration.set(IMPLEMENTATION_KEY, SelectedAsyncConnection.class.getName());
  }

  @Override
  public Configuration getConfiguration() {
    return delegate.getConfiguration();
  }

  @Override
  public AsyncTableRegionLocator getRegionLocator(TableName name) {
    return delegate.getRegionLocator(name);
  }

  @Override
  public void clearRegionLocationCache() {
    delegate.clearRegionLocationCache();
  }

  @Override
  public AsyncTableBuilder<AdvancedScanResultConsumer> getTableBuilder(TableName name) {
    return delegate.getTableBuilder(name);
  }

  @Override
  public AsyncTableBuilder<ScanResultConsumer> getTableBuilder(
      TableName name, ExecutorService pool) {
    return delegate.getTableBuilder(name, pool);
  }

  @Override
  public AsyncBufferedMutatorBuilder getBufferedMutatorBuilder(TableName name) {
    return delegate.getBufferedMutatorBuilder(name);
  }

  @Override
  public AsyncBufferedMutatorBuilder getBufferedMutatorBuilder(
      TableName name, ExecutorService pool) {
    return delegate.getBufferedMutatorBuilder(name, pool);
  }

  @Override
  public AsyncAdminBuilder getAdminBuilder() {
    return delegate.getAdminBuilder();
  }

  @Override
  public AsyncAdminBuilder getAdminBuilder(ExecutorService pool) {
    return delegate.getAdminBuilder(pool);
  }

  @Override
  public CompletableFuture<Hbck> getHbck() {
    return delegate.getHbck();
  }

  @Override
  public Hbck getHbck(ServerName master) throws IOException {
    return delegate.getHbck(master);
  }

  @Override
  public boolean isClosed() {
    return delegate.isClosed();
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
