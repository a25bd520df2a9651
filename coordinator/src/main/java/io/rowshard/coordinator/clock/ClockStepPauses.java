package io.rowshard.coordinator.clock;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableRecord;
import java.util.List;

/** Excludes a forward step of the expiry time from the age of cells or idempotency keys. */
final class ClockStepPauses {
  private ClockStepPauses() {}

  /**
   * Pauses expiry in every table from {@code startMillis} to {@code endMillis}. {@code scope} has
   * the fields that limit the entries to which the pause applies.
   */
  static void addPauses(Metadata metadata, long startMillis, long endMillis, ExpiryPause scope) {
    for (Table table : List.copyOf(metadata.getTables())) {
      // Overlapping pauses would lower a cutoff that servers have already applied.
      long tableStartMillis =
          table.getInfo().getExpiryPausesList().stream()
              .mapToLong(ExpiryPause::getEndMillis)
              .reduce(TableExpiry.computeTableTimeMillis(table.getInfo(), startMillis), Math::max);
      if (tableStartMillis < endMillis) {
        TableRecord.Builder record = table.record.toBuilder();
        record
            .getTableBuilder()
            .addExpiryPausesBuilder()
            .mergeFrom(scope)
            .setStartMillis(tableStartMillis)
            .setEndMillis(endMillis)
            .setClockStep(true);
        metadata.putTable(record);
      }
    }
  }
}
