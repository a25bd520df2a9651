package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What import must know to restore a row and cannot infer from the record's other fields. It is
 * written as a URL query, such as {@code counter=trips&empty=note}. Each record has its own, so it
 * survives sorting, filtering and concatenation. A null property leaves the choice to the flags.
 */
final class RecordMetadata {
  static final String FIELD = "_rowshard";

  /** Marks a rejected record whose last value may be partial, until a user removes it. */
  static final String TRUNCATED_PROPERTY = "truncated=true";

  @Nullable String keyColumn;
  @Nullable ByteEncoding keyEncoding;
  @Nullable ByteEncoding columnEncoding;
  @Nullable ByteEncoding valueEncoding;
  final Set<String> counters = new LinkedHashSet<>();

  /** The columns whose empty CSV field is a cell of length zero, not an absent cell. */
  final Set<String> emptyColumns = new LinkedHashSet<>();

  @Nullable FormulaEscaping escaping;

  /** The timestamp of each cell that is not in {@link #cellTimestampsMillis}. */
  @Nullable Long timestampMillis;

  final Map<String, Long> cellTimestampsMillis = new LinkedHashMap<>();

  /** Only export sets these. On import, {@link ExportMarks} counts them in the field's text. */
  @Nullable String firstMark;

  @Nullable String lastMark;

  static boolean isField(String name) {
    return name.equalsIgnoreCase(FIELD);
  }

  static RecordMetadata parse(String text) {
    RecordMetadata metadata = new RecordMetadata();
    if (text.isEmpty()) {
      return metadata;
    }
    for (String property : Splitter.on('&').split(text)) {
      if (ExportMarks.isMark(property)) {
        continue;
      }
      checkArgument(
          !property.equals(TRUNCATED_PROPERTY),
          "an earlier file lacked the end of this record, so it may be truncated; complete it, and remove '%s' and its '&' from the field %s",
          TRUNCATED_PROPERTY,
          FIELD);
      List<String> parts = Splitter.on('=').splitToList(property);
      try {
        checkArgument(parts.size() == 2);
        metadata.setProperty(parts.get(0), URLDecoder.decode(parts.get(1), UTF_8));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "the field %s is reserved for export's metadata, and '%s' is not a valid property"
                .formatted(FIELD, ByteEncoding.abbreviate(property)),
            e);
      }
    }
    return metadata;
  }

  void setEncodings(ByteEncoding keys, CellFormat cells) {
    keyEncoding = omitDefault(keys);
    columnEncoding = omitDefault(cells.columnEncoding);
    valueEncoding = omitDefault(cells.valueEncoding);
  }

  /** Returns the properties that all records of one export share. */
  RecordMetadata copyLayout() {
    RecordMetadata layout = new RecordMetadata();
    layout.keyColumn = keyColumn;
    layout.keyEncoding = keyEncoding;
    layout.columnEncoding = columnEncoding;
    layout.valueEncoding = valueEncoding;
    return layout;
  }

  private static @Nullable ByteEncoding omitDefault(ByteEncoding encoding) {
    return encoding == ByteEncoding.TEXT ? null : encoding;
  }

  boolean isEmpty() {
    return counters.isEmpty() && timestampMillis == null && format().isEmpty();
  }

  /** Returns the text of the metadata field, which is empty if no property is set. */
  String format() {
    StringJoiner query = new StringJoiner("&");
    if (firstMark != null) {
      query.add(firstMark);
    }
    addProperty(query, "key-column", keyColumn);
    addProperty(query, "key-encoding", keyEncoding);
    addProperty(query, "column-encoding", columnEncoding);
    addProperty(query, "value-encoding", valueEncoding);
    counters.forEach(column -> addProperty(query, "counter", column));
    emptyColumns.forEach(column -> addProperty(query, "empty", column));
    addProperty(query, "escaping", escaping);
    addProperty(query, "timestamp", timestampMillis);
    cellTimestampsMillis.forEach(
        (column, millis) -> addProperty(query, "cell-timestamp", millis + "." + column));
    if (lastMark != null) {
      query.add(lastMark);
    }
    return query.toString();
  }

  /**
   * Returns the metadata field {@code text}, which may be invalid, with these counters and the
   * other properties that it lacks.
   */
  String mergeInto(String text) {
    Splitter splitter = Splitter.on('&').omitEmptyStrings();
    Stream<String> addedProperties =
        splitter
            .splitToStream(format())
            .filter(
                property ->
                    property.startsWith("counter=")
                        || !hasProperty(text, property.substring(0, property.indexOf('='))));
    return Stream.concat(splitter.splitToStream(text), addedProperties)
        .distinct()
        .collect(Collectors.joining("&"));
  }

  /** Returns the metadata field {@code text}, which may be invalid, without its timestamps. */
  static String removeTimestamps(String text) {
    return text.replaceAll("(^|&)(cell-)?timestamp=[^&]*", "");
  }

  static boolean hasProperty(String text, String name) {
    return ("&" + text).contains("&" + name + "=");
  }

  /** Detects a column that was renamed after the export, and so would lose its type. */
  void checkColumns(Set<String> fieldNames) {
    for (String column : Iterables.concat(counters, emptyColumns)) {
      checkArgument(
          fieldNames.contains(column),
          "the field %s names the column '%s', which is missing; rename or remove it in both"
              + " (names are case-sensitive)",
          FIELD,
          column);
    }
  }

  private void setProperty(String name, String value) {
    String constant = value.toUpperCase(Locale.ROOT);
    switch (name) {
      case "key-column" -> keyColumn = value;
      case "key-encoding" -> keyEncoding = ByteEncoding.valueOf(constant);
      case "column-encoding" -> columnEncoding = ByteEncoding.valueOf(constant);
      case "value-encoding" -> valueEncoding = ByteEncoding.valueOf(constant);
      case "counter" -> counters.add(value);
      case "empty" -> emptyColumns.add(value);
      case "escaping" -> escaping = FormulaEscaping.valueOf(constant);
      case "timestamp" -> timestampMillis = parseTimestamp(value);
      case "cell-timestamp" -> {
        List<String> parts = Splitter.on('.').limit(2).splitToList(value);
        checkArgument(parts.size() == 2);
        cellTimestampsMillis.put(parts.get(1), parseTimestamp(parts.get(0)));
      }
      default -> throw new IllegalArgumentException("unknown property " + name);
    }
  }

  private static long parseTimestamp(String text) {
    long millis = Long.parseLong(text);
    checkArgument(millis >= 0);
    return millis;
  }

  private static void addProperty(StringJoiner query, String name, @Nullable Object value) {
    if (value instanceof Enum<?> constant) {
      query.add(name + "=" + constant.name().toLowerCase(Locale.ROOT));
    } else if (value != null) {
      query.add(name + "=" + URLEncoder.encode(value.toString(), UTF_8));
    }
  }
}
