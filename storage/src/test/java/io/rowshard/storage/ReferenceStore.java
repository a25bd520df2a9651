package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.decodeLong;
import static io.rowshard.storage.TestMutation.encodeLong;

import io.rowshard.protocol.client.MutationType;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The expected behavior of a store, as plain maps. */
final class ReferenceStore {
  private record Cell(String value, long timestampMillis) {}

  private record EarlierResult(TestMutation mutation, String values, long timestampMillis) {}

  /** Precedes the values of a mutation that its idempotency key suppressed. */
  static final String DUPLICATE_PREFIX = "duplicate:";

  private final TreeMap<String, Map<String, Cell>> rows = new TreeMap<>();
  private final Map<List<String>, EarlierResult> results = new HashMap<>();
  private final long timeToLiveMillis;
  private final long keyRetentionMillis;

  ReferenceStore(long timeToLiveMillis, long keyRetentionMillis) {
    this.timeToLiveMillis = timeToLiveMillis;
    this.keyRetentionMillis = keyRetentionMillis;
  }

  /** Returns the result's values, or nothing if the mutation is rejected. */
  Optional<String> apply(TestMutation mutation, long nowMillis) {
    Map<String, String> current = get(mutation.rowKey(), nowMillis);
    boolean isIncrement = mutation.type() == MutationType.INCREMENT;
    List<String> resultKey = List.of(mutation.rowKey(), mutation.idempotencyKey());
    EarlierResult earlier = results.get(resultKey);
    if (earlier != null && earlier.timestampMillis >= nowMillis - keyRetentionMillis) {
      return earlier.mutation.equals(mutation)
          ? Optional.of(DUPLICATE_PREFIX + earlier.values)
          : Optional.empty();
    }
    Map<String, Cell> row = rows.computeIfAbsent(mutation.rowKey(), key -> new HashMap<>());
    if (mutation.type() == MutationType.DELETE) {
      row.keySet()
          .removeIf(name -> mutation.cells().isEmpty() || mutation.cells().containsKey(name));
      return Optional.of("");
    }
    Map<String, String> written = new TreeMap<>(mutation.cells());
    for (Map.Entry<String, String> cell : written.entrySet()) {
      if (mutation.type() == MutationType.APPEND) {
        cell.setValue(current.getOrDefault(cell.getKey(), "") + cell.getValue());
      } else if (isIncrement) {
        String base = current.getOrDefault(cell.getKey(), encodeLong(0));
        if (base.length() != Long.BYTES) {
          return Optional.empty();
        }
        BigInteger sum =
            BigInteger.valueOf(decodeLong(base))
                .add(BigInteger.valueOf(decodeLong(cell.getValue())));
        if (sum.bitLength() >= Long.SIZE) {
          return Optional.empty();
        }
        cell.setValue(encodeLong(sum.longValue()));
      }
    }
    written.forEach((column, value) -> row.put(column, new Cell(value, nowMillis)));
    String values = isIncrement ? String.join("", written.values()) : "";
    if (!mutation.idempotencyKey().isEmpty()) {
      results.put(resultKey, new EarlierResult(mutation, values, nowMillis));
    }
    return Optional.of(values);
  }

  Map<String, String> get(String rowKey, long nowMillis) {
    Map<String, String> cells = new TreeMap<>();
    rows.getOrDefault(rowKey, Map.of())
        .forEach(
            (column, cell) -> {
              if (timeToLiveMillis == 0 || cell.timestampMillis >= nowMillis - timeToLiveMillis) {
                cells.put(column, cell.value);
              }
            });
    return cells;
  }

  SortedMap<String, Map<String, String>> scan(String startKey, String endKey, long nowMillis) {
    TreeMap<String, Map<String, String>> result = new TreeMap<>();
    for (String rowKey : rows.tailMap(startKey).keySet()) {
      Map<String, String> cells = get(rowKey, nowMillis);
      if (!cells.isEmpty() && (endKey.isEmpty() || rowKey.compareTo(endKey) < 0)) {
        result.put(rowKey, cells);
      }
    }
    return result;
  }

  /** Removes the rows that a split gave to the other half. */
  void retainRows(String startKey, String endKey) {
    rows.headMap(startKey).clear();
    if (!endKey.isEmpty()) {
      rows.tailMap(endKey).clear();
    }
  }
}
