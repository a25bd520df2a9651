package io.rowshard.coordinator.metadata;

import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.LossReport.AffectedRange;
import io.rowshard.protocol.proto.TimeWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Shortens the sorted entries of a {@link LossReport}, which then still cover every lost row. */
public final class AffectedRanges {
  private static final int MAX_ENTRY_COUNT = 1000;

  private AffectedRanges() {}

  /**
   * Merges and widens entries until the report fits its limits, or has one entry for each table.
   */
  public static LossReport.Builder coalesceEntries(LossReport.Builder report) {
    mergeWhileOversized(report, (lower, upper) -> lower.getEndKey().equals(upper.getStartKey()));
    mergeWhileOversized(report, (lower, upper) -> true);
    if (isTooLarge(report)) {
      report.getRangesBuilderList().forEach(entry -> entry.clearStartKey().clearEndKey());
    }
    return report;
  }

  private static boolean isTooLarge(LossReport.Builder report) {
    return report.build().getSerializedSize() > MetadataStore.MAX_VALUE_BYTES;
  }

  /** Each pass merges pairs of entries, so that they keep similar widths. */
  private static void mergeWhileOversized(
      LossReport.Builder report, BiPredicate<AffectedRange, AffectedRange> isMergeable) {
    int previousCount = Integer.MAX_VALUE;
    while (report.getRangesCount() < previousCount
        && (report.getRangesCount() > MAX_ENTRY_COUNT || isTooLarge(report))) {
      List<AffectedRange> entries = List.copyOf(report.getRangesList());
      previousCount = entries.size();
      List<AffectedRange> merged = new ArrayList<>();
      for (int index = 0; index < entries.size(); ) {
        AffectedRange lower = entries.get(index++);
        boolean hasPartner =
            index < entries.size()
                && lower.getTableName().equals(entries.get(index).getTableName())
                && isMergeable.test(lower, entries.get(index));
        merged.add(hasPartner ? mergeEntries(lower, entries.get(index++)) : lower);
      }
      report.clearRanges().addAllRanges(merged);
    }
  }

  private static AffectedRange mergeEntries(AffectedRange lower, AffectedRange upper) {
    AffectedRange.Builder merged =
        lower.toBuilder()
            .setEndKey(upper.getEndKey())
            .setLogAffected(lower.getLogAffected() || upper.getLogAffected())
            .setRunCount(lower.getRunCount() + upper.getRunCount())
            .setRunBytes(lower.getRunBytes() + upper.getRunBytes())
            .setAdditionalRangeCount(
                lower.getAdditionalRangeCount() + 1 + upper.getAdditionalRangeCount());
    if (upper.hasWindow()) {
      merged.setWindow(
          lower.hasWindow()
              ? mergeWindows(lower.getWindow(), upper.getWindow())
              : upper.getWindow());
    }
    return merged.build();
  }

  /** Returns the shortest window that covers both. */
  public static TimeWindow mergeWindows(TimeWindow first, TimeWindow second) {
    boolean hasEnd = first.getEndMillis() != 0 && second.getEndMillis() != 0;
    return TimeWindow.newBuilder()
        .setStartMillis(Math.min(first.getStartMillis(), second.getStartMillis()))
        .setEndMillis(hasEnd ? Math.max(first.getEndMillis(), second.getEndMillis()) : 0)
        .build();
  }
}
