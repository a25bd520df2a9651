package io.rowshard.hbase;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.jspecify.annotations.Nullable;

/** The methods of HBase's {@code Admin} that return a future. Each returns when it is complete. */
record FutureAdmin(RowshardAdmin tables, FamilyAdmin families, NamespaceAdmin namespaces) {
  private static final Future<@Nullable Void> COMPLETED = CompletableFuture.completedFuture(null);

  public Future<@Nullable Void> createTableAsync(TableDescriptor descriptor) throws IOException {
    tables.createTable(descriptor);
    return COMPLETED;
  }

  public Future<@Nullable Void> createTableAsync(
      TableDescriptor descriptor, byte @Nullable [][] splitKeys) throws IOException {
    tables.createTable(descriptor, splitKeys);
    return COMPLETED;
  }

  public Future<@Nullable Void> deleteTableAsync(TableName name) throws IOException {
    tables.deleteTable(name);
    return COMPLETED;
  }

  public Future<@Nullable Void> truncateTableAsync(TableName name, boolean preserveSplits)
      throws IOException {
    tables.truncateTable(name, preserveSplits);
    return COMPLETED;
  }

  public Future<@Nullable Void> enableTableAsync(TableName name) throws IOException {
    tables.enableTable(name);
    return COMPLETED;
  }

  public Future<@Nullable Void> disableTableAsync(TableName name) throws IOException {
    tables.disableTable(name);
    return COMPLETED;
  }

  public Future<@Nullable Void> addColumnFamilyAsync(TableName name, ColumnFamilyDescriptor family)
      throws IOException {
    families.addColumnFamily(name, family);
    return COMPLETED;
  }

  public Future<@Nullable Void> modifyColumnFamilyAsync(
      TableName name, ColumnFamilyDescriptor family) throws IOException {
    families.modifyColumnFamily(name, family);
    return COMPLETED;
  }

  public Future<@Nullable Void> deleteColumnFamilyAsync(TableName name, byte[] family)
      throws IOException {
    families.deleteColumnFamily(name, family);
    return COMPLETED;
  }

  public Future<@Nullable Void> modifyTableAsync(TableDescriptor descriptor) throws IOException {
    families.modifyTable(descriptor);
    return COMPLETED;
  }

  public Future<@Nullable Void> modifyTableAsync(TableName name, TableDescriptor descriptor)
      throws IOException {
    families.modifyTable(name, descriptor);
    return COMPLETED;
  }

  public Future<@Nullable Void> createNamespaceAsync(NamespaceDescriptor descriptor)
      throws IOException {
    namespaces.createNamespace(descriptor);
    return COMPLETED;
  }

  public Future<@Nullable Void> modifyNamespaceAsync(NamespaceDescriptor descriptor)
      throws IOException {
    namespaces.modifyNamespace(descriptor);
    return COMPLETED;
  }

  public Future<@Nullable Void> deleteNamespaceAsync(String name) throws IOException {
    namespaces.deleteNamespace(name);
    return COMPLETED;
  }

  /** Ranges need no reopening to use a new descriptor. */
  public Future<@Nullable Void> modifyTableAsync(TableDescriptor descriptor, boolean reopenRegions)
      throws IOException {
    return modifyTableAsync(descriptor);
  }
}
