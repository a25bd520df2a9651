package io.rowshard.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.cli.LocalCluster;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.FlushException;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.connector.hbase.sink.FakeSinkListener;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellBuilderFactory;
import org.apache.hadoop.hbase.CellBuilderType;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HBaseIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.RegionLocations;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.AsyncBufferedMutator;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.PublicConnectionRegistry;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.MultipleColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The order, outcomes, deadlines and limits of the calls of tables and mutators. */
@NeedsHBaseRuntime
final class TableCallTest {
  private static final byte[] KEY = toBytes("key");
  private static final byte[] FAMILY = toBytes("f");
  private static final byte[] QUALIFIER = toBytes("q");
  private static final byte[] OTHER_QUALIFIER = toBytes("other");
  private static final long EXPIRED_MILLIS = 1_000;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Connection connection;
  private static AsyncConnection asyncConnection;
  private static int tableCount;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestClusters.buildCluster(directory);
    cluster.start();
    connection = ConnectionFactory.createConnection(createConfiguration());
    asyncConnection = ConnectionFactory.createAsyncConnection(createConfiguration()).join();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster unusedCluster = cluster;
        Connection unusedConnection = connection;
        AsyncConnection unusedAsyncConnection = asyncConnection) {
      // Closes whichever were opened.
    }
  }

  @Test
  void filterConditionsKeepTheCallOrder() throws IOException {
    Table table = createTable(family -> family);
    List<CompletableFuture<CheckAndMutateResult>> results = new ArrayList<>();
    List<CompletableFuture<Void>> puts = new ArrayList<>();

    try (var closed = ConnectionFactory.createAsyncConnection(createConfiguration()).join()) {
      var asyncTable = closed.getTable(table.getName());
      for (int value = 0; value < 60; value += 3) {
        puts.add(asyncTable.put(createPut(value)));
        results.add(asyncTable.checkAndMutate(createFilteredPut(value, createPut(value + 1))));
        results.add(asyncTable.checkAndMutate(createFilteredPut(value + 1, createPut(value + 2))));
      }
      puts.add(asyncTable.put(createPut(60)));
    }

    puts.forEach(CompletableFuture::join);
    assertThat(results).allMatch(result -> result.join().isSuccess());
    assertThat(readValue(table)).isEqualTo(60);
  }

  @Test
  void delayedWritesAboveTheLimitBlockLaterCalls() throws IOException {
    TableName name = createTable(family -> family).getName();
    TableContext context = ((RowshardConnection) connection).createDirectContext(name);
    var table = new RowshardAsyncTable(context, Runnable::run);
    var shortTable = new RowshardAsyncTable(context.withTimeout(100), Runnable::run);
    CompletableFuture<Void> read = new CompletableFuture<>();
    var first =
        context
            .session()
            .sequencer()
            .startWrite(
                new io.rowshard.client.Put(name.getNameAsString(), KEY),
                RowSequencer.Mode.READING,
                RowSequencer.NO_PREREQUISITE,
                () -> read);
    Put put =
        new Put(KEY).addColumn(FAMILY, QUALIFIER, new byte[(int) ActionBacklog.MAX_BYTES / 2]);
    var delayed = List.of(first, table.put(put), table.put(put));

    var blocked = shortTable.put(createPut(1));
    read.complete(null);

    assertThatThrownBy(blocked::join).hasMessageContaining("was not sent");
    delayed.forEach(CompletableFuture::join);
    table.put(createPut(2)).join();
    assertThat(readValue(connection.getTable(name))).isEqualTo(2);
  }

  @Test
  void getsOfABatchSeeNoneOfItsWrites() throws Exception {
    Table table = createTable(family -> family);
    List<byte[]> keys = IntStream.range(0, 200).mapToObj(Bytes::toBytes).toList();
    List<Row> actions = new ArrayList<>();
    keys.forEach(key -> actions.add(new Get(key)));
    keys.forEach(key -> actions.add(new Delete(key)));

    for (int round = 0; round < 20; round++) {
      table.put(keys.stream().map(key -> new Put(key).addColumn(FAMILY, QUALIFIER, key)).toList());
      Object[] results = new Object[actions.size()];
      table.batch(actions, results);

      assertThat(results).filteredOn(result -> !((Result) result).isEmpty()).hasSameSizeAs(keys);
      Collections.reverse(actions);
    }
  }

  @Test
  void getOfAnOversizedKeyIsEmptyAndFailsNoOtherGet() throws IOException {
    Table table = createTable(family -> family);
    byte[] longestKey = new byte[4_096];
    table.put(new Put(longestKey).addColumn(FAMILY, QUALIFIER, KEY));
    List<Get> gets = List.of(new Get(new byte[4_097]), new Get(longestKey));

    assertThat(table.get(gets)).extracting(Result::size).containsExactly(0, 1);
    assertThat(table.exists(gets)).containsExactly(false, true);
  }

  @Test
  void closedAsyncMutatorRefusesAWrite() throws IOException {
    Table table = createTable(family -> family);
    AsyncBufferedMutator mutator = asyncConnection.getBufferedMutator(table.getName());
    CompletableFuture<Void> earlierWrite = mutator.mutate(createIncrement());

    mutator.close();

    assertThatThrownBy(mutator.mutate(createIncrement())::join)
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("is closed");
    earlierWrite.join();
    assertThat(readValue(table)).isEqualTo(1);
  }

  @Test
  void incrementKeepsAFutureTimestamp() throws IOException {
    Table table = createTable(family -> family);
    long futureMillis = System.currentTimeMillis() + Duration.ofHours(12).toMillis();
    Put put = new Put(KEY).addColumn(FAMILY, QUALIFIER, futureMillis, toBytes(5L));

    table.put(put);
    table.increment(createIncrement());
    table.put(put);

    assertThat(readValue(table)).isEqualTo(6);
  }

  @Test
  void appendReturnsTheTimestampOfEachCellAndBufferedOnesKeepItToo() throws IOException {
    Table table = createTable(family -> family);
    byte[] otherQualifier = toBytes("other");
    long futureMillis = System.currentTimeMillis() + Duration.ofHours(12).toMillis();
    table.put(new Put(KEY).addColumn(FAMILY, QUALIFIER, futureMillis, toBytes("a")));
    Append append =
        new Append(KEY)
            .addColumn(FAMILY, QUALIFIER, toBytes("b"))
            .addColumn(FAMILY, otherQualifier, toBytes("c"));

    Result result = table.append(append);
    try (BufferedMutator mutator = connection.getBufferedMutator(table.getName())) {
      mutator.mutate(append);
    }

    assertThat(result.getValue(FAMILY, QUALIFIER)).isEqualTo(toBytes("ab"));
    assertThat(result.getColumnLatestCell(FAMILY, QUALIFIER).getTimestamp())
        .isEqualTo(futureMillis + 1);
    assertThat(result.getColumnLatestCell(FAMILY, otherQualifier).getTimestamp())
        .isLessThan(System.currentTimeMillis() + 5_000);
    assertThat(table.get(new Get(KEY)).getColumnLatestCell(FAMILY, QUALIFIER).getTimestamp())
        .isEqualTo(futureMillis + 2);
  }

  @Test
  void batchReportsEveryResultBeforeItThrowsARefusal() throws IOException {
    Table table = createTable(family -> family.setMaxVersions(3));
    table.put(createPut(1));
    List<Row> actions = List.of(new Get(KEY).setTimeRange(0, 10), createIncrement());
    Object[] results = new Object[2];

    assertThatThrownBy(() -> table.batch(actions, results))
        .isInstanceOf(UnsupportedOperationException.class);

    assertThat(results[0]).isInstanceOf(UnsupportedOperationException.class);
    assertThat(((Result) results[1]).value()).isEqualTo(toBytes(2L));
  }

  @Test
  void batchReportsEveryResultIfItsCallbackThrows() throws IOException {
    Table table = createTable(family -> family);
    Object[] results = new Object[2];
    var failure = new IllegalStateException("scripted failure");

    assertThatThrownBy(
            () ->
                table.batchCallback(
                    List.of(createIncrement(), createIncrement()),
                    results,
                    (region, row, result) -> {
                      throw failure;
                    }))
        .isSameAs(failure);

    assertThat(results)
        .extracting(result -> Bytes.toLong(((Result) result).value()))
        .containsExactly(1L, 2L);
  }

  @Test
  void asyncIncrementIgnoresLaterChangesOfItsArgument() throws IOException {
    Increment increment = createIncrement();
    var result =
        asyncConnection.getTable(createTable(family -> family).getName()).increment(increment);
    increment.addColumn(FAMILY, OTHER_QUALIFIER, 1);

    assertThat(result.join().rawCells()).hasSize(1);
  }

  @Test
  @Timeout(60) // The client's own timeout is 10 minutes.
  void clientFailsAWriteAtTheDeadlineOfItsCall() throws Exception {
    TableName name = createTable(family -> family).getName();
    Schemas schemas = ((RowshardConnection) connection).createDirectContext(name).schemas();
    schemas.getCachedSchema(name).join();
    try (ServerSocket silentServer = createSilentServer()) {
      RowshardClient client = connectClient(silentServer, Duration.ofMinutes(10));
      Table table = new RowshardTable(createContext(name, client, schemas).withTimeout(3_000));

      assertThatThrownBy(() -> table.put(createPut(1))).isInstanceOf(IOException.class);

      assertThatThrownBy(client::close)
          .isInstanceOf(FlushException.class)
          .hasMessageContaining("exceeded the deadline of its call");
    }
  }

  @Test
  void existsAgreesWithGetForNestedPrefixes() throws IOException {
    Table table = createTable(family -> family);
    byte[] otherFamily = toBytes("g");
    connection
        .getAdmin()
        .addColumnFamily(table.getName(), ColumnFamilyDescriptorBuilder.of(otherFamily));
    table.put(
        new Put(KEY)
            .addColumn(FAMILY, toBytes("gps_time"), KEY)
            .addColumn(otherFamily, toBytes("gps_lat"), KEY));
    Get get =
        new Get(KEY)
            .setFilter(
                new MultipleColumnPrefixFilter(new byte[][] {toBytes("gps"), toBytes("gps_lat")}));
    get.addFamily(FAMILY).addFamily(otherFamily);

    assertThat(table.get(get).isEmpty()).isFalse();
    assertThat(table.exists(get)).isTrue();
  }

  @Test
  void putOmitsItsExpiredCells() throws IOException {
    Table table = createTable(family -> family.setTimeToLive(3_600));
    Put expired = new Put(KEY).addColumn(FAMILY, QUALIFIER, EXPIRED_MILLIS, KEY);

    table.put(expired);
    assertThat(table.exists(new Get(KEY))).isFalse();

    table.put(createPartlyExpiredPut(1));
    assertThat(table.checkAndMutate(createFilteredPut(1, createPartlyExpiredPut(2))).isSuccess())
        .isTrue();
    for (long value = 1; value <= 2; value++) {
      var conditional =
          CheckAndMutate.newBuilder(KEY).ifEquals(FAMILY, QUALIFIER, toBytes(value)).build(expired);
      assertThat(table.checkAndMutate(conditional).isSuccess()).isEqualTo(value == 2);
    }
    Put otherExpired = new Put(KEY).addColumn(FAMILY, OTHER_QUALIFIER, EXPIRED_MILLIS, KEY);
    assertThat(table.mutateRow(RowMutations.of(List.of(otherExpired, createIncrement()))).value())
        .isEqualTo(toBytes(3L));
    assertThat(readValue(table)).isEqualTo(3);
  }

  @Test
  void partlyExpiredPutKeepsTheCallOrder() throws IOException {
    Table table = createTable(family -> family.setTimeToLive(3_600));

    table.put(List.of(createPartlyExpiredPut(1), createPut(2)));
    assertThat(readValue(table)).isEqualTo(2);

    try (BufferedMutator mutator = connection.getBufferedMutator(table.getName())) {
      mutator.mutate(List.of(createPartlyExpiredPut(10), createIncrement()));
    }
    assertThat(readValue(table)).isEqualTo(11);
  }

  @Test
  void closeThrowsTheFailureThatFlinksSinkIgnores() throws IOException {
    TableName name = createTable(family -> family).getName();
    Connection sinkConnection = ConnectionFactory.createConnection(createConfiguration());
    try (BufferedMutator mutator =
        sinkConnection.getBufferedMutator(
            new BufferedMutatorParams(name).listener(new FakeSinkListener()))) {
      mutator.mutate(new Put(new byte[5_000]).addColumn(FAMILY, QUALIFIER, KEY));
    }

    assertThatThrownBy(sinkConnection::close)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("row key");
    assertThat(sinkConnection.isClosed()).isTrue();
  }

  @Test
  void flinksSinkCannotFlushAfterAFailure() throws IOException {
    Table table = createTable(family -> family);
    Connection sinkConnection = ConnectionFactory.createConnection(createConfiguration());
    BufferedMutator mutator =
        sinkConnection.getBufferedMutator(
            new BufferedMutatorParams(table.getName()).listener(new FakeSinkListener()));
    mutator.mutate(new Put(new byte[5_000]).addColumn(FAMILY, QUALIFIER, KEY));

    assertThatIOException().isThrownBy(mutator::flush).withMessageContaining("row key");
    assertThatIOException().isThrownBy(() -> mutator.mutate(createPut(1)));
    assertThatIOException().isThrownBy(mutator::flush).withMessageContaining("row key");

    assertThatThrownBy(sinkConnection::close).isInstanceOf(UncheckedIOException.class);
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  @Test
  void scannerTimeoutIsNotRetriable() throws IOException {
    try (ServerSocket silentServer = createSilentServer();
        RowshardClient client = connectClient(silentServer, Duration.ofMillis(200))) {
      ResultScanner scanner = createTableWithDataClient(client).getScanner(new Scan());

      assertThatThrownBy(scanner::next).isInstanceOf(DoNotRetryIOException.class);
    }
  }

  @Test
  void reopenedScanCannotExcludeAnUnreadStartRow() throws IOException {
    try (ServerSocket silentServer = createSilentServer();
        RowshardClient client = connectClient(silentServer, Duration.ofMillis(200))) {
      Table table = createTableWithDataClient(client);
      Scan scan = new Scan().withStartRow(KEY);
      assertThatIOException().isThrownBy(table.getScanner(scan)::next);

      assertThatIOException()
          .isThrownBy(() -> table.getScanner(scan.withStartRow(KEY, false)))
          .withMessageContaining("start_row=key");

      table.getScanner(new Scan(scan)).close();
      table.getScanner(scan.withStartRow(KEY, true)).close();
      table.getScanner(scan.withStartRow(KEY, false)).close();
    }
  }

  @Test
  @Timeout(60) // The client's own timeout is 10 minutes.
  void waitForTheSchemaEndsAtTheDeadlineOfItsCall() throws IOException {
    try (ServerSocket silentServer = createSilentServer();
        RowshardClient client = connectClient(silentServer, Duration.ofMinutes(10))) {
      Table table =
          new RowshardTable(
              createContext(TableName.valueOf("silent"), client, new Schemas(client))
                  .withTimeout(100));

      assertThatThrownBy(() -> table.increment(createIncrement()))
          .isExactlyInstanceOf(HBaseIOException.class)
          .hasMessageContaining("was not sent");
      assertThatIOException().isThrownBy(table::getDescriptor).withMessageContaining("timeout=100");
    }
  }

  @Test
  void syncTableReplacesNewerCells() throws IOException {
    Table table = createTable(family -> family);
    byte[] extraQualifier = toBytes("extra");
    Delete delete = new Delete(KEY);
    for (byte[] qualifier : List.of(extraQualifier, OTHER_QUALIFIER, QUALIFIER)) {
      table.put(new Put(KEY).addColumn(FAMILY, qualifier, 3_000, toBytes("target")));
      delete.addColumn(FAMILY, qualifier, 3_000);
    }
    byte[] nextKey = toBytes("next");
    table.put(new Put(nextKey).addColumn(FAMILY, QUALIFIER, 3_000, toBytes("target")));
    Configuration configuration = createConfiguration();
    configuration.set("sync.table.target.table.name", table.getName().getNameAsString());

    try (Connection job = ConnectionFactory.createConnection(configuration);
        BufferedMutator mutator = job.getBufferedMutator(table.getName())) {
      mutator.mutate(new Put(KEY).addColumn(FAMILY, OTHER_QUALIFIER, 2_000, toBytes("source")));
      mutator.mutate(new Put(KEY).addColumn(FAMILY, QUALIFIER, 2_000, toBytes("source")));
      mutator.mutate(delete);
      mutator.mutate(new Delete(nextKey).addColumn(FAMILY, QUALIFIER, 3_000));
    }

    assertThat(table.get(new Get(KEY)).rawCells())
        .extracting(cell -> Bytes.toString(CellUtil.cloneValue(cell)) + "@" + cell.getTimestamp())
        .containsExactly("source@2000", "source@2000");
    assertThat(table.exists(new Get(nextKey))).isFalse();
  }

  @Test
  void syncTableReplacesTheNewerCellsOfAWideRow() throws IOException {
    Table table = createTable(family -> family);
    Put target = new Put(KEY);
    Put source = new Put(KEY);
    Delete delete = new Delete(KEY);
    for (int index = 0; index < 40_000; index++) {
      target.addColumn(FAMILY, toBytes(index), 3_000, QUALIFIER);
      source.addColumn(FAMILY, toBytes(index), 2_000, KEY);
      delete.addColumn(FAMILY, toBytes(index), 3_000);
    }
    table.put(target);
    Configuration configuration = createConfiguration();
    configuration.set("sync.table.target.table.name", table.getName().getNameAsString());

    try (Connection job = ConnectionFactory.createConnection(configuration);
        BufferedMutator mutator = job.getBufferedMutator(table.getName())) {
      mutator.mutate(List.of(source, delete));
    }

    assertThat(table.get(new Get(KEY)).getFamilyMap(FAMILY).values())
        .hasSize(40_000)
        .containsOnly(KEY);
  }

  @Test
  void bootstrapServersMayHaveTheBracketsOfAList() throws IOException {
    TableName name = createTable(family -> family).getName();
    Configuration configuration = createConfiguration();
    String key = RowshardConnection.BOOTSTRAP_SERVERS_KEY;
    configuration.set(key, List.of(configuration.getStrings(key)).toString());

    try (Connection graphConnection = ConnectionFactory.createConnection(configuration)) {
      assertThat(graphConnection.getAdmin().tableExists(name)).isTrue();
    }
  }

  @Test
  void graphDeleteSkipsOnlyTheNamesThatCannotExist() throws Exception {
    Table table = createGraphTable();
    table.put(new Put(KEY).addColumn(FAMILY, QUALIFIER, 1, KEY).addColumn(FAMILY, KEY, 1, KEY));
    byte[] oversized = new byte[5_000];

    table.batch(
        List.of(
            new Delete(oversized).addColumns(FAMILY, QUALIFIER, 2),
            new Delete(KEY).addColumns(FAMILY, oversized, 2),
            new Delete(KEY).addColumns(FAMILY, oversized, 2).addColumns(FAMILY, QUALIFIER, 2)),
        new Object[3]);

    assertThat(table.get(new Get(KEY)).getFamilyMap(FAMILY).keySet()).containsExactly(KEY);
  }

  @Test
  void graphBatchWithADeleteOfAnOversizedColumnSavesItsPut() throws Exception {
    Table table = createGraphTable();

    table.batch(
        List.of(
            new Put(KEY).addColumn(FAMILY, QUALIFIER, 1, KEY),
            new Delete(QUALIFIER).addColumns(FAMILY, new byte[1_100], 1)),
        new Object[2]);

    assertThat(table.get(new Get(KEY)).getValue(FAMILY, QUALIFIER)).isEqualTo(KEY);
  }

  @Test
  void putAcceptsACellWhoseFamilyIsASliceOfAnArray() throws IOException {
    Table table = createTable(family -> family);
    Cell cell =
        CellBuilderFactory.create(CellBuilderType.SHALLOW_COPY)
            .setRow(KEY)
            .setFamily(Bytes.add(KEY, FAMILY), KEY.length, FAMILY.length)
            .setQualifier(QUALIFIER)
            .setTimestamp(1)
            .setType(Cell.Type.Put)
            .setValue(KEY)
            .build();

    table.put(new Put(KEY).add(cell));

    assertThat(table.get(new Get(KEY)).getValue(FAMILY, QUALIFIER)).isEqualTo(KEY);
  }

  @Test
  void graphBatchWithAnOversizedNameWritesNothing() throws IOException {
    Table table = createGraphTable();
    Put valid = new Put(KEY).addColumn(FAMILY, QUALIFIER, 1, KEY);

    for (Row oversized :
        List.of(
            new Put(QUALIFIER).addColumn(FAMILY, new byte[1_100], 1, KEY),
            new Put(new byte[5_000]).addColumn(FAMILY, QUALIFIER, 1, KEY))) {
      assertThatThrownBy(() -> table.batch(List.of(valid, oversized), new Object[2]))
          .hasMessageContaining("exceeds the limit");
      assertThat(table.exists(new Get(KEY))).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A column name has at most 1 KiB",
      withExceptions = MultipleFailuresError.class)
  void graphStoresALongQualifier() throws IOException {
    Table table = createGraphTable();

    assertSucceedsSoftly(
        () -> table.put(new Put(KEY).addColumn(FAMILY, new byte[1_100], 1, KEY)),
        IllegalArgumentException.class,
        "family:qualifier of 1102 bytes exceeds the limit of 1024 bytes");

    assertThat(table.exists(new Get(KEY))).isTrue();
  }

  /** Under a lock, JanusGraph removes a vertex only if it can read each of its index entries. */
  @Test
  @ExpectedToFail(
      value = "A row key has at most 4 KiB",
      withExceptions = MultipleFailuresError.class)
  void graphStoresTheIndexEntryAndLockOfALongValue() throws IOException {
    Table table = createGraphTable();
    byte[] indexKey = new byte[6_000];
    byte[] lockKey = Bytes.add(toBytes(indexKey.length), indexKey, QUALIFIER);

    assertSucceedsSoftly(
        () -> table.put(new Put(indexKey).addColumn(toBytes("g"), QUALIFIER, 1, KEY)),
        IllegalArgumentException.class,
        "row key of 6000 bytes exceeds the limit of 4096 bytes");
    table.put(new Put(lockKey).addColumn(toBytes("h"), QUALIFIER, 1, KEY));

    assertThat(table.exists(List.of(new Get(indexKey), new Get(lockKey)))).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scannerOfAMissingTableFailsOnlyItsReads(boolean hasMetrics) throws IOException {
    TableName name = TableName.valueOf("missing");
    Scan scan = new Scan().setScanMetricsEnabled(hasMetrics);

    for (ResultScanner scanner :
        List.of(
            connection.getTable(name).getScanner(scan),
            asyncConnection.getTable(name).getScanner(scan))) {
      assertThat(scanner.getScanMetrics() != null).isEqualTo(hasMetrics);
      assertThat(scanner.renewLease()).isFalse();
      assertThatThrownBy(scanner::next).isInstanceOf(TableNotFoundException.class);
    }
  }

  @Test
  void copiedConfigurationWithAnotherRegistrySelectsHBase() throws IOException {
    Configuration copy = new Configuration(asyncConnection.getConfiguration());
    copy.set("hbase.client.registry.impl", FakeRegistry.class.getName());
    copy.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 0);
    Table table = createTable(family -> family);

    try (AsyncConnection hbase = ConnectionFactory.createAsyncConnection(copy).join()) {
      assertThatThrownBy(hbase.getTable(table.getName()).put(createPut(1))::join)
          .hasStackTraceContaining(FakeRegistry.FAILURE_MESSAGE);
    }
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  @Test
  void getSelectsMoreColumnsThanFitARequest() throws IOException {
    Table table = createTable(family -> family);
    Put put = new Put(KEY);
    Get get = new Get(KEY);
    for (int index = 0; index < 10_000; index++) {
      byte[] qualifier = toBytes("%036d".formatted(index));
      put.addColumn(FAMILY, qualifier, KEY);
      if (index % 2 == 0) {
        get.addColumn(FAMILY, qualifier);
      }
    }
    table.put(new Put(KEY).addColumn(FAMILY, toBytes("%036d".formatted(1)), KEY));
    assertThat(table.exists(get)).isFalse();
    table.put(put);

    assertThat(Stream.of(table.get(get).rawCells()).map(CellUtil::cloneQualifier).toArray())
        .isEqualTo(get.getFamilyMap().get(FAMILY).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8_000}) // Servers read a large row in pages.
  void serversLimitTheColumnsOfEachFamily(int columnCount) throws IOException {
    Table table = createTable(family -> family);
    byte[] otherFamily = toBytes("f1"); // Only servers order it before f.
    connection
        .getAdmin()
        .addColumnFamily(table.getName(), ColumnFamilyDescriptorBuilder.of(otherFamily));
    for (byte[] key : List.of(KEY, QUALIFIER)) {
      for (byte[] family : List.of(FAMILY, otherFamily)) {
        Put put = new Put(key);
        IntStream.range(0, columnCount)
            .forEach(index -> put.addColumn(family, toBytes(index), new byte[1_000]));
        table.put(put);
      }
    }

    assertColumnsOfTwoRows(table, new Scan().setFilter(new FirstKeyOnlyFilter()), "f:0");
    assertColumnsOfTwoRows(
        table, new Scan().setFilter(new ColumnPaginationFilter(2, 1)), "f:1", "f:2");
    var lastColumnOffset = new ColumnPaginationFilter(2, toBytes(columnCount - 1));
    String lastColumn = "f:" + (columnCount - 1);
    assertColumnsOfTwoRows(table, new Scan().setFilter(lastColumnOffset), lastColumn, "f1:0");
    assertColumnsOfTwoRows(
        table, new Scan().addFamily(FAMILY).setFilter(lastColumnOffset), lastColumn);
    var longOffset = new ColumnPaginationFilter(2, Arrays.copyOf(toBytes(1), 2_000));
    assertColumnsOfTwoRows(table, new Scan().addFamily(FAMILY).setFilter(longOffset), "f:2", "f:3");
    assertColumnsOfTwoRows(
        table,
        new Scan().setMaxResultsPerColumnFamily(2).setReversed(true),
        "f:0",
        "f:1",
        "f1:0",
        "f1:1");
    RowshardClient client =
        ((RowshardConnection) connection).createDirectContext(table.getName()).session().client();
    ReadOptions options = ReadOptions.DEFAULT.withColumnLimit(2, /* isLimitPerFamily= */ true);
    assertThat(
            client.get(table.getName().getNameAsString(), KEY, options).orElseThrow().getColumns())
        .hasSize(4);
  }

  private static void assertColumnsOfTwoRows(Table table, Scan scan, String... expectedColumns)
      throws IOException {
    try (ResultScanner scanner = table.getScanner(scan)) {
      Result[] results = scanner.next(3);
      assertThat(results).hasSize(2);
      for (Result result : results) {
        assertThat(result.rawCells())
            .extracting(
                cell ->
                    Bytes.toString(CellUtil.cloneFamily(cell))
                        + ":"
                        + Bytes.toInt(CellUtil.cloneQualifier(cell)))
            .containsExactly(expectedColumns);
      }
    }
  }

  @Test
  void getsBeyondTheClientsLimitOfCallsWait() {
    ReadLimiter limiter = new ReadLimiter(new ActionBacklog());
    CompletableFuture<Integer> reply = new CompletableFuture<>();
    AtomicInteger startedCount = new AtomicInteger();
    var reads =
        IntStream.range(0, 70_000)
            .mapToObj(
                index ->
                    limiter.startRead(
                        "table",
                        () -> {
                          startedCount.incrementAndGet();
                          return reply;
                        }))
            .toList();

    assertThat(startedCount).hasValueBetween(1, 32_768);
    reply.complete(1);
    assertThat(reads.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(70_000);
  }

  @Test
  void graphDeleteHidesAnOlderPutThatArrivesLater() throws IOException {
    Table table = createGraphTable();

    table.delete(new Delete(KEY).addColumns(FAMILY, QUALIFIER, 10));
    table.put(new Put(KEY).addColumn(FAMILY, QUALIFIER, 9, KEY));
    assertThat(table.exists(new Get(KEY))).isFalse();

    table.put(new Put(KEY).addColumn(FAMILY, QUALIFIER, 11, KEY));
    assertThat(table.exists(new Get(KEY))).isTrue();
  }

  @Test
  void graphWritesExceedTheLimitsOfAMutation() throws IOException {
    Table table = createGraphTable();
    Put put = new Put(KEY);
    Delete delete = new Delete(KEY);
    for (int index = 0; index < 70_000; index++) {
      put.addColumn(FAMILY, toBytes(index), 1, new byte[250]);
      delete.addColumns(FAMILY, toBytes(index), 2);
    }

    table.put(put);
    assertThat(table.get(new Get(KEY)).size()).isEqualTo(70_000);
    table.delete(delete);
    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {65_535, 1_000})
  void graphPutWithinTheLimitsOfAMutationIsOneMutation(int cellCount) throws IOException {
    Table table = createGraphTable();
    Put put = new Put(KEY);
    byte[] value = new byte[(16 << 20) / cellCount - 50];
    IntStream.range(0, cellCount).forEach(index -> put.addColumn(FAMILY, toBytes(index), 1, value));
    Put refused = new Put(put).addColumn(FAMILY, KEY, getRefusedTimestampMillis(), KEY);

    assertThatThrownBy(() -> table.put(refused)).hasMessageContaining("ahead");
    assertThat(table.exists(new Get(KEY))).isFalse();

    table.put(put);
    assertThat(table.get(new Get(KEY)).size()).isEqualTo(cellCount);
  }

  @Test
  void writeFollowsAllPartsOfAnEarlierOne() throws IOException {
    TableName name = createGraphTable().getName();
    Put put = new Put(KEY);
    IntStream.range(0, 70_000).forEach(index -> put.addColumn(FAMILY, toBytes(index), 1, KEY));

    Put later = new Put(KEY).addColumn(FAMILY, toBytes(69_999), 1, QUALIFIER);

    connection.getTable(name).put(List.of(put, later));

    assertThat(connection.getTable(name).get(new Get(KEY)).getValue(FAMILY, toBytes(69_999)))
        .isEqualTo(QUALIFIER);
  }

  @Test
  void columnWithoutAFamilyIsNeitherHiddenNorDoubled() throws IOException {
    TableName name = TableName.valueOf("native");
    byte[] cents = toBytes("cents");
    byte[] empty = new byte[0];
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers());
        BufferedMutator mutator = connection.getBufferedMutator(name)) {
      client.admin().createTable("native", List.of());
      client.write(new io.rowshard.client.Increment("native", KEY).add(cents, 118)).join();
      Table table = connection.getTable(name);
      table.put(createPut(1));
      var filter = new SingleColumnValueFilter(cents, empty, CompareOperator.EQUAL, toBytes(118L));
      filter.setFilterIfMissing(true);

      for (ThrowingCallable read :
          List.<ThrowingCallable>of(
              () -> table.get(new Get(KEY)),
              () -> table.exists(new Get(KEY).addFamily(cents)),
              () -> table.get(new Get(KEY).addColumn(cents, null)),
              () -> table.getScanner(cents).next(),
              () -> table.getScanner(new Scan().setFilter(filter)).next())) {
        assertThatThrownBy(read)
            .isInstanceOf(DoNotRetryIOException.class)
            .hasMessageContaining("column='cents' of row=key has no family");
      }
      for (ThrowingCallable write :
          List.<ThrowingCallable>of(
              () -> table.incrementColumnValue(KEY, cents, empty, 5),
              () -> table.put(new Put(KEY).addColumn(cents, null, KEY)),
              () -> table.delete(new Delete(KEY).addColumns(cents, empty)),
              () ->
                  table.checkAndMutate(
                      CheckAndMutate.newBuilder(KEY).ifNotExists(cents, empty).build(createPut(2))),
              () -> {
                mutator.mutate(new Append(KEY).addColumn(cents, empty, KEY));
                mutator.flush();
              })) {
        assertThatThrownBy(write)
            .isInstanceOf(IOException.class)
            .hasMessageContaining("an empty qualifier is ambiguous");
      }
      assertThat(table.get(new Get(KEY).addFamily(FAMILY)).size()).isOne();
      assertThat(client.get("native", KEY).orElseThrow().getColumns()).hasSize(2);

      connection
          .getAdmin()
          .modifyTable(
              TableDescriptorBuilder.newBuilder(name)
                  .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                  .build());
      assertThat(table.incrementColumnValue(KEY, FAMILY, empty, 5)).isEqualTo(5);
    }
  }

  /** Servers refuse a timestamp that is over a day ahead. */
  private static long getRefusedTimestampMillis() {
    return System.currentTimeMillis() + Duration.ofDays(2).toMillis();
  }

  @Test
  void graphPutAboveTheLimitsOfAMutationIsAtomic() throws IOException {
    Table table = createGraphTable();
    Put put = new Put(KEY);
    IntStream.range(0, 70_000).forEach(index -> put.addColumn(FAMILY, toBytes(index), 1, KEY));
    put.addColumn(FAMILY, KEY, getRefusedTimestampMillis(), KEY);

    Throwable failure = catchThrowable(() -> table.put(put));

    assertThat(table.get(new Get(KEY)).size()).isEqualTo(failure == null ? put.size() : 0);
  }

  @Test
  @ExpectedToFail(
      value = "A result has at most 1 MiB",
      withExceptions = MultipleFailuresError.class)
  void appendReturnsALargeCell() throws IOException {
    Table table = createTable(family -> family);
    table.put(new Put(KEY).addColumn(FAMILY, QUALIFIER, new byte[1 << 20]));
    Append append = new Append(KEY).addColumn(FAMILY, QUALIFIER, new byte[1]);

    assertSucceedsSoftly(
        () -> assertThat(table.append(append).value()).hasSize((1 << 20) + 1),
        DoNotRetryIOException.class,
        "exceeds the limit of 1048576 bytes");
  }

  @Test
  @ExpectedToFail(
      value = "A delete of a column range covers at most 65,536 columns",
      withExceptions = MultipleFailuresError.class)
  void deleteCoversAWideFamily() throws IOException {
    Table table = createTable(family -> family);
    Put put = new Put(KEY);
    IntStream.range(0, 70_000).forEach(index -> put.addColumn(FAMILY, toBytes(index), KEY));
    table.put(put);

    assertSucceedsSoftly(
        () -> table.delete(new Delete(KEY).addFamily(FAMILY)),
        DoNotRetryIOException.class,
        "covers more than 65536 columns");

    assertThat(table.exists(new Get(KEY))).isFalse();
  }

  /** Throws {@link MultipleFailuresError} only if {@code call} is refused with {@code message}. */
  private static void assertSucceedsSoftly(
      ThrowingCallable call, Class<? extends Exception> type, String message) {
    Throwable failure = catchThrowable(call);
    if (failure != null) {
      assertThat(failure).isInstanceOf(type).hasMessageContaining(message);
    }
    assertSoftly(softly -> softly.assertThat(failure).isNull());
  }

  private static ServerSocket createSilentServer() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  private static RowshardClient connectClient(ServerSocket server, Duration deliveryTimeout) {
    return RowshardClient.connect(
        ClientConfig.builder()
            .bootstrapServers("127.0.0.1:" + server.getLocalPort())
            .deliveryTimeout(deliveryTimeout)
            .build());
  }

  private static TableContext createContext(
      TableName name, RowshardClient client, Schemas schemas) {
    return new TableContext(
        name,
        createConfiguration(),
        new ClientSession(client),
        schemas,
        /* clientTimeoutMillis= */ 600_000,
        /* timeoutMillis= */ 600_000,
        /* maxCellBytes= */ 0);
  }

  /** Returns a table that reads its schema from the cluster, and its rows from {@code client}. */
  private static Table createTableWithDataClient(RowshardClient client) throws IOException {
    TableName name = createTable(family -> family).getName();
    Schemas schemas = ((RowshardConnection) connection).createDirectContext(name).schemas();
    return new RowshardTable(createContext(name, client, schemas));
  }

  private static Table createGraphTable() throws IOException {
    TableName name = TableName.valueOf("graph" + tableCount++);
    var families =
        Stream.of("e", "f", "g", "h", "i", "l", "m", "s", "t")
            .map(ColumnFamilyDescriptorBuilder::of)
            .toList();
    connection
        .getAdmin()
        .createTable(TableDescriptorBuilder.newBuilder(name).setColumnFamilies(families).build());
    return connection.getTable(name);
  }

  private static Configuration createConfiguration() {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    configuration.set("hbase.client.registry.impl", RowshardRegistry.class.getName());
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    return configuration;
  }

  private static Table createTable(UnaryOperator<ColumnFamilyDescriptorBuilder> familyOptions)
      throws IOException {
    TableName name = TableName.valueOf("table" + tableCount++);
    var family = familyOptions.apply(ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)).build();
    connection
        .getAdmin()
        .createTable(TableDescriptorBuilder.newBuilder(name).setColumnFamily(family).build());
    return connection.getTable(name);
  }

  private static Put createPut(long value) {
    return new Put(KEY).addColumn(FAMILY, QUALIFIER, toBytes(value));
  }

  private static Put createPartlyExpiredPut(long value) {
    return createPut(value).addColumn(FAMILY, OTHER_QUALIFIER, EXPIRED_MILLIS, KEY);
  }

  private static Increment createIncrement() {
    return new Increment(KEY).addColumn(FAMILY, QUALIFIER, 1);
  }

  private static CheckAndMutate createFilteredPut(long expectedValue, Put put) {
    return CheckAndMutate.newBuilder(KEY)
        .ifMatches(
            new SingleColumnValueFilter(
                FAMILY, QUALIFIER, CompareOperator.EQUAL, toBytes(expectedValue)))
        .build(put);
  }

  /** Returns the value of the only cell of {@link #KEY}. */
  private static long readValue(Table table) throws IOException {
    Result result = table.get(new Get(KEY));
    assertThat(result.rawCells()).hasSize(1);
    return Bytes.toLong(result.value());
  }

  /** Stands for the registry of an HBase cluster that has no server. */
  public static final class FakeRegistry implements PublicConnectionRegistry {
    static final String FAILURE_MESSAGE = "scripted failure of the registry";

    public FakeRegistry(Configuration configuration, User user) {}

    @Override
    public CompletableFuture<String> getClusterId() {
      return CompletableFuture.completedFuture("hbase");
    }

    @Override
    public CompletableFuture<RegionLocations> getMetaRegionLocations() {
      return CompletableFuture.failedFuture(new DoNotRetryIOException(FAILURE_MESSAGE));
    }

    @Override
    public CompletableFuture<ServerName> getActiveMaster() {
      return CompletableFuture.failedFuture(new DoNotRetryIOException(FAILURE_MESSAGE));
    }

    @Override
    public String getConnectionString() {
      return "hbase";
    }

    @Override
    public void close() {}
  }
}
