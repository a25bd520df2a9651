package io.rowshard.hbase;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.SchemaAdmin.EncodedSchema;
import io.rowshard.client.SchemaRow;
import io.rowshard.client.TableState;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Reads, caches and changes each table's {@link Schema}, which is part of the table's entry in the
 * cluster map. A cached schema is a lease: no connection uses it after {@link #LEASE_DURATION}, and
 * disabling a table waits that long. Leases are renewed in the background, by any server.
 * Thread-safe.
 */
final class Schemas {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(5);
  private static final Duration RENEWAL_AGE = Duration.ofSeconds(2);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** One version of a table, with its decoded schema. */
  record TableVersion(TableState state, SchemaRecord record) {
    Schema getSchema() {
      return record.schema();
    }

    int getTableId() {
      return state.description().id();
    }

    /** Returns the stored descriptor with the time to live that the table has. */
    TableDescriptor getDescriptor() {
      return Descriptors.applyTimeToLive(getSchema().requireDescriptor(), state.description());
    }
  }

  /** A schema, with the {@link TableState#version} at which it was read. */
  record VersionedSchema(Schema schema, long tableVersion) {
    VersionedSchema(TableVersion table) {
      this(table.getSchema(), table.state().version());
    }
  }

  /** A schema whose read began at {@code startNanos}. */
  private record Lease(TableVersion table, long startNanos, AtomicBoolean isRenewalStarted) {}

  private final RowshardClient client;
  private final Cache<TableName, Lease> leases =
      CacheBuilder.newBuilder().maximumSize(10_000).build();

  Schemas(RowshardClient client) {
    this.client = client;
  }

  /**
   * Returns a schema that was current at most {@link #LEASE_DURATION} ago, or fails with {@link
   * TableNotFoundException}.
   */
  CompletableFuture<VersionedSchema> getCachedSchema(TableName name) {
    Lease lease = leases.getIfPresent(name);
    if (lease == null) {
      return renewLease(name);
    }
    long ageNanos = System.nanoTime() - lease.startNanos();
    if (ageNanos >= LEASE_DURATION.toNanos()) {
      return renewLease(name);
    }
    if (ageNanos >= RENEWAL_AGE.toNanos() && !lease.isRenewalStarted().getAndSet(true)) {
      var unused = renewLease(name); // After a failure, the lease expires.
    }
    return completedFuture(new VersionedSchema(lease.table()));
  }

  /** Returns the time to live as of the last {@link #getCachedSchema}, which is zero for none. */
  Duration getCachedTimeToLive(TableName name) {
    Lease lease = leases.getIfPresent(name);
    return lease == null
        ? Duration.ZERO
        : lease.table().state().description().options().timeToLive();
  }

  /** Returns the schema of the table that has {@code name} now. */
  Schema loadSchema(TableName name) throws IOException {
    return loadTable(name).getSchema();
  }

  TableDescriptor loadDescriptor(TableName name) throws IOException {
    return loadTable(name).getDescriptor();
  }

  TableVersion loadTable(TableName name) throws IOException {
    return Failures.await(fetchExistingTable(name));
  }

  /** The asynchronous form of {@link #loadTable}. */
  CompletableFuture<TableVersion> fetchExistingTable(TableName name) {
    return fetchTable(name, /* reusesSchemaRow= */ false);
  }

  /** Returns the current version of {@code table}, and never a later table of its name. */
  TableVersion reloadTable(TableVersion table) throws IOException {
    return requireSameTable(table, loadTable(table.getSchema().name()));
  }

  Optional<TableState> findTable(TableName name) throws IOException {
    return Failures.await(client.getSchemaAdmin().findTable(name.getNameAsString()));
  }

  /** Returns whether {@code table} has been neither deleted nor truncated. */
  boolean containsTable(TableVersion table) throws IOException {
    return findTable(table.getSchema().name())
        .filter(state -> state.description().id() == table.getTableId())
        .isPresent();
  }

  /**
   * Commits a change of {@code base}. Returns the new schema, or nothing if another change of the
   * table came first.
   *
   * @param schemaFactory derives the new schema from the ID of this change
   * @param command sends the encoded schema, on condition that the table is still at {@code base}
   */
  Optional<Schema> commitChange(
      TableVersion base, LongFunction<Schema> schemaFactory, Consumer<EncodedSchema> command)
      throws IOException {
    long changeId = RANDOM.nextLong();
    Schema schema = schemaFactory.apply(changeId);
    Failures.run(
        () -> command.accept(base.record().createSuccessor(schema, changeId).toEncodedSchema()));
    TableVersion current = loadTable(schema.name());
    if (current.record().includesChange(base.record(), changeId)) {
      return Optional.of(schema);
    }
    requireSameTable(base, current);
    return Optional.empty();
  }

  /** Returns when no connection uses a schema that was read before this call. */
  void waitForLeases() {
    Uninterruptibles.sleepUninterruptibly(LEASE_DURATION);
  }

  /** Makes this connection's next call read the schema of {@code name}. */
  void invalidateLease(TableName name) {
    leases.invalidate(name);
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

  /** Creates {@link SchemaRow#TABLE} unless it exists. */
  void createSchemaTable() throws IOException {
    try {
      if (findTable(TableName.valueOf(SchemaRow.TABLE)).isEmpty()) {
        Failures.run(() -> client.admin().createTable(SchemaRow.TABLE, List.of()));
      }
    } catch (TableExistsException e) {
      // Another connection created it.
    }
  }

  private static TableVersion requireSameTable(TableVersion expected, TableVersion current)
      throws TableNotFoundException {
    if (current.getTableId() != expected.getTableId()) {
      throw new TableNotFoundException(
          "table=" + expected.getSchema().name() + " was deleted or truncated during the call");
    }
    return current;
  }

  private CompletableFuture<VersionedSchema> renewLease(TableName name) {
    return fetchTable(name, /* reusesSchemaRow= */ true).thenApply(VersionedSchema::new);
  }

  private CompletableFuture<TableVersion> fetchTable(TableName name, boolean reusesSchemaRow) {
    long startNanos = System.nanoTime();
    return client
        .getSchemaAdmin()
        .findTable(name.getNameAsString())
        .thenCompose(
            state -> {
              if (state.isEmpty()) {
                invalidateLease(name);
                return CompletableFuture.failedFuture(new TableNotFoundException(name));
              }
              return fetchRecord(name, state.get(), reusesSchemaRow)
                  .thenApply(
                      record -> cacheTable(new TableVersion(state.get(), record), startNanos));
            });
  }

  private CompletableFuture<SchemaRecord> fetchRecord(
      TableName name, TableState state, boolean reusesSchemaRow) {
    if (state.schema().length > 0) {
      return completedFuture(SchemaRecord.decodeRecord(name, state.schema()));
    }
    // No change goes to a schema row, so a renewal does not depend on that row's range.
    int tableId = state.description().id();
    Lease lease = leases.getIfPresent(name);
    if (reusesSchemaRow && lease != null && lease.table().getTableId() == tableId) {
      return completedFuture(lease.table().record());
    }
    return fetchRow(state.originName())
        .thenApply(
            row -> {
              if (!reusesSchemaRow) {
                // An identity without a write grant leaves this to the next one that has it.
                var unused = row.encodeMigration(state).map(client::tryWrite);
              }
              return SchemaRecord.parseRecord(name, row.decodeSchema(state));
            });
  }

  private TableVersion cacheTable(TableVersion table, long startNanos) {
    leases
        .asMap()
        .merge(
            table.getSchema().name(),
            new Lease(table, startNanos, new AtomicBoolean()),
            (cached, fetched) -> cached.startNanos() - startNanos > 0 ? cached : fetched);
    return table;
  }

  private CompletableFuture<SchemaRow> fetchRow(String name) {
    return client
        .getAsync(SchemaRow.TABLE, Bytes.toBytes(name))
        .exceptionallyCompose(
            failure ->
                Failures.toIoException(failure) instanceof TableNotFoundException
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure))
        .thenApply(SchemaRow::new);
  }
}
