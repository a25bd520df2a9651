package io.rowshard.testing.process;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.cli.LocalNode;
import io.rowshard.testing.history.CheckReport.Statistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description =
        "Upgrades a new local cluster under load, one node at a time. Exits with 1 after a failed request or a wrong answer.")
final class UpgradeCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "OLD", description = "An unpacked release or a checkout.")
  private Path oldInstallation = Path.of("");

  @Parameters(index = "1", paramLabel = "NEW", description = "The installation that replaces it.")
  private Path newInstallation = Path.of("");

  @Option(
      names = "--seed",
      description = "Chooses the requests. An even seed shrinks the log and the split size.")
  private long seed = 1;

  @Option(names = "--rate", description = "Requests per second.")
  private int requestsPerSecond = 3_000;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    CheckCommand.checkPositive("--rate", requestsPerSecond);
    Path oldLauncher = findLauncher(oldInstallation);
    Path newLauncher = findLauncher(newInstallation);
    return clusterOptions.runScenario(
            "UPGRADE", directory -> runUpgrade(directory, oldLauncher, newLauncher))
        ? 0
        : 1;
  }

  private static Path findLauncher(Path installation) {
    Path launcher = installation.resolve("bin/rowshard").toAbsolutePath();
    checkArgument(Files.isExecutable(launcher), "%s has no executable bin/rowshard", installation);
    return launcher;
  }

  private Statistics runUpgrade(Path directory, Path oldLauncher, Path newLauncher) {
    FaultRun.Options options =
        new FaultRun.Options(
            clusterOptions.getBasePort(), seed, requestsPerSecond, clusterOptions.getSettings());
    Map<String, String> environment =
        Map.of("XDG_CACHE_HOME", directory.resolve("cache").toAbsolutePath().toString());
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                options.basePort(),
                FaultRun.SERVER_COUNT,
                TestCluster.Routing.DIRECT,
                options.resolveSettings(),
                created -> {
                  for (LocalNode node : created.getNodes()) {
                    node.setLauncher(oldLauncher);
                    created.setEnvironment(node, environment);
                  }
                });
        FaultRun run = new FaultRun(cluster, options, RecordedLoad.DEFAULT_TIMEOUTS)) {
      Statistics statistics =
          run.execute(loaded -> upgradeNodes(loaded, newLauncher), /* isIdle= */ false)
              .statistics();
      if (statistics.notAppliedWriteCount() > 0
          || statistics.unknownWriteCount() > 0
          || statistics.failedReadCount() > 0) {
        throw new AssertionError("requests failed during the upgrade: " + statistics);
      }
      return statistics;
    }
  }

  private static void upgradeNodes(FaultRun run, Path launcher) {
    TestCluster cluster = run.getCluster();
    for (LocalNode coordinator : cluster.getCoordinators()) {
      coordinator.setLauncher(launcher);
      cluster.stop(coordinator);
      cluster.start(coordinator);
      run.getAdmin().waitUntilReplicated();
      finishStep(run, coordinator);
    }
    for (LocalNode server : cluster.getServers()) {
      server.setLauncher(launcher);
      Maintenance.restartServer(run, server);
      finishStep(run, server);
    }
  }

  /** Flushes, splits and moves ranges, so that each release opens files that the other wrote. */
  private static void finishStep(FaultRun run, LocalNode upgradedNode) {
    run.flushTables();
    Maintenance.splitAndMove(run, /* roundCount= */ 5);
    run.waitUntilAvailable();
    System.out.println("Upgraded " + upgradedNode);
  }
}
