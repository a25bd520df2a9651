package io.rowshard.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Deletes a whole row, or only the given columns. It has no effect on later puts, whatever their
 * timestamps.
 */
public final class Delete extends Mutation {
  /** The columns in [start, end). An empty {@code end} is unbounded. */
  @SuppressWarnings("ArrayRecordComponent") // As everywhere in a mutation, arrays are not copied.
  public record ColumnRange(byte[] start, byte[] end) {}

  private final List<ColumnRange> ranges = new ArrayList<>(0);
  private long timestampMillis = NO_TIMESTAMP;
  private boolean isTimestampExact;

  public Delete(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  private Delete(Delete source, UnaryOperator<byte[]> arrayCopier) {
    super(source, arrayCopier);
    for (ColumnRange range : source.ranges) {
      ranges.add(new ColumnRange(arrayCopier.apply(range.start), arrayCopier.apply(range.end)));
    }
    timestampMillis = source.timestampMillis;
    isTimestampExact = source.isTimestampExact;
  }

  @Override
  Delete createCopy(UnaryOperator<byte[]> arrayCopier) {
    return new Delete(this, arrayCopier);
  }

  /** Deletes {@code column} instead of the whole row. */
  public Delete add(byte[] column) {
    addCell(column, EMPTY);
    return this;
  }

  /** Like {@link #add(byte[])}, with the column name in UTF-8. */
  public Delete add(String column) {
    return add(encodeColumn(column));
  }

  /**
   * Deletes the columns in [start, end) instead of the whole row. An empty {@code end} is
   * unbounded. The server reads them first, and the write fails if there are more than 65,536, or
   * if their names exceed the 16 MiB of a mutation.
   */
  public Delete addRange(byte[] start, byte[] end) {
    ranges.add(new ColumnRange(requireNonNull(start, "start"), requireNonNull(end, "end")));
    return this;
  }

  /**
   * Deletes only cells whose timestamp is at most {@code epochMillis}. For a whole row, the limit
   * of {@link #addRange} applies. The write fails if {@code epochMillis} is negative.
   */
  public Delete maxTimestamp(long epochMillis) {
    timestampMillis = toExplicitTimestamp(epochMillis);
    isTimestampExact = false;
    return this;
  }

  /** Replaces {@link #maxTimestamp}: deletes only cells whose timestamp is {@code epochMillis}. */
  public Delete exactTimestamp(long epochMillis) {
    timestampMillis = toExplicitTimestamp(epochMillis);
    isTimestampExact = true;
    return this;
  }

  public List<ColumnRange> getRanges() {
    return Collections.unmodifiableList(ranges);
  }

  /** Returns the maximum or exact timestamp, or {@link #NO_TIMESTAMP}. */
  public long getTimestamp() {
    return timestampMillis;
  }

  public boolean isTimestampExact() {
    return isTimestampExact;
  }

  @Override
  public Delete condition(Condition condition) {
    setCondition(condition);
    return this;
  }
}
