package io.rowshard.coordinator.service;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates and applies changes to tables. Each may be repeated. {@code baseVersion} is the map
 * version from which the client built a command, which must not override any later change.
 */
final class TableCommands {
  private static final Logger LOG = LoggerFactory.getLogger(TableCommands.class);
  private static final Pattern TABLE_NAME = Pattern.compile("[^\\p{Cntrl}]{1,255}");
  private static final int MAX_SPLIT_KEY_COUNT = 250_000;
  private static final int MAX_OPTIONS_BYTES = 64 << 10;

  private final Metadata metadata;
  private final Assigner assigner;

  TableCommands(Metadata metadata, Assigner assigner) {
    this.metadata = metadata;
    this.assigner = assigner;
  }

  /** Creates the table and all its ranges in one batch. */
  public Table createTable(AdminRequest.CreateTable command, long baseVersion) throws RpcException {
    String name = command.getName();
    Table existing = metadata.getTable(name);
    if (existing != null) {
      if (existing.record.getCreationToken() != command.getToken()) {
        throw new RpcException(Code.ALREADY_EXISTS, "table '" + name + "' already exists");
      }
      return existing;
    }
    requireValid(
        TABLE_NAME.matcher(name).matches(),
        "a table name must have 1 to 255 characters and no control character");
    TableOptions options = validateOptions(command.getOptions().toBuilder());
    List<ByteString> splitKeys = sortSplitKeys(command.getSplitKeysList());
    // Each split key is the end of one range and the start of the next.
    long keyBytes = 2 * splitKeys.stream().mapToLong(ByteString::size).sum();
    metadata
        .getBudget()
        .checkCapacity(splitKeys.size() + 1, keyBytes + options.getSerializedSize());
    if (assigner.listCandidates().isEmpty()) {
      throw new RpcException(Code.UNAVAILABLE, "no server has registered yet");
    }
    // Otherwise a former owner could still accept writes for a dropped table of the same name.
    String waitReason =
        TableChangeEnforcer.findWaitReason(metadata, metadata.getTableDropVersion());
    if (waitReason != null) {
      throw new RpcException(Code.UNAVAILABLE, waitReason);
    }
    requireUnchanged(metadata.getTableDropVersion(), baseVersion);
    Table table =
        metadata.putTable(
            TableInfo.newBuilder()
                .setTableId(metadata.allocateTableId())
                .setName(name)
                .setOptions(options),
            command.getToken());
    assigner.createRanges(table, splitKeys);
    LOG.info("Created table '{}' with {} ranges", name, table.ranges.size());
    return table;
  }

  private static List<ByteString> sortSplitKeys(List<ByteString> keys) throws RpcException {
    requireValid(
        keys.size() <= MAX_SPLIT_KEY_COUNT,
        keys.size() + " split keys exceed the limit of " + MAX_SPLIT_KEY_COUNT);
    Set<ByteString> sortedKeys = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    for (int index = 0; index < keys.size(); index++) {
      ByteString key = keys.get(index);
      if (key.isEmpty() || key.size() > Limits.MAX_ROW_KEY_BYTES) {
        throw new RpcException(
            Code.INVALID_ARGUMENT,
            "the split key at index %d has %d bytes, but must have 1 to %d"
                .formatted(index, key.size(), Limits.MAX_ROW_KEY_BYTES));
      }
      if (!sortedKeys.add(key)) {
        throw new RpcException(
            Code.INVALID_ARGUMENT, "the split key at index " + index + " is a duplicate");
      }
    }
    return List.copyOf(sortedKeys);
  }

  void alterTable(AdminRequest.AlterTable command, long baseVersion) throws RpcException {
    Table table = getLiveTable(command.getTableId());
    TableOptions.Builder options = table.getInfo().getOptions().toBuilder();
    if (command.hasTimeToLiveMillis()) {
      options.setTimeToLiveMillis(command.getTimeToLiveMillis());
    }
    if (command.hasIdempotencyKeyRetentionMillis()) {
      options.setIdempotencyKeyRetentionMillis(command.getIdempotencyKeyRetentionMillis());
    }
    updateOptions(table, baseVersion, options);
  }

