package io.rowshard.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.Admin;
import io.rowshard.client.Increment;
import io.rowshard.client.Quota;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.StartPosition;
import io.rowshard.client.TableOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What the fixture of a release with cluster version 2 has beside {@link UpgradeDataset}: a change
 * stream with a stored cursor, a quota and a setting. Any change needs a new fixture.
 */
final class StreamUpgradeDataset {
  static final String TABLE = "streamed";
  static final String CURSOR_FILE = "cursor";
  static final int ROW_COUNT = 10;

  /** The cursor follows the first round. The writes of the last are only in the logs. */
  static final int ROUND_COUNT = 4;

  static final Quota QUOTA = Quota.ofRowsPerSecond(5_000);
  static final Map<String, String> SETTINGS = Map.of("split-rate", "1234");

  private StreamUpgradeDataset() {}

  /** The arguments are the bootstrap servers and the directory that receives the cursor. */
  public static void main(String[] arguments) throws IOException {
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      Admin admin = client.admin();
      admin.createTable(TABLE, List.of(), TableOptions.DEFAULT);
      admin.enableChangeStream(TABLE, Duration.ofHours(24));
      admin.setQuota(TABLE, QUOTA);
      admin.setSettings(SETTINGS);
      writeRound(client, 0);
      Files.write(
          Path.of(arguments[1], CURSOR_FILE),
          client.createChangeCursor(TABLE, StartPosition.LATEST).toByteArray());
      for (int round = 1; round < ROUND_COUNT; round++) {
        admin.flushTable(TABLE);
        if (round == 2) {
          admin.splitRange(TABLE, "row-5".getBytes(UTF_8));
        }
        writeRound(client, round);
      }
    }
  }

  /** Increments each row's counter once, however often it is called for {@code round}. */
  static void writeRound(RowshardClient client, int round) {
    for (int index = 0; index < ROW_COUNT; index++) {
      client
          .write(
              new Increment(TABLE, ("row-" + index).getBytes(UTF_8))
                  .add("counter", 1)
                  .idempotencyKey(("round-" + round).getBytes(UTF_8)))
          .join();
    }
  }
}
