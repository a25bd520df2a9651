package io.rowshard.cli.data;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.math.LongMath;
import java.io.PrintWriter;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command's standard output, as text or, with {@code --json}, as one JSON value on each line. */
public final class Output {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Prints JSON.")
  private boolean isJson;

  public boolean isJson() {
    return isJson;
  }

  public PrintWriter getWriter() {
    return requireNonNull(spec).commandLine().getOut();
  }

  public PrintWriter getErrorWriter() {
    return requireNonNull(spec).commandLine().getErr();
  }

  /** Prints the outcome of a command in the form that the user chose. */
  public void printResult(String text, Object json) {
    getWriter().println(isJson ? formatJson(json) : text);
  }

  /** Prints {@code json}, or the rows with aligned columns under {@code header}. */
  public void printTable(List<String> header, List<List<Object>> rows, Object json) {
    printResult(isJson ? "" : formatTable(header, rows), json);
  }

  public static String formatTable(List<String> header, List<List<Object>> rows) {
    List<List<String>> lines = new ArrayList<>(List.of(header));
    rows.forEach(row -> lines.add(row.stream().map(String::valueOf).toList()));
    String format =
        IntStream.range(0, header.size())
            .map(
                column ->
                    lines.stream().mapToInt(line -> line.get(column).length()).max().orElseThrow())
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    return lines.stream()
        .map(line -> format.formatted(line.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }

  /** Returns a size such as "512 B" or "1.5 GiB". */
  public static String formatBytes(long byteCount) {
    int exponent = LongMath.log2(Math.max(1, byteCount), RoundingMode.FLOOR) / 10;
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            byteCount / Math.pow(1024, exponent),
            "KMGTPE".charAt(exponent - 1));
  }

  /** Returns a measured value, with one decimal only if it is positive and below 10. */
  public static String formatMeasurement(double value) {
    return String.format(Locale.ROOT, value >= 0.05 && value < 10 ? "%.1f" : "%.0f", value);
  }

  /** Returns a JSON object with alternating names and values, in that order. */
  public static Map<String, @Nullable Object> createObject(@Nullable Object... namesAndValues) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put(String.valueOf(namesAndValues[i]), namesAndValues[i + 1]);
    }
    return object;
  }

  public static String formatJson(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException(e);
    }
  }
}
