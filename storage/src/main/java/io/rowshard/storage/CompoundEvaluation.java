package io.rowshard.storage;

import static com.google.common.primitives.Bytes.concat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.CellResolver.Listing;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to evaluate a {@link CompoundMutation}. It applies the steps to a copy of the cells
 * that they depend on, and encodes the difference as one version, in which no cell is guarded.
 */
final class CompoundEvaluation {
  /**
   * A live cell.
   *
   * @param value is complete if a step or the condition needs it. After an append, it ends with the
   *     bytes that follow {@code baseLength}.
   * @param baseLength the leading bytes that the active memtable holds, and the record thus omits
   * @param storedLength the leading bytes that the column had before the mutation
   */
  @SuppressWarnings("ArrayRecordComponent") // The value is never modified or compared.
  private record Cell(
      long timestampMillis, int valueLength, byte[] value, int baseLength, int storedLength) {
    int getLoggedLength() {
      return valueLength - baseLength;
    }
  }

  private static final Cell EMPTY_CELL = new Cell(0, 0, Bytes.EMPTY, 0, 0);

  /** The work of testing one cell of a column range, in terms of copied bytes. */
  private static final int VISIT_BYTES = 64;

  private static final Result TOO_MANY_COLUMNS =
      new Result.Rejected(
          "the delete covers more than %d columns, or their names exceed the %d bytes of a mutation; delete narrower column ranges or the whole row"
              .formatted(Limits.MAX_EVALUATED_COLUMN_COUNT, Limits.MAX_MUTATION_BYTES));

  private final MutationView mutation;
  private final CompoundMutation compound;
  private final Cutoffs cutoffs;
  private final long cellMillis;
  private final boolean keepsFutureTimestamps;
  private final CompoundColumns columns;

  // By the index of the column. A changed column that is not live has been deleted.
  private final Cell[] cells;
  private final BitSet liveIndexes = new BitSet();
  private final BitSet changedIndexes = new BitSet();
  private final Cell[] results;
  private final long[] deleteMarkersMillis;

  private boolean isRowDeleted;

  /** What the steps have copied and visited, which bounds the time of this task. */
  private long workBytes;

  private CompoundEvaluation(
      MutationView mutation,
      Cutoffs cutoffs,
      long cellMillis,
      FeatureGate features,
      CompoundColumns columns) {
    this.mutation = mutation;
    this.cutoffs = cutoffs;
    this.columns = columns;
    this.cellMillis = cellMillis;
    compound = mutation.getCompound();
    keepsFutureTimestamps =
        compound.keepsFutureTimestamps() && features.isEnabled(Feature.CELL_TIMESTAMP_RULE);
    cells = new Cell[columns.getCount()];
    results = new Cell[columns.getCount()];
    deleteMarkersMillis = new long[columns.getCount()];
    Arrays.fill(deleteMarkersMillis, Version.NO_DELETE_MARKER);
  }

  /** Appends the row's entry to {@code record} if the result is applied and the row changes. */
  static Result evaluateMutation(
      MutationView mutation,
      Cutoffs cutoffs,
      long cellMillis,
      FeatureGate features,
      CellResolver resolver,
      ColumnLookup lookup,
      RedoRecord record,
      int maxCopiedBytes) {
    CompoundMutation compound = mutation.getCompound();
    CompoundColumns columns = new CompoundColumns(compound, List.of());
    ColumnRanges ranges = ColumnRanges.of(compound);
    if (!ranges.isEmpty()) {
      List<Slice> listedColumns = new ArrayList<>();
      Listing listing = resolver.listColumns(mutation, ranges, cutoffs, listedColumns);
      if (listing != Listing.COMPLETE) {
        return listing == Listing.TOO_LARGE ? TOO_MANY_COLUMNS : new Result.NeedsLoad();
      }
      columns = new CompoundColumns(compound, listedColumns);
    }
    return new CompoundEvaluation(mutation, cutoffs, cellMillis, features, columns)
        .applySteps(resolver, lookup, record, maxCopiedBytes);
  }

