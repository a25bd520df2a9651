package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.rowshard.client.Increment;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code cluster} commands against real processes. */
@Timeout(300)
final class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void clusterKeepsItsDataThroughEveryCommand() throws IOException {
    try (LocalCluster cluster = TestPorts.buildCluster(LocalCluster.builder(directory))) {
      assertThat(runClusterCommand("start")).contains(cluster.getBootstrapServers());
      List<String> pids = runClusterCommand("pids").lines().toList();
      assertThat(pids)
          .hasSize(6)
          .allMatch(line -> line.matches("(server|coordinator) [012] \\d+( active)?"));
      assertThat(pids).filteredOn(line -> line.endsWith(" active")).hasSize(1);
      try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
        client.admin().createTable("counters", List.of());
      }
      assertThat(incrementCounter(cluster)).isEqualTo(1);

      runClusterCommand("stop");
      assertThat(runClusterCommand("pids")).isEmpty();
      assertThat(runClusterCommand("start-server", "1")).contains("waits to join");
      assertThat(runClusterCommand("pids")).matches("server 1 \\d+\n");
      assertThat(runCommand("cluster", "start", "--dir", directory, "--base-port=2000").error())
          .contains("differs from");

      runClusterCommand("start");
      assertThat(incrementCounter(cluster)).isEqualTo(2);

      LocalNode coordinator = cluster.findActiveCoordinator().orElseThrow();
      coordinator.kill();
      CommandResult status =
          runCommand(
              "status", "--timeout=60s", "--bootstrap-servers", cluster.getBootstrapServers());
      assertThat(status.output()).contains("coordinator " + coordinator.getAddress() + " down");
      assertThat(status.exitCode()).isEqualTo(3);
      MoreFiles.deleteRecursively(
          coordinator.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
      runClusterCommand("start-coordinator", String.valueOf(coordinator.getIndex()));
      assertThat(runCommand("wait-ready", getHttpAddress(coordinator)).exitCode()).isZero();
      assertThat(incrementCounter(cluster)).isEqualTo(3);
    }
  }

  @Test
  void cleanStopNeedsAnOperatorOnlyWithoutACoordinatorAndAServer() throws IOException {
    try (LocalCluster cluster =
        TestPorts.buildCluster(LocalCluster.builder(directory).serverCount(4))) {
      for (LocalNode server : cluster.getServers()) {
        startInOwnRack(server);
      }
      cluster.start();
      try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
        client.admin().createTable("counters", List.of());
      }
      assertThat(incrementCounter(cluster)).isEqualTo(1);
      runClusterCommand("stop");
      LocalNode lostServer = cluster.getServers().get(0);
      assertThat(lostServer.getLogFile()).content().contains("Stopped cleanly");
      for (LocalNode coordinator : cluster.getCoordinators().subList(1, 3)) {
        coordinator.start();
      }
      for (LocalNode server : cluster.getServers().subList(1, 4)) {
        startInOwnRack(server);
      }
      String servers = "--bootstrap-servers=" + cluster.getBootstrapServers();
      String nextStep = "'rowshard declare-lost " + lostServer.getAddress() + "'";

      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () -> runCommand("status", "--timeout=1s", servers).output().contains(nextStep)))
          .isTrue();
      CommandResult preview =
          repeatUntilError(
              "confirm with --yes",
              "declare-lost",
              lostServer.getAddress(),
              "--timeout=1s",
              servers);
      assertThat(preview.error()).contains("may be lost undetected", "confirm with --yes");
      CommandResult otherRack =
          repeatUntilError(
              "no quorum", "declare-lost", "--rack=rack-1", "--yes", "--timeout=1s", servers);
      assertThat(otherRack.error()).contains("would still have no quorum");
      assertThat(cluster.findActiveCoordinator()).isEmpty();
      CommandResult declaration =
          runCommand("declare-lost", "--rack=rack-0", "--yes", "--timeout=5s", servers);

      assertThat(declaration.exitCode()).as(declaration.error()).isZero();
      assertThat(incrementCounter(cluster)).isEqualTo(2);
    }
  }

  @Test
  void reusedPidIsNotMistakenForANode() throws IOException {
    LocalCluster cluster = TestPorts.buildCluster(LocalCluster.builder(directory));
    Files.createDirectories(directory.resolve("pids"));
    Files.writeString(directory.resolve("pids/server-0.pid"), ProcessHandle.current().pid() + "\n");
    assertThat(cluster.getServers().get(0).findProcess()).isEmpty();
  }

  /** Repeats a command that must fail, while a slow machine misses its short timeouts. */
  private static CommandResult repeatUntilError(String expectedError, Object... arguments)
      throws IOException {
    List<CommandResult> results = new ArrayList<>();
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () -> {
          CommandResult result = runCommand(arguments);
          assertThat(result.exitCode()).as(result.output()).isNotZero();
          results.add(result);
          return result.error().contains(expectedError)
              || !result.error().contains("delivery_timeout_ms");
        });
    return results.get(results.size() - 1);
  }

  private static void startInOwnRack(LocalNode server) throws IOException {
    server.start(Map.of(), List.of("--rack=rack-" + server.getIndex()));
  }

  private static String getHttpAddress(LocalNode node) {
    return "127.0.0.1:" + node.getPorts().get(node.getPorts().size() - 1);
  }

  private static long incrementCounter(LocalCluster cluster) {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      return client
          .write(new Increment("counters", new byte[] {1}).add("n", 1))
          .join()
          .getLong("n");
    }
  }

  private String runClusterCommand(String... arguments) {
    List<Object> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + directory);
    CommandResult result = runCommand(command.toArray());
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output();
  }
}
