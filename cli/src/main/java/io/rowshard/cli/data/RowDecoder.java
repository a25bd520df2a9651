package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.rowshard.client.Put;
import io.rowshard.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Converts records to puts. A record's metadata takes precedence over the flags. */
record RowDecoder(String table, String keyColumn, ByteEncoding keyEncoding, CellFormat cells) {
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

  /** Returns one put, or several if the row exceeds the size limit of a mutation. */
  List<Put> decodeRecord(FileRecord record) {
    RecordMetadata metadata = record.metadata();
    Layout layout = getLayout(metadata);
    String keyField = layout.keyField;
    String keyText = record.fields().getOrDefault(keyField, "");
    checkArgument(
        !keyText.isEmpty(), "the key field '%s' (--key-column) is missing or empty", keyField);
    checkArgument(record.fields().size() > 1, "the record has a key but no value");
    byte[] key = layout.keyEncoding.parse("key", keyText);
    CellFormat format = cells.applyMetadata(metadata);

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
      int cellBytes = name.length + value.length + CELL_OVERHEAD_BYTES;
      if (putBytes + cellBytes > MAX_PUT_BYTES) {
        puts.add(put);
        put = new Put(table, key);
        putBytes = 0;
      }
      put.add(name, value);
      putBytes += cellBytes;
    }
    puts.add(put);
    return puts;
  }

  private static void checkLength(String subject, String column, byte[] bytes, int maxBytes) {
    if (bytes.length > maxBytes) {
      throw new IllegalArgumentException(
          "the %s of column '%s' has %d bytes; the limit is %d"
              .formatted(subject, ByteEncoding.abbreviate(column), bytes.length, maxBytes));
    }
  }
}
