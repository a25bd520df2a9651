package io.rowshard.hbase;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Resources;
import io.rowshard.cli.LocalCluster;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableOptions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URL;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class RowshardConnectionTest {
  private static final TableName TABLE = TableName.valueOf("fleet", "readings");
  private static final byte[] KEY = Bytes.toBytes("key");
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Connection connection;

  /** Changes tables as the command line does. */
  private static RowshardClient nativeClient;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.builder(directory)
            .serverCount(3)
            .basePort(Integer.getInteger("rowshard.test.basePort", 20_000))
            .build();
    cluster.start();
    connection = ConnectionFactory.createConnection(createConfiguration());
    nativeClient = RowshardClient.connect(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster unusedCluster = cluster;
        RowshardClient unusedClient = nativeClient;
        Connection unusedConnection = connection) {
      // Closes whichever were opened.
    }
  }

  @Test
  void reproducesTheTranscriptOfHBase() throws Exception {
    // Only the values in the results of three appends differ.
    List<String> expected =
        RealHBaseTest.readExpectedTranscript().stream()
            .map(
                line ->
                    line.replace("append absent: l[a/x=ab]", "append absent: l[a/x=unsupported]")
                        .replace(
                            "append: l[a/x=abcd, a1/y:\\x00=x]",
                            "append: l[a/x=unsupported, a1/y:\\x00=unsupported]")
                        .replace("Exception, b3[a/x=s]", "Exception, b3[a/x=unsupported]"))
            .toList();
    assertThat(new CompatibilityProgram(connection).run()).containsExactlyElementsOf(expected);
  }

  @Test
  void rejectsUnsupportedFeaturesWithoutWriting() throws IOException {
    Admin admin = connection.getAdmin();
    admin.createTable(describeTable(TABLE).build());
    Table table = connection.getTable(TABLE);
    BufferedMutator mutator = connection.getBufferedMutator(TABLE);
    Put validPut = new Put(KEY).addColumn(FAMILY, KEY, KEY);
    List<ThrowingCallable> calls =
        List.of(
            () -> table.put(new Put(KEY).addColumn(FAMILY, KEY, 5L, KEY)),
            () -> table.put(new Put(validPut).setTTL(1_000)),
            () -> table.put(List.of(validPut, new Put(KEY, 5L).addColumn(FAMILY, KEY, KEY))),
            () -> table.put(new Put(KEY).add(createCell(KeyValue.Type.DeleteColumn, KEY))),
            () ->
                table.put(
                    new Put(KEY)
                        .add(
                            new KeyValue(
                                KEY,
                                FAMILY,
                                KEY,
                                HConstants.LATEST_TIMESTAMP,
                                KEY,
                                new Tag[] {new ArrayBackedTag((byte) 70, KEY)}))),
            () -> table.delete(new Delete(KEY).add(createCell(KeyValue.Type.Put, KEY))),
            () ->
                table.increment(
                    new Increment(KEY).addColumn(FAMILY, KEY, 1).addColumn(FAMILY, KEY, 2)),
            () ->
                table.append(
                    new Append(KEY).addColumn(FAMILY, KEY, KEY).addColumn(FAMILY, KEY, KEY)),
            () -> mutator.mutate(List.of(validPut, new Delete(KEY, 5L))),
            connection::getClusterId,
            () -> table.get(new Get(KEY)).getMetrics(),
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
            () ->
                admin.createTable(
                    describeTable(TABLE).setCoprocessor("com.example.Observer").build()),
            () ->
                admin.createTable(
                    describeTable(TABLE)
                        .modifyColumnFamily(
                            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY).setScope(1).build())
                        .build()));

    for (int index = 0; index < calls.size(); index++) {
      assertThatThrownBy(calls.get(index), "call %d", index)
          .isInstanceOf(UnsupportedOperationException.class)
          .hasMessageStartingWith("Rowshard does not support ");
    }
    assertUnsupported(() -> table.mutateRow(RowMutations.of(List.of(validPut))), "Table.mutateRow");
    assertUnsupported(() -> table.put(new Put(validPut).setTTL(1)), "cell time to live");
    assertUnsupported(
        () -> table.getScanner(new Scan().setScanMetricsEnabled(true)), "scan metrics");
    mutator.close();
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  @Test
  void rejectsWhatHBaseRejects() throws IOException {
    TableName name = createTable("invalid");
    try (Connection limited = openConnection("hbase.client.keyvalue.maxsize", "100")) {
      Table table = limited.getTable(name);
      assertThatThrownBy(() -> table.put(new Put(KEY).addColumn(FAMILY, KEY, new byte[100])))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("hbase.client.keyvalue.maxsize=100");
      assertThatThrownBy(
              () ->
                  table.increment(
                      new Increment(KEY).add(createCell(KeyValue.Type.Put, new byte[9]))))
          .isInstanceOf(DoNotRetryIOException.class)
          .hasMessageContaining("9 bytes");
      assertThatThrownBy(() -> table.get(List.of(new Get(KEY).addFamily(KEY))))
          .isInstanceOf(NoSuchColumnFamilyException.class);
    }
    TableDescriptor zeroTimeToLive =
        TableDescriptorBuilder.newBuilder(TableName.valueOf("zero"))
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(FAMILY).setTimeToLive(0).build())
            .build();
    assertThatThrownBy(() -> connection.getAdmin().createTable(zeroTimeToLive))
        .hasMessageContaining("timeToLive=0");
  }

  @Test
  void refusesTimestampsAndKeepsTheOtherAccessors() throws IOException {
    Table table = connection.getTable(createTable("timestamps"));
    byte[] value = Bytes.toBytes(7L);
    Result incremented =
        table.increment(new Increment(KEY).addColumn(FAMILY, KEY, 7).addColumn(FAMILY, null, 1));

    for (Result result :
        List.of(incremented, table.get(new Get(KEY)), table.getScanner(FAMILY).next())) {
      Cell cell = result.getColumnLatestCell(FAMILY, KEY);
      assertUnsupported(cell::getTimestamp, "cell timestamps");
      assertUnsupported(result::getMap, "cell timestamps");
      assertUnsupported(() -> new KeyValue(cell), "cell timestamps");
      assertThat(result.getValue(FAMILY, KEY)).isEqualTo(value);
      assertThat(result.getValue(FAMILY, null)).isEqualTo(Bytes.toBytes(1L));
      assertThat(result.getValueAsByteBuffer(FAMILY, KEY).getLong()).isEqualTo(7);
      assertThat(result.containsColumn(FAMILY, FAMILY)).isFalse();
      assertThat(result.containsNonEmptyColumn(FAMILY, KEY)).isTrue();
      assertThat(result.getColumnCells(FAMILY, KEY)).containsExactly(cell);
      assertThat(result.getFamilyMap(FAMILY).get(KEY)).isEqualTo(value);
      assertThat(result.getFamilyMap(KEY)).isEmpty();
      assertThat(result.getNoVersionMap().get(FAMILY).get(KEY)).isEqualTo(value);
      assertThat(result).hasToString("keyvalues={key/f:, key/f:key}");
      assertThat(cell.getSerializedSize())
          .isEqualTo(createCell(KeyValue.Type.Put, value).getSerializedSize());
    }
  }

  @Test
  void savesAnAppendAndRefusesItsResult() throws IOException {
    Table table = connection.getTable(createTable("appends"));
    Result result = table.append(new Append(KEY).addColumn(FAMILY, KEY, KEY));

    assertUnsupported(
        () -> result.getValue(FAMILY, KEY), "result of an append; the append is saved");
    assertThat(table.get(new Get(KEY)).value()).isEqualTo(KEY);
  }

  @Test
  void scannerIgnoresLaterChangesOfItsScan() throws IOException {
    Table table = connection.getTable(createTable("scans"));
    table.put(createPut(FAMILY));
    Scan scan = new Scan();
    try (ResultScanner scanner = table.getScanner(scan)) {
      scan.addColumn(FAMILY, FAMILY);
      assertThat(scanner.next(2)).hasSize(1);
    }
  }

  @Test
  void disablingHoldsForOtherConnectionsAndEndsWithTheTable() throws IOException {
    TableName name = createTable("recreated");
    try (Connection other = ConnectionFactory.createConnection(createConfiguration())) {
      Table table = other.getTable(name);
      table.put(createPut(FAMILY));
      connection.getAdmin().disableTable(name);
      assertThatThrownBy(() -> table.put(createPut(FAMILY)))
          .isInstanceOf(TableNotEnabledException.class);

      nativeClient.admin().dropTable("recreated");
      assertThatThrownBy(() -> table.put(createPut(FAMILY)))
          .isInstanceOf(TableNotFoundException.class);

      nativeClient.admin().createTable("recreated", List.of());
      table.put(createPut(FAMILY));
      assertThat(connection.getAdmin().isTableEnabled(name)).isTrue();
    }
  }

  @Test
  void descriptorEndsWithItsTable() throws IOException {
    assertRecreationRemovesDescriptor(createTable("replaced"));
  }

  @Test
  void migratesASchemaOfFormatVersion1() throws IOException {
    createTable("current"); // Also creates the table of schemas.
    TableName name = TableName.valueOf("version1");
    nativeClient.admin().createTable("version1", List.of());
    nativeClient
        .write(
            new io.rowshard.client.Put("hbase:schemas", name.getName())
                .add("descriptor", TableDescriptorBuilder.toByteArray(describeTable(name).build()))
                .add("disabled", Bytes.toBytes(false)))
        .join();

    try (Connection first = ConnectionFactory.createConnection(createConfiguration())) {
      assertThat(first.getAdmin().getDescriptor(name)).isEqualTo(describeTable(name).build());
    }
    assertRecreationRemovesDescriptor(name);
  }

  @Test
  void descriptorHasTheAlteredTimeToLive() throws IOException {
    Table table = connection.getTable(createTable("altered"));
    nativeClient
        .admin()
        .alterTable("altered", TableOptions.DEFAULT.withTimeToLive(Duration.ofHours(1)));
    assertThat(table.getDescriptor().getColumnFamilies())
        .extracting(ColumnFamilyDescriptor::getTimeToLive)
        .containsExactly(3_600, 3_600);

    nativeClient
        .admin()
        .alterTable("altered", TableOptions.DEFAULT.withTimeToLive(Duration.ofMillis(1_500)));
    assertUnsupported(table::getDescriptor, "time to live");

    nativeClient.admin().alterTable("altered", TableOptions.DEFAULT);
    assertThat(table.getDescriptor()).isEqualTo(describeTable(table.getName()).build());
  }

  @Test
  void refusesAnAsyncConnectionWithoutContactingHBase() throws IOException {
    try (ServerSocketChannel zooKeeper = ServerSocketChannel.open()) {
      zooKeeper
          .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .configureBlocking(false);
      Configuration documented = createConfiguration();
      documented.set("hbase.client.registry.impl", "io.rowshard.hbase.RowshardRegistry");
      Configuration withoutRegistry = createConfiguration();
      ConnectionFactory.createConnection(withoutRegistry).close();

      for (Configuration configuration : List.of(documented, withoutRegistry)) {
        configuration.set(
            HConstants.ZOOKEEPER_QUORUM, "127.0.0.1:" + zooKeeper.socket().getLocalPort());
        assertThatThrownBy(
                () -> ConnectionFactory.createAsyncConnection(configuration).getNow(null))
            .hasMessageContaining("Rowshard does not support AsyncConnection");
      }
      assertThat(zooKeeper.accept()).isNull();
    }
  }

  @Test
  void connectionDoesNotLinkTheRegistry() throws IOException {
    URL classFile = Resources.getResource(RowshardConnection.class, "RowshardConnection.class");

    assertThat(Resources.toString(classFile, ISO_8859_1))
        .contains(RowshardRegistry.class.getName())
        .doesNotContain(RowshardRegistry.class.getName().replace('.', '/'));
  }

  @Test
  void timeoutIs30SecondsUnlessTheApplicationSetsIt() throws IOException {
    for (Configuration configuration :
        List.of(createConfiguration(), HBaseConfiguration.create(createConfiguration()))) {
      try (Connection unset = ConnectionFactory.createConnection(configuration)) {
        assertThat(unset.getAdmin().getOperationTimeout()).isEqualTo(30_000);
      }
    }
    try (Connection explicit =
        openConnection(HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, "1200000")) {
      assertThat(explicit.getAdmin().getOperationTimeout()).isEqualTo(1_200_000);
    }
  }

  @Test
  @Timeout(60) // One timeout for each put would take 1,000 s.
  void actionsOfOneCallShareItsTimeout() throws IOException {
    try (ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Configuration configuration = createConfiguration();
      configuration.set(
          RowshardConnection.BOOTSTRAP_SERVERS_KEY, "127.0.0.1:" + silentServer.getLocalPort());
      configuration.setInt(HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, 500);
      try (Connection unreachable = ConnectionFactory.createConnection(configuration)) {
        assertFailureCount(
            () -> unreachable.getTable(TABLE).put(Collections.nCopies(2_000, createPut(FAMILY))),
            2_000);
      }
    }
  }

  @Test
  void mutatorSavesEveryRowThroughAPauseOfItsServer() throws Exception {
    TableName name = createTable("paused");
    connection.getTable(name).delete(new Delete(KEY)); // Loads the schema.
    String address = nativeClient.admin().listRanges("paused").get(0).serverAddress();
    LocalNode owner =
        cluster.getServers().stream()
            .filter(server -> server.getAddress().toString().equals(address))
            .findAny()
            .orElseThrow();
    int rowCount = 1_000; // Twice the client's buffer.

    try (BufferedMutator mutator = connection.getBufferedMutator(name)) {
      Process pause =
          new ProcessBuilder(
                  "sh",
                  "-c",
                  "kill -STOP $0 && echo paused && sleep 1.5 && kill -CONT $0",
                  String.valueOf(owner.findProcess().orElseThrow().pid()))
              .start();
      assertThat(pause.inputReader().readLine()).isEqualTo("paused");
      for (int index = 0; index < rowCount; index++) {
        mutator.mutate(new Put(Bytes.toBytes(index)).addColumn(FAMILY, KEY, new byte[64 << 10]));
      }
      assertThat(pause.waitFor()).isZero();
    }
    assertThat(connection.getTable(name).getScanner(FAMILY).next(rowCount + 1)).hasSize(rowCount);
  }

  @Test
  void mutatorThrowsEveryFailureToItsWriterToo() throws Exception {
    TableName name = createTableWithText("failures");
    int failureCount = 1_500; // More than a FlushException lists.
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator = lingering.getBufferedMutator(name)) {
      mutator.mutate(Collections.nCopies(failureCount, createIncrement()));

      CompletableFuture.runAsync(
              () -> assertFailureCount(mutator::flush, failureCount),
              task -> new Thread(task).start())
          .join();
      assertFailureCount(mutator::flush, failureCount);
    }
  }

  @Test
  void interruptedCloseOfAMutatorLosesNoFailure() throws IOException {
    try (Connection lingering = openLingeringConnection()) {
      BufferedMutator mutator = lingering.getBufferedMutator(createTableWithText("interrupted"));
      mutator.mutate(createIncrement());

      Thread.currentThread().interrupt();
      Throwable thrown = catchThrowable(mutator::close);
      assertThat(Thread.interrupted()).isTrue();
      // The outcome can arrive before close waits for it.
      assertThat(thrown instanceof InterruptedIOException ? catchThrowable(mutator::close) : thrown)
          .isInstanceOf(RetriesExhaustedWithDetailsException.class);
    }
  }

  @Test
  void closingTheConnectionReportsFailuresOfOpenMutators() throws IOException {
    Connection lingering = openLingeringConnection();
    lingering.getBufferedMutator(createTableWithText("unclosed")).mutate(createIncrement());

    assertFailureCount(lingering::close, 1);
    assertThat(lingering.isClosed()).isTrue();
    assertThat(lingering.isAborted()).isFalse();
  }

  @Test
  void namesTheSettingAtFault() throws IOException {
    Configuration configuration = createConfiguration();
    configuration.unset(RowshardConnection.BOOTSTRAP_SERVERS_KEY);
    assertThatThrownBy(() -> ConnectionFactory.createConnection(configuration))
        .rootCause()
        .hasMessageContaining("rowshard.bootstrap.servers is not set");
    Map.of(
            "hbase.security.authentication",
            "kerberos",
            "hbase.client.netty.tls.enabled",
            "true",
            "hbase.client.operation.timeout",
            "3600001")
        .forEach(
            (key, value) ->
                assertThatThrownBy(() -> openConnection(key, value))
                    .rootCause()
                    .hasMessageContaining(key + "=" + value));
    try (Connection other =
        openConnection("hbase.client.write.buffer.periodicflush.timeout.ms", "10")) {
      assertUnsupported(() -> other.getBufferedMutator(TABLE), "a flush timeout of 10 ms");
    }
  }

  private static void assertUnsupported(ThrowingCallable call, String feature) {
    assertThatThrownBy(call)
        .isInstanceOf(UnsupportedOperationException.class)
        .hasMessageContaining(feature);
  }

  private static void assertFailureCount(ThrowingCallable call, int expectedCount) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RetriesExhaustedWithDetailsException.class,
            failure -> assertThat(failure.getNumExceptions()).isEqualTo(expectedCount));
  }

  private static void assertRecreationRemovesDescriptor(TableName name) throws IOException {
    Table table = connection.getTable(name);
    Put undeclaredFamily = createPut(Bytes.toBytes("undeclared"));
    assertThatThrownBy(() -> table.put(undeclaredFamily))
        .isInstanceOf(NoSuchColumnFamilyException.class);

    nativeClient.admin().dropTable(name.getNameAsString());
    nativeClient.admin().createTable(name.getNameAsString(), List.of());

    table.put(undeclaredFamily);
    assertUnsupported(table::getDescriptor, "not created through the HBase API");
  }

  private static Configuration createConfiguration() {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    return configuration;
  }

  private static Connection openConnection(String key, String value) throws IOException {
    Configuration configuration = createConfiguration();
    configuration.set(key, value);
    return ConnectionFactory.createConnection(configuration);
  }

  /** Opens a connection whose mutators keep a few rows until the test flushes them. */
  private static Connection openLingeringConnection() throws IOException {
    return openConnection(RowshardConnection.LINGER_KEY, "20000");
  }

  private static TableName createTable(String name) throws IOException {
    TableName tableName = TableName.valueOf(name);
    connection.getAdmin().createTable(describeTable(tableName).build());
    return tableName;
  }

  /** Creates a table in which servers reject {@link #createIncrement}. */
  private static TableName createTableWithText(String name) throws IOException {
    TableName tableName = createTable(name);
    connection.getTable(tableName).put(createPut(FAMILY));
    return tableName;
  }

  private static Put createPut(byte[] family) {
    return new Put(KEY).addColumn(family, KEY, KEY);
  }

  private static Increment createIncrement() {
    return new Increment(KEY).addColumn(FAMILY, KEY, 1);
  }

  private static Cell createCell(KeyValue.Type type, byte[] value) {
    return new KeyValue(KEY, FAMILY, KEY, HConstants.LATEST_TIMESTAMP, type, value);
  }

  private static TableDescriptorBuilder describeTable(TableName name) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of("other"));
  }
}
