package io.rowshard.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.MutationType;
import io.rowshard.protocol.MutationView;
import io.rowshard.storage.ColumnLookup.Column;
import io.rowshard.storage.RangeStore.Result;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.memtable.Memtable;
import org.jspecify.annotations.Nullable;

/**
 * Turns a mutation into a redo record and applies it, using only what is in memory. One instance
 * serves all ranges of an event loop.
 */
final class MutationEvaluator {
  private static final Result APPLIED = new Result.Applied(Bytes.EMPTY, false);
  private static final Result NEEDS_LOAD = new Result.NeedsLoad();

  private final Memtable.Workspace workspace;
  private final RedoRecord record = new RedoRecord();
  private final ColumnLookup row = new ColumnLookup();
  private final ColumnLookup earlierResult = new ColumnLookup();

  MutationEvaluator(Memtable.Workspace workspace) {
    this.workspace = workspace;
  }

  Result apply(RangeState state, RowReader reader, MutationView mutation, ByteBuf redo) {
    record.clear();
    return switch (mutation.getType()) {
      case PUT -> {
        record.beginEntry(Namespace.ROW, mutation, 0, state.clock.readMillis());
        record.appendCells(mutation);
        yield commitRecord(state, redo, APPLIED);
      }
      case DELETE -> {
        encodeDelete(mutation, state.clock.readMillis());
        yield commitRecord(state, redo, APPLIED);
      }
      case INCREMENT, APPEND -> evaluateMutation(state, reader, mutation, redo);
      case RESOLVE -> throw new IllegalArgumentException("RESOLVE does not change a row");
    };
  }

  private Result commitRecord(RangeState state, ByteBuf redo, Result result) {
    record.endEntry();
    record.writeTo(redo);
    record.applyTo(state.active, workspace);
    return result;
  }

  private void encodeDelete(MutationView mutation, long nowMillis) {
    row.start(mutation, nowMillis);
    int flags = row.getColumnCount() == 0 ? Version.HIDES_OLDER : 0;
    record.beginEntry(Namespace.ROW, mutation, flags, nowMillis);
    for (int index = 0; index < row.getColumnCount(); index++) {
      record.beginCell(Version.CELL_TOMBSTONE, row.getColumn(index).name, 0);
    }
  }

  private Result evaluateMutation(
      RangeState state, RowReader reader, MutationView mutation, ByteBuf redo) {
    Cutoffs cutoffs = state.clock.readCutoffs();
    boolean isIncrement = mutation.getType() == MutationType.INCREMENT;
    boolean hasIdempotencyKey = mutation.getIdempotencyKeyLength() > 0;
    row.start(mutation, cutoffs.rowMillis());
    if (!reader.resolveColumns(EntryKey.forMutation(Namespace.ROW, mutation), cutoffs, row)) {
      return NEEDS_LOAD;
    }
    if (hasIdempotencyKey) {
      earlierResult.start(mutation, cutoffs.idempotencyKeyMillis());
      EntryKey key = EntryKey.forMutation(Namespace.IDEMPOTENCY_KEY, mutation);
      if (!reader.resolveColumns(key, cutoffs, earlierResult)) {
        return NEEDS_LOAD;
      }
      if (earlierResult.hasLiveVersion()) {
        return isIncrement ? repeatIncrementResult() : new Result.Applied(Bytes.EMPTY, true);
      }
    }
    String violation = isIncrement ? findIncrementViolation() : findAppendViolation();
    if (violation == null && hasIdempotencyKey) {
      violation = findIdempotentResultViolation(mutation);
    }
    if (violation != null) {
      return new Result.Rejected(violation);
    }
    if (hasIdempotencyKey) {
      encodeIdempotencyKey(mutation, isIncrement, cutoffs.nowMillis());
    }
    record.beginEntry(Namespace.ROW, mutation, Version.EVALUATED, cutoffs.nowMillis());
    return commitRecord(state, redo, isIncrement ? encodeIncrement() : encodeAppend());
  }

