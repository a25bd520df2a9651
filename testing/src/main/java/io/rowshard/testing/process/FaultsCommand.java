package io.rowshard.testing.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.rowshard.testing.history.CheckReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "faults",
    description =
        "Runs fault scenarios, each on a new local cluster under load. Exits with 1 if any fails.")
final class FaultsCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SCENARIO",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.",
      showDefaultValue = Visibility.NEVER)
  private List<FaultScenario> scenarios = new ArrayList<>();

  @Option(
      names = "--seed",
      description =
          "Chooses the requests, the nodes that fail and the durations of faults. An even seed shrinks the log and the split size.")
  private long seed = 1;

  @Option(names = "--rate", description = "Requests per second.")
  private int requestsPerSecond = 3_000;

  @Option(names = "--base-port", description = "The first of 2,000 loopback ports.")
  private int basePort = 24_000;

  @Option(
      names = "--dir",
      description = "The parent of the clusters' directories. Those of failed scenarios are kept.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of all nodes, such as memory=1GiB.",
      showDefaultValue = Visibility.NEVER)
  private Map<String, String> settings = new HashMap<>();

  @Option(names = "--keep", description = "Keeps the directories of passed scenarios too.")
  private boolean keepsDirectories;

  @Override
  public Integer call() throws IOException {
    CheckCommand.checkPositive("--rate", requestsPerSecond);
    List<FaultScenario> failedScenarios = new ArrayList<>();
    for (FaultScenario scenario :
        scenarios.isEmpty() ? List.of(FaultScenario.values()) : scenarios) {
      if (!runScenario(scenario)) {
        failedScenarios.add(scenario);
      }
    }
    System.out.printf("seed=%d failed_scenarios=%s%n", seed, failedScenarios);
    return failedScenarios.isEmpty() ? 0 : 1;
  }

  private boolean runScenario(FaultScenario scenario) throws IOException {
    Path clusterDirectory =
        Files.createTempDirectory(Files.createDirectories(directory), scenario + "-" + seed + "-");
    long startNanos = System.nanoTime();
    try {
      CheckReport report =
          FaultRun.runScenario(
              scenario,
              clusterDirectory,
              new FaultRun.Options(basePort, seed, requestsPerSecond, settings));
      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
      System.out.printf("PASS %s in %d s: %s%n", scenario, seconds, report.statistics());
    } catch (AssertionError | RuntimeException failure) {
      System.out.printf("FAIL %s: logs and disks are in %s%n", scenario, clusterDirectory);
      failure.printStackTrace(System.out);
      return false;
    }
    if (!keepsDirectories) {
      MoreFiles.deleteRecursively(clusterDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return true;
  }
}
