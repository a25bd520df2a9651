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

/** When a client last put or deleted the columns of a row that its repetitions accumulate in. */
final class RowHistory {
  /** The latest put or delete of a column. */
  static final class Overwrite {
    private long sequence;

    /**
     * The last call that overwrote the column and is not sent again, because it also accumulates.
     */
    private long deduplicatedCallIndex = -1;
  }

  private final NavigableMap<byte[], Overwrite> overwritesByColumn =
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
        .forEach(column -> overwritesByColumn.putIfAbsent(column.clone(), new Overwrite()));
  }

  /** Returns the argument of {@link #recordWrite} for {@code mutation}. */
  List<Overwrite> findOverwrites(Mutation mutation) {
    return streamSteps(mutation)
        .filter(step -> mutation.getCondition() == null)
        .flatMap(this::streamOverwrites)
        .toList();
  }

  /** Omits steps with timestamps, which may have no effect. */
  private Stream<Overwrite> streamOverwrites(Mutation step) {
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

  private Stream<Overwrite> streamRange(Delete.ColumnRange range) {
    return overwritesByColumn.tailMap(range.start(), true).entrySet().stream()
        .takeWhile(
            entry ->
                range.end().length == 0 || Arrays.compareUnsigned(entry.getKey(), range.end()) < 0)
        .map(Map.Entry::getValue);
  }

  /** Allocates nothing, because the write is already buffered. */
  void recordWrite(List<Overwrite> overwrites, PendingWrite write, boolean isDeduplicated) {
    for (int index = 0; index < overwrites.size(); index++) {
      Overwrite overwrite = overwrites.get(index);
      overwrite.sequence = write.getSequence();
      if (isDeduplicated) {
        overwrite.deduplicatedCallIndex =
            Math.max(overwrite.deduplicatedCallIndex, write.callIndex);
      }
    }
  }

  /**
   * Returns whether all columns of {@code write} were overwritten, unless later calls did so that
   * would not be sent again after it.
   */
  boolean isOverwrittenAfter(PendingWrite write, Mutation accumulation) {
    List<Overwrite> overwrites =
        streamSteps(accumulation)
            .filter(RowHistory::isAccumulation)
            .flatMap(this::streamTrackedColumns)
            .toList();
    return overwrites.stream().allMatch(overwrite -> overwrite.sequence > write.getSequence())
        && overwrites.stream()
            .anyMatch(overwrite -> overwrite.deduplicatedCallIndex <= write.callIndex);
  }

  private Stream<Overwrite> streamTrackedColumns(Mutation step) {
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
