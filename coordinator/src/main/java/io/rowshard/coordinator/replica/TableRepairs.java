package io.rowshard.coordinator.replica;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.TableInfo;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the repairs after accepted losses. A range stores the number of its table's loss, and the
 * table the number up to which it is repaired, so that one change of the map ends the repair of all
 * ranges, however they have split or merged.
 */
final class TableRepairs {
  private static final Logger LOG = LoggerFactory.getLogger(TableRepairs.class);

  private final Metadata metadata;

  TableRepairs(Metadata metadata) {
    this.metadata = metadata;
  }

  /** Returns the number for a new loss in {@code table}, or 0 before cluster version 2. */
  int computeNextLossNumber(Table table) {
    return metadata.getClusterVersion().isEnabled(Feature.REPAIR_PENDING)
        ? table.findLastLossNumber() + 1
        : 0;
  }

  /** Returns the tables with a range whose lost keys are neither repaired nor expired. */
  List<PendingRepairs.Table> listPendingRepairs() {
    return metadata.getTables().stream()
        .filter(this::isRepairPending)
        .map(
            table ->
                PendingRepairs.Table.newBuilder()
                    .setTableId(table.getInfo().getTableId())
                    .setName(table.getInfo().getName())
                    .setLossNumber(table.findLastLossNumber())
                    .build())
        .toList();
  }

  void finishRepair(PendingRepairs.Table repair) {
    Table table = metadata.getTable(repair.getTableId());
    if (table != null && !table.getInfo().getDropped()) {
      finishRepair(table, Math.min(repair.getLossNumber(), table.findLastLossNumber()));
    }
  }

  void finishRepair(Table table, int lossNumber) {
    if (lossNumber > table.getInfo().getRepairedLossNumber()) {
      LOG.info("The repair of table '{}' is finished", table.describeName());
      metadata.putTable(
          table.record.toBuilder()
              .setTable(table.getInfo().toBuilder().setRepairedLossNumber(lossNumber)));
    }
  }

  private boolean isRepairPending(Table table) {
    TableInfo info = table.getInfo();
    long cutoffMillis = TableExpiry.computeKeyCutoffMillis(info, metadata.getExpiryTimeMillis());
    return table.ranges.stream()
        .map(Range::getLossBound)
        .anyMatch(
            bound ->
                LossBounds.isUnrepaired(bound, info) && bound.getEventTimeMillis() > cutoffMillis);
  }
}
