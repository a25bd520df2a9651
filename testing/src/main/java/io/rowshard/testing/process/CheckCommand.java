package io.rowshard.testing.process;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.RowshardException;
import io.rowshard.testing.stress.StressCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/rowshard-check}. */
@Command(
    name = "rowshard-check",
    description = "Checks Rowshard's promises on real processes.",
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {
      FaultsCommand.class,
      HistoryCommand.class,
      SlowServerCommand.class,
      SnapshotsCommand.class,
      StressCommand.class,
      UpgradeCommand.class
    })
public final class CheckCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Prints this help.")
  boolean printsHelp;

  private CheckCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler((error, command, unused) -> reportError(error))
            .execute(arguments));
  }

  /**
   * Returns the exit code for invalid arguments or an unreachable cluster, and rethrows anything
   * else.
   */
  private static int reportError(Exception error) throws Exception {
    if (!(error instanceof IllegalArgumentException || error instanceof RowshardException)) {
      throw error;
    }
    System.err.println("error: " + error.getMessage());
    return error instanceof RowshardException
        ? CommandLine.ExitCode.SOFTWARE
        : CommandLine.ExitCode.USAGE;
  }

  static void checkPositive(String option, int value) {
    checkArgument(value > 0, "%s=%s must be positive", option, value);
  }
}
