package io.rowshard.hbase;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.client.Admin;
import io.rowshard.client.RangeLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.NoServerForRegionException;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Presents a table's ranges as regions. A listed one may have no server name. Thread-safe. */
final class RowshardRegionLocator implements RegionLocator {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final TableName name;
  private final Admin admin;
  private final int timeoutMillis;
  private volatile @Nullable NavigableMap<byte[], HRegionLocation> locationsByStartKey;

  RowshardRegionLocator(TableName name, Admin admin, int timeoutMillis) {
    this.name = name;
    this.admin = admin;
    this.timeoutMillis = timeoutMillis;
  }

  @Override
  public TableName getName() {
    return name;
  }

  /** As in HBase, waits until the region of {@code row} has a server. */
  @Override
  public HRegionLocation getRegionLocation(byte[] row, int replicaId, boolean reload)
      throws IOException {
    Unsupported.rejectIf(replicaId > 0, "region replicas");
    NavigableMap<byte[], HRegionLocation> cached = locationsByStartKey;
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    HRegionLocation location =
        (reload || cached == null ? loadLocations() : cached).floorEntry(row).getValue();
    while (location.getServerName() == null) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new NoServerForRegionException(
            "the range of table=%s row=%s is still unassigned after %s=%d"
                .formatted(
                    name,
                    Bytes.toStringBinary(row),
                    HConstants.HBASE_CLIENT_OPERATION_TIMEOUT,
                    timeoutMillis));
      }
      // After an interrupt, loadLocations throws.
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      location = loadLocations().floorEntry(row).getValue();
    }
    return location;
  }

  @Override
  public List<HRegionLocation> getRegionLocations(byte[] row, boolean reload) throws IOException {
    return List.of(getRegionLocation(row, reload));
  }

  @Override
  public List<HRegionLocation> getAllRegionLocations() throws IOException {
    return List.copyOf(loadLocations().values());
  }

  @Override
  public void clearRegionLocationCache() {
    locationsByStartKey = null;
  }

  @Override
  public void close() {}

  private NavigableMap<byte[], HRegionLocation> loadLocations() throws IOException {
    NavigableMap<byte[], HRegionLocation> locations = new TreeMap<>(Bytes.BYTES_COMPARATOR);
    for (RangeLocation range : Failures.call(() -> admin.listRanges(name.getNameAsString()))) {
      RegionInfo region =
          RegionInfoBuilder.newBuilder(name)
              .setStartKey(range.startKey())
              .setEndKey(range.endKey())
              .setRegionId(0) // The default is the current time, which would change its name.
              .build();
      locations.put(
          range.startKey(), new HRegionLocation(region, toServerName(range.serverAddress())));
    }
    locationsByStartKey = locations;
    return locations;
  }

  private static @Nullable ServerName toServerName(@Nullable String address) {
    if (address == null) {
      return null;
    }
    HostAndPort server = HostAndPort.fromString(address);
    return ServerName.valueOf(server.getHost(), server.getPort(), 0);
  }
}
