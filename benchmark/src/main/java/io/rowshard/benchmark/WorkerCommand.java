package io.rowshard.benchmark;

import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.backend.Backend;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParentCommand;

@Command(name = "worker", hidden = true, description = "Runs a child process of a run.")
final class WorkerCommand implements Callable<Integer> {
  @ParentCommand private @Nullable AbstractBenchCommand parent;

  @Override
  public Integer call() throws IOException {
    AbstractBenchCommand bench = requireNonNull(parent);
    try (Backend backend = bench.openBackend()) {
      WorkerProcesses.serveTask(backend, bench.getOutput());
    }
    return CommandLine.ExitCode.OK;
  }
}
