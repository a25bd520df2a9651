package io.rowshard.testing.simulation.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Keys;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes each row once, and reads with random {@link ReadOptions}: gets, batched gets, and scans in
 * both directions. A read must return the selected cells of each row that was saved, or seen by any
 * read, before it began.
 */
public final class SelectionWorkload implements TableWorkload {
  private static final String TABLE = "selection";
  private static final byte[] UNBOUNDED = {};
  private static final int MAX_COLUMN_COUNT = 40;
  private static final int MAX_KEY_COUNT = 30;

  private static final class WrittenRow {
    final Row content;
    long visibleNanos = WorkloadContext.NEVER;
    boolean isNotApplied;

    /** Known once a read has returned the row. */
    @Nullable Long timestampMillis;

    WrittenRow(Row content) {
      this.content = content;
    }
  }

  private final WorkloadContext context;
  private final Choices choices;
  private final NavigableMap<byte[], WrittenRow> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
  private final List<byte[]> keys = new ArrayList<>();
  private final List<Long> timestampsMillis = new ArrayList<>();

  public SelectionWorkload(WorkloadContext context) {
    this.context = context;
    choices = context.choices();
  }

  @Override
  public CompletableFuture<?> createTable() {
    return context.createTable(TABLE, TableOptions.DEFAULT);
  }

