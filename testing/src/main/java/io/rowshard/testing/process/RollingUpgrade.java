package io.rowshard.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.rowshard.cli.LocalNode;
import io.rowshard.protocol.Release;
import io.rowshard.testing.history.CheckReport.Statistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of {@link UpgradeCommand}. This class and the load run on the jars of either release,
 * so they use only the API that both have, and run newer commands through a launcher.
 */
public final class RollingUpgrade {
  private static final String SNAPSHOT = "mixed-releases";

  private record CommandResult(int exitCode, String output) {}

  private final FaultRun run;
  private final TestCluster cluster;
  private final Path oldLauncher;
  private final Path newLauncher;
  private final RefusedStarts refusedStarts;

  private RollingUpgrade(
      FaultRun run, Path oldLauncher, Path newLauncher, Map<String, String> environment) {
    this.run = run;
    this.oldLauncher = oldLauncher;
    this.newLauncher = newLauncher;
    cluster = run.getCluster();
    refusedStarts = new RefusedStarts(run, environment);
  }

  /** The parameters have only the JDK's types, because the caller has another class loader. */
  public static Statistics runUpgrade(
      Path directory,
      Path oldLauncher,
      Path newLauncher,
      int basePort,
      long seed,
      int requestsPerSecond,
      Map<String, String> settings) {
    System.out.println("The load uses the client of release " + Release.VERSION);
    FaultRun.Options options = new FaultRun.Options(basePort, seed, requestsPerSecond, settings);
    Map<String, String> environment =
        Map.of("XDG_CACHE_HOME", directory.resolve("cache").toAbsolutePath().toString());
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                basePort,
                FaultRun.SERVER_COUNT,
                TestCluster.Routing.DIRECT,
                options.resolveSettings(),
                created -> {
                  for (LocalNode node : created.getNodes()) {
                    node.setLauncher(oldLauncher);
                    created.setEnvironment(node, environment);
                  }
                });
        FaultRun run =
            new FaultRun(
                cluster, options, RecordedLoad.DEFAULT_TIMEOUTS, /* checksStreams= */ false)) {
      RollingUpgrade upgrade = new RollingUpgrade(run, oldLauncher, newLauncher, environment);
      Statistics statistics =
          run.execute(unused -> upgrade.runSteps(), /* isIdle= */ false).statistics();
      if (statistics.notAppliedWriteCount() > 0
          || statistics.unknownWriteCount() > 0
          || statistics.failedReadCount() > 0) {
        throw new AssertionError("requests failed during the upgrade: " + statistics);
      }
      return statistics;
    }
  }

  private void runSteps() {
    List<LocalNode> coordinators = cluster.getCoordinators();
    List<LocalNode> servers = cluster.getServers();
    List<LocalNode> half = new ArrayList<>(coordinators.subList(0, 2));
    half.addAll(servers.subList(0, 2));
    restartNodes(half, newLauncher);
    finishStep("Upgraded " + half);
    expectOutput(
        "server " + cluster.getAddress(servers.get(2)) + " runs an older", "upgrade", "status");
    expectOutput(
        "coordinator " + cluster.getAddress(coordinators.get(2)) + " runs an older",
        "upgrade",
        "status");

    // Each release recovers the other's logs, under an active coordinator of each release.
    for (int index : List.of(2, 0)) {
      activateCoordinator(index == 0 ? coordinators.subList(2, 3) : coordinators.subList(0, 2));
      expectRefusedFinalization();
      killServer(servers.get(index));
      finishStep("Killed " + servers.get(index) + " under " + cluster.waitForActiveCoordinator());
    }
    String table = run.chooseTable();
    run.getAdmin().createSnapshot(SNAPSHOT, List.of(table));

    restartNodes(Lists.reverse(half), oldLauncher);
    run.getAdmin().restoreSnapshot(SNAPSHOT, table, "restored-after-rollback");
    finishStep("Rolled back");

    restartNodes(coordinators, newLauncher);
    restartNodes(servers, newLauncher);
    finishStep("Upgraded all nodes");
    expectOutput("not finalized", "status");
    finalizeDuringOldStart(servers.get(0));
    expectOutput("cluster version 3: finalized", "upgrade", "status");
    run.getAdmin().restoreSnapshot(SNAPSHOT, table, "restored-after-finalization");
    finishStep("Finalized");

    startOldRelease(servers.get(1), "file 'identity' has format version 3", servers.get(1));
    // The old release cannot tell why the other coordinators ignore it, so they log the cause.
    LocalNode active = cluster.waitForActiveCoordinator();
    LocalNode standby = coordinators.get((active.getIndex() + 1) % coordinators.size());
    startOldRelease(standby, "the metadata digest has format version 3", active);
    finishStep("The old release was refused");
  }

  /** Follows the documented procedure. */
  private void restartNodes(List<LocalNode> nodes, Path launcher) {
    for (LocalNode node : nodes) {
      node.setLauncher(launcher);
      if (cluster.getServers().contains(node)) {
        Maintenance.restartServer(run, node);
      } else {
        cluster.stop(node);
        cluster.start(node);
        run.getAdmin().waitUntilReplicated();
      }
    }
  }

  /** Kills the active coordinator once, and then until one of {@code candidates} is active. */
  private void activateCoordinator(List<LocalNode> candidates) {
    Waits.waitUntil(
        "one of " + candidates + " is active",
        () -> {
          LocalNode active = cluster.waitForActiveCoordinator();
          cluster.kill(active);
          cluster.start(active);
          run.getAdmin().waitUntilReplicated();
          return candidates.contains(cluster.waitForActiveCoordinator());
        });
  }

  private void killServer(LocalNode server) {
    // The server must own a range with unflushed writes.
    run.getAdmin().moveRange(run.chooseTable(), run.chooseKey(), cluster.getAddress(server));
    run.waitForWrites();
    cluster.kill(server);
    run.waitUntilAvailable();
    cluster.start(server);
    run.waitUntilRepaired();
  }

  /** Exactly one of the finalization and the old server's registration may succeed. */
  private void finalizeDuringOldStart(LocalNode server) {
    cluster.stop(server);
    server.setLauncher(oldLauncher);
    CompletableFuture<CommandResult> finalization =
        CompletableFuture.supplyAsync(
            () -> runCommand("upgrade", "finalize"), task -> new Thread(task).start());
    run.holdFault(0, 2_000);
    RefusedStarts.Attempt attempt = refusedStarts.startNode(server, server);
    boolean isFinalized = finalization.join().exitCode() == 0;
    if (isFinalized) {
      attempt.waitForRefusal(RefusedStarts.REFUSAL);
    } else {
      Waits.waitUntil(server + " is ready", server::isReady);
      expectOutput("cluster version 2", "upgrade", "status");
    }
    System.out.println(isFinalized ? "The finalization came first" : "The old server came first");
    attempt.killNode();
    server.setLauncher(newLauncher);
    cluster.start(server);
    run.waitUntilRepaired();
    expectOutput("the upgrade is finalized", "upgrade", "finalize");
  }

  private void startOldRelease(LocalNode node, String ownDirectoryCause, LocalNode reporter) {
    cluster.kill(node);
    node.setLauncher(oldLauncher);
    refusedStarts.verifyOwnDirectory(node, ownDirectoryCause);
    refusedStarts.verifyEmptyDirectory(node, reporter);
    if (!reporter.equals(node)) {
      expectOutput(cluster.getAddress(node) + " is refused", "status");
    }
    node.setLauncher(newLauncher);
    cluster.start(node);
    run.waitUntilRepaired();
  }

  /** Flushes, splits and moves ranges, so that each release opens files that the other wrote. */
  private void finishStep(String description) {
    run.flushTables();
    Maintenance.splitAndMove(run, /* roundCount= */ 10);
    run.waitUntilAvailable();
    System.out.println(description);
  }

  private void expectRefusedFinalization() {
    CommandResult result = runCommand("upgrade", "finalize");
    if (result.exitCode() == 0 || !result.output().contains("older release")) {
      throw new AssertionError("expected a refusal that names an older release, but got " + result);
    }
  }

  private void expectOutput(String expectedText, String... arguments) {
    CommandResult result = runCommand(arguments);
    if (!result.output().contains(expectedText)) {
      throw new AssertionError(
          "expected '%s' from %s, but got %s".formatted(expectedText, List.of(arguments), result));
    }
  }

  private CommandResult runCommand(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(newLauncher.toString()).redirectErrorStream(true);
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of("--bootstrap-servers", cluster.getBootstrapServers()));
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
