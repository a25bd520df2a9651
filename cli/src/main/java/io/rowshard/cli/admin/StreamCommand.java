package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.cli.data.StreamReadCommand;
import io.rowshard.cli.node.DurationConverter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard stream}. */
@Command(
    name = "stream",
    description = "Enables, disables and reads the change streams of tables.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = StreamReadCommand.class)
public final class StreamCommand {
  @Command(
      name = "enable",
      description = "Records every later write to a table, or changes the retention of its stream.")
  void enableStream(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(
              names = "--retention",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description =
                  "How long changes are kept, from 1s to 24h. Default: unchanged, or 25min for a new stream.")
          @Nullable Duration retention,
      @Mixin AdminOptions options) {
    if (retention == null) {
      options.apply(
          admin -> admin.enableChangeStream(table), "table " + table + " has a change stream");
      return;
    }
    options.apply(
        admin -> admin.enableChangeStream(table, retention),
        "table %s has a change stream with a retention of %s"
            .formatted(table, DurationConverter.format(retention)));
  }

  @Command(
      name = "disable",
      description = "Ends a table's stream, and deletes its changes. Its cursors become invalid.")
  void disableStream(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(names = "--yes", description = "Confirms the deletion, which cannot be undone.")
          boolean isConfirmed,
      @Mixin AdminOptions options) {
    checkArgument(
        isConfirmed,
        "disabling the stream of table %s deletes its changes permanently; confirm with --yes",
        table);
    options.apply(
        admin -> admin.disableChangeStream(table), "table " + table + " has no change stream");
  }
}
