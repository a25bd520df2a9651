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
import java.util.LongSummaryStatistics;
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

  /** A replacement has two steps for each column. */
  private static final int MAX_REPLACED_COLUMN_COUNT = Limits.MAX_EVALUATED_COLUMN_COUNT / 2;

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

  /**
   * Returns one mutation, or several if the row exceeds the limits of one. If the record is
   * invalid, the first of them is refused.
   */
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
    LongSummaryStatistics timestampsMillis = new LongSummaryStatistics();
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
          || (rowMillis != null && put.getColumnCount() == MAX_REPLACED_COLUMN_COUNT)) {
        puts.add(put);
        put = new Put(table, key);
        putBytes = 0;
      }
      if (rowMillis == null) {
        put.add(name, value);
      } else {
        long cellMillis = metadata.cellTimestampsMillis.getOrDefault(column, rowMillis);
        timestampsMillis.accept(cellMillis);
        put.add(name, cellMillis, value);
      }
      putBytes += cellBytes;
    }
    puts.add(put);
    if (rowMillis == null) {
      return List.copyOf(puts);
    }
    List<Mutation> mutations = new ArrayList<>(puts.size() + 1);
    if (puts.size() > 1) {
      mutations.add(createFirstPart(put, timestampsMillis));
    }
    puts.forEach(each -> mutations.add(addReplacement(new RowMutations(table, key), each)));
    return mutations;
  }

  /**
   * Returns a mutation that stores the first cell of {@code put}, unless the server refuses the
   * row's lowest or highest timestamp. The cells that have those may not fit one mutation, so it
   * puts empty values with them, which its later steps replace.
   */
  private Mutation createFirstPart(Put put, LongSummaryStatistics timestampsMillis) {
    byte[] key = put.getRowKey();
    byte[] column = put.getColumn(0);
    return addReplacement(
        new RowMutations(table, key)
            .add(new Put(table, key).add(column, timestampsMillis.getMin(), new byte[0]))
            .add(new Put(table, key).add(column, timestampsMillis.getMax(), new byte[0])),
        new Put(table, key).add(column, put.getTimestamp(0), put.getValue(0)));
  }

  /** A put with timestamps would have no effect on newer cells, so they are deleted first. */
  private Mutation addReplacement(RowMutations target, Put put) {
    Delete delete = new Delete(table, put.getRowKey());
    for (int index = 0; index < put.getColumnCount(); index++) {
      delete.add(put.getColumn(index));
    }
    return target.add(delete).add(put);
  }

  private static void checkLength(String subject, String column, byte[] bytes, int maxBytes) {
    if (bytes.length > maxBytes) {
      throw new IllegalArgumentException(
          "the %s of column '%s' has %d bytes; the limit is %d"
              .formatted(subject, ByteEncoding.abbreviate(column), bytes.length, maxBytes));
    }
  }
}