  void setGrant(AdminRequest.SetGrant command, long baseVersion) throws RpcException {
    Table table = getLiveTable(command.getTableId());
    String name = command.getClientName();
    requireValid(!name.isEmpty(), "client_name must not be empty");
    TableOptions options = table.getInfo().getOptions();
    if ((command.getRead() && !options.getReadersList().contains(name))
        || (command.getWrite() && !options.getWritersList().contains(name))) {
      metadata.getBudget().checkCapacity(0, 2L * command.getSerializedSize());
    }
    updateOptions(
        table,
        baseVersion,
        options.toBuilder()
            .clearReaders()
            .addAllReaders(setMembership(options.getReadersList(), name, command.getRead()))
            .clearWriters()
            .addAllWriters(setMembership(options.getWritersList(), name, command.getWrite())));
  }

  private static Set<String> setMembership(List<String> names, String name, boolean member) {
    Set<String> result = new TreeSet<>(names);
    if (member) {
      result.add(name);
    } else {
      result.remove(name);
    }
    return result;
  }

  private void updateOptions(Table table, long baseVersion, TableOptions.Builder builder)
      throws RpcException {
    TableOptions options = validateOptions(builder);
    if (!options.equals(table.getInfo().getOptions())) {
      requireUnchanged(table.getInfo().getMapVersion(), baseVersion);
      metadata.putTable(
          recordCutoffs(table.getInfo()).setOptions(options), table.record.getCreationToken());
    }
  }

  /** Keeps everything expired that has expired under the options of {@code info}. */
  private TableInfo.Builder recordCutoffs(TableInfo info) {
    TableInfo.Builder builder = info.toBuilder();
    long timeToLiveMillis = info.getOptions().getTimeToLiveMillis();
    if (timeToLiveMillis > 0) {
      builder.setExpiredBeforeMillis(
          Math.max(
              info.getExpiredBeforeMillis(), metadata.getExpiryTimeMillis() - timeToLiveMillis));
    }
    long retentionMillis = info.getOptions().getIdempotencyKeyRetentionMillis();
    return builder.setKeysExpiredBeforeMillis(
        Math.max(
            info.getKeysExpiredBeforeMillis(), metadata.getExpiryTimeMillis() - retentionMillis));
  }

  /** A client that still waits builds the command again. A delayed copy ends here. */
  private static void requireUnchanged(long changeVersion, long baseVersion) throws RpcException {
    if (changeVersion > baseVersion) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "the command has base_map_version=%d, but a table has changed at map_version=%d"
              .formatted(baseVersion, changeVersion));
    }
  }

  /** Deletes the ranges. The table's entry stays in the map until it is pruned. */
  public void dropTable(int tableId) throws RpcException {
    Table table = metadata.getTable(tableId);
    if (table == null ? metadata.isTableIdIssued(tableId) : table.getInfo().getDropped()) {
      return;
    }
    table = getLiveTable(tableId);
    // The change comes first, so that it retains the closed logs that only these ranges need.
    metadata.putTable(
        table.getInfo().toBuilder().clearOptions().setDropped(true),
        table.record.getCreationToken());
    List.copyOf(table.ranges).forEach(assigner::deleteRange);
    LOG.info("Dropped table '{}'", table.getInfo().getName());
  }

  private Table getLiveTable(int tableId) throws RpcException {
    Table table = metadata.getTable(tableId);
    if (table == null || table.getInfo().getDropped()) {
      throw new RpcException(Code.NOT_FOUND, "no table has table_id=" + tableId);
    }
    return table;
  }

  private static TableOptions validateOptions(TableOptions.Builder builder) throws RpcException {
    if (builder.getIdempotencyKeyRetentionMillis() == 0) {
      builder.setIdempotencyKeyRetentionMillis(Limits.DEFAULT_KEY_RETENTION_MILLIS);
    }
    TableOptions options = builder.build();
    requireValid(
        options.getTimeToLiveMillis() >= 0,
        "time_to_live_millis=" + options.getTimeToLiveMillis() + " must not be negative");
    requireValid(
        options.getIdempotencyKeyRetentionMillis() > 0,
        "idempotency_key_retention_millis="
            + options.getIdempotencyKeyRetentionMillis()
            + " must not be negative");
    requireValid(
        options.getSerializedSize() <= MAX_OPTIONS_BYTES,
        "a table's grants exceed the limit of " + MAX_OPTIONS_BYTES + " bytes");
    return options;
  }

  private static void requireValid(boolean condition, String message) throws RpcException {
    if (!condition) {
      throw new RpcException(Code.INVALID_ARGUMENT, message);
    }
  }
}
