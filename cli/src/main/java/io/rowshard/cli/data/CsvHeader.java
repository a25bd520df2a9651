package io.rowshard.cli.data;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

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
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is(FileOptions.BYTE_ORDER_MARK);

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
    header.checkTitles(prefix, options.keyColumn);
    return header;
  }

  /** If the real header lacks the key column, a record with that name as a value can be found. */
  private void checkTitles(String prefix, String keyColumn) throws IOException {
    int index =
        Iterables.indexOf(
            titles,
            title ->
                title.size() == fields.size() && title.stream().skip(1).noneMatch(String::isBlank));
    // In a title's text, a space follows each comma.
    boolean isText =
        index >= 0
            && prefix
                .lines()
                .skip(index)
                .limit(1)
                .anyMatch(line -> line.contains(getDelimiter() + " "));
    if (index >= 0 && !isText && !hasMetadata(fields)) {
      throw new IOException(
          "line %d has a value in every column, and line %d is the first with '%s', so either may be the header; name the key's column with --key-column, or delete the lines above the header"
              .formatted(index + 1, getLineNumber(), keyColumn));
    }
  }

  /**
   * Returns whether {@code record} looks like a different header: that of a concatenated file, or,
   * if {@code previousRecord} is empty, the real one below a title that contains the key column's
   * name.
   */
  boolean isReplacedBy(List<String> record, List<String> previousRecord) {
    boolean isExport = hasMetadata(fields);
    if (isExport
        ? !RecordMetadata.isField(record.get(record.size() - 1))
        : record.stream().noneMatch(this::endsWithKeyColumn)) {
      return false;
    }
    List<String> names = Lists.transform(record, BYTE_ORDER_MARK::trimLeadingFrom);
    if (names.equals(fields)) {
      return false;
    }
    if (isExport) {
      return RecordMetadata.isField(fields.get(fields.size() - 1));
    }
    if (sharesNamesInAnyCase(names)) {
      return true;
    }
    Set<String> sharedNames = new HashSet<>(names);
    sharedNames.retainAll(new HashSet<>(fields));
    sharedNames.remove("");
    int nameIndex = names.indexOf(fields.get(keyIndex));
    if (nameIndex < 0) {
      return false;
    }
    boolean mayFollowTitle =
        previousRecord.isEmpty() && !fields.get(keyIndex).isEmpty() && !containsNumber(names);
    return sharedNames.size() > 1
        || (isAmbiguous(names) && containsNumber(previousRecord))
        || (mayFollowTitle && (nameIndex != keyIndex || names.size() > fields.size()))
        || (nameIndex == keyIndex && !names.get(0).equals(record.get(0)));
  }

  private boolean endsWithKeyColumn(String value) {
    String name = fields.get(keyIndex);
    return value.regionMatches(
        /* ignoreCase= */ true, value.length() - name.length(), name, 0, name.length());
  }

  /** Returns whether a record has the key column's name and another one, but is no repetition. */
  private boolean sharesNamesInAnyCase(List<String> record) {
    Set<String> sharedNames = new HashSet<>(Lists.transform(record, CsvHeader::foldCase));
    sharedNames.retainAll(new HashSet<>(Lists.transform(fields, CsvHeader::foldCase)));
    sharedNames.remove("");
    return sharedNames.size() > 1
        && sharedNames.contains(foldCase(fields.get(keyIndex)))
        && hasNewName(record)
        && !(keyIndex < record.size() && Doubles.tryParse(record.get(keyIndex)) != null);
  }

  private static String foldCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  /** Returns whether {@code record} may be a different header, or text with the same key field. */
  boolean isAmbiguous(List<String> record) {
    return keyIndex >= 0
        && keyIndex < record.size()
        && record.get(keyIndex).equals(fields.get(keyIndex))
        && !fields.get(keyIndex).isEmpty()
        && !hasMetadata(fields)
        && hasNewName(record)
        && !containsNumber(record);
  }

  private boolean hasNewName(List<String> record) {
    return IntStream.range(0, record.size()).anyMatch(i -> isNewName(record.get(i), i));
  }

  private boolean isNewName(String value, int index) {
    return !value.isEmpty()
        && (index >= fields.size() || !value.equalsIgnoreCase(fields.get(index)));
  }

  private static boolean containsNumber(List<String> record) {
    return record.stream().anyMatch(value -> Doubles.tryParse(value) != null);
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

  /** Returns whether each value is its column's name, as where two files were concatenated. */
  static boolean isRepeatedBy(Map<String, String> values) {
    for (Map.Entry<String, String> entry : values.entrySet()) {
      String value = BYTE_ORDER_MARK.trimLeadingFrom(entry.getValue());
      if (!entry.getKey().equalsIgnoreCase(value)) {
        return false;
      }
    }
    return values.size() > 1;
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
