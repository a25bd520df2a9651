package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.SchemaAdmin;
import io.rowshard.client.SchemaAdmin.EncodedSchema;
import io.rowshard.client.TableOptions;
import io.rowshard.client.TableState;
import io.rowshard.hbase.Schemas.TableVersion;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotDisabledException;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The methods of HBase's {@link Admin} that create, disable and delete tables. {@link #create}
 * combines them with the other supported methods.
 */
final class RowshardAdmin {
  private final Connection connection;
  private final io.rowshard.client.Admin admin;
  private final SchemaAdmin schemaAdmin;
  private final Schemas schemas;
  private final int operationTimeoutMillis;

  private RowshardAdmin(
      Connection connection, RowshardClient client, Schemas schemas, int operationTimeoutMillis) {
    this.connection = connection;
    this.admin = client.admin();
    this.schemaAdmin = client.getSchemaAdmin();
    this.schemas = schemas;
    this.operationTimeoutMillis = operationTimeoutMillis;
  }

  static Admin create(
      Connection connection, RowshardClient client, Schemas schemas, int operationTimeoutMillis) {
    var tables = new RowshardAdmin(connection, client, schemas, operationTimeoutMillis);
    var listings = new ListingAdmin(client.admin(), schemas);
    var families = new FamilyAdmin(client, schemas);
    var namespaces = new NamespaceAdmin(client, schemas, listings);
    var regions = new RegionAdmin(connection, client.admin(), listings);
    return PartialImplementation.create(
        Admin.class,
        tables,
        listings,
        families,
        namespaces,
        regions,
        new FutureAdmin(tables, families, namespaces),
        new DeprecatedAdmin(listings, families, namespaces, regions));
  }

  public Connection getConnection() {
    return connection;
  }

  public Configuration getConfiguration() {
    return connection.getConfiguration();
  }

  public int getOperationTimeout() {
    return operationTimeoutMillis;
  }

  public int getSyncWaitTimeout() {
    return operationTimeoutMillis;
  }

  public void abort(String reason, @Nullable Throwable cause) {
    connection.abort(reason, cause);
  }

  public boolean isAborted() {
    return connection.isAborted();
  }

  public void createTable(TableDescriptor descriptor) throws IOException {
    createTable(descriptor, null);
  }

  public void createTable(
      TableDescriptor descriptor, byte[] startKey, byte[] endKey, int regionCount)
      throws IOException {
    checkArgument(regionCount >= 3, "regionCount=%s must be at least 3", regionCount);
    checkArgument(Bytes.compareTo(startKey, endKey) < 0, "startKey must be below endKey");
    byte[][] splitKeys =
        regionCount == 3
            ? new byte[][] {startKey, endKey}
            : Bytes.split(startKey, endKey, regionCount - 3);
    checkArgument(
        splitKeys != null,
        "there are too few keys from startKey to endKey for regionCount=%s",
        regionCount);
    createTable(descriptor, splitKeys);
  }

  public void createTable(TableDescriptor descriptor, byte @Nullable [][] splitKeys)
      throws IOException {
    Descriptors.validateDescriptor(descriptor);
    TableOptions options =
        TableOptions.DEFAULT.withTimeToLive(Descriptors.getTimeToLive(descriptor));
    List<byte[]> sortedKeys =
        splitKeys == null
            ? List.of()
            : Stream.of(splitKeys).sorted(Bytes.BYTES_COMPARATOR).toList();
    TableName name = descriptor.getTableName();
    EncodedSchema schema = new SchemaRecord(new Schema(name, descriptor, false)).toEncodedSchema();
    schemas.createSchemaTable(); // Operators' grants and snapshots name it.
    Failures.run(
        () -> schemaAdmin.createTable(name.getNameAsString(), sortedKeys, options, schema));
    schemas.invalidateLease(name);
  }

  public void cloneTableSchema(TableName name, TableName newName, boolean preserveSplits)
      throws IOException {
    createTable(
        TableDescriptorBuilder.copy(newName, schemas.loadDescriptor(name)),
        preserveSplits ? listSplitKeys(name).toArray(byte[][]::new) : null);
  }

  public boolean isTableEnabled(TableName name) throws IOException {
    return !isTableDisabled(name);
  }

  public boolean isTableDisabled(TableName name) throws IOException {
    return schemas.loadSchema(name).disabled();
  }

  public boolean isTableAvailable(TableName name) throws IOException {
    return schemas.findTable(name).isPresent()
        && isTableEnabled(name)
        && listRanges(name).stream().map(RangeLocation::serverAddress).allMatch(Objects::nonNull);
  }

  public boolean isTableAvailable(TableName name, byte @Nullable [][] splitKeys)
      throws IOException {
    return isTableAvailable(name)
        && (splitKeys == null
            || Arrays.deepEquals(
                listSplitKeys(name).toArray(),
                Stream.of(splitKeys).sorted(Bytes.BYTES_COMPARATOR).toArray()));
  }

  /**
   * Returns when the change holds for every pending write and every later call of any connection.
   */
  public void disableTable(TableName name) throws IOException {
    changeState(name, true, (state, schema) -> schemaAdmin.setTableFence(state, schema, true));
    schemas.waitForLeases();
  }

  public void enableTable(TableName name) throws IOException {
    changeState(name, false, (state, schema) -> schemaAdmin.setTableFence(state, schema, false));
  }

  public void deleteTable(TableName name) throws IOException {
    for (TableVersion table = schemas.loadTable(name); ; table = schemas.reloadTable(table)) {
      checkDisabled(table.getSchema(), true);
      TableState state = table.state();
      Failures.run(() -> schemaAdmin.dropTable(state));
      if (!schemas.containsTable(table)) {
        return;
      }
    }
  }

  /** Replaces the table with an enabled one that has the same options, grants and descriptor. */
  public void truncateTable(TableName name, boolean preserveSplits) throws IOException {
    changeState(
        name, false, (state, schema) -> schemaAdmin.truncateTable(state, schema, preserveSplits));
  }

  public void flush(TableName name) throws IOException {
    Failures.run(() -> admin.flushTable(name.getNameAsString()));
  }

  /** A flush also runs the compactions that are due. */
  public void compact(TableName name) throws IOException {
    flush(name);
  }

  public void close() {}

  private List<RangeLocation> listRanges(TableName name) throws IOException {
    return Failures.call(() -> admin.listRanges(name.getNameAsString()));
  }

  private List<byte[]> listSplitKeys(TableName name) throws IOException {
    return listRanges(name).stream().skip(1).map(RangeLocation::startKey).toList();
  }

  /** Commits the state {@code disabled} through {@code command}, or throws if the table has it. */
  private void changeState(
      TableName name, boolean disabled, BiConsumer<TableState, EncodedSchema> command)
      throws IOException {
    for (TableVersion table = schemas.loadTable(name); ; table = schemas.reloadTable(table)) {
      checkDisabled(table.getSchema(), !disabled);
      Schema next = table.getSchema().withDisabled(disabled);
      TableState state = table.state();
      if (schemas
          .commitChange(table, changeId -> next, encoded -> command.accept(state, encoded))
          .isPresent()) {
        return;
      }
    }
  }

  private static void checkDisabled(Schema schema, boolean expected) throws IOException {
    if (schema.disabled() != expected) {
      throw expected
          ? new TableNotDisabledException(schema.name())
          : new TableNotEnabledException(schema.name());
    }
  }
}
