package io.rowshard.hbase;

import static io.rowshard.hbase.SnapshotUpgradeDataset.ADDED_FAMILY;
import static io.rowshard.hbase.SnapshotUpgradeDataset.BACKUP_ROUND_COUNT;
import static io.rowshard.hbase.SnapshotUpgradeDataset.COUNTER_COLUMN;
import static io.rowshard.hbase.SnapshotUpgradeDataset.COUNTER_FAMILY;
import static io.rowshard.hbase.SnapshotUpgradeDataset.DISABLED_TABLE;
import static io.rowshard.hbase.SnapshotUpgradeDataset.DROPPED_OPTIONS;
import static io.rowshard.hbase.SnapshotUpgradeDataset.DROPPED_TABLE;
import static io.rowshard.hbase.SnapshotUpgradeDataset.ENABLED_TABLE;
import static io.rowshard.hbase.SnapshotUpgradeDataset.ROUND_COUNT;
import static io.rowshard.hbase.SnapshotUpgradeDataset.ROW_COUNT;
import static io.rowshard.hbase.SnapshotUpgradeDataset.createDescriptor;
import static io.rowshard.hbase.SnapshotUpgradeDataset.createKeyedIncrement;
import static io.rowshard.hbase.SnapshotUpgradeDataset.getSnapshotName;
import static io.rowshard.hbase.SnapshotUpgradeDataset.isRowDeleted;
import static io.rowshard.hbase.SnapshotUpgradeDataset.openConnection;
import static io.rowshard.hbase.SnapshotUpgradeDataset.runBackupCommand;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.rowshard.cli.LocalCluster;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.SchemaRow;
import io.rowshard.client.SnapshotDescription;
import io.rowshard.client.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the HBase schemas, snapshots and backup that commit a0193c9c wrote until a SIGKILL. */
@NeedsHBaseRuntime
final class SnapshotUpgradeTest {
  /** The fixture's metadata records the nodes' addresses. */
  private static final int BASE_PORT = 20_000;

  @TempDir private Path directory;

  @BeforeEach
  void unpackFixture() throws Exception {
    String fixture = "src/test/resources/upgrade/a0193c9c.tar.gz";
    Process tar = new ProcessBuilder("tar", "-xzf", fixture, "-C", directory.toString()).start();
    assertThat(tar.waitFor()).as("exit code of tar").isZero();
  }

