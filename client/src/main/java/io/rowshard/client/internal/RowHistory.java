package io.rowshard.client.internal;

import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.internal.write.PendingWrite;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The repeated puts and deletes of those columns of a row that repetitions accumulate in. */
final class RowHistory {
  /** The latest repetition of one put or delete of a column. */
  static final class Overwrite {
    private long sequence;
  }

  private static final class ColumnOverwrites {
    final NavigableMap<Long, Overwrite> byCallIndex = new TreeMap<>();

    boolean erases(PendingWrite write) {
      return byCallIndex.headMap(write.callIndex, false).descendingMap().values().stream()
          .anyMatch(overwrite -> overwrite.sequence > write.getSequence());
    }
  }

  private final NavigableMap<byte[], ColumnOverwrites> overwritesByColumn =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Returns whether {@code mutation} increments or appends. */
  static boolean isAccumulation(Mutation mutation) {
    return streamSteps(mutation)
        .anyMatch(step -> step instanceof Increment || step instanceof Append);
  }

  void trackColumns(Mutation accumulation) {
    streamSteps(accumulation)
        .filter(RowHistory::isAccumulation)
        .flatMap(RowHistory::streamColumns)
        .forEach(column -> overwritesByColumn.putIfAbsent(column.clone(), new ColumnOverwrites()));
  }

  /** Returns the argument of {@link #recordWrite} for {@code mutation}. */
  List<Overwrite> findOverwrites(Mutation mutation, long callIndex) {
    return streamSteps(mutation)
        .filter(step -> mutation.getCondition() == null)
        .flatMap(this::streamOverwrites)
        .map(column -> column.byCallIndex.computeIfAbsent(callIndex, unused -> new Overwrite()))
        .toList();
  }

  /** Omits steps with timestamps, which may have no effect. */
  private Stream<ColumnOverwrites> streamOverwrites(Mutation step) {
    if (step instanceof Delete delete && delete.getTimestamp() == Mutation.NO_TIMESTAMP) {
      return delete.getColumnCount() == 0 && delete.getRanges().isEmpty()
          ? overwritesByColumn.values().stream()
          : Stream.concat(
              streamTrackedColumns(delete), delete.getRanges().stream().flatMap(this::streamRange));
    }
    return step instanceof Put put && !put.hasTimestamps()
        ? streamTrackedColumns(put)
        : Stream.empty();
  }

  private Stream<ColumnOverwrites> streamRange(Delete.ColumnRange range) {
    return overwritesByColumn.tailMap(range.start(), true).entrySet().stream()
        .takeWhile(
            entry ->
                range.end().length == 0 || Arrays.compareUnsigned(entry.getKey(), range.end()) < 0)
        .map(Map.Entry::getValue);
  }

  /** Allocates nothing, because the write is already buffered. */
  void recordWrite(List<Overwrite> overwrites, long sequence) {
    for (int index = 0; index < overwrites.size(); index++) {
      overwrites.get(index).sequence = sequence;
    }
  }

  /**
   * Returns whether writes that were first called before {@code write} have been repeated after it,
   * and replace all its columns. A later reset is meant to remove its effect.
   */
  boolean isOverwrittenAfter(PendingWrite write, Mutation accumulation) {
    return streamSteps(accumulation)
        .filter(RowHistory::isAccumulation)
        .flatMap(this::streamTrackedColumns)
        .allMatch(column -> column.erases(write));
  }

  private Stream<ColumnOverwrites> streamTrackedColumns(Mutation step) {
    return streamColumns(step).map(overwritesByColumn::get).filter(Objects::nonNull);
  }

  private static Stream<Mutation> streamSteps(Mutation mutation) {
    return mutation instanceof RowMutations steps
        ? steps.getMutations().stream()
        : Stream.of(mutation);
  }

  private static Stream<byte[]> streamColumns(Mutation step) {
    return IntStream.range(0, step.getColumnCount()).mapToObj(step::getColumn);
  }
}
