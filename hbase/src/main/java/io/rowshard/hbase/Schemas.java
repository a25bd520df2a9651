package io.rowshard.hbase;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableDescription;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.TableDescriptor;

/**
 * Reads, caches and writes each table's {@link Schema}. A cached schema is a lease: no connection
 * uses it after {@link #LEASE_DURATION}, and disabling a table waits that long. Leases are renewed
 * in the background, so that operations continue during a failover of the schemas' range.
 * Thread-safe.
 */
final class Schemas {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(5);
  private static final Duration RENEWAL_AGE = Duration.ofSeconds(2);

  /** A schema whose read began at {@code startNanos}. */
  private record Lease(Schema schema, long startNanos, AtomicBoolean isRenewalStarted) {}

  private final RowshardClient client;
  private final Cache<TableName, Lease> leases =
      CacheBuilder.newBuilder().maximumSize(10_000).build();

  Schemas(RowshardClient client) {
    this.client = client;
  }

  /**
   * Returns the latest stored schema. It may belong to a dropped table, but then any successor has
   * no schema and permits every access, so only a refusal needs {@link #loadSchema}.
   */
  CompletableFuture<Schema> getCachedSchema(TableName name) {
    Lease lease = leases.getIfPresent(name);
    if (lease == null) {
      return renewLease(name, 0);
    }
    long ageNanos = System.nanoTime() - lease.startNanos();
    if (ageNanos >= LEASE_DURATION.toNanos()) {
      return renewLease(name, lease.schema().tableId());
    }
    if (ageNanos >= RENEWAL_AGE.toNanos() && !lease.isRenewalStarted().getAndSet(true)) {
      var unused =
          renewLease(name, lease.schema().tableId()); // After a failure, the lease expires.
    }
    return CompletableFuture.completedFuture(lease.schema());
  }

  /** Returns the schema of the table that has {@code name} now. */
  Schema loadSchema(TableName name) throws IOException {
    return loadSchema(name, describeTable(name).id());
  }

  private Schema loadSchema(TableName name, int tableId) throws IOException {
    long startNanos = System.nanoTime();
    SchemaRow row = loadRow(name);
    // An identity without a write grant leaves the migration to the next one that has it.
    var unused = row.encodeMigration(tableId).map(client::tryWrite);
    return cacheSchema(row.decodeSchema(tableId), startNanos);
  }

  /** Returns the stored descriptor with the time to live that the table has now. */
  TableDescriptor loadDescriptor(TableName name) throws IOException {
    TableDescription table = describeTable(name);
    return Descriptors.applyTimeToLive(loadSchema(name, table.id()).requireDescriptor(), table);
  }

  SchemaRow loadRow(TableName name) throws IOException {
    return Failures.await(fetchRow(name));
  }

  Optional<TableDescription> findTable(TableName name) throws IOException {
    return Failures.call(client.admin()::listTables).stream()
        .filter(table -> table.name().equals(name.getNameAsString()))
        .findAny();
  }

  void saveDescriptor(TableDescriptor descriptor) throws IOException {
    TableName name = descriptor.getTableName();
    saveRow(name, SchemaRow.encodeDescriptor(describeTable(name).id(), descriptor));
  }

  /** Returns when the change holds for every call that any connection starts afterwards. */
  void saveDisabled(Schema schema, boolean disabled) throws IOException {
    saveRow(schema.name(), SchemaRow.encodeDisabled(schema, disabled));
    if (disabled) {
      waitForLeases();
    }
  }

  /** Returns when no connection uses a schema that was read before this call. */
  void waitForLeases() {
    Uninterruptibles.sleepUninterruptibly(LEASE_DURATION);
  }

  void deleteSchema(Schema schema) throws IOException {
    saveRow(schema.name(), SchemaRow.encodeDeletion(schema));
  }

  /** As {@link #saveRow(Mutation)}, for the row of the table {@code name}. */
  boolean saveRow(TableName name, Mutation mutation) throws IOException {
    boolean isApplied = saveRow(mutation);
    leases.invalidate(name);
    return isApplied;
  }

  /** Writes to {@link SchemaRow#TABLE}. Returns false if the mutation's condition does not hold. */
  boolean saveRow(Mutation mutation) throws IOException {
    try {
      return Failures.await(client.write(mutation)).isApplied();
    } catch (TableNotFoundException e) {
      createSchemaTable();
      return Failures.await(client.write(mutation)).isApplied();
    }
  }

  TableDescription describeTable(TableName name) throws IOException {
    return findTable(name).orElseThrow(() -> new TableNotFoundException(name));
  }

  private CompletableFuture<Schema> renewLease(TableName name, int knownTableId) {
    long startNanos = System.nanoTime();
    return fetchRow(name)
        .thenApply(row -> row.decodeSchema(Math.max(knownTableId, row.getLatestTableId())))
        .thenApply(schema -> cacheSchema(schema, startNanos));
  }

  private Schema cacheSchema(Schema schema, long startNanos) {
    leases.put(schema.name(), new Lease(schema, startNanos, new AtomicBoolean()));
    return schema;
  }

  private CompletableFuture<SchemaRow> fetchRow(TableName name) {
    return client
        .getAsync(SchemaRow.TABLE, name.getName())
        .exceptionallyCompose(
            failure ->
                Failures.toIoException(failure) instanceof TableNotFoundException
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure))
        .thenApply(row -> new SchemaRow(name, row));
  }

  private void createSchemaTable() throws IOException {
    try {
      Failures.run(() -> client.admin().createTable(SchemaRow.TABLE, List.of()));
    } catch (TableExistsException e) {
      // Another connection created it.
    }
  }
}
