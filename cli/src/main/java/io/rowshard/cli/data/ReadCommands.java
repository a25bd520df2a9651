package io.rowshard.cli.data;

import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.io.Writer;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rowshard get} and {@code rowshard scan}. */
public final class ReadCommands {
  private ReadCommands() {}

  /** Prints one row. */
  @Command(name = "get", description = "Prints a row. Exits with 3 if it does not exist.")
  public static final class GetCommand extends DataCommand {
    @Parameters(index = "1", paramLabel = "KEY")
    private String key = "";

    @Override
    public Integer call() {
      byte[] rowKey = keys.parseArgument(key);
      try (RowshardClient client = clientOptions.connect()) {
        Optional<Row> row = client.get(table, rowKey);
        if (row.isEmpty()) {
          output
              .getErrorWriter()
              .println(
                  "table " + table + " has no row " + keys.getEncoding().formatForDisplay(rowKey));
          return EXIT_ROW_NOT_FOUND;
        }
        output.getWriter().println(formatRow(row.get()));
        return 0;
      }
    }
  }

  /** Prints an interval of rows. */
  @Command(name = "scan", description = "Prints rows in key order.")
  public static final class ScanCommand extends DataCommand {
    @Mixin private KeyInterval interval = new KeyInterval();

    @Override
    public Integer call() throws IOException {
      try (RowshardClient client = clientOptions.connect();
          RowScanner scanner = interval.openScanner(client, table, keys);
          Writer writer = CheckedWriter.wrap(output.getWriter())) {
        for (Row row : scanner) {
          writer.append(formatRow(row)).append('\n');
        }
      }
      return 0;
    }
  }
}
