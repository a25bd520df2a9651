package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how column names and values are written. */
final class CellFormat {
  /** How pandas writes integers in a column with missing values. More digits may be rounded. */
  private static final Pattern WHOLE_FLOAT = Pattern.compile("(-?\\d{1,15})\\.0");

  @Option(
      names = "--column-encoding",
      paramLabel = "ENCODING",
      description = "Of column names: text (default), hex or base64.")
  ByteEncoding columnEncoding = ByteEncoding.TEXT;

  @Option(
      names = "--value-encoding",
      paramLabel = "ENCODING",
      description = "Of values: text (default), hex or base64.")
  ByteEncoding valueEncoding = ByteEncoding.TEXT;

  @Option(
      names = "--counter",
      paramLabel = "COLUMN",
      description = "A column of 8-byte counters, written as decimal integers. Repeatable.")
  Set<String> counters = new LinkedHashSet<>();

  /** Returns a copy of this format with the properties that {@code metadata} sets. */
  CellFormat applyMetadata(RecordMetadata metadata) {
    CellFormat format = new CellFormat();
    format.columnEncoding = requireNonNullElse(metadata.columnEncoding, columnEncoding);
    format.valueEncoding = requireNonNullElse(metadata.valueEncoding, valueEncoding);
    // An encoded value is already binary, and its hex digits must not be read as a decimal number.
    format.counters =
        metadata.valueEncoding == null
            ? Sets.union(counters, metadata.counters)
            : metadata.counters;
    return format;
  }

  /** Compares bytes, because a name has several spellings in hex and base64. */
  boolean isCounter(byte[] name) {
    return !counters.isEmpty()
        && (counters.contains(columnEncoding.format(name))
            || (columnEncoding != ByteEncoding.TEXT
                && counters.stream()
                    .anyMatch(
                        counter ->
                            Arrays.equals(columnEncoding.parse("--counter", counter), name))));
  }

  /** Refuses {@code --counter a,b} for {@code columns} that have {@code a} but not that name. */
  void checkCounterLists(Set<String> columns) {
    for (String counter : counters) {
      if (counter.contains(",") && !columns.contains(counter)) {
        checkArgument(
            Splitter.on(',').trimResults().splitToStream(counter).noneMatch(columns::contains),
            "--counter='%s' names one column; repeat the flag for each counter",
            counter);
      }
    }
  }

  byte[] parseValue(String column, String text) {
    return isCounter(columnEncoding.parse("column", column))
        ? Longs.toByteArray(parseInteger(column, text))
        : valueEncoding.parse("the value of column '" + column + "'", text);
  }

  /** Returns a cell's value if it is in a counter column and has a counter's length, else null. */
  @Nullable Long findCounter(byte[] name, byte[] value) {
    return value.length == Long.BYTES
            && (isCounter(name) || counters.contains(columnEncoding.formatForDisplay(name)))
        ? Longs.fromByteArray(value)
        : null;
  }

  static long parseInteger(String column, String text) {
    try {
      String number = text.strip();
      Matcher wholeFloat = WHOLE_FLOAT.matcher(number);
      return Long.parseLong(wholeFloat.matches() ? wholeFloat.group(1) : number);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "value '%s' of counter '%s' must be a 64-bit integer, without separators, decimals or an exponent"
              .formatted(ByteEncoding.abbreviate(text), column),
          e);
    }
  }
}
