package io.rowshard.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Generates puts, increments, appends and deletes of the same few columns of a row, alone or as one
 * step, and some with timestamps, column ranges or conditions. Some values are larger than a block,
 * a page or a log segment, and some mutations have hundreds of columns.
 */
final class MixedMutations {
  private static final int MAX_COLUMN_COUNT = 500;
  private static final int MAX_VALUE_BYTES = 100 << 10;

  private final String table;
  private final Choices choices;
  private final int maxColumnCount;
  private final int maxValueBytes;

  MixedMutations(String table, Choices choices) {
    this.table = table;
    this.choices = choices;
    this.maxColumnCount = choices.chooseInt(20, MAX_COLUMN_COUNT);
    this.maxValueBytes = choices.chooseInt(MAX_COLUMN_COUNT, MAX_VALUE_BYTES);
  }

  Mutation createMutation(byte[] key) {
    Mutation mutation = createStep(key);
    if (choices.isChosen(0.15)) {
      RowMutations row =
          new RowMutations(table, key).add(mutation).add(createStep(key)).add(createStep(key));
      mutation = choices.isChosen(0.5) ? row.returnCells() : row;
    }
    return choices.isChosen(0.2) ? mutation.condition(chooseCondition()) : mutation;
  }

  /** Returns a put or a delete, which a range may save before its replay. */
  Mutation createBlindMutation(byte[] key) {
    Mutation step;
    do {
      step = createStep(key);
    } while (step instanceof Append || step instanceof Increment);
    return step;
  }

  private Condition chooseCondition() {
    String column = String.valueOf(choices.chooseCount(0, 2));
    byte[] value = choices.isChosen(0.5) ? new byte[0] : chooseValue(2);
    return choices.chooseElement(
        List.of(
            Condition.isAbsent(column),
            Condition.isPresent(column),
            Condition.isAbsentOrEmpty(column),
            Condition.isEqual(column, value),
            Condition.isNotEqual(column, value),
            Condition.isLess(column, value),
            Condition.isLessOrEqual(column, value),
            Condition.isGreater(column, value),
            Condition.isGreaterOrEqual(column, value)));
  }

  /** Returns one of a few timestamps below {@link RowModel#SERVER_MILLIS}, so that ties occur. */
  private long chooseTimestamp() {
    return choices.chooseCount(0, 3);
  }

  private Delete createDelete(byte[] key, List<String> columns) {
    Delete delete = new Delete(table, key);
    if (choices.isChosen(0.6)) {
      columns.forEach(delete::add);
    } else if (choices.isChosen(0.5)) {
      delete.addRange(
          columns.get(0).getBytes(UTF_8), (choices.isChosen(0.5) ? "3" : "").getBytes(UTF_8));
    }
    if (choices.isChosen(0.7)) {
      return delete;
    }
    return choices.isChosen(0.5)
        ? delete.maxTimestamp(chooseTimestamp())
        : delete.exactTimestamp(chooseTimestamp());
  }

  private Mutation createStep(byte[] key) {
    int firstColumn = choices.chooseCount(0, 2);
    int columnCount =
        choices.isChosen(0.03) ? choices.chooseCount(3, maxColumnCount) : choices.chooseCount(1, 2);
    List<String> columns =
        IntStream.range(firstColumn, firstColumn + columnCount).mapToObj(String::valueOf).toList();
    int maxBytes = choices.isChosen(0.05) ? maxValueBytes / columnCount : 16;
    return switch (choices.chooseCount(0, 4)) {
      case 0, 4 -> {
        Put put = new Put(table, key);
        columns.forEach(column -> put.add(column, chooseValue(maxBytes)));
        yield choices.isChosen(0.6) ? put.timestamp(chooseTimestamp()) : put;
      }
      case 1 -> {
        Append append = new Append(table, key);
        columns.forEach(column -> append.add(column, chooseValue(maxBytes)));
        yield append;
      }
      case 2 -> {
        Increment increment = new Increment(table, key);
        columns.forEach(column -> increment.add(column, choices.random().nextInt()));
        yield increment;
      }
      default -> createDelete(key, columns);
    };
  }

  /** Half of the values are counters, so that increments both succeed and fail on them. */
  private byte[] chooseValue(int maxBytes) {
    if (choices.isChosen(0.5)) {
      return Longs.toByteArray(choices.random().nextInt());
    }
    byte[] value = new byte[choices.chooseCount(0, maxBytes)];
    choices.random().nextBytes(value);
    return value;
  }
}
