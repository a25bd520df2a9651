package io.rowshard.storage;

import static com.google.common.primitives.Bytes.concat;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.ColumnLookup.Column;
import io.rowshard.storage.ColumnLookup.Need;
import io.rowshard.storage.RangeStore.Result;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.ColumnRanges;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to evaluate a {@link CompoundMutation}. It applies the steps to a copy of the cells
 * that they depend on, and encodes the difference as one version, in which no cell is guarded.
 */
final class CompoundEvaluation {
  /** A live cell. {@code value} is complete if a step or the condition needs it. */
  @SuppressWarnings("ArrayRecordComponent") // The value is never modified or compared.
  private record Cell(long timestampMillis, int valueLength, byte[] value) {}

  /** The work of testing one cell of a column range, in terms of copied bytes. */
  private static final int VISIT_BYTES = 64;

  private static final Result TOO_MANY_COLUMNS =
      new Result.Rejected(
          "the delete covers more than %d columns, or too many with long names; delete narrower column ranges or the whole row"
              .formatted(Limits.MAX_EVALUATED_COLUMN_COUNT));

  private final MutationView mutation;
  private final CompoundMutation compound;
  private final Cutoffs cutoffs;
  private final SortedMap<Slice, Cell> liveCells = new TreeMap<>(Slice::compare);

  /** The changed columns. Null stands for a deleted cell. */
  private final SortedMap<Slice, @Nullable Cell> changes = new TreeMap<>(Slice::compare);

  private final SortedMap<byte[], byte[]> results = new TreeMap<>(Arrays::compareUnsigned);
  private boolean isRowDeleted;

  /** What the steps have copied and visited, which bounds the time of this task. */
  private long workBytes;

  CompoundEvaluation(MutationView mutation, Cutoffs cutoffs) {
    this.mutation = mutation;
    this.cutoffs = cutoffs;
    compound = mutation.getCompound();
  }

  /** Returns the columns whose cells {@code compound} depends on, apart from column ranges. */
  static SortedMap<Slice, Need> listNeeds(CompoundMutation compound) {
    SortedMap<Slice, Need> needs = new TreeMap<>(Slice::compare);
    Check check = compound.check();
    if (check != null) {
      needs.put(
          Slice.of(check.column()), check.comparison().readsValue() ? Need.VALUE : Need.COUNTER);
    }
    for (Step step : compound.steps()) {
      if (step.kind() == Kind.APPEND) {
        needs.put(Slice.of(step.column()), Need.VALUE);
      } else if (step.kind() == Kind.INCREMENT
          || (step.hasTimestamp() && !step.kind().hasColumnRange())) {
        needs.putIfAbsent(Slice.of(step.column()), Need.COUNTER);
      }
    }
    return needs;
  }

  /** Appends the row's entry to {@code record} if the result is applied and the row changes. */
  Result evaluate(
      CellResolver resolver, ColumnLookup lookup, RedoRecord record, int maxCopiedBytes) {
    Result failure = readCells(resolver, lookup);
    if (failure != null) {
      return failure;
    }
    if (!testCondition()) {
      return new Result.Applied(CompoundResult.withoutCells(false).encode(), false);
    }
    for (Step step : compound.steps()) {
      String violation = applyStep(step);
      if (violation == null) {
        violation =
            findExcess(
                "the total of the cells that its steps visit",
                workBytes,
                4 * Limits.MAX_MUTATION_BYTES);
      }
      if (violation != null) {
        return new Result.Rejected(violation);
      }
    }
    byte[] result = new CompoundResult(true, cutoffs.nowMillis(), results).encode();
    long changedBytes = sumChangedBytes();
    String violation =
        findExcess("the total of the changed cells", changedBytes, Limits.MAX_MUTATION_BYTES);
    if (violation == null) {
      violation = findExcess("the result", result.length, Limits.MAX_RESULT_BYTES);
    }
    if (violation != null) {
      return new Result.Rejected(violation);
    }
    if (changedBytes + result.length - mutation.getLength() > maxCopiedBytes) {
      return new Result.ExceedsCopyLimit();
    }
    encodeChanges(record);
    return new Result.Applied(result, false);
  }

  private static @Nullable String findExcess(String subject, long actualBytes, int limitBytes) {
    return actualBytes > limitBytes
        ? MutationView.describeExcess(subject, actualBytes, limitBytes)
        : null;
  }

  /** Fills {@link #liveCells} and returns null, or returns why it cannot. */
  private @Nullable Result readCells(CellResolver resolver, ColumnLookup lookup) {
    EntryKey key = EntryKey.forMutation(Namespace.ROW, mutation);
    SortedMap<Slice, Need> needs = listNeeds(compound);
    ColumnRanges ranges = ColumnRanges.of(compound);
    if (!ranges.isEmpty()) {
      int maxCount = needs.size() + Limits.MAX_EVALUATED_COLUMN_COUNT;
      CellResolver.Listing listing =
          resolver.listColumns(
              key,
              ranges,
              cutoffs,
              column -> {
                if (needs.size() <= maxCount) {
                  needs.putIfAbsent(column, Need.COUNTER);
                }
              });
      if (listing == CellResolver.Listing.TOO_LARGE || needs.size() > maxCount) {
        return TOO_MANY_COLUMNS;
      }
      if (listing == CellResolver.Listing.NEEDS_LOAD) {
        return new Result.NeedsLoad();
      }
    }
    lookup.start(needs, cutoffs.rowMillis());
    if (!lookup.isComplete() && !resolver.resolveColumns(key, cutoffs, lookup)) {
      return new Result.NeedsLoad();
    }
    long neededBytes = 0;
    for (int index = 0; index < lookup.getColumnCount(); index++) {
      Column column = lookup.getColumn(index);
      if (column.exists) {
        liveCells.put(
            column.name, new Cell(column.timestampMillis, column.valueLength, column.value));
        neededBytes += column.need == Need.VALUE ? column.valueLength : 0;
      }
    }
    String violation =
        findExcess("the total of the cells that it reads", neededBytes, Limits.MAX_MUTATION_BYTES);
    if (violation != null) {
      return new Result.Rejected(violation);
    }
    return lookup.hasStoredValues() ? null : new Result.NeedsLoad();
  }

