package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.rowshard.cli.data.CsvReadOptions.Quoting;
import io.rowshard.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.PushbackReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV as export writes it and as spreadsheets save it. Export's conventions apply only to a
 * file with the metadata column.
 */
final class CsvRecordReader implements RecordReader {
  /** The header's names under one escaping. */
  private record ColumnNames(List<String> list, Set<String> set) {}

  private static final int HEADER_SEARCH_CHARS = 1 << 16;

  /** Encoding, escaping and quoting at most triple the length of a column name. */
  private static final int MAX_EXPORT_HEADER_CHARS =
      CsvRecordWriter.MAX_COLUMN_COUNT * 3 * Limits.MAX_COLUMN_NAME_BYTES;

  private static final int FIELD_OVERHEAD_BYTES = 48;

  private final ExportMarks marks = new ExportMarks();
  private final boolean hasSingleHeader;
  private final boolean checksLineBreaks;
  private final FormulaEscaping defaultEscaping;
  private final PrintWriter warnings;
  private final CsvHeader header;
  private final Map<FormulaEscaping, ColumnNames> columnNames =
      new EnumMap<>(FormulaEscaping.class);
  private final LineEndReader input;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;

  /** Columns before this index hold the causes of earlier rejections, or a data frame's index. */
  private final int firstImportedIndex;

  /** The index of the metadata column, or -1. */
  private final int metadataIndex;

  /** The number of the header's fields up to its last name. */
  private final int expectedFieldCount;

  private final boolean allowsShortRecords;
  private boolean warnsOfApostrophes;
  private boolean hasRecords;
  private boolean hasRecordsInSection;
  private boolean hasSkippedExportedRecord;

  CsvRecordReader(
      BufferedReader source, FileOptions options, CsvReadOptions readOptions, PrintWriter warnings)
      throws IOException {
    this.warnings = warnings;
    hasSingleHeader = readOptions.hasSingleHeader;
    skipByteOrderMark(source);
    CSVFormat baseFormat =
        CSVFormat.RFC4180.builder().setIgnoreSurroundingSpaces(!options.isRaw).get();
    String prefix = readPrefix(source, options.getDelimiters());
    CsvHeader found = CsvHeader.find(prefix, baseFormat, options, readOptions);
    PushbackReader wholeSource = new PushbackReader(source, prefix.length());
    wholeSource.unread(prefix.toCharArray());
    input = new LineEndReader(wholeSource);
    parser = found.format().parse(input);
    records = parser.iterator();
    for (List<String> title : found.titles()) {
      readFields();
      // The header of its own export is missing.
      hasSkippedExportedRecord |= title.stream().anyMatch(ExportMarks::isExported);
      if (!CsvHeader.isBlank(title)) {
        warnings.println(
            "skipped line " + parser.getCurrentLineNumber() + ", which is above the header");
      }
    }
    // The prefix may have ended inside the header.
    List<String> fields = requireNonNull(readFields());
    header = new CsvHeader(found.format(), found.titles(), fields, found.keyIndex());
    metadataIndex = Iterables.indexOf(fields, RecordMetadata::isField);
    firstImportedIndex =
        (int)
            IntStream.range(0, header.keyIndex() < 0 ? fields.size() : header.keyIndex())
                .takeWhile(this::isAuxiliaryColumn)
                .count();
    expectedFieldCount =
        fields.size() - Iterables.indexOf(Lists.reverse(fields), name -> !name.isEmpty());
    allowsShortRecords = readOptions.allowsShortRecords;
    defaultEscaping = readOptions.getEscaping(fields);
    checksLineBreaks = !readOptions.isExport(fields) && readOptions.quoting == Quoting.CHECKED;
    warnsOfApostrophes = !readOptions.isExport(fields) && !options.isRaw;
    checkColumnNames();
    fields.forEach(name -> warnOfApostrophe(header.getLineNumber(), name));
  }

  /**
   * Returns whether the quotes around {@code text} could also be text in two records. Many programs
   * write tab-separated files without any quoting.
   */
  private static boolean hasAmbiguousLineBreak(String text, char delimiter) {
    return delimiter == '\t' && (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0);
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    while (true) {
      long lineNumber = parser.getCurrentLineNumber() + 1;
      List<String> fields = readFields();
      if (fields == null) {
        checkSectionHasRecords();
        return null;
      }
      if (CsvHeader.isBlank(fields)) {
        continue;
      }
      if (header.isRepeatedBy(fields)) {
        warnings.println("skipped line " + lineNumber + ", which repeats the header");
        checkSectionHasRecords();
        hasRecordsInSection = false;
        continue;
      }
      if (!hasRecords && metadataIndex < 0 && header.isUnderlinedBy(fields)) {
        warnings.println("skipped line " + lineNumber + ", which underlines the header");
        continue;
      }
      Line line = new Line(lineNumber, fields);
      line.checkIsNotHeader();
      if (!hasRecords && metadataIndex < 0) {
        checkMetadataIsNotRenamed(fields);
      }
      hasRecords = true;
      hasRecordsInSection = true;
      if (!line.isEmptyExport()) {
        marks.countRecord(line.getMetadataText());
        if (metadataIndex >= fields.size()) {
          fields.forEach(marks::countInvalidLine);
        }
        if (line.isUnterminated && !ExportMarks.isExported(line.getMetadataText())) {
          marks.countFragment();
        }
        return line;
      }
    }
  }

