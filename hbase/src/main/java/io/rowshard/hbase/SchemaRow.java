package io.rowshard.hbase;

import io.rowshard.client.Put;
import io.rowshard.client.Row;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The schemas that format versions 1 and 2 stored for one table name; see
 * docs/internals/formats/hbase.md. They describe only a table that has no {@link SchemaRecord}.
 */
record SchemaRow(String name, Optional<Row> row) {
  /** HBase reserves the namespace, so no user table has this name. */
  static final String TABLE = "hbase:schemas";

  private static final String DESCRIPTOR_FIELD = "descriptor";
  private static final String DISABLED_FIELD = "disabled";
  private static final char ID_SEPARATOR = '@';

  /** The ID of the table that the columns of format version 1, which have no ID, belong to. */
  private static final String V1_TABLE_ID_COLUMN = "v1_table_id";

  /** Returns the put that assigns version 1 columns to {@code tableId}, if any are unassigned. */
  Optional<Put> encodeMigration(int tableId) {
    // Every write of version 1 set the disabled column.
    return getValue(DISABLED_FIELD).isPresent() && getValue(V1_TABLE_ID_COLUMN).isEmpty()
        ? Optional.of(
            new Put(TABLE, Bytes.toBytes(name)).add(V1_TABLE_ID_COLUMN, Bytes.toBytes(tableId)))
        : Optional.empty();
  }

  /** Returns the highest table ID in this row, or 0 if it has none. */
  private int getLatestTableId() {
    int latestId = getValue(V1_TABLE_ID_COLUMN).map(Bytes::toInt).orElse(0);
    for (byte[] column : row.map(Row::getColumns).orElse(List.of())) {
      String text = Bytes.toString(column);
      int separatorIndex = text.indexOf(ID_SEPARATOR);
      if (separatorIndex >= 0) {
        latestId = Math.max(latestId, Integer.parseInt(text.substring(separatorIndex + 1)));
      }
    }
    return latestId;
  }

  /**
   * Returns the schema of {@code table}, whose origin has this row's name. A restored table has its
   * origin's schema. If {@code originTableId} is 0, for unknown, it has its own or the latest
   * descriptor. It also has the latest if it keeps its name and this row lacks its origin, which
   * can be in another cluster.
   */
  Schema decodeSchema(TableName table, int tableId, int originTableId) {
    boolean hasOriginName = table.getNameAsString().equals(name);
    // A table restored in another cluster can have the ID of an unrelated one in this row.
    int sourceId = originTableId == 0 && hasOriginName ? tableId : originTableId;
    Optional<byte[]> descriptor =
        sourceId == 0 ? Optional.empty() : getField(DESCRIPTOR_FIELD, sourceId);
    if (originTableId == 0 || (hasOriginName && originTableId != tableId)) {
      descriptor = descriptor.or(() -> getField(DESCRIPTOR_FIELD, getLatestTableId()));
    }
    return new Schema(
        table,
        descriptor.map(encoded -> Descriptors.parseDescriptor(table, encoded)).orElse(null),
        sourceId != 0 && getField(DISABLED_FIELD, sourceId).map(Bytes::toBoolean).orElse(false));
  }

  private Optional<byte[]> getField(String field, int tableId) {
    int v1TableId = getValue(V1_TABLE_ID_COLUMN).map(Bytes::toInt).orElse(tableId);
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
