package io.rowshard.cli.data;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * The first record of a CSV file that names the key column or the metadata column, which also
 * reveals the delimiter.
 *
 * @param titles the records above the header
 * @param fields the column names, still escaped
 * @param keyIndex -1 if only the metadata names the key column
 */
record CsvHeader(CSVFormat format, List<List<String>> titles, List<String> fields, int keyIndex) {
  private static final int SEARCH_LINE_COUNT = 20;
  private static final Pattern UNDERLINE = Pattern.compile("[-:+ ]*+");

  /** Inside a file, a byte order mark also keeps the parser from removing the quotes after it. */
  private static final CharMatcher NAME_PADDING =
      CharMatcher.whitespace()
          .or(CharMatcher.anyOf(FileOptions.BYTE_ORDER_MARK + "\""))
          .precomputed();

  /** Finds the header in {@code prefix}, the start of a file. */
  static CsvHeader find(
      String prefix, CSVFormat baseFormat, FileOptions options, CsvReadOptions readOptions)
      throws IOException {
    List<CsvHeader> candidates = new ArrayList<>();
    // Export starts its header with the key column and ends it with the metadata column, so the
    // character next to either settles the delimiter.
    int metadataOffset = prefix.indexOf(RecordMetadata.FIELD + "\r\n");
    List<Character> adjacent =
        options.getDelimiters().stream()
            .filter(delimiter -> prefix.startsWith(options.keyColumn + delimiter))
            .toList();
    if (metadataOffset > 0
        && options.getDelimiters().contains(prefix.charAt(metadataOffset - 1))
        && adjacent.isEmpty()) {
      adjacent = List.of(prefix.charAt(metadataOffset - 1));
    }
    for (char delimiter : adjacent.isEmpty() ? options.getDelimiters() : adjacent) {
      CSVFormat format = baseFormat.builder().setDelimiter(delimiter).get();
      Optional<CsvHeader> header = findWithFormat(prefix, format, options.keyColumn, readOptions);
      // A file with the metadata column has standard quotes, whatever its source had.
      if (readOptions.quoting == CsvReadOptions.Quoting.NONE
          && header.filter(found -> hasMetadata(found.fields)).isEmpty()) {
        CSVFormat unquoted = format.builder().setQuote(null).get();
        header = findWithFormat(prefix, unquoted, options.keyColumn, readOptions);
      }
      header.ifPresent(candidates::add);
    }
    if (candidates.isEmpty()) {
      throw new IOException(
          "found no header with the column '%s' and another one in the first %d lines; name the key's column with --key-column ('' for an unnamed first column), or an unusual delimiter with --delimiter. The file starts with '%s'"
              .formatted(
                  options.keyColumn,
                  SEARCH_LINE_COUNT,
                  ByteEncoding.abbreviate(prefix.lines().findFirst().orElse(""))));
    }
    // Of several delimiters that fit one line, this returns the preferred one.
    CsvHeader header =
        Collections.min(candidates, Comparator.comparingInt(CsvHeader::getLineNumber));
    header.checkTitles(options.keyColumn);
    for (CsvHeader other : candidates) {
      header.checkIsNotTitleOf(other);
    }
    return header;
  }

  /** Stops if the line of {@code other}, which has another delimiter, cannot be a record. */
  private void checkIsNotTitleOf(CsvHeader other) throws IOException {
    int delimiterCount = CharMatcher.is(getDelimiter()).countIn(String.join("", other.fields));
    if (other.getLineNumber() > getLineNumber()
        && delimiterCount + 1 < fields.size()
        && !hasMetadata(fields)) {
      throw new IOException(
          "line %d is a header with the delimiter '%c', and line %d with '%c'; choose one with --delimiter"
              .formatted(
                  getLineNumber(), getDelimiter(), other.getLineNumber(), other.getDelimiter()));
    }
  }

