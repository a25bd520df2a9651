package io.rowshard.protocol.client;

import com.google.common.collect.ImmutableList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a {@link MutationType#COMPOUND}: steps that are applied to one row in order and
 * atomically, if a condition holds. Fingerprints cover this encoding, so it must not change.
 *
 * <pre>
 * body:      flags:u8  hasCheck:u8  [comparison:u8 operands]  step*
 * step:      kind:u8  timestampMillis:i64  operands
 * operands:  columnLength:u16  operandLength:u32  column  operand
 * </pre>
 *
 * @param returnsCells whether the result includes appended cells, and not only counters
 * @param usesDeleteMarkers whether a {@link Kind#DELETE} with a timestamp leaves a marker with that
 *     timestamp, and a {@link Kind#PUT} whose timestamp is not above its column's marker is skipped
 * @param keepsFutureTimestamps whether an increment or append adds 1 to a timestamp in the future,
 *     instead of replacing it. A cluster whose version lacks this ignores it.
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
public record CompoundMutation(
    @Nullable Check check,
    List<Step> steps,
    boolean returnsCells,
    boolean usesDeleteMarkers,
    boolean keepsFutureTimestamps) {
  private static final int RETURNS_CELLS_FLAG = 1;
  private static final int DELETE_MARKERS_FLAG = 2;
  private static final int FUTURE_TIMESTAMPS_FLAG = 4;

  public CompoundMutation(@Nullable Check check, List<Step> steps, boolean returnsCells) {
    this(
        check,
        steps,
        returnsCells,
        /* usesDeleteMarkers= */ false,
        /* keepsFutureTimestamps= */ false);
  }

  /** The condition, which is tested before the first step. */
  public record Check(Comparison comparison, byte[] column, byte[] operand) {}

  /**
   * One change. Its kind gives the meaning of the other components.
   *
   * @param timestampMillis {@link MutationView#NO_TIMESTAMP} if it has none
   */
  public record Step(Kind kind, long timestampMillis, byte[] column, byte[] operand) {
    public boolean hasTimestamp() {
      return timestampMillis != MutationView.NO_TIMESTAMP;
    }

    /**
     * Returns whether the stored cells can make this step fail or wait. The connectors use the
     * delete of an empty column range as a step without effect.
     */
    public boolean revealsCells() {
      return switch (kind) {
        case PUT, DELETE_ROW -> false;
        case INCREMENT, APPEND -> true;
        case DELETE, DELETE_EXACT -> hasTimestamp();
        case DELETE_RANGE, DELETE_RANGE_EXACT ->
            operand.length == 0 || !Arrays.equals(column, operand);
      };
    }
  }

  /** Returns whether the outcome can depend on the stored cells. */
  public boolean revealsCells() {
    return check != null || steps.stream().anyMatch(Step::revealsCells);
  }

  /** The ordinal is the ID. */
  public enum Kind {
    /** Sets the cell to the operand, unless the step has a timestamp below the cell's. */
    PUT,
    /** The operand is an 8-byte delta. */
    INCREMENT,
    APPEND,
    /** Deletes the cell, unless the step has a timestamp below the cell's. */
    DELETE,
    /** Deletes the cell if it has the step's timestamp. */
    DELETE_EXACT,
    /** As {@link #DELETE}, for the columns in [column, operand). An empty operand is unbounded. */
    DELETE_RANGE,
    /** As {@link #DELETE_EXACT}, for such a range. */
    DELETE_RANGE_EXACT,
    DELETE_ROW;

    public boolean hasColumnRange() {
      return this == DELETE_RANGE || this == DELETE_RANGE_EXACT;
    }
  }

  private static final ImmutableList<Kind> KINDS = ImmutableList.copyOf(Kind.values());
  private static final ImmutableList<Comparison> COMPARISONS =
      ImmutableList.copyOf(Comparison.values());

  /**
   * Decodes all of {@code source}, but at most one step more than a valid mutation has.
   *
   * @throws IndexOutOfBoundsException if it is truncated or has an unknown ID
   */
  static CompoundMutation decode(ByteBuf source) {
    int flags = source.readUnsignedByte();
    Check check = null;
    if (source.readBoolean()) {
      Comparison comparison = COMPARISONS.get(source.readUnsignedByte());
      byte[][] operands = readOperands(source);
      check = new Check(comparison, operands[0], operands[1]);
    }
    List<Step> steps = new ArrayList<>();
    while (source.isReadable() && steps.size() <= Limits.MAX_EVALUATED_COLUMN_COUNT) {
      Kind kind = KINDS.get(source.readUnsignedByte());
      long timestampMillis = source.readLong();
      byte[][] operands = readOperands(source);
      steps.add(new Step(kind, timestampMillis, operands[0], operands[1]));
    }
    return new CompoundMutation(
        check,
        steps,
        (flags & RETURNS_CELLS_FLAG) != 0,
        (flags & DELETE_MARKERS_FLAG) != 0,
        (flags & FUTURE_TIMESTAMPS_FLAG) != 0);
  }

  private static byte[][] readOperands(ByteBuf source) {
    int columnLength = source.readUnsignedShort();
    int operandLength = (int) Math.min(source.readUnsignedInt(), Integer.MAX_VALUE);
    return new byte[][] {
      ByteBufUtil.getBytes(source.readSlice(columnLength)),
      ByteBufUtil.getBytes(source.readSlice(operandLength))
    };
  }

  public long computeEncodedBytes() {
    long byteCount = 2;
    if (check != null) {
      byteCount += 1L + CellCursor.HEADER_BYTES + check.column.length + check.operand.length;
    }
    for (Step step : steps) {
      byteCount +=
          1L + Long.BYTES + CellCursor.HEADER_BYTES + step.column.length + step.operand.length;
    }
    return byteCount;
  }

  @SuppressWarnings("EnumOrdinal") // Both enums document it as their ID.
  public void encode(ByteBuf target) {
    int flags =
        (returnsCells ? RETURNS_CELLS_FLAG : 0)
            | (usesDeleteMarkers ? DELETE_MARKERS_FLAG : 0)
            | (keepsFutureTimestamps ? FUTURE_TIMESTAMPS_FLAG : 0);
    target.writeByte(flags).writeBoolean(check != null);
    if (check != null) {
      target.writeByte(check.comparison.ordinal());
      CellCursor.writeCell(target, check.column, check.operand);
    }
    for (Step step : steps) {
      target.writeByte(step.kind.ordinal()).writeLong(step.timestampMillis);
      CellCursor.writeCell(target, step.column, step.operand);
    }
  }

  /** Returns why the mutation can never be applied, apart from its timestamps, or null. */
  public @Nullable String findViolation() {
    if (steps.isEmpty()) {
      return "the mutation has no column";
    }
    if (steps.size() > Limits.MAX_EVALUATED_COLUMN_COUNT) {
      return "the mutation exceeds the limit of " + Limits.MAX_EVALUATED_COLUMN_COUNT + " columns";
    }
    String violation =
        check == null
            ? null
            : MutationView.findCellExcess(check.column.length, check.operand.length);
    for (int index = 0; violation == null && index < steps.size(); index++) {
      Step step = steps.get(index);
      violation =
          step.kind == Kind.INCREMENT && step.operand.length != Long.BYTES
              ? "INCREMENT has a value of " + step.operand.length + " bytes, expected 8"
              : MutationView.findCellExcess(step.column.length, step.operand.length);
    }
    return violation;
  }
}
