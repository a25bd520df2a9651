package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What deployment scripts and health checkers need from a node. */
@Timeout(300)
final class NodeMonitoringTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        TestPorts.buildCluster(
            LocalCluster.builder(directory).serverCount(3).setting("log-level", "error"));
    cluster.start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void startLineThatTheNodeScriptAwaitsIsLoggedAtEveryLevel() {
    assertThat(cluster.getServers().get(0).getLogFile()).content().contains(" server started: ");
  }

  @Test
  void idleConnectionsDoNotBlockHealthChecks() throws IOException {
    int port = Iterables.getLast(cluster.getServers().get(0).getPorts());
    try (Closer sockets = Closer.create()) {
      for (int index = 0; index < 200; index++) {
        Socket socket = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port));
        socket
            .getOutputStream()
            .write("GET /health HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
        assertThat(
                new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                    .readLine())
            .isEqualTo("HTTP/1.1 200 OK");
      }
    }
  }
}
