package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard get}, {@code scan} and {@code count}. */
public final class ReadCommands {
  private ReadCommands() {}

  /** A command that prints the selected cells of rows. */
  abstract static class PrintCommand extends DataCommand {
    @Mixin private CellSelector selector = new CellSelector();

    @Option(
        names = "--column-limit",
        paramLabel = "N",
        description = "The most cells of each row. Default: all.")
    private int columnLimit = Integer.MAX_VALUE;

    @Option(names = "--keys-only", description = "Prints only the row keys.")
    private boolean isKeysOnly;

    @Option(names = "--timestamps", description = "Also prints each cell's timestamp.")
    private boolean showsTimestamps;

    final ReadOptions createOptions() {
      checkArgument(columnLimit > 0, "--column-limit=%s must be positive", columnLimit);
      checkArgument(!isKeysOnly || !showsTimestamps, "--keys-only excludes --timestamps");
      ReadOptions options = selector.createOptions(cells.columnEncoding);
      return isKeysOnly
          ? options.withKeysOnly().withColumnLimit(1)
          : options.withColumnLimit(columnLimit);
    }

    /** Formats a row as one JSON object, or as a line of key, column and value for each cell. */
    final String formatRow(Row row) {
      return output.isJson() ? Output.formatJson(createJson(row)) : formatLines(row);
    }

    private String formatLines(Row row) {
      String key = keys.getEncoding().formatForDisplay(row.getKey());
      if (isKeysOnly) {
        return key;
      }
      StringJoiner lines = new StringJoiner("\n");
      for (byte[] name : row.getColumns()) {
        String column = cells.columnEncoding.formatForDisplay(name);
        byte[] value = requireNonNull(row.getValue(name));
        Long counter = cells.findCounter(name, value);
        lines.add(
            key
                + "\t"
                + column
                + "\t"
                + (counter != null ? counter : cells.valueEncoding.formatForDisplay(value))
                + (showsTimestamps ? "\t" + Instant.ofEpochMilli(row.getTimestamp(name)) : ""));
      }
      return lines.toString();
    }

    private Map<String, @Nullable Object> createJson(Row row) {
      Map<String, @Nullable Object> json =
          Output.createObject("key", keys.getEncoding().toJson(row.getKey()));
      if (isKeysOnly) {
        return json;
      }
      Map<String, Object> values = new LinkedHashMap<>();
      Map<String, Long> timestampsMillis = new LinkedHashMap<>();
      for (byte[] name : row.getColumns()) {
        String column = cells.columnEncoding.formatForDisplay(name);
        byte[] value = requireNonNull(row.getValue(name));
        Long counter = cells.findCounter(name, value);
        values.put(column, counter != null ? counter : cells.valueEncoding.toJson(value));
        if (showsTimestamps) {
          timestampsMillis.put(column, row.getTimestamp(name));
        }
      }
      json.put("cells", values);
      if (showsTimestamps) {
        json.put("timestamps", timestampsMillis);
      }
      return json;
    }
  }

  /** Prints rows by their keys. */
  @Command(name = "get", description = "Prints rows. Exits with 3 if one does not exist.")
  public static final class GetCommand extends PrintCommand {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY")
    private List<String> keyArguments = new ArrayList<>();

    @Override
    public Integer call() {
      List<byte[]> rowKeys = keyArguments.stream().map(keys::parseArgument).toList();
      ReadOptions options = createOptions();
      try (RowshardClient client = clientOptions.connect()) {
        List<Optional<Row>> rows =
            rowKeys.size() == 1
                ? List.of(client.get(table, rowKeys.get(0), options))
                : client.getAll(table, rowKeys, options);
        for (int index = 0; index < rows.size(); index++) {
          if (rows.get(index).isPresent()) {
            output.getWriter().println(formatRow(rows.get(index).get()));
          } else {
            output.getErrorWriter().println(describeAbsence(rowKeys.get(index), options));
          }
        }
        return rows.contains(Optional.<Row>empty()) ? EXIT_ROW_NOT_FOUND : 0;
      }
    }

    private String describeAbsence(byte[] rowKey, ReadOptions options) {
      boolean selectsAllCells =
          options.getColumnRanges() == null
              && options.getStartMillis() == Long.MIN_VALUE
              && options.getEndMillis() == Long.MAX_VALUE;
      return "table %s has no %s %s"
          .formatted(
              table,
              selectsAllCells ? "row" : "selected cell in row",
              keys.getEncoding().formatForDisplay(rowKey));
    }
  }

  /** Prints an interval of rows. */
  @Command(name = "scan", description = "Prints rows in key order.")
  public static final class ScanCommand extends PrintCommand {
    @Mixin private KeyInterval interval = new KeyInterval();

    @Option(names = "--reverse", description = "Prints the same keys in descending order.")
    private boolean isReversed;

    @Override
    public Integer call() throws IOException {
      ReadOptions options = isReversed ? createOptions().withReversed() : createOptions();
      try (RowshardClient client = clientOptions.connect();
          RowScanner scanner = interval.openScanner(client, table, keys, options);
          Writer writer = CheckedWriter.wrap(output.getWriter())) {
        for (Row row : scanner) {
          writer.append(formatRow(row)).append('\n');
        }
      }
      return 0;
    }
  }

  /** Counts an interval of rows, without transferring their values. */
  @Command(name = "count", description = "Prints the number of rows that have a selected cell.")
  public static final class CountCommand extends DataCommand {
    @Mixin private KeyInterval interval = new KeyInterval();
    @Mixin private CellSelector selector = new CellSelector();

    @Override
    public Integer call() {
      ReadOptions options =
          selector.createOptions(cells.columnEncoding).withKeysOnly().withColumnLimit(1);
      Progress progress = new Progress(output.getErrorWriter(), "counted", "rows");
      try (RowshardClient client = clientOptions.connect();
          RowScanner scanner = interval.openScanner(client, table, keys, options)) {
        scanner.forEach(row -> progress.incrementCount());
      }
      output.printResult(
          Long.toString(progress.getCount()),
          Output.createObject("row_count", progress.getCount()));
      return 0;
    }
  }
}
