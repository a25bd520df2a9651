package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.rowshard.protocol.cluster.StoredSchema;
import java.util.List;
import java.util.Optional;

/**
 * For the HBase adapter, not for applications. The schemas that format versions 1 and 2 stored in
 * the row of one {@link TableState#originName}; see docs/internals/formats/hbase.md. They describe
 * only a table whose {@link TableState#schema} is empty.
 */
public record SchemaRow(Optional<Row> row) {
  /** HBase reserves the namespace, so no user table has this name. */
  public static final String TABLE = "hbase:schemas";

  private static final String DESCRIPTOR_FIELD = "descriptor";
  private static final String DISABLED_FIELD = "disabled";
  private static final char ID_SEPARATOR = '@';

  /** The ID of the table that the columns of format version 1, which have no ID, belong to. */
  private static final String V1_TABLE_ID_COLUMN = "v1_table_id";

  /**
   * Returns the put that assigns unassigned version 1 columns to {@code table}, if not restored.
   */
  public Optional<Put> encodeMigration(TableState table) {
    int tableId = table.description().id();
    // Every write of version 1 set the disabled column.
    return table.originTableId() == tableId
            && getValue(DISABLED_FIELD).isPresent()
            && getValue(V1_TABLE_ID_COLUMN).isEmpty()
        ? Optional.of(
            new Put(TABLE, table.originName().getBytes(UTF_8))
                .add(V1_TABLE_ID_COLUMN, Ints.toByteArray(tableId)))
        : Optional.empty();
  }

  /**
   * Returns the highest table ID in this row that can precede the first snapshot of {@code table},
   * or 0.
   */
  private int findLatestTableId(TableState table) {
    // Version 1 had no snapshots.
    int latestId = getValue(V1_TABLE_ID_COLUMN).map(Ints::fromByteArray).orElse(0);
    for (byte[] column : row.map(Row::getColumns).orElse(List.of())) {
      String text = new String(column, UTF_8);
      int separatorIndex = text.indexOf(ID_SEPARATOR);
      int tableId = separatorIndex < 0 ? 0 : Integer.parseInt(text.substring(separatorIndex + 1));
      if (table.originIdLimit() == 0 || tableId < table.originIdLimit()) {
        latestId = Math.max(latestId, tableId);
      }
    }
    return latestId;
  }

  /**
   * Returns the schema of {@code table}. A restored table has its origin's schema. If the origin's
   * ID is unknown, it has its own or the latest descriptor. It also has the latest if it keeps its
   * name and this row lacks its origin, which can be in another cluster.
   */
  public StoredSchema decodeSchema(TableState table) {
    int tableId = table.description().id();
    int originTableId = table.originTableId();
    boolean hasOriginName = table.description().name().equals(table.originName());
    // A table restored in another cluster can have the ID of an unrelated one in this row.
    int sourceId = originTableId == 0 && hasOriginName ? tableId : originTableId;
    Optional<byte[]> descriptor =
        sourceId == 0 ? Optional.empty() : getField(DESCRIPTOR_FIELD, sourceId);
    if (originTableId == 0 || (hasOriginName && originTableId != tableId)) {
      descriptor = descriptor.or(() -> getField(DESCRIPTOR_FIELD, findLatestTableId(table)));
    }
    return new StoredSchema(
        sourceId != 0 && getField(DISABLED_FIELD, sourceId).map(flag -> flag[0] != 0).orElse(false),
        descriptor.orElse(new byte[0]),
        List.of(),
        List.of());
  }

  private Optional<byte[]> getField(String field, int tableId) {
    int v1TableId = getValue(V1_TABLE_ID_COLUMN).map(Ints::fromByteArray).orElse(tableId);
    return getValue(toColumn(field, tableId))
        .or(() -> v1TableId == tableId ? getValue(field) : Optional.empty());
  }

  private Optional<byte[]> getValue(String column) {
    return row.map(cells -> cells.getValue(column));
  }

  private static String toColumn(String field, int tableId) {
    return field + ID_SEPARATOR + tableId;
  }
}
