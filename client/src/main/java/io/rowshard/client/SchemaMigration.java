package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.SchemaAdmin.EncodedSchema;
import io.rowshard.protocol.cluster.StoredSchema;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * For the command line, not for applications. Moves the HBase schemas of each {@link SchemaRow}
 * into their tables, because only a table's own schema reaches its standby and its backups. It may
 * be repeated, and run beside schema changes.
 */
public final class SchemaMigration {
  private final RowshardClient client;

  public SchemaMigration(RowshardClient client) {
    this.client = client;
  }

  /** Call this after a restore. If it includes {@link SchemaRow#TABLE}, any table may need that. */
  public void migrateRestoredTables(List<String> restoredTables) {
    try {
      // Version 1 has no standbys, and its finalization moves every schema.
      if (client.admin().getUpgradeStatus().clusterVersion() > 1) {
        migrateSchemas(
            table -> restoredTables.contains(table) || restoredTables.contains(SchemaRow.TABLE));
      }
    } catch (RowshardException e) {
      throw new RowshardException(
          e.getCode(),
          "the restore of tables=%s is complete, but HBase descriptors may remain in table '%s', which a standby lacks; run 'upgrade finalize' to move them: %s"
              .formatted(restoredTables, SchemaRow.TABLE, e.getMessage()),
          e);
    }
  }

  void migrateSchemas(Predicate<String> tableFilter) {
    List<String> tables = client.admin().listTables().stream().map(TableDescription::name).toList();
    if (tables.contains(SchemaRow.TABLE)) {
      tables.stream().filter(tableFilter).forEach(this::migrateSchema);
    }
  }

  /** A concurrent change of the table voids an attempt. */
  private void migrateSchema(String table) {
    SchemaAdmin schemaAdmin = client.getSchemaAdmin();
    while (true) {
      Optional<TableState> found = Blocking.await(schemaAdmin.findTable(table));
      if (found.isEmpty() || found.get().schema().length > 0) {
        return;
      }
      TableState state = found.get();
      var row = new SchemaRow(client.get(SchemaRow.TABLE, state.originName().getBytes(UTF_8)));
      StoredSchema schema = row.decodeSchema(state);
      if ((schema.descriptor().length == 0 && !schema.disabled()) || isReadOnly(table)) {
        return;
      }
      row.encodeMigration(state).ifPresent(put -> Blocking.await(client.write(put)));
      // Only the adapter parses the families, so its next change adds their column prefixes.
      schemaAdmin.replaceSchema(
          state, new EncodedSchema(schema.encodeSchema(), List.of()), null, List.of());
    }
  }

  private boolean isReadOnly(String table) {
    return client
        .admin()
        .getReplicationStatus(table)
        .filter(status -> status.role() != ReplicationStatus.Role.PRIMARY)
        .isPresent();
  }
}
