package io.rowshard.coordinator.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.ServerRangeBudget;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.MapHeap;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.cluster.WriteQuotas;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableInfoOrBuilder;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.protocol.proto.WriteQuota;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates and applies changes to tables. Each may be repeated. {@code baseVersion} is the map
 * version from which the client built a command, which must not override any later change.
 */
final class TableCommands {
  private static final Logger LOG = LoggerFactory.getLogger(TableCommands.class);
  private static final int MAX_SPLIT_KEY_COUNT = 250_000;
  private static final int MAX_OPTIONS_BYTES = 64 << 10;
  private static final int MAX_SCHEMA_BYTES = 128 << 10;

  private final Metadata metadata;
  private final Assigner assigner;

  TableCommands(Metadata metadata, Assigner assigner) {
    this.metadata = metadata;
    this.assigner = assigner;
  }

  /** Creates the table and all its ranges in one batch. */
  public Table createTable(AdminRequest.CreateTable command, long baseVersion) throws RpcException {
    Table existing = findCreatedTable(command.getName(), command.getToken());
    if (existing != null) {
      return existing;
    }
    TableOptions options = validateOptions(command.getOptions().toBuilder());
    TableInfo.Builder info = TableInfo.newBuilder().setName(command.getName()).setOptions(options);
    setSchema(info, command.getSchema(), command.getColumnPrefixesList());
    List<ByteString> splitKeys = sortSplitKeys(command.getSplitKeysList());
    // Each split key is the end of one range and the start of the next.
    long keyBytes = 2 * splitKeys.stream().mapToLong(ByteString::size).sum();
    metadata
        .getBudget()
        .checkCapacity(
            splitKeys.size() + 1, keyBytes + options.getSerializedSize() + countSchemaBytes(info));
    metadata
        .getBudget()
        .getServerBudget()
        .checkCapacity(
            splitKeys.size() + 1,
            ServerRangeBudget.estimateEmptyRangeBytes(splitKeys.size() + 1, keyBytes),
            MapHeap.estimateTableBytes(info.build())
                + MapHeap.estimateRouteBytes(splitKeys.size() + 1, keyBytes / 2));
    checkCanAddTables(baseVersion);
    Table table = addTable(info, command.getToken());
    assigner.createRanges(table, splitKeys);
    LOG.info("Created table '{}' with {} ranges", command.getName(), table.ranges.size());
    return table;
  }

  /**
   * Returns the table that an earlier command with {@code token} created, or null if {@code name}
   * is free.
   */
  @Nullable Table findCreatedTable(String name, long token) throws RpcException {
    validateName("table", name);
    Table existing = metadata.getTable(name);
    if (existing != null && existing.record.getCreationToken() != token) {
      throw new RpcException(Code.ALREADY_EXISTS, "table '" + name + "' already exists");
    }
    return existing;
  }

  static void validateName(String kind, String name) throws RpcException {
    requireValid(
        Limits.TABLE_NAME.matcher(name).matches(),
        "a " + kind + " name must have 1 to 255 characters and no control character");
  }

  /** Must precede the first {@link #addTable} of a command, whose changes cannot be undone. */
  void checkCanAddTables(long baseVersion) throws RpcException {
    requireServer();
    // Otherwise a former owner could still accept writes for a dropped table of the same name.
    String waitReason =
        TableChangeEnforcer.findWaitReason(metadata, metadata.getTableDropVersion());
    if (waitReason != null) {
      throw new RpcException(Code.UNAVAILABLE, waitReason);
    }
    requireUnchanged(metadata.getTableDropVersion(), baseVersion);
  }

  /** Stores a table under a new ID. The caller creates its ranges. */
  Table addTable(TableInfo.Builder info, long token) {
    return metadata.putTable(assignIdentity(info.clearUnpublished()), token);
  }

  /** Gives {@code info} a new ID and its creation time. */
  TableInfo.Builder assignIdentity(TableInfo.Builder info) {
    boolean storesTime = metadata.getClusterVersion().isEnabled(Feature.TABLE_CREATION_TIMES);
    return info.setTableId(metadata.allocateTableId())
        .setCreatedMillis(storesTime ? metadata.getExpiryTimeMillis() : 0);
  }

