package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts rows to the records that export writes. {@link RowDecoder} is its inverse. */
record RowEncoder(String keyColumn, ByteEncoding keyEncoding, CellFormat cells) {

  FileRecord encodeRow(Row row) {
    RecordMetadata metadata = new RecordMetadata();
    metadata.setEncodings(keyEncoding, cells);
    long newestMillis = Longs.max(row.getTimestamps());
    metadata.timestampMillis = newestMillis;
    String key = keyEncoding.format(row.getKey());
    if (key == null) {
      throw createNotTextError(row, "the key", "--key-encoding hex");
    }
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put(keyColumn, key);
    for (byte[] name : row.getColumns()) {
      String column = cells.columnEncoding.format(name);
      if (column == null) {
        throw createNotTextError(row, "a column name", "--column-encoding hex");
      }
      checkArgument(
          !column.equals(keyColumn),
          "the table has a column named '%s'; give the key another name with --key-column",
          column);
      checkArgument(
          !RecordMetadata.isField(column),
          "the column name '%s' is reserved in files; pass --column-encoding hex",
          column);
      if (row.getTimestamp(name) != newestMillis) {
        metadata.cellTimestampsMillis.put(column, row.getTimestamp(name));
      }
      if (cells.isCounter(name)) {
        metadata.counters.add(column);
        fields.put(column, Long.toString(row.getLong(name)));
      } else {
        fields.put(column, formatValue(row, column, requireNonNull(row.getValue(name))));
      }
    }
    metadata.keyColumn = FileOptions.omitDefaultKeyColumn(keyColumn);
    return new FileRecord(fields, metadata);
  }

  private String formatValue(Row row, String column, byte[] value) {
    String text = cells.valueEncoding.format(value);
    if (text == null) {
      String counterFlag = value.length == Long.BYTES ? "--counter " + column + " or " : "";
      throw createNotTextError(row, "column " + column, counterFlag + "--value-encoding base64");
    }
    return text;
  }

  private static IllegalArgumentException createNotTextError(
      Row row, String subject, String suggestedFlags) {
    return new IllegalArgumentException(
        "%s of row %s is not text; pass %s"
            .formatted(subject, RowKeys.abbreviate(row.getKey()), suggestedFlags));
  }
}
