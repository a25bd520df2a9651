package io.rowshard.hbase;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.jspecify.annotations.Nullable;

/** The methods of HBase's {@code Admin} that list tables and their descriptors. */
final class ListingAdmin {
  private final io.rowshard.client.Admin admin;
  private final Schemas schemas;

  ListingAdmin(io.rowshard.client.Admin admin, Schemas schemas) {
    this.admin = admin;
    this.schemas = schemas;
  }

  public boolean tableExists(TableName name) throws IOException {
    return schemas.findTable(name).isPresent();
  }

  public TableName[] listTableNames() throws IOException {
    return listTableNames(null);
  }

  public TableName[] listTableNames(@Nullable Pattern pattern) throws IOException {
    return listTableNames(pattern, false);
  }

  /** Omits Rowshard tables whose names HBase does not allow. */
  public TableName[] listTableNames(@Nullable Pattern pattern, boolean includeSystemTables)
      throws IOException {
    return Failures.call(admin::listTables).stream()
        .flatMap(table -> parseTableName(table.name()).stream())
        .filter(name -> includeSystemTables || !name.isSystemTable())
        .filter(name -> pattern == null || matchesName(pattern, name))
        .toArray(TableName[]::new);
  }

  public TableDescriptor getDescriptor(TableName name) throws IOException {
    return schemas.loadDescriptor(name);
  }

  public List<TableDescriptor> listTableDescriptors() throws IOException {
    return listTableDescriptors(null, false);
  }

  public List<TableDescriptor> listTableDescriptors(@Nullable Pattern pattern) throws IOException {
    return listTableDescriptors(pattern, false);
  }

  /** No system table has a descriptor. */
  public List<TableDescriptor> listTableDescriptors(
      @Nullable Pattern pattern, boolean includeSystemTables) throws IOException {
    return loadDescriptors(List.of(listTableNames(pattern)));
  }

  /** As in HBase, an empty list selects every table. */
  public List<TableDescriptor> listTableDescriptors(List<TableName> names) throws IOException {
    return names.isEmpty() ? listTableDescriptors() : loadDescriptors(names);
  }

  /** Omits the tables that do not exist or have no descriptor. */
  List<TableDescriptor> loadDescriptors(List<TableName> names) throws IOException {
    List<TableDescriptor> descriptors = new ArrayList<>();
    for (TableName name : names) {
      try {
        Schemas.TableVersion table = schemas.loadTable(name);
        if (table.getSchema().descriptor() != null) {
          descriptors.add(table.getDescriptor());
        }
      } catch (TableNotFoundException e) {
        // It never existed, or was deleted after it was listed.
      }
    }
    return descriptors;
  }

  private static boolean matchesName(Pattern pattern, TableName name) {
    return pattern.matcher(name.getNameAsString()).matches()
        || pattern
            .matcher(name.getNamespaceAsString() + ":" + name.getQualifierAsString())
            .matches();
  }

  private static Optional<TableName> parseTableName(String name) {
    try {
      return Optional.of(TableName.valueOf(name));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }
}