  /** If the real header lacks the key column, a record with that name as a value can be found. */
  private void checkTitles(String keyColumn) throws IOException {
    int index =
        Iterables.indexOf(
            titles,
            title ->
                title.size() == fields.size() && title.stream().skip(1).noneMatch(String::isBlank));
    if (index >= 0 && !hasMetadata(fields)) {
      throw new IOException(
          "line %d has a value in every column, and line %d is the first with '%s', so either may be the header; name the key's column with --key-column, or delete the lines above the header"
              .formatted(index + 1, getLineNumber(), keyColumn));
    }
  }

  /** Returns whether {@code record} is this header again, as in concatenated files. */
  boolean isRepeatedBy(List<String> record) {
    if (record.size() != fields.size()) {
      return false;
    }
    for (int index = 0; index < fields.size(); index++) {
      if (!trimName(record.get(index)).equals(trimName(fields.get(index)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the first value of {@code record} that would identify a header, or null. That is the
   * name of the key column or of the metadata column.
   */
  @Nullable String findIdentifyingName(List<String> record) {
    String keyName = keyIndex < 0 ? "" : trimName(fields.get(keyIndex));
    for (String value : record) {
      String name = trimName(value);
      if (!name.isEmpty() && (name.equalsIgnoreCase(keyName) || RecordMetadata.isField(name))) {
        return name;
      }
    }
    return null;
  }

  private static String trimName(String value) {
    return NAME_PADDING.trimFrom(value);
  }

  /**
   * Returns whether {@code record} has the dashes that Markdown or sqlcmd put below a header. The
   * former has three characters in each column, and the latter as many as the column's name.
   */
  boolean isUnderlinedBy(List<String> record) {
    for (int index = 0; index < Math.min(record.size(), fields.size()); index++) {
      if (record.get(index).length() < Math.min(3, fields.get(index).length())) {
        return false;
      }
    }
    return record.stream().allMatch(UNDERLINE.asMatchPredicate())
        && record.stream().anyMatch(field -> field.contains("--"));
  }

  static boolean hasMetadata(List<String> fields) {
    return fields.stream().anyMatch(RecordMetadata::isField);
  }

  static boolean isBlank(Collection<String> fields) {
    for (String field : fields) {
      if (!CharMatcher.whitespace().matchesAllOf(field)) {
        return false;
      }
    }
    return true;
  }

  int getLineNumber() {
    return titles.size() + 1;
  }

  char getDelimiter() {
    return format.getDelimiterString().charAt(0);
  }

  private static Optional<CsvHeader> findWithFormat(
      String prefix, CSVFormat format, String keyColumn, CsvReadOptions readOptions)
      throws IOException {
    List<List<String>> titles = new ArrayList<>();
    try (CSVParser parser =
        CSVParser.parse(prefix, format.builder().setMaxRows(SEARCH_LINE_COUNT).get())) {
      for (CSVRecord record : parser) {
        List<String> fields = record.toList();
        int keyIndex =
            findKeyIndex(
                Lists.transform(fields, readOptions.getEscaping(fields)::unescape), keyColumn);
        boolean hasKey =
            keyIndex >= 0 || (FileOptions.isDefaultKeyColumn(keyColumn) && hasMetadata(fields));
        if (hasKey && fields.size() > 1 && !isBlank(fields)) {
          return Optional.of(new CsvHeader(format, titles, fields, keyIndex));
        }
        titles.add(fields);
      }
      return Optional.empty();
    } catch (UncheckedIOException e) {
      return Optional.empty(); // The quotes do not fit this delimiter.
    }
  }

  /** Returns the index of the key column, preferring its exact spelling, or -1. */
  private static int findKeyIndex(List<String> names, String keyColumn) {
    if (keyColumn.isEmpty()) {
      return names.get(0).isEmpty() ? 0 : -1;
    }
    return names.contains(keyColumn)
        ? names.indexOf(keyColumn)
        : Iterables.indexOf(names, name -> FileOptions.matchesKeyColumn(name, keyColumn));
  }
}
