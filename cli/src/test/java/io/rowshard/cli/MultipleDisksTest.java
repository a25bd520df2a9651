package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowshardClient;
import io.rowshard.node.NodeState;
import io.rowshard.node.config.Ports;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine with the setting {@code data-dirs}, beside the three servers of a local cluster. */
final class MultipleDisksTest {
  private static final String HOST = "127.0.0.2";
  private static final int RANGE_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;
  private LocalCluster cluster;
  private Process supervisor;
  private int firstPort;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestPorts.buildCluster(LocalCluster.builder(directory.resolve("c")).serverCount(3));
    cluster.start();
    firstPort = cluster.getServers().get(0).getAddress().port();
    Files.writeString(
        directory.resolve("rowshard"),
        """
        #!/bin/sh
        exec '%s/bin/java' -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx192m -cp '%s' \
          "-Drowshard.launcher=$0" %s "$@"
        """
            .formatted(
                System.getProperty("java.home"),
                System.getProperty("java.class.path"),
                RowshardCommand.class.getName()));
    assertThat(directory.resolve("rowshard").toFile().setExecutable(true)).isTrue();
  }

  @AfterEach
  void stopCluster() throws IOException {
    Processes.killAll(supervisor.descendants().toList());
    supervisor.destroyForcibly();
    cluster.close();
  }

  @Test
  void countersSurviveAServersCrashTheMachinesDrainAndItsFailure() throws Exception {
    startSupervisor("a", "-", "c");
    long firstPid = waitUntilReady(0);
    long otherPid = waitUntilReady(2);
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      client
          .admin()
          .createTable("t", IntStream.range(1, RANGE_COUNT).mapToObj(this::createKey).toList());
      assertThat(listOwners(client)).contains(HOST + ":" + firstPort, HOST + ":" + (firstPort + 2));
      incrementCounters(client, 1);

      Processes.killAll(List.of(ProcessHandle.of(firstPid).orElseThrow()));
      incrementCounters(client, 2);
      assertThat(waitUntilReady(0)).isNotEqualTo(firstPid);
      assertThat(waitUntilReady(2)).isEqualTo(otherPid);

      runGroupCommand("drain");
      assertThat(listOwners(client)).noneMatch(owner -> owner.startsWith(HOST));
      runGroupCommand("undrain");
      assertThat(listOwners(client)).anyMatch(owner -> owner.startsWith(HOST));
      incrementCounters(client, 3);

      Processes.killAll(supervisor.children().toList());
      incrementCounters(client, 4);
    }
    waitUntilReady(0);
    assertThat(waitUntilReady(2)).isNotEqualTo(otherPid);
  }

  @Test
  void failedDiskLeavesTheOtherServerRunningUntilItStopsCleanly() throws Exception {
    Files.writeString(directory.resolve("a"), "a file instead of a directory");
    startSupervisor("a", "b");
    waitUntilReady(1);
    assertThat(Polling.waitUntil(TIMEOUT, () -> readLog().contains("and restarts in 2 s")))
        .isTrue();

    supervisor.destroy();

    assertThat(supervisor.waitFor(TIMEOUT.toSeconds(), SECONDS)).isTrue();
    assertThat(readLog())
        .containsPattern("server-0: error: ")
        .containsPattern("server-1: .*Stopped cleanly");
  }

  @Test
  void serversEndWithAKilledSupervisor() throws Exception {
    startSupervisor("a");
    waitUntilReady(0);
    ProcessHandle server = supervisor.children().findAny().orElseThrow();

    supervisor.destroyForcibly();

    try {
      assertThat(Polling.waitUntil(TIMEOUT, () -> fetchState(0) == null)).isTrue();
    } finally {
      server.destroyForcibly();
    }
  }

  private void startSupervisor(String... entries) throws IOException {
    String coordinators =
        cluster.getCoordinators().stream()
            .map(node -> node.getAddress().toString())
            .collect(joining(","));
    supervisor =
        new ProcessBuilder(
                directory.resolve("rowshard").toString(),
                "server",
                "--coordinators=" + coordinators,
                "--host=" + HOST,
                "--port=" + firstPort,
                "--memory=256MiB",
                "--data-dirs=" + String.join(",", entries))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.to(directory.resolve("log").toFile()))
            .start();
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("log"));
  }

  private NodeState fetchState(int instance) {
    try {
      return NodeState.fetch(
          new Address(HOST, firstPort + Ports.SERVER_HTTP_OFFSET + instance), null);
    } catch (IOException e) {
      return null;
    }
  }

  /** Returns the server's PID. */
  private long waitUntilReady(int instance) throws IOException {
    boolean isReady =
        Polling.waitUntil(
            TIMEOUT,
            () -> {
              NodeState state = fetchState(instance);
              return state != null && state.ready();
            });
    assertThat(isReady).as(readLog()).isTrue();
    return fetchState(instance).pid();
  }

  private void runGroupCommand(String name) {
    CommandResult result =
        runCommand(name, "--machine", HOST, "--bootstrap-servers", cluster.getBootstrapServers());
    assertThat(result.exitCode()).as(result.error()).isZero();
  }

  private byte[] createKey(int index) {
    return "row-%02d".formatted(index).getBytes(UTF_8);
  }

  private void incrementCounters(RowshardClient client, long expectedValue) {
    for (int index = 0; index < RANGE_COUNT; index++) {
      assertThat(client.write(new Increment("t", createKey(index)).add("n", 1)).join().getLong("n"))
          .isEqualTo(expectedValue);
    }
  }

  private static List<String> listOwners(RowshardClient client) {
    return client.admin().listRanges("t").stream()
        .map(RangeLocation::serverAddress)
        .map(String::valueOf)
        .toList();
  }
}
