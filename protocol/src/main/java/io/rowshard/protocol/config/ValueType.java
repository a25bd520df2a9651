package io.rowshard.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import io.rowshard.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The syntax of a setting's value.
 *
 * @param label the placeholder in help texts
 * @param parser throws {@link IllegalArgumentException} with what the value must be
 */
public record ValueType<T>(String label, Function<String, T> parser) {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18}) ?([A-Za-z]+)");

  /** Both tables are in descending order. */
  public static final ImmutableMap<String, Long> SIZE_UNITS =
      ImmutableMap.of("TiB", 1L << 40, "GiB", 1L << 30, "MiB", 1L << 20, "KiB", 1L << 10, "B", 1L);

  public static final ImmutableMap<String, Long> TIME_UNITS =
      ImmutableMap.of(
          "h",
          3_600_000_000_000L,
          "min",
          60_000_000_000L,
          "s",
          1_000_000_000L,
          "ms",
          1_000_000L,
          "us",
          1_000L);

  public static final ValueType<String> TEXT = new ValueType<>("TEXT", text -> text);
  public static final ValueType<Path> DIRECTORY = new ValueType<>("DIR", Path::of);
  public static final ValueType<Integer> PORT = createInteger("PORT", 1, 65_535);
  public static final ValueType<Boolean> BOOLEAN =
      new ValueType<>(
          "BOOLEAN", text -> requireOneOf(text, List.of("true", "false")).equals("true"));
  public static final ValueType<String> HOST = new ValueType<>("HOST", ValueType::parseHost);
  public static final ValueType<List<Address>> ADDRESSES =
      new ValueType<>("HOST:PORT,...", ValueType::parseAddresses);
  public static final ValueType<List<String>> WORDS =
      new ValueType<>("WORDS", Splitter.onPattern("\\s+").omitEmptyStrings()::splitToList);

  public static ValueType<Integer> createInteger(String label, int min, int max) {
    return new ValueType<>(
        label,
        text -> {
          Integer value = Ints.tryParse(text);
          checkArgument(
              value != null && value >= min && value <= max,
              "must be an integer from %s to %s",
              min,
              max);
          return value;
        });
  }

  public static ValueType<String> createChoice(String... choices) {
    return new ValueType<>("NAME", text -> requireOneOf(text, List.of(choices)));
  }

  /** Returns a type whose values are bytes. */
  public static ValueType<Long> createSize(String min, String max) {
    return createQuantity("SIZE", SIZE_UNITS, min, max);
  }

  /** Returns a type whose values are nanoseconds. */
  public static ValueType<Long> createDuration(String min, String max) {
    return createQuantity("DURATION", TIME_UNITS, min, max);
  }

  private static ValueType<Long> createQuantity(
      String label, Map<String, Long> units, String min, String max) {
    return new ValueType<>(
        label,
        text -> {
          long value = parseQuantity(text, units);
          checkArgument(
              value >= parseQuantity(min, units) && value <= parseQuantity(max, units),
              "must be from %s to %s",
              min,
              max);
          return value;
        });
  }

  public static long parseQuantity(String text, Map<String, Long> units) {
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(
          "must be an integer followed by one of " + String.join(", ", units.keySet()));
    }
    return LongMath.saturatedMultiply(Long.parseLong(matcher.group(1)), unit);
  }

  /** Formats {@code value} in the largest unit that divides it. */
  public static String formatQuantity(long value, Map<String, Long> units) {
    return units.entrySet().stream()
        .filter(unit -> value % unit.getValue() == 0)
        .map(unit -> value / unit.getValue() + unit.getKey())
        .findFirst()
        .orElseThrow();
  }

  private static String requireOneOf(String text, List<String> choices) {
    String choice = text.toLowerCase(Locale.ROOT);
    checkArgument(choices.contains(choice), "must be one of %s", String.join(", ", choices));
    return choice;
  }

  private static String parseHost(String text) {
    checkArgument(
        InetAddresses.isInetAddress(text) || text.matches("[\\w.-]+"),
        "must be a host name or an IP address, without a port");
    return text;
  }

  private static List<Address> parseAddresses(String text) {
    List<Address> addresses = Address.parseList(text);
    checkArgument(
        addresses.size() >= 3 && addresses.stream().distinct().count() == addresses.size(),
        "must list at least 3 different addresses");
    return addresses;
  }
}
