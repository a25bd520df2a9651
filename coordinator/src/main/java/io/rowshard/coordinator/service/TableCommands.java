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

/** Validates and applies changes to tables. Each may be repeated. */
final class TableCommands {
  private static final Logger LOG = LoggerFactory.getLogger(TableCommands.class);
  private static final Pattern TABLE_NAME = Pattern.compile("[^\\p{Cntrl}]{1,255}");
  private static final int MAX_SPLIT_KEY_COUNT = 250_000;
  private static final int MAX_OPTIONS_BYTES = 64 << 10;

  private final ReferenceClock clock;
  private final Metadata metadata;
  private final Assigner assigner;

  TableCommands(ReferenceClock clock, Metadata metadata, Assigner assigner) {
    this.clock = clock;
    this.metadata = metadata;
    this.assigner = assigner;
  }

  /** Creates the table and all its ranges in one batch. */
  public Table createTable(AdminRequest.CreateTable command) throws RpcException {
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
    if (assigner.listCandidates().isEmpty()) {
      throw new RpcException(Code.UNAVAILABLE, "no server has registered yet");
    }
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

  void alterTable(AdminRequest.AlterTable command) throws RpcException {
    Table table = getLiveTable(command.getTableId());
    TableInfo.Builder info = table.getInfo().toBuilder();
    TableOptions.Builder options = info.getOptions().toBuilder();
    if (command.hasTimeToLiveMillis()) {
      if (options.getTimeToLiveMillis() > 0) {
        long cutoffMillis = clock.readMillis() - options.getTimeToLiveMillis();
        info.setExpiredBeforeMillis(Math.max(info.getExpiredBeforeMillis(), cutoffMillis));
      }
      options.setTimeToLiveMillis(command.getTimeToLiveMillis());
    }
    if (command.hasIdempotencyKeyRetentionMillis()) {
      options.setIdempotencyKeyRetentionMillis(command.getIdempotencyKeyRetentionMillis());
    }
    updateOptions(table, info, options);
  }

  void setGrant(AdminRequest.SetGrant command) throws RpcException {
    Table table = getLiveTable(command.getTableId());
    String name = command.getClientName();
    requireValid(!name.isEmpty(), "client_name must not be empty");
    TableOptions options = table.getInfo().getOptions();
    updateOptions(
        table,
        table.getInfo().toBuilder(),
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

  private void updateOptions(Table table, TableInfo.Builder info, TableOptions.Builder builder)
      throws RpcException {
    TableOptions options = validateOptions(builder);
    if (!options.equals(table.getInfo().getOptions())) {
      metadata.putTable(info.setOptions(options), table.record.getCreationToken());
    }
  }

  /** Deletes the ranges. The table's entry stays in the map, so that every cache learns of it. */
  public void dropTable(int tableId) throws RpcException {
    Table table = metadata.getTable(tableId);
    if (table != null && table.getInfo().getDropped()) {
      return;
    }
    table = getLiveTable(tableId);
    List.copyOf(table.ranges).forEach(assigner::deleteRange);
    metadata.putTable(
        table.getInfo().toBuilder().clearOptions().setDropped(true),
        table.record.getCreationToken());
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
