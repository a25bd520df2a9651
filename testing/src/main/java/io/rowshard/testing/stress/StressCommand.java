package io.rowshard.testing.stress;

import io.rowshard.testing.process.ClusterOptions;
import io.rowshard.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs {@link StressScenario}s and prints their figures. */
@Command(
    name = "stress",
    description =
        "Runs expensive workloads, each on a new local cluster beside a probe of another table. Exits with 1 after a wrong answer, a crash, an eviction or a missed target.")
public final class StressCommand implements Callable<Integer> {
  /** The default of a production node. A test cluster would otherwise have less. */
  private static final Map<String, String> DEFAULT_SETTINGS = Map.of("memory", "1536MiB");

  @Parameters(
      paramLabel = "SCENARIO",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.",
      showDefaultValue = Visibility.NEVER)
  private List<StressScenario> scenarios = new ArrayList<>();

  @Option(names = "--servers", description = "The number of servers.")
  private int serverCount = 4;

  @Option(
      names = "--overload-seconds",
      description = "The duration of SUSTAINED_OVERLOAD's overload.")
  private int overloadSeconds = 300;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    List<StressScenario> failedScenarios = new ArrayList<>();
    for (StressScenario scenario :
        scenarios.isEmpty() ? List.of(StressScenario.values()) : scenarios) {
      if (!clusterOptions.runScenario(
          scenario.name(), directory -> runScenario(scenario, directory))) {
        failedScenarios.add(scenario);
      }
    }
    System.out.printf("failed_scenarios=%s%n", failedScenarios);
    return failedScenarios.isEmpty() ? 0 : 1;
  }

  private String runScenario(StressScenario scenario, Path directory) {
    Map<String, String> settings = new HashMap<>(DEFAULT_SETTINGS);
    settings.putAll(clusterOptions.getSettings());
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                clusterOptions.getBasePort(),
                serverCount,
                TestCluster.Routing.DIRECT,
                settings);
        StressRun run = new StressRun(cluster, Duration.ofSeconds(overloadSeconds))) {
      return run.runScenario(scenario);
    }
  }
}
