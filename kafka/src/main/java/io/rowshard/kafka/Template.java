package io.rowshard.kafka;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Text with placeholders for the parts of a record, such as {@code ${value.vin}/${timestamp}}. */
final class Template {
  /** The origin of a placeholder's value. */
  enum Source {
    TOPIC,
    /** The key, the value or a header, which a producer's resend repeats. */
    CONTENT,
    TIMESTAMP,
    POSITION
  }

  private record Segment(String text, Function<SinkRecord, @Nullable Object> reader) {}

  private static final String HEADER_PREFIX = "header.";

  private final String setting;
  private final String text;
  private final String description;
  private final Notation notation;
  private final Set<String> decodedParts;
  private final Map<String, ?> properties;
  private final List<Segment> segments = new ArrayList<>();
  private final Set<Source> sources = EnumSet.noneOf(Source.class);

  /**
   * Parses {@code text}. A {@link ConfigException} names {@code setting}.
   *
   * @param properties the connector's settings, which name its converters
   */
  Template(String setting, String text, Notation notation, Map<String, ?> properties) {
    this.notation = notation;
    decodedParts = ConverterCheck.findDecodedParts(properties);
    this.properties = properties;
    this.setting = setting;
    this.text = text;
    description = setting + "=" + text;
    if (text.isEmpty()) {
      throw new ConfigException(setting, text, "a template must not be empty");
    }
    int index = 0;
    while (index < text.length()) {
      int start = text.indexOf("${", index);
      int end;
      if (start == index) {
        end = text.indexOf('}', start) + 1;
        if (end == 0) {
          throw new ConfigException(setting, text, "the '${' at index " + start + " has no '}'");
        }
        segments.add(
            new Segment(
                text.substring(start, end), createReader(text.substring(start + 2, end - 1))));
      } else {
        end = start < 0 ? text.length() : start;
        String literal = text.substring(index, end);
        segments.add(new Segment(literal, record -> literal));
      }
      index = end;
    }
  }

  boolean isConstant() {
    return sources.isEmpty();
  }

  boolean usesSource(Source source) {
    return sources.contains(source);
  }

  String getSetting() {
    return setting;
  }

  String getText() {
    return text;
  }

  /**
   * Returns a lone placeholder's value with its type, otherwise the concatenated bytes, or null if
   * {@code record} lacks a placeholder's value.
   */
  @Nullable Object findValue(SinkRecord record) {
    if (segments.size() == 1) {
      return segments.get(0).reader.apply(record);
    }
    byte[][] parts = new byte[segments.size()][];
    for (int i = 0; i < parts.length; i++) {
      Object value = segments.get(i).reader.apply(record);
      if (value == null) {
        return null;
      }
      parts[i] = notation.toBytes(value);
    }
    return Bytes.concat(parts);
  }

  /** Like {@link #findValue}, but throws a {@link DataException} that names a missing value. */
  Object getValue(SinkRecord record) {
    Object value = findValue(record);
    if (value != null) {
      return value;
    }
    String placeholder =
        segments.stream()
            .filter(segment -> segment.reader.apply(record) == null)
            .findFirst()
            .orElseThrow()
            .text;
    Object container = placeholder.startsWith("${key.") ? record.key() : record.value();
    boolean isUnparsed =
        (placeholder.startsWith("${key.") || placeholder.startsWith("${value."))
            && container != null
            && !Values.hasFields(container);
    throw new DataException(
        "%s: the record's %s is absent or null%s"
            .formatted(
                this,
                placeholder,
                isUnparsed ? ", because its converter returned a value without fields" : ""));
  }

  long getEpochMillis(SinkRecord record) {
    return Values.toEpochMillis(getValue(record), description);
  }

