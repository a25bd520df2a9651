package io.rowshard.benchmark;

import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.report.Json;
import io.rowshard.benchmark.report.Report;
import io.rowshard.benchmark.report.ReportPrinter;
import io.rowshard.benchmark.report.RunResult;
import io.rowshard.benchmark.report.Verification;
import io.rowshard.benchmark.verify.RunRegistry;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/**
 * The {@code bench} command for any store. A subclass adds the options that locate the store, with
 * inherited scope, and a {@code main} method, which child processes run.
 */
@Command(
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {
      CreateCommand.class,
      VerifyCommand.class,
      MergeCommand.class,
      WorkerCommand.class
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:No wrong answer; write errors are only reported.",
      "1:The run failed.",
      "2:Invalid options.",
      "4:A wrong answer.",
      "5:A check could not be completed."
    })
public abstract class AbstractBenchCommand implements Callable<Integer> {
  static final int EXIT_WRONG_ANSWER = 4;
  static final int EXIT_INCOMPLETE = 5;

  @Spec private @Nullable CommandSpec spec;

  @SuppressWarnings("UnusedVariable") // Read by picocli.
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  private boolean helpRequested;

  @Option(
      names = "--table-prefix",
      paramLabel = "NAME",
      scope = ScopeType.INHERIT,
      description = "Runs with the same prefix share tables. Default: ${DEFAULT-VALUE}.")
  private String tablePrefix = "bench";

  @Option(
      names = "--json",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "Also writes the results to FILE.")
  private @Nullable Path jsonFile;

  @Mixin private final TableOptions tableOptions = new TableOptions();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final ProcessOptions processOptions = new ProcessOptions();

  /** Connects to the store. */
  protected abstract Backend openBackend();

  /** Returns the arguments with which a child process connects to the same store. */
  protected abstract List<String> getBackendArguments();

  /** Runs {@code command} and returns its exit code. Failures print one line. */
  public static int execute(AbstractBenchCommand command, String... arguments) {
    return new CommandLine(command)
        .setExecutionExceptionHandler(
            (exception, commandLine, parseResult) -> {
              commandLine.getErr().println("bench: " + exception);
              return CommandLine.ExitCode.SOFTWARE;
            })
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException {
    int runId = validateOptions(processOptions::getRunId);
    try (Backend backend = openBackend()) {
      Tables tables = resolveTables(tableOptions, backend);
      Workload workload =
          validateOptions(
              () -> workloadOptions.toWorkload(runId, tables, backend.supportsIdempotencyKeys()));
      List<Worker.Task> tasks = validateOptions(() -> processOptions.toTasks(workload));
      if (!processOptions.isDistributed()) {
        createTables(tables, backend);
      }
      ProgressPrinter progress = new ProgressPrinter(getOutput(), workload.phases(), tasks.size());
      return publishResult(
          tasks.size() == 1 && processOptions.getJavaOptions().isEmpty()
              ? new Worker(tasks.get(0), backend, progress).run()
              : WorkerProcesses.runTasks(createWorkerCommand(tasks.size()), tasks, progress));
    }
  }

  PrintWriter getOutput() {
    return requireNonNull(spec).commandLine().getOut();
  }

  String getTablePrefix() {
    return tablePrefix;
  }

  Tables resolveTables(TableOptions options, Backend backend) {
    return validateOptions(() -> options.toTables(tablePrefix, backend));
  }

  void createTables(Tables tables, Backend backend) {
    long startNanos = System.nanoTime();
    for (WriteKind kind : WriteKind.values()) {
      backend.createTableIfAbsent(
          tables.getName(kind), tables.getSplitKeys(kind), tables.getTimeToLive(kind));
    }
    backend.createTableIfAbsent(RunRegistry.getTableName(tablePrefix), List.of(), Duration.ZERO);
    getOutput()
        .printf(
            Locale.ROOT, "tables are ready after %.1f s%n", (System.nanoTime() - startNanos) / 1e9)
        .flush();
  }

  /** Prints and saves {@code result}, and returns the exit code. */
  int publishResult(RunResult result) throws IOException {
    Report report = Report.from(result);
    new ReportPrinter(getOutput()).printReport(report);
    writeJson(report);
    return toExitCode(result.verification());
  }

  void writeJson(Object value) throws IOException {
    if (jsonFile != null) {
      Files.writeString(jsonFile, Json.format(value) + "\n");
    }
  }

  static int toExitCode(Verification verification) {
    if (verification.wrongCount() > 0) {
      return EXIT_WRONG_ANSWER;
    }
    return verification.incompleteCount() > 0 ? EXIT_INCOMPLETE : CommandLine.ExitCode.OK;
  }

  private <T> T validateOptions(Supplier<T> conversion) {
    try {
      return conversion.get();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(requireNonNull(spec).commandLine(), e.getMessage(), e);
    }
  }

  private List<String> createWorkerCommand(int processCount) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // Children share this machine's cores and memory.
    command.add(
        "-XX:ActiveProcessorCount="
            + Math.max(2, Runtime.getRuntime().availableProcessors() / processCount));
    command.add("-XX:MaxRAMPercentage=" + 50.0 / processCount);
    command.add("-XX:+ExitOnOutOfMemoryError");
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option -> Stream.of("-D", "--add-", "--enable-", "--sun-").anyMatch(option::startsWith))
        .forEach(command::add);
    command.addAll(processOptions.getJavaOptions());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(getBackendArguments());
    command.add("worker");
    return command;
  }
}
