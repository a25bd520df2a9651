package io.rowshard.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The specification of one row: its cells, and the effect of each kind of mutation. Immutable. */
record RowModel(Map<String, Cell> cells) {
  record Cell(ByteString value, long timestampMillis) {}

  /** Stands for every timestamp that a server assigns. Those of clients must be lower. */
  static final long SERVER_MILLIS = 1000;

  static final RowModel EMPTY = new RowModel(Map.of());

  static RowModel copyOf(Row row) {
    Map<String, Cell> cells = new HashMap<>();
    for (byte[] column : row.getColumns()) {
      ByteString value = ByteString.copyFrom(requireNonNull(row.getValue(column)));
      cells.put(
          decodeColumn(column), new Cell(value, Math.min(row.getTimestamp(column), SERVER_MILLIS)));
    }
    return new RowModel(cells);
  }

  /** Returns the row after {@code mutation}, or null if a server must reject it. */
  @Nullable RowModel applyMutation(Mutation mutation) {
    return meetsCondition(mutation) ? applySteps(mutation, new HashMap<>()) : this;
  }

  /** As {@link #applyMutation}, but also null if {@code result} is wrong for this row. */
  @Nullable RowModel applySavedMutation(Mutation mutation, WriteResult result) {
    Map<String, ByteString> expected = new HashMap<>();
    boolean isApplied = meetsCondition(mutation);
    RowModel next = isApplied ? applySteps(mutation, expected) : this;
    Map<String, ByteString> actual = new HashMap<>();
    for (byte[] column : result.getColumns()) {
      actual.put(decodeColumn(column), ByteString.copyFrom(result.getValue(column)));
    }
    return isApplied == result.isApplied() && actual.equals(expected) ? next : null;
  }

  private boolean meetsCondition(Mutation mutation) {
    Condition condition = mutation.getCondition();
    if (condition == null) {
      return true;
    }
    Cell cell = cells.get(decodeColumn(condition.getColumn()));
    if (cell == null) {
      return condition.getOperator().startsWith("ABSENT");
    }
    int order = Arrays.compareUnsigned(cell.value.toByteArray(), condition.getValue());
    return switch (condition.getOperator()) {
      case "ABSENT" -> false;
      case "PRESENT" -> true;
      case "ABSENT_OR_EMPTY", "EQUAL" -> order == 0;
      case "NOT_EQUAL" -> order != 0;
      case "LESS" -> order < 0;
      case "LESS_OR_EQUAL" -> order <= 0;
      case "GREATER" -> order > 0;
      case "GREATER_OR_EQUAL" -> order >= 0;
      default -> throw new IllegalArgumentException("unknown condition " + condition);
    };
  }

  /** Adds the cells that the mutation returns to {@code results}. */
  private @Nullable RowModel applySteps(Mutation mutation, Map<String, ByteString> results) {
    Map<String, Cell> next = new HashMap<>(cells);
    for (Mutation step :
        mutation instanceof RowMutations row ? row.getMutations() : List.of(mutation)) {
      if (step instanceof Delete delete) {
        next.entrySet().removeIf(cell -> isDeleted(delete, cell.getKey(), cell.getValue()));
        continue;
      }
      for (int index = 0; index < step.getColumnCount(); index++) {
        String column = decodeColumn(step.getColumn(index));
        Cell cell = computeCell(step, index, next.get(column));
        if (cell == null) {
          return null;
        }
        next.put(column, cell);
        if (step instanceof Increment || (step instanceof Append && mutation.returnsCells())) {
          results.put(column, cell.value);
        }
      }
    }
    return new RowModel(next);
  }

  /** Returns null for an increment of a cell that is not numeric. */
  private static @Nullable Cell computeCell(Mutation step, int index, @Nullable Cell cell) {
    ByteString operand = ByteString.copyFrom(step.getValue(index));
    if (step instanceof Put put && put.getTimestamp(index) != Mutation.NO_TIMESTAMP) {
      return cell != null && cell.timestampMillis > put.getTimestamp(index)
          ? cell
          : new Cell(operand, put.getTimestamp(index));
    }
    if (cell == null || step instanceof Put) {
      return new Cell(operand, SERVER_MILLIS);
    }
    if (!(step instanceof Increment increment)) {
      return new Cell(cell.value.concat(operand), SERVER_MILLIS);
    }
    if (cell.value.size() != Long.BYTES) {
      return null;
    }
    long sum =
        Math.addExact(Longs.fromByteArray(cell.value.toByteArray()), increment.getDelta(index));
    return new Cell(ByteString.copyFrom(Longs.toByteArray(sum)), SERVER_MILLIS);
  }

  private static boolean isDeleted(Delete delete, String column, Cell cell) {
    boolean isSelected =
        (delete.getColumnCount() == 0 && delete.getRanges().isEmpty())
            || IntStream.range(0, delete.getColumnCount())
                .anyMatch(index -> decodeColumn(delete.getColumn(index)).equals(column))
            || delete.getRanges().stream().anyMatch(range -> containsColumn(range, column));
    long timestampMillis = delete.getTimestamp();
    return isSelected
        && (timestampMillis == Mutation.NO_TIMESTAMP
            || cell.timestampMillis == timestampMillis
            || (cell.timestampMillis < timestampMillis && !delete.isTimestampExact()));
  }

  private static boolean containsColumn(Delete.ColumnRange range, String column) {
    return column.compareTo(decodeColumn(range.start())) >= 0
        && (range.end().length == 0 || column.compareTo(decodeColumn(range.end())) < 0);
  }

  private static String decodeColumn(byte[] column) {
    return new String(column, UTF_8);
  }
}
