package io.rowshard.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import io.rowshard.cli.RowshardCommand;
import io.rowshard.client.Increment;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/**
 * The content of the fixture of {@code SnapshotUpgradeTest}. The script {@code generate-fixture}
 * runs this source file on the jars of commit a0193c9c. Any change needs a new fixture.
 */
final class SnapshotUpgradeDataset {
  static final int ROW_COUNT = 40;

  /** Snapshot N has the first N rounds. The last round is in no snapshot, and only in the logs. */
  static final int ROUND_COUNT = 4;

  static final int BACKUP_ROUND_COUNT = 2;
  static final TableName ENABLED_TABLE = TableName.valueOf("fleet:trucks");
  static final TableName DISABLED_TABLE = TableName.valueOf("disabled");
  static final byte[] COUNTER_FAMILY = toBytes("counters");
  static final byte[] ADDED_FAMILY = toBytes("events");
  static final String COUNTER_COLUMN = "count";

  /** Only snapshots and the backup hold this table. Its cells and keys have a day left in them. */
  static final String DROPPED_TABLE = "billing";

  static final TableOptions DROPPED_OPTIONS =
      new TableOptions(Duration.ofDays(1), Duration.ofDays(1));

  private SnapshotUpgradeDataset() {}

  /** The arguments are the bootstrap servers of an empty cluster, and its directory. */
  public static void main(String[] arguments) throws IOException {
    try (RowshardClient client = RowshardClient.connect(arguments[0]);
        Connection connection = openConnection(arguments[0])) {
      Admin admin = connection.getAdmin();
      admin.createNamespace(
          NamespaceDescriptor.create(ENABLED_TABLE.getNamespaceAsString()).build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(createDescriptor(ENABLED_TABLE))
              .removeColumnFamily(ADDED_FAMILY)
              .build(),
          new byte[][] {toBytes(ROW_COUNT / 2)});
      admin.modifyTable(createDescriptor(ENABLED_TABLE));
      admin.createTable(createDescriptor(DISABLED_TABLE));
      writeRound(connection.getTable(DISABLED_TABLE), 1);
      client.admin().createTable(DROPPED_TABLE, List.of(), DROPPED_OPTIONS);

      List<String> tables = List.of(ENABLED_TABLE.toString(), DROPPED_TABLE, "hbase:schemas");
      for (int round = 1; round < ROUND_COUNT; round++) {
        writeRound(connection.getTable(ENABLED_TABLE), round);
        client.write(createKeyedIncrement(DROPPED_TABLE, round)).join();
        client.admin().createSnapshot(getSnapshotName(round), tables);
      }
      runBackupCommand("create", Path.of(arguments[1]), "--bootstrap-servers=" + arguments[0]);
      client.admin().dropTable(DROPPED_TABLE);
      admin.disableTable(DISABLED_TABLE);
      writeRound(connection.getTable(ENABLED_TABLE), ROUND_COUNT);
    }
  }

  static Connection openConnection(String bootstrapServers) throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, bootstrapServers);
    return ConnectionFactory.createConnection(configuration);
  }

  static void runBackupCommand(String subcommand, Path clusterDirectory, String... flags) {
    List<String> arguments = new ArrayList<>();
    arguments.addAll(List.of("backup", subcommand, getSnapshotName(BACKUP_ROUND_COUNT)));
    arguments.add(clusterDirectory.resolve("backup").toString());
    arguments.addAll(List.of(flags));
    int exitCode = RowshardCommand.createCommandLine().execute(arguments.toArray(String[]::new));
    if (exitCode != 0) {
      throw new AssertionError("the command " + arguments + " had exit_code=" + exitCode);
    }
  }

  static String getSnapshotName(int roundCount) {
    return "round-" + roundCount;
  }

  static TableDescriptor createDescriptor(TableName name) {
    return TableDescriptorBuilder.newBuilder(name)
        .setValue("department", "logistics")
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of(COUNTER_FAMILY))
        .setColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(ADDED_FAMILY).setBlocksize(8_192).build())
        .build();
  }

  static Increment createKeyedIncrement(String table, int round) {
    return new Increment(table, toBytes(0))
        .add(COUNTER_COLUMN, 1L << round)
        .idempotencyKey(toBytes(round));
  }

  static boolean isRowDeleted(int rowIndex, int round) {
    return rowIndex % 10 == round;
  }

  /** The round is the qualifier and the timestamp of its puts. */
  private static void writeRound(Table table, int round) throws IOException {
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      byte[] key = toBytes(rowIndex);
      if (isRowDeleted(rowIndex, round)) {
        table.delete(new Delete(key));
      } else {
        table.put(new Put(key).addColumn(ADDED_FAMILY, toBytes(round), round, key));
        table.incrementColumnValue(key, COUNTER_FAMILY, toBytes(COUNTER_COLUMN), 1L << round);
      }
    }
  }
}
