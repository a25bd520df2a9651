package io.rowshard.testing.process;

import static io.rowshard.testing.process.Fixtures.UNBOUNDED;
import static io.rowshard.testing.process.Fixtures.readRows;
import static io.rowshard.testing.process.UpgradeDataset.EXPIRED_TABLE;
import static io.rowshard.testing.process.UpgradeDataset.MIXED_TABLE;
import static io.rowshard.testing.process.UpgradeDataset.RECREATED_TABLE;
import static io.rowshard.testing.process.UpgradeDataset.RETAINED_TABLE;
import static io.rowshard.testing.process.UpgradeDataset.ROUND_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.rowshard.client.Admin;
import io.rowshard.client.Append;
import io.rowshard.client.Change;
import io.rowshard.client.ChangeBatch;
import io.rowshard.client.ChangeCursor;
import io.rowshard.client.ChangeReader;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Permission;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableDescription;
import io.rowshard.client.WriteResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this release on the directories of a cluster that an earlier release wrote until a
 * SIGKILL.
 */
@Isolated
final class UpgradeTest {
  /** The fixture's metadata records the nodes' addresses. */
  private static final int BASE_PORT = 24_000;

  private static final int FINALIZATION_ROUND = ROUND_COUNT + ROUND_COUNT / 2;

  private static final List<String> TABLES =
      List.of(EXPIRED_TABLE, MIXED_TABLE, RECREATED_TABLE, RETAINED_TABLE);

  /** A mutation with an idempotency key, and the value of its column just after it. */
  private record KeyedWrite(Mutation mutation, Optional<Long> counterValue) {}

  /** The expected cells by table, row key and column. A deleted row has no cells. */
  private final Map<String, Map<byte[], Map<byte[], byte[]>>> expectedTables = new HashMap<>();

