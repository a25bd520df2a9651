package io.rowshard.hbase;

import static org.apache.hadoop.hbase.HConstants.EMPTY_BYTE_ARRAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.Admin;
import io.rowshard.client.RangeLocation;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.NoServerForRegionException;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

/** The locations of a table whose second range is unassigned. */
final class RowshardRegionLocatorTest {
  private static final byte[] SPLIT_KEY = Bytes.toBytes("m");

  /** MapReduce lists all regions, and then reads the host of each one's cached location. */
  @Test
  void locationOfARowWaitsForItsServer() throws IOException {
    RegionLocator locator = createLocator(/* unassignedCallCount= */ 3, 600_000);

    assertThat(locator.getAllRegionLocations().get(1).getServerName()).isNull();
    assertThat(locator.getRegionLocation(SPLIT_KEY, false).getHostname()).isEqualTo("second");
  }

  @Test
  void onlyTheLocationOfAnUnassignedRowTimesOut() throws IOException {
    RegionLocator locator = createLocator(Integer.MAX_VALUE, /* timeoutMillis= */ 1);

    assertThat(locator.getRegionLocation(EMPTY_BYTE_ARRAY).getHostname()).isEqualTo("first");
    assertThatThrownBy(() -> locator.getRegionLocation(SPLIT_KEY))
        .isInstanceOf(NoServerForRegionException.class)
        .hasMessageContainingAll("table=t", "row=m", "hbase.client.operation.timeout=1");
  }

  private static RegionLocator createLocator(int unassignedCallCount, int timeoutMillis) {
    var admin = new FakeAdmin(new AtomicInteger(unassignedCallCount));
    return new RowshardRegionLocator(
        TableName.valueOf("t"), PartialImplementation.create(Admin.class, admin), timeoutMillis);
  }

  record FakeAdmin(AtomicInteger unassignedCallCount) {
    public List<RangeLocation> listRanges(String table) {
      String address = unassignedCallCount.getAndDecrement() > 0 ? null : "second:7400";
      return List.of(
          new RangeLocation(EMPTY_BYTE_ARRAY, SPLIT_KEY, "first:7400"),
          new RangeLocation(SPLIT_KEY, EMPTY_BYTE_ARRAY, address));
    }
  }
}
