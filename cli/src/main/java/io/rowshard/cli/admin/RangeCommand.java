package io.rowshard.cli.admin;

import io.rowshard.cli.data.ByteEncoding;
import io.rowshard.cli.data.KeyFormat;
import io.rowshard.cli.data.Output;
import io.rowshard.client.RangeLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
      @Mixin KeyFormat keys,
      @Mixin AdminOptions options) {
    ByteEncoding encoding = keys.getEncoding();
    List<List<Object>> rows = new ArrayList<>();
    List<Object> json = new ArrayList<>();
    for (RangeLocation range : options.query(admin -> admin.listRanges(table))) {
      rows.add(
          List.of(
              range.startKey().length == 0
                  ? "(first)"
                  : encoding.formatForDisplay(range.startKey()),
              range.endKey().length == 0 ? "(last)" : encoding.formatForDisplay(range.endKey()),
              Objects.requireNonNullElse(range.serverAddress(), "(unassigned)")));
      json.add(
          Output.createObject(
              "start_key",
              encoding.toJson(range.startKey()),
              "end_key",
              encoding.toJson(range.endKey()),
              "server",
              range.serverAddress()));
    }
    options.output.printTable(List.of("START KEY", "END KEY", "SERVER"), rows, json);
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
