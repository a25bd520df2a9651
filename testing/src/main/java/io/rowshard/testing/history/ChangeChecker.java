package io.rowshard.testing.history;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.rowshard.client.CellChange;
import io.rowshard.client.Change;
import io.rowshard.client.Row;
import io.rowshard.client.StartPosition;
import io.rowshard.testing.history.ChangeHistory.Delivery;
import io.rowshard.testing.history.Violation.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the streams of one table, once its writes have ended and every consumer has caught up.
 * Violations go to the recorder.
 *
 * <ul>
 *   <li>A consumer that started before the first write or with a copy folds to the table.
 *   <li>Every consumer has, for each row, a suffix of the longest stream of that row.
 *   <li>In a table of a {@link Workload}, each change is one write, in an order that explains all
 *       calls, and no saved write is missing or follows its watermark.
 * </ul>
 */
public final class ChangeChecker {
  private static final int MAX_REPORTED_COUNT = 10;

  private final HistoryRecorder recorder;
  private final Map<String, Row> tableRows = new TreeMap<>();
  private final Map<String, RowHistory> rowHistories = new TreeMap<>();
  private final @Nullable RowCodec codec;
  private int violationCount;

  /** {@code workload} may lack {@code table}, whose final rows are {@code rows}. */
  public ChangeChecker(
      HistoryRecorder recorder, WorkloadConfig workload, String table, List<Row> rows) {
    this.recorder = recorder;
    rows.forEach(row -> tableRows.put(ChangeHistory.formatKey(row.getKey()), row));
    int tableIndex = workload.tables().indexOf(table);
    codec = tableIndex < 0 ? null : new RowCodec(workload);
    recorder.collectRows().values().stream()
        .filter(row -> row.getId().tableIndex() == tableIndex)
        .forEach(row -> rowHistories.put(ChangeHistory.formatKey(row.getId().toBytes()), row));
  }

  /** A history that starts at {@link StartPosition#EARLIEST} must predate the table's writes. */
  public void checkStreams(List<ChangeHistory> histories) {
    Set<String> keys = new TreeSet<>(Sets.union(tableRows.keySet(), rowHistories.keySet()));
    histories.forEach(history -> keys.addAll(history.getDeliveriesByKey().keySet()));
    for (String key : keys) {
      List<Change> longest =
          histories.stream()
              .map(history -> listMutations(history, key))
              .max(comparingInt(List::size))
              .orElse(List.of());
      Map<Long, Optional<Row>> previousRows = foldPreviousRows(histories, key);
      for (ChangeHistory history : histories) {
        try {
          checkRow(history, key);
          checkSuffix(listMutations(history, key), longest, previousRows);
        } catch (ViolationException e) {
          reportViolation(history, key, e.getViolation());
        }
      }
    }
  }

  private void reportViolation(ChangeHistory history, String key, Violation violation) {
    if (++violationCount <= MAX_REPORTED_COUNT) {
      RowHistory row = rowHistories.get(key);
      recorder.recordViolation(
          new Violation(
              violation.kind(),
              "row %s of table %s, read from %s: %s; changes=%s%s"
                  .formatted(
                      key,
                      history.table,
                      history.start,
                      violation.description(),
                      Lists.transform(listDeliveries(history, key), Delivery::change),
                      row == null ? "" : row.describeOperations())));
    }
  }

  private static List<Delivery> listDeliveries(ChangeHistory history, String key) {
    return history.getDeliveriesByKey().getOrDefault(key, List.of());
  }

  private static List<Change> listMutations(ChangeHistory history, String key) {
    return listDeliveries(history, key).stream()
        .map(Delivery::change)
        .filter(change -> change.getType() == Change.Type.MUTATION)
        .toList();
  }

  /** Returns the row before each position, as far as a consumer has the whole row. */
  private static Map<Long, Optional<Row>> foldPreviousRows(
      List<ChangeHistory> histories, String key) {
    Map<Long, Optional<Row>> rowsByPosition = new TreeMap<>();
    for (ChangeHistory history : histories) {
      Row row = null;
      for (Delivery delivery : listDeliveries(history, key)) {
        Change change = delivery.change();
        if (history.start != StartPosition.LATEST && change.getType() == Change.Type.MUTATION) {
          rowsByPosition.putIfAbsent(change.getPosition(), Optional.ofNullable(row));
        }
        row = change.applyTo(row);
      }
    }
    return rowsByPosition;
  }

