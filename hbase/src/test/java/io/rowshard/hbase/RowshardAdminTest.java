package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.InvalidFamilyOperationException;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.NamespaceExistException;
import org.apache.hadoop.hbase.NamespaceNotFoundException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotDisabledException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** With {@link RealHBaseTest#ADDRESS_PROPERTY}, checks the same expectations against HBase. */
@NeedsHBaseRuntime
final class RowshardAdminTest {
  private static final byte[] KEY = Bytes.toBytes("key");
  private static final byte[] FAMILY = Bytes.toBytes("f");
  private static final byte[] OTHER_FAMILY = Bytes.toBytes("f1");
  private static final byte[][] SPLIT_KEYS = {Bytes.toBytes("g"), Bytes.toBytes("p")};

  @TempDir static Path directory;
  private static @Nullable LocalCluster cluster;
  private static Connection connection;
  private static Admin admin;

  @BeforeAll
  static void openConnection() throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    String quorum = System.getProperty(RealHBaseTest.ADDRESS_PROPERTY);
    if (quorum == null) {
      cluster = TestClusters.buildCluster(directory);
      cluster.start();
      configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
      configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    } else {
      configuration.set(HConstants.ZOOKEEPER_QUORUM, quorum);
    }
    connection = ConnectionFactory.createConnection(configuration);
    admin = connection.getAdmin();
  }

  @AfterAll
  static void closeConnection() throws IOException {
    try (LocalCluster unusedCluster = cluster;
        Connection unusedConnection = connection) {
      // Closes whichever were opened.
    }
  }

  @Test
  @SuppressWarnings("deprecation")
  void listsTablesAndNamespaces() throws IOException {
    NamespaceDescriptor namespace =
        NamespaceDescriptor.create("listed").addConfiguration("owner", "fleet").build();
    admin.createNamespace(namespace);
    assertThatThrownBy(() -> admin.createNamespace(namespace))
        .isInstanceOf(NamespaceExistException.class);
    admin.createNamespace(NamespaceDescriptor.create("empty").build());
    TableName name = createTable("listed:one");
    TableName defaultName = createTable("listed_two");

    assertThat(admin.listNamespaces()).containsExactly("default", "empty", "hbase", "listed");
    assertThat(admin.getNamespaceDescriptor("listed").getConfigurationValue("owner"))
        .isEqualTo("fleet");
    assertThat(admin.listTableNamesByNamespace("listed")).containsExactly(name);
    assertThat(admin.listTableDescriptorsByNamespace("empty")).isEmpty();
    assertThat(admin.listTableNames("listed.*")).containsExactlyInAnyOrder(name, defaultName);
    assertThat(admin.listTables(Pattern.compile("default:listed.*")))
        .extracting(TableDescriptor::getTableName)
        .containsExactly(defaultName);
    assertThat(admin.listTableDescriptors(List.of(TableName.valueOf("absent"), name)))
        .containsExactly(admin.getDescriptor(name));

    assertThatThrownBy(() -> admin.deleteNamespace("listed"))
        .isInstanceOf(DoNotRetryIOException.class);
    admin.deleteNamespace("empty");
    assertThatThrownBy(() -> admin.getNamespaceDescriptor("empty"))
        .isInstanceOf(NamespaceNotFoundException.class);
  }

  @Test
  void changesFamilies() throws Exception {
    TableName name = createTable("changed");
    Table table = connection.getTable(name);
    assertThatThrownBy(() -> admin.deleteColumnFamily(name, FAMILY))
        .isInstanceOf(InvalidFamilyOperationException.class);
    ColumnFamilyDescriptor added = ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY);
    admin.addColumnFamilyAsync(name, added).get();
    assertThatThrownBy(() -> admin.addColumnFamily(name, added))
        .isInstanceOf(InvalidFamilyOperationException.class);
    table.put(new Put(KEY).addColumn(FAMILY, KEY, KEY).addColumn(OTHER_FAMILY, KEY, KEY));

    admin.deleteColumnFamily(name, FAMILY);
    assertThat(table.get(new Get(KEY)).size()).isEqualTo(1);
    assertThat(table.get(new Get(KEY)).getValue(OTHER_FAMILY, KEY)).isEqualTo(KEY);

    admin.modifyColumnFamily(
        name,
        ColumnFamilyDescriptorBuilder.newBuilder(added)
            .setTimeToLive(600)
            .setMaxVersions(3)
            .build());
    ColumnFamilyDescriptor modified = admin.getDescriptor(name).getColumnFamily(OTHER_FAMILY);
    assertThat(modified.getTimeToLive()).isEqualTo(600);
    assertThat(modified.getMaxVersions()).isEqualTo(3);
  }

  @Test
  @DisabledIfSystemProperty(
      named = RealHBaseTest.ADDRESS_PROPERTY,
      matches = ".+",
      disabledReason = "HBase derives each new descriptor before it locks the table")
  void keepsConcurrentlyAddedFamilies() throws Exception {
    TableName name = createTable("concurrent");
    List<Callable<Future<Void>>> additions =
        IntStream.range(0, 8)
            .mapToObj(index -> ColumnFamilyDescriptorBuilder.of("added" + index))
            .<Callable<Future<Void>>>map(family -> () -> admin.addColumnFamilyAsync(name, family))
            .toList();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<Future<Void>> addition : executor.invokeAll(additions)) {
        addition.get().get();
      }
    } finally {
      executor.shutdown();
    }
    assertThat(admin.getDescriptor(name).getColumnFamilyCount()).isEqualTo(9);
  }

  @Test
  void truncatesAndClonesWithSplitKeys() throws IOException {
    TableName name = createTable("truncated");
    TableDescriptor descriptor = admin.getDescriptor(name);
    Table table = connection.getTable(name);
    table.put(new Put(KEY).addColumn(FAMILY, KEY, KEY));
    assertThatThrownBy(() -> admin.truncateTable(name, true))
        .isInstanceOf(TableNotDisabledException.class);
    admin.disableTable(name);
    admin.truncateTable(name, true);

    assertThat(table.exists(new Get(KEY))).isFalse();
    assertThat(admin.getDescriptor(name)).isEqualTo(descriptor);
    TableName cloneName = TableName.valueOf("cloned");
    admin.cloneTableSchema(name, cloneName, true);
    @SuppressWarnings("deprecation")
    boolean hasSplitKeys = admin.isTableAvailable(cloneName, SPLIT_KEYS);
    assertThat(hasSplitKeys).isTrue();
  }

  @Test
  void copiesSchemaWithRegions() throws IOException {
    TableName source = createTable("schema_source");
    TableName target = TableName.valueOf("schema_target");
    var tool = new CopySchema();
    tool.setConf(connection.getConfiguration());
    assertThat(tool.run(new String[] {"schema_source", "schema_target"})).isZero();

    assertThat(admin.getDescriptor(target).getColumnFamilies())
        .isEqualTo(admin.getDescriptor(source).getColumnFamilies());
    List<RegionInfo> regions = admin.getRegions(target);
    assertThat(regions)
        .extracting(RegionInfo::getStartKey)
        .containsExactly(HConstants.EMPTY_START_ROW, SPLIT_KEYS[0], SPLIT_KEYS[1]);
    admin.compactRegion(regions.get(1).getRegionName());
    assertThatThrownBy(() -> admin.compactRegion(target.getName()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void describesServers() throws IOException {
    assertThat(admin.getRegionServers()).hasSize(3);
    assertThat(admin.getClusterMetrics().getLiveServerMetrics().keySet())
        .containsExactlyInAnyOrderElementsOf(admin.getRegionServers());
    assertThat(admin.getClusterMetrics().getDeadServerNames()).isEmpty();
  }

  private static TableName createTable(String name) throws IOException {
    TableName tableName = TableName.valueOf(name);
    admin.createTable(
        TableDescriptorBuilder.newBuilder(tableName)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
            .build(),
        SPLIT_KEYS);
    return tableName;
  }
}
