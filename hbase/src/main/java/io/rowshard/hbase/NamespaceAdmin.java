package io.rowshard.hbase;

import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.SchemaRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceExistException;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.shaded.protobuf.generated.HBaseProtos;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The methods of HBase's {@code Admin} for namespaces. A namespace exists if it has a stored
 * descriptor or a table; see docs/internals/formats/hbase.md.
 */
final class NamespaceAdmin {
  /** No table name starts with it. */
  private static final String KEY_PREFIX = ":";

  private static final String KEY_PREFIX_END = ";";
  private static final String COLUMN = "namespace";

  private final RowshardClient client;
  private final Schemas schemas;
  private final ListingAdmin listings;

  NamespaceAdmin(RowshardClient client, Schemas schemas, ListingAdmin listings) {
    this.client = client;
    this.schemas = schemas;
    this.listings = listings;
  }

  public void createNamespace(NamespaceDescriptor descriptor) throws IOException {
    TableName.isLegalNamespaceName(Bytes.toBytes(descriptor.getName()));
    if (loadNamespaces().containsKey(descriptor.getName())
        || !schemas.saveRow(encodeDescriptor(descriptor).condition(Condition.isAbsent(COLUMN)))) {
      throw new NamespaceExistException(descriptor.getName());
    }
  }

  public void modifyNamespace(NamespaceDescriptor descriptor) throws IOException {
    getNamespaceDescriptor(descriptor.getName());
    schemas.saveRow(encodeDescriptor(descriptor));
  }

  public void deleteNamespace(String name) throws IOException {
    if (NamespaceDescriptor.RESERVED_NAMESPACES.contains(name)
        || listTableNamesByNamespace(name).length > 0) {
      throw new DoNotRetryIOException("namespace=" + name + " is reserved or has tables");
    }
    schemas.saveRow(new Delete(SchemaRow.TABLE, Bytes.toBytes(KEY_PREFIX + name)));
  }

  public NamespaceDescriptor getNamespaceDescriptor(String name) throws IOException {
    NamespaceDescriptor descriptor = loadNamespaces().get(name);
    if (descriptor == null) {
      throw new NamespaceNotFoundException(name);
    }
    return descriptor;
  }

  public String[] listNamespaces() throws IOException {
    return loadNamespaces().keySet().toArray(String[]::new);
  }

  public NamespaceDescriptor[] listNamespaceDescriptors() throws IOException {
    return loadNamespaces().values().toArray(NamespaceDescriptor[]::new);
  }

  public TableName[] listTableNamesByNamespace(String name) throws IOException {
    getNamespaceDescriptor(name);
    return Stream.of(listings.listTableNames())
        .filter(table -> table.getNamespaceAsString().equals(name))
        .toArray(TableName[]::new);
  }

  public List<TableDescriptor> listTableDescriptorsByNamespace(byte[] name) throws IOException {
    return listings.loadDescriptors(List.of(listTableNamesByNamespace(Bytes.toString(name))));
  }

  private SortedMap<String, NamespaceDescriptor> loadNamespaces() throws IOException {
    SortedMap<String, NamespaceDescriptor> namespaces = new TreeMap<>();
    List<TableName> tables = List.of(listings.listTableNames(null, true));
    Stream.concat(
            NamespaceDescriptor.RESERVED_NAMESPACES.stream(),
            tables.stream().map(TableName::getNamespaceAsString))
        .forEach(name -> namespaces.put(name, NamespaceDescriptor.create(name).build()));
    if (tables.contains(TableName.valueOf(SchemaRow.TABLE))) {
      for (byte[] encoded : Failures.call(this::scanDescriptors)) {
        NamespaceDescriptor descriptor =
            ProtobufUtil.toNamespaceDescriptor(HBaseProtos.NamespaceDescriptor.parseFrom(encoded));
        namespaces.put(descriptor.getName(), descriptor);
      }
    }
    return namespaces;
  }

  private List<byte[]> scanDescriptors() {
    List<byte[]> descriptors = new ArrayList<>();
    try (RowScanner scanner =
        client.scan(SchemaRow.TABLE, Bytes.toBytes(KEY_PREFIX), Bytes.toBytes(KEY_PREFIX_END))) {
      scanner.forEach(row -> descriptors.add(Objects.requireNonNull(row.getValue(COLUMN))));
    }
    return descriptors;
  }

  private static Put encodeDescriptor(NamespaceDescriptor descriptor) {
    Unsupported.rejectIf(
        descriptor.getConfiguration().keySet().stream()
            .anyMatch(key -> key.startsWith("hbase.namespace.quota.")),
        "namespace quotas");
    return new Put(SchemaRow.TABLE, Bytes.toBytes(KEY_PREFIX + descriptor.getName()))
        .add(COLUMN, ProtobufUtil.toProtoNamespaceDescriptor(descriptor).toByteArray());
  }
}
