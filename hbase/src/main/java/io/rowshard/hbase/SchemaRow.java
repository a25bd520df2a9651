package io.rowshard.hbase;

import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.DeserializationException;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The stored schemas of one table name; see docs/formats/hbase.md. Each column name ends with a
 * table ID, because Rowshard's own tools drop and create tables without changing this row.
 */
record SchemaRow(TableName name, Optional<Row> row) {
  /** HBase reserves the namespace, so no user table has this name. */
  static final String TABLE = "hbase:schemas";

  private static final String DESCRIPTOR_FIELD = "descriptor";
  private static final String DISABLED_FIELD = "disabled";
  private static final char ID_SEPARATOR = '@';

  /** The ID of the table that the columns of format version 1, which have no ID, belong to. */
  private static final String V1_TABLE_ID_COLUMN = "v1_table_id";

  static Put encodeDescriptor(int tableId, TableDescriptor descriptor) {
    return new Put(TABLE, descriptor.getTableName().getName())
        .add(toColumn(DESCRIPTOR_FIELD, tableId), TableDescriptorBuilder.toByteArray(descriptor));
  }

  static Put encodeDisabled(Schema schema, boolean disabled) {
    return new Put(TABLE, schema.name().getName())
        .add(toColumn(DISABLED_FIELD, schema.tableId()), Bytes.toBytes(disabled));
  }

  static Delete encodeDeletion(Schema schema) {
    return new Delete(TABLE, schema.name().getName())
        .add(toColumn(DESCRIPTOR_FIELD, schema.tableId()))
        .add(toColumn(DISABLED_FIELD, schema.tableId()))
        .add(DESCRIPTOR_FIELD)
        .add(DISABLED_FIELD)
        .add(V1_TABLE_ID_COLUMN);
  }

  /** Returns the put that assigns version 1 columns to {@code tableId}, if any are unassigned. */
  Optional<Put> encodeMigration(int tableId) {
    // Every write of version 1 set the disabled column.
    return getValue(DISABLED_FIELD).isPresent() && getValue(V1_TABLE_ID_COLUMN).isEmpty()
        ? Optional.of(
            new Put(TABLE, name.getName()).add(V1_TABLE_ID_COLUMN, Bytes.toBytes(tableId)))
        : Optional.empty();
  }

  /** Returns a put that has no effect if the descriptor has changed since this row was read. */
  Put encodeReplacement(int tableId, TableDescriptor descriptor) {
    String column = toColumn(DESCRIPTOR_FIELD, tableId);
    return encodeDescriptor(tableId, descriptor)
        .condition(
            getValue(column)
                .map(stored -> Condition.isEqual(column, stored))
                .orElseGet(() -> Condition.isAbsent(column)));
  }

  /** Returns the highest table ID in this row, or 0 if it has none. */
  int getLatestTableId() {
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

  Schema decodeSchema(int tableId) {
    return new Schema(
        name,
        tableId,
        getField(DESCRIPTOR_FIELD, tableId).map(SchemaRow::parseDescriptor).orElse(null),
        getField(DISABLED_FIELD, tableId).map(Bytes::toBoolean).orElse(false));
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

  private static TableDescriptor parseDescriptor(byte[] encoded) {
    try {
      return TableDescriptorBuilder.parseFrom(encoded);
    } catch (DeserializationException e) {
      throw new IllegalStateException("table=" + TABLE + " holds a malformed descriptor", e);
    }
  }
}
