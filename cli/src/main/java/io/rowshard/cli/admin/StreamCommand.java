package io.rowshard.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.rowshard.cli.data.StreamReadCommand;
import io.rowshard.cli.node.DurationConverter;
import io.rowshard.client.Admin;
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
              description = "How long changes are kept, from 1s to 24h. Default: 25min.")
          @Nullable Duration retention,
      @Mixin AdminOptions options) {
    Duration chosen = requireNonNullElse(retention, Admin.DEFAULT_STREAM_RETENTION);
    options.apply(
        admin -> admin.enableChangeStream(table, chosen),
        "table %s has a change stream with a retention of %s"
            .formatted(table, DurationConverter.format(chosen)));
  }

  @Command(
      name = "disable",
      description = "Ends a table's stream, and deletes its changes. Its cursors become invalid.")
  void disableStream(@Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    options.apply(
        admin -> admin.disableChangeStream(table), "table " + table + " has no change stream");
  }
}
