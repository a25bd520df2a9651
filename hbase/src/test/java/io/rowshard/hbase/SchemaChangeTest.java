package io.rowshard.hbase;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.rowshard.cli.LocalCluster;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Condition;
import io.rowshard.client.FlushException;
import io.rowshard.client.Permission;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.SchemaAdmin.EncodedSchema;
import io.rowshard.client.SchemaRow;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableState;
import io.rowshard.hbase.Schemas.TableVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.InvalidFamilyOperationException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.CheckAndMutate;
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
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Schema changes that fail, are interrupted or run concurrently, and schemas after a restore. */
@NeedsHBaseRuntime
final class SchemaChangeTest {
  private static final byte[] KEY = Bytes.toBytes("key");
  private static final byte[] FAMILY = Bytes.toBytes("f");
  private static final byte[] OTHER_FAMILY = Bytes.toBytes("f1");

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Connection connection;
  private static Admin admin;
  private static RowshardClient client;
  private static Schemas schemas;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestClusters.buildCluster(directory);
    cluster.start();
    connection = openConnection();
    admin = connection.getAdmin();
    client = RowshardClient.connect(cluster.getBootstrapServers());
    schemas = new Schemas(client);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster unusedCluster = cluster;
        RowshardClient unusedClient = client;
        Connection unusedConnection = connection) {
      // Closes whichever were opened.
    }
  }

  @Test
  void refusedChangeDeletesNoCell() throws IOException {
    TableName name = createTable("refused", FAMILY, OTHER_FAMILY);
    TableDescriptor oversized =
        TableDescriptorBuilder.newBuilder(createDescriptor(name, FAMILY))
            .setValue(KEY, new byte[11 << 20])
            .build();
    assertThatThrownBy(() -> admin.modifyTable(oversized)).hasMessageContaining("limit");
    assertThat(admin.getDescriptor(name).getColumnFamilyCount()).isEqualTo(2);
    assertThat(readRow(name).size()).isEqualTo(2);
  }

  @Test
  void concurrentDeletionsKeepTheLastFamily() throws Exception {
    TableName name = createTable("concurrent", FAMILY, OTHER_FAMILY);
    var first = startCall(() -> admin.deleteColumnFamily(name, FAMILY));
    var second = startCall(() -> admin.deleteColumnFamily(name, OTHER_FAMILY));

    assertThat(Stream.concat(first.get().stream(), second.get().stream()))
        .singleElement()
        .isInstanceOf(InvalidFamilyOperationException.class);
    assertThat(readRow(name).getNoVersionMap().keySet())
        .containsExactly(first.get().isPresent() ? FAMILY : OTHER_FAMILY);
  }

  @Test
  void repeatedCallCompletesTheDeletionOfAWideRow() throws IOException {
    TableName name = createTable("interrupted", FAMILY, OTHER_FAMILY);
    Put wideRow = new Put(KEY);
    for (int index = 0; index < 70_000; index++) {
      wideRow.addColumn(FAMILY, Bytes.toBytes(index), index, KEY);
    }
    connection.getTable(name).put(wideRow);
    commitDeletion(name);
    assertThat(admin.getDescriptor(name).hasColumnFamily(FAMILY)).isFalse();
    assertThat(readRow(name).size()).isEqualTo(1);

    admin.deleteColumnFamily(name, FAMILY);

    assertThat(client.get("interrupted", KEY).orElseThrow().getColumns()).hasSize(1);
    assertThatThrownBy(() -> admin.deleteColumnFamily(name, FAMILY))
        .isInstanceOf(InvalidFamilyOperationException.class);
  }

  @Test
  void purgeNamesAnUnfinishedDeletionAlsoInARestoredTable() throws IOException {
    commitDeletion(createTable("pending", FAMILY, OTHER_FAMILY));
    client.admin().createSnapshot("pending", List.of("pending"));
    client.admin().restoreSnapshot("pending", "pending", "pending_copy");
    client.admin().deleteSnapshot("pending");

    client.admin().startPurge("pending_copy");
    assertThatThrownBy(() -> client.admin().finishPurge("pending_copy", progress -> {}))
        .hasMessageContaining("HBase families [f]");
  }

  @Test
  void familyAddedDuringItsDeletionHasOnlyNewCells() throws IOException {
    TableName name = createTable("added_again", FAMILY, OTHER_FAMILY);
    FamilyDeletion delayedDeletion = commitDeletion(name);

    admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(FAMILY));
    assertThat(readRow(name).containsColumn(FAMILY, KEY)).isFalse();
    connection.getTable(name).put(createPut(FAMILY));
    delayedDeletion.completeDeletion();

    assertThat(readRow(name).getValue(FAMILY, KEY)).isEqualTo(KEY);
  }

  @Test
  void delayedDeleteKeepsACellWithAnotherTimestamp() throws Exception {
    assertCellSurvivesDelayedDelete("other_timestamp", 2, /* deletesRow= */ true);
  }

  @Test
  void delayedDeleteKeepsACellWithTheOldTimestamp() throws Exception {
    assertCellSurvivesDelayedDelete("old_timestamp", 1, /* deletesRow= */ false);
  }

  @Test
  void delayedDeleteKeepsACellWithTheOldTimestampInADeletedRow() throws Exception {
    assertCellSurvivesDelayedDelete("deleted_row", 1, /* deletesRow= */ true);
  }

  @Test
  void bufferedRowDoesNotReachADeletedFamily() throws IOException {
    TableName name = createTable("buffered", FAMILY, OTHER_FAMILY);
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator =
            lingering.getBufferedMutator(
                new BufferedMutatorParams(name).listener((failure, source) -> {}))) {
      mutator.mutate(createPut(FAMILY));
      admin.deleteColumnFamily(name, FAMILY);
    }
    assertThat(readRow(name).containsColumn(FAMILY, KEY)).isFalse();
  }

  @Test
  void deletionFailsOnlyTheBufferedRowsOfItsFamily() throws IOException {
    TableName name = createTable("mixed", FAMILY, OTHER_FAMILY);
    byte[] counter = Bytes.toBytes("counter");
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator = lingering.getBufferedMutator(name)) {
      for (int index = 0; index < 20; index++) {
        mutator.mutate(new Increment(KEY).addColumn(OTHER_FAMILY, counter, 1));
        mutator.mutate(
            new Increment(KEY).addColumn(OTHER_FAMILY, counter, 100).addColumn(FAMILY, counter, 1));
        mutator.mutate(new Delete(KEY).addFamily(OTHER_FAMILY).addFamily(FAMILY));
      }
      admin.deleteColumnFamily(name, FAMILY);

      assertThat(catchFlushFailures(mutator))
          .hasSize(40)
          .hasOnlyElementsOfType(NoSuchColumnFamilyException.class)
          .allSatisfy(cause -> assertThat(cause).hasMessageContaining("prefix 'f:'"));
    }
    assertThat(readRow(name).getValue(OTHER_FAMILY, counter)).isEqualTo(Bytes.toBytes(20L));
  }

  @Test
  void bufferedRowFailsOnlyWhileItsTableIsDisabled() throws IOException {
    TableName name = createTable("disabled", FAMILY);
    try (Connection first = openLingeringConnection();
        Connection second = openLingeringConnection();
        BufferedMutator early = first.getBufferedMutator(name);
        BufferedMutator late = second.getBufferedMutator(name)) {
      early.mutate(new Delete(KEY));
      late.mutate(new Put(KEY).addColumn(FAMILY, FAMILY, KEY));

      admin.disableTable(name);
      assertThat(catchFlushFailures(early).get(0))
          .isInstanceOf(TableNotEnabledException.class)
          .hasMessageContaining("has been disabled");
      client.write(new io.rowshard.client.Put("disabled", KEY).add("f:native", KEY)).join();
      admin.enableTable(name);
    }
    assertThat(readRow(name).size()).isEqualTo(3);
  }

  @Test
  void fencesAboveTheLimitStillRefuseOldWritesAndAreNotRestored() throws IOException {
    TableName name = createTable("fenced", FAMILY);
    TableState state = schemas.loadTable(name).state();
    var schema = new EncodedSchema(state.schema(), /* columnPrefixes= */ List.of());
    List<byte[]> prefixes =
        IntStream.range(0, 100).mapToObj(index -> Bytes.toBytes(index + ":")).toList();
    client.getSchemaAdmin().replaceSchema(state, schema, null, prefixes);
    client.admin().createSnapshot("fenced", List.of("fenced"));
    client.admin().restoreSnapshot("fenced", "fenced", "unfenced");
    var fenced = new io.rowshard.client.Put("fenced", KEY).add("0:q", KEY);
    var unfenced = new io.rowshard.client.Put("unfenced", KEY).add("0:q", KEY);
    fenced.setTableVersion(state.version());
    unfenced.setTableVersion(state.version());

    try (RowshardClient writer = RowshardClient.connect(cluster.getBootstrapServers())) {
      writer.write(unfenced).join();
      assertThatThrownBy(writer.write(fenced)::join).hasMessageContaining("have been deleted");
      assertThatThrownBy(writer::flush).isInstanceOf(FlushException.class);
    }
  }

  @Test
  void readsIncludeAFamilyThatTheCachedDescriptorLacks() throws IOException {
    TableName name = createTable("filtered", FAMILY);
    byte[] qualifier = Bytes.toBytes("q");
    try (Connection other = openConnection()) {
      other.getAdmin().addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY));
      other.getTable(name).put(createPut(OTHER_FAMILY).addColumn(OTHER_FAMILY, qualifier, KEY));
      other.getTable(name).put(new Put(Bytes.toBytes("a")).addColumn(OTHER_FAMILY, KEY, KEY));
    }
    Table table = connection.getTable(name);
    var filter = new ColumnPrefixFilter(qualifier);

    assertThat(table.get(new Get(KEY).setFilter(filter)).size()).isEqualTo(1);
    assertThat(table.exists(new Get(KEY).setFilter(filter))).isTrue();
    try (ResultScanner scanner = table.getScanner(new Scan().setFilter(filter).setLimit(1))) {
      assertThat(scanner.next(2)).extracting(Result::getRow).containsExactly(KEY);
    }
    assertThat(table.get(new Get(KEY).setMaxResultsPerColumnFamily(1)).size()).isEqualTo(2);
    assertThat(table.get(new Get(KEY).setFilter(new FirstKeyOnlyFilter())).getValue(FAMILY, KEY))
        .isEqualTo(KEY);
  }

  @Test
  void tableIsNeverVisibleWithoutItsDescriptor() throws Exception {
    TableName name = TableName.valueOf("created");
    TableDescriptor initial = createDescriptor(name, FAMILY);
    var creation = startCall(() -> admin.createTable(initial, FAMILY, KEY, 100));
    while (!creation.isDone() && !admin.tableExists(name)) {
      Thread.onSpinWait();
    }
    assertThat(admin.getDescriptor(name)).isEqualTo(initial);
    admin.modifyTable(createDescriptor(name, FAMILY, OTHER_FAMILY));
    assertThat(creation.get()).isEmpty();
    assertThat(admin.getDescriptor(name).getColumnFamilyCount()).isEqualTo(2);
  }

  @Test
  void restoredTableHasTheDescriptorOfItsSnapshot() throws IOException {
    TableName name = createTable("original", FAMILY);
    client.admin().createSnapshot("monday", List.of("original"));
    admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY));
    TableName copy = TableName.valueOf("copy");
    saveVersion2Descriptor(createDescriptor(copy, OTHER_FAMILY), 1_000_000);

    client.admin().restoreSnapshot("monday", "original", "copy");

    assertThatThrownBy(() -> connection.getTable(copy).put(createPut(OTHER_FAMILY)))
        .isInstanceOf(NoSuchColumnFamilyException.class);
    assertThat(admin.getDescriptor(copy)).isEqualTo(createDescriptor(copy, FAMILY));
  }

  @Test
  void descriptorOfFormatVersion2SurvivesARestoreAndMovesIntoItsTable() throws IOException {
    TableName name = TableName.valueOf("version2");
    TableDescriptor expected = createDescriptor(name, FAMILY);
    client.admin().createTable("version2", List.of());
    saveVersion2Descriptor(expected, schemas.loadTable(name).getTableId());
    client.admin().createSnapshot("tuesday", List.of("version2"));
    client.admin().dropTable("version2");
    client.admin().restoreSnapshot("tuesday", "version2", "version2");

    admin.modifyTable(admin.getDescriptor(name));
    client.admin().dropTable(SchemaRow.TABLE);

    assertThat(admin.getDescriptor(name)).isEqualTo(expected);
  }

  @Test
  void version2TableRestoredUnderANewNameRejectsAnUnknownFamily() throws IOException {
    TableName copy = TableName.valueOf("new_name");
    restoreVersion2Table(copy);

    connection.getTable(copy).put(createPut(FAMILY));
    assertThatThrownBy(() -> connection.getTable(copy).put(createPut(OTHER_FAMILY)))
        .isInstanceOf(NoSuchColumnFamilyException.class);
  }

  @Test
  void version2TableRestoredUnderADeletedNameKeepsItsFamilies() throws IOException {
    TableName copy = TableName.valueOf("deleted_name");
    createVersion2Table(copy, OTHER_FAMILY);
    admin.disableTable(copy);
    admin.deleteTable(copy);
    restoreVersion2Table(copy);

    assertThat(admin.getDescriptor(copy).getColumnFamilyNames()).containsExactly(FAMILY);
  }

  @Test
  void version2TableRestoredTwiceIgnoresALaterTableOfItsFirstName() throws IOException {
    restoreVersion2Table(TableName.valueOf("chain"));
    client.admin().dropTable("chain_source");
    createVersion2Table(TableName.valueOf("chain_source"), OTHER_FAMILY);

    client.admin().createSnapshot("chain", List.of("chain"));
    client.admin().restoreSnapshot("chain", "chain", "chain_copy");

    TableName copy = TableName.valueOf("chain_copy");
    assertThat(admin.getDescriptor(copy)).isEqualTo(createDescriptor(copy, FAMILY));
  }

  @Test
  void version2TableOfAnotherClusterTakesTheLatestDescriptorOfItsName() throws IOException {
    TableName name = TableName.valueOf("foreign");
    createVersion2Table(name, FAMILY);
    var row = new SchemaRow(client.get(SchemaRow.TABLE, name.getName()));
    var description = schemas.loadTable(name).state().description();
    var unlisted =
        new TableDescription(
            1_000_000, description.name(), description.options(), description.grants());

    assertThat(
            row.decodeSchema(new TableState(unlisted, 1, new byte[0], "foreign", 2_000_000, 0))
                .descriptor())
        .isEqualTo(TableDescriptorBuilder.toByteArray(createDescriptor(name, FAMILY)));
    assertThat(
            row.decodeSchema(new TableState(unlisted, 1, new byte[0], "foreign", 1_000_000, 0))
                .descriptor())
        .as("of a table that was not restored")
        .isEmpty();
  }

  /** A standby gets only the table's own schema. */
  @Test
  void restoredVersion2TableHasItsOwnSchema() throws IOException {
    TableName copy = TableName.valueOf("unmigrated");
    restoreVersion2Table(copy);

    assertThat(admin.getDescriptor(copy)).isEqualTo(createDescriptor(copy, FAMILY));
    assertThat(schemas.loadTable(copy).state().schema()).isNotEmpty();
  }

  @Test
  void version2TableGetsItsSchemaWhenTheSchemaTableIsRestoredLater() throws IOException {
    TableName copy = TableName.valueOf("early_copy");
    createVersion2Table(TableName.valueOf("early"), FAMILY);
    client.admin().createSnapshot("early", List.of("early", SchemaRow.TABLE));
    client.admin().dropTable(SchemaRow.TABLE);
    client.admin().restoreSnapshot("early", "early", "early_copy");

    client.admin().restoreSnapshot("early", SchemaRow.TABLE, SchemaRow.TABLE);

    assertThat(schemas.loadTable(copy).state().schema()).isNotEmpty();
    assertThat(admin.getDescriptor(copy)).isEqualTo(createDescriptor(copy, FAMILY));
  }

  @Test
  void disabledVersion2TableIsRestoredAsDisabled() throws IOException {
    TableName name = TableName.valueOf("inactive");
    createVersion2Table(name, FAMILY);
    schemas.saveRow(
        new io.rowshard.client.Put(SchemaRow.TABLE, name.getName())
            .add("disabled@" + schemas.loadTable(name).getTableId(), Bytes.toBytes(true)));

    client.admin().createSnapshot("inactive", List.of("inactive"));
    client.admin().restoreSnapshot("inactive", "inactive", "inactive_copy");

    assertThat(admin.isTableDisabled(TableName.valueOf("inactive_copy"))).isTrue();
  }

  @Test
  void pendingWriteFailsIfTheFamilyOfItsConditionIsDeleted() throws IOException {
    TableName name = createTable("condition", FAMILY, OTHER_FAMILY);
    var put = new io.rowshard.client.Put("condition", KEY).add("f1:new", KEY);
    put.condition(Condition.isAbsent(Cells.toColumn(FAMILY, KEY)));
    put.setTableVersion(schemas.loadTable(name).state().version());

    admin.deleteColumnFamily(name, FAMILY);

    try (RowshardClient writer = RowshardClient.connect(cluster.getBootstrapServers())) {
      assertThatThrownBy(writer.write(put)::join).hasMessageContaining("prefix 'f:'");
      assertThatThrownBy(writer::flush).isInstanceOf(FlushException.class);
    }
    assertThat(readRow(name).size()).isEqualTo(1);
  }

  @Test
  void conditionsMayTestAFamilyWhoseDeletionIsPendingInTheCachedSchema() throws IOException {
    TableName name = createTable("condition_added", FAMILY, OTHER_FAMILY);
    FamilyDeletion deletion = commitDeletion(name);
    try (Connection stale = openConnection()) {
      Table table = stale.getTable(name);
      Put put = createPut(OTHER_FAMILY);
      table.put(put);
      deletion.completeDeletion();
      admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(FAMILY));
      connection.getTable(name).put(createPut(FAMILY));

      var filter = new SingleColumnValueFilter(FAMILY, KEY, CompareOperator.EQUAL, KEY);
      assertThat(
              table.checkAndMutate(
                  List.of(
                      CheckAndMutate.newBuilder(KEY).ifEquals(FAMILY, KEY, KEY).build(put),
                      CheckAndMutate.newBuilder(KEY).ifMatches(filter).build(put))))
          .extracting(result -> result.isSuccess())
          .containsExactly(true, true);
    }
  }

  @Test
  void bufferedRowDoesNotReachADeletedFamilyAfterATruncation() throws IOException {
    TableName name = createTable("buffered_truncated", FAMILY, OTHER_FAMILY);
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator = lingering.getBufferedMutator(name)) {
      mutator.mutate(List.of(createPut(FAMILY), createPut(OTHER_FAMILY)));
      admin.deleteColumnFamily(name, FAMILY);
      admin.disableTable(name);
      admin.truncateTable(name, true);

      assertThat(catchFlushFailures(mutator))
          .singleElement()
          .isInstanceOf(NoSuchColumnFamilyException.class);
    }
    assertThat(readRow(name).getNoVersionMap().keySet()).containsExactly(OTHER_FAMILY);

    admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(FAMILY));
    connection.getTable(name).put(createPut(FAMILY));
    assertThat(readRow(name).size()).isEqualTo(2);
  }

  @Test
  void bufferedRowDoesNotReachATableThatIsCreatedAgainWithoutItsFamily() throws IOException {
    TableName name = createTable("buffered_created", FAMILY);
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator =
            lingering.getBufferedMutator(
                new BufferedMutatorParams(name).listener((failure, source) -> {}))) {
      mutator.mutate(createPut(FAMILY));
      admin.disableTable(name);
      admin.deleteTable(name);
      admin.createTable(createDescriptor(name, OTHER_FAMILY));
    }
    assertThat(readRow(name).isEmpty()).isTrue();
  }

  @Test
  void restoredTableAcceptsOnlyTheBufferedRowsOfItsFamilies() throws IOException {
    TableName name = createTable("buffered_restored", FAMILY);
    client.admin().createSnapshot("one_family", List.of("buffered_restored"));
    admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY));
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator = lingering.getBufferedMutator(name)) {
      mutator.mutate(
          List.of(
              new Delete(KEY),
              new Increment(KEY).addColumn(FAMILY, KEY, 1),
              new Increment(KEY).addColumn(FAMILY, KEY, 100).addColumn(OTHER_FAMILY, KEY, 1),
              new Delete(KEY).addFamily(FAMILY).addFamily(OTHER_FAMILY),
              new Delete(KEY, 1),
              new Delete(KEY).addFamily(FAMILY, 1),
              new Increment(KEY).addColumn(FAMILY, KEY, 1)));
      client.admin().dropTable("buffered_restored");
      client.admin().restoreSnapshot("one_family", "buffered_restored", "buffered_restored");

      assertThat(catchFlushFailures(mutator))
          .hasSize(2)
          .hasOnlyElementsOfType(NoSuchColumnFamilyException.class);
    }
    assertThat(readRow(name).size()).isEqualTo(1);
    assertThat(readRow(name).getValue(FAMILY, KEY)).isEqualTo(Bytes.toBytes(2L));
  }

  @Test
  void bufferedRowDoesNotReachARestoredVersion2TableWithoutItsFamily() throws IOException {
    TableName name = TableName.valueOf("buffered_version2");
    schemas.createSchemaTable();
    createVersion2Table(name, FAMILY);
    client.admin().createSnapshot("old_schema", List.of("buffered_version2"));
    admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY));
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator =
            lingering.getBufferedMutator(
                new BufferedMutatorParams(name).listener((failure, source) -> {}))) {
      mutator.mutate(createPut(OTHER_FAMILY));
      client.admin().dropTable("buffered_version2");
      client.admin().restoreSnapshot("old_schema", "buffered_version2", "buffered_version2");
    }
    assertThat(client.get("buffered_version2", KEY)).isEmpty();
  }

  @Test
  void truncatedTableAcceptsOnlyTheBufferedRowsOfItsFamilies() throws IOException {
    TableName name = createTable("buffered_replaced", FAMILY, OTHER_FAMILY);
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator = lingering.getBufferedMutator(name)) {
      mutator.mutate(List.of(createPut(FAMILY), createPut(OTHER_FAMILY)));
      client.admin().dropTable("buffered_replaced");
      admin.createTable(createDescriptor(name, KEY));
      admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY));
      admin.disableTable(name);
      admin.truncateTable(name, false);

      assertThat(catchFlushFailures(mutator))
          .singleElement()
          .isInstanceOf(NoSuchColumnFamilyException.class);
    }
    assertThat(readRow(name).getNoVersionMap().keySet()).containsExactly(OTHER_FAMILY);
  }

  @Test
  void callsThatFoundNoTableDoNotReachALaterTable() throws IOException {
    TableName name = TableName.valueOf("missing");
    List<Throwable> failures = new ArrayList<>();
    try (Connection lingering = openLingeringConnection();
        BufferedMutator mutator =
            lingering.getBufferedMutator(
                new BufferedMutatorParams(name)
                    .listener((failure, source) -> failures.addAll(failure.getCauses())));
        ResultScanner scanner = lingering.getTable(name).getScanner(FAMILY)) {
      mutator.mutate(createPut(FAMILY));
      admin.createTable(createDescriptor(name, OTHER_FAMILY));

      assertThatThrownBy(scanner::next).isInstanceOf(TableNotFoundException.class);
    }
    assertThat(failures).singleElement().isInstanceOf(TableNotFoundException.class);
    assertThat(readRow(name).isEmpty()).isTrue();
  }

  @Test
  void scanThatFoundNoTableCannotExcludeItsStartRow() throws IOException {
    TableName name = TableName.valueOf("scanned_early");
    Table table = connection.getTable(name);
    Scan scan = new Scan().withStartRow(KEY);
    assertThatThrownBy(table.getScanner(scan)::next).isInstanceOf(TableNotFoundException.class);
    createTable("scanned_early", FAMILY);

    assertThatThrownBy(() -> table.getScanner(scan.withStartRow(KEY, false)))
        .hasMessageContaining("start_row=key");
  }

  @Test
  void listingOmitsATableWithoutADescriptor() throws IOException {
    TableName name = createTable("listed", FAMILY);
    client.admin().createTable("listed_native", List.of());
    assertThat(admin.listTableDescriptors(Pattern.compile("listed.*")))
        .containsExactly(createDescriptor(name, FAMILY));
  }

  @Test
  void truncationKeepsTheGrantsAndIgnoresADelayedDrop() throws IOException {
    TableName name = createTable("truncated", FAMILY);
    client.admin().grant("truncated", "worker", Set.of(Permission.READ));
    admin.disableTable(name);
    TableVersion disabled = schemas.loadTable(name);

    admin.truncateTable(name, false);
    client.getSchemaAdmin().dropTable(disabled.state());

    assertThat(readRow(name).isEmpty()).isTrue();
    TableDescription table = schemas.loadTable(name).state().description();
    assertThat(table.grants()).containsEntry("worker", Set.of(Permission.READ));
  }

  /**
   * One connection's deletes arrive after another has completed the deletion and added the family.
   */
  private static void assertCellSurvivesDelayedDelete(
      String text, long timestampMillis, boolean deletesRow) throws Exception {
    TableName name = TableName.valueOf(text);
    admin.createTable(createDescriptor(name, FAMILY, OTHER_FAMILY));
    Table table = connection.getTable(name);
    table.put(new Put(KEY).addColumn(FAMILY, KEY, 1, KEY));
    FamilyDeletion deletion = commitDeletion(name);
    ClientConfig config =
        ClientConfig.builder()
            .bootstrapServers(cluster.getBootstrapServers())
            .linger(Duration.ofSeconds(200))
            .deliveryTimeout(Duration.ofSeconds(600))
            .build();
    try (RowshardClient lingering = RowshardClient.connect(config)) {
      var delayed =
          new FamilyDeletion(
              lingering, schemas, deletion.table(), deletion.family(), deletion.deletionId());
      var call = startCall(delayed::completeDeletion);
      while (!call.isDone() && lingering.getMetrics().getBufferedBytes() == 0) {
        Thread.sleep(10);
      }
      if (deletesRow) {
        table.delete(new Delete(KEY));
      }
      deletion.completeDeletion();
      admin.addColumnFamily(name, ColumnFamilyDescriptorBuilder.of(FAMILY));
      table.put(new Put(KEY).addColumn(FAMILY, KEY, timestampMillis, KEY));
      assertThat(call).isNotDone();
      assertThatThrownBy(lingering::flush).hasMessageContaining("prefix 'f:'");
      assertThat(call.get()).isEmpty();
    }
    assertThat(readRow(name).getValue(FAMILY, KEY)).isEqualTo(KEY);
  }

  /** Commits the deletion of {@link #FAMILY}, as a caller does that then pauses or crashes. */
  private static FamilyDeletion commitDeletion(TableName name) throws IOException {
    TableVersion table = schemas.loadTable(name);
    Schema schema =
        schemas
            .commitChange(
                table,
                id -> table.getSchema().withDescriptor(createDescriptor(name, OTHER_FAMILY), id),
                encoded ->
                    client
                        .getSchemaAdmin()
                        .replaceSchema(
                            table.state(), encoded, null, List.of(Cells.getFamilyStart(FAMILY))))
            .orElseThrow();
    Bytes family = new Bytes(FAMILY);
    return new FamilyDeletion(
        client, schemas, table, family, requireNonNull(schema.deletionIdsByFamily().get(family)));
  }

  /** Restores a table that has {@link #FAMILY} in a version 2 descriptor as {@code target}. */
  private static void restoreVersion2Table(TableName target) throws IOException {
    String source = target + "_source";
    createVersion2Table(TableName.valueOf(source), FAMILY);
    client.admin().createSnapshot(source, List.of(source, SchemaRow.TABLE));
    client.admin().restoreSnapshot(source, source, target.getNameAsString());
  }

  private static void createVersion2Table(TableName name, byte[] family) throws IOException {
    client.admin().createTable(name.getNameAsString(), List.of());
    saveVersion2Descriptor(createDescriptor(name, family), schemas.loadTable(name).getTableId());
  }

  private static void saveVersion2Descriptor(TableDescriptor descriptor, int tableId)
      throws IOException {
    schemas.createSchemaTable(); // Another test may have dropped it.
    schemas.saveRow(
        new io.rowshard.client.Put(SchemaRow.TABLE, descriptor.getTableName().getName())
            .add("descriptor@" + tableId, TableDescriptorBuilder.toByteArray(descriptor)));
  }

  /** Runs {@code call} on a new thread. The result is its failure, if any. */
  private static FutureTask<Optional<Throwable>> startCall(ThrowingCallable call) {
    var task = new FutureTask<>(() -> Optional.ofNullable(Assertions.catchThrowable(call)));
    new Thread(task).start();
    return task;
  }

  /** Creates a table whose row {@link #KEY} has one cell in each family. */
  private static TableName createTable(String text, byte[]... families) throws IOException {
    TableName name = TableName.valueOf(text);
    admin.createTable(createDescriptor(name, families));
    for (byte[] family : families) {
      connection.getTable(name).put(createPut(family));
    }
    return name;
  }

  private static TableDescriptor createDescriptor(TableName name, byte[]... families) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamilies(Stream.of(families).map(ColumnFamilyDescriptorBuilder::of).toList())
        .build();
  }

  private static Put createPut(byte[] family) {
    return new Put(KEY).addColumn(family, KEY, KEY);
  }

  private static Result readRow(TableName name) throws IOException {
    return connection.getTable(name).get(new Get(KEY));
  }

  private static List<Throwable> catchFlushFailures(BufferedMutator mutator) {
    return assertThrows(RetriesExhaustedWithDetailsException.class, mutator::flush).getCauses();
  }

  private static Connection openLingeringConnection() throws IOException {
    Configuration configuration = new Configuration(connection.getConfiguration());
    configuration.setInt(RowshardConnection.LINGER_KEY, 200_000);
    configuration.setInt(HConstants.HBASE_CLIENT_OPERATION_TIMEOUT, 600_000);
    return ConnectionFactory.createConnection(configuration);
  }

  private static Connection openConnection() throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", RowshardConnection.class.getName());
    configuration.set(RowshardConnection.BOOTSTRAP_SERVERS_KEY, cluster.getBootstrapServers());
    return ConnectionFactory.createConnection(configuration);
  }
}
