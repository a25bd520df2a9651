package io.rowshard.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;

/**
 * Refuses converters that change a record's values. The sink sees only their result, and cannot
 * read the worker's default converters, so a connector must name its own.
 */
final class ConverterCheck {
  static final String BYTE_ARRAY_CONVERTER =
      "org.apache.kafka.connect.converters.ByteArrayConverter";

  /** Connect also accepts a class's simple name, with or without its type's suffix. */
  private static final Set<String> JSON_NAMES =
      Set.of("org.apache.kafka.connect.json.JsonConverter", "JsonConverter", "Json");

  private static final Set<String> EXACT_JSON_NAMES =
      Set.of(ExactJsonConverter.class.getName(), "ExactJsonConverter", "ExactJson");

  private static final Set<String> STRING_NAMES =
      Set.of("org.apache.kafka.connect.storage.StringConverter", "StringConverter", "String");

  private static final Set<String> SIMPLE_HEADER_NAMES =
      Set.of(
          "org.apache.kafka.connect.storage.SimpleHeaderConverter",
          "SimpleHeaderConverter",
          "SimpleHeader",
          "Simple");

  private ConverterCheck() {}

  /** Throws a {@link ConfigException} that names the first missing or inexact converter. */
  static void checkConverters(Map<String, String> properties) {
    String exactConverters =
        ExactJsonConverter.class.getName()
            + " for JSON, or "
            + BYTE_ARRAY_CONVERTER
            + " for text or bytes";
    checkConverter(properties, "key.converter", exactConverters);
    checkConverter(properties, "value.converter", exactConverters);
    if (properties.values().stream().anyMatch(text -> String.valueOf(text).contains("${header."))) {
      checkConverter(properties, "header.converter", BYTE_ARRAY_CONVERTER);
    }
  }

  /** Returns those of "key", "value" and "header" that a {@code StringConverter} reads. */
  static Set<String> findDecodedParts(Map<String, ?> properties) {
    return Stream.of("key", "value", "header")
        .filter(part -> STRING_NAMES.contains(getName(properties, part + ".converter")))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns the absent {@code replace.null.with.default} settings of each {@link
   * ExactJsonConverter} that reads schemas and can be the source of {@code part}, which is "key" or
   * "value". Release 0.3.0 replaced nulls without that setting.
   */
  static List<String> findAbsentNullSettings(Map<String, ?> properties, String part) {
    // A transformation can copy one part into the other.
    boolean isTransformed = !getName(properties, "transforms").isEmpty();
    return Stream.of("key.converter", "value.converter")
        .filter(converter -> isTransformed || converter.startsWith(part))
        .filter(converter -> EXACT_JSON_NAMES.contains(getName(properties, converter)))
        .filter(
            converter ->
                !getName(properties, converter + ".schemas.enable").equalsIgnoreCase("false"))
        .map(converter -> converter + ".replace.null.with.default")
        .filter(setting -> !properties.containsKey(setting))
        .toList();
  }

  private static String getName(Map<String, ?> properties, String setting) {
    return Objects.toString(properties.get(setting), "").strip();
  }

  private static void checkConverter(
      Map<String, String> properties, String setting, String advice) {
    String name = getName(properties, setting);
    String reason;
    if (name.isEmpty()) {
      reason = "set it on the connector, because the worker's default may change numbers";
    } else if (JSON_NAMES.contains(name)) {
      reason = "it truncates large integers and rounds fractions";
    } else if (SIMPLE_HEADER_NAMES.contains(name)) {
      reason = "it reads IDs such as 007 and 7 as one number";
    } else {
      return;
    }
    throw new ConfigException(setting, name, reason + "; use " + advice);
  }
}
