package io.rowshard.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.Admin;
import io.rowshard.client.FlushException;
import io.rowshard.client.Increment;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A table with rows on every server, and its own client, for checks that a history cannot make. */
final class ProbeTable implements AutoCloseable {
  static final String NAME = "probe";
  static final int ROW_COUNT = 100;
  private static final int ROWS_PER_RANGE = 5;

  private final Admin admin;
  private final RowshardClient client;

  ProbeTable(FaultRun run, TableOptions options) {
    admin = run.getAdmin();
    createTable(options);
    client = RowshardClient.connect(run.getCluster().getBootstrapServers());
  }

  static byte[] createKey(int index) {
    return new byte[] {(byte) index};
  }

  static void checkEqual(String description, long actual, long expected) {
    if (actual != expected) {
      throw new AssertionError("%s is %d, expected %d".formatted(description, actual, expected));
    }
  }

  private void createTable(TableOptions options) {
    admin.createTable(
        NAME,
        IntStream.range(1, ROW_COUNT / ROWS_PER_RANGE)
            .mapToObj(index -> createKey(index * ROWS_PER_RANGE))
            .toList(),
        options);
  }

  /** Uses another client, so that this table's own keeps its cached routes. */
  void recreateTable() {
    admin.dropTable(NAME);
    createTable(TableOptions.DEFAULT);
  }

  /** Adds 1 to each row with the same idempotency key, and returns the number of saved writes. */
  long incrementRows(String idempotencyKey) {
    List<CompletableFuture<Boolean>> outcomes =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                index ->
                    new Increment(NAME, createKey(index))
                        .add("count", 1)
                        .idempotencyKey(idempotencyKey.getBytes(UTF_8)))
            .map(increment -> client.write(increment).handle((result, failure) -> failure == null))
            .toList();
    return outcomes.stream().filter(CompletableFuture::join).count();
  }

  void saveIncrements(String idempotencyKey) {
    checkEqual("the number of saved increments", incrementRows(idempotencyKey), ROW_COUNT);
  }

  /** Returns the number of increments that the rows reflect. */
  long countIncrements() {
    return IntStream.range(0, ROW_COUNT)
        .mapToLong(
            index -> client.get(NAME, createKey(index)).map(row -> row.getLong("count")).orElse(0L))
        .sum();
  }

  void checkIncrementCount(long expectedCount) {
    checkEqual("the sum of the counters", countIncrements(), expectedCount);
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (FlushException e) {
      // incrementRows has already counted each of these failures.
    }
  }
}
