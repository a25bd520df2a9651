package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowshard export}. A file appears under its name only when it is complete. */
@Command(name = "export", description = "Writes rows to a CSV or JSON Lines file.")
public final class ExportCommand extends FileCommand {

  /** The most that a spreadsheet shows. */
  private static final int MAX_CSV_COLUMNS = 16_384;

  @Mixin private KeyInterval interval = new KeyInterval();

  @Option(
      names = "--columns",
      paramLabel = "COLUMN",
      split = ",",
      description = "Exports only these. Default: all; for CSV, a first scan finds them.")
  private Set<String> selectedColumns = new LinkedHashSet<>();

  @Option(names = "--overwrite", description = "Replaces an existing file.")
  private boolean overwrite;

  @Override
  public Integer call() throws IOException {
    FileOptions.Format format = options.getFormat();
    if (options.isStandardStream()) {
      try (Writer writer = CheckedWriter.wrap(output.getWriter())) {
        exportRows(format, writer);
      }
      return 0;
    }
    Path file = options.file;
    checkArgument(
        !Files.exists(file) || Files.isRegularFile(file),
        "%s is not a regular file; - names standard output",
        file);
    checkArgument(
        overwrite || !Files.exists(file), "%s exists; pass --overwrite to replace it", file);
    Path partialFile = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    long rowCount;
    try {
      try (Writer writer = Files.newBufferedWriter(partialFile)) {
        if (format == FileOptions.Format.CSV && !options.isRaw) {
          writer.write(FileOptions.BYTE_ORDER_MARK);
        }
        rowCount = exportRows(format, writer);
      }
      // Without the sync, a power loss could replace the previous export with an empty file.
      try (FileChannel channel = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
        channel.force(false);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    output.printResult(
        "exported " + rowCount + " rows to " + file,
        Output.createObject("exported", rowCount, "file", file.toString()));
    return 0;
  }

  private long exportRows(FileOptions.Format format, Writer writer) throws IOException {
    Progress progress = new Progress(output.getErrorWriter(), "exported");
    CSVFormat csv = CSVFormat.RFC4180.builder().setDelimiter(options.getDelimiters().get(0)).get();
    try (RowshardClient client = clientOptions.connect(DEFAULT_TIMEOUT)) {
      Set<String> header = new LinkedHashSet<>();
      if (format == FileOptions.Format.CSV) {
        header.add(options.keyColumn);
        header.addAll(selectedColumns.isEmpty() ? findColumns(client) : selectedColumns);
        printRecord(csv, writer, header.stream());
      }
      try (RowScanner scanner = interval.openScanner(client, table, keys)) {
        for (Row row : scanner) {
          Map<String, Object> fields = convertRow(row);
          if (format == FileOptions.Format.JSONL) {
            writer.append(Output.formatJson(fields)).append('\n');
          } else if (header.containsAll(fields.keySet())) {
            printRecord(csv, writer, header.stream().map(name -> fields.getOrDefault(name, "")));
          } else {
            throw new IOException(
                "row "
                    + RowKeys.abbreviate(row.getKey())
                    + " gained a column during the export; pass --columns, or use JSON Lines");
          }
          progress.countRow();
        }
      }
    }
    return progress.getRowCount();
  }

  private Set<String> findColumns(RowshardClient client) {
    Set<String> columns = new TreeSet<>();
    Progress progress = new Progress(output.getErrorWriter(), "collected the columns of");
    try (RowScanner scanner = interval.openScanner(client, table, keys)) {
      for (Row row : scanner) {
        row.getColumns().forEach(name -> columns.add(formatColumn(row, name)));
        checkArgument(
            columns.size() < MAX_CSV_COLUMNS,
            "the rows have over %s columns; pass --columns, or use JSON Lines",
            MAX_CSV_COLUMNS);
        progress.countRow();
      }
    }
    return columns;
  }

  private Map<String, Object> convertRow(Row row) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put(
        options.keyColumn,
        requireText(keys.getEncoding().format(row.getKey()), row, "the key", "--key-encoding hex"));
    for (byte[] name : row.getColumns()) {
      String column = formatColumn(row, name);
      if (selectedColumns.isEmpty() || selectedColumns.contains(column)) {
        checkArgument(
            !fields.containsKey(column),
            "the table has a column named '%s'; give the key another name with --key-column",
            column);
        fields.put(column, formatValue(row, column, requireNonNull(row.getValue(name))));
      }
    }
    return fields;
  }

  private String formatColumn(Row row, byte[] name) {
    return requireText(
        cells.columnEncoding.format(name), row, "a column name", "--column-encoding hex");
  }

  private Object formatValue(Row row, String column, byte[] value) {
    if (cells.counters.contains(column)) {
      return row.getLong(cells.columnEncoding.parse("column", column));
    }
    String suggestedFlags =
        value.length == Long.BYTES
            ? "--counter " + column + " or --value-encoding base64"
            : "--value-encoding base64";
    return requireText(cells.valueEncoding.format(value), row, "column " + column, suggestedFlags);
  }

  private static String requireText(
      @Nullable String text, Row row, String subject, String suggestedFlags) {
    if (text == null) {
      throw new IllegalArgumentException(
          "%s of row %s is not text; pass %s"
              .formatted(subject, RowKeys.abbreviate(row.getKey()), suggestedFlags));
    }
    return text;
  }

  private void printRecord(CSVFormat csv, Writer writer, Stream<?> fields) throws IOException {
    List<String> texts =
        fields
            .map(String::valueOf)
            .map(text -> options.isRaw ? text : FormulaEscaping.escape(text))
            .toList();
    // Import trims any whitespace from unquoted fields, and the library quotes only for ASCII.
    boolean needsQuotes = texts.stream().anyMatch(text -> !text.strip().equals(text.trim()));
    (needsQuotes ? csv.builder().setQuoteMode(QuoteMode.ALL).get() : csv)
        .printRecord(writer, texts.toArray());
  }
}
