package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.FlushException;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rowshard import}. Every record becomes a put, so an import can be repeated. */
@Command(
    name = "import",
    description =
        "Puts the records of a CSV or JSON Lines file. Exits with 4 if some are rejected.")
public final class ImportCommand extends FileCommand {
  private static final Pattern SUMMARY_KEY = Pattern.compile("(?i)(grand )?(totals?|sum):?");

  @Option(
      names = "--charset",
      paramLabel = "NAME",
      description = "Of the file, such as windows-1252 or UTF-16. Default: UTF-8.")
  private Charset charset = UTF_8;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "Receives rejected records with their causes. Default: FILE.rejected.FORMAT.")
  private @Nullable Path rejectsFile;

  private final Set<String> unseenCounters = new LinkedHashSet<>();
  private String lastKey = "";

  @Override
  public Integer call() throws IOException {
    FileOptions.Format format = options.getFormat();
    Path rejects = getRejectsFile(format);
    InputStream input = options.isStandardStream() ? System.in : Files.newInputStream(options.file);
    try (BufferedReader source =
        new BufferedReader(new InputStreamReader(input, charset.newDecoder()))) {
      source.mark(1);
      if (source.read() != FileOptions.BYTE_ORDER_MARK) {
        source.reset();
      }
      return importRecords(
          format == FileOptions.Format.CSV
              ? new CsvRecordReader(source, options, output.getErrorWriter())
              : new JsonRecordReader(source),
          rejects);
    } catch (IOException e) {
      String cause =
          e instanceof CharacterCodingException
              ? "the file is not valid "
                  + charset
                  + "; save it as UTF-8, or name its encoding with --charset (such as windows-1252 or UTF-16)"
              : e.getMessage();
      throw new IOException("import of " + options.file + " stopped: " + cause, e);
    }
  }

  private int importRecords(RecordReader reader, Path rejects) throws IOException {
    for (String counter : cells.counters) {
      checkArgument(
          reader.allowsField(counter),
          "--counter=%s is not in the header; column names are case-sensitive",
          counter);
    }
    unseenCounters.addAll(cells.counters);
    RowshardClient client =
        RowshardClient.connect(
            clientOptions
                .createConfigBuilder(DEFAULT_TIMEOUT)
                .bufferBytes(Importer.BUFFER_BYTES)
                .build());
    try (Importer importer =
        new Importer(client, reader, this::createPut, rejects, output.getErrorWriter())) {
      importer.importRecords();
      printWarnings();
      long rejectedCount = importer.getRejectedCount();
      output.printResult(
          "imported "
              + importer.getImportedCount()
              + " rows"
              + (rejectedCount == 0
                  ? ""
                  : "; rejected " + rejectedCount + ", written to " + rejects),
          Output.createObject(
              "imported",
              importer.getImportedCount(),
              "rejected",
              rejectedCount,
              "rejects_file",
              rejectedCount == 0 ? null : rejects.toString()));
      return rejectedCount == 0 ? 0 : EXIT_ROWS_REJECTED;
    } finally {
      try {
        client.close(Duration.ZERO);
      } catch (FlushException e) {
        // The importer has reported each failure, or the one that stopped it.
      }
    }
  }

  private void printWarnings() {
    PrintWriter warnings = output.getErrorWriter();
    unseenCounters.forEach(
        counter ->
            warnings.println("warning: no record has the --counter column '" + counter + "'"));
    if (SUMMARY_KEY.matcher(lastKey).matches()) {
      warnings.println(
          "warning: the last record has the key '"
              + lastKey
              + "'; delete that row if it is a spreadsheet's summary");
    }
  }

  private Path getRejectsFile(FileOptions.Format format) throws IOException {
    if (rejectsFile == null) {
      String base = options.isStandardStream() ? "stdin" : options.file.toString();
      return Path.of(base + ".rejected." + format.name().toLowerCase(Locale.ROOT));
    }
    checkArgument(
        options.isStandardStream()
            || !Files.exists(rejectsFile)
            || !Files.isSameFile(rejectsFile, options.file),
        "--rejects=%s is the input file",
        rejectsFile);
    return rejectsFile;
  }

  private Put createPut(Map<String, String> fields) {
    String key = fields.get(options.keyColumn);
    if (key == null) {
      throw new IllegalArgumentException(
          "the key field '" + options.keyColumn + "' is missing or empty");
    }
    lastKey = key;
    unseenCounters.removeIf(fields::containsKey);
    Put put = new Put(table, keys.getEncoding().parse("key", key));
    fields.forEach(
        (column, text) -> {
          if (!column.equals(options.keyColumn)) {
            put.add(cells.columnEncoding.parse("column", column), cells.parseValue(column, text));
          }
        });
    checkArgument(put.getColumnCount() > 0, "the record has a key but no value");
    return put;
  }
}
