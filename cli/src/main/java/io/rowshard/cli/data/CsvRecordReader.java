package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads CSV as export writes it and as spreadsheets save it. */
final class CsvRecordReader implements RecordReader {
  /** The meaning of a double quote at the start of a field. */
  enum Quoting {
    /** Like {@link #STANDARD}, but reports {@link StrayQuotes}. */
    CHECKED,
    /** It starts a quoted field, as in RFC 4180. */
    STANDARD,
    /** It is text. */
    NONE
  }

  /** The header's names under one escaping. */
  private record ColumnNames(List<String> list, Set<String> set) {}

  private static final int HEADER_SEARCH_CHARS = 1 << 16;

  private final Quoting quoting;
  private final FormulaEscaping defaultEscaping;
  private final PrintWriter warnings;
  private final CsvHeader header;
  private final Map<FormulaEscaping, ColumnNames> columnNames =
      new EnumMap<>(FormulaEscaping.class);
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;

  /** Columns before this index hold the causes of earlier rejections, or a data frame's index. */
  private final int firstImportedIndex;

  /** The index of the metadata column, or -1. */
  private final int metadataIndex;

  /** Whether the file starts like an export without metadata, whose quotes are never stray. */
  private final boolean resemblesExport;

  private boolean hasWarnedOfQuotes;

  CsvRecordReader(BufferedReader source, FileOptions options, Quoting quoting, PrintWriter warnings)
      throws IOException {
    this.quoting = quoting;
    this.warnings = warnings;
    defaultEscaping = options.getDefaultEscaping();
    boolean hasByteOrderMark = RecordReader.skipByteOrderMark(source);
    CSVFormat baseFormat =
        CSVFormat.RFC4180
            .builder()
            .setIgnoreSurroundingSpaces(!options.isRaw)
            .setQuote(quoting == Quoting.NONE ? null : CSVFormat.RFC4180.getQuoteCharacter())
            .get();
    CsvHeader found = CsvHeader.find(peekPrefix(source), baseFormat, options);
    parser = found.format().parse(source);
    records = parser.iterator();
    for (List<String> title : found.titles()) {
      readFields();
      if (!CsvHeader.isBlank(title)) {
        warnings.println(
            "skipped line " + parser.getCurrentLineNumber() + ", which is above the header");
      }
    }
    // The prefix may have ended inside the header.
    List<String> fields = requireNonNull(readFields());
    header = new CsvHeader(found.format(), found.titles(), fields, found.keyIndex());
    firstImportedIndex =
        (int)
            fields.stream()
                .limit(header.keyIndex())
                .takeWhile(name -> name.isEmpty() || name.equals(ERROR_FIELD))
                .count();
    metadataIndex = Iterables.indexOf(fields, RecordMetadata::isField);
    resemblesExport =
        hasByteOrderMark
            && metadataIndex < 0
            && header.titles().isEmpty()
            && header.keyIndex() == 0
            && "\r\n".equals(parser.getFirstEndOfLine());
    checkColumnNames();
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    while (true) {
      long lineNumber = parser.getCurrentLineNumber() + 1;
      List<String> fields = readFields();
      if (fields == null || !CsvHeader.isBlank(fields)) {
        return fields == null ? null : new Line(lineNumber, fields);
      }
    }
  }

  @Override
  public String getKeyField() {
    return getColumnNames(defaultEscaping).list().get(header.keyIndex());
  }

  @Override
  public boolean allowsField(String name) {
    return getColumnNames(defaultEscaping).set().contains(name);
  }

  @Override
  public String formatRejectionHeader() {
    return FileOptions.BYTE_ORDER_MARK + formatLine(ERROR_FIELD, header.fields());
  }

  private static String peekPrefix(BufferedReader source) throws IOException {
    CharBuffer prefix = CharBuffer.allocate(HEADER_SEARCH_CHARS);
    source.mark(HEADER_SEARCH_CHARS);
    boolean hasInput = true;
    while (hasInput && prefix.hasRemaining()) {
      hasInput = source.read(prefix) >= 0;
    }
    source.reset();
    return prefix.flip().toString();
  }

  private ColumnNames getColumnNames(FormulaEscaping escaping) {
    return columnNames.computeIfAbsent(
        escaping,
        unused -> {
          List<String> names = header.fields().stream().map(escaping::unescape).toList();
          return new ColumnNames(names, new HashSet<>(names));
        });
  }

