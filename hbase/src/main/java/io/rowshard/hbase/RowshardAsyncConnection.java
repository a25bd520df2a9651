package io.rowshard.hbase;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.AsyncAdminBuilder;
import org.apache.hadoop.hbase.client.AsyncBufferedMutator;
import org.apache.hadoop.hbase.client.AsyncBufferedMutatorBuilder;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.AsyncTableBuilder;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;
import org.apache.hadoop.hbase.client.Hbck;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.client.ScanResultConsumerBase;
import org.apache.hadoop.hbase.security.User;
import org.jspecify.annotations.Nullable;

/** An asynchronous HBase connection to a Rowshard cluster. Thread-safe. */
final class RowshardAsyncConnection implements AsyncConnection {
  private final RowshardConnection connection;
  private final Executor callbackExecutor =
      MoreExecutors.newSequentialExecutor(AsyncCalls.EXECUTOR);

  RowshardAsyncConnection(Configuration configuration, @Nullable User user) throws IOException {
    connection = new RowshardConnection(configuration, null, user);
  }

  @Override
  public Configuration getConfiguration() {
    return connection.getConfiguration();
  }

  @Override
  public AsyncTableRegionLocator getRegionLocator(TableName name) {
    return new RowshardAsyncRegionLocator(
        connection.createDirectContext(name).createRegionLocator());
  }

  @Override
  public void clearRegionLocationCache() {
    connection.clearRegionLocationCache();
  }

  @Override
  public AsyncTableBuilder<AdvancedScanResultConsumer> getTableBuilder(TableName name) {
    return createTableBuilder(name, callbackExecutor);
  }

  @Override
  public AsyncTableBuilder<ScanResultConsumer> getTableBuilder(
      TableName name, ExecutorService pool) {
    return createTableBuilder(name, pool);
  }

  @Override
  public AsyncBufferedMutatorBuilder getBufferedMutatorBuilder(TableName name) {
    return createMutatorBuilder(name, callbackExecutor);
  }

  @Override
  public AsyncBufferedMutatorBuilder getBufferedMutatorBuilder(
      TableName name, ExecutorService pool) {
    return createMutatorBuilder(name, pool);
  }

  @Override
  public AsyncAdminBuilder getAdminBuilder() {
    throw Unsupported.create("AsyncAdmin; use Connection.getAdmin");
  }

  @Override
  public AsyncAdminBuilder getAdminBuilder(ExecutorService pool) {
    return getAdminBuilder();
  }

  @Override
  public CompletableFuture<Hbck> getHbck() {
    throw Unsupported.create("Hbck");
  }

  @Override
  public Hbck getHbck(ServerName master) {
    throw Unsupported.create("Hbck");
  }

  @Override
  public boolean isClosed() {
    return connection.isClosed();
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  @SuppressWarnings("unchecked") // The table accepts both kinds of consumer.
  private <C extends ScanResultConsumerBase> AsyncTableBuilder<C> createTableBuilder(
      TableName name, Executor executor) {
    return PartialImplementation.create(
        AsyncTableBuilder.class,
        new AsyncBuilder(
            connection.createDirectContext(name),
            context ->
                PartialImplementation.create(
                    AsyncTable.class, new RowshardAsyncTable(context, executor))));
  }

  private AsyncBufferedMutatorBuilder createMutatorBuilder(TableName name, Executor executor) {
    return PartialImplementation.create(
        AsyncBufferedMutatorBuilder.class,
        new AsyncBuilder(
            connection.createDirectContext(name),
            context -> {
              var table = new RowshardAsyncTable(context, executor);
              return PartialImplementation.create(
                  AsyncBufferedMutator.class, new Mutator(table), table);
            }));
  }

  /** Sends rows without a linger, so a flush has nothing to start. */
  static final class Mutator {
    private final RowshardAsyncTable table;
    private volatile boolean closed;

    Mutator(RowshardAsyncTable table) {
      this.table = table;
    }

    public List<CompletableFuture<Void>> mutate(List<? extends Mutation> mutations) {
      if (closed) {
        var failure = new IOException("the mutator of table=" + table.getName() + " is closed");
        return mutations.stream()
            .map(unused -> CompletableFuture.<Void>failedFuture(failure))
            .toList();
      }
      return table.startWrites(mutations);
    }

    public void flush() {}

    public void close() {
      closed = true;
    }
  }
}
