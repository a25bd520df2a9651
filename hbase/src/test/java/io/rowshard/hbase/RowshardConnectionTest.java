package io.rowshard.hbase;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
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
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.PrefixFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.security.visibility.CellVisibility;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@NeedsHBaseRuntime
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
    cluster = TestClusters.buildCluster(directory);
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
    assertThat(new CompatibilityProgram(connection).run())
        .containsExactlyElementsOf(RealHBaseTest.readExpectedTranscript());
  }

  @Test
  @EnabledIfSystemProperty(named = RealHBaseTest.ADDRESS_PROPERTY, matches = ".+")
  void randomOperationsGiveTheResultsOfHBase() throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(
        HConstants.ZOOKEEPER_QUORUM, System.getProperty(RealHBaseTest.ADDRESS_PROPERTY));
    try (Connection hbase = ConnectionFactory.createConnection(configuration)) {
      for (int seed = 1; seed <= 4; seed++) {
        assertIterableEquals(
            new RandomProgram(seed).runSteps(hbase, 1_500),
            new RandomProgram(seed).runSteps(connection, 1_500));
      }
    }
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
            () -> table.put(new Put(validPut).setTTL(1_000)),
            () -> table.put(List.of(validPut, new Put(validPut).setTTL(1_000))),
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
            () -> mutator.mutate(List.of(validPut, new Put(validPut).setTTL(1_000))),
            () -> table.get((Get) new Get(KEY).setQueryMetricsEnabled(true)),
            () -> table.delete(new Delete(KEY).setCellVisibility(new CellVisibility("secret"))),
            () -> table.get(new Get(KEY).setReplicaId(1)),
            () -> table.increment(createIncrement().setTimeRange(1, 2)),
            () -> table.increment(new Increment(KEY).setTimestamp(5).addColumn(FAMILY, KEY, 1)),
            () -> table.getScanner(new Scan().setRaw(true)),
            () -> table.mutateRow(RowMutations.of(List.of(validPut, createIncrement()))),
            () -> table.mutateRow(RowMutations.of(List.of(new Delete(KEY), createIncrement()))),
            () ->
                table.checkAndMutate(
                    CheckAndMutate.newBuilder(KEY)
                        .ifNotExists(FAMILY, KEY)
                        .timeRange(TimeRange.at(5))
                        .build(validPut)),
            () ->
                table.checkAndMutate(
                    CheckAndMutate.newBuilder(KEY).ifMatches(new KeyOnlyFilter()).build(validPut)),
            () -> table.coprocessorService(KEY),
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
    assertUnsupported(() -> table.coprocessorService(KEY), "Table.coprocessorService");
    assertUnsupported(() -> table.put(new Put(validPut).setTTL(1)), "cell time to live");
    mutator.close();
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  /** A disjunction is never sent to servers, so HBase's own class evaluates it. */
  @Test
  void serversApplyColumnValueFiltersAsHBaseDoes() throws IOException {
    Table table = connection.getTable(createTable("filtered"));
    List<Put> puts = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      Put put = new Put(Bytes.toBytes(index)).addColumn(FAMILY, FAMILY, Bytes.toBytes(index % 2));
      puts.add(index < 2 ? put : put.addColumn(FAMILY, KEY, new byte[index % 4]));
    }
    // These rows take several pages each, so only the client can test them.
    puts.get(5).addColumn(FAMILY, Bytes.toBytes("a"), new byte[3 << 20]);
    puts.get(7).addColumn(FAMILY, Bytes.toBytes("a"), new byte[3 << 20]);
    table.put(puts);
    Filter isOdd =
        new SingleColumnValueFilter(FAMILY, FAMILY, CompareOperator.EQUAL, Bytes.toBytes(1));

    for (CompareOperator operator : EnumSet.complementOf(EnumSet.of(CompareOperator.NO_OP))) {
      for (boolean rejectsMissing : new boolean[] {false, true}) {
        var test = new SingleColumnValueFilter(FAMILY, KEY, operator, new byte[1]);
        test.setFilterIfMissing(rejectsMissing);
        for (Filter filter : List.of(test, new FilterList(isOdd, test))) {
          Scan scan = new Scan().setReversed(rejectsMissing).setScanMetricsEnabled(true);
          Filter disjunction =
              new FilterList(FilterList.Operator.MUST_PASS_ONE, filter, new PrefixFilter(KEY));
          try (ResultScanner expected = table.getScanner(new Scan(scan).setFilter(disjunction));
              ResultScanner actual = table.getScanner(scan.setFilter(filter))) {
            assertThat(Stream.of(actual.next(20)).map(Result::getRow))
                .as("%s", filter)
                .containsExactlyElementsOf(
                    Stream.of(expected.next(20)).map(Result::getRow).toList());
            assertThat(actual.getScanMetrics().countOfRowsFiltered).hasValue(0);
          }
        }
      }
    }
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
  void refusesOnlyOperationsThatNeedOlderVersions() throws IOException {
    TableName name = TableName.valueOf("versions");
    connection
        .getAdmin()
        .createTable(
            describeTable(name)
                .modifyColumnFamily(
                    ColumnFamilyDescriptorBuilder.newBuilder(FAMILY).setMaxVersions(3).build())
                .build());
    Table table = connection.getTable(name);
    table.put(new Put(KEY).addColumn(FAMILY, KEY, 10, KEY));
    var valueFilter = new ValueFilter(CompareOperator.EQUAL, new BinaryComparator(KEY));

    assertUnsupported(() -> table.get(new Get(KEY).readVersions(2)), "several versions");
    assertUnsupported(() -> table.get(new Get(KEY).setTimeRange(0, 10)), "time range");
    assertUnsupported(() -> table.getScanner(new Scan().setTimeRange(0, 10)).next(), "time range");
    assertUnsupported(() -> table.get(new Get(KEY).setFilter(valueFilter)), "ValueFilter");
    assertUnsupported(() -> table.delete(new Delete(KEY).addColumn(FAMILY, KEY)), "one version");

    assertThat(table.get(new Get(KEY).setTimeRange(0, 11)).value()).isEqualTo(KEY);
    assertThat(table.exists(new Get(KEY).setTimeRange(11, 12))).isFalse();
    assertThat(table.exists(new Get(KEY).addFamily(Bytes.toBytes("other")).readAllVersions()))
        .isFalse();
    table.delete(new Delete(KEY).addColumns(FAMILY, KEY));
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  @Test
  void deleteDoesNotHideALaterPutWithAnOlderTimestamp() throws IOException {
    Table table = connection.getTable(createTable("late"));
    table.delete(new Delete(KEY));
    table.put(new Put(KEY).addColumn(FAMILY, KEY, 5, KEY));

    assertThat(table.get(new Get(KEY)).rawCells())
        .extracting(Cell::getTimestamp)
        .containsExactly(5L);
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
  void readsASchemaOfFormatVersion2() throws IOException {
    createTable("other_schema"); // Also creates the table of schemas.
    TableName name = TableName.valueOf("version2");
    nativeClient.admin().createTable("version2", List.of());
    int tableId =
        nativeClient.admin().listTables().stream()
            .filter(table -> table.name().equals("version2"))
            .findFirst()
            .orElseThrow()
            .id();
    nativeClient
        .write(
            new io.rowshard.client.Put("hbase:schemas", name.getName())
                .add(
                    "descriptor@" + tableId,
                    TableDescriptorBuilder.toByteArray(describeTable(name).build()))
                .add("disabled@" + tableId, new byte[] {-1}))
        .join();

    assertThat(connection.getAdmin().getDescriptor(name)).isEqualTo(describeTable(name).build());
    assertThat(connection.getAdmin().isTableDisabled(name)).isTrue();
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
  void asyncConnectionWorksWithoutContactingHBase() throws IOException {
    TableName name = createTable("async");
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
        try (var async = ConnectionFactory.createAsyncConnection(configuration).join()) {
          var table = async.getTable(name);
          table.delete(new Delete(KEY)).join();
          assertThat(
                  table
                      .checkAndMutate(
                          CheckAndMutate.newBuilder(KEY)
                              .ifNotExists(FAMILY, KEY)
                              .build(createPut(FAMILY)))
                      .join()
                      .isSuccess())
              .isTrue();
          async.getBufferedMutator(name).mutate(new Put(FAMILY).addColumn(FAMILY, KEY, KEY)).join();
          assertThat(table.scanAll(new Scan()).join())
              .extracting(result -> result.getRow())
              .containsExactly(FAMILY, KEY);
          assertThat(table.existsAll(List.of(new Get(KEY), new Get(new byte[1]))).join())
              .containsExactly(true, false);
          assertThat(table.increment(createIncrement()).handle((result, failure) -> failure).join())
              .isInstanceOf(DoNotRetryIOException.class);
          assertThatThrownBy(table.scanAll(new Scan().addFamily(KEY))::join)
              .hasCauseInstanceOf(NoSuchColumnFamilyException.class);
          assertThat(table.getRegionLocator().getAllRegionLocations().join()).hasSize(1);
          var consumer = new SuspendingConsumer();
          table.scan(new Scan().setReversed(true), consumer);
          var resumer = consumer.resumer.join();
          assertThat(consumer.rowKeys).containsExactly(KEY);
          resumer.resume();
          assertThat(consumer.completion.join()).containsExactly(KEY, FAMILY);
        }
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
    int failureCount = 1_500;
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

  /** Suspends its scan after the first result. */
  private static final class SuspendingConsumer implements AdvancedScanResultConsumer {
    final List<byte[]> rowKeys = new CopyOnWriteArrayList<>();
    final CompletableFuture<ScanResumer> resumer = new CompletableFuture<>();
    final CompletableFuture<List<byte[]>> completion = new CompletableFuture<>();

    @Override
    public void onNext(Result[] results, ScanController controller) {
      rowKeys.add(results[0].getRow());
      if (!resumer.isDone()) {
        resumer.complete(controller.suspend());
      }
    }

    @Override
    public void onError(Throwable failure) {
      resumer.completeExceptionally(failure);
      completion.completeExceptionally(failure);
    }

    @Override
    public void onComplete() {
      completion.complete(rowKeys);
    }
  }
}
