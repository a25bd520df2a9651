package io.rowshard.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.io.MoreFiles;
import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TlsSettings;
import io.rowshard.node.http.StatusReport;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lets the certificates of a running server and a running coordinator expire in a real cluster. */
@Timeout(180)
final class CertificateExpiryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] ROW_KEY = {1};

  @TempDir private Path directory;

  @Test
  void expiredNodesAreReportedAndLoseTheirRangesUntilRenewed() throws Exception {
    try (LocalCluster cluster =
        TestPorts.buildCluster(LocalCluster.builder(directory).serverCount(3).enableTls())) {
      cluster.start();
      LocalNode coordinator =
          cluster.getCoordinators().stream()
              .filter(node -> !node.isActive())
              .findAny()
              .orElseThrow();
      checkReloadDuringArchiveCreation(cluster, coordinator);
      LocalNode idleServer = cluster.getServers().get(0);
      checkReloadDuringArchiveCreation(cluster, idleServer);
      idleServer.kill(); // Its certificate must not be the one that expires.
      assertThat(cluster.startNode(idleServer)).isTrue();

      // The nodes must open their connections with the certificate that then expires.
      Instant expiry = issueNodeCertificate(Duration.ofSeconds(30));
      List<String> flags = List.of("--tls-dir=" + directory.resolve("tls/expiring"));
      coordinator.kill();
      coordinator.start(Map.of(), flags);
      LocalNode server = cluster.addServer();
      server.start(Map.of(), flags);
      assertThat(cluster.startNode(server)).isTrue();
      String address = server.getAddress().toString();

      try (RowshardClient client = connect(cluster.getBootstrapServers(), TIMEOUT)) {
        client.admin().createTable("t", List.of());
        client.admin().moveRange("t", ROW_KEY, address);
        assertThat(listProblems(client)).noneMatch(problem -> problem.contains("certificate"));

        assertThat(
                Polling.waitUntil(
                    TIMEOUT,
                    () ->
                        listProblems(client).stream()
                            .anyMatch(problem -> problem.contains("certificate"))))
            .as("an expiry is reported")
            .isTrue();
        assertThat(Instant.now())
            .as("the time of the first report")
            .isAfter(expiry.minusSeconds(2));

        assertThat(
                Polling.waitUntil(
                    TIMEOUT,
                    () -> !address.equals(client.admin().listRanges("t").get(0).serverAddress())))
            .as("the range has moved")
            .isTrue();
        assertThat(listProblems(client))
            .anyMatch(
                problem ->
                    problem.startsWith("the certificate of " + address + " expired at " + expiry))
            .anyMatch(
                problem -> problem.startsWith("the certificate of " + coordinator.getAddress()));
      }

      // Each client starts at a random bootstrap server.
      for (int i = 0; i < 10; i++) {
        try (RowshardClient client =
            connect(address + "," + cluster.getServers().get(0).getAddress(), TIMEOUT)) {
          client.write(new Put("t", ROW_KEY).add("c", ROW_KEY)).join();
        }
      }
      // A slow machine may not finish the handshake within one timeout.
      String expectedCause = address + " failed: the peer's certificate has expired";
      assertThat(Polling.waitUntil(TIMEOUT, () -> getReadFailure(address).contains(expectedCause)))
          .as("a get fails with: %s", expectedCause)
          .isTrue();

      issueNodeCertificate(Duration.ofDays(1));
      try (RowshardClient client = connect(address, TIMEOUT)) {
        assertThat(
                Polling.waitUntil(
                    TIMEOUT,
                    () ->
                        listProblems(client).stream()
                            .noneMatch(problem -> problem.contains("certificate of "))))
            .as("the renewal is reported")
            .isTrue();

        // The next quorum needs new ZooKeeper connections of the renewed coordinator.
        List<LocalNode> others =
            cluster.getCoordinators().stream().filter(node -> !node.equals(coordinator)).toList();
        for (LocalNode other : others) {
          other.kill();
        }
        others.get(0).start();
        client.admin().moveRange("t", ROW_KEY, address);
      }
    }
  }

  /** An idle node opens no connection, so only its periodic reload can read the new files. */
  private void checkReloadDuringArchiveCreation(LocalCluster cluster, LocalNode node)
      throws Exception {
    // The archive's input is a FIFO, so its creation never ends.
    Path prefix = Files.createTempDirectory(directory, "archive").resolve("archive");
    assertThat(new ProcessBuilder("mkfifo", prefix + ".classes").start().waitFor()).isZero();
    issueNodeCertificate(Duration.ofDays(1));
    node.kill();
    node.start(
        Map.of("JAVA_TOOL_OPTIONS", "-Drowshard.class.archive=" + prefix),
        List.of("--tls-dir=" + directory.resolve("tls/expiring")));
    assertThat(cluster.startNode(node)).isTrue();

    waitForReload(node, issueNodeCertificate(Duration.ofDays(2)));
  }

  private static void waitForReload(LocalNode node, Instant expiry) throws IOException {
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> Files.readString(node.getLogFile()).contains("expiry=" + expiry)))
        .as("the node has reloaded its certificate")
        .isTrue();
  }

  /** Replaces the identity of the two expiring nodes, and returns its expiry. */
  private Instant issueNodeCertificate(Duration validity) throws IOException {
    Instant expiry = Instant.now().plus(validity).truncatedTo(ChronoUnit.SECONDS);
    Path nodeDirectory = Files.createDirectories(directory.resolve("tls/expiring"));
    MoreFiles.deleteRecursively(nodeDirectory);
    CertificateAuthority.open(directory.resolve("tls/authority"))
        .issueCertificate(
            new PeerIdentity(Role.NODE, "node"), List.of("127.0.0.1"), expiry, nodeDirectory);
    return expiry;
  }

  private String getReadFailure(String bootstrapServers) {
    try (RowshardClient client = connect(bootstrapServers, Duration.ofSeconds(1))) {
      return assertThrows(RowshardException.class, () -> client.get("t", ROW_KEY)).toString();
    }
  }

  private RowshardClient connect(String bootstrapServers, Duration deliveryTimeout) {
    return RowshardClient.connect(
        ClientConfig.builder()
            .bootstrapServers(bootstrapServers)
            .deliveryTimeout(deliveryTimeout)
            .tls(TlsSettings.fromDirectory(directory.resolve("tls/admin")))
            .build());
  }

  private static List<String> listProblems(RowshardClient client) {
    return StatusReport.create(client.admin().getClusterStatus()).problems();
  }
}
