package io.rowshard.coordinator.service;

import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ColumnFence;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the schema of a table, drops it or truncates it, each in one batch, and only if the
 * table is unchanged since the client read it. So a repeated or delayed command has no effect.
 */
final class ConditionalTableChanges {
  private static final Logger LOG = LoggerFactory.getLogger(ConditionalTableChanges.class);
  private static final int MAX_COLUMN_FENCE_COUNT = 64;

  /** A repeated restore must not accept a truncated table's successor as the table it created. */
  private static final long NO_CREATION_TOKEN = 0;

  private final Metadata metadata;
  private final Assigner assigner;
  private final TableCommands tables;
  private final List<Table> unpublishedTables;

  ConditionalTableChanges(Metadata metadata, Assigner assigner, TableCommands tables) {
    this.metadata = metadata;
    this.assigner = assigner;
    this.tables = tables;
    unpublishedTables =
        metadata.getTables().stream()
            .filter(table -> table.getInfo().getUnpublished())
            .collect(toCollection(ArrayList::new));
  }

  void applyChange(AdminRequest.ChangeTable command) throws RpcException {
    Table table = metadata.getTable(command.getName());
    if (table == null || table.getInfo().getMapVersion() != command.getExpectedMapVersion()) {
      return;
    }
    switch (command.getChangeCase()) {
      case REPLACE_SCHEMA -> replaceSchema(table, command.getReplaceSchema());
      case DROP_TABLE -> tables.dropTable(table.getInfo().getTableId());
      case TRUNCATE_TABLE -> truncateTable(table, command.getTruncateTable());
      case CHANGE_NOT_SET ->
          throw new RpcException(Code.INVALID_ARGUMENT, "change_table has no known change");
    }
  }

  private void replaceSchema(Table table, AdminRequest.ChangeTable.ReplaceSchema change)
      throws RpcException {
    TableCommands.requireWritable(table);
    TableInfo.Builder info = table.getInfo().toBuilder();
    if (change.hasTimeToLiveMillis()) {
      var options = info.getOptionsBuilder().setTimeToLiveMillis(change.getTimeToLiveMillis());
      info =
          tables.recordCutoffs(table.getInfo()).setOptions(TableCommands.validateOptions(options));
    }
    TableCommands.setSchema(info, change.getSchema(), change.getColumnPrefixesList());
    updateFences(info, change, table.getInfo().getMapVersion() + 1);
    long addedBytes =
        TableCommands.countSchemaBytes(info) - TableCommands.countSchemaBytes(table.getInfo());
    if (addedBytes > 0) {
      metadata.getBudget().checkCapacity(0, addedBytes);
      tables.checkServerCapacity(table, info);
    }
    if (info.hasReplication()
        && !Set.copyOf(info.getColumnPrefixesList())
            .containsAll(table.getInfo().getColumnPrefixesList())) {
      info.getReplicationBuilder().setSchemaPosition(metadata.advanceTick());
    }
    metadata.putTable(table.record.toBuilder().setTable(info));
  }

  private static void updateFences(
      TableInfo.Builder info, AdminRequest.ChangeTable.ReplaceSchema change, long minWriteVersion)
      throws RpcException {
    if (change.hasFencesTable()) {
      info.setMinWriteVersion(change.getFencesTable() ? minWriteVersion : 0);
    }
    Set<ByteString> prefixes = new LinkedHashSet<>(change.getFencedColumnPrefixesList());
    List<ColumnFence> fences = new ArrayList<>(info.getColumnFencesList());
    fences.removeIf(fence -> prefixes.contains(fence.getColumnPrefix()));
    for (ByteString prefix : prefixes) {
      String excess = MutationView.findCellExcess(prefix.size(), 0);
      if (excess != null) {
        throw new RpcException(Code.INVALID_ARGUMENT, "fenced_column_prefixes: " + excess);
      }
      fences.add(
          ColumnFence.newBuilder()
              .setColumnPrefix(prefix)
              .setMinWriteVersion(minWriteVersion)
              .build());
    }
    if (fences.size() > MAX_COLUMN_FENCE_COUNT) {
      // One fence with the empty prefix refuses everything that the oldest ones did.
      fences.subList(0, fences.size() - MAX_COLUMN_FENCE_COUNT).clear();
      fences.set(0, fences.get(0).toBuilder().clearColumnPrefix().build());
    }
    info.clearColumnFences().addAllColumnFences(fences);
  }

  private void truncateTable(Table table, AdminRequest.ChangeTable.TruncateTable change)
      throws RpcException {
    TableCommands.requireWritable(table);
    TableCommands.requireNoStandby(table);
    tables.requireServer();
    TableInfo.Builder info =
        TableInfo.newBuilder()
            .setName(table.getInfo().getName())
            .setOptions(table.getInfo().getOptions())
            .addAllColumnFences(table.getInfo().getColumnFencesList())
            .setUnpublished(true);
    if (table.getInfo().hasQuota()) {
      info.setQuota(table.getInfo().getQuota());
    }
    TableCommands.setSchema(info, change.getSchema(), change.getColumnPrefixesList());
    List<ByteString> splitKeys = change.getPreservesSplits() ? listSplitKeys(table) : List.of();
    tables.dropTable(table);
    Table successor = metadata.putTable(tables.assignIdentity(info), NO_CREATION_TOKEN);
    assigner.createRanges(successor, splitKeys);
    unpublishedTables.add(successor);
    LOG.info("Truncated table '{}' to {} empty ranges", info.getName(), successor.ranges.size());
  }

  static List<ByteString> listSplitKeys(Table table) {
    return table.ranges.stream()
        .map(range -> range.decodeRecord().getStartKey())
        .filter(key -> !key.isEmpty())
        .sorted(ByteString.unsignedLexicographicalComparator())
        .toList();
  }

  /** Publishes each successor of a truncated table for which no server accepts writes any more. */
  void publishTables() {
    for (Table table : unpublishedTables) {
      TableInfo info = table.getInfo();
      if (info.getUnpublished()
          && TableChangeEnforcer.findWaitReason(metadata, info.getMapVersion()) == null) {
        metadata.putTable(table.record.toBuilder().setTable(info.toBuilder().clearUnpublished()));
      }
    }
    unpublishedTables.removeIf(table -> !table.getInfo().getUnpublished());
  }
}
