package io.rowshard.client.internal;

import com.google.protobuf.ByteString;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** When a client last put or deleted the columns of a row that its repetitions accumulate in. */
final class RowHistory {
  /** The latest put or delete of a column, or of unnamed columns. */
  static final class Overwrite {
    private long sequence;
  }

  private final Overwrite unnamedColumns = new Overwrite();
  private final Map<ByteString, Overwrite> overwritesByColumn = new HashMap<>();

  /** Returns whether {@code mutation} increments or appends. */
  static boolean isAccumulation(Mutation mutation) {
    return streamSteps(mutation)
        .anyMatch(step -> step instanceof Increment || step instanceof Append);
  }

  void trackColumns(Mutation accumulation) {
    streamSteps(accumulation)
        .filter(RowHistory::isAccumulation)
        .flatMap(RowHistory::streamColumns)
        .forEach(column -> overwritesByColumn.putIfAbsent(column, new Overwrite()));
  }

  /** Returns the argument of {@link #recordWrite} for {@code mutation}. */
  List<Overwrite> findOverwrites(Mutation mutation) {
    return streamSteps(mutation)
        .filter(step -> !isAccumulation(step))
        .flatMap(
            step ->
                deletesUnnamedColumns(step)
                    ? Stream.of(unnamedColumns)
                    : streamTrackedColumns(step))
        .toList();
  }

  /** Allocates nothing, because the write is already buffered. */
  void recordWrite(List<Overwrite> overwrites, long sequence) {
    for (int index = 0; index < overwrites.size(); index++) {
      overwrites.get(index).sequence = sequence;
    }
  }

  boolean isOverwrittenAfter(long sequence, Mutation accumulation) {
    return unnamedColumns.sequence > sequence
        || streamSteps(accumulation)
            .filter(RowHistory::isAccumulation)
            .flatMap(this::streamTrackedColumns)
            .anyMatch(overwrite -> overwrite.sequence > sequence);
  }

  private Stream<Overwrite> streamTrackedColumns(Mutation step) {
    return streamColumns(step).map(overwritesByColumn::get).filter(Objects::nonNull);
  }

  private static boolean deletesUnnamedColumns(Mutation step) {
    return step instanceof Delete delete
        && (delete.getColumnCount() == 0 || !delete.getRanges().isEmpty());
  }

  private static Stream<Mutation> streamSteps(Mutation mutation) {
    return mutation instanceof RowMutations steps
        ? steps.getMutations().stream()
        : Stream.of(mutation);
  }

  private static Stream<ByteString> streamColumns(Mutation step) {
    return IntStream.range(0, step.getColumnCount())
        .mapToObj(index -> ByteString.copyFrom(step.getColumn(index)));
  }
}
