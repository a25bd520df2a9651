package io.rowshard.cli;

import static io.rowshard.runtime.NettyRuntime.ABORT_EXIT_STATUS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.rowshard.benchmark.BenchCommand;
import io.rowshard.cli.admin.BackupCommand;
import io.rowshard.cli.admin.ConfigCommand;
import io.rowshard.cli.admin.ConfirmTimeCommand;
import io.rowshard.cli.admin.QuotaCommand;
import io.rowshard.cli.admin.RangeCommand;
import io.rowshard.cli.admin.ReplicaCommands;
import io.rowshard.cli.admin.ReplicationCommands;
import io.rowshard.cli.admin.ServerStateCommands;
import io.rowshard.cli.admin.SnapshotCommand;
import io.rowshard.cli.admin.StatusCommand;
import io.rowshard.cli.admin.StreamCommand;
import io.rowshard.cli.admin.TableCommand;
import io.rowshard.cli.admin.UpgradeCommand;
import io.rowshard.cli.certs.CertsCommand;
import io.rowshard.cli.data.ByteEncoding;
import io.rowshard.cli.data.ExportCommand;
import io.rowshard.cli.data.GatewayCommand;
import io.rowshard.cli.data.ImportCommand;
import io.rowshard.cli.data.ReadCommands;
import io.rowshard.cli.data.WriteCommands;
import io.rowshard.cli.node.CoordinatorCommand;
import io.rowshard.cli.node.ServerCommand;
import io.rowshard.cli.node.Version;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.node.config.ConfigException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of {@code bin/rowshard}. */
@Command(
    name = "rowshard",
    description = "A replicated, range-partitioned row store.",
    mixinStandardHelpOptions = true,
    versionProvider = Version.class,
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      " 0:Success.",
      " 1:The operation failed.",
      " 2:An invalid argument or setting.",
      " 3:get found no row, or status found a problem.",
      " 4:import rejected some records.",
      " 5:The outcome of a write is unknown.",
      " 6:The condition of a write did not hold.",
      "70:An internal error. ROWSHARD_DEBUG=1 prints its stack trace."
    })
