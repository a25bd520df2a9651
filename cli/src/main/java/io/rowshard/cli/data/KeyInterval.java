package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import picocli.CommandLine.Option;

/** The flags that select the rows of a scan or an export. */
final class KeyInterval {
  /** The keys in [start, end). An empty {@code end} is unbounded. */
  @SuppressWarnings("ArrayRecordComponent") // Bounds are neither compared nor modified.
  record Bounds(byte[] start, byte[] end) {
    /** Returns the same keys as ascending intervals, divided at those of {@code keys} inside. */
    List<Bounds> splitAt(NavigableSet<byte[]> keys) {
      List<Bounds> intervals = new ArrayList<>();
      byte[] intervalStart = start;
      for (byte[] key : keys.tailSet(start, /* inclusive= */ false)) {
        if (end.length > 0 && Arrays.compareUnsigned(key, end) >= 0) {
          break;
        }
        intervals.add(new Bounds(intervalStart, key));
        intervalStart = key;
      }
      intervals.add(new Bounds(intervalStart, end));
      return intervals;
    }
  }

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
    Bounds bounds = parseBounds(keys);
    return client.scan(table, bounds.start(), bounds.end(), options.withRowLimit(getRowLimit()));
  }

  long getRowLimit() {
    checkArgument(rowLimit >= 0, "--limit=%s must not be negative", rowLimit);
    return rowLimit;
  }

  Bounds parseBounds(KeyFormat keys) {
    if (prefix.isEmpty()) {
      return new Bounds(keys.parseArgument(start), keys.parseArgument(end));
    }
    checkArgument(start.isEmpty() && end.isEmpty(), "--prefix excludes --start and --end");
    byte[] prefixBytes = keys.parseArgument(prefix);
    return new Bounds(prefixBytes, RowKeys.getPrefixEnd(prefixBytes));
  }
}
