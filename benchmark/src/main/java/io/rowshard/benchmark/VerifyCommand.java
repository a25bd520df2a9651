package io.rowshard.benchmark;

import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.report.ReportPrinter;
import io.rowshard.benchmark.report.Verification;
import io.rowshard.benchmark.verify.Findings;
import io.rowshard.benchmark.verify.History;
import io.rowshard.benchmark.verify.RunRegistry;
import io.rowshard.benchmark.verify.Verifier;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "verify",
    description =
        "Verifies a finished run again: its counters, its appends and, unless they expire, all its puts.")
final class VerifyCommand implements Callable<Integer> {
  @ParentCommand private @Nullable AbstractBenchCommand parent;

  @Option(names = "--run-id", paramLabel = "N", description = "Default: the latest run.")
  private int runId = RunRegistry.LATEST_RUN_ID;

  @Override
  public Integer call() throws IOException {
    AbstractBenchCommand bench = requireNonNull(parent);
    try (Backend backend = bench.openBackend()) {
      BackendClient client = backend.connect(ClientSettings.CONTROL);
      Workload workload =
          new RunRegistry(client, bench.getTablePrefix(), runId, Duration.ZERO).awaitWorkload();
      int clientCount = workload.traffic().clientCount();
      History history =
          new RunRegistry(client, bench.getTablePrefix(), workload.runId(), Duration.ZERO)
              .awaitHistory(clientCount);
      bench.getOutput().printf("verifying run ID %d%n", workload.runId()).flush();
      Findings findings = new Findings();
      new Verifier(workload, client, history, findings)
          .verifyShare(new Slice(0, clientCount), workload.tables().timeToLiveSeconds() == 0);
      Verification verification = findings.toVerification();
      new ReportPrinter(bench.getOutput()).printVerification(verification);
      bench.writeJson(verification);
      return AbstractBenchCommand.toExitCode(verification);
    }
  }
}
