package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.TableInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TableExpiryTest {
  /** The expiry time of the cluster that restores a backup may be before the backup's snapshot. */
  @ParameterizedTest
  @CsvSource({"500, 0", "1000, 0", "1500, 0", "2000, 0", "2050, 50"})
  void restoredCutoffsStayAtThoseOfTheSnapshotUntilTheRestore(long timeMillis, long advanceMillis) {
    TableInfo.Builder table = TableInfo.newBuilder();
    table.getOptionsBuilder().setTimeToLiveMillis(100).setIdempotencyKeyRetentionMillis(200);
    table.addExpiryPausesBuilder().setStartMillis(1000).setEndMillis(2000);

    assertThat(TableExpiry.computeRowCutoffMillis(table.build(), timeMillis))
        .isEqualTo(900 + advanceMillis);
    assertThat(TableExpiry.computeKeyCutoffMillis(table.build(), timeMillis))
        .isEqualTo(800 + advanceMillis);
  }
}
