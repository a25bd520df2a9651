package io.rowshard.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A coordinator's disk is rolled back to before the servers that have saved a write. */
@Isolated
final class StaleCoordinatorDiskTest {
  private static final byte[] KEY = "key".getBytes(UTF_8);

  @Test
  void writeThroughNewServersSurvivesAnOldDisk(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.start(
            directory, TestPorts.BASE_PORT, 3, TestCluster.Routing.DIRECT, Map.of())) {
      LocalNode current = cluster.waitForActiveCoordinator();
      List<LocalNode> stale =
          cluster.getCoordinators().stream().filter(node -> !node.equals(current)).toList();
      List<LocalNode> oldServers = List.copyOf(cluster.getServers());
      oldServers.forEach(cluster::stop); // One of them then suffices to recover their logs.
      cluster.kill(stale.get(0));
      Path oldDisk = cluster.copyDisk(stale.get(1));
      List<LocalNode> newServers = Stream.generate(cluster::defineServer).limit(4).toList();
      cluster.launch(newServers);

      // Whatever these saved now would be unknown to every node that the old metadata names.
      cluster.waitUntilLogged(current, "waits for a witness");
      assertThat(cluster.runCommand("status", "--timeout=1s").output())
          .contains("no live server has witnessed", "rowshard declare-lost");
      // A command that is refused must not end the wait.
      CommandResult refusal = declareLost(cluster, oldServers, "--timeout=1s");
      assertThat(current.getLogFile()).content().doesNotContain("without a witness");
      assertThat(refusal.exitCode()).isEqualTo(2);
      assertThat(refusal.output()).contains("to witness them", "--machines-are-stopped");
      assertThat(newServers).noneMatch(LocalNode::isReady);

      cluster.start(oldServers.get(0));
      cluster.waitUntilReady(newServers);
      try (RowshardClient client = connect(cluster)) {
        client.admin().createTable("table", List.of());
        client.write(new Put("table", KEY).add("value", KEY)).join();
      }

      cluster.kill(oldServers.get(0));
      cluster.kill(newServers);
      cluster.kill(List.of(current, stale.get(1)));
      cluster.restoreDisk(stale.get(1), oldDisk);
      cluster.launch(oldServers);
      cluster.launch(stale);
      cluster.waitUntilLogged(stale.get(1), "on which a server has acted");
      assertThat(cluster.findActiveCoordinator()).isEmpty();

      cluster.launch(newServers);
      cluster.start(current);
      cluster.waitUntilReady(cluster.getServers());
      try (RowshardClient client = connect(cluster)) {
        assertThat(client.get("table", KEY).orElseThrow().getValue("value")).isEqualTo(KEY);
      }
    }
  }

  @Test
  void declarationOfStoppedMachinesEndsTheWaitForAWitness(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.start(
            directory, TestPorts.BASE_PORT, 3, TestCluster.Routing.DIRECT, Map.of())) {
      LocalNode active = cluster.waitForActiveCoordinator();
      List<LocalNode> oldServers = List.copyOf(cluster.getServers());
      cluster.kill(oldServers);
      cluster.kill(
          cluster.getCoordinators().stream()
              .filter(node -> !node.equals(active))
              .limit(1)
              .toList());
      List<LocalNode> newServers = Stream.generate(cluster::defineServer).limit(4).toList();
      cluster.launch(newServers);
      cluster.waitUntilLogged(active, "waits for a witness");

      CommandResult result =
          declareLost(cluster, oldServers, "--machines-are-stopped", "--timeout=10s");

      assertThat(result.output()).contains("to witness them");
      cluster.waitUntilLogged(active, "without a witness");
      cluster.waitUntilReady(newServers);
    }
  }

  private static CommandResult declareLost(
      TestCluster cluster, List<LocalNode> servers, String... flags) {
    return cluster.runCommand(
        Streams.concat(
                Stream.of("declare-lost", "--yes"),
                Stream.of(flags),
                servers.stream().map(cluster::getAddress))
            .toArray(String[]::new));
  }

  private static RowshardClient connect(TestCluster cluster) {
    return RowshardClient.connect(cluster.getBootstrapServers());
  }
}