  /** A section is the text between two headers, or after the last. */
  private void checkSectionHasRecords() {
    if (!hasRecordsInSection && header.fields().size() > 2) {
      marks.countFragment();
    }
  }

  @Override
  public @Nullable String findTruncation() {
    if (hasSkippedExportedRecord && metadataIndex >= 0) {
      return "an exported record is above the first header";
    }
    // Export writes no record only below a header of the key column and the metadata column.
    boolean expectsRecords =
        metadataIndex < 0 ? input.hasEndedInsideLine() : header.fields().size() > 2;
    return expectsRecords && !hasRecords ? "no record follows the header" : marks.findTruncation();
  }

  @Override
  public @Nullable InputRecord skipToMetadata() throws IOException {
    // Without the metadata column, the first record settles findTruncation.
    return metadataIndex < 0 && hasRecords ? null : readRecord();
  }

  @Override
  public String getKeyField() {
    return header.keyIndex() < 0
        ? FileOptions.DEFAULT_KEY_COLUMN
        : getColumnNames(defaultEscaping).list().get(header.keyIndex());
  }

  @Override
  public boolean allowsField(String name) {
    return getColumnNames(defaultEscaping).set().contains(name);
  }

  @Override
  public String formatRejectionHeader() {
    return FileOptions.BYTE_ORDER_MARK
        + formatLine(
            ERROR_FIELD,
            metadataIndex < 0
                ? prependMetadata(RecordMetadata.FIELD, header.fields())
                : header.fields());
  }

  private static void skipByteOrderMark(BufferedReader source) throws IOException {
    source.mark(1);
    if (source.read() != FileOptions.BYTE_ORDER_MARK) {
      source.reset();
    }
  }

  /** Reads the text in which to search the header. It includes the whole header of an export. */
  private static String readPrefix(BufferedReader source, List<Character> delimiters)
      throws IOException {
    StringBuilder prefix = new StringBuilder();
    int maxLength = MAX_EXPORT_HEADER_CHARS;
    boolean isQuoted = false;
    boolean mayOpenQuote = true;
    for (int next; prefix.length() < maxLength && (next = source.read()) >= 0; ) {
      prefix.append((char) next);
      boolean togglesQuoting = next == '"' && (isQuoted || mayOpenQuote);
      isQuoted ^= togglesQuoting;
      mayOpenQuote = togglesQuoting || delimiters.contains((char) next);
      if (!isQuoted && (next == '\n' || next == '\r')) {
        maxLength = Math.min(maxLength, Math.max(HEADER_SEARCH_CHARS, prefix.length() + 1));
      }
    }
    return prefix.toString();
  }

  private ColumnNames getColumnNames(FormulaEscaping escaping) {
    return columnNames.computeIfAbsent(
        escaping,
        unused -> {
          List<String> names = header.fields().stream().map(escaping::unescape).toList();
          return new ColumnNames(names, new HashSet<>(names));
        });
  }

  private boolean isAuxiliaryColumn(int index) {
    String name = header.fields().get(index);
    return name.isEmpty()
        || index == metadataIndex
        || (index < metadataIndex && name.equals(ERROR_FIELD));
  }

  private void warnOfApostrophe(long lineNumber, String field) {
    if (warnsOfApostrophes && !FormulaEscaping.START.unescape(field).equals(field)) {
      warnsOfApostrophes = false;
      warnings.println(
          "warning: line %d: kept the apostrophe of %s; if an export added it to escape a formula, import into an empty table with --legacy-export (further cases are not listed)"
              .formatted(lineNumber, ByteEncoding.abbreviate(field)));
    }
  }

  /** Without its metadata, an export's counters and encoded values would be stored as text. */
  private static void checkMetadataIsNotRenamed(List<String> firstRecord) throws IOException {
    int index =
        Iterables.indexOf(
            firstRecord,
            field ->
                field.startsWith(ExportMarks.FIRST + "&")
                    && RecordMetadata.hasProperty(field, "timestamp"));
    if (index >= 0) {
      throw new IOException(
          "column %d holds an export's metadata; name it %s again"
              .formatted(index + 1, RecordMetadata.FIELD));
    }
  }

