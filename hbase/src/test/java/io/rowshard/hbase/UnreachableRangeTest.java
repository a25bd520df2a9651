package io.rowshard.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.cli.LocalCluster;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Calls to a table of two ranges, one of which has a dead owner and cannot fail over. */
@NeedsHBaseRuntime
final class UnreachableRangeTest {
  private static final TableName TABLE = TableName.valueOf("table");
  private static final byte[] HEALTHY_KEY = toBytes("a");
  private static final byte[] UNREACHABLE_KEY = toBytes("b");

  @Test
  @ExpectedToFail(
      value = "The gets of one selection share a getAll, which fails whole",
      withExceptions = MultipleFailuresError.class)
  void batchReturnsTheRowOfAHealthyRange(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .serverCount(4)
            .setting("eviction", "false")
            .setting("balancing", "false")
            .basePort(Integer.getInteger("rowshard.test.basePort", 20_000))
            .build()) {
      cluster.start();
      try (Connection connection = connectAdapter(cluster)) {
        connection
            .getAdmin()
            .createTable(
                TableDescriptorBuilder.newBuilder(TABLE)
                    .setColumnFamily(ColumnFamilyDescriptorBuilder.of("f"))
                    .build(),
                new byte[][] {UNREACHABLE_KEY});
        makeRangeUnreachable(cluster);
        assertThat(connection.getTable(TABLE).get(new Get(HEALTHY_KEY)).isEmpty()).isTrue();
        Table table = connection.getTableBuilder(TABLE, null).setOperationTimeout(3_000).build();
        List<Get> gets = List.of(new Get(HEALTHY_KEY), new Get(UNREACHABLE_KEY));
        Object[] results = new Object[gets.size()];

        assertThatIOException().isThrownBy(() -> table.batch(gets, results));

        assertThat(results[1]).isInstanceOf(IOException.class);
        assertSoftly(softly -> softly.assertThat(results[0]).isInstanceOf(Result.class));
      }
    }
  }

  private static Connection connectAdapter(LocalCluster cluster) throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    return ConnectionFactory.createConnection(configuration);
  }

  /** Kills the owner of {@link #UNREACHABLE_KEY}. */
  private static void makeRangeUnreachable(LocalCluster cluster) throws IOException {
    LocalNode healthyServer = cluster.getServers().get(0);
    LocalNode deadServer = cluster.getServers().get(1);
    String table = TABLE.getNameAsString();
    try (RowshardClient client =
        RowshardClient.connect(
            ClientConfig.builder().bootstrapServers(cluster.getBootstrapServers()).build())) {
      client.admin().moveRange(table, HEALTHY_KEY, healthyServer.getAddress().toString());
      client.admin().moveRange(table, UNREACHABLE_KEY, deadServer.getAddress().toString());
    }
    deadServer.kill();
  }
}
