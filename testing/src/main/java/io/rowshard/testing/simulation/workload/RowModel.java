package io.rowshard.testing.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.WriteResult;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The specification of one row: its cells, and the effect of each kind of mutation. Immutable. */
record RowModel(Map<String, ByteString> cells) {
  static final RowModel EMPTY = new RowModel(Map.of());

  static RowModel copyOf(Row row) {
    Map<String, ByteString> cells = new HashMap<>();
    for (byte[] column : row.getColumns()) {
      cells.put(
          new String(column, UTF_8), ByteString.copyFrom(requireNonNull(row.getValue(column))));
    }
    return new RowModel(cells);
  }

  /** Returns the row after {@code mutation}, or null if a server must reject it. */
  @Nullable RowModel applyMutation(Mutation mutation) {
    if (mutation instanceof Delete && mutation.getColumnCount() == 0) {
      return EMPTY;
    }
    Map<String, ByteString> next = new HashMap<>(cells);
    for (int index = 0; index < mutation.getColumnCount(); index++) {
      String column = new String(mutation.getColumn(index), UTF_8);
      if (mutation instanceof Delete) {
        next.remove(column);
      } else if (mutation instanceof Increment increment) {
        ByteString value = next.get(column);
        if (value != null && value.size() != Long.BYTES) {
          return null;
        }
        long sum = Math.addExact(getCounter(column), increment.getDelta(index));
        next.put(column, ByteString.copyFrom(Longs.toByteArray(sum)));
      } else if (mutation instanceof Append) {
        next.merge(column, ByteString.copyFrom(mutation.getValue(index)), ByteString::concat);
      } else {
        next.put(column, ByteString.copyFrom(mutation.getValue(index)));
      }
    }
    return new RowModel(next);
  }

  /** Returns whether {@code result} is right for a mutation that produced this row. */
  boolean matchesResult(Mutation mutation, WriteResult result) {
    return !(mutation instanceof Increment)
        || IntStream.range(0, mutation.getColumnCount())
            .mapToObj(index -> new String(mutation.getColumn(index), UTF_8))
            .allMatch(column -> result.getLong(column) == getCounter(column));
  }

  private long getCounter(String column) {
    ByteString value = cells.get(column);
    return value == null ? 0 : Longs.fromByteArray(value.toByteArray());
  }
}
