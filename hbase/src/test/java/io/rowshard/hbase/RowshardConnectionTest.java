package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RowshardConnectionTest {
  private static final TableName TABLE = TableName.valueOf("fleet", "readings");
  private static final byte[] KEY = Bytes.toBytes("key");
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(directory)
            .serverCount(3)
            .basePort(Integer.getInteger("rowshard.test.basePort", 20_000))
            .build();
    cluster.start();
    Configuration configuration = createConfiguration();
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    connection = ConnectionFactory.createConnection(configuration);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster unusedCluster = cluster;
        Connection unusedConnection = connection) {
      // Closes whichever were opened.
    }
  }

  @Test
  void reproducesTheTranscriptOfHBase() throws Exception {
    assertThat(new CompatibilityProgram(connection).run())
        .containsExactlyElementsOf(RealHBaseTest.readExpectedTranscript());
  }

  @Test
  void rejectsUnsupportedFeaturesWithoutWriting() throws IOException {
    Admin admin = connection.getAdmin();
    admin.createTable(describeTable().build());
    Table table = connection.getTable(TABLE);
    Put validPut = new Put(KEY).addColumn(FAMILY, KEY, KEY);
    List<ThrowingCallable> calls =
        List.of(
            () -> table.put(new Put(KEY).addColumn(FAMILY, KEY, 5L, KEY)),
            () -> table.put(new Put(validPut).setTTL(1_000)),
            () -> table.put(List.of(validPut, new Put(KEY, 5L).addColumn(FAMILY, KEY, KEY))),
            () -> table.delete(new Delete(KEY, 5L)),
            () -> table.delete(new Delete(KEY).addFamily(FAMILY)),
            () -> table.increment(new Increment(KEY).addColumn(FAMILY, KEY, 1).setTimeRange(1, 2)),
            () -> table.get(new Get(KEY).readVersions(2)),
            () -> table.get(new Get(KEY).setTimestamp(5)),
            () -> table.get(new Get(KEY).setFilter(new KeyOnlyFilter())),
            () -> table.get(new Get(KEY).setMaxResultsPerColumnFamily(1)),
            () -> table.getScanner(new Scan().setReversed(true)),
            () -> table.getScanner(new Scan().setRaw(true)),
            () -> table.getScanner(new Scan().setBatch(1)),
            () ->
                table.checkAndMutate(
                    CheckAndMutate.newBuilder(KEY).ifNotExists(FAMILY, KEY).build(validPut)),
            () -> table.mutateRow(RowMutations.of(List.of(validPut))),
            () -> table.batch(List.of(validPut, RowMutations.of(List.of(validPut))), new Object[2]),
            () -> table.coprocessorService(KEY),
            () -> connection.getRegionLocator(TABLE),
            () -> admin.snapshot("snapshot", TABLE),
            () -> admin.createTable(describeTable().setCoprocessor("com.example.Observer").build()),
            () ->
                admin.createTable(
                    describeTable()
                        .modifyColumnFamily(
                            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                                .setMaxVersions(3)
                                .build())
                        .build()));

    for (int index = 0; index < calls.size(); index++) {
      assertThatThrownBy(calls.get(index), "call %d", index)
          .isInstanceOf(UnsupportedOperationException.class);
    }
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  @Test
  void namesTheMissingSetting() {
    assertThatThrownBy(() -> ConnectionFactory.createConnection(createConfiguration()))
        .rootCause()
        .hasMessageContaining("rowshard.bootstrap.servers is not set");
  }

  private static Configuration createConfiguration() {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    return configuration;
  }

  private static TableDescriptorBuilder describeTable() {
    return TableDescriptorBuilder.newBuilder(TABLE)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of("other"));
  }
}
