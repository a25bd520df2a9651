package io.rowshard.coordinator.clock;

import io.rowshard.coordinator.clock.ClockVote.Interval;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableRecord;
import java.util.List;

/**
 * Excludes a forward step of the clocks from the age of cells and idempotency keys. While a step is
 * rejected, their timestamps lag by its length, so accepting it would shorten their lifetimes.
 */
final class ClockStepPauses {
  private ClockStepPauses() {}

  /**
   * Stores {@code rejectedStepMillis}, or adds expiry pauses if {@code time} includes the stored
   * step. Returns whether the expiry time may advance to {@code time}.
   */
  static boolean applyVote(Metadata metadata, ClusterTime time, long rejectedStepMillis) {
    long storedStepMillis = metadata.getRejectedStepMillis();
    if (rejectedStepMillis > storedStepMillis) {
      metadata.setRejectedStepMillis(rejectedStepMillis);
    }
    if (rejectedStepMillis != 0 || storedStepMillis == 0) {
      return true;
    }
    long nowMillis = time.getEarliestMillis();
    if (nowMillis == 0 || !new Interval(nowMillis, time.getLatestMillis()).isWithinTolerance()) {
      return false;
    }
    long lengthMillis = Math.min(storedStepMillis, nowMillis - metadata.getExpiryTimeMillis());
    // A shorter gap contains no step: the clocks have returned to the measured time.
    if (lengthMillis > ClockStepDetector.MAX_ERROR_MILLIS) {
      for (Table table : List.copyOf(metadata.getTables())) {
        addPause(metadata, table, nowMillis - lengthMillis, nowMillis);
      }
    }
    metadata.setRejectedStepMillis(0);
    return true;
  }

  private static void addPause(
      Metadata metadata, Table table, long minStartMillis, long endMillis) {
    // Overlapping pauses would lower a cutoff that servers have already applied.
    long startMillis =
        table.getInfo().getExpiryPausesList().stream()
            .mapToLong(ExpiryPause::getEndMillis)
            .reduce(TableExpiry.computeTableTimeMillis(table.getInfo(), minStartMillis), Math::max);
    if (startMillis < endMillis) {
      TableRecord.Builder record = table.record.toBuilder();
      record
          .getTableBuilder()
          .addExpiryPausesBuilder()
          .setStartMillis(startMillis)
          .setEndMillis(endMillis)
          .setClockStep(true);
      metadata.putTable(record);
    }
  }
}
