package io.rowshard.client;

import com.google.protobuf.ByteString;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.proto.AdminRequest.ChangeTable;
import io.rowshard.protocol.proto.Empty;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * For the HBase adapter, not for applications. Administers tables together with their schemas:
 * opaque values of up to 128 KiB, which snapshots and backups keep. Thread-safe.
 *
 * <p>A change needs role admin. It has no effect, and returns normally, unless the table still has
 * the version of {@code expected}. So the caller learns the outcome from {@link #findTable}.
 */
public final class SchemaAdmin {
  /** A schema, with the part of it that servers enforce. */
  public static final class EncodedSchema {
    private final ByteString value;
    private final List<ByteString> columnPrefixes;

    /**
     * Unless {@code columnPrefixes} is empty, servers refuse a mutation for an earlier {@linkplain
     * Mutation#setTableVersion version} if it changes or tests a column that starts with none.
     */
    public EncodedSchema(byte[] value, List<byte[]> columnPrefixes) {
      this.value = ByteString.copyFrom(value);
      this.columnPrefixes = columnPrefixes.stream().map(ByteString::copyFrom).toList();
    }
  }

  private final AsyncAdmin admin;
  private final CallbackDispatcher dispatcher;

  SchemaAdmin(AsyncAdmin admin, CallbackDispatcher dispatcher) {
    this.admin = admin;
    this.dispatcher = dispatcher;
  }

  /** Reads one table as {@link Admin#listTables} does, from any server. */
  public CompletableFuture<Optional<TableState>> findTable(String table) {
    return admin.readTableState(table, dispatcher);
  }

  /** Like {@link Admin#createTable}. The table is never visible without {@code schema}. */
  public void createTable(
      String table, List<byte[]> splitKeys, TableOptions options, EncodedSchema schema) {
    Blocking.await(
        admin.createTable(table, splitKeys, options, schema.value, schema.columnPrefixes));
  }

  /**
   * Replaces the schema, and atomically the time to live unless {@code timeToLive} is null. Servers
   * then refuse a mutation for an earlier {@linkplain Mutation#setTableVersion version} if it
   * changes or tests a column that starts with one of {@code fencedPrefixes}.
   */
  public void replaceSchema(
      TableState expected,
      EncodedSchema schema,
      @Nullable Duration timeToLive,
      List<byte[]> fencedPrefixes) {
    var change =
        ChangeTable.ReplaceSchema.newBuilder()
            .setSchema(schema.value)
            .addAllColumnPrefixes(schema.columnPrefixes);
    fencedPrefixes.forEach(prefix -> change.addFencedColumnPrefixes(ByteString.copyFrom(prefix)));
    if (timeToLive != null) {
      change.setTimeToLiveMillis(timeToLive.toMillis());
    }
    sendChange(expected, ChangeTable.newBuilder().setReplaceSchema(change));
  }

  /**
   * Replaces the schema. If {@code isFenced}, servers refuse every mutation for an earlier
   * {@linkplain Mutation#setTableVersion version}, until a call with false.
   */
  public void setTableFence(TableState expected, EncodedSchema schema, boolean isFenced) {
    var change =
        ChangeTable.ReplaceSchema.newBuilder()
            .setSchema(schema.value)
            .addAllColumnPrefixes(schema.columnPrefixes)
            .setFencesTable(isFenced);
    sendChange(expected, ChangeTable.newBuilder().setReplaceSchema(change));
  }

  /** Returns when all servers enforce the committed changes of {@code table}, by any caller. */
  public void waitUntilEnforced(String table) {
    // No table has version 0, and a command without effect waits like any other.
    Blocking.await(admin.changeTableConditionally(ChangeTable.newBuilder().setName(table).build()));
  }

  /** Deletes a table and its data. */
  public void dropTable(TableState expected) {
    sendChange(expected, ChangeTable.newBuilder().setDropTable(Empty.getDefaultInstance()));
  }

  /**
   * Replaces a table with an empty one that has {@code schema}, and the same name, options and
   * grants. Clients briefly find no table, but the cluster completes the change without the caller.
   */
  public void truncateTable(TableState expected, EncodedSchema schema, boolean preservesSplits) {
    var change =
        ChangeTable.TruncateTable.newBuilder()
            .setSchema(schema.value)
            .addAllColumnPrefixes(schema.columnPrefixes)
            .setPreservesSplits(preservesSplits);
    sendChange(expected, ChangeTable.newBuilder().setTruncateTable(change));
  }

  private void sendChange(TableState expected, ChangeTable.Builder command) {
    command.setName(expected.description().name()).setExpectedMapVersion(expected.version());
    Blocking.await(admin.changeTableConditionally(command.build()));
  }
}