  private final List<KeyedWrite> keyedWrites = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"07e0e70", "0793b80", "a0193c9c", "1a56ca9f", "cb8e53ed"})
  void opensEveryRowAndIdempotencyKey(String release, @TempDir Path directory) throws Exception {
    unpackFixture(release, directory);
    for (int round = 0; round < ROUND_COUNT; round++) {
      UpgradeDataset.createMutations(round).forEach(this::applyToModel);
    }

    try (TestCluster cluster =
            TestCluster.start(directory, BASE_PORT, 4, TestCluster.Routing.DIRECT, Map.of());
        RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      assertMetadata(client.admin());
      if (release.equals("cb8e53ed")) {
        client.admin().confirmTime(); // Cluster version 2 waits for that after a long outage.
      } else if (!release.equals(
          "07e0e70")) { // It stored no expiry time, so expiry starts at the present.
        expireObsoleteRows(client);
      }
      assertContent(client);
      client.admin().waitUntilReplicated();

      // Compactions merge the old runs with new ones, and the last round stays in the logs.
      for (int round = ROUND_COUNT; round < 2 * ROUND_COUNT; round++) {
        assertThat(client.admin().getUpgradeStatus().isFinalized())
            .isEqualTo(round > FINALIZATION_ROUND);
        if (round == FINALIZATION_ROUND) {
          client.admin().finalizeUpgrade();
          assertContent(client);
        }
        TABLES.forEach(client.admin()::flushTable);
        List<Mutation> mutations = UpgradeDataset.createMutations(round);
        assertThat(writeAll(client, mutations)).noneMatch(WriteResult::isDuplicate);
        mutations.forEach(this::applyToModel);
      }
      cluster.kill(cluster.getNodes());
      cluster.start(cluster.getNodes());

      assertMetadata(client.admin());
      assertContent(client);
      cluster.checkNoProcessFailed();
    }
  }

  /** The finalization falls into the catch-up of version 1, which would take years. */
  @Test
  void noReadReturnsARowThatExpiredDuringTheOutage(@TempDir Path directory) throws Exception {
    unpackFixture("a0193c9c", directory);

    try (TestCluster cluster =
            TestCluster.start(directory, BASE_PORT, 4, TestCluster.Routing.DIRECT, Map.of());
        RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      client.admin().finalizeUpgrade();
      assertThatThrownBy(() -> readRows(client.scan(EXPIRED_TABLE, UNBOUNDED, UNBOUNDED)))
          .isInstanceOfSatisfying(
              RowshardException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.TIME_UNCONFIRMED));

      client.admin().confirmTime();

      assertThat(readRows(client.scan(EXPIRED_TABLE, UNBOUNDED, UNBOUNDED))).isEmpty();
    }
  }

  @Test
  void storedCursorContinuesAcrossTheFinalization(@TempDir Path directory) throws Exception {
    unpackFixture("cb8e53ed", directory);
    ChangeCursor cursor =
        ChangeCursor.fromByteArray(
            Files.readAllBytes(directory.resolve(StreamUpgradeDataset.CURSOR_FILE)));

    try (TestCluster cluster =
            TestCluster.start(directory, BASE_PORT, 4, TestCluster.Routing.DIRECT, Map.of());
        RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      int roundCount = StreamUpgradeDataset.ROUND_COUNT;
      assertChanges(client, cursor, roundCount);

      client.admin().finalizeUpgrade();
      // All rounds but the last are replays, which must have no effect.
      for (int round = 0; round <= roundCount; round++) {
        StreamUpgradeDataset.writeRound(client, round);
      }

      assertChanges(client, cursor, roundCount + 1);
      assertThat(client.admin().listQuotas())
          .isEqualTo(Map.of(StreamUpgradeDataset.TABLE, StreamUpgradeDataset.QUOTA));
      assertThat(client.admin().listSettings()).isEqualTo(StreamUpgradeDataset.SETTINGS);
      cluster.checkNoProcessFailed();
    }
  }

  /** Asserts that each row's counter rises from 2 to {@code roundCount} after {@code cursor}. */
  private static void assertChanges(RowshardClient client, ChangeCursor cursor, int roundCount) {
    Map<String, List<Long>> valuesByRow = new HashMap<>();
    try (ChangeReader reader = client.openChangeReader(cursor)) {
      Waits.waitUntil(
          "the reader has caught up",
          () -> {
            ChangeBatch batch = reader.pollChanges(Duration.ofMillis(100));
            for (Change change : batch.getChanges()) {
              valuesByRow
                  .computeIfAbsent(new String(change.getRowKey(), UTF_8), key -> new ArrayList<>())
                  .add(change.applyTo(null).getLong("counter"));
            }
            return batch.getWatermarkMillis() > 0;
          });
    }
    assertThat(valuesByRow.values())
        .hasSize(StreamUpgradeDataset.ROW_COUNT)
        .containsOnly(LongStream.rangeClosed(2, roundCount).boxed().toList());
  }

  private static void unpackFixture(String release, Path directory) throws Exception {
    String fixture = "src/test/resources/upgrade/" + release + ".tar.gz";
    Process tar = new ProcessBuilder("tar", "-xzf", fixture, "-C", directory.toString()).start();
    assertThat(tar.waitFor()).as("exit code of tar").isZero();
  }

  /**
   * No node has measured the years since the SIGKILL, so expiry resumes at the stored time, and
   * must not have removed the rows yet. They are seconds old at that time only if their timestamps
   * are intact. A read of them waits for expiry to catch up, unless they outlive those years.
   */
  private static void expireObsoleteRows(RowshardClient client) throws InterruptedException {
    client.admin().alterTable(EXPIRED_TABLE, UpgradeDataset.RETAINED_OPTIONS);
    List<Row> rows = readRows(client.scan(EXPIRED_TABLE, UNBOUNDED, UNBOUNDED));
    assertThat(rows)
        .map(row -> new String(row.getKey(), UTF_8))
        .containsExactly("flushed", "unflushed");
    assertThat(rows)
        .map(
            row -> Instant.ofEpochMilli(row.getTimestamp("obsolete")).truncatedTo(ChronoUnit.HOURS))
        .containsOnly(Instant.parse("2020-01-01T00:00:00Z"));
    client
        .admin()
        .alterTable(
            EXPIRED_TABLE, UpgradeDataset.EXPIRED_OPTIONS.withTimeToLive(Duration.ofSeconds(1)));
    for (int count = 0;
        count < 600 && client.get(EXPIRED_TABLE, rows.get(1).getKey()).isPresent();
        count++) {
      Thread.sleep(100);
    }
    client.admin().alterTable(EXPIRED_TABLE, UpgradeDataset.EXPIRED_OPTIONS);
  }

  private static void assertMetadata(Admin admin) {
    assertThat(admin.listTables())
        .filteredOn(table -> !table.name().equals(StreamUpgradeDataset.TABLE))
        .extracting(TableDescription::name, TableDescription::options, TableDescription::grants)
        .containsExactly(
            tuple(EXPIRED_TABLE, UpgradeDataset.EXPIRED_OPTIONS, Map.of()),
            tuple(MIXED_TABLE, UpgradeDataset.MIXED_OPTIONS, Map.of()),
            tuple(RECREATED_TABLE, UpgradeDataset.MIXED_OPTIONS, Map.of()),
            tuple(
                RETAINED_TABLE,
                UpgradeDataset.RETAINED_OPTIONS,
                Map.of(UpgradeDataset.READER_IDENTITY, Set.of(Permission.READ))));
    assertThat(admin.listRanges(MIXED_TABLE))
        .extracting(range -> new String(range.startKey(), UTF_8))
        .containsExactly("", UpgradeDataset.INITIAL_SPLIT_KEY, UpgradeDataset.LATER_SPLIT_KEY);
  }

  /** Repeats the keyed writes first, so that the rows also prove that they had no effect. */
  private void assertContent(RowshardClient client) {
    List<WriteResult> results =
        writeAll(client, keyedWrites.stream().map(KeyedWrite::mutation).toList());
    assertThat(results).isNotEmpty().allMatch(WriteResult::isDuplicate);
    for (int index = 0; index < results.size(); index++) {
      KeyedWrite write = keyedWrites.get(index);
      if (write.mutation() instanceof Increment increment) {
        assertThat(write.counterValue())
            .as("result of %s", increment)
            .contains(results.get(index).getLong(increment.getColumn(0)));
      }
    }
    TABLES.forEach(table -> assertRows(client, table));
  }

  private void assertRows(RowshardClient client, String table) {
    List<Row> expectedRows = new ArrayList<>();
    getExpectedRows(table)
        .forEach(
            (key, cells) -> {
              Optional<Row> expected = toRow(key, cells);
              assertThat(client.get(table, key)).as("get of table=%s", table).isEqualTo(expected);
              expected.ifPresent(expectedRows::add);
            });
    assertThat(readRows(client.scan(table, UNBOUNDED, UNBOUNDED)))
        .as("scan of table=%s", table)
        .isEqualTo(expectedRows);
  }

  private void applyToModel(Mutation mutation) {
    Map<byte[], byte[]> cells =
        getExpectedRows(mutation.getTable())
            .computeIfAbsent(mutation.getRowKey(), key -> new TreeMap<>(Arrays::compareUnsigned));
    if (mutation instanceof Delete && mutation.getColumnCount() == 0) {
      cells.clear();
    }
    for (int index = 0; index < mutation.getColumnCount(); index++) {
      byte[] column = mutation.getColumn(index);
      byte[] operand = mutation.getValue(index);
      if (mutation instanceof Delete) {
        cells.remove(column);
      } else if (mutation instanceof Append) {
        cells.merge(column, operand, Bytes::concat);
      } else if (mutation instanceof Increment) {
        cells.merge(column, operand, UpgradeTest::addCounters);
      } else {
        cells.put(column, operand);
      }
    }
    if (mutation.getIdempotencyKey() != null) {
      keyedWrites.add(
          new KeyedWrite(
              mutation,
              mutation instanceof Increment
                  ? Optional.of(Longs.fromByteArray(cells.get(mutation.getColumn(0))))
                  : Optional.empty()));
    }
  }

  private Map<byte[], Map<byte[], byte[]>> getExpectedRows(String table) {
    return expectedTables.computeIfAbsent(table, name -> new TreeMap<>(Arrays::compareUnsigned));
  }

  private static byte[] addCounters(byte[] left, byte[] right) {
    return Longs.toByteArray(Longs.fromByteArray(left) + Longs.fromByteArray(right));
  }

  private static Optional<Row> toRow(byte[] key, Map<byte[], byte[]> cells) {
    return cells.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Row(
                key, cells.keySet().toArray(byte[][]::new), cells.values().toArray(byte[][]::new)));
  }

  private static List<WriteResult> writeAll(RowshardClient client, List<Mutation> mutations) {
    List<CompletableFuture<WriteResult>> writes = mutations.stream().map(client::write).toList();
    return writes.stream().map(CompletableFuture::join).toList();
  }
}