public final class RowshardCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          StatusCommand.class,
          TableCommand.class,
          RangeCommand.class,
          StreamCommand.class,
          QuotaCommand.class,
          ReplicationCommands.class,
          SnapshotCommand.class,
          BackupCommand.class,
          ConfigCommand.class,
          WriteCommands.PutCommand.class,
          ReadCommands.GetCommand.class,
          ReadCommands.ScanCommand.class,
          ReadCommands.CountCommand.class,
          WriteCommands.IncrementCommand.class,
          WriteCommands.AppendCommand.class,
          WriteCommands.DeleteCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          ServerStateCommands.DrainCommand.class,
          ServerStateCommands.UndrainCommand.class,
          ServerStateCommands.DecommissionCommand.class,
          ConfirmTimeCommand.class,
          ReplicaCommands.WaitReplicatedCommand.class,
          ReplicaCommands.DeclareLostCommand.class,
          ReplicaCommands.AcceptLossCommand.class,
          ReplicaCommands.ListLossesCommand.class,
          ReplicaCommands.FinishRepairCommand.class,
          UpgradeCommand.class,
          ServerCommand.class,
          CoordinatorCommand.class,
          GatewayCommand.class,
          WaitReadyCommand.class,
          BenchCommand.class,
          CertsCommand.class,
          ClasspathCommand.class);

  private RowshardCommand() {}

  public static void main(String[] arguments) {
    // Rows and exports are UTF-8 in every locale.
    PrintWriter output = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    int exitCode = createCommandLine(arguments).setOut(output).execute(arguments);
    output.flush();
    System.exit(exitCode);
  }

  /**
   * Returns the command tree, with errors reported as one message and an exit code. The whole tree
   * is slow to build, so it has only the subcommand that {@code arguments} names, if any.
   */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new RowshardCommand());
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    (named.isEmpty() ? SUBCOMMANDS : named)
        .forEach(type -> commandLine.addSubcommand(new CommandLine(type)));
    addHelpOptions(commandLine);
    return commandLine
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(RowshardCommand::executeCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(RowshardCommand::reportUsageError)
        .setExecutionExceptionHandler(RowshardCommand::reportFailure);
  }

  private static int executeCommand(ParseResult arguments) {
    CommandLine command = requireNonNull(Iterables.getLast(arguments.asCommandLineList()));
    checkArguments(command, arguments.originalArgs());
    int exitCode = new CommandLine.RunLast().execute(arguments);
    if (exitCode != 0 || !command.getOut().checkError()) {
      return exitCode;
    }
    command.getErr().println("error: the command succeeded, but cannot write to standard output");
    // After a write, any other exit code would say that it must be repeated.
    return command.getCommand() instanceof WriteCommands.WriteCommand ? 0 : ExitCode.SOFTWARE;
  }

  private static void checkArguments(CommandLine command, List<String> originalArguments) {
    ParseResult arguments = command.getParseResult();
    if (arguments.isUsageHelpRequested() && !arguments.matchedPositionals().isEmpty()) {
      throw new ParameterException(
          command,
          "-h and --help take no other arguments; put -- before arguments that start with a dash");
    }
    try {
      originalArguments.forEach(
          argument -> ByteEncoding.TEXT.parseArgument("an argument", argument));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command, e.getMessage(), e);
    }
  }

  private static void addHelpOptions(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Shows this help.")
                  .build());
    }
    command.getSubcommands().values().forEach(RowshardCommand::addHelpOptions);
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    if (String.valueOf(error.getMessage()).startsWith("Missing required subcommand")) {
      command.usage(command.getErr());
    } else {
      command.getErr().println("error: " + error.getMessage());
      UnmatchedArgumentException.printSuggestions(error, command.getErr());
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult arguments) {
    Exception cause =
        failure instanceof UncheckedIOException wrapper && wrapper.getCause() != null
            ? wrapper.getCause()
            : failure;
    int exitCode = getExitCode(cause);
    command
        .getErr()
        .println("error: " + (exitCode == ABORT_EXIT_STATUS ? cause : describeFailure(cause)));
    if (isBootstrapTimeout(cause, command)) {
      command.getErr().println("If that server is down, list others in --bootstrap-servers.");
    }
    if (System.getenv("ROWSHARD_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return exitCode;
  }

  /** Returns whether {@code failure} is a timeout that names the only bootstrap server. */
  private static boolean isBootstrapTimeout(Exception failure, CommandLine command) {
    OptionSpec option = command.getCommandSpec().findOption("--bootstrap-servers");
    return option != null
        && failure instanceof RowshardException timeout
        && timeout.getCode() == ErrorCode.TIMEOUT
        && String.valueOf(timeout.getMessage()).contains(option.<Object>getValue().toString());
  }

  private static int getExitCode(Exception failure) {
    if (failure instanceof ConfigException || failure instanceof IllegalArgumentException) {
      return ExitCode.USAGE;
    }
    if (Throwables.getCausalChain(failure).stream().anyMatch(RowshardCommand::hasUnknownOutcome)) {
      return WriteCommands.EXIT_OUTCOME_UNKNOWN;
    }
    return failure instanceof IOException || failure instanceof RowshardException
        ? ExitCode.SOFTWARE
        : ABORT_EXIT_STATUS;
  }

  private static boolean hasUnknownOutcome(Throwable failure) {
    return failure instanceof FlushException flush
        ? flush.getFailures().stream().anyMatch(RowshardCommand::hasUnknownOutcome)
        : failure instanceof WriteException write && write.getStatus() == WriteStatus.UNKNOWN;
  }

  /** The messages of these file system exceptions hold only the path. */
  private static String describeFailure(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof NoSuchFileException) {
      return message + ": no such file or directory";
    } else if (failure instanceof AccessDeniedException) {
      return message + ": permission denied";
    } else if (failure instanceof FileAlreadyExistsException) {
      return message + ": already exists";
    }
    return message;
  }
}
