package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.io.CharArrayReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV as spreadsheets save it. The header is the first line that names the key column, which
 * also reveals the delimiter; titles above it are skipped.
 */
final class CsvRecordReader implements RecordReader {
  private static final int HEADER_SEARCH_CHARS = 1 << 16;
  private static final int HEADER_SEARCH_LINES = 20;

  private final FileOptions options;
  private final CSVFormat format;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final List<String> header;

  /** The leading columns that hold the causes of earlier rejections, and are not imported. */
  private final int errorColumnCount;

  CsvRecordReader(Reader source, FileOptions options, PrintWriter warnings) throws IOException {
    this.options = options;
    PushbackReader reader = new PushbackReader(source, HEADER_SEARCH_CHARS);
    char[] prefix = new char[HEADER_SEARCH_CHARS];
    int length = 0;
    for (int count;
        length < prefix.length
            && (count = reader.read(prefix, length, prefix.length - length)) > 0; ) {
      length += count;
    }
    reader.unread(prefix, 0, length);
    format = chooseFormat(Arrays.copyOf(prefix, length));
    parser = format.parse(reader);
    records = parser.iterator();
    List<String> fields = readFields();
    while (fields != null && !isHeader(fields)) {
      if (!isBlank(fields)) {
        warnings.println(
            "skipped line " + parser.getCurrentLineNumber() + ", which is above the header");
      }
      fields = readFields();
    }
    errorColumnCount = (int) requireNonNull(fields).stream().takeWhile(ERROR_FIELD::equals).count();
    header = parseHeader(fields);
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    while (true) {
      long lineNumber = parser.getCurrentLineNumber() + 1;
      List<String> fields = readFields();
      if (fields == null || !isBlank(fields)) {
        return fields == null ? null : new Line(lineNumber, fields);
      }
    }
  }

  @Override
  public boolean allowsField(String name) {
    return header.contains(name);
  }

  @Override
  public String formatRejectionHeader() {
    return FileOptions.BYTE_ORDER_MARK + formatLine(ERROR_FIELD, header);
  }

  /** Returns the format under which the header has the most fields. */
  private CSVFormat chooseFormat(char[] prefix) throws IOException {
    CSVFormat best = null;
    int bestFieldCount = 1;
    for (String delimiter : options.getDelimiters()) {
      CSVFormat candidate =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(delimiter)
              .setIgnoreSurroundingSpaces(!options.isRaw)
              .get();
      int fieldCount = countHeaderFields(candidate, prefix);
      if (fieldCount > bestFieldCount) {
        best = candidate;
        bestFieldCount = fieldCount;
      }
    }
    if (best == null) {
      throw new IOException(
          "found no header with the column '%s' and another one in the first %d lines; name the key's column with --key-column. The file starts with '%s'"
              .formatted(
                  options.keyColumn,
                  HEADER_SEARCH_LINES,
                  ByteEncoding.abbreviate(new String(prefix).lines().findFirst().orElse(""))));
    }
    return best;
  }

  private int countHeaderFields(CSVFormat candidate, char[] prefix) throws IOException {
    try (CSVParser trial = candidate.parse(new CharArrayReader(prefix))) {
      return trial.stream()
          .limit(HEADER_SEARCH_LINES)
          .map(CSVRecord::toList)
          .filter(this::isHeader)
          .findFirst()
          .map(List::size)
          .orElse(0);
    } catch (UncheckedIOException e) {
      return 0; // The quotes do not fit this delimiter.
    }
  }

  private boolean isHeader(List<String> fields) {
    return fields.size() > 1 && fields.stream().anyMatch(this::isKeyColumn);
  }

  private boolean isKeyColumn(String field) {
    return CharMatcher.whitespace().trimFrom(field).equalsIgnoreCase(options.keyColumn);
  }

  private List<String> parseHeader(List<String> fields) throws IOException {
    List<String> names = new ArrayList<>();
    boolean hasExactKeyColumn = fields.contains(options.keyColumn);
    for (String field : fields) {
      String name = !hasExactKeyColumn && isKeyColumn(field) ? options.keyColumn : unescape(field);
      if (!name.isEmpty() && Iterables.contains(Iterables.skip(names, errorColumnCount), name)) {
        throw new IOException(
            "the header on line %d has two columns named '%s'"
                .formatted(parser.getCurrentLineNumber(), name));
      }
      names.add(name);
    }
    return names;
  }

  private @Nullable List<String> readFields() throws IOException {
    try {
      return records.hasNext() ? records.next().toList() : null;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static boolean isBlank(List<String> fields) {
    return fields.stream().allMatch(CharMatcher.whitespace()::matchesAllOf);
  }

  private String unescape(String field) {
    return options.isRaw ? field : FormulaEscaping.unescape(field);
  }

  private String formatLine(String firstField, List<String> fields) {
    Stream<String> escaped =
        fields.stream().map(field -> options.isRaw ? field : FormulaEscaping.escape(field));
    return format.format(Stream.concat(Stream.of(firstField), escaped).toArray()) + "\r\n";
  }

  private final class Line implements InputRecord {
    private final long lineNumber;
    private final List<String> fields;

    Line(long lineNumber, List<String> fields) {
      this.lineNumber = lineNumber;
      this.fields = fields.stream().map(CsvRecordReader.this::unescape).toList();
    }

    @Override
    public long getLineNumber() {
      return lineNumber;
    }

    @Override
    public Map<String, String> parseFields() {
      Map<String, String> values = new LinkedHashMap<>();
      for (int i = errorColumnCount; i < fields.size(); i++) {
        if (!fields.get(i).isEmpty()) {
          checkArgument(
              i < header.size() && !header.get(i).isEmpty(),
              "field %s has a value but no name in the header; quote values that contain the delimiter",
              i + 1);
          values.put(header.get(i), fields.get(i));
        }
      }
      checkArgument(
          values.size() < 2
              || !values.entrySet().stream()
                  .allMatch(entry -> entry.getKey().equalsIgnoreCase(entry.getValue())),
          "the line repeats the header");
      return values;
    }

    @Override
    public String formatRejection(String reason) {
      return formatLine(reason, fields);
    }
  }
}
