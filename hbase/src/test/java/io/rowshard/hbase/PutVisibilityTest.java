package io.rowshard.hbase;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.cli.LocalCluster;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A put that succeeds is visible unless HBase would hide it. */
@NeedsHBaseRuntime
final class PutVisibilityTest {
  private enum WritePath {
    PUT,
    MUTATOR,
    ROW_MUTATIONS,
    CONDITION
  }

  private static final byte[] KEY = toBytes("key");
  private static final byte[] FAMILY = toBytes("f");
  private static final int HOUR_SECONDS = 3_600;
  private static final List<Integer> TIMES_TO_LIVE_SECONDS =
      List.of(HOUR_SECONDS, 2 * HOUR_SECONDS, 4 * HOUR_SECONDS, HConstants.FOREVER);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static RowshardClient client;
  private static Connection connection;
  private static int tableCount;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestClusters.buildCluster(directory);
    cluster.start();
    client = RowshardClient.connect(cluster.getBootstrapServers());
    connection = SnapshotUpgradeDataset.openConnection(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster unusedCluster = cluster;
        RowshardClient unusedClient = client;
        Connection unusedConnection = connection) {
      // Closes whichever were opened.
    }
  }

  @ParameterizedTest
  @EnumSource(WritePath.class)
  void putFailsIfOnlyAnEarlierTimeToLiveHasExpiredIt(WritePath path) throws IOException {
    TableName name = createTable(HOUR_SECONDS);
    Put put = createPut(0, System.currentTimeMillis() - HOURS.toMillis(2));

    connection.getAdmin().modifyTable(createDescriptor(name, 4 * HOUR_SECONDS));
    assertThatThrownBy(() -> writePut(name, put, path)).hasMessageContaining("to a new table");
    writePut(name, createPut(0, System.currentTimeMillis() - HOURS.toMillis(5)), path);

    connection.getAdmin().modifyTable(createDescriptor(name, HConstants.FOREVER));
    assertThatThrownBy(() -> writePut(name, put, path)).hasMessageContaining("to a new table");
  }

  @Test
  void expiredPutFailsIfAnOlderRestoredCellMayBeLive() throws Exception {
    TableName source = createTable(HOUR_SECONDS);
    long timestampMillis = System.currentTimeMillis() - HOURS.toMillis(1) + 6_000;
    writePut(source, createPut(0, timestampMillis), WritePath.PUT);
    client.admin().createSnapshot("paused", List.of(source.toString()));
    while (readCell(source, 0) != null) {
      Thread.sleep(100);
    }
    Thread.sleep(1_000);
    client.admin().restoreSnapshot("paused", source.toString(), "paused");
    TableName name = TableName.valueOf("paused");

    Put put = createPut(0, timestampMillis + 1);
    try {
      writePut(name, put, WritePath.PUT);
      // A stalled machine may have let the restored cell expire.
      assertPutIsVisible(name, put, HOUR_SECONDS);
    } catch (DoNotRetryIOException e) {
      assertThat(e).hasMessageContaining("since a restore");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void putIsVisibleAcrossChangesOfTheTimeToLiveAndRestores(long seed) throws IOException {
    Random random = new Random(seed);
    int timeToLiveSeconds = HOUR_SECONDS;
    TableName name = createTable(timeToLiveSeconds);
    for (int roundIndex = 0; roundIndex < 8; roundIndex++) {
      for (int putIndex = 0; putIndex < 20; putIndex++) {
        // Half of the ages are near a possible time to live, where restores move the cutoffs.
        long ageMillis =
            random.nextBoolean()
                ? random.nextLong(HOURS.toMillis(5))
                : HOURS.toMillis(1L << random.nextInt(3)) + random.nextLong(-2_000, 2_000);
        Put put = createPut(random.nextInt(100), System.currentTimeMillis() - ageMillis);
        try {
          writePut(name, put, WritePath.values()[random.nextInt(WritePath.values().length)]);
        } catch (IOException e) {
          assertThat(e).hasMessageContaining("since a restore or a change of its time to live");
          assertThat(roundIndex).as("round of a failed put").isPositive();
          assertThat(System.currentTimeMillis() - getCell(put).getTimestamp())
              .as("age of a failed put")
              .isGreaterThan(HOURS.toMillis(1) - 1_000);
          continue;
        }
        assertPutIsVisible(name, put, timeToLiveSeconds);
      }
      if (random.nextInt(3) == 0) {
        String copy = "table" + tableCount++;
        client.admin().createSnapshot(copy, List.of(name.toString()));
        client.admin().restoreSnapshot(copy, name.toString(), copy);
        name = TableName.valueOf(copy);
      } else {
        timeToLiveSeconds = TIMES_TO_LIVE_SECONDS.get(random.nextInt(TIMES_TO_LIVE_SECONDS.size()));
        connection.getAdmin().modifyTable(createDescriptor(name, timeToLiveSeconds));
      }
    }
  }

  /** HBase hides a cell only behind one with a higher timestamp, or after the time to live. */
  private static void assertPutIsVisible(TableName name, Put put, int timeToLiveSeconds)
      throws IOException {
    Cell expected = getCell(put);
    Cell actual = readCell(name, put.getRow()[0]);
    if (actual == null) {
      assertThat(System.currentTimeMillis() - expected.getTimestamp())
          .as("age of a saved cell that no read returns")
          .isGreaterThanOrEqualTo(SECONDS.toMillis(timeToLiveSeconds));
    } else {
      assertThat(actual.getTimestamp()).isGreaterThanOrEqualTo(expected.getTimestamp());
    }
  }

  private static void writePut(TableName name, Put put, WritePath path) throws IOException {
    Table table = connection.getTable(name);
    switch (path) {
      case PUT -> table.put(put);
      case MUTATOR -> {
        try (BufferedMutator mutator = connection.getBufferedMutator(name)) {
          mutator.mutate(put);
        }
      }
      case ROW_MUTATIONS ->
          table.mutateRow(
              RowMutations.of(List.of(put, new Put(put.getRow()).addColumn(FAMILY, FAMILY, KEY))));
      case CONDITION ->
          table.checkAndMutate(
              CheckAndMutate.newBuilder(put.getRow())
                  .ifNotExists(FAMILY, toBytes("absent"))
                  .build(put));
    }
  }

  private static Put createPut(int rowIndex, long timestampMillis) {
    return new Put(new byte[] {(byte) rowIndex}).addColumn(FAMILY, KEY, timestampMillis, KEY);
  }

  private static Cell getCell(Put put) {
    return put.get(FAMILY, KEY).get(0);
  }

  private static Cell readCell(TableName name, int rowIndex) throws IOException {
    Get get = new Get(new byte[] {(byte) rowIndex});
    return connection.getTable(name).get(get).getColumnLatestCell(FAMILY, KEY);
  }

  private static TableName createTable(int timeToLiveSeconds) throws IOException {
    TableName name = TableName.valueOf("table" + tableCount++);
    connection.getAdmin().createTable(createDescriptor(name, timeToLiveSeconds));
    return name;
  }

  private static TableDescriptor createDescriptor(TableName name, int timeToLiveSeconds) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                .setTimeToLive(timeToLiveSeconds)
                .build())
        .build();
  }
}
