package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Converts records to mutations. A record's metadata takes precedence over the flags.
 *
 * @param resetsTimestamps ignores the timestamps of the metadata
 */
record RowDecoder(
    String table,
    String keyColumn,
    ByteEncoding keyEncoding,
    CellFormat cells,
    boolean resetsTimestamps) {
  /** How a record is read, apart from its counters. */
  record Layout(
      String keyField,
      ByteEncoding keyEncoding,
      ByteEncoding columnEncoding,
      ByteEncoding valueEncoding) {}

  /** An upper bound on the length prefixes of an encoded cell. */
  private static final int CELL_OVERHEAD_BYTES = 16;

  /** Leaves space for the row key and the mutation's header. */
  private static final int MAX_PUT_BYTES = Limits.MAX_MUTATION_BYTES - 2 * Limits.MAX_ROW_KEY_BYTES;

  Layout getLayout(RecordMetadata metadata) {
    CellFormat format = cells.applyMetadata(metadata);
    return new Layout(
        metadata.keyColumn != null && FileOptions.isDefaultKeyColumn(keyColumn)
            ? metadata.keyColumn
            : keyColumn,
        requireNonNullElse(metadata.keyEncoding, keyEncoding),
        format.columnEncoding,
        format.valueEncoding);
  }

  /** Returns the metadata that is equivalent to the flags. */
  RecordMetadata describeFlags() {
    RecordMetadata metadata = new RecordMetadata();
    metadata.keyColumn = FileOptions.isDefaultKeyColumn(keyColumn) ? null : keyColumn;
    metadata.setEncodings(keyEncoding, cells);
    metadata.counters.addAll(cells.counters);
    return metadata;
  }

  /** Returns one mutation, or several if the row exceeds the limits of one. */
  List<Mutation> decodeRecord(FileRecord record) {
    RecordMetadata metadata = record.metadata();
    Layout layout = getLayout(metadata);
    String keyField = layout.keyField;
    String keyText = record.fields().getOrDefault(keyField, "");
    checkArgument(
        !keyText.isEmpty(), "the key field '%s' (--key-column) is missing or empty", keyField);
    checkArgument(record.fields().size() > 1, "the record has a key but no value");
    byte[] key = layout.keyEncoding.parse("key", keyText);
    CellFormat format = cells.applyMetadata(metadata);

    Long rowMillis = resetsTimestamps ? null : metadata.timestampMillis;
    int stepsPerCell = rowMillis == null ? 1 : 2;
    List<Put> puts = new ArrayList<>(1);
    Put put = new Put(table, key);
    int putBytes = 0;
    for (Map.Entry<String, String> field : record.fields().entrySet()) {
      String column = field.getKey();
      if (column.equals(keyField)) {
        continue;
      }
      byte[] name = format.columnEncoding.parse("column", column);
      byte[] value = format.parseValue(column, field.getValue());
      // The client checks each put separately, which would save a part of a rejected record.
      checkLength("name", column, name, Limits.MAX_COLUMN_NAME_BYTES);
      checkLength("value", column, value, Limits.MAX_CELL_BYTES);
      int cellBytes = value.length + stepsPerCell * (name.length + CELL_OVERHEAD_BYTES);
      if (putBytes + cellBytes > MAX_PUT_BYTES
          || (rowMillis != null
              && put.getColumnCount() == Limits.MAX_EVALUATED_COLUMN_COUNT / stepsPerCell)) {
        puts.add(put);
        put = new Put(table, key);
        putBytes = 0;
      }
      if (rowMillis == null) {
        put.add(name, value);
      } else {
        put.add(name, metadata.cellTimestampsMillis.getOrDefault(column, rowMillis), value);
      }
      putBytes += cellBytes;
    }
    puts.add(put);
    return puts.stream().map(each -> rowMillis == null ? each : createReplacement(each)).toList();
  }

  /** A put with timestamps would have no effect on newer cells, so they are deleted first. */
  private Mutation createReplacement(Put put) {
    Delete delete = new Delete(table, put.getRowKey());
    for (int index = 0; index < put.getColumnCount(); index++) {
      delete.add(put.getColumn(index));
    }
    return new RowMutations(table, put.getRowKey()).add(delete).add(put);
  }

  private static void checkLength(String subject, String column, byte[] bytes, int maxBytes) {
    if (bytes.length > maxBytes) {
      throw new IllegalArgumentException(
          "the %s of column '%s' has %d bytes; the limit is %d"
              .formatted(subject, ByteEncoding.abbreviate(column), bytes.length, maxBytes));
    }
  }
}