  private void checkRow(ChangeHistory history, String key) throws ViolationException {
    List<Delivery> deliveries = listDeliveries(history, key);
    checkPositions(deliveries);
    RowHistory row = rowHistories.get(key);
    if (codec != null && row == null && !deliveries.isEmpty()) {
      throw new ViolationException(Kind.WRONG_CHANGE, "the row was never written");
    }
    if (codec != null && row != null) {
      new RowChangeChecker(codec, row, history, recorder.wereClocksAlwaysCorrect())
          .checkDeliveries(deliveries);
    }
    if (history.start != StartPosition.LATEST) {
      checkFold(deliveries, tableRows.get(key));
    }
  }

  private static void checkPositions(List<Delivery> deliveries) throws ViolationException {
    for (int index = 1; index < deliveries.size(); index++) {
      Change change = deliveries.get(index).change();
      if (change.getType() != Change.Type.MUTATION
          || change.getPosition() <= deliveries.get(index - 1).change().getPosition()) {
        throw new ViolationException(
            Kind.WRONG_CHANGE, "%s is no mutation with a higher position", change);
      }
    }
  }

  private static void checkFold(List<Delivery> deliveries, @Nullable Row expected)
      throws ViolationException {
    Row folded = null;
    for (Delivery delivery : deliveries) {
      folded = delivery.change().applyTo(folded);
    }
    if (!Objects.equals(folded, expected)) {
      throw new ViolationException(
          Kind.WRONG_CHANGE,
          "the stream folds to %s, but the table has %s",
          String.valueOf(folded),
          String.valueOf(expected));
    }
    if (folded != null
        && expected != null
        && !Arrays.equals(folded.getTimestamps(), expected.getTimestamps())) {
      throw new ViolationException(
          Kind.WRONG_CHANGE,
          "the stream has the timestamps %s, but the table has %s",
          Arrays.toString(folded.getTimestamps()),
          Arrays.toString(expected.getTimestamps()));
    }
  }

  private static void checkSuffix(
      List<Change> changes, List<Change> longest, Map<Long, Optional<Row>> previousRows)
      throws ViolationException {
    List<Change> expected = longest.subList(longest.size() - changes.size(), longest.size());
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      Change other = expected.get(index);
      if (change.getPosition() != other.getPosition()
          || !isSameWrite(change, other, previousRows)) {
        throw new ViolationException(
            Kind.WRONG_CHANGE, "another consumer has %s instead of %s", other, change);
      }
    }
  }

  /**
   * A replay can turn an append's suffix into its whole value. Both must then yield the same row.
   */
  private static boolean isSameWrite(
      Change change, Change other, Map<Long, Optional<Row>> previousRows) {
    List<CellChange> cells = change.getCells();
    List<CellChange> otherCells = other.getCells();
    Optional<Row> previous = previousRows.get(change.getPosition());
    Row row = previous == null ? null : previous.orElse(null);
    return change.deletesRow() == other.deletesRow()
        && cells.size() == otherCells.size()
        && IntStream.range(0, cells.size())
            .allMatch(index -> isSameCell(cells.get(index), otherCells.get(index)))
        && (previous == null || Objects.equals(change.applyTo(row), other.applyTo(row)));
  }

  private static boolean isSameCell(CellChange cell, CellChange other) {
    return Arrays.equals(cell.column(), other.column())
        && cell.timestampMillis() == other.timestampMillis()
        && (cell.type() == other.type()
            ? Arrays.equals(cell.value(), other.value())
            : isSuffixOf(cell, other) || isSuffixOf(other, cell));
  }

  private static boolean isSuffixOf(CellChange suffix, CellChange whole) {
    int length = whole.value().length;
    int baseLength = length - suffix.value().length;
    return suffix.type() == CellChange.Type.SUFFIX
        && whole.type() == CellChange.Type.VALUE
        && baseLength > 0
        && Arrays.equals(Arrays.copyOfRange(whole.value(), baseLength, length), suffix.value());
  }
}