  private Result applySteps(
      CellResolver resolver, ColumnLookup lookup, RedoRecord record, int maxCopiedBytes) {
    Result failure = readCells(resolver, lookup);
    if (failure != null) {
      return failure;
    }
    if (!testCondition()) {
      return new Result.Applied(CompoundResult.withoutCells(false).encode(), false);
    }
    for (int index = 0; index < compound.steps().size(); index++) {
      String violation = applyStep(compound.steps().get(index), columns.getColumnIndex(index));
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
    byte[] result = createResult().encode();
    long changedBytes = sumChangedBytes(Cell::valueLength);
    String violation =
        findExcess("the total of the changed cells", changedBytes, Limits.MAX_MUTATION_BYTES);
    if (violation == null) {
      violation = findExcess("the result", result.length, Limits.MAX_RESULT_BYTES);
    }
    if (violation != null) {
      return new Result.Rejected(violation);
    }
    long loggedBytes = sumChangedBytes(Cell::getLoggedLength);
    if (loggedBytes + result.length - mutation.getLength() > maxCopiedBytes) {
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

  /** Fills {@link #cells} and returns null, or returns why it cannot. */
  private @Nullable Result readCells(CellResolver resolver, ColumnLookup lookup) {
    EntryKey key = EntryKey.forMutation(Namespace.ROW, mutation);
    lookup.start(columns, cutoffs.rowMillis());
    if (!lookup.isComplete() && !resolver.resolveColumns(key, cutoffs, lookup)) {
      return new Result.NeedsLoad();
    }
    long neededBytes = 0;
    for (int index = 0, readCount = 0; index < cells.length; index++) {
      Column column = columns.isRead(index) ? lookup.getColumn(readCount++) : null;
      if (column != null && column.exists) {
        int baseLength = column.isInActiveMemtable ? column.valueLength : 0;
        cells[index] =
            new Cell(
                column.timestampMillis,
                column.valueLength,
                column.value,
                baseLength,
                column.valueLength);
        liveIndexes.set(index);
        neededBytes += column.need == Need.COUNTER ? 0 : column.valueLength;
      } else if (column != null && compound.usesDeleteMarkers()) {
        deleteMarkersMillis[index] = column.deleteMarkerMillis;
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
    Cell cell = findCell(columns.getColumnIndex(compound.steps().size()));
    return cell == null
        ? check.comparison().holdsForAbsentCell()
        : check.comparison().holdsForCell(cell.valueLength, cell.value, check.operand());
  }

  /** Returns why the step fails, or null. */
  private @Nullable String applyStep(Step step, int index) {
    Cell cell = findCell(index);
    switch (step.kind()) {
      case PUT -> {
        if (!step.hasTimestamp()) {
          setCell(index, cellMillis, step.operand());
        } else if (cell == null
            ? deleteMarkersMillis[index] < step.timestampMillis()
            : cell.timestampMillis <= step.timestampMillis()) {
          setCell(index, step.timestampMillis(), step.operand());
        }
      }
      case INCREMENT -> {
        return incrementCell(step, index, cell);
      }
      case APPEND -> {
        return appendToCell(step, index, cell);
      }
      case DELETE, DELETE_EXACT -> {
        if (!step.hasTimestamp() || (cell != null && matchesTimestamp(step, cell))) {
          deleteCell(index);
        }
        if (compound.usesDeleteMarkers()) {
          raiseDeleteMarker(step, index);
        }
      }
      case DELETE_RANGE, DELETE_RANGE_EXACT -> deleteRange(step, index);
      case DELETE_ROW -> {
        isRowDeleted = true;
        liveIndexes.clear();
        changedIndexes.clear();
      }
    }
    return null;
  }

  /** A cell that survives {@code delete} needs no marker, because it wins against the same puts. */
  private void raiseDeleteMarker(Step delete, int index) {
    if (delete.kind() == Kind.DELETE
        && !liveIndexes.get(index)
        && delete.timestampMillis() > deleteMarkersMillis[index]) {
      deleteMarkersMillis[index] = delete.timestampMillis();
      changedIndexes.set(index);
    }
  }

  private @Nullable String incrementCell(Step step, int index, @Nullable Cell cell) {
    Slice column = columns.getName(index);
    long sum = Longs.fromByteArray(step.operand());
    if (cell != null) {
      String violation =
          CellChecks.findIncrementViolation(column, cell.valueLength, cell.value, sum);
      if (violation != null) {
        return violation;
      }
      sum += Longs.fromByteArray(cell.value);
    }
    setCell(index, chooseUpdateMillis(cell), Longs.toByteArray(sum));
    results[index] = cells[index];
    return null;
  }

  private @Nullable String appendToCell(Step step, int index, @Nullable Cell cell) {
    Slice column = columns.getName(index);
    Cell old = cell == null ? EMPTY_CELL : cell;
    int valueLength = old.valueLength + step.operand().length;
    workBytes += valueLength;
    byte[] value = concat(old.value, step.operand());
    setCell(
        index,
        new Cell(chooseUpdateMillis(cell), valueLength, value, old.baseLength, old.storedLength));
    if (compound.returnsCells()) {
      results[index] = cells[index];
    }
    return CellChecks.findAppendViolation(column, valueLength);
  }

  /** Adding 1 to the present time too would move a busy counter into the future. */
  private long chooseUpdateMillis(@Nullable Cell cell) {
    return keepsFutureTimestamps && cell != null && cell.timestampMillis > cellMillis
        ? cell.timestampMillis + 1
        : cellMillis;
  }

  private void deleteRange(Step step, int startIndex) {
    int endIndex =
        step.operand().length == 0 ? cells.length : columns.countColumnsBelow(step.operand());
    for (int index = liveIndexes.nextSetBit(startIndex);
        index >= 0 && index < endIndex;
        index = liveIndexes.nextSetBit(index + 1)) {
      workBytes += VISIT_BYTES;
      if (!step.hasTimestamp() || matchesTimestamp(step, cells[index])) {
        deleteCell(index);
      }
    }
  }

  private static boolean matchesTimestamp(Step delete, Cell cell) {
    return (delete.kind() == Kind.DELETE_EXACT || delete.kind() == Kind.DELETE_RANGE_EXACT)
        ? cell.timestampMillis == delete.timestampMillis()
        : cell.timestampMillis <= delete.timestampMillis();
  }

  private @Nullable Cell findCell(int index) {
    return liveIndexes.get(index) ? cells[index] : null;
  }

  private void setCell(int index, long timestampMillis, byte[] value) {
    setCell(index, new Cell(timestampMillis, value.length, value, 0, 0));
  }

  private void setCell(int index, Cell cell) {
    cells[index] = cell;
    liveIndexes.set(index);
    changedIndexes.set(index);
  }

  private void deleteCell(int index) {
    liveIndexes.clear(index);
    changedIndexes.set(index);
  }

  private CompoundResult createResult() {
    ImmutableSortedMap.Builder<byte[], byte[]> values =
        ImmutableSortedMap.orderedBy(Arrays::compareUnsigned);
    for (int index = 0; index < results.length; index++) {
      if (results[index] != null) {
        values.put(columns.getName(index).toByteArray(), results[index].value);
      }
    }
    long[] timestampsMillis =
        Arrays.stream(results).filter(Objects::nonNull).mapToLong(Cell::timestampMillis).toArray();
    return Arrays.stream(timestampsMillis).allMatch(millis -> millis == cellMillis)
        ? new CompoundResult(true, cellMillis, values.buildOrThrow())
        : CompoundResult.withTimestamps(values.buildOrThrow(), timestampsMillis);
  }

  private long sumChangedBytes(ToIntFunction<Cell> getLength) {
    long byteCount = 0;
    for (int index = changedIndexes.nextSetBit(0);
        index >= 0;
        index = changedIndexes.nextSetBit(index + 1)) {
      byteCount += Version.CELL_HEADER_BYTES + columns.getName(index).getLength();
      byteCount += liveIndexes.get(index) ? getLength.applyAsInt(cells[index]) : 0;
    }
    return byteCount;
  }

  private void encodeChanges(RedoRecord record) {
    if (changedIndexes.isEmpty() && !isRowDeleted) {
      return;
    }
    int flags = Version.EVALUATED | (isRowDeleted ? Version.HIDES_OLDER : 0);
    record.beginEntry(Namespace.ROW, mutation, flags, cutoffs.nowMillis());
    for (int index : changedIndexes.stream().toArray()) {
      Cell cell = findCell(index);
      if (cell == null && deleteMarkersMillis[index] != Version.NO_DELETE_MARKER) {
        record
            .beginCell(Version.CELL_TOMBSTONE, columns.getName(index), Long.BYTES)
            .appendLong(deleteMarkersMillis[index]);
      } else if (cell == null) {
        record.beginCell(Version.CELL_TOMBSTONE, columns.getName(index), 0);
      } else {
        int cellFlags =
            (cell.timestampMillis == cellMillis ? 0 : Version.CELL_TIMESTAMP)
                | (cell.baseLength == 0 ? 0 : Version.CELL_SUFFIX);
        int loggedLength = cell.getLoggedLength();
        record
            .beginCell(cellFlags, cell.timestampMillis, columns.getName(index), loggedLength)
            .append(cell.value, cell.value.length - loggedLength, loggedLength);
        if (cell.storedLength > cell.baseLength) {
          record.markCopiedBase(/* rowIndex= */ 0, columns.getName(index), cell.storedLength);
        }
      }
    }
    record.endEntry();
  }
}
