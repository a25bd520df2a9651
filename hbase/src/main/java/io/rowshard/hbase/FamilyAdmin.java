package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.rowshard.client.Delete;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.InvalidFamilyOperationException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** The methods of HBase's {@code Admin} that change a table's descriptor. */
final class FamilyAdmin {
  private static final int DELETE_BATCH_ROW_COUNT = 1_000;

  /** Derives a table's next descriptor from its current one. */
  private interface DescriptorChange {
    TableDescriptor apply(TableDescriptor current) throws IOException;
  }

  private final RowshardClient client;
  private final Schemas schemas;

  FamilyAdmin(RowshardClient client, Schemas schemas) {
    this.client = client;
    this.schemas = schemas;
  }

  public void addColumnFamily(TableName name, ColumnFamilyDescriptor family) throws IOException {
    changeDescriptor(
        name,
        current -> {
          checkFamily(!current.hasColumnFamily(family.getName()), name, family.getName(), "exists");
          return TableDescriptorBuilder.newBuilder(current).setColumnFamily(family).build();
        });
  }

  public void modifyColumnFamily(TableName name, ColumnFamilyDescriptor family) throws IOException {
    changeDescriptor(
        name,
        current -> {
          checkFamily(
              current.hasColumnFamily(family.getName()), name, family.getName(), "does not exist");
          return TableDescriptorBuilder.newBuilder(current).modifyColumnFamily(family).build();
        });
  }

  public void deleteColumnFamily(TableName name, byte[] family) throws IOException {
    changeDescriptor(
        name,
        current -> {
          checkFamily(current.hasColumnFamily(family), name, family, "does not exist");
          checkFamily(current.getColumnFamilyCount() > 1, name, family, "is the only family");
          return TableDescriptorBuilder.newBuilder(current).removeColumnFamily(family).build();
        });
  }

  /** Also gives a descriptor to a table that Rowshard's own tools created. */
  public void modifyTable(TableDescriptor descriptor) throws IOException {
    Descriptors.validateDescriptor(descriptor);
    TableName name = descriptor.getTableName();
    if (schemas.loadSchema(name).descriptor() == null) {
      schemas.saveDescriptor(descriptor);
    }
    changeDescriptor(name, current -> descriptor);
  }

  public void modifyTable(TableName name, TableDescriptor descriptor) throws IOException {
    checkArgument(
        name.equals(descriptor.getTableName()),
        "the descriptor is for table=%s, expected %s",
        descriptor.getTableName(),
        name);
    modifyTable(descriptor);
  }

  /** Starts again if another connection has changed the descriptor meanwhile. */
  private void changeDescriptor(TableName name, DescriptorChange change) throws IOException {
    while (true) {
      TableDescription table = schemas.describeTable(name);
      SchemaRow row = schemas.loadRow(name);
      TableDescriptor current =
          Descriptors.applyTimeToLive(row.decodeSchema(table.id()).requireDescriptor(), table);
      TableDescriptor next = change.apply(current);
      Descriptors.validateDescriptor(next);
      List<byte[]> removedFamilies =
          current.getColumnFamilyNames().stream()
              .filter(family -> !next.hasColumnFamily(family))
              .toList();
      // The cells are deleted first, so that the call can be repeated after a failure.
      deleteCells(name, removedFamilies);
      if (schemas.saveRow(name, row.encodeReplacement(table.id(), next))) {
        alterTimeToLive(table, Descriptors.getTimeToLive(next));
        if (!removedFamilies.isEmpty()) {
          schemas.waitForLeases();
          deleteCells(name, removedFamilies); // Those written under the previous descriptor.
        }
        return;
      }
    }
  }

  private void alterTimeToLive(TableDescription table, Duration timeToLive) throws IOException {
    TableOptions options = table.options().withTimeToLive(timeToLive);
    if (!options.equals(table.options())) {
      Failures.run(() -> client.admin().alterTable(table.name(), table.options(), options));
    }
  }

  private void deleteCells(TableName name, List<byte[]> families) throws IOException {
    for (byte[] family : families) {
      ReadOptions options =
          ReadOptions.DEFAULT
              .withKeysOnly()
              .withColumnRange(
                  Bytes.add(family, new byte[] {':'}), Bytes.add(family, new byte[] {':' + 1}));
      try {
        deleteSelectedCells(name.getNameAsString(), options);
      } catch (RowshardException e) {
        throw Failures.toIoException(e);
      }
    }
  }

  private void deleteSelectedCells(String table, ReadOptions options) throws IOException {
    try (RowScanner scanner =
        client.scan(table, HConstants.EMPTY_START_ROW, HConstants.EMPTY_END_ROW, options)) {
      for (List<Row> rows : Iterables.partition(scanner, DELETE_BATCH_ROW_COUNT)) {
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (Row row : rows) {
          Delete delete = new Delete(table, row.getKey());
          row.getColumns().forEach(delete::add);
          writes.add(client.write(delete));
        }
        Failures.await(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)));
      }
    }
  }

  private static void checkFamily(boolean isValid, TableName name, byte[] family, String problem)
      throws InvalidFamilyOperationException {
    if (!isValid) {
      throw new InvalidFamilyOperationException(
          "family=%s of table=%s %s".formatted(Bytes.toStringBinary(family), name, problem));
    }
  }
}
