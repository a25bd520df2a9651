package io.rowshard.testing.process;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/rowshard-check}. */
@Command(
    name = "rowshard-check",
    description = "Checks Rowshard's promises on real processes.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {FaultsCommand.class, HistoryCommand.class})
public final class CheckCommand {
  private CheckCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