  @Test
  void opensEverySchemaRowAndSnapshot() throws IOException {
    try (LocalCluster cluster = buildUpgradedCluster()) {
      cluster.start();
      try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers());
          Connection connection = openConnection(cluster.getBootstrapServers())) {
        assertSourceTables(connection);
        assertSnapshots(client, connection);
        client.admin().waitUntilReplicated();
      }
    }
  }

  @Test
  void restoredTableIgnoresALaterTableOfItsSourcesName() throws IOException {
    try (LocalCluster cluster = buildUpgradedCluster()) {
      cluster.start();
      String servers = cluster.getBootstrapServers();
      try (RowshardClient client = RowshardClient.connect(servers);
          Connection connection = openConnection(servers)) {
        String source = ENABLED_TABLE.toString();
        client.admin().dropTable(source);
        client.admin().createTable(source, List.of());
        int laterId =
            client.getSchemaAdmin().findTable(source).join().orElseThrow().description().id();
        TableDescriptor later =
            TableDescriptorBuilder.newBuilder(ENABLED_TABLE)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of("later"))
                .build();
        client
            .write(
                new io.rowshard.client.Put(SchemaRow.TABLE, toBytes(source))
                    .add("descriptor@" + laterId, TableDescriptorBuilder.toByteArray(later)))
            .join();

        client.admin().restoreSnapshot(getSnapshotName(1), source, "restored");
        runBackupCommand("restore", directory, "--bootstrap-servers=" + servers, "--suffix=2");

        assertTable(connection, TableName.valueOf("restored"), 1);
        assertTable(connection, TableName.valueOf(source + "2"), BACKUP_ROUND_COUNT);
      }
    }
  }

  /** A standby and a backup get only what is in a table's own metadata. */
  @Test
  void finalizationMovesEverySchemaIntoItsTable() throws IOException {
    try (LocalCluster cluster = buildUpgradedCluster()) {
      cluster.start();
      try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers());
          Connection connection = openConnection(cluster.getBootstrapServers())) {
        client.admin().createTable("native", List.of());
        client.admin().waitUntilReplicated();
        client.admin().restoreSnapshot(getSnapshotName(1), ENABLED_TABLE.toString(), "restored");
        client.admin().finalizeUpgrade();

        client.admin().dropTable(SchemaRow.TABLE);

        assertTable(connection, ENABLED_TABLE, ROUND_COUNT);
        assertTable(connection, TableName.valueOf("restored"), 1);
        assertThat(connection.getAdmin().isTableDisabled(DISABLED_TABLE)).isTrue();
        assertThat(client.getSchemaAdmin().findTable("native").join().orElseThrow().schema())
            .isEmpty();
      }
    }
  }

  private LocalCluster buildUpgradedCluster() throws IOException {
    return LocalCluster.builder(directory).serverCount(4).basePort(BASE_PORT).build();
  }

  @Test
  void restoresTheBackupInANewCluster() throws IOException {
    runBackupCommand("verify", directory);
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("new")).serverCount(3).basePort(BASE_PORT).build()) {
      cluster.start();
      String servers = cluster.getBootstrapServers();

      runBackupCommand("restore", directory, "--bootstrap-servers=" + servers);

      try (RowshardClient client = RowshardClient.connect(servers);
          Connection connection = openConnection(servers)) {
        assertNamespaceAndRegions(connection.getAdmin());
        client.admin().dropTable(SchemaRow.TABLE); // A standby would lack it too.
        assertTable(connection, ENABLED_TABLE, BACKUP_ROUND_COUNT);
        assertKeyedCounter(client, DROPPED_TABLE, BACKUP_ROUND_COUNT);
      }
    }
  }

  private static void assertSourceTables(Connection connection) throws IOException {
    Admin admin = connection.getAdmin();
    assertThat(admin.listTableNames()).containsExactlyInAnyOrder(ENABLED_TABLE, DISABLED_TABLE);
    assertNamespaceAndRegions(admin);
    assertTable(connection, ENABLED_TABLE, ROUND_COUNT);

    Put put = new Put(toBytes(0)).addColumn(ADDED_FAMILY, toBytes(0), toBytes(0));
    assertThrows(
        TableNotEnabledException.class, () -> connection.getTable(DISABLED_TABLE).put(put));
    admin.enableTable(DISABLED_TABLE);
    assertTable(connection, DISABLED_TABLE, 1);
  }

  private static void assertNamespaceAndRegions(Admin admin) throws IOException {
    assertThat(admin.listNamespaceDescriptors())
        .extracting(NamespaceDescriptor::getName)
        .contains(ENABLED_TABLE.getNamespaceAsString());
    assertThat(admin.getRegions(ENABLED_TABLE))
        .map(RegionInfo::getStartKey)
        .containsExactly(new byte[0], toBytes(ROW_COUNT / 2));
  }

  private static void assertSnapshots(RowshardClient client, Connection connection)
      throws IOException {
    assertThat(client.admin().listSnapshots())
        .map(SnapshotDescription::name)
        .containsExactly(getSnapshotName(1), getSnapshotName(2), getSnapshotName(3));
    for (int roundCount = 1; roundCount < ROUND_COUNT; roundCount++) {
      for (String table : List.of(ENABLED_TABLE.toString(), DROPPED_TABLE)) {
        client.admin().restoreSnapshot(getSnapshotName(roundCount), table, table + roundCount);
      }
      assertTable(connection, TableName.valueOf(ENABLED_TABLE.toString() + roundCount), roundCount);
      assertKeyedCounter(client, DROPPED_TABLE + roundCount, roundCount);
    }
  }

  /** Checks the schema, and that the table has exactly the cells of its rounds. */
  private static void assertTable(Connection connection, TableName name, int roundCount)
      throws IOException {
    Table table = connection.getTable(name);
    assertThat(table.getDescriptor()).isEqualTo(createDescriptor(name));
    Put put = new Put(toBytes(0)).addColumn(toBytes("unknown"), toBytes(0), toBytes(0));
    assertThrows(NoSuchColumnFamilyException.class, () -> table.put(put));

    try (ResultScanner scanner = table.getScanner(new Scan())) {
      for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
        List<Integer> rounds = listRoundsSinceDelete(rowIndex, roundCount);
        if (!rounds.isEmpty()) {
          assertRow(scanner.next(), toBytes(rowIndex), rounds);
        }
      }
      assertThat(scanner.next()).isNull();
    }
  }

  private static List<Integer> listRoundsSinceDelete(int rowIndex, int lastRound) {
    return IntStream.iterate(
            lastRound, round -> round > 0 && !isRowDeleted(rowIndex, round), round -> round - 1)
        .boxed()
        .toList();
  }

  private static void assertRow(Result row, byte[] key, List<Integer> rounds) {
    assertThat(row.getRow()).isEqualTo(key);
    assertThat(row.size()).isEqualTo(rounds.size() + 1);
    assertThat(row.getValue(COUNTER_FAMILY, toBytes(COUNTER_COLUMN)))
        .isEqualTo(toBytes(rounds.stream().mapToLong(round -> 1L << round).sum()));
    for (int round : rounds) {
      assertThat(row.getValue(ADDED_FAMILY, toBytes(round))).isEqualTo(key);
      assertThat(row.getColumnLatestCell(ADDED_FAMILY, toBytes(round)).getTimestamp())
          .isEqualTo(round);
    }
  }

  /** Replays the increments of the table's rounds, which are duplicates, and adds the next one. */
  private static void assertKeyedCounter(RowshardClient client, String table, int roundCount) {
    assertThat(client.admin().listTables())
        .filteredOn(description -> description.name().equals(table))
        .map(description -> description.options())
        .containsExactly(DROPPED_OPTIONS);
    long expectedCount = 0;
    for (int round = 1; round <= roundCount + 1; round++) {
      expectedCount += 1L << round;
      WriteResult result = client.write(createKeyedIncrement(table, round)).join();
      assertThat(result.isDuplicate()).as("round=%d", round).isEqualTo(round <= roundCount);
      assertThat(result.getLong(COUNTER_COLUMN)).isEqualTo(expectedCount);
    }
  }
}
