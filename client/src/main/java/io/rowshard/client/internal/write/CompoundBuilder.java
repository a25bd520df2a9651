package io.rowshard.client.internal.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowMutations;
import io.rowshard.protocol.client.Comparison;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts the mutations that no simpler type can encode to a {@link CompoundMutation}. */
final class CompoundBuilder {
  private static final byte[] EMPTY = new byte[0];

  private final List<Step> steps = new ArrayList<>();

  private CompoundBuilder() {}

  static boolean needsCompound(Mutation mutation) {
    return mutation.getCondition() != null
        || mutation.returnsCells()
        || mutation instanceof RowMutations
        || (mutation instanceof Delete delete
            && (delete.getTimestamp() != Mutation.NO_TIMESTAMP || !delete.getRanges().isEmpty()));
  }

  /** Throws {@link IllegalArgumentException} if no server would accept the mutation. */
  static CompoundMutation buildCompound(Mutation mutation) {
    CompoundBuilder builder = new CompoundBuilder();
    boolean returnsCells = mutation.returnsCells();
    if (mutation instanceof RowMutations row) {
      for (Mutation part : row.getMutations()) {
        checkArgument(
            part.getCondition() == null && part.getIdempotencyKey() == null,
            "a condition or idempotency key must be set on the RowMutations, not on its %s",
            part);
        returnsCells |= part.returnsCells();
        builder.addSteps(part);
      }
    } else {
      builder.addSteps(mutation);
    }
    Condition condition = mutation.getCondition();
    Check check =
        condition == null
            ? null
            : new Check(
                Comparison.valueOf(condition.getOperator()),
                condition.getColumn(),
                condition.getValue());
    boolean usesDeleteMarkers = mutation instanceof RowMutations row && row.usesDeleteMarkers();
    boolean keepsFutureTimestamps =
        mutation instanceof RowMutations row && row.keepsFutureTimestamps();
    CompoundMutation compound =
        new CompoundMutation(
            check, builder.steps, returnsCells, usesDeleteMarkers, keepsFutureTimestamps);
    String violation = compound.findViolation();
    checkArgument(violation == null, "%s", violation);
    return compound;
  }

  /** Sorts the columns, so that their order does not change the fingerprint. */
  private void addSteps(Mutation mutation) {
    Mutation sorted = MutationEncoder.sortColumns(mutation);
    if (mutation instanceof Delete delete) {
      addDeleteSteps(delete, sorted);
      return;
    }
    checkArgument(sorted.getColumnCount() > 0, "%s has no column", mutation);
    Kind kind =
        mutation instanceof Put
            ? Kind.PUT
            : mutation instanceof Append ? Kind.APPEND : Kind.INCREMENT;
    for (int i = 0; i < sorted.getColumnCount(); i++) {
      long timestampMillis = MutationEncoder.getTimestamp(sorted, i);
      steps.add(new Step(kind, timestampMillis, sorted.getColumn(i), sorted.getValue(i)));
    }
  }

  private void addDeleteSteps(Delete delete, Mutation sorted) {
    long timestampMillis = delete.getTimestamp();
    boolean hasTimestamp = timestampMillis != Mutation.NO_TIMESTAMP;
    checkArgument(
        !hasTimestamp || timestampMillis >= 0, "timestamp %s is negative", timestampMillis);
    Kind columnKind = delete.isTimestampExact() ? Kind.DELETE_EXACT : Kind.DELETE;
    Kind rangeKind = delete.isTimestampExact() ? Kind.DELETE_RANGE_EXACT : Kind.DELETE_RANGE;
    for (int i = 0; i < sorted.getColumnCount(); i++) {
      steps.add(new Step(columnKind, timestampMillis, sorted.getColumn(i), EMPTY));
    }
    for (Delete.ColumnRange range : delete.getRanges()) {
      checkArgument(
          range.end().length == 0 || Arrays.compareUnsigned(range.start(), range.end()) <= 0,
          "column range has start=%s after end=%s",
          RowKeys.abbreviate(range.start()),
          RowKeys.abbreviate(range.end()));
      steps.add(new Step(rangeKind, timestampMillis, range.start(), range.end()));
    }
    if (sorted.getColumnCount() == 0 && delete.getRanges().isEmpty()) {
      steps.add(
          new Step(hasTimestamp ? rangeKind : Kind.DELETE_ROW, timestampMillis, EMPTY, EMPTY));
    }
  }
}
