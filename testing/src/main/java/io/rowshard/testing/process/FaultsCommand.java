package io.rowshard.testing.process;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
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

  @Option(names = "--list", description = "Prints the scenarios' names instead of running them.")
  private boolean listsScenarios;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    CheckCommand.checkPositive("--rate", requestsPerSecond);
    List<FaultScenario> selectedScenarios =
        scenarios.isEmpty() ? List.of(FaultScenario.values()) : scenarios;
    if (listsScenarios) {
      selectedScenarios.forEach(System.out::println);
      return 0;
    }
    List<FaultScenario> failedScenarios = new ArrayList<>();
    for (FaultScenario scenario : selectedScenarios) {
      if (!runScenario(scenario)) {
        failedScenarios.add(scenario);
      }
    }
    System.out.printf("seed=%d failed_scenarios=%s%n", seed, failedScenarios);
    return failedScenarios.isEmpty() ? 0 : 1;
  }

  private boolean runScenario(FaultScenario scenario) throws IOException {
    FaultRun.Options options =
        new FaultRun.Options(
            clusterOptions.getBasePort(), seed, requestsPerSecond, clusterOptions.getSettings());
    return clusterOptions.runScenario(
        scenario.name(),
        directory -> FaultRun.runScenario(scenario, directory, options).statistics());
  }
}
