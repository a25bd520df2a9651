package io.rowshard.testing.process;

import static io.rowshard.testing.process.Fixtures.UNBOUNDED;
import static io.rowshard.testing.process.Fixtures.awaitFailure;
import static io.rowshard.testing.process.Fixtures.readRows;
import static io.rowshard.testing.process.Fixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.Release;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Two clusters in turn on the same addresses, whose table, range and file IDs collide. */
@Isolated
final class ClusterIdentityTest {
  private static final int ROW_COUNT = 100;

  @Test
  void clientAndDirectoryOfAnotherClusterHaveNoEffect(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            directory, TestPorts.BASE_PORT, 4, TestCluster.Routing.DIRECT, Map.of())) {
      RowshardClient oldClient =
          RowshardClient.connect(
              ClientConfig.builder()
                  .bootstrapServers(cluster.getBootstrapServers())
                  .deliveryTimeout(Duration.ofSeconds(5))
                  .build());
      fillTables(cluster, "old", "billing", "audit");
      assertRows(oldClient, "billing", "old");
      LocalNode server = cluster.getServers().get(0);
      Path foreignDisk = cluster.copyDisk(server);
      cluster.kill(cluster.getNodes());
      cluster.getNodes().forEach(cluster::eraseDisk);
      cluster.start(cluster.getNodes());
      fillTables(cluster, "new", "audit", "billing");

      WriteException failure = awaitFailure(oldClient.write(createPut("billing", 0, "old")));
      assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
      assertThat(failure.getCode()).isEqualTo(ErrorCode.INCOMPATIBLE_CLUSTER);
      assertThat(failure).hasMessageContaining("another cluster");
      assertThatThrownBy(() -> oldClient.get("billing", toBytes("0")))
          .hasMessageContaining("another cluster");
      assertThatThrownBy(oldClient::close).isInstanceOf(FlushException.class);

      cluster.kill(cluster.getNodes());
      Path ownDisk = Files.move(server.getDataDirectory(), directory.resolve("own-disk"));
      Files.move(foreignDisk, server.getDataDirectory());
      cluster.launch(cluster.getNodes());
      cluster.waitUntilReady(cluster.getServers().subList(1, 4));
      cluster.waitUntilLogged(server, "another cluster");
      assertThat(server.isReady()).isFalse();
      cluster.kill(server);
      cluster.restoreDisk(server, ownDisk);
      cluster.start(server);

      try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
        assertRows(client, "audit", "new");
        assertRows(client, "billing", "new");
        Waits.waitUntil(
            "status shows the version of every node",
            () ->
                listVersions(client.admin().getClusterStatus())
                    .equals(Collections.nCopies(7, Release.VERSION)));
      }
    }
  }

  private static List<String> listVersions(ClusterStatus status) {
    return Stream.concat(
            status.getCoordinatorVersionsList().stream(),
            status.getServersList().stream().map(ServerStatus::getVersion))
        .toList();
  }

  /** Leaves half of each table's rows in runs, and the others only in logs. */
  private static void fillTables(TestCluster cluster, String generation, String... tables) {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      for (String table : tables) {
        client
            .admin()
            .createTable(
                table,
                IntStream.range(1, 10).mapToObj(digit -> toBytes(String.valueOf(digit))).toList());
        for (int index = 0; index < ROW_COUNT; index++) {
          var unused = client.write(createPut(table, index, generation));
          if (index == ROW_COUNT / 2) {
            client.flush();
            client.admin().flushTable(table);
          }
        }
      }
    }
  }

  private static Put createPut(String table, int index, String generation) {
    return new Put(table, toBytes(String.valueOf(index))).add("value", toBytes(generation + table));
  }

  private static void assertRows(RowshardClient client, String table, String generation) {
    assertThat(readRows(client.scan(table, UNBOUNDED, UNBOUNDED)))
        .hasSize(ROW_COUNT)
        .allSatisfy(
            row -> assertThat(row.getValue("value")).isEqualTo(toBytes(generation + table)));
  }
}
