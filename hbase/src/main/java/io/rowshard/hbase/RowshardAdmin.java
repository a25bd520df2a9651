package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.RangeLocation;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotDisabledException;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** The supported methods of HBase's {@link Admin}, called through {@link PartialImplementation}. */
final class RowshardAdmin {
  private final Connection connection;
  private final io.rowshard.client.Admin admin;
  private final Schemas schemas;
  private final int operationTimeoutMillis;

  RowshardAdmin(
      Connection connection,
      io.rowshard.client.Admin admin,
      Schemas schemas,
      int operationTimeoutMillis) {
    this.connection = connection;
    this.admin = admin;
    this.schemas = schemas;
    this.operationTimeoutMillis = operationTimeoutMillis;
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
    Unsupported.rejectOptions(descriptor);
    if (descriptor.getColumnFamilyCount() == 0 || descriptor.getTableName().isSystemTable()) {
      throw new DoNotRetryIOException(
          "table="
              + descriptor.getTableName()
              + " needs a column family, and a namespace other than hbase");
    }
    int seconds = descriptor.getColumnFamilies()[0].getTimeToLive();
    if (seconds <= 0) {
      throw new DoNotRetryIOException("timeToLive=" + seconds + " must be positive");
    }
    TableOptions options =
        TableOptions.DEFAULT.withTimeToLive(
            Duration.ofSeconds(seconds == HConstants.FOREVER ? 0 : seconds));
    List<byte[]> sortedKeys =
        splitKeys == null
            ? List.of()
            : Stream.of(splitKeys).sorted(Bytes.BYTES_COMPARATOR).toList();
    Failures.run(
        () -> admin.createTable(descriptor.getTableName().getNameAsString(), sortedKeys, options));
    schemas.saveDescriptor(descriptor);
  }

  public boolean tableExists(TableName name) throws IOException {
    return schemas.findTable(name).isPresent();
  }

  /** Omits Rowshard tables whose names HBase does not allow. */
  public TableName[] listTableNames() throws IOException {
    return Failures.call(admin::listTables).stream()
        .map(TableDescription::name)
        .flatMap(name -> parseTableName(name).stream())
        .filter(name -> !name.isSystemTable())
        .toArray(TableName[]::new);
  }

  public TableDescriptor getDescriptor(TableName name) throws IOException {
    return schemas.loadDescriptor(name);
  }

  public boolean isTableEnabled(TableName name) throws IOException {
    return !isTableDisabled(name);
  }

  public boolean isTableDisabled(TableName name) throws IOException {
    return schemas.loadSchema(name).disabled();
  }

  public boolean isTableAvailable(TableName name) throws IOException {
    return tableExists(name)
        && isTableEnabled(name)
        && Failures.call(() -> admin.listRanges(name.getNameAsString())).stream()
            .map(RangeLocation::serverAddress)
            .allMatch(Objects::nonNull);
  }

  public void disableTable(TableName name) throws IOException {
    Schema schema = schemas.loadSchema(name);
    if (schema.disabled()) {
      throw new TableNotEnabledException(name);
    }
    schemas.saveDisabled(schema, true);
  }

  public void enableTable(TableName name) throws IOException {
    schemas.saveDisabled(loadDisabledSchema(name), false);
  }

  public void deleteTable(TableName name) throws IOException {
    Schema schema = loadDisabledSchema(name);
    Failures.run(() -> admin.dropTable(name.getNameAsString()));
    schemas.deleteSchema(schema);
  }

  public void flush(TableName name) throws IOException {
    Failures.run(() -> admin.flushTable(name.getNameAsString()));
  }

  public void close() {}

  private Schema loadDisabledSchema(TableName name) throws IOException {
    Schema schema = schemas.loadSchema(name);
    if (!schema.disabled()) {
      throw new TableNotDisabledException(name);
    }
    return schema;
  }

  private static Optional<TableName> parseTableName(String name) {
    try {
      return Optional.of(TableName.valueOf(name));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }
}
