package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.Condition;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a write conditional. */
final class ConditionOptions {
  private static final Pattern COMPARISON =
      Pattern.compile("(.*?)(!=|<=|>=|[=<>])(.*)", Pattern.DOTALL);

  @Option(
      names = "--if",
      paramLabel = "COLUMN=VALUE",
      description =
          "Writes only if the cell exists and has this value. Also !=, <, <=, > and >=, which compare unsigned bytes.")
  private @Nullable String comparison;

  @Option(
      names = "--if-absent",
      paramLabel = "COLUMN",
      description = "Writes only if the column has no cell.")
  private @Nullable String absentColumn;

  @Option(
      names = "--if-present",
      paramLabel = "COLUMN",
      description = "Writes only if the column has a cell.")
  private @Nullable String presentColumn;

  /** Returns null if no option is set. {@code valueParser} takes a column and its value. */
  @Nullable Condition parseCondition(
      Function<String, byte[]> columnParser, BiFunction<String, String, byte[]> valueParser) {
    checkArgument(
        Stream.of(comparison, absentColumn, presentColumn).filter(Objects::nonNull).count() <= 1,
        "only one of --if, --if-absent and --if-present may be given");
    if (absentColumn != null) {
      return Condition.isAbsent(columnParser.apply(absentColumn));
    }
    if (presentColumn != null) {
      return Condition.isPresent(columnParser.apply(presentColumn));
    }
    if (comparison == null) {
      return null;
    }
    Matcher matcher = COMPARISON.matcher(comparison);
    checkArgument(
        matcher.matches(),
        "--if='%s' must have the form COLUMN=VALUE, or use one of !=, <, <=, > and >=",
        comparison);
    byte[] column = columnParser.apply(matcher.group(1));
    byte[] value = valueParser.apply(matcher.group(1), matcher.group(3));
    return switch (matcher.group(2)) {
      case "!=" -> Condition.isNotEqual(column, value);
      case "<" -> Condition.isLess(column, value);
      case "<=" -> Condition.isLessOrEqual(column, value);
      case ">" -> Condition.isGreater(column, value);
      case ">=" -> Condition.isGreaterOrEqual(column, value);
      default -> Condition.isEqual(column, value);
    };
  }
}