  private boolean testCondition() {
    Check check = compound.check();
    if (check == null) {
      return true;
    }
    Cell cell = liveCells.get(Slice.of(check.column()));
    return cell == null
        ? check.comparison().holdsForAbsentCell()
        : check.comparison().holdsForCell(cell.valueLength, cell.value, check.operand());
  }

  /** Returns why the step fails, or null. */
  private @Nullable String applyStep(Step step) {
    Slice column = Slice.of(step.column());
    Cell cell = liveCells.get(column);
    switch (step.kind()) {
      case PUT -> {
        if (!step.hasTimestamp()) {
          setCell(column, cutoffs.nowMillis(), step.operand());
        } else if (cell == null || cell.timestampMillis <= step.timestampMillis()) {
          setCell(column, step.timestampMillis(), step.operand());
        }
      }
      case INCREMENT -> {
        return incrementCell(step, cell);
      }
      case APPEND -> {
        return appendToCell(step, cell);
      }
      case DELETE, DELETE_EXACT -> {
        if (!step.hasTimestamp() || (cell != null && matchesTimestamp(step, cell))) {
          deleteCell(column);
        }
      }
      case DELETE_RANGE, DELETE_RANGE_EXACT -> deleteRange(step);
      case DELETE_ROW -> {
        isRowDeleted = true;
        liveCells.clear();
        changes.clear();
      }
    }
    return null;
  }

  private @Nullable String incrementCell(Step step, @Nullable Cell cell) {
    Slice column = Slice.of(step.column());
    long sum = Longs.fromByteArray(step.operand());
    if (cell != null) {
      String violation =
          CellChecks.findIncrementViolation(column, cell.valueLength, cell.value, sum);
      if (violation != null) {
        return violation;
      }
      sum += Longs.fromByteArray(cell.value);
    }
    byte[] value = Longs.toByteArray(sum);
    setCell(column, cutoffs.nowMillis(), value);
    results.put(step.column(), value);
    return null;
  }

  private @Nullable String appendToCell(Step step, @Nullable Cell cell) {
    Slice column = Slice.of(step.column());
    byte[] value = concat(cell == null ? Bytes.EMPTY : cell.value, step.operand());
    workBytes += value.length;
    setCell(column, cutoffs.nowMillis(), value);
    if (compound.returnsCells()) {
      results.put(step.column(), value);
    }
    return CellChecks.findAppendViolation(column, value.length);
  }

  private void deleteRange(Step step) {
    if (ColumnRanges.isEmptyRange(step)) {
      return;
    }
    Slice start = Slice.of(step.column());
    SortedMap<Slice, Cell> cells =
        step.operand().length == 0
            ? liveCells.tailMap(start)
            : liveCells.subMap(start, Slice.of(step.operand()));
    workBytes += (long) VISIT_BYTES * cells.size();
    List<Slice> columns =
        cells.entrySet().stream()
            .filter(entry -> !step.hasTimestamp() || matchesTimestamp(step, entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    columns.forEach(this::deleteCell);
  }

  private static boolean matchesTimestamp(Step delete, Cell cell) {
    return (delete.kind() == Kind.DELETE_EXACT || delete.kind() == Kind.DELETE_RANGE_EXACT)
        ? cell.timestampMillis == delete.timestampMillis()
        : cell.timestampMillis <= delete.timestampMillis();
  }

  private void setCell(Slice column, long timestampMillis, byte[] value) {
    Cell cell = new Cell(timestampMillis, value.length, value);
    liveCells.put(column, cell);
    changes.put(column, cell);
  }

  private void deleteCell(Slice column) {
    liveCells.remove(column);
    changes.put(column, null);
  }

  private long sumChangedBytes() {
    long byteCount = 0;
    for (Map.Entry<Slice, @Nullable Cell> change : changes.entrySet()) {
      Cell cell = change.getValue();
      byteCount +=
          Version.CELL_HEADER_BYTES
              + change.getKey().getLength()
              + (cell == null ? 0 : cell.valueLength);
    }
    return byteCount;
  }

  private void encodeChanges(RedoRecord record) {
    if (changes.isEmpty() && !isRowDeleted) {
      return;
    }
    int flags = Version.EVALUATED | (isRowDeleted ? Version.HIDES_OLDER : 0);
    record.beginEntry(Namespace.ROW, mutation, flags, cutoffs.nowMillis());
    for (Map.Entry<Slice, @Nullable Cell> change : changes.entrySet()) {
      Cell cell = change.getValue();
      if (cell == null) {
        record.beginCell(Version.CELL_TOMBSTONE, change.getKey(), 0);
      } else {
        int cellFlags = cell.timestampMillis == cutoffs.nowMillis() ? 0 : Version.CELL_TIMESTAMP;
        record
            .beginCell(cellFlags, cell.timestampMillis, change.getKey(), cell.valueLength)
            .append(cell.value, 0, cell.valueLength);
      }
    }
    record.endEntry();
  }
}
