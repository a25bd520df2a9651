package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.history.Choices;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The writes of one row and its state after each. It has one write in flight, which may be repeated
 * on either site, so every state that a site can show is known.
 */
final class ReplicatedRow {
  enum Kind {
    /** Keyed increments. */
    COUNTER,
    /** Keyed appends, some with a condition that is not met. */
    LIST,
    /** Puts, and deletes of the row. */
    REGISTER,
    /** Puts, timestamped puts and deletes of many large columns. */
    WIDE
  }

  /** One write, and the time of its acknowledgement. */
  static final class Step {
    final Mutation mutation;
    final ImmutableSortedMap<String, String> state;
    long savedMillis = Long.MAX_VALUE;

    Step(Mutation mutation, Map<String, String> state) {
      this.mutation = mutation;
      this.state = ImmutableSortedMap.copyOf(state);
    }
  }

  private static final int WIDE_COLUMN_COUNT = 24;

  final Kind kind;
  final byte[] key;
  final List<Step> steps = new ArrayList<>();

  private final Map<String, String> state = new TreeMap<>();
  private long highestTimestamp;

  ReplicatedRow(Kind kind, byte[] key) {
    this.kind = kind;
    this.key = key;
  }

  boolean hasIdempotencyKeys() {
    return kind == Kind.COUNTER || kind == Kind.LIST;
  }

  Step addStep(Choices choices) {
    int number = steps.size() + 1;
    byte[] idempotencyKey = toBytes("event-" + number);
    Mutation mutation =
        switch (kind) {
          case COUNTER -> {
            state.put("count", toText(Longs.toByteArray((long) number * (number + 1) / 2)));
            yield new Increment(StandbySimulation.TABLE, key)
                .add("count", number)
                .idempotencyKey(idempotencyKey);
          }
          case LIST -> {
            String column = "list" + choices.chooseCount(0, 1);
            Append append =
                new Append(StandbySimulation.TABLE, key)
                    .add(column, toBytes(number + ","))
                    .idempotencyKey(idempotencyKey);
            if (choices.isChosen(0.2)) {
              yield append.condition(Condition.isPresent("absent"));
            }
            state.merge(column, number + ",", String::concat);
            yield append;
          }
          case REGISTER -> {
            if (choices.isChosen(0.3)) {
              state.clear();
              yield new Delete(StandbySimulation.TABLE, key);
            }
            yield createPut(
                "column" + choices.chooseCount(0, 2), number, choices.chooseInt(1, 500));
          }
          case WIDE -> createWideWrite(number, choices);
        };
    steps.add(new Step(mutation, state));
    return steps.get(number - 1);
  }

  private Mutation createWideWrite(int number, Choices choices) {
    String column = "column" + choices.chooseCount(1, WIDE_COLUMN_COUNT);
    if (choices.isChosen(0.1)) {
      state.remove(column);
      return new Delete(StandbySimulation.TABLE, key).add(column);
    }
    if (choices.isChosen(0.8)) {
      return createPut(column, number, choices.chooseInt(100, 8_000));
    }
    long timestamp = SimulatedMachine.START_EPOCH_MILLIS + choices.chooseCount(1, 1_000);
    if (timestamp >= highestTimestamp) {
      highestTimestamp = timestamp;
      state.put("guarded", "v" + number);
    }
    return new Put(StandbySimulation.TABLE, key).add("guarded", timestamp, toBytes("v" + number));
  }

  private Put createPut(String column, int number, int length) {
    state.put(column, number + "x".repeat(length));
    return new Put(StandbySimulation.TABLE, key).add(column, toBytes(number + "x".repeat(length)));
  }

  /** Returns whether a write after the first {@code count} has changed the row, and was saved. */
  boolean hasSavedChangeAfter(int count) {
    int index = skipWritesWithoutEffect(count);
    return index < steps.size() && steps.get(index).savedMillis != Long.MAX_VALUE;
  }

  /** Returns the number of writes that were acknowledged before {@code timeMillis}. */
  int countSavedBefore(long timeMillis) {
    return (int) steps.stream().filter(step -> step.savedMillis < timeMillis).count();
  }

  /**
   * Returns the least number of writes, from {@code minCount} on, that yields {@code row}, or -1.
   */
  int findWriteCount(Optional<Row> row, int minCount) {
    return findWriteCounts(row).nextSetBit(minCount);
  }

  /** Returns each number of writes that yields {@code row}. */
  BitSet findWriteCounts(Optional<Row> row) {
    Map<String, String> cells = new TreeMap<>();
    row.ifPresent(
        found ->
            found
                .getColumns()
                .forEach(
                    column ->
                        cells.put(toText(column), toText(requireNonNull(found.getValue(column))))));
    BitSet counts = new BitSet();
    IntStream.rangeClosed(0, steps.size())
        .filter(count -> cells.equals(getState(count)))
        .forEach(counts::set);
    return counts;
  }

  private Map<String, String> getState(int writeCount) {
    return writeCount == 0 ? Map.of() : steps.get(writeCount - 1).state;
  }

  /** Returns the highest number of writes up to which the state stays that after {@code count}. */
  int skipWritesWithoutEffect(int count) {
    int lastCount = count;
    while (lastCount < steps.size() && getState(lastCount + 1).equals(getState(count))) {
      lastCount++;
    }
    return lastCount;
  }

  /**
   * Returns the numbers of writes that one change can reach from {@code counts}. Only a write
   * without an idempotency key can be repeated, or be a change without an effect.
   */
  BitSet listNextWriteCounts(BitSet counts) {
    BitSet nextCounts = new BitSet();
    counts.stream()
        .forEach(
            count -> {
              int nextCount = skipWritesWithoutEffect(count) + 1;
              nextCounts.set(hasIdempotencyKeys() ? nextCount : count, nextCount + 1);
            });
    return nextCounts;
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  @Override
  public String toString() {
    return "%s row=%s with %d writes".formatted(kind, HexFormat.of().formatHex(key), steps.size());
  }
}
