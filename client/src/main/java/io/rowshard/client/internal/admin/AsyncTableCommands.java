package io.rowshard.client.internal.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Permission;
import io.rowshard.client.Quota;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.TableState;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.Operation;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The commands of {@link AsyncAdmin} on tables, with their options, change streams, quotas and
 * grants.
 */
public interface AsyncTableCommands {
  CommandRunner getRunner();

  default CompletableFuture<Void> createTable(String table, List<byte[]> splitKeys) {
    return createTable(table, splitKeys, TableOptions.DEFAULT);
  }

  default CompletableFuture<Void> createTable(
      String table, List<byte[]> splitKeys, TableOptions options) {
    return createTable(table, splitKeys, options, ByteString.EMPTY, List.of());
  }

  default CompletableFuture<Void> createTable(
      String table,
      List<byte[]> splitKeys,
      TableOptions options,
      ByteString schema,
      List<ByteString> columnPrefixes) {
    CommandRunner runner = getRunner();
    AdminRequest.CreateTable.Builder command =
        AdminRequest.CreateTable.newBuilder()
            .setName(table)
            .setSchema(schema)
            .addAllColumnPrefixes(columnPrefixes);
    splitKeys.stream()
        .map(ByteString::copyFrom)
        .sorted(ByteString.unsignedLexicographicalComparator())
        .forEach(command::addSplitKeys);
    command
        .getOptionsBuilder()
        .setTimeToLiveMillis(options.timeToLive().toMillis())
        .setIdempotencyKeyRetentionMillis(options.idempotencyKeyRetention().toMillis());
    return runner.runCommand(
        "createTable of table=" + table,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(runner.createToken());
          }
          if (command.build().getSerializedSize() > Limits.MAX_MUTATION_BYTES) {
            operation.fail(
                ErrorCode.INVALID_ARGUMENT,
                MutationView.describeExcess(
                    "split key list",
                    command.build().getSerializedSize(),
                    Limits.MAX_MUTATION_BYTES));
          } else {
            runner.findTable(
                operation,
                table,
                found ->
                    runner.sendCommand(
                        operation,
                        AdminRequest.newBuilder()
                            .setCreateTable(command)
                            .setBaseMapVersion(found.getMapVersion())));
          }
        });
  }

  default CompletableFuture<Void> alterTable(String table, TableOptions options) {
    return alterTable(table, null, options);
  }

  /** Alters a table only if it has {@code expectedOptions}, unless those are null. */
  default CompletableFuture<Void> alterTable(
      String table, @Nullable TableOptions expectedOptions, TableOptions options) {
    return changeTable(
        "alterTable",
        table,
        info -> {
          TableOptions current = describeTable(info).options();
          if (expectedOptions != null
              && !current.equals(expectedOptions)
              && !current.equals(options)) {
            throw new RpcException(
                Code.INVALID_ARGUMENT,
                "the table has %s, expected %s".formatted(current, expectedOptions));
          }
          return AdminRequest.newBuilder()
              .setAlterTable(
                  AdminRequest.AlterTable.newBuilder()
                      .setTableId(info.getTableId())
                      .setTimeToLiveMillis(options.timeToLive().toMillis())
                      .setIdempotencyKeyRetentionMillis(
                          options.idempotencyKeyRetention().toMillis()));
        });
  }

  default CompletableFuture<Void> declareTableOrigin(String table, String origin) {
    CommandRunner runner = getRunner();
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getDeclareOriginBuilder().setTableName(table).setOriginName(origin);
    return runner.runCommand(
        "declareTableOrigin of table=" + table,
        operation ->
            runner.findTable(
                operation,
                table,
                found ->
                    runner.sendCommand(
                        operation, request.setBaseMapVersion(found.getMapVersion()))));
  }

  /** An existing stream keeps its retention, because a shorter one would drop changes. */
  default CompletableFuture<Void> enableChangeStream(String table) {
    return setChangeStream(
        "enableChangeStream",
        table,
        info ->
            info.hasChangeStream()
                ? info.getChangeStream().getRetentionMillis()
                : Admin.DEFAULT_STREAM_RETENTION.toMillis());
  }

  default CompletableFuture<Void> enableChangeStream(String table, Duration retention) {
    checkArgument(
        retention.compareTo(Duration.ofMillis(Limits.MIN_STREAM_RETENTION_MILLIS)) >= 0
            && retention.compareTo(Duration.ofMillis(Limits.MAX_STREAM_RETENTION_MILLIS)) <= 0,
        "retention=%s must be from 1 second to 24 hours",
        retention);
    return setChangeStream("enableChangeStream", table, info -> retention.toMillis());
  }

  default CompletableFuture<Void> disableChangeStream(String table) {
    return setChangeStream("disableChangeStream", table, info -> 0);
  }

  private CompletableFuture<Void> setChangeStream(
      String verb, String table, ToLongFunction<TableInfo> retentionMillis) {
    return changeTable(
        verb,
        table,
        info ->
            AdminRequest.newBuilder()
                .setSetChangeStream(
                    AdminRequest.SetChangeStream.newBuilder()
                        .setTableId(info.getTableId())
                        .setRetentionMillis(retentionMillis.applyAsLong(info))));
  }

  default CompletableFuture<Void> setQuota(String table, Quota quota) {
    AdminRequest.SetQuota.Builder command = AdminRequest.SetQuota.newBuilder();
    command
        .getQuotaBuilder()
        .setRowsPerSecond(quota.rowsPerSecond())
        .setBytesPerSecond(quota.bytesPerSecond());
    return changeQuota("setQuota", table, command);
  }

  default CompletableFuture<Void> deleteQuota(String table) {
    return changeQuota("deleteQuota", table, AdminRequest.SetQuota.newBuilder());
  }

  private CompletableFuture<Void> changeQuota(
      String verb, String table, AdminRequest.SetQuota.Builder command) {
    return changeTable(
        verb,
        table,
        info -> AdminRequest.newBuilder().setSetQuota(command.setTableId(info.getTableId())));
  }

  default CompletableFuture<Map<String, Quota>> listQuotas() {
    return getRunner()
        .runOperation(
            "listQuotas",
            operation -> operation.refreshTables(() -> operation.complete(getCachedQuotas())));
  }

  private Map<String, Quota> getCachedQuotas() {
    Map<String, Quota> quotas = new TreeMap<>();
    getRunner()
        .getCache()
        .getQuotas()
        .forEach(
            (table, quota) ->
                quotas.put(table, new Quota(quota.getRowsPerSecond(), quota.getBytesPerSecond())));
    return quotas;
  }

  default CompletableFuture<Void> dropTable(String table) {
    return changeTable(
        "dropTable",
        table,
        info ->
            AdminRequest.newBuilder()
                .setDropTable(AdminRequest.DropTable.newBuilder().setTableId(info.getTableId())));
  }

  default CompletableFuture<Void> changeTableConditionally(AdminRequest.ChangeTable command) {
    CommandRunner runner = getRunner();
    return runner.runCommand(
        "changeTable of table=" + command.getName(),
        operation ->
            runner.sendCommand(operation, AdminRequest.newBuilder().setChangeTable(command)));
  }

  /** Unlike the other futures, this one completes through {@code dispatcher}. */
  default CompletableFuture<Optional<TableState>> readTableState(
      String table, CallbackDispatcher dispatcher) {
    CommandRunner runner = getRunner();
    long deadlineNanos = runner.getOperations().computeDeadlineNanos();
    Consumer<Operation<Optional<TableState>>> attempt =
        operation -> operation.refreshTables(() -> operation.complete(getCachedState(table)));
    return runner
        .getOperations()
        .submit(
            () ->
                runner
                    .getOperations()
                    .start(() -> "findTable of table=" + table, deadlineNanos, attempt),
            dispatcher);
  }

  private Optional<TableState> getCachedState(String table) {
    return Optional.ofNullable(getRunner().getCache().getTable(table))
        .map(
            info ->
                new TableState(
                    describeTable(info),
                    info.getMapVersion(),
                    info.getSchema().toByteArray(),
                    TableOrigins.getOriginName(info),
                    TableOrigins.getOriginTableId(info),
                    info.getOriginIdLimit()));
  }

  default CompletableFuture<Void> grant(
      String table, String identity, Set<Permission> permissions) {
    Set<Permission> granted = Set.copyOf(permissions);
    return changeGrant(
        "grant", table, identity, /* onlyAdds= */ true, current -> current.addAll(granted));
  }

  default CompletableFuture<Void> revoke(
      String table, String identity, Set<Permission> permissions) {
    Set<Permission> revoked = new HashSet<>(permissions);
    if (revoked.contains(Permission.WRITE)) {
      revoked.add(Permission.UPDATE);
    }
    return changeGrant(
        "revoke", table, identity, /* onlyAdds= */ false, current -> current.removeAll(revoked));
  }

  default CompletableFuture<List<TableDescription>> listTables() {
    CommandRunner runner = getRunner();
    return runner.runOperation(
        "listTables",
        operation ->
            operation.refreshTables(
                () ->
                    operation.complete(
                        runner.getCache().getTables().stream()
                            .map(AsyncTableCommands::describeTable)
                            .toList())));
  }

  default CompletableFuture<Void> changeTable(
      String verb, String table, TableChange.CommandFactory factory) {
    CommandRunner runner = getRunner();
    TableChange change = new TableChange(runner, factory);
    return runner.runCommand(
        verb + " of table=" + table,
        operation ->
            runner.findTable(operation, table, found -> change.sendAttempt(operation, found)));
  }

  private CompletableFuture<Void> changeGrant(
      String verb,
      String table,
      String identity,
      boolean onlyAdds,
      Consumer<Set<Permission>> change) {
    return changeTable(
        verb,
        table,
        info -> {
          Set<Permission> permissions = EnumSet.noneOf(Permission.class);
          permissions.addAll(describeTable(info).grants().getOrDefault(identity, Set.of()));
          boolean hadUpdate = permissions.contains(Permission.UPDATE);
          change.accept(permissions);
          boolean hasUpdate = permissions.contains(Permission.UPDATE);
          boolean hasWrite = permissions.contains(Permission.WRITE);
          if (hasUpdate && !hasWrite) {
            // A coordinator would confirm this command without granting anything.
            throw new RpcException(Code.INVALID_ARGUMENT, "the grant 'update' also needs 'write'");
          }
          return AdminRequest.newBuilder()
              .setSetGrant(
                  AdminRequest.SetGrant.newBuilder()
                      .setTableId(info.getTableId())
                      .setClientName(identity)
                      .setRead(permissions.contains(Permission.READ))
                      .setWrite(hasWrite)
                      .setUpdate(hasUpdate)
                      .setOnlyAdds(onlyAdds)
                      .setRevokesUpdate(hasWrite && hadUpdate && !hasUpdate));
        });
  }

  private static TableDescription describeTable(TableInfo table) {
    var options = table.getOptions();
    SortedMap<String, Set<Permission>> grants = new TreeMap<>();
    BiConsumer<String, Permission> addGrant =
        (identity, permission) ->
            grants
                .computeIfAbsent(identity, key -> EnumSet.noneOf(Permission.class))
                .add(permission);
    options.getReadersList().forEach(identity -> addGrant.accept(identity, Permission.READ));
    options.getWritersList().forEach(identity -> addGrant.accept(identity, Permission.WRITE));
    Sets.difference(Set.copyOf(options.getWritersList()), Set.copyOf(options.getBlindWritersList()))
        .forEach(identity -> addGrant.accept(identity, Permission.UPDATE));
    long retentionMillis = options.getIdempotencyKeyRetentionMillis();
    return new TableDescription(
        table.getTableId(),
        table.getName(),
        new TableOptions(
            Duration.ofMillis(options.getTimeToLiveMillis()),
            retentionMillis == 0
                ? TableOptions.DEFAULT.idempotencyKeyRetention()
                : Duration.ofMillis(retentionMillis)),
        grants);
  }
}
