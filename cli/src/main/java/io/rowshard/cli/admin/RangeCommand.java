package io.rowshard.cli.admin;

import io.rowshard.cli.data.KeyFormat;
import java.util.Arrays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rowshard range}. */
@Command(
    name = "range",
    description = "Lists, splits and moves ranges.",
    synopsisSubcommandLabel = "COMMAND")
public final class RangeCommand {
  @Command(name = "list", description = "Lists a table's ranges and their servers.")
  void listRanges(
      @Parameters(paramLabel = "TABLE") String table,
      @Mixin RangeListing listing,
      @Mixin KeyFormat keys,
      @Mixin AdminOptions options) {
    listing.printRanges(options, keys.getEncoding(), table, range -> true);
  }

  @Command(name = "locate", description = "Shows the range that holds KEY, and its server.")
  void locateKey(
      @Parameters(paramLabel = "TABLE") String table,
      @Parameters(paramLabel = "KEY") String key,
      @Mixin RangeListing listing,
      @Mixin KeyFormat keys,
      @Mixin AdminOptions options) {
    byte[] rowKey = keys.parseArgument(key);
    listing.printRanges(
        options,
        keys.getEncoding(),
        table,
        range ->
            Arrays.compareUnsigned(range.startKey(), rowKey) <= 0
                && (range.endKey().length == 0
                    || Arrays.compareUnsigned(rowKey, range.endKey()) < 0));
  }

  @Command(name = "split", description = "Starts a new range at KEY.")
  void splitRange(
      @Parameters(paramLabel = "TABLE") String table,
      @Parameters(paramLabel = "KEY") String key,
      @Mixin KeyFormat keys,
      @Mixin AdminOptions options) {
    byte[] splitKey = keys.parseArgument(key);
    options.apply(
        admin -> admin.splitRange(table, splitKey), "split table " + table + " at " + key);
  }

  @Command(name = "move", description = "Moves the range that holds KEY to a server.")
  void moveRange(
      @Parameters(paramLabel = "TABLE") String table,
      @Parameters(paramLabel = "KEY") String key,
      @Parameters(paramLabel = "HOST:PORT") String server,
      @Mixin KeyFormat keys,
      @Mixin AdminOptions options) {
    byte[] rowKey = keys.parseArgument(key);
    options.apply(admin -> admin.moveRange(table, rowKey, server), "moved the range to " + server);
  }
}
