package io.rowshard.cli.data;

import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that moves rows between a table and a file. */
abstract class FileCommand extends DataCommand {
  /** Outlasts a failover by far, because a failure ends the whole transfer. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  @Mixin FileOptions options = new FileOptions();

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "A path, or - for the standard stream.")
  void setFile(Path file) {
    options.file = file;
  }
}
