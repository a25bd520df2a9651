package io.rowshard.hbase;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.hbase.ClusterMetrics;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.Size;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** The methods of HBase's {@code Admin} that describe regions and servers. A region is a range. */
final class RegionAdmin {
  private final Connection connection;
  private final io.rowshard.client.Admin admin;
  private final ListingAdmin listings;

  RegionAdmin(Connection connection, io.rowshard.client.Admin admin, ListingAdmin listings) {
    this.connection = connection;
    this.admin = admin;
    this.listings = listings;
  }

  /** As in HBase, a table that does not exist has no regions. */
  public List<RegionInfo> getRegions(TableName name) throws IOException {
    return locateRegions(name).stream().map(HRegionLocation::getRegion).toList();
  }

  public List<RegionInfo> getRegions(ServerName server) throws IOException {
    List<RegionInfo> regions = new ArrayList<>();
    for (TableName name : listings.listTableNames()) {
      regions.addAll(listRegions(server, name));
    }
    return regions;
  }

  public List<RegionMetrics> getRegionMetrics(ServerName server) throws IOException {
    return getRegionMetrics(server, null);
  }

  public List<RegionMetrics> getRegionMetrics(ServerName server, @Nullable TableName name)
      throws IOException {
    return (name == null ? getRegions(server) : listRegions(server, name))
        .stream()
            .map(
                region -> PartialImplementation.create(RegionMetrics.class, new RegionSize(region)))
            .toList();
  }

  public void split(TableName name, byte @Nullable [] splitKey) throws IOException {
    if (splitKey == null) {
      throw Unsupported.create("Admin.split without a split key");
    }
    Failures.run(() -> admin.splitRange(name.getNameAsString(), splitKey));
  }

  /** Flushes the region's whole table. */
  public void flushRegion(byte[] regionName) throws IOException {
    TableName name = findTable(regionName);
    Failures.run(() -> admin.flushTable(name.getNameAsString()));
  }

  /** A flush also runs the compactions that are due. */
  public void compactRegion(byte[] regionName) throws IOException {
    flushRegion(regionName);
  }

  /** Returns every supported metric, whatever the options. */
  public ClusterMetrics getClusterMetrics(EnumSet<ClusterMetrics.Option> options)
      throws IOException {
    return PartialImplementation.create(
        ClusterMetrics.class, new ClusterSummary(Failures.call(admin::getClusterStatus)));
  }

  /** The Thrift server relies on the exception's type to tell a table name from a region name. */
  private TableName findTable(byte[] regionName) throws IOException {
    for (TableName name : listings.listTableNames()) {
      for (RegionInfo region : getRegions(name)) {
        if (Bytes.equals(regionName, region.getRegionName())
            || Bytes.equals(regionName, region.getEncodedNameAsBytes())) {
          return name;
        }
      }
    }
    throw new IllegalArgumentException(
        "region=" + Bytes.toStringBinary(regionName) + " does not exist");
  }

  private List<RegionInfo> listRegions(ServerName server, TableName name) throws IOException {
    return locateRegions(name).stream()
        .filter(location -> location.getServerName() != null)
        .filter(location -> ServerName.isSameAddress(server, location.getServerName()))
        .map(HRegionLocation::getRegion)
        .toList();
  }

  private List<HRegionLocation> locateRegions(TableName name) throws IOException {
    try (RegionLocator locator = connection.getRegionLocator(name)) {
      return locator.getAllRegionLocations();
    } catch (TableNotFoundException e) {
      return List.of();
    }
  }

  /**
   * The metrics from which MapReduce weighs its input splits. Clients do not know a range's size,
   * so every region reports HBase's smallest non-zero size; Spark skips a split of size zero.
   */
  record RegionSize(RegionInfo region) {
    public byte[] getRegionName() {
      return region.getRegionName();
    }

    public Size getStoreFileSize() {
      return new Size(1, Size.Unit.MEGABYTE);
    }

    public Size getMemStoreSize() {
      return Size.ZERO;
    }
  }
}