  private void checkColumnNames() throws IOException {
    // A record's metadata can name an escaping under which more names are distinct.
    List<String> names =
        metadataIndex < 0 ? getColumnNames(defaultEscaping).list() : header.fields();
    Set<String> seenNames = new HashSet<>();
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      if (i < firstImportedIndex && i != metadataIndex) {
        warnings.println(
            "skipped column %d, which %s"
                .formatted(
                    i + 1,
                    name.isEmpty()
                        ? "has no name in the header"
                        : "holds the causes of rejections"));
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

  /**
   * Escapes the fields of a file without metadata, for the file of rejected records. The metadata
   * comes first, because a rejected record may have more fields than the header.
   */
  private List<String> prependMetadata(String metadataText, List<String> fields) {
    return Stream.concat(
            Stream.of(metadataText),
            fields.stream().map(defaultEscaping::unescape).map(FormulaEscaping.ALL::escape))
        .toList();
  }

  private String formatLine(String firstField, List<String> fields) {
    return new CsvLineFormat(header.getDelimiter())
        .formatLine(
            Stream.concat(
                    Stream.of(FormulaEscaping.ALL.escapeFirstField(firstField)), fields.stream())
                .toList());
  }

  private final class Line implements InputRecord {
    private final long lineNumber;
    private final List<String> fields;
    private final boolean isUnterminated = input.hasEndedInsideLine();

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
      checkArgument(
          !mayBeTruncated(),
          "the file ends inside this record, so it may be truncated; if the record is complete, end it with a line break");
      checkArgument(
          !lacksFields(),
          "the record has %s of the header's %s fields, so values may be in the wrong columns; quote line breaks and add the missing delimiters, or pass --allow-short-records if the last fields are empty",
          fields.size(),
          expectedFieldCount);
      RecordMetadata metadata = RecordMetadata.parse(getMetadataText());
      if (checksLineBreaks) {
        checkLineBreaks();
      }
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
          warnOfApostrophe(lineNumber, fields.get(i));
          checkArgument(
              values.put(name, escaping.unescape(fields.get(i))) == null,
              "the record has two values for the column '%s'",
              name);
        }
      }
      metadata.emptyColumns.forEach(column -> values.putIfAbsent(column, ""));
      return new FileRecord(values, metadata);
    }

    @Override
    public long getMemoryBytes() {
      return fields.stream()
          .mapToLong(field -> FIELD_OVERHEAD_BYTES + (long) Character.BYTES * field.length())
          .sum();
    }

    @Override
    public String formatRejection(String reason, UnaryOperator<String> metadataCompleter) {
      List<String> texts = new ArrayList<>(fields);
      if (!lacksFields() && !mayBeTruncated()) {
        padFields(texts, expectedFieldCount); // The rejected line then needs no flag.
      }
      if (metadataIndex < 0) {
        RecordMetadata added = new RecordMetadata();
        if (Stream.concat(header.fields().stream(), fields.stream())
            .anyMatch(FormulaEscaping::isEscapedDifferently)) {
          added.escaping = FormulaEscaping.ALL;
        }
        return formatLine(reason, prependMetadata(metadataCompleter.apply(added.format()), texts));
      }
      padFields(texts, metadataIndex + 1);
      // The rejected line gets a line break and metadata, so only this property shows the defect.
      String metadataText = ExportMarks.removeMarks(getMetadataText());
      if (mayBeTruncated() || (lacksFields() && fields.size() <= metadataIndex)) {
        metadataText =
            RecordMetadata.TRUNCATED_PROPERTY + (metadataText.isEmpty() ? "" : "&" + metadataText);
      }
      texts.set(metadataIndex, metadataCompleter.apply(metadataText));
      return formatLine(reason, texts);
    }

    private static void padFields(List<String> texts, int fieldCount) {
      while (texts.size() < fieldCount) {
        texts.add("");
      }
    }

    private boolean lacksFields() {
      return fields.size() < expectedFieldCount && !allowsShortRecords;
    }

    private String getMetadataText() {
      return metadataIndex >= 0 && metadataIndex < fields.size() ? fields.get(metadataIndex) : "";
    }

    private boolean mayBeTruncated() {
      return isUnterminated
          && (fields.size() < expectedFieldCount
              || (metadataIndex == header.fields().size() - 1
                  && (getMetadataText().isEmpty() || marks.isLastRecordMissing())));
    }

    private boolean isEmptyExport() {
      return getMetadataText().equals(ExportMarks.EMPTY_EXPORT)
          && CsvHeader.isBlank(fields.subList(0, metadataIndex));
    }

    /** A line is a record if its metadata field is empty or has a property, which no name has. */
    private void checkIsNotHeader() throws IOException {
      // A header that follows a truncated record on its line adds fields.
      boolean hasMetadataField =
          metadataIndex >= 0
              && (fields.size() <= header.fields().size()
                  || metadataIndex < header.fields().size() - 1)
              && metadataIndex < fields.size()
              && (getMetadataText().isEmpty() || getMetadataText().contains("="));
      String name = hasSingleHeader || hasMetadataField ? null : header.findIdentifyingName(fields);
      if (name != null) {
        throw new IOException(
            "line %d contains '%s', so it may be a header with other columns than line %d; import concatenated files separately, delete a title that contains that name, or pass --single-header if the line is a record"
                .formatted(lineNumber, name, header.getLineNumber()));
      }
    }

    private void checkLineBreaks() {
      for (String field : fields) {
        checkArgument(
            !hasAmbiguousLineBreak(field, header.getDelimiter()),
            "a quoted line break is ambiguous in a tab-separated file; pass --quoting standard if quotes enclose values, or --quoting none if they are text");
      }
    }
  }
}
