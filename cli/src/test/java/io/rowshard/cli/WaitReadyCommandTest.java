package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code wait-ready} in a JVM whose hosts file maps the requested name to loopback. */
@Timeout(300)
final class WaitReadyCommandTest {
  @TempDir Path directory;

  @Test
  void nameThatLeadsToAnotherNodeIsNotReady() throws Exception {
    try (LocalCluster cluster =
        TestPorts.buildCluster(LocalCluster.builder(directory.resolve("cluster")))) {
      cluster.start();
      for (LocalNode node :
          List.of(cluster.getServers().get(0), cluster.getCoordinators().get(0))) {
        CommandResult result = runWaitReady("store-a", Iterables.getLast(node.getPorts()));

        assertThat(result.error()).contains("store-a", "the node with host=127.0.0.1");
        assertThat(result.exitCode()).isOne();
      }
    }
  }

  /** An empty {@code nodeHost} stands for release 0.2.0, which does not report its host. */
  @ParameterizedTest
  @CsvSource({
    "store-a,             store-a,             0",
    "STORE-A,             store-a,             0",
    "store-a,             store-a.example.com, 0",
    "store-a.example.com, store-a,             0",
    "127.0.0.1,           store-a,             0",
    "localhost,           store-a,             0",
    "store-a,             '',                  0",
    "store-a,             store-b,             1",
    "store-1,             store-10,            1",
    "store-a.example.com, store-a.example.org, 1",
  })
  void requestedHostMustNameTheNode(String requestedHost, String nodeHost, int expectedExitCode)
      throws Exception {
    byte[] body =
        ("pid=1\nready=true\nactive=false\ncoordinators=coord-a:8900\n"
                + (nodeHost.isEmpty() ? "" : "host=" + nodeHost + "\n"))
            .getBytes(UTF_8);
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/health",
        exchange -> {
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try {
      CommandResult result = runWaitReady(requestedHost, node.getAddress().getPort());

      assertThat(result.exitCode()).as(result.error()).isEqualTo(expectedExitCode);
    } finally {
      node.stop(0);
    }
  }

  private CommandResult runWaitReady(String host, int port)
      throws IOException, InterruptedException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 " + host + "\n");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                RowshardCommand.class.getName(),
                "wait-ready",
                host + ":" + port,
                "--timeout=2s")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), "", error);
  }
}
