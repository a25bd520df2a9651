package io.rowshard.coordinator.clock;

import static java.util.Comparator.comparing;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Excludes a forward step of the expiry time from the age of cells, keys or changes. */
public final class ClockStepPauses {
  /** The scope of a pause in which cells age, but idempotency keys and changes do not. */
  static final ExpiryPause OUTAGE = ExpiryPause.newBuilder().setKeysOnly(true).build();

  private ClockStepPauses() {}

  /**
   * Pauses expiry in {@code tables} from {@code startMillis} to {@code endMillis}. {@code scope}
   * has the fields that limit the entries to which the pause applies.
   */
  static void addPauses(
      Metadata metadata,
      Collection<Table> tables,
      long startMillis,
      long endMillis,
      ExpiryPause scope) {
    for (Table table : List.copyOf(tables)) {
      TableRecord.Builder record = table.record.toBuilder();
      StandbyRecord standby = record.getStandby();
      if (standby.getSourceExpiryLagMillis() != 0 || standby.getSourceTimestampLagMillis() != 0) {
        // At a promotion, the pauses for the lag would overlap this one.
        TableInfo info = SourceLag.addLagPauses(table.getInfo(), standby, startMillis);
        record
            .setStandby(SourceLag.clearLag(standby, table.getInfo(), info, startMillis))
            .setTable(info);
      }
      // Overlapping pauses would lower a cutoff that servers have already applied.
      long tableStartMillis =
          record.getTable().getExpiryPausesList().stream()
              .mapToLong(ExpiryPause::getEndMillis)
              .reduce(TableExpiry.computeTableTimeMillis(table.getInfo(), startMillis), Math::max);
      if (tableStartMillis < endMillis) {
        record.getTableBuilder().addExpiryPauses(createPause(scope, tableStartMillis, endMillis));
      }
      if (!record.getTable().equals(table.getInfo())) {
        metadata.putTable(record);
      }
    }
  }

  private static ExpiryPause createPause(ExpiryPause scope, long startMillis, long endMillis) {
    return scope.toBuilder()
        .setStartMillis(startMillis)
        .setEndMillis(endMillis)
        .setClockStep(true)
        .build();
  }

  /**
   * Adds {@code outageMillis} to the age of the cells in each snapshot that was taken during the
   * confirmed gap. A gap keeps its length {@code gapMillis}, which therefore identifies it.
   */
  static void ageSnapshots(Metadata metadata, long gapMillis, long outageMillis) {
    // A capture relies on the servers' keeping what is live at the start of its pause.
    List<Table> tables =
        metadata.getSnapshots().stream()
            .filter(Snapshot::isComplete)
            .flatMap(snapshot -> snapshot.tables().stream())
            .toList();
    for (Table table : tables) {
      ExpiryPause pause = TableExpiry.getSnapshotPause(table.getInfo());
      long lagMillis =
          TimeGap.computeLengthMillis(pause.getClusterTimeMillis(), pause.getStartMillis());
      long endMillis = pause.getStartMillis() + Math.min(outageMillis, lagMillis);
      if (endMillis > pause.getStartMillis()
          && Math.abs(lagMillis - gapMillis) <= TimeGap.MAX_ERROR_MILLIS) {
        TableRecord.Builder record = table.record.toBuilder();
        record
            .getTableBuilder()
            .setExpiryPauses(
                table.getInfo().getExpiryPausesCount() - 1,
                createPause(OUTAGE, pause.getStartMillis(), endMillis))
            .addExpiryPauses(pause.toBuilder().setStartMillis(endMillis));
        metadata.putTable(record);
      }
    }
  }

  /**
   * Returns the pauses of {@code source}, and the other periods in which {@code standby} has paused
   * as outages. A standby's own changes have its own cluster's time, but its cells do not.
   */
  public static List<ExpiryPause> mirrorPauses(TableInfo standby, TableInfo source) {
    List<ExpiryPause> outages =
        listLaterSteps(standby).stream()
            .map(pause -> createPause(OUTAGE, pause.getStartMillis(), pause.getEndMillis()))
            .toList();
    return insertPauses(source, outages).getExpiryPausesList();
  }

  /** Returns the pauses of {@code table} that follow its last restore. */
  private static List<ExpiryPause> listLaterSteps(TableInfo table) {
    int startIndex = table.getExpiryPausesCount();
    while (startIndex > 0 && table.getExpiryPauses(startIndex - 1).getClockStep()) {
      startIndex--;
    }
    return table.getExpiryPausesList().subList(startIndex, table.getExpiryPausesCount());
  }

  /**
   * Returns {@code table} with the parts of {@code steps} that follow its last restore. Where two
   * pauses overlap, one that applies to cells has priority, and then that of {@code table}.
   */
  static TableInfo insertPauses(TableInfo table, List<ExpiryPause> steps) {
    List<ExpiryPause> existingSteps = listLaterSteps(table);
    long restoreMillis = TableExpiry.computeTableTimeMillis(table, 0);
    Stream<ExpiryPause> newSteps =
        steps.stream()
            .map(
                pause ->
                    createPause(
                        pause,
                        Math.max(pause.getStartMillis(), restoreMillis),
                        pause.getEndMillis()));
    RangeMap<Long, ExpiryPause> pausesByTime = TreeRangeMap.create();
    Stream.concat(newSteps, existingSteps.stream())
        .filter(pause -> pause.getStartMillis() < pause.getEndMillis())
        .sorted(comparing(pause -> !pause.getKeysOnly()))
        .forEachOrdered(
            pause ->
                pausesByTime.put(
                    Range.closedOpen(pause.getStartMillis(), pause.getEndMillis()), pause));
    TableInfo.Builder result =
        table.toBuilder()
            .clearExpiryPauses()
            .addAllExpiryPauses(
                table
                    .getExpiryPausesList()
                    .subList(0, table.getExpiryPausesCount() - existingSteps.size()));
    pausesByTime
        .asMapOfRanges()
        .forEach(
            (interval, pause) ->
                result.addExpiryPauses(
                    createPause(pause, interval.lowerEndpoint(), interval.upperEndpoint())));
    return result.build();
  }
}
