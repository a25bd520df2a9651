package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.RowshardClient;
import io.rowshard.hbase.Schemas.TableVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.InvalidFamilyOperationException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** The methods of HBase's {@code Admin} that change a table's descriptor. */
final class FamilyAdmin {
  /** Derives a table's next descriptor from its current version. */
  private interface DescriptorChange {
    TableDescriptor apply(TableVersion table) throws IOException;
  }

  private final RowshardClient client;
  private final Schemas schemas;

  FamilyAdmin(RowshardClient client, Schemas schemas) {
    this.client = client;
    this.schemas = schemas;
  }

  public void addColumnFamily(TableName name, ColumnFamilyDescriptor family) throws IOException {
    changeDescriptor(
        schemas.loadTable(name),
        table -> {
          TableDescriptor current = table.getDescriptor();
          checkFamily(!current.hasColumnFamily(family.getName()), name, family.getName(), "exists");
          return TableDescriptorBuilder.newBuilder(current).setColumnFamily(family).build();
        });
  }

  public void modifyColumnFamily(TableName name, ColumnFamilyDescriptor family) throws IOException {
    changeDescriptor(
        schemas.loadTable(name),
        table -> {
          TableDescriptor current = table.getDescriptor();
          checkFamily(
              current.hasColumnFamily(family.getName()), name, family.getName(), "does not exist");
          return TableDescriptorBuilder.newBuilder(current).modifyColumnFamily(family).build();
        });
  }

  /** Repeating an interrupted call completes it. */
  public void deleteColumnFamily(TableName name, byte[] family) throws IOException {
    TableVersion initial = schemas.loadTable(name);
    if (initial.getSchema().isDeletionPending(family)) {
      completeDeletions(initial, initial.getSchema());
      return;
    }
    changeDescriptor(
        initial,
        table -> {
          TableDescriptor current = table.getDescriptor();
          checkFamily(current.hasColumnFamily(family), name, family, "does not exist");
          checkFamily(current.getColumnFamilyCount() > 1, name, family, "is the only family");
          return TableDescriptorBuilder.newBuilder(current).removeColumnFamily(family).build();
        });
  }

  /** Also gives a descriptor to a table that Rowshard's own tools created. */
  public void modifyTable(TableDescriptor descriptor) throws IOException {
    Descriptors.validateDescriptor(descriptor);
    changeDescriptor(schemas.loadTable(descriptor.getTableName()), table -> descriptor);
  }

  public void modifyTable(TableName name, TableDescriptor descriptor) throws IOException {
    checkArgument(
        name.equals(descriptor.getTableName()),
        "the descriptor is for table=%s, expected %s",
        descriptor.getTableName(),
        name);
    modifyTable(descriptor);
  }

  /**
   * Commits the descriptor, its time to live and a marker for each removed family in one step, and
   * only then deletes cells. Starts again if another connection has changed the table meanwhile.
   */
  private void changeDescriptor(TableVersion initial, DescriptorChange change) throws IOException {
    for (TableVersion table = initial; ; table = schemas.reloadTable(table)) {
      TableDescriptor next = change.apply(table);
      Descriptors.validateDescriptor(next);
      if (next.getColumnFamilyNames().stream().anyMatch(table.getSchema()::isDeletionPending)) {
        completeDeletions(table, table.getSchema()); // An added family must be empty.
        continue;
      }
      Optional<Schema> committed = commitDescriptor(table, next);
      if (committed.isPresent()) {
        completeDeletions(table, committed.get());
        return;
      }
    }
  }

  private Optional<Schema> commitDescriptor(TableVersion table, TableDescriptor next)
      throws IOException {
    Duration timeToLive = Descriptors.getTimeToLive(next);
    boolean keepsTimeToLive = timeToLive.equals(table.state().description().options().timeToLive());
    List<byte[]> deletedPrefixes =
        table.getSchema().listFamiliesMissingFrom(next).stream()
            .map(Cells::getFamilyStart)
            .toList();
    return schemas.commitChange(
        table,
        changeId -> table.getSchema().withDescriptor(next, changeId),
        encoded ->
            client
                .getSchemaAdmin()
                .replaceSchema(
                    table.state(), encoded, keepsTimeToLive ? null : timeToLive, deletedPrefixes));
  }

  private void completeDeletions(TableVersion table, Schema schema) throws IOException {
    if (schema.hasPendingDeletion()) {
      schemas.waitForLeases();
      // Another connection may have committed the deletion, and still be waiting for its fence.
      Failures.run(
          () -> client.getSchemaAdmin().waitUntilEnforced(schema.name().getNameAsString()));
    }
    for (var deletion : schema.deletionIdsByFamily().entrySet()) {
      new FamilyDeletion(client, schemas, table, deletion.getKey(), deletion.getValue())
          .completeDeletion();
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
