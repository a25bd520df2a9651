package io.rowshard.testing.history;

import java.util.List;

/**
 * A scan of the rows from {@code firstRow} to {@code lastRow} inclusive, or a get if they are
 * equal.
 */
final class ReadOperation extends Operation {
  record ReturnedRow(RowId row, RowState state) {}

  final RowId firstRow;
  final RowId lastRow;
  final int rowLimit;

  /** The returned rows. A read that failed never ends, and reveals nothing. */
  List<ReturnedRow> rows = List.of();

  ReadOperation(
      Session session,
      long startTick,
      long startNanos,
      RowId firstRow,
      RowId lastRow,
      int rowLimit) {
    super(session, startTick, startNanos);
    this.firstRow = firstRow;
    this.lastRow = lastRow;
    this.rowLimit = rowLimit;
  }

  boolean isGet() {
    return firstRow.equals(lastRow);
  }

  @Override
  public String toString() {
    String call =
        isGet()
            ? "get"
            : "scan[%016x, %016x] limit=%d".formatted(firstRow.key(), lastRow.key(), rowLimit);
    return call + " " + describeInterval();
  }
}
