package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.RowshardClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.PushbackInputStream;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
      description =
          "Of the file, such as windows-1252 or UTF-16, unless it has the byte order mark of UTF-8. Default: UTF-8.")
  private Charset charset = UTF_8;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description =
          "Receives rejected records with their causes. Default: FILE.rejected.FORMAT, which is numbered instead of replaced if the input is a pipe.")
  private @Nullable Path rejectsFile;

  @Option(
      names = "--reset-timestamps",
      description =
          "Gives the cells of an export the current time, which restarts their time to live.")
  private boolean resetsTimestamps;

  @Option(
      names = "--allow-partial",
      description =
          "Imports an export that lacks records, such as a filtered one, or an empty file.")
  private boolean allowsPartial;

  @Mixin private CsvReadOptions csvOptions = new CsvReadOptions();

  private final Set<String> unseenCounters = new LinkedHashSet<>();
  private String lastKey = "";

  @Override
  public Integer call() throws IOException {
    Path rejects = getRejectsFile(options.getFormat());
    try (BufferedReader source = openSource()) {
      return importRecords(createReader(source, output.getErrorWriter()), rejects);
    } catch (FileSystemException e) {
      throw e; // Its message is only a path, and the caller derives the cause from its type.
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

  private BufferedReader openSource() throws IOException {
    byte[] byteOrderMark = String.valueOf(FileOptions.BYTE_ORDER_MARK).getBytes(UTF_8);
    PushbackInputStream input =
        new PushbackInputStream(
            options.isStandardStream() ? System.in : Files.newInputStream(options.file),
            byteOrderMark.length);
    byte[] prefix = input.readNBytes(byteOrderMark.length);
    if (Arrays.equals(prefix, byteOrderMark)) {
      charset = UTF_8;
    }
    input.unread(prefix);
    return new BufferedReader(new InputStreamReader(input, charset.newDecoder()));
  }

  private RecordReader createReader(BufferedReader source, PrintWriter warnings)
      throws IOException {
    return options.getFormat() == FileOptions.Format.CSV
        ? new CsvRecordReader(source, options, csvOptions, warnings)
        : new JsonRecordReader(source, options.keyColumn);
  }

  private boolean isRegularFile() {
    return !options.isStandardStream() && Files.isRegularFile(options.file);
  }

  private FileSchema loadSchema(RowDecoder decoder) throws IOException {
    FileSchema schema = new FileSchema(decoder);
    if (isRegularFile()) {
      try (BufferedReader source = openSource()) {
        RecordReader reader = createReader(source, new PrintWriter(Writer.nullWriter()));
        schema.scanFile(reader);
        checkComplete(reader, /* importedCount= */ 0);
      }
    }
    return schema;
  }

  private void checkComplete(RecordReader reader, long importedCount) throws IOException {
    String truncation = reader.findTruncation();
    if (truncation != null && !allowsPartial) {
      throw new IOException(
          "the input may be truncated, because %s; %d records were imported. Copy or export it again, or pass --allow-partial if you have removed or copied records"
              .formatted(truncation, importedCount));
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
    RowDecoder decoder =
        new RowDecoder(table, reader.getKeyField(), keys.getEncoding(), cells, resetsTimestamps);
    FileSchema schema = loadSchema(decoder);
    RowshardClient client =
        RowshardClient.connect(
            clientOptions
                .createConfigBuilder(DEFAULT_TIMEOUT)
                .overflowPolicy(OverflowPolicy.BLOCK)
                .build());
    try (Importer importer =
        new Importer(
            client.createWriter(),
            reader,
            schema,
            record -> createPuts(decoder, record),
            rejects,
            /* replacesRejectsFile= */ rejectsFile != null || isRegularFile(),
            output.getErrorWriter())) {
      importer.importRecords();
      checkComplete(reader, importer.getImportedCount());
      printWarnings();
      if (importer.getRejectedCount() == 0 && Files.isRegularFile(rejects)) {
        output
            .getErrorWriter()
            .println("warning: no record was rejected; " + rejects + " is from an earlier import");
      }
      printSummary(importer, importer.getRejectsFile());
      return importer.getRejectedCount() == 0 ? 0 : EXIT_ROWS_REJECTED;
    } finally {
      try {
        client.close(Duration.ZERO);
      } catch (FlushException e) {
        // The importer has reported each failure, or the one that stopped it.
      }
    }
  }

  private void printSummary(Importer importer, Path rejects) {
    long recordCount = importer.getImportedCount();
    long rejectedCount = importer.getRejectedCount();
    long rowCount = importer.getRows().getCount();
    boolean isExact = importer.getRows().isExact();
    String imported =
        isExact && rowCount == recordCount
            ? rowCount + " rows"
            : recordCount + " records into " + (isExact ? "" : "about ") + rowCount + " rows";
    output.printResult(
        "imported "
            + imported
            + (rejectedCount == 0 ? "" : "; rejected " + rejectedCount + ", written to " + rejects),
        Output.createObject(
            "imported",
            recordCount,
            "rows",
            rowCount,
            "rows_exact",
            isExact,
            "rejected",
            rejectedCount,
            "rejects_file",
            rejectedCount == 0 ? null : rejects.toString()));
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

  private List<Mutation> createPuts(RowDecoder decoder, FileRecord record) {
    lastKey = record.fields().getOrDefault(decoder.keyColumn(), lastKey);
    unseenCounters.removeIf(record.fields()::containsKey);
    if (!unseenCounters.isEmpty() && options.getFormat() != FileOptions.Format.CSV) {
      cells.checkCounterLists(record.fields().keySet());
    }
    return decoder.decodeRecord(record);
  }
}