  private Function<SinkRecord, @Nullable Object> createReader(String name) {
    List<String> path = Splitter.on('.').splitToList(name);
    if (name.equals("topic")) {
      sources.add(Source.TOPIC);
      return SinkRecord::topic;
    } else if (name.equals("timestamp")) {
      sources.add(Source.TIMESTAMP);
      return SinkRecord::timestamp;
    } else if (name.equals("position")) {
      sources.add(Source.POSITION);
      return Template::formatPosition;
    }
    sources.add(Source.CONTENT);
    if (name.startsWith(HEADER_PREFIX) && name.length() > HEADER_PREFIX.length()) {
      String headerName = name.substring(HEADER_PREFIX.length());
      return checkDecoding(
          "header",
          record -> {
            Header header = record.headers().lastWithName(headerName);
            return header == null ? null : header.value();
          });
    }
    boolean isKey = path.get(0).equals("key");
    if (!(isKey || path.get(0).equals("value")) || path.contains("")) {
      throw new ConfigException(
          setting,
          text,
          "${%s} is unknown; expected ${key}, ${key.FIELD}, ${value}, ${value.FIELD}, ${header.NAME}, ${topic}, ${timestamp} or ${position}"
              .formatted(name));
    }
    Function<SinkRecord, @Nullable Object> reader = isKey ? SinkRecord::key : SinkRecord::value;
    String fieldPath = String.join(".", path.subList(1, path.size()));
    return checkDecoding(
        path.get(0),
        checkNulls(
            ConverterCheck.findAbsentNullSettings(properties, path.get(0)),
            isKey ? SinkRecord::keySchema : SinkRecord::valueSchema,
            fieldPath.isEmpty(),
            fieldPath.isEmpty()
                ? reader
                : record -> Values.findNestedField(reader.apply(record), fieldPath)));
  }

  /**
   * Stops the task, whatever its tolerance, at a key whose JSON would differ from that of release
   * 0.3.0 by a null. The record is valid, and a setting is missing.
   */
  private Function<SinkRecord, @Nullable Object> checkNulls(
      List<String> absentNullSettings,
      Function<SinkRecord, @Nullable Schema> schemaReader,
      boolean isWholePart,
      Function<SinkRecord, @Nullable Object> reader) {
    if (notation != Notation.KEY || absentNullSettings.isEmpty()) {
      return reader;
    }
    return record -> {
      Object value = reader.apply(record);
      Schema schema = schemaReader.apply(record);
      if (value != null
          && schema != null
          && Values.hasNullWithDefault(isWholePart ? schema : null, value)) {
        throw new ConnectException(
            "%s: %s has a null that release 0.3.0 replaced by its schema's default, so a replay could count twice; set %s to true for the keys of that release, or to false to keep the null"
                .formatted(this, Values.quote(value), String.join(" and ", absentNullSettings)));
      }
      return value;
    };
  }

  /** {@code StringConverter} replaces bytes that are not text, so distinct values become equal. */
  private Function<SinkRecord, @Nullable Object> checkDecoding(
      String part, Function<SinkRecord, @Nullable Object> reader) {
    if (!decodedParts.contains(part)) {
      return reader;
    }
    return record -> {
      Object value = reader.apply(record);
      if (hasReplacementCharacter(value)) {
        throw new DataException(
            "%s: the record's %s has U+FFFD, by which StringConverter replaces bytes that are not text; set %s.converter=%s"
                .formatted(this, part, part, ConverterCheck.BYTE_ARRAY_CONVERTER));
      }
      return value;
    };
  }

  private static boolean hasReplacementCharacter(@Nullable Object value) {
    if (value != null && Values.hasFields(value)) { // A transformation has wrapped the text.
      return Notation.CELL.getFields(value).values().stream()
          .anyMatch(Template::hasReplacementCharacter);
    }
    return value instanceof String text && text.indexOf('\uFFFD') >= 0;
  }

  /**
   * Offsets repeat after a topic is re-created or truncated, so the timestamp is a part. Stored
   * idempotency keys have this format: a change would apply replayed records twice.
   */
  private static String formatPosition(SinkRecord record) {
    return record.originalTopic()
        + '/'
        + record.originalKafkaPartition()
        + '/'
        + record.originalKafkaOffset()
        + '/'
        + record.timestamp();
  }

  @Override
  public String toString() {
    return description;
  }
}
