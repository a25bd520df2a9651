package io.rowshard.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.Admin;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * The content of the upgrade fixture. The script {@code generate-fixture} runs this source file on
 * an old release's jars, so it uses only that release's API. Any change needs a new fixture.
 */
final class UpgradeDataset {
  /** A flush follows each round except the last, whose writes are only in the logs. */
  static final int ROUND_COUNT = 12;

  static final String MIXED_TABLE = "mixed";
  static final String RETAINED_TABLE = "retained";
  static final String EXPIRED_TABLE = "expired";
  static final String RECREATED_TABLE = "recreated";
  static final String DROPPED_TABLE = "dropped";
  static final String READER_IDENTITY = "auditor";
  static final String INITIAL_SPLIT_KEY = "row-3";
  static final String LATER_SPLIT_KEY = "row-6";

  private static final Duration CENTURY = Duration.ofDays(36_500);
  static final TableOptions MIXED_OPTIONS = new TableOptions(Duration.ZERO, CENTURY);
  static final TableOptions RETAINED_OPTIONS = new TableOptions(CENTURY, CENTURY);
  static final TableOptions EXPIRED_OPTIONS =
      TableOptions.DEFAULT.withTimeToLive(Duration.ofDays(1));

  private UpgradeDataset() {}

  /** Writes the dataset to the empty cluster whose bootstrap servers are the first argument. */
  public static void main(String[] arguments) {
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      Admin admin = client.admin();
      for (String table : List.of(DROPPED_TABLE, RECREATED_TABLE, EXPIRED_TABLE)) {
        admin.createTable(table, List.of(), EXPIRED_OPTIONS);
        writeObsoleteRow(client, table, "flushed");
        admin.flushTable(table);
      }
      admin.createTable(MIXED_TABLE, List.of(INITIAL_SPLIT_KEY.getBytes(UTF_8)), MIXED_OPTIONS);
      admin.createTable(RETAINED_TABLE, List.of());
      admin.alterTable(RETAINED_TABLE, RETAINED_OPTIONS);
      admin.grant(RETAINED_TABLE, READER_IDENTITY, Set.of(Permission.READ));

      for (int round = 0; round < ROUND_COUNT - 1; round++) {
        writeRound(client, round);
        admin.flushTable(MIXED_TABLE);
        admin.flushTable(RETAINED_TABLE);
      }
      admin.splitRange(MIXED_TABLE, LATER_SPLIT_KEY.getBytes(UTF_8));

      for (String table : List.of(DROPPED_TABLE, RECREATED_TABLE, EXPIRED_TABLE)) {
        writeObsoleteRow(client, table, "unflushed");
      }
      admin.dropTable(DROPPED_TABLE);
      admin.dropTable(RECREATED_TABLE);
      admin.createTable(RECREATED_TABLE, List.of(), MIXED_OPTIONS);
      writeRound(client, ROUND_COUNT - 1);
    }
  }

  /** Returns the same mutations on every JVM, because {@link Random} specifies its algorithm. */
  static List<Mutation> createMutations(int round) {
    Random random = new Random(round);
    List<Mutation> mutations = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      String table = index % 4 == 0 ? RETAINED_TABLE : MIXED_TABLE;
      if (round == ROUND_COUNT - 1 && index % 10 == 1) {
        table = RECREATED_TABLE;
      }
      mutations.add(createMutation(random, table, (round + "/" + index).getBytes(UTF_8)));
    }
    // This row grows to 2.4 MB, which is many blocks and more than one page of a read.
    Put largeRow = new Put(MIXED_TABLE, "row-large".getBytes(UTF_8));
    for (int index = 0; index < 20; index++) {
      String column = "column-" + (100 + 20 * round + index);
      largeRow.add(column, column.repeat(1_000).getBytes(UTF_8));
    }
    mutations.add(largeRow);
    return mutations;
  }

  private static Mutation createMutation(Random random, String table, byte[] uniqueValue) {
    byte[] key = ("row-" + random.nextInt(100) + "-" + random.nextInt(5)).getBytes(UTF_8);
    String column = "text-" + random.nextInt(3);
    long delta = random.nextInt(2_000) - 500L;
    return switch (random.nextInt(9)) {
      case 0 -> new Delete(table, key);
      case 1 -> new Delete(table, key).add(column);
      case 2 -> new Increment(table, key).add("counter", delta);
      case 3 -> new Increment(table, key).add("counter", delta).idempotencyKey(uniqueValue);
      case 4 -> new Append(table, key).add(column, uniqueValue);
      case 5 -> new Append(table, key).add(column, uniqueValue).idempotencyKey(uniqueValue);
      default -> new Put(table, key).add(column, uniqueValue);
    };
  }

  private static void writeRound(RowshardClient client, int round) {
    for (Mutation mutation : createMutations(round)) {
      var unused = client.write(mutation); // The flush throws any failure.
    }
    client.flush();
  }

  /** Writes a row that a drop or an expiry must hide after the upgrade. */
  private static void writeObsoleteRow(RowshardClient client, String table, String key) {
    client.write(new Put(table, key.getBytes(UTF_8)).add("obsolete", new byte[1])).join();
  }
}