  @Override
  public void issueWrite(ClientCore client) {
    byte[] key = context.chooseRowKey();
    byte[][] columns =
        IntStream.range(0, choices.chooseInt(1, MAX_COLUMN_COUNT))
            .mapToObj(index -> new byte[] {(byte) index})
            .toArray(byte[][]::new);
    byte[][] values = new byte[columns.length][];
    int maxValueBytes = choices.isChosen(0.03) ? 1_000 : 8;
    Put put = new Put(TABLE, key);
    for (int index = 0; index < columns.length; index++) {
      values[index] = new byte[choices.chooseCount(0, maxValueBytes)];
      choices.random().nextBytes(values[index]);
      put.add(columns[index], values[index]);
    }
    WrittenRow row = new WrittenRow(new Row(key, columns, values));
    rowsByKey.put(key, row);
    keys.add(key);
    context.observeCall(
        client.tryWrite(put),
        result -> row.visibleNanos = Math.min(row.visibleNanos, context.getNowNanos()),
        failure -> row.isNotApplied = WorkloadContext.isNotApplied(failure));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The read is checked when it completes.
  public void issueRead(ClientCore client) {
    ReadOptions options = chooseOptions();
    switch (choices.chooseCount(0, 2)) {
      case 0 -> {
        byte[] key = chooseKey();
        checkGets(List.of(key), options, client.get(TABLE, key, options).thenApply(List::of));
      }
      case 1 -> {
        List<byte[]> batch =
            Stream.generate(this::chooseKey).limit(choices.chooseCount(0, MAX_KEY_COUNT)).toList();
        checkGets(batch, options, client.getAll(TABLE, batch, options));
      }
      default -> {
        List<byte[]> bounds =
            Stream.of(chooseKey(), chooseKey()).sorted(Arrays::compareUnsigned).toList();
        checkScan(
            client,
            choices.isChosen(0.2) ? UNBOUNDED : bounds.get(0),
            choices.isChosen(0.2) ? UNBOUNDED : bounds.get(1),
            (choices.isChosen(0.5) ? options.withReversed() : options)
                .withRowLimit(choices.chooseInt(1, MAX_KEY_COUNT)));
      }
    }
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    ReadOptions options = ReadOptions.DEFAULT.withColumnLimit(1).withReversed();
    return context.simulation().await(checkScan(client, UNBOUNDED, UNBOUNDED, options));
  }

  /** Prefers the latest rows, whose writes may be in progress. */
  private byte[] chooseKey() {
    return keys.isEmpty() || choices.isChosen(0.1)
        ? context.chooseRowKey()
        : keys.get(keys.size() - choices.chooseInt(1, keys.size()));
  }

  private byte[] chooseColumn() {
    return new byte[] {(byte) choices.chooseInt(1, MAX_COLUMN_COUNT)};
  }

  private ReadOptions chooseOptions() {
    ReadOptions options = ReadOptions.DEFAULT;
    while (choices.isChosen(0.5)) {
      options =
          choices.isChosen(0.5)
              ? options.withColumns(List.of(chooseColumn(), chooseColumn()))
              : options.withColumnRange(
                  choices.isChosen(0.2) ? UNBOUNDED : chooseColumn(),
                  choices.isChosen(0.2) ? UNBOUNDED : chooseColumn());
    }
    if (!timestampsMillis.isEmpty() && choices.isChosen(0.3)) {
      long[] bounds = {
        choices.chooseElement(timestampsMillis), choices.chooseElement(timestampsMillis)
      };
      options =
          options.withTimeRange(
              Longs.min(bounds), choices.isChosen(0.5) ? Long.MAX_VALUE : Longs.max(bounds));
    }
    options = choices.isChosen(0.2) ? options.withKeysOnly() : options;
    return choices.isChosen(0.2) ? options.withColumnLimit(choices.chooseCount(1, 3)) : options;
  }

  private CompletableFuture<Boolean> checkGets(
      List<byte[]> rowKeys, ReadOptions options, CompletableFuture<List<Optional<Row>>> read) {
    long startNanos = context.getNowNanos();
    return context.observeCall(
        read,
        rows -> {
          for (int index = 0; index < rowKeys.size(); index++) {
            byte[] key = rowKeys.get(index);
            checkRows(
                rowsByKey.subMap(key, true, key, true).values(),
                rows.get(index).stream().toList(),
                options,
                startNanos);
          }
        },
        failure -> {});
  }

  private CompletableFuture<Boolean> checkScan(
      ClientCore client, byte[] startKey, byte[] endKey, ReadOptions options) {
    long startNanos = context.getNowNanos();
    return context.observeCall(
        scanPages(client, startKey, endKey, options, new ArrayList<>()),
        rows -> {
          context.checkPromise(
              rows.size() <= options.getRowLimit(),
              Kind.MALFORMED_SCAN,
              "a scan returned row_count=%d",
              rows.size());
          NavigableMap<byte[], WrittenRow> covered =
              endKey.length == 0
                  ? rowsByKey.tailMap(startKey, true)
                  : rowsByKey.subMap(startKey, true, endKey, false);
          covered = options.isReversed() ? covered.descendingMap() : covered;
          if (rows.size() == options.getRowLimit()) {
            covered = covered.headMap(rows.get(rows.size() - 1).getKey(), true);
          }
          checkRows(covered.values(), rows, options, startNanos);
        },
        failure -> {});
  }

  private CompletableFuture<List<Row>> scanPages(
      ClientCore client, byte[] startKey, byte[] endKey, ReadOptions options, List<Row> rows) {
    return client
        .scanPage(
            TABLE, startKey, endKey, options.withRowLimit(options.getRowLimit() - rows.size()))
        .thenCompose(
            page -> {
              rows.addAll(page.rows());
              byte[] nextKey = page.nextStartKey();
              if (nextKey == null || rows.size() >= options.getRowLimit()) {
                return completedFuture(rows);
              }
              return options.isReversed()
                  ? scanPages(client, startKey, nextKey, options, rows)
                  : scanPages(client, nextKey, endKey, options, rows);
            });
  }

  /** {@code candidates} are the written rows that the read covers, in its order. */
  private void checkRows(
      Collection<WrittenRow> candidates, List<Row> rows, ReadOptions options, long startNanos) {
    Iterator<Row> iterator = rows.iterator();
    Row next = iterator.hasNext() ? iterator.next() : null;
    for (WrittenRow written : candidates) {
      if (next != null && Arrays.equals(next.getKey(), written.content.getKey())) {
        checkReturnedRow(written, next, options);
        next = iterator.hasNext() ? iterator.next() : null;
      } else if (written.visibleNanos < startNanos && isKnownToBeInTimeRange(written, options)) {
        context.checkPromise(
            selectCells(written.content, options).getColumns().isEmpty(),
            Kind.STALE_READ,
            "a read of table %s omitted row %s",
            TABLE,
            HexFormat.of().formatHex(written.content.getKey()));
      }
    }
    context.checkPromise(
        next == null, Kind.MALFORMED_SCAN, "%s is out of order or bounds", String.valueOf(next));
  }

  private void checkReturnedRow(WrittenRow written, Row row, ReadOptions options) {
    context.counts().increment("workload.selection.rows");
    written.visibleNanos = Math.min(written.visibleNanos, context.getNowNanos());
    if (written.timestampMillis == null) {
      written.timestampMillis = row.getTimestamps()[0];
      timestampsMillis.add(written.timestampMillis);
    }
    long timestampMillis = written.timestampMillis;
    context.checkPromise(!written.isNotApplied, Kind.NOT_APPLIED_VISIBLE, "%s was returned", row);
    context.checkPromise(
        row.equals(selectCells(written.content, options))
            && isKnownToBeInTimeRange(written, options)
            && Arrays.stream(row.getTimestamps()).allMatch(millis -> millis == timestampMillis),
        Kind.CORRUPT_ROW,
        "%s is not the selection of %s",
        row,
        written.content);
  }

  private static boolean isKnownToBeInTimeRange(WrittenRow row, ReadOptions options) {
    return row.timestampMillis == null
        ? options.getStartMillis() == Long.MIN_VALUE
        : row.timestampMillis >= options.getStartMillis()
            && row.timestampMillis < options.getEndMillis();
  }

  private static Row selectCells(Row row, ReadOptions options) {
    List<ReadOptions.ColumnRange> ranges = options.getColumnRanges();
    List<byte[]> columns =
        row.getColumns().stream()
            .filter(
                name ->
                    ranges == null
                        || ranges.stream()
                            .anyMatch(range -> Keys.isInRange(name, range.start(), range.end())))
            .limit(options.getColumnLimit())
            .toList();
    return new Row(
        row.getKey(),
        columns.toArray(byte[][]::new),
        columns.stream()
            .map(name -> options.isKeysOnly() ? new byte[0] : row.getValue(name))
            .toArray(byte[][]::new));
  }
}
