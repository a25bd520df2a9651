package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.Condition;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a write conditional. */
final class ConditionOptions {
  private static final Pattern OPERATOR = Pattern.compile("!=|<=|>=|[=<>]");

  @Option(
      names = "--if",
      paramLabel = "COLUMN=VALUE",
      description =
          "Writes only if the cell exists and has this value. Also !=, <, <=, > and >=, which compare unsigned bytes and are refused for a counter.")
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
      CellFormat cells,
      Function<String, byte[]> columnParser,
      BiFunction<String, String, byte[]> valueParser) {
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
    MatchResult operator = cells.columnEncoding.findSeparator(comparison, OPERATOR);
    checkArgument(
        operator != null,
        "--if='%s' must have the form COLUMN=VALUE, or use one of !=, <, <=, > and >=",
        comparison);
    String columnText = comparison.substring(0, operator.start());
    byte[] column = columnParser.apply(columnText);
    byte[] value = valueParser.apply(columnText, comparison.substring(operator.end()));
    checkArgument(
        !cells.isCounter(column) || operator.group().equals("=") || operator.group().equals("!="),
        "--if='%s' would compare the bytes of a counter, which does not order negative numbers; read the counter, and pass --if='%s=VALUE'",
        comparison,
        columnText);
    return switch (operator.group()) {
      case "!=" -> Condition.isNotEqual(column, value);
      case "<" -> Condition.isLess(column, value);
      case "<=" -> Condition.isLessOrEqual(column, value);
      case ">" -> Condition.isGreater(column, value);
      case ">=" -> Condition.isGreaterOrEqual(column, value);
      default -> Condition.isEqual(column, value);
    };
  }
}
