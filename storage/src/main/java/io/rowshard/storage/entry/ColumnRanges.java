package io.rowshard.storage.entry;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The columns that the range deletes of one mutation cover. Immutable. */
public record ColumnRanges(RangeSet<Name> names) {
  /** A column name with a natural order. */
  public record Name(Slice bytes) implements Comparable<Name> {
    @Override
    public int compareTo(Name other) {
      return bytes.compare(other.bytes);
    }
  }

  public static ColumnRanges of(CompoundMutation compound) {
    return new ColumnRanges(
        ImmutableRangeSet.unionOf(
            compound.steps().stream()
                .filter(step -> step.kind().hasColumnRange() && !isEmptyRange(step))
                .map(ColumnRanges::convertRange)
                .toList()));
  }

  private static boolean isEmptyRange(Step step) {
    return step.operand().length > 0 && Arrays.compareUnsigned(step.column(), step.operand()) >= 0;
  }

  private static Range<Name> convertRange(Step step) {
    Name start = new Name(Slice.of(step.column()));
    return step.operand().length == 0
        ? Range.atLeast(start)
        : Range.closedOpen(start, new Name(Slice.of(step.operand())));
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  public ColumnSet toColumnSet() {
    List<ByteString> bounds = new ArrayList<>();
    for (Range<Name> range : names.asRanges()) {
      bounds.add(ByteString.copyFrom(range.lowerEndpoint().bytes.toByteArray()));
      if (range.hasUpperBound()) {
        bounds.add(ByteString.copyFrom(range.upperEndpoint().bytes.toByteArray()));
      }
    }
    return new ColumnSet(bounds);
  }

  public boolean contains(Slice column) {
    return names.contains(new Name(column));
  }

  public boolean encloses(ColumnRanges other) {
    return names.enclosesAll(other.names);
  }
}