  private void checkColumnNames() throws IOException {
    List<String> names = getColumnNames(defaultEscaping).list();
    Set<String> seenNames = new HashSet<>();
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      if (i < firstImportedIndex && name.isEmpty()) {
        warnings.println("skipped column " + (i + 1) + ", which has no name in the header");
      } else if (i >= firstImportedIndex && !name.isEmpty() && !seenNames.add(name)) {
        throw new IOException(
            "the header on line %d has two columns named '%s'"
                .formatted(header.getLineNumber(), name));
      }
    }
  }

  private @Nullable List<String> readFields() throws IOException {
    long lineNumber = parser.getCurrentLineNumber() + 1;
    try {
      return records.hasNext() ? List.of(records.next().values()) : null;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new IOException(
            "line %d: a field starts with a quote but does not end with one; correct it, or pass --quoting none if quotes are text"
                .formatted(lineNumber),
            e);
      }
      throw e.getCause();
    }
  }

  private String formatLine(String firstField, List<String> fields) {
    // A file with metadata is already escaped, in the way that each of its records states.
    FormulaEscaping escaping = metadataIndex < 0 ? defaultEscaping : FormulaEscaping.NONE;
    Object[] texts =
        Stream.concat(
                Stream.of(FormulaEscaping.ALL.escapeFirstField(firstField)),
                fields.stream().map(escaping::unescape).map(escaping::escape))
            .toArray();
    return CSVFormat.RFC4180.builder().setDelimiter(header.getDelimiter()).get().format(texts)
        + "\r\n";
  }

  private final class Line implements InputRecord {
    private final long lineNumber;
    private final List<String> fields;

    Line(long lineNumber, List<String> fields) {
      this.lineNumber = lineNumber;
      this.fields = fields;
    }

    @Override
    public long getLineNumber() {
      return lineNumber;
    }

    @Override
    public FileRecord parseFields() {
      boolean hasMetadata = metadataIndex >= 0 && metadataIndex < fields.size();
      RecordMetadata metadata = RecordMetadata.parse(hasMetadata ? fields.get(metadataIndex) : "");
      checkQuotes(metadata);
      FormulaEscaping escaping = requireNonNullElse(metadata.escaping, defaultEscaping);
      ColumnNames names = getColumnNames(escaping);
      metadata.checkColumns(names.set());
      Map<String, String> values = new LinkedHashMap<>();
      for (int i = firstImportedIndex; i < fields.size(); i++) {
        if (i != metadataIndex && !fields.get(i).isEmpty()) {
          String name = i < names.list().size() ? names.list().get(i) : "";
          checkArgument(
              !name.isEmpty() || i == header.keyIndex(),
              "field %s has a value but no name in the header; quote values that contain the delimiter",
              i + 1);
          values.put(name, escaping.unescape(fields.get(i)));
        }
      }
      metadata.emptyColumns.forEach(column -> values.putIfAbsent(column, ""));
      checkArgument(
          metadata.escaping != null || !CsvHeader.isRepeatedBy(values),
          "the line repeats the header");
      return new FileRecord(values, metadata);
    }

    @Override
    public String formatRejection(String reason) {
      return formatLine(reason, fields);
    }

    private void checkQuotes(RecordMetadata metadata) {
      char delimiter = header.getDelimiter();
      if (quoting != Quoting.CHECKED || !StrayQuotes.arePossible(fields, delimiter)) {
        return;
      }
      int lineCount = StrayQuotes.countLines(fields);
      if (metadata.lineCount != null && metadata.lineCount == lineCount) {
        return;
      }
      String ambiguity =
          "quotes join lines %d to %d into one record, but each line may be a record; pass --quoting none if quotes are text, or --quoting standard if they enclose values"
              .formatted(lineNumber, lineNumber + lineCount - 1);
      if (!resemblesExport
          && StrayQuotes.areLikely(
              fields, delimiter, parser.getFirstEndOfLine(), header.fields().size())) {
        throw new IllegalArgumentException(ambiguity);
      }
      if (!hasWarnedOfQuotes) {
        hasWarnedOfQuotes = true;
        warnings.println("warning: " + ambiguity + " (further cases are not listed)");
      }
    }
  }
}
