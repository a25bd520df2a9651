package io.rowshard.cli.data;

import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowKeys;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that select the cells of each row. The server evaluates them. */
final class CellSelector {
  @Option(
      names = "--columns",
      paramLabel = "COLUMN",
      split = ",",
      description = "Selects these columns. Default: all.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--column-prefix",
      paramLabel = "COLUMN",
      description = "Also selects the columns with this prefix. Repeatable.")
  private List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--column-start",
      paramLabel = "COLUMN",
      description = "Also selects the columns from this one on.")
  private String start = "";

  @Option(
      names = "--column-end",
      paramLabel = "COLUMN",
      description = "The exclusive end of those columns.")
  private String end = "";

  @Mixin private TimeInterval times = new TimeInterval();

  ReadOptions createOptions(ByteEncoding encoding) {
    ReadOptions options = times.createOptions();
    if (!columns.isEmpty()) {
      options =
          options.withColumns(
              columns.stream().map(name -> encoding.parseArgument("column", name)).toList());
    }
    for (String prefix : prefixes) {
      byte[] prefixBytes = encoding.parseArgument("--column-prefix", prefix);
      options = options.withColumnRange(prefixBytes, RowKeys.getPrefixEnd(prefixBytes));
    }
    return start.isEmpty() && end.isEmpty()
        ? options
        : options.withColumnRange(
            encoding.parseArgument("--column-start", start),
            encoding.parseArgument("--column-end", end));
  }
}
