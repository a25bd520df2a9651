package io.rowshard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class ConfigCommandTest {
  @Test
  void logLevelChangesWithoutARestart(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        TestPorts.buildCluster(
            LocalCluster.builder(directory).serverCount(4).setting("log-level", "error"))) {
      cluster.start();
      assertThat(runCommand(cluster, "table", "create", "first", "--ranges=8").exitCode()).isZero();
      assertThat(countInfoLines(cluster)).isZero();

      assertThat(runCommand(cluster, "config", "set", "log-level=info", "balancing=false").output())
          .isEqualToIgnoringNewLines("set balancing=false log-level=info");
      assertThat(cluster.findActiveCoordinator().orElseThrow().getLogFile())
          .content()
          .contains("key: \"balancing\" value: \"false\"");
      cluster.getServers().get(0).kill();

      assertThat(runCommand(cluster, "count", "first").exitCode()).isZero();
      assertThat(Polling.waitUntil(Duration.ofSeconds(30), () -> countInfoLines(cluster) > 0))
          .isTrue();
      assertThat(runCommand(cluster, "config", "unset", "balancing").exitCode()).isZero();
      assertThat(runCommand(cluster, "config", "list").output())
          .containsPattern("balancing +- +true")
          .containsPattern("log-level +info +info");
    }
  }

  @Test
  void invalidValueIsRefusedWithItsRange() {
    CommandResult result = CommandResult.runCommand("config", "set", "silence-timeout=1ms");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.error()).contains("silence-timeout=1ms: must be from 200ms to 1h");
  }

  /** Omits the line that reports a server's start, which appears at every level. */
  private static long countInfoLines(LocalCluster cluster) throws IOException {
    long lineCount = 0;
    for (LocalNode server : cluster.getServers()) {
      lineCount +=
          Files.readAllLines(server.getLogFile()).stream()
              .filter(line -> line.contains(" INFO ") && !line.contains(" NodeLauncher "))
              .count();
    }
    return lineCount;
  }

  private static CommandResult runCommand(LocalCluster cluster, String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--bootstrap-servers=" + cluster.getBootstrapServers()))
            .toArray());
  }
}