  void requireServer() throws RpcException {
    if (assigner.listCandidates().isEmpty()) {
      throw new RpcException(Code.UNAVAILABLE, "no server has registered yet");
    }
  }

  /** Validates {@code schema} and {@code columnPrefixes}, and replaces both in {@code info}. */
  static void setSchema(TableInfo.Builder info, ByteString schema, List<ByteString> columnPrefixes)
      throws RpcException {
    requireValid(
        schema.size() <= MAX_SCHEMA_BYTES,
        "a schema of %d bytes exceeds the limit of %d".formatted(schema.size(), MAX_SCHEMA_BYTES));
    long prefixBytes = countPrefixBytes(columnPrefixes);
    requireValid(
        prefixBytes <= MAX_SCHEMA_BYTES,
        "column_prefixes of %d bytes exceed the limit of %d"
            .formatted(prefixBytes, MAX_SCHEMA_BYTES));
    info.setSchema(schema).clearColumnPrefixes().addAllColumnPrefixes(columnPrefixes);
  }

  static long countSchemaBytes(TableInfoOrBuilder info) {
    return info.getSchema().size() + countPrefixBytes(info.getColumnPrefixesList());
  }

  private static long countPrefixBytes(List<ByteString> columnPrefixes) {
    return columnPrefixes.stream().mapToLong(CodedOutputStream::computeBytesSizeNoTag).sum();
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

  /** Sets the origin of the table with the command's name, and of its copies in snapshots. */
  void declareOrigin(AdminRequest.DeclareOrigin command, long baseVersion) throws RpcException {
    metadata.getClusterVersion().checkEnabled(Feature.RESTORE_ORIGIN_RULES);
    validateName("table", command.getOriginName());
    List<Table> namedTables =
        metadata
            .streamStoredTables()
            .filter(table -> table.getInfo().getName().equals(command.getTableName()))
            .toList();
    if (namedTables.isEmpty()) {
      throw new RpcException(
          Code.NOT_FOUND, "table '" + command.getTableName() + "' does not exist");
    }
    List<Table> restoredTables =
        namedTables.stream()
            .filter(table -> TableOrigins.hasUnrecordedRestore(table.getInfo()))
            .toList();
    requireValid(
        !restoredTables.isEmpty(),
        "the origin of table '%s' is recorded as '%s', and cannot be changed"
            .formatted(
                command.getTableName(), TableOrigins.getOriginName(namedTables.get(0).getInfo())));
    for (Table table : restoredTables) {
      requireUnchanged(table.getInfo().getMapVersion(), baseVersion);
    }
    for (Table table : restoredTables) {
      metadata.putTable(
          table.record.toBuilder()
              .setTable(TableOrigins.declareOrigin(table.getInfo(), command.getOriginName())));
    }
  }

  void setGrant(AdminRequest.SetGrant command, long baseVersion) throws RpcException {
    Table table = getLiveTable(command.getTableId());
    String name = command.getClientName();
    requireValid(!name.isEmpty(), "client_name must not be empty");
    if (command.getRevokesUpdate()) {
      metadata.getClusterVersion().checkEnabled(Feature.UPDATE_GRANT);
    }
    TableOptions options = table.getInfo().getOptions();
    boolean wasBlind = options.getBlindWritersList().contains(name);
    boolean isBlind =
        metadata.getClusterVersion().isEnabled(Feature.UPDATE_GRANT)
            && command.getWrite()
            && (command.hasUpdate() ? !command.getUpdate() : wasBlind);
    TableOptions.Builder changed =
        options.toBuilder()
            .clearReaders()
            .addAllReaders(setMembership(options.getReadersList(), name, command.getRead()))
            .clearWriters()
            .addAllWriters(setMembership(options.getWritersList(), name, command.getWrite()))
            .clearBlindWriters()
            .addAllBlindWriters(setMembership(options.getBlindWritersList(), name, isBlind));
    if ((isBlind && !wasBlind)
        || (command.getRead() && !options.getReadersList().contains(name))
        || (command.getWrite() && !options.getWritersList().contains(name))) {
      metadata.getBudget().checkCapacity(0, 3L * command.getSerializedSize());
      checkServerCapacity(table, table.getInfo().toBuilder().setOptions(changed));
    }
    updateOptions(table, baseVersion, changed);
  }

  void setQuota(AdminRequest.SetQuota command, long baseVersion) throws RpcException {
    metadata.getClusterVersion().checkEnabled(Feature.QUOTAS);
    Table table = getLiveTable(command.getTableId());
    TableInfo.Builder info = table.getInfo().toBuilder().clearQuota();
    if (command.hasQuota()) {
      WriteQuota quota = command.getQuota();
      requireValid(
          WriteQuotas.isValid(quota),
          "one of rows_per_second=%d and bytes_per_second=%d must be positive, and the other 0"
              .formatted(quota.getRowsPerSecond(), quota.getBytesPerSecond()));
      info.setQuota(quota);
      if (!table.getInfo().hasQuota()) {
        checkServerCapacity(table, info);
      }
    }
    requireUnchanged(table.getInfo().getMapVersion(), baseVersion);
    metadata.putTable(table.record.toBuilder().setTable(info));
  }

  void checkServerCapacity(Table table, TableInfo.Builder changed) throws RpcException {
    metadata.getBudget().getServerBudget().checkTableChange(table.getInfo(), changed.build());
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
    requireWritable(table);
    TableOptions options = validateOptions(builder);
    // A current command without effect also takes a version, which bars older, delayed ones.
    boolean isCurrent =
        baseVersion != Long.MAX_VALUE && table.getInfo().getMapVersion() <= baseVersion;
    if (isCurrent || !options.equals(table.getInfo().getOptions())) {
      requireUnchanged(table.getInfo().getMapVersion(), baseVersion);
      metadata.putTable(
          table.record.toBuilder().setTable(recordCutoffs(table.getInfo()).setOptions(options)));
    }
  }

  /**
   * Makes the owners purge all that is obsolete or expired now. {@code timeMillis} is the vote's.
   */
  void startPurge(String name, long baseVersion, long timeMillis) throws RpcException {
    startPurge(name, baseVersion, timeMillis, /* followsMarkers= */ false);
  }

  /** With {@code followsMarkers}, the delete markers that this purge keeps do not concern it. */
  void startPurge(String name, long baseVersion, long timeMillis, boolean followsMarkers)
      throws RpcException {
    Table table = PurgeService.findPurgeableTable(metadata, name);
    if (table != null && table.getInfo().getPurgeVersion() <= baseVersion) {
      requireClusterTime(timeMillis);
      // A standby has the cutoffs of its primary's purge. Its own clock could expire live cells.
      TableInfo.Builder info =
          ReplicationRoles.isStandby(table.getInfo())
              ? table.getInfo().toBuilder()
              : recordCutoffs(table.getInfo());
      metadata.putTable(
          PurgePeers.recordPeer(table.record)
              .setPurgeUnfinished(true)
              .setPurgeFollowsMarkers(followsMarkers)
              .setPurgePrecedesExpiry(isExpiryLate(table.getInfo(), timeMillis))
              .setTable(info.setPurgeVersion(metadata.getMap().getVersion() + 1)));
      LOG.info("Started a purge of table '{}'", name);
    }
  }

  /** Only the primary's purge covers both clusters. A table can lose that role during its own. */
  void requireNoPrimary(String name) throws RpcException {
    Table table = metadata.getTable(name);
    if (table != null
        && table.getInfo().hasReplication()
        && !ReplicationRoles.isSource(table.getInfo())) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          ReplicationRoles.describeReadOnly(table.getInfo())
              + (ReplicationRoles.isStandby(table.getInfo())
                  ? "; purge the table there, which purges this standby too"
                  : "; run 'replication rejoin' here, and purge the table there, which then purges both"));
    }
  }

  /** Before a term's first vote, the expiry time omits the period without a coordinator. */
  private static void requireClusterTime(long timeMillis) throws RpcException {
    if (timeMillis == 0) {
      throw new RpcException(Code.UNAVAILABLE, "the cluster time is not known yet");
    }
  }

  /** Returns whether a cutoff of {@code info} is below its value at the voted time. */
  boolean isExpiryLate(TableInfo info, long timeMillis) {
    TableInfo.Builder cutoffs = recordCutoffs(info);
    long dueMillis = timeMillis - TableExpiry.STEP_MILLIS;
    return cutoffs.getExpiredBeforeMillis() < TableExpiry.computeRowCutoffMillis(info, dueMillis)
        || cutoffs.getKeysExpiredBeforeMillis()
            < TableExpiry.computeKeyCutoffMillis(info, dueMillis);
  }

  /** Keeps everything expired that has expired under the options of {@code info}. */
  TableInfo.Builder recordCutoffs(TableInfo info) {
    long expiryTimeMillis = metadata.getExpiryTimeMillis();
    long rowCutoffMillis = TableExpiry.computeRowCutoffMillis(info, expiryTimeMillis);
    TableInfo.Builder builder = info.toBuilder();
    if (info.hasMinTimestampMillis()) {
      builder.setMinTimestampMillis(TableExpiry.computeMinTimestampMillis(info, rowCutoffMillis));
    }
    return builder
        .setExpiredBeforeMillis(rowCutoffMillis)
        .setKeysExpiredBeforeMillis(TableExpiry.computeKeyCutoffMillis(info, expiryTimeMillis));
  }

  /** A client that still waits builds the command again. A delayed copy ends here. */
  static void requireUnchanged(long changeVersion, long baseVersion) throws RpcException {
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
    requireNoStandby(getLiveTable(tableId));
    dropTable(getLiveTable(tableId));
  }

  /** A dropped table's record is later pruned, so the snapshots of its origin keep its name. */
  private void markRelatedSnapshots(Table table) {
    String name = table.getInfo().getName();
    for (Snapshot snapshot : metadata.getSnapshots()) {
      for (Table copy : snapshot.tables()) {
        boolean isRelated =
            (!table.getInfo().getOriginName().isEmpty() && copy.isRelatedTo(table))
                || TableOrigins.hasUnknownOrigin(table.getInfo());
        if (isRelated && !copy.wasRestoredAs(name) && copy.admitsRestoredName()) {
          metadata.putMembership(
              copy, copy.record.getSnapshot().toBuilder().addRestoredNames(name));
        }
      }
    }
  }

  /** A standby outlives its primary, so an operator must end their replication first. */
  static void requireNoStandby(Table table) throws RpcException {
    requireValid(
        !ReplicationRoles.isSource(table.getInfo()),
        "table '%s' has a standby; run 'replication delete' first"
            .formatted(table.getInfo().getName()));
  }

  /** The options of a standby are those of its primary. */
  static void requireWritable(Table table) throws RpcException {
    if (ReplicationRoles.isReadOnly(table.getInfo())) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, ReplicationRoles.describeReadOnly(table.getInfo()));
    }
  }

  void dropTable(Table table) {
    if (!table.isInSnapshot()) {
      markRelatedSnapshots(table);
    }
    // The change comes first, so that it retains the closed logs that only these ranges need.
    metadata.putTable(
        table.record.toBuilder()
            .setTable(
                table.getInfo().toBuilder()
                    .clearOptions()
                    .clearSchema()
                    .clearColumnPrefixes()
                    .clearChangeStream()
                    .clearQuota()
                    .clearReplication()
                    .clearUnpublished()
                    .setDropped(true)));
    List.copyOf(table.ranges).forEach(assigner::deleteRange);
    LOG.info("Dropped table '{}'", table.describeName());
  }

  Table getLiveTable(int tableId) throws RpcException {
    Table table = metadata.getTable(tableId);
    if (table == null || table.getInfo().getDropped() || table.isInSnapshot()) {
      throw new RpcException(Code.NOT_FOUND, "no table has table_id=" + tableId);
    }
    return table;
  }

  static TableOptions validateOptions(TableOptions.Builder builder) throws RpcException {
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

  static void requireValid(boolean condition, String message) throws RpcException {
    if (!condition) {
      throw new RpcException(Code.INVALID_ARGUMENT, message);
    }
  }
}
