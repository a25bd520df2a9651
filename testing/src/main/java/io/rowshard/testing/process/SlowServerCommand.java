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
    name = "slow-server",
    description =
        "Slows one of eight servers under the benchmark's load, and measures for how long it delays writes. Each cause takes two minutes, and needs eight idle cores. Exits with 1 if any misses a target.")
final class SlowServerCommand implements Callable<Integer> {
  enum Cause {
    DISK_TAKES_200_MILLIS,
    DISK_TAKES_A_SECOND,
    LINK_LOSES_5_PERCENT,
    LINK_LOSES_20_PERCENT
  }

  @Parameters(
      paramLabel = "CAUSE",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.",
      showDefaultValue = Visibility.NEVER)
  private List<Cause> causes = new ArrayList<>();

  @Option(names = "--rate", description = "Rows per second.")
  private int rowsPerSecond = 8_000;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    CheckCommand.checkPositive("--rate", rowsPerSecond);
    boolean hasPassed = true;
    for (Cause cause : causes.isEmpty() ? List.of(Cause.values()) : causes) {
      hasPassed &=
          clusterOptions.runScenario(
              cause.name(),
              directory ->
                  SlowServerRun.runScenario(cause, directory, clusterOptions, rowsPerSecond));
    }
    return hasPassed ? 0 : 1;
  }
}
