package io.rowshard.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.LossReport;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LossHistoryTest {
  private final Map<String, ByteString> entries = new HashMap<>();

  @Test
  void keepsTheLatestReportsInOrderAcrossTerms() {
    for (long timeMillis = 1; timeMillis <= 40; timeMillis++) {
      loadHistory().addReport(LossReport.newBuilder().setTimeMillis(timeMillis).build());
    }
    assertThat(loadHistory().listReports())
        .extracting(LossReport::getTimeMillis)
        .isEqualTo(LongStream.rangeClosed(9, 40).boxed().toList());
  }

  @Test
  void reportWithLongKeysListsFewerRanges() {
    ByteString key = ByteString.copyFrom(new byte[Limits.MAX_ROW_KEY_BYTES]);
    LossReport.Builder report = LossReport.newBuilder().addTableNames("table").setRangeCount(1000);
    for (int index = 0; index < 1000; index++) {
      report.addRangesBuilder().setStartKey(key).setEndKey(key);
    }

    loadHistory().addReport(report.build());

    LossReport stored = loadHistory().listReports().get(0);
    assertThat(stored.getSerializedSize()).isLessThan(MetadataStore.MAX_VALUE_BYTES);
    assertThat(stored.getRangesList()).isNotEmpty();
    assertThat(stored.toBuilder().clearRanges().build()).isEqualTo(report.clearRanges().build());
  }

  private LossHistory loadHistory() {
    return new LossHistory(
        Map.copyOf(entries),
        new MetadataBudget(1 << 30, () -> 0),
        (key, value) -> entries.compute(key, (unused, oldValue) -> value));
  }
}
