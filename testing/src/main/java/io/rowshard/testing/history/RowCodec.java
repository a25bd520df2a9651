package io.rowshard.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.WriteResult;
import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps a {@link RowWrite} to a mutation, and a row's cells back to the writes that produced them.
 *
 * <p>A value is the write's index followed by bytes derived from the row and the index, so the
 * decoder verifies every byte without storing any.
 */
final class RowCodec {
  private static final String VALUE = "value";
  private static final String LAST = "last";
  private static final String BITS = "bits";
  private static final String COUNT = "count";

  private final WorkloadConfig config;

  RowCodec(WorkloadConfig config) {
    this.config = config;
  }

  Mutation encodeWrite(RowWrite write) {
    RowId row = write.row();
    String table = config.tables().get(row.tableIndex());
    byte[] key = row.toBytes();
    int index = write.index();
    if (write.type() == RowWrite.Type.DELETE) {
      Delete delete = new Delete(table, key);
      return index % 2 == 0 ? delete : delete.add(VALUE).add(LAST);
    }
    byte[] indexBytes = {(byte) index};
    boolean idempotent = write.type() == RowWrite.Type.IDEMPOTENT;
    return switch (row.getKind()) {
      case REGISTER ->
          new Put(table, key).add(VALUE, createValue(row, index)).add(LAST, indexBytes);
      case WIDE ->
          new Put(table, key).add(indexBytes, createValue(row, index)).add(LAST, indexBytes);
      case COUNTER -> {
        Increment increment = new Increment(table, key).add(BITS, 1L << index).add(COUNT, 1);
        addCondition(increment, index);
        yield idempotent ? increment.idempotencyKey(indexBytes) : increment;
      }
      case LIST -> {
        Append append = new Append(table, key).add(VALUE, createValue(row, index));
        addCondition(append, index);
        yield idempotent ? append.idempotencyKey(indexBytes) : append;
      }
    };
  }

  /**
   * Makes every third write conditional. The condition always holds, so the write has the same
   * promises, but it takes the path of conditional and compound mutations.
   */
  private static void addCondition(Mutation mutation, int index) {
    if (index % 3 == 2) {
      mutation.condition(Condition.isAbsent(LAST));
    }
  }

  /** Returns the state right after a saved increment, or null for any other write. */
  @Nullable RowState decodeResult(RowWrite write, WriteResult result) {
    if (write.row().getKind() != RowKind.COUNTER) {
      return null;
    }
    return decodeCounter(result.getLong(BITS), result.getLong(COUNT), List.of(write.index()));
  }

  RowState decodeRow(RowId id, Row row) {
    RowState state =
        switch (id.getKind()) {
          case REGISTER -> decodeRegisterRow(id, row);
          case WIDE -> decodeWideRow(id, row);
          case COUNTER -> decodeCounterRow(row);
          case LIST -> decodeListRow(id, row);
        };
    return state != null ? state : RowState.ofDefect(Kind.CORRUPT_ROW, describeCells(row));
  }

  private @Nullable RowState decodeRegisterRow(RowId id, Row row) {
    int index = decodeIndex(row.getValue(LAST));
    boolean intact =
        index >= 0
            && row.getColumns().size() == 2
            && Arrays.equals(row.getValue(VALUE), createValue(id, index));
    return intact ? RowState.ofLastWrite(1L << index, index) : null;
  }

  private @Nullable RowState decodeWideRow(RowId id, Row row) {
    List<byte[]> columns = row.getColumns();
    long writeMask = 0;
    for (byte[] column : columns) {
      int index = decodeIndex(column);
      if (index >= 0 && Arrays.equals(row.getValue(column), createValue(id, index))) {
        writeMask |= 1L << index;
      }
    }
    int lastIndex = decodeIndex(row.getValue(LAST));
    boolean intact =
        lastIndex >= 0
            && (writeMask >>> lastIndex & 1) != 0
            && columns.size() == Long.bitCount(writeMask) + 1;
    return intact ? RowState.ofLastWrite(writeMask, lastIndex) : null;
  }

  private static @Nullable RowState decodeCounterRow(Row row) {
    byte[] bits = row.getValue(BITS);
    byte[] count = row.getValue(COUNT);
    if (row.getColumns().size() != 2
        || bits == null
        || count == null
        || bits.length != Long.BYTES
        || count.length != Long.BYTES) {
      return null;
    }
    return decodeCounter(Longs.fromByteArray(bits), Longs.fromByteArray(count), List.of());
  }

  /** Adding the same power of two twice carries, which leaves fewer set bits than increments. */
  private static RowState decodeCounter(long bits, long count, List<Integer> writeOrder) {
    if (count == Long.bitCount(bits) && count > 0) {
      return new RowState(bits, writeOrder, null);
    }
    Kind kind = count > Long.bitCount(bits) ? Kind.DUPLICATE_EFFECT : Kind.CORRUPT_ROW;
    return RowState.ofDefect(kind, "bits=%s count=%d".formatted(Long.toBinaryString(bits), count));
  }

  private @Nullable RowState decodeListRow(RowId id, Row row) {
    byte[] value = row.getValue(VALUE);
    if (value == null || value.length == 0 || row.getColumns().size() != 1) {
      return null;
    }
    List<Integer> writeOrder = new ArrayList<>();
    long writeMask = 0;
    for (int offset = 0; offset < value.length; ) {
      int index = value[offset];
      byte[] entry = createValue(id, index);
      int end = Math.min(offset + entry.length, value.length);
      if (!isValidIndex(index) || !Arrays.equals(value, offset, end, entry, 0, entry.length)) {
        return null;
      }
      writeOrder.add(index);
      writeMask |= 1L << index;
      offset = end;
    }
    return writeOrder.size() == Long.bitCount(writeMask)
        ? new RowState(writeMask, writeOrder, null)
        : RowState.ofDefect(Kind.DUPLICATE_EFFECT, "entries=" + writeOrder);
  }

  private byte[] createValue(RowId row, int index) {
    SplittableRandom random = new SplittableRandom(row.key() + index);
    int maxLength =
        row.getKind() == RowKind.LIST ? config.maxValueBytes() / 8 + 1 : config.maxValueBytes();
    byte[] value = new byte[random.nextInt(maxLength) + 1];
    random.nextBytes(value);
    // A constant second half lets blocks compress, so that reads exercise decompression.
    Arrays.fill(value, value.length / 2, value.length, (byte) index);
    value[0] = (byte) index;
    return value;
  }

  /** Returns the write index that {@code bytes} holds, or -1. */
  private static int decodeIndex(byte @Nullable [] bytes) {
    return bytes != null && bytes.length == 1 && isValidIndex(bytes[0]) ? bytes[0] : -1;
  }

  private static boolean isValidIndex(int index) {
    return index >= 0 && index < RowWrite.MAX_WRITES_PER_ROW;
  }

  private static String describeCells(Row row) {
    return row.getColumns().stream()
        .map(column -> describeCell(column, row.getValue(column)))
        .collect(Collectors.joining(", ", "cells={", "}"));
  }

  private static String describeCell(byte[] column, byte @Nullable [] value) {
    String name = column.length == 1 ? Byte.toString(column[0]) : new String(column, UTF_8);
    return value == null
        ? name + "=null"
        : "%s=%s(%d bytes)"
            .formatted(
                name, HexFormat.of().formatHex(value, 0, Math.min(value.length, 16)), value.length);
  }
}
