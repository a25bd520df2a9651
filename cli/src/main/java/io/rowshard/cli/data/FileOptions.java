package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.io.MoreFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that {@code import} and {@code export} share. */
final class FileOptions {
  /** A file format. */
  enum Format {
    CSV,
    JSONL
  }

  /** Lets a spreadsheet recognize UTF-8. */
  static final char BYTE_ORDER_MARK = '\uFEFF';

  static final String DEFAULT_KEY_COLUMN = "key";

  Path file = Path.of("-");

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv or jsonl. Default: by the file's extension.")
  private @Nullable Format format;

  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      description = "The field that holds the row key. Default: key.")
  String keyColumn = DEFAULT_KEY_COLUMN;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description =
          "Of CSV fields; 'tab' for a tab. Default: the header's on import, a comma on export.")
  private @Nullable String delimiter;

  @Option(
      names = "--raw",
      description =
          "Treats CSV fields literally: no trimming, formula protection or byte order mark.")
  boolean isRaw;

  /** Returns whether a header's {@code name} is an acceptable spelling of {@code keyColumn}. */
  static boolean matchesKeyColumn(String name, String keyColumn) {
    return CharMatcher.whitespace().trimFrom(name).equalsIgnoreCase(keyColumn);
  }

  static boolean isDefaultKeyColumn(String name) {
    return matchesKeyColumn(name, DEFAULT_KEY_COLUMN);
  }

  static @Nullable String omitDefaultKeyColumn(String keyColumn) {
    return keyColumn.equals(DEFAULT_KEY_COLUMN) ? null : keyColumn;
  }

  boolean isStandardStream() {
    return file.toString().equals("-");
  }

  Format getFormat() {
    if (format != null) {
      return format;
    }
    return switch (getExtension()) {
      case "csv", "tsv", "txt" -> Format.CSV;
      case "jsonl", "ndjson", "json" -> Format.JSONL;
      default ->
          throw new IllegalArgumentException(
              "cannot determine the format of '"
                  + file
                  + "'; pass --format csv or --format jsonl (save a workbook as CSV first)");
    };
  }

  /** Returns the possible delimiters, the preferred one first. */
  List<Character> getDelimiters() {
    if (delimiter == null) {
      return getExtension().equals("tsv")
          ? List.of('\t', ',', ';', '|')
          : List.of(',', ';', '\t', '|');
    }
    if (delimiter.equals("tab") || delimiter.equals("\\t")) {
      return List.of('\t');
    }
    checkArgument(
        delimiter.length() == 1, "--delimiter='%s' must be one character or 'tab'", delimiter);
    return List.of(delimiter.charAt(0));
  }

  private String getExtension() {
    return MoreFiles.getFileExtension(file).toLowerCase(Locale.ROOT);
  }
}
