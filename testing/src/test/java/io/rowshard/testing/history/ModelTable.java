package io.rowshard.testing.history;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.WriteResult;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The sequential specification of one table, without idempotency keys or errors. */
public final class ModelTable {
  private final NavigableMap<byte[], NavigableMap<byte[], byte[]>> rows =
      new TreeMap<>(Arrays::compareUnsigned);

  public WriteResult applyMutation(Mutation mutation) {
    NavigableMap<byte[], byte[]> cells =
        rows.computeIfAbsent(mutation.getRowKey(), key -> new TreeMap<>(Arrays::compareUnsigned));
    byte[][] columns = new byte[mutation.getColumnCount()][];
    long[] sums = new long[columns.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = mutation.getColumn(i);
      if (mutation instanceof Delete) {
        cells.remove(columns[i]);
      } else if (mutation instanceof Append) {
        cells.merge(columns[i], mutation.getValue(i), Bytes::concat);
      } else if (mutation instanceof Increment increment) {
        sums[i] =
            Longs.fromByteArray(cells.getOrDefault(columns[i], new byte[Long.BYTES]))
                + increment.getDelta(i);
        cells.put(columns[i], Longs.toByteArray(sums[i]));
      } else {
        cells.put(columns[i], mutation.getValue(i));
      }
    }
    if (columns.length == 0 || cells.isEmpty()) {
      rows.remove(mutation.getRowKey());
    }
    return new WriteResult(columns, sums);
  }

  public Optional<Row> getRow(byte[] key) {
    return Optional.ofNullable(rows.get(key))
        .map(
            cells ->
                new Row(
                    key,
                    cells.keySet().toArray(byte[][]::new),
                    cells.values().toArray(byte[][]::new)));
  }

  /** Returns the rows in {@code [startKey, endKey)}; an empty {@code endKey} is unbounded. */
  public List<Row> scanRows(byte[] startKey, byte[] endKey, int rowLimit) {
    return Stream.iterate(rows.ceilingKey(startKey), Objects::nonNull, rows::higherKey)
        .takeWhile(key -> endKey.length == 0 || Arrays.compareUnsigned(key, endKey) < 0)
        .limit(rowLimit)
        .map(key -> getRow(key).orElseThrow())
        .toList();
  }
}
