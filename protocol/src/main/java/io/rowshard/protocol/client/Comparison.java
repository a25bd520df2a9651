package io.rowshard.protocol.client;

import java.util.Arrays;

/** How a condition tests a cell. Its ordinal is its ID on the wire and in fingerprints. */
public enum Comparison {
  ABSENT,
  PRESENT,
  ABSENT_OR_EMPTY,
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL;

  /** Returns whether the result depends on more than the length of the cell's value. */
  public boolean readsValue() {
    return this != ABSENT && this != PRESENT && this != ABSENT_OR_EMPTY;
  }

  public boolean holdsForAbsentCell() {
    return this == ABSENT || this == ABSENT_OR_EMPTY;
  }

  /** Tests a cell that exists. {@code value} may be incomplete unless {@link #readsValue}. */
  public boolean holdsForCell(int valueLength, byte[] value, byte[] operand) {
    int order = Arrays.compareUnsigned(value, operand);
    return switch (this) {
      case ABSENT -> false;
      case PRESENT -> true;
      case ABSENT_OR_EMPTY -> valueLength == 0;
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }
}
