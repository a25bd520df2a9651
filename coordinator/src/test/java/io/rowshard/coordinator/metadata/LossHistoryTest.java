package io.rowshard.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.LossReport.AffectedRange;
import io.rowshard.protocol.proto.TimeWindow;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"1, 1, 8", "2, 3, 8", "2, 2, 2000", "3, 900, 2000"})
  void entriesCoverEveryAffectedRange(int rangeStride, int tableCount, int keyLength) {
    LossReport.Builder report = LossReport.newBuilder();
    for (int tableIndex = 0; tableIndex < tableCount; tableIndex++) {
      for (int index = 0; index < 2_700 / tableCount; index++) {
        report
            .addRangesBuilder()
            .setTableName("table-" + tableIndex)
            .setStartKey(createKey(index * rangeStride, keyLength))
            .setEndKey(createKey(index * rangeStride + 1, keyLength))
            .setWindow(TimeWindow.newBuilder().setStartMillis(index).setEndMillis(index + 1));
      }
    }

    loadHistory().addReport(report.build());

    List<AffectedRange> stored = loadHistory().listReports().get(0).getRangesList();
    assertThat(stored).hasSizeLessThanOrEqualTo(1_000);
    assertThat(report.getRangesList())
        .allMatch(range -> stored.stream().anyMatch(entry -> coversRange(entry, range)));
    assertThat(stored.stream().mapToInt(entry -> 1 + entry.getAdditionalRangeCount()).sum())
        .isEqualTo(report.getRangesCount());
  }

  private static ByteString createKey(int index, int length) {
    return ByteString.copyFrom(ByteBuffer.allocate(length).putInt(index).array());
  }

  private static boolean coversRange(AffectedRange entry, AffectedRange range) {
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    return entry.getTableName().equals(range.getTableName())
        && order.compare(entry.getStartKey(), range.getStartKey()) <= 0
        && (entry.getEndKey().isEmpty() || order.compare(entry.getEndKey(), range.getEndKey()) >= 0)
        && entry.getWindow().getStartMillis() <= range.getWindow().getStartMillis()
        && entry.getWindow().getEndMillis() >= range.getWindow().getEndMillis();
  }

  private LossHistory loadHistory() {
    return new LossHistory(
        Map.copyOf(entries),
        new MetadataBudget(1 << 30, () -> 0),
        (key, value) -> entries.compute(key, (unused, oldValue) -> value));
  }
}
