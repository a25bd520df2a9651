package io.rowshard.storage.entry;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.proto.CellSelection;

/** A parsed {@link CellSelection}: what a read returns of each row. */
public record Projection(
    ColumnSet columns,
    boolean isKeysOnly,
    long startMillis,
    long endMillis,
    int columnLimit,
    boolean isLimitPerFamily) {
  private static final Projection WHOLE_ROWS =
      new Projection(
          ColumnSet.ALL, false, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE, false);

  /**
   * Throws {@link IllegalArgumentException} if the column bounds are malformed or do not ascend.
   */
  public static Projection parse(CellSelection selection) {
    return selection.getSerializedSize() == 0
        ? WHOLE_ROWS
        : new Projection(
            selection.hasColumns() ? parseColumns(selection.getColumns()) : ColumnSet.ALL,
            selection.getKeysOnly(),
            selection.hasStartMillis() ? selection.getStartMillis() : Long.MIN_VALUE,
            selection.hasEndMillis() ? selection.getEndMillis() : Long.MAX_VALUE,
            selection.getColumnLimit() > 0 ? selection.getColumnLimit() : Integer.MAX_VALUE,
            selection.getLimitPerFamily());
  }

  private static ColumnSet parseColumns(ByteString encoded) {
    try {
      return new ColumnSet(CellSelection.ColumnRanges.parseFrom(encoded).getBoundsList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("columns is malformed: " + e.getMessage(), e);
    }
  }

  public boolean keepsWholeRows() {
    return columns.containsAll() && keepsWholeColumns();
  }

  /** Returns whether each live cell of {@link #columns} is returned as it is. */
  boolean keepsWholeColumns() {
    return !isKeysOnly && !hasTimeRange() && columnLimit == Integer.MAX_VALUE;
  }

  boolean hasTimeRange() {
    return startMillis != Long.MIN_VALUE || endMillis != Long.MAX_VALUE;
  }
}
