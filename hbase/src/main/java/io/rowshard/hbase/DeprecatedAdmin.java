package io.rowshard.hbase;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.HRegionInfo;
import org.apache.hadoop.hbase.HTableDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;

/** The deprecated forms of the supported methods of HBase's {@code Admin}. */
@SuppressWarnings("deprecation")
record DeprecatedAdmin(
    ListingAdmin listings, FamilyAdmin families, NamespaceAdmin namespaces, RegionAdmin regions) {
  public HTableDescriptor getTableDescriptor(TableName name) throws IOException {
    return new HTableDescriptor(listings.getDescriptor(name));
  }

  public HTableDescriptor[] listTables() throws IOException {
    return toLegacyDescriptors(listings.listTableDescriptors());
  }

  public HTableDescriptor[] listTables(Pattern pattern) throws IOException {
    return listTables(pattern, false);
  }

  public HTableDescriptor[] listTables(String regex) throws IOException {
    return listTables(regex, false);
  }

  public HTableDescriptor[] listTables(String regex, boolean includeSystemTables)
      throws IOException {
    return listTables(Pattern.compile(regex), includeSystemTables);
  }

  public HTableDescriptor[] listTables(Pattern pattern, boolean includeSystemTables)
      throws IOException {
    return toLegacyDescriptors(listings.listTableDescriptors(pattern, includeSystemTables));
  }

  public TableName[] listTableNames(String regex) throws IOException {
    return listTableNames(regex, false);
  }

  public TableName[] listTableNames(String regex, boolean includeSystemTables) throws IOException {
    return listings.listTableNames(Pattern.compile(regex), includeSystemTables);
  }

  public HTableDescriptor[] getTableDescriptorsByTableName(List<TableName> names)
      throws IOException {
    return toLegacyDescriptors(listings.listTableDescriptors(names));
  }

  public HTableDescriptor[] getTableDescriptors(List<String> names) throws IOException {
    return getTableDescriptorsByTableName(names.stream().map(TableName::valueOf).toList());
  }

  public HTableDescriptor[] listTableDescriptorsByNamespace(String name) throws IOException {
    return toLegacyDescriptors(namespaces.listTableDescriptorsByNamespace(Bytes.toBytes(name)));
  }

  public void deleteColumn(TableName name, byte[] family) throws IOException {
    families.deleteColumnFamily(name, family);
  }

  public List<HRegionInfo> getTableRegions(TableName name) throws IOException {
    return regions.getRegions(name).stream().map(HRegionInfo::new).toList();
  }

  public List<HRegionInfo> getOnlineRegions(ServerName server) throws IOException {
    return regions.getRegions(server).stream().map(HRegionInfo::new).toList();
  }

  private static HTableDescriptor[] toLegacyDescriptors(List<TableDescriptor> descriptors) {
    return descriptors.stream().map(HTableDescriptor::new).toArray(HTableDescriptor[]::new);
  }
}
