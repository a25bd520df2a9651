package io.rowshard.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Writes the cells of raw scans in the order of the mapper of Import and CopyTable. */
@NeedsHBaseRuntime
final class ImportWritesTest {
  private static final String IMPORTER = "org.apache.hadoop.hbase.mapreduce.Import$Importer";
  private static final byte[] KEY = toBytes("key");
  private static final byte[] NEXT_KEY = toBytes("next");
  private static final byte[] FAMILY = toBytes("f");
  private static final byte[] OTHER_FAMILY = toBytes("g");
  private static final byte[] QUALIFIER = toBytes("q");
  private static final byte[] OTHER_QUALIFIER = toBytes("r");
  private static final byte[] DELETED_VALUE = toBytes("deleted");

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static int tableCount;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestClusters.buildCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void deletedRowStaysDeleted() throws IOException {
    assertThat(runJob(IMPORTER, createDeletedAndLiveRow())).containsExactly("live");
  }

  /** The job's other row makes the mutator forget the marker, as a later job lacks it. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void rowStaysDeletedAfterItsMarkerHasBeenWritten() throws IOException {
    List<String> values =
        runJob(
            IMPORTER,
            List.of(
                new Delete(KEY),
                new Put(NEXT_KEY).addColumn(FAMILY, QUALIFIER, 10, toBytes("live")),
                new Put(KEY).addColumn(FAMILY, QUALIFIER, 10, DELETED_VALUE)));

    assertThat(values).isIn(List.of("live"), List.of("deleted", "live"));
    assertSoftly(softly -> softly.assertThat(values).containsExactly("live"));
  }

  @Test
  void deleteOfAnotherJobHidesNoLaterPut() throws IOException {
    assertThat(runJob("example.Mapper", createDeletedAndLiveRow()))
        .containsExactly("deleted", "live");
  }

  @Test
  void familyMarkersHideOnlyTheOlderCellsOfTheirFamily() throws IOException {
    List<Mutation> mutations =
        List.of(
            new Delete(KEY).addFamily(FAMILY, 20),
            new Delete(KEY).addFamily(FAMILY, 10),
            new Put(KEY)
                .addColumn(FAMILY, QUALIFIER, 21, toBytes("newer"))
                .addColumn(FAMILY, OTHER_QUALIFIER, 20, DELETED_VALUE)
                .addColumn(OTHER_FAMILY, QUALIFIER, 5, toBytes("other")));

    assertThat(runJob(IMPORTER, mutations)).containsExactly("newer", "other");
  }

  @Test
  void columnMarkerHidesTheCellsOfTheNextScanBatch() throws IOException {
    List<Mutation> mutations =
        List.of(
            new Delete(KEY).addColumns(FAMILY, QUALIFIER, 20),
            new Put(KEY)
                .addColumn(FAMILY, QUALIFIER, 10, DELETED_VALUE)
                .addColumn(FAMILY, OTHER_QUALIFIER, 10, toBytes("other")));

    assertThat(runJob(IMPORTER, mutations)).containsExactly("other");
  }

  @Test
  void versionMarkersRevealTheLatestRemainingVersion() throws IOException {
    List<Mutation> mutations =
        List.of(
            new Put(KEY)
                .addColumn(FAMILY, QUALIFIER, 40, DELETED_VALUE)
                .addColumn(FAMILY, QUALIFIER, 30, DELETED_VALUE)
                .addColumn(FAMILY, QUALIFIER, 20, toBytes("revealed"))
                .addColumn(FAMILY, QUALIFIER, 10, toBytes("overwritten"))
                .addColumn(FAMILY, OTHER_QUALIFIER, 30, DELETED_VALUE)
                .addColumn(FAMILY, OTHER_QUALIFIER, 10, DELETED_VALUE),
            new Delete(KEY)
                .addFamilyVersion(FAMILY, 30)
                .addColumn(FAMILY, QUALIFIER, 40)
                .addColumns(FAMILY, OTHER_QUALIFIER, 20));

    assertThat(runJob(IMPORTER, mutations)).containsExactly("revealed");
  }

  @ParameterizedTest
  @ValueSource(ints = {32_768, 40_000, 70_000})
  void versionMarkersRevealTheCellsOfAWideRow(int columnCount) throws IOException {
    Delete delete = new Delete(KEY);
    for (int index = 0; index < columnCount; index++) {
      delete.addColumn(FAMILY, toBytes(index), 20);
    }

    assertThat(runJob(IMPORTER, List.of(createPutOfTwoVersions(columnCount), delete)))
        .hasSize(columnCount)
        .containsOnly("revealed");
  }

  @ParameterizedTest
  @ValueSource(ints = {40_000, 65_536})
  void familyVersionMarkerRevealsTheCellsOfAWideRow(int columnCount) throws IOException {
    Delete delete = new Delete(KEY).addFamilyVersion(FAMILY, 20);

    assertThat(runJob(IMPORTER, List.of(createPutOfTwoVersions(columnCount), delete)))
        .hasSize(columnCount)
        .containsOnly("revealed");
  }

  private static Put createPutOfTwoVersions(int columnCount) {
    Put put = new Put(KEY);
    for (int index = 0; index < columnCount; index++) {
      put.addColumn(FAMILY, toBytes(index), 20, DELETED_VALUE);
      put.addColumn(FAMILY, toBytes(index), 10, toBytes("revealed"));
    }
    return put;
  }

  private static List<Mutation> createDeletedAndLiveRow() {
    return List.of(
        new Delete(KEY).addFamily(FAMILY, 20),
        new Put(KEY).addColumn(FAMILY, QUALIFIER, 10, DELETED_VALUE),
        new Put(NEXT_KEY).addColumn(FAMILY, QUALIFIER, 10, toBytes("live")));
  }

  /** Writes {@code mutations} to a new table, and returns its values in order. */
  private static List<String> runJob(String mapperClass, List<Mutation> mutations)
      throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    configuration.set("mapreduce.job.map.class", mapperClass);
    TableName name = TableName.valueOf("table" + tableCount++);
    try (Connection connection = ConnectionFactory.createConnection(configuration)) {
      connection
          .getAdmin()
          .createTable(
              TableDescriptorBuilder.newBuilder(name)
                  .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                  .setColumnFamily(ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY))
                  .build());
      try (BufferedMutator mutator = connection.getBufferedMutator(name)) {
        mutator.mutate(mutations);
      }
      List<String> values = new ArrayList<>();
      try (ResultScanner scanner = connection.getTable(name).getScanner(new Scan())) {
        for (Result result : scanner) {
          for (Cell cell : result.rawCells()) {
            values.add(Bytes.toString(CellUtil.cloneValue(cell)));
          }
        }
      }
      return values;
    }
  }
}
