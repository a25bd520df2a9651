package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import picocli.CommandLine.Option;

/** The flags that select the rows of a scan or an export. */
final class KeyInterval {
  @Option(names = "--start", paramLabel = "KEY", description = "The first key, inclusive.")
  private String start = "";

  @Option(names = "--end", paramLabel = "KEY", description = "The end key, exclusive.")
  private String end = "";

  @Option(
      names = "--prefix",
      paramLabel = "KEY",
      description = "Selects the keys with this prefix.")
  private String prefix = "";

  @Option(names = "--limit", paramLabel = "N", description = "The most rows to read. Default: all.")
  private long rowLimit = Long.MAX_VALUE;

  RowScanner openScanner(RowshardClient client, String table, KeyFormat keys, ReadOptions options) {
    checkArgument(rowLimit >= 0, "--limit=%s must not be negative", rowLimit);
    if (prefix.isEmpty()) {
      return client.scan(
          table,
          keys.parseArgument(start),
          keys.parseArgument(end),
          options.withRowLimit(rowLimit));
    }
    checkArgument(start.isEmpty() && end.isEmpty(), "--prefix excludes --start and --end");
    byte[] prefixBytes = keys.parseArgument(prefix);
    return client.scan(
        table, prefixBytes, RowKeys.getPrefixEnd(prefixBytes), options.withRowLimit(rowLimit));
  }
}
