package io.rowshard.hbase;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.DeserializationException;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Stores each table's {@link Schema} in one row of a Rowshard table. Cached schemas are refreshed
 * in the background, so that operations continue while that table's range is unavailable.
 * Thread-safe.
 */
final class Schemas {
  /** HBase reserves the namespace, so no user table has this name. */
  static final String TABLE = "hbase:schemas";

  private static final String DESCRIPTOR_COLUMN = "descriptor";
  private static final String DISABLED_COLUMN = "disabled";
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

  private final RowshardClient client;
  private final LoadingCache<TableName, Schema> cache;

  Schemas(RowshardClient client) {
    this.client = client;
    cache =
        CacheBuilder.newBuilder()
            .maximumSize(10_000)
            .refreshAfterWrite(REFRESH_INTERVAL)
            .build(
                new CacheLoader<>() {
                  @Override
                  public Schema load(TableName name) throws IOException {
                    return Failures.await(fetchSchema(name));
                  }

                  @Override
                  public ListenableFuture<Schema> reload(TableName name, Schema previous) {
                    SettableFuture<Schema> result = SettableFuture.create();
                    var unused =
                        fetchSchema(name)
                            .whenComplete(
                                (schema, failure) ->
                                    result.set(failure == null ? schema : previous));
                    return result;
                  }
                });
  }

  /** Throws unless the schema permits access to {@code families}. A refusal is never stale. */
  void checkAccess(TableName name, Collection<byte[]> families) throws IOException {
    Schema cached = getCachedSchema(name);
    try {
      cached.checkAccess(families);
    } catch (IOException e) {
      loadSchema(name).checkAccess(families);
    }
  }

  /** Returns the current schema. */
  Schema loadSchema(TableName name) throws IOException {
    Schema schema = Failures.await(fetchSchema(name));
    cache.put(name, schema);
    return schema;
  }

  void saveDescriptor(TableDescriptor descriptor) throws IOException {
    TableName name = descriptor.getTableName();
    write(
        name,
        createPut(name)
            .add(DESCRIPTOR_COLUMN, TableDescriptorBuilder.toByteArray(descriptor))
            .add(DISABLED_COLUMN, Bytes.toBytes(false)));
  }

  void saveDisabled(TableName name, boolean disabled) throws IOException {
    write(name, createPut(name).add(DISABLED_COLUMN, Bytes.toBytes(disabled)));
  }

  void deleteSchema(TableName name) throws IOException {
    write(name, new io.rowshard.client.Delete(TABLE, name.getName()));
  }

  private Schema getCachedSchema(TableName name) throws IOException {
    try {
      return cache.get(name);
    } catch (ExecutionException e) {
      throw Failures.toIoException(requireNonNullElse(e.getCause(), e));
    }
  }

  private static io.rowshard.client.Put createPut(TableName name) {
    return new io.rowshard.client.Put(TABLE, name.getName());
  }

  private void write(TableName name, io.rowshard.client.Mutation mutation) throws IOException {
    try {
      Failures.await(client.write(mutation));
    } catch (TableNotFoundException e) {
      createSchemaTable();
      Failures.await(client.write(mutation));
    }
    cache.invalidate(name);
  }

  private void createSchemaTable() throws IOException {
    try {
      Failures.run(() -> client.admin().createTable(TABLE, List.of()));
    } catch (TableExistsException e) {
      // Another connection created it.
    }
  }

  private CompletableFuture<Schema> fetchSchema(TableName name) {
    return client
        .getAsync(TABLE, name.getName())
        .exceptionallyCompose(
            failure ->
                Throwables.getCausalChain(failure).stream()
                        .anyMatch(
                            cause ->
                                cause instanceof RowshardException e
                                    && e.getCode() == ErrorCode.TABLE_NOT_FOUND)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure))
        .thenApply(
            row ->
                new Schema(
                    name,
                    row.map(cells -> cells.getValue(DESCRIPTOR_COLUMN))
                        .map(Schemas::parseDescriptor)
                        .orElse(null),
                    row.map(cells -> cells.getValue(DISABLED_COLUMN))
                        .map(Bytes::toBoolean)
                        .orElse(false)));
  }

  private static TableDescriptor parseDescriptor(byte[] encoded) {
    try {
      return TableDescriptorBuilder.parseFrom(encoded);
    } catch (DeserializationException e) {
      throw new IllegalStateException("table=" + TABLE + " holds a malformed descriptor", e);
    }
  }
}
