package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.decodeLong;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.toBytes;
import static io.rowshard.storage.TestMutation.toText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.CellSelection;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The expected behavior of a store, as plain maps. */
final class ReferenceStore {
  private record Cell(String value, long timestampMillis) {}

  private record EarlierResult(TestMutation mutation, String values, long timestampMillis) {}

  /** Precedes the values of a mutation that its idempotency key suppressed. */
  static final String DUPLICATE_PREFIX = "duplicate:";

  /** A write time that wrong clocks have left. Idempotency keys age from it, and cells do not. */
  long minWriteMillis;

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
    List<String> resultKey = List.of(mutation.rowKey(), mutation.idempotencyKey());
    EarlierResult earlier = results.get(resultKey);
    long keyCutoffMillis = nowMillis - keyRetentionMillis;
    if (earlier != null && earlier.timestampMillis >= keyCutoffMillis) {
      return earlier.mutation.type() == mutation.type()
              && earlier.mutation.encodeBody().equals(mutation.encodeBody())
              && (earlier.mutation.eventTimeMillis() == mutation.eventTimeMillis()
                  || earlier.mutation.eventTimeMillis() == MutationView.NO_TIMESTAMP
                  || mutation.eventTimeMillis() == MutationView.NO_TIMESTAMP)
          ? Optional.of(DUPLICATE_PREFIX + earlier.values)
          : Optional.empty();
    }
    long eventTimeMillis = mutation.eventTimeMillis();
    if (eventTimeMillis != MutationView.NO_TIMESTAMP && eventTimeMillis <= keyCutoffMillis) {
      return Optional.empty();
    }
    Map<String, Cell> row = new HashMap<>(rows.getOrDefault(mutation.rowKey(), Map.of()));
    row.values().removeIf(cell -> !isLive(cell, nowMillis));
    String values =
        mutation.compound() == null
            ? applyCells(mutation, row, nowMillis)
            : applyCompound(mutation.compound(), row, nowMillis);
    if (values == null) {
      return Optional.empty();
    }
    rows.put(mutation.rowKey(), row);
    if (!mutation.idempotencyKey().isEmpty()) {
      long keyMillis = Math.max(minWriteMillis, Math.max(nowMillis, eventTimeMillis));
      results.put(resultKey, new EarlierResult(mutation, values, keyMillis));
    }
    return Optional.of(values);
  }

  /** Returns the result's values, or null if the mutation is rejected. */
  private static @Nullable String applyCells(
      TestMutation mutation, Map<String, Cell> row, long nowMillis) {
    if (mutation.cells().isEmpty()) {
      row.clear();
    }
    StringBuilder values = new StringBuilder();
    for (Map.Entry<String, String> cell : mutation.cells().entrySet()) {
      String column = cell.getKey();
      String operand = cell.getValue();
      switch (mutation.type()) {
        case DELETE -> row.remove(column);
        case APPEND -> appendToCell(row, column, operand, nowMillis);
        case INCREMENT -> {
          String sum = incrementCell(row, column, operand, nowMillis);
          if (sum == null) {
            return null;
          }
          values.append(sum);
        }
        case TIMESTAMPED_PUT ->
            putCell(row, column, decodeLong(operand), operand.substring(Long.BYTES), nowMillis);
        default -> row.put(column, new Cell(operand, nowMillis));
      }
    }
    return values.toString();
  }

  private @Nullable String applyCompound(
      CompoundMutation compound, Map<String, Cell> row, long nowMillis) {
    if (compound.steps().stream()
        .filter(step -> step.kind() == CompoundMutation.Kind.PUT && step.hasTimestamp())
        .anyMatch(step -> !isLive(new Cell("", step.timestampMillis()), nowMillis))) {
      return null;
    }
    Check check = compound.check();
    if (check != null && !testCondition(check, row.get(toText(check.column())))) {
      return toText(CompoundResult.withoutCells(false).encode());
    }
    SortedMap<byte[], byte[]> returnedCells = new TreeMap<>(Arrays::compareUnsigned);
    SortedMap<byte[], Long> returnedMillis = new TreeMap<>(Arrays::compareUnsigned);
    for (Step step : compound.steps()) {
      String column = toText(step.column());
      String operand = toText(step.operand());
      long oldMillis = row.getOrDefault(column, new Cell("", 0)).timestampMillis;
      long updateMillis =
          compound.keepsFutureTimestamps() && oldMillis > nowMillis ? oldMillis + 1 : nowMillis;
      switch (step.kind()) {
        case PUT -> putCell(row, column, step.timestampMillis(), operand, nowMillis);
        case INCREMENT -> {
          String sum = incrementCell(row, column, operand, updateMillis);
          if (sum == null) {
            return null;
          }
          returnedCells.put(step.column(), toBytes(sum));
          returnedMillis.put(step.column(), updateMillis);
        }
        case APPEND -> {
          String value = appendToCell(row, column, operand, updateMillis);
          if (compound.returnsCells()) {
            returnedCells.put(step.column(), toBytes(value));
            returnedMillis.put(step.column(), updateMillis);
          }
        }
        case DELETE_ROW -> row.clear();
        default -> row.entrySet().removeIf(cell -> isDeleted(step, cell.getKey(), cell.getValue()));
      }
    }
    CompoundResult result =
        returnedMillis.values().stream().allMatch(millis -> millis == nowMillis)
            ? new CompoundResult(true, nowMillis, returnedCells)
            : CompoundResult.withTimestamps(returnedCells, Longs.toArray(returnedMillis.values()));
    return toText(result.encode());
  }

  private static boolean isDeleted(Step step, String column, Cell cell) {
    String start = toText(step.column());
    String end = toText(step.operand());
    boolean isInRange =
        column.compareTo(start) >= 0 && (end.isEmpty() || column.compareTo(end) < 0);
    boolean isOldEnough = !step.hasTimestamp() || cell.timestampMillis <= step.timestampMillis();
    boolean isExact = cell.timestampMillis == step.timestampMillis();
    return switch (step.kind()) {
      case DELETE -> column.equals(start) && isOldEnough;
      case DELETE_EXACT -> column.equals(start) && isExact;
      case DELETE_RANGE -> isInRange && isOldEnough;
      default -> isInRange && isExact;
    };
  }

  private static boolean testCondition(Check check, @Nullable Cell cell) {
    int order = cell == null ? 0 : cell.value.compareTo(toText(check.operand()));
    return switch (check.comparison()) {
      case ABSENT -> cell == null;
      case PRESENT -> cell != null;
      case ABSENT_OR_EMPTY -> cell == null || cell.value.isEmpty();
      case EQUAL -> cell != null && order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> cell != null && order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> cell != null && order >= 0;
    };
  }

  private static void putCell(
      Map<String, Cell> row, String column, long timestampMillis, String value, long nowMillis) {
    if (timestampMillis == MutationView.NO_TIMESTAMP) {
      row.put(column, new Cell(value, nowMillis));
    } else {
      row.merge(
          column,
          new Cell(value, timestampMillis),
          (older, newer) -> older.timestampMillis > timestampMillis ? older : newer);
    }
  }

  @CanIgnoreReturnValue
  private static String appendToCell(
      Map<String, Cell> row, String column, String suffix, long nowMillis) {
    String value = row.getOrDefault(column, new Cell("", 0)).value + suffix;
    row.put(column, new Cell(value, nowMillis));
    return value;
  }

  private static @Nullable String incrementCell(
      Map<String, Cell> row, String column, String delta, long nowMillis) {
    String base = row.getOrDefault(column, new Cell(encodeLong(0), 0)).value;
    if (base.length() != Long.BYTES) {
      return null;
    }
    BigInteger sum =
        BigInteger.valueOf(decodeLong(base)).add(BigInteger.valueOf(decodeLong(delta)));
    if (sum.bitLength() >= Long.SIZE) {
      return null;
    }
    String value = encodeLong(sum.longValue());
    row.put(column, new Cell(value, nowMillis));
    return value;
  }

  private boolean isLive(Cell cell, long nowMillis) {
    return timeToLiveMillis == 0 || cell.timestampMillis >= nowMillis - timeToLiveMillis;
  }

  Map<String, String> get(String rowKey, long nowMillis) {
    Map<String, String> cells = new TreeMap<>();
    rows.getOrDefault(rowKey, Map.of())
        .forEach(
            (column, cell) -> {
              if (isLive(cell, nowMillis)) {
                cells.put(column, cell.value);
              }
            });
    return cells;
  }

  /** Returns the selected cells, each as {@link StoreFixture#formatCell} does. */
  Map<String, String> read(String rowKey, CellSelection selection, long nowMillis) {
    Map<String, String> cells = new TreeMap<>();
    for (String column : get(rowKey, nowMillis).keySet()) {
      Cell cell = requireNonNull(requireNonNull(rows.get(rowKey)).get(column));
      long boundCount =
          StoreFixture.decodeBounds(selection).stream()
              .filter(bound -> bound.toString(ISO_8859_1).compareTo(column) <= 0)
              .count();
      if ((!selection.hasColumns() || boundCount % 2 == 1)
          && (!selection.hasStartMillis() || cell.timestampMillis >= selection.getStartMillis())
          && (!selection.hasEndMillis() || cell.timestampMillis < selection.getEndMillis())
          && (selection.getColumnLimit() == 0 || cells.size() < selection.getColumnLimit())) {
        cells.put(
            column,
            StoreFixture.formatCell(
                selection.getKeysOnly() ? "" : cell.value, cell.timestampMillis));
      }
    }
    return cells;
  }

  SortedMap<String, Map<String, String>> scan(
      String startKey, String endKey, CellSelection selection, long nowMillis) {
    TreeMap<String, Map<String, String>> result = new TreeMap<>();
    for (String rowKey : rows.tailMap(startKey).keySet()) {
      Map<String, String> cells = read(rowKey, selection, nowMillis);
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
