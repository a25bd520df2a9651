package io.rowshard.client;

import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.client.Comparison;
import java.util.function.UnaryOperator;

/**
 * A test of one cell, which the server makes atomically with a mutation of that row, or for each
 * row of a {@linkplain ReadOptions#withoutRowsWhere scan}.
 *
 * <p>Comparisons have the cell on the left, and order values as unsigned bytes. All of them, even
 * {@code isNotEqual}, are false for an absent cell. A {@code String} column is encoded as UTF-8.
 */
public final class Condition {
  private final Comparison comparison;
  private final byte[] column;
  private final byte[] value;

  private Condition(Comparison comparison, byte[] column, byte[] value) {
    this.comparison = comparison;
    this.column = requireNonNull(column, "column");
    this.value = requireNonNull(value, "value");
  }

  Condition createCopy(UnaryOperator<byte[]> arrayCopier) {
    return new Condition(comparison, arrayCopier.apply(column), arrayCopier.apply(value));
  }

  public static Condition isAbsent(byte[] column) {
    return new Condition(Comparison.ABSENT, column, Mutation.EMPTY);
  }

  public static Condition isAbsent(String column) {
    return isAbsent(Mutation.encodeColumn(column));
  }

  public static Condition isPresent(byte[] column) {
    return new Condition(Comparison.PRESENT, column, Mutation.EMPTY);
  }

  public static Condition isPresent(String column) {
    return isPresent(Mutation.encodeColumn(column));
  }

  public static Condition isAbsentOrEmpty(byte[] column) {
    return new Condition(Comparison.ABSENT_OR_EMPTY, column, Mutation.EMPTY);
  }

  public static Condition isAbsentOrEmpty(String column) {
    return isAbsentOrEmpty(Mutation.encodeColumn(column));
  }

  public static Condition isEqual(byte[] column, byte[] value) {
    return new Condition(Comparison.EQUAL, column, value);
  }

  public static Condition isEqual(String column, byte[] value) {
    return isEqual(Mutation.encodeColumn(column), value);
  }

  public static Condition isNotEqual(byte[] column, byte[] value) {
    return new Condition(Comparison.NOT_EQUAL, column, value);
  }

  public static Condition isNotEqual(String column, byte[] value) {
    return isNotEqual(Mutation.encodeColumn(column), value);
  }

  public static Condition isLess(byte[] column, byte[] value) {
    return new Condition(Comparison.LESS, column, value);
  }

  public static Condition isLess(String column, byte[] value) {
    return isLess(Mutation.encodeColumn(column), value);
  }

  public static Condition isLessOrEqual(byte[] column, byte[] value) {
    return new Condition(Comparison.LESS_OR_EQUAL, column, value);
  }

  public static Condition isLessOrEqual(String column, byte[] value) {
    return isLessOrEqual(Mutation.encodeColumn(column), value);
  }

  public static Condition isGreater(byte[] column, byte[] value) {
    return new Condition(Comparison.GREATER, column, value);
  }

  public static Condition isGreater(String column, byte[] value) {
    return isGreater(Mutation.encodeColumn(column), value);
  }

  public static Condition isGreaterOrEqual(byte[] column, byte[] value) {
    return new Condition(Comparison.GREATER_OR_EQUAL, column, value);
  }

  public static Condition isGreaterOrEqual(String column, byte[] value) {
    return isGreaterOrEqual(Mutation.encodeColumn(column), value);
  }

  /** Returns the name of the test, such as {@code ABSENT} or {@code LESS_OR_EQUAL}. */
  public String getOperator() {
    return comparison.name();
  }

  public byte[] getColumn() {
    return column;
  }

  /** Returns the right side of a comparison, or an empty array for another test. */
  public byte[] getValue() {
    return value;
  }

  @Override
  public String toString() {
    return comparison + " of column=" + RowKeys.abbreviate(column);
  }
}