  private @Nullable String findIncrementViolation() {
    for (int index = 0; index < row.getColumnCount(); index++) {
      Column column = row.getColumn(index);
      if (column.exists && column.valueLength != Long.BYTES) {
        return "%s is not numeric: its cell has %d bytes, expected 8"
            .formatted(describeColumn(column), column.valueLength);
      }
      long delta = getDelta(column);
      if (LongMath.saturatedAdd(column.counterValue, delta) != column.counterValue + delta) {
        return "%s would overflow: its value is %d and the delta is %d"
            .formatted(describeColumn(column), column.counterValue, delta);
      }
    }
    return null;
  }

  private @Nullable String findAppendViolation() {
    long resultBytes = 0;
    for (int index = 0; index < row.getColumnCount(); index++) {
      Column column = row.getColumn(index);
      int valueLength = column.valueLength + column.operand.getLength();
      if (valueLength > Limits.MAX_CELL_BYTES) {
        return MutationView.describeExcess(
            "after the append, " + describeColumn(column) + "'s cell",
            valueLength,
            Limits.MAX_CELL_BYTES);
      }
      resultBytes += Version.CELL_HEADER_BYTES + column.name.getLength() + valueLength;
    }
    // The redo record may hold whole values. Whether it does must not affect the outcome.
    return resultBytes > Limits.MAX_MUTATION_BYTES
        ? MutationView.describeExcess(
            "after the append, the total of its cells", resultBytes, Limits.MAX_MUTATION_BYTES)
        : null;
  }

  /** An increment's result is recorded twice, in the row and under its idempotency key. */
  private static @Nullable String findIdempotentResultViolation(MutationView mutation) {
    int limitBytes = Limits.MAX_MUTATION_BYTES / 2;
    return mutation.getType() == MutationType.INCREMENT && mutation.getCellsLength() > limitBytes
        ? MutationView.describeExcess(
            "increment with an idempotency key", mutation.getCellsLength(), limitBytes)
        : null;
  }

  private Result encodeIncrement() {
    byte[] values = new byte[row.getColumnCount() * Long.BYTES];
    for (int index = 0; index < row.getColumnCount(); index++) {
      Column column = row.getColumn(index);
      long value = column.counterValue + getDelta(column);
      record.beginCell(0, column.name, Long.BYTES).appendLong(value);
      Bytes.setLong(values, index * Long.BYTES, value);
    }
    return new Result.Applied(values, false);
  }

  private Result encodeAppend() {
    for (int index = 0; index < row.getColumnCount(); index++) {
      Column column = row.getColumn(index);
      int cellFlags = column.isInActiveMemtable ? Version.CELL_SUFFIX : 0;
      record
          .beginCell(
              cellFlags, column.name, column.storedValue.getLength() + column.operand.getLength())
          .append(column.storedValue)
          .append(column.operand);
    }
    return APPLIED;
  }

  /** Records the result: an increment's new values, or for an append one empty cell. */
  private void encodeIdempotencyKey(MutationView mutation, boolean isIncrement, long nowMillis) {
    record.beginEntry(Namespace.IDEMPOTENCY_KEY, mutation, Version.HIDES_OLDER, nowMillis);
    if (isIncrement) {
      encodeIncrement();
    } else {
      record.beginCell(0, row.getColumn(0).name, 0);
    }
    record.endEntry();
  }

  /** Returns the first result. A column that it lacks reports the row's unchanged value. */
  private Result repeatIncrementResult() {
    byte[] values = new byte[row.getColumnCount() * Long.BYTES];
    for (int index = 0; index < row.getColumnCount(); index++) {
      Column earlier = earlierResult.getColumn(index);
      Column column = earlier.valueLength == Long.BYTES ? earlier : row.getColumn(index);
      long value = column.valueLength == Long.BYTES ? column.counterValue : 0;
      Bytes.setLong(values, index * Long.BYTES, value);
    }
    return new Result.Applied(values, true);
  }

  private static long getDelta(Column column) {
    return Bytes.getLong(column.operand.getArray(), column.operand.getOffset());
  }

  private static String describeColumn(Column column) {
    return "column \"" + new String(column.name.toByteArray(), UTF_8) + "\"";
  }
}
