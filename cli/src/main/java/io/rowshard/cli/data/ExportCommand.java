package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import io.rowshard.cli.data.KeyInterval.Bounds;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowshard export}. A file appears under its name only when it is complete. */
@Command(name = "export", description = "Writes rows to a CSV or JSON Lines file.")
public final class ExportCommand extends FileCommand {
  @Mixin private KeyInterval interval = new KeyInterval();
  @Mixin private TimeInterval times = new TimeInterval();
  @Mixin private ExportPart part = new ExportPart();

  @Option(
      names = "--columns",
      paramLabel = "COLUMN",
      split = ",",
      description = "Exports only these. Default: all.")
  private Set<String> selectedColumns = new LinkedHashSet<>();

  @Option(names = "--overwrite", description = "Replaces an existing file.")
  private boolean overwrite;

  @Option(
      names = "--plain",
      description =
          "Omits the field _rowshard, without which import may not restore the rows exactly.")
  private boolean isPlain;

  @Override
  public Integer call() throws IOException {
    FileOptions.Format format = options.getFormat();
    checkArgument(
        !RecordMetadata.isField(options.keyColumn),
        "--key-column=%s is reserved",
        options.keyColumn);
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
    long rowCount;
    try (AtomicFile target = new AtomicFile(file)) {
      if (format == FileOptions.Format.CSV && !options.isRaw) {
        target.getWriter().write(FileOptions.BYTE_ORDER_MARK);
      }
      rowCount = exportRows(format, target.getWriter());
      target.commit(overwrite);
    }
    output.printResult(
        "exported " + rowCount + " rows to " + file,
        Output.createObject("exported", rowCount, "file", file.toString()));
    return 0;
  }

  private long exportRows(FileOptions.Format format, Writer writer) throws IOException {
    RowEncoder encoder = new RowEncoder(options.keyColumn, keys.getEncoding(), cells);
    Set<String> unseenColumns = new LinkedHashSet<>(parseSelection().keySet());
    ReadOptions readOptions = createReadOptions();
    checkArgument(
        !part.isPartial() || interval.getRowLimit() == Long.MAX_VALUE, "--part excludes --limit");
    List<Bounds> selection = part.selectIntervals(interval.parseBounds(keys), keys.getEncoding());
    try (RowshardClient client = clientOptions.connect(DEFAULT_TIMEOUT)) {
      List<Bounds> intervals = splitAtRanges(client, selection);
      Function<Progress, IntervalScanner> scannerFactory =
          progress ->
              new IntervalScanner(
                  intervals,
                  bounds -> client.scan(table, bounds.start(), bounds.end(), readOptions),
                  finishedCount -> progress.setFinishedRanges(finishedCount, intervals.size()));
      RecordWriter records =
          format == FileOptions.Format.CSV
              ? startCsv(scannerFactory, encoder, writer)
              : new JsonRecordWriter(writer, isPlain);
      Progress progress = new Progress(output.getErrorWriter(), "exported", "rows");
      try (IntervalScanner scanner = scannerFactory.apply(progress)) {
        records.writeExport(
            Iterators.transform(
                selectRows(scanner),
                row -> {
                  FileRecord record = encoder.encodeRow(row);
                  record.fields().keySet().forEach(unseenColumns::remove);
                  progress.incrementCount();
                  return record;
                }));
      }
      for (String column : unseenColumns) {
        output.getErrorWriter().println("warning: no exported row has the column '" + column + "'");
      }
      return progress.getCount();
    }
  }

  /** Returns the selected columns by their names in the file. */
  private Map<String, byte[]> parseSelection() {
    Map<String, byte[]> columns = new LinkedHashMap<>();
    for (String argument : selectedColumns) {
      if (!RecordMetadata.isField(argument)) {
        byte[] column = cells.columnEncoding.parseArgument("--columns", argument);
        columns.put(requireNonNullElse(cells.columnEncoding.format(column), argument), column);
      }
    }
    return columns;
  }

  private ReadOptions createReadOptions() {
    List<byte[]> columns = List.copyOf(parseSelection().values());
    ReadOptions readOptions = times.createOptions().withRowLimit(interval.getRowLimit());
    return columns.isEmpty() ? readOptions : readOptions.withColumns(columns);
  }

  /** Returns the units of the progress bar. A row limit applies to one scan, so it needs one. */
  private List<Bounds> splitAtRanges(RowshardClient client, List<Bounds> selection) {
    if (interval.getRowLimit() != Long.MAX_VALUE) {
      return selection;
    }
    NavigableSet<byte[]> startKeys = new TreeSet<>(Arrays::compareUnsigned);
    client.admin().listRanges(table).forEach(range -> startKeys.add(range.startKey()));
    return selection.stream().flatMap(bounds -> bounds.splitAt(startKeys).stream()).toList();
  }

  private Iterator<Row> selectRows(IntervalScanner scanner) {
    return Iterators.filter(scanner, row -> part.containsRow(row.getKey()));
  }

  /** Writes the header, after the scan that determines it. */
  private RecordWriter startCsv(
      Function<Progress, IntervalScanner> scannerFactory, RowEncoder encoder, Writer writer)
      throws IOException {
    CsvRecordWriter records =
        new CsvRecordWriter(writer, options, parseSelection().keySet(), isPlain);
    Progress progress = new Progress(output.getErrorWriter(), "collected the columns of", "rows");
    try (IntervalScanner scanner = scannerFactory.apply(progress)) {
      Iterator<Row> rows = selectRows(scanner);
      while (records.needsInspection() && rows.hasNext()) {
        records.inspectRecord(encoder.encodeRow(rows.next()));
        progress.incrementCount();
      }
    }
    records.writeHeader();
    return records;
  }
}
