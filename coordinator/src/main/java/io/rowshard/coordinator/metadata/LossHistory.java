package io.rowshard.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.LossReport;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The reports of the latest losses of data that an operator has accepted, or has risked by a
 * declaration.
 */
public final class LossHistory {
  /** At their largest size, all reports fit in one response. */
  static final int MAX_REPORT_COUNT = 32;

  private final MetadataBudget budget;
  private final BiConsumer<String, @Nullable ByteString> entryWriter;
  private final NavigableMap<Integer, ByteString> reportsById = new TreeMap<>();

  LossHistory(
      Map<String, ByteString> entries,
      MetadataBudget budget,
      BiConsumer<String, @Nullable ByteString> entryWriter) {
    this.budget = budget;
    this.entryWriter = entryWriter;
    entries.forEach(
        (key, value) -> {
          if (key.startsWith(MetadataKeys.LOSS)) {
            indexReport(Integer.parseInt(key.substring(MetadataKeys.LOSS.length())), value);
          }
        });
  }

  /** Returns the reports, oldest first. */
  public List<LossReport> listReports() {
    return reportsById.values().stream()
        .map(value -> MetadataCodec.decode(LossReport.parser(), value))
        .toList();
  }

  /** Returns the ID that the next report will have. */
  public int getNextId() {
    return reportsById.isEmpty() ? 1 : reportsById.lastKey() + 1;
  }

  /** Replaces each report from {@code firstId} on with the result of {@code update}. */
  public void updateReports(int firstId, UnaryOperator<LossReport> update) {
    for (Map.Entry<Integer, ByteString> entry :
        new TreeMap<>(reportsById.tailMap(firstId)).entrySet()) {
      LossReport report = MetadataCodec.decode(LossReport.parser(), entry.getValue());
      LossReport updated = update.apply(report);
      if (!updated.equals(report)) {
        putReport(entry.getKey(), updated);
      }
    }
  }

  public void addReport(LossReport report) {
    putReport(getNextId(), report);
    if (reportsById.size() > MAX_REPORT_COUNT) {
      Map.Entry<Integer, ByteString> oldest = reportsById.pollFirstEntry();
      budget.countRecord(oldest.getValue().size(), -1);
      entryWriter.accept(MetadataKeys.LOSS + oldest.getKey(), null);
    }
  }

  private void putReport(int id, LossReport report) {
    ByteString value = truncateReport(report).toByteString();
    indexReport(id, value);
    entryWriter.accept(MetadataKeys.LOSS + id, value);
  }

  private void indexReport(int id, ByteString value) {
    ByteString previous = reportsById.put(id, value);
    if (previous != null) {
      budget.countRecord(previous.size(), -1);
    }
    budget.countRecord(value.size(), 1);
  }

  /** Only with thousands of tables does a report omit entries, and then names of tables. */
  private static LossReport truncateReport(LossReport original) {
    LossReport report = AffectedRanges.coalesceEntries(original.toBuilder()).build();
    while (report.getSerializedSize() > MetadataStore.MAX_VALUE_BYTES) {
      LossReport.Builder shorter = report.toBuilder();
      if (report.getRangesCount() > 0) {
        shorter
            .clearRanges()
            .addAllRanges(report.getRangesList().subList(0, report.getRangesCount() / 2));
      } else {
        shorter
            .clearTableNames()
            .addAllTableNames(
                report.getTableNamesList().subList(0, report.getTableNamesCount() / 2));
      }
      report = shorter.build();
    }
    return report;
  }
}
