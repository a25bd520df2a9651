package io.rowshard.benchmark;

import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.report.Report;
import io.rowshard.benchmark.report.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(name = "merge", description = "Merges the JSON files of a run's parts.")
final class MergeCommand implements Callable<Integer> {
  @ParentCommand private @Nullable AbstractBenchCommand parent;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Written with --json.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<RunResult> results = new ArrayList<>();
    for (Path file : files) {
      results.add(Report.read(file).result());
    }
    RunResult merged = RunResult.merge(results);
    int exitCode = requireNonNull(parent).publishResult(merged);
    return exitCode == CommandLine.ExitCode.OK && !merged.isComplete()
        ? AbstractBenchCommand.EXIT_INCOMPLETE
        : exitCode;
  }
}
