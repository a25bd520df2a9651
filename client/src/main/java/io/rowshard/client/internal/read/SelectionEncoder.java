package io.rowshard.client.internal.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.ReadOptions.ColumnRange;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.Comparison;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.ScanRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes the part of {@link ReadOptions} that applies to each row. */
public final class SelectionEncoder {
  private SelectionEncoder() {}

  /** Throws {@link IllegalArgumentException} if the selection is too large. */
  public static CellSelection encode(ReadOptions options) {
    CellSelection.Builder builder = CellSelection.newBuilder().setKeysOnly(options.isKeysOnly());
    List<ColumnRange> ranges = options.getColumnRanges();
    if (ranges != null) {
      builder.setColumns(encodeUnion(ranges).build().toByteString());
    }
    if (options.getStartMillis() != Long.MIN_VALUE) {
      builder.setStartMillis(options.getStartMillis());
    }
    if (options.getEndMillis() != Long.MAX_VALUE) {
      builder.setEndMillis(options.getEndMillis());
    }
    if (options.getColumnLimit() != Integer.MAX_VALUE) {
      builder
          .setColumnLimit(options.getColumnLimit())
          .setLimitPerFamily(options.isLimitPerFamily());
    }
    CellSelection selection = builder.build();
    checkArgument(
        selection.getSerializedSize() <= Limits.MAX_SELECTION_BYTES,
        "the selected columns take %s bytes, and the limit is %s; select a column range instead",
        selection.getSerializedSize(),
        Limits.MAX_SELECTION_BYTES);
    return selection;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal of a comparison is its ID on the wire.
  public static List<ScanRequest.Exclusion> encodeExclusions(ReadOptions options) {
    return options.getExclusions().stream()
        .map(
            condition ->
                ScanRequest.Exclusion.newBuilder()
                    .setColumn(ByteString.copyFrom(condition.getColumn()))
                    .setComparison(Comparison.valueOf(condition.getOperator()).ordinal())
                    .setOperand(ByteString.copyFrom(condition.getValue()))
                    .build())
        .toList();
  }

  /** Keeps the bounds at which the number of ranges that cover a column leaves or reaches zero. */
  private static CellSelection.ColumnRanges.Builder encodeUnion(List<ColumnRange> ranges) {
    Map<ByteString, Integer> deltas = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (ColumnRange range : ranges) {
      byte[] start = range.start();
      byte[] end = range.end();
      if (Keys.isInRange(start, start, end)) {
        deltas.merge(ByteString.copyFrom(start), 1, Integer::sum);
        if (end.length > 0) {
          deltas.merge(ByteString.copyFrom(end), -1, Integer::sum);
        }
      }
    }
    CellSelection.ColumnRanges.Builder union = CellSelection.ColumnRanges.newBuilder();
    int rangeCount = 0;
    for (Map.Entry<ByteString, Integer> bound : deltas.entrySet()) {
      boolean wasSelected = rangeCount > 0;
      rangeCount += bound.getValue();
      if (wasSelected != (rangeCount > 0)) {
        union.addBounds(bound.getKey());
      }
    }
    return union;
  }
}
