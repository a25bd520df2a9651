import io.rowshard.client.Change;
import io.rowshard.client.ChangeBatch;
import io.rowshard.client.ChangeCursor;
import io.rowshard.client.ChangeReader;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.StartPosition;
import io.rowshard.client.TableDescription;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Reads the change streams of the benchmark's tables, each with one reader. It prints how fast they
 * catch up with the changes of DELAY_SECONDS, and then the age of the changes at their delivery.
 * The servers must use this machine's clock.
 *
 * <pre>
 * SERVERS DELAY_SECONDS FOLLOW_SECONDS
 * </pre>
 */
public final class StreamReads {
  private static final int MAX_AGE_MILLIS = 60_000;
  private static final AtomicLongArray COUNTS_BY_AGE = new AtomicLongArray(MAX_AGE_MILLIS + 1);
  private static final LongAdder CHANGE_COUNT = new LongAdder();

  private StreamReads() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      List<ChangeCursor> cursors =
          client.admin().listTables().stream()
              .map(TableDescription::name)
              .filter(table -> !table.equals("bench_runs"))
              .map(table -> client.createChangeCursor(table, StartPosition.LATEST))
              .toList();
      long delayMillis = 1000 * Long.parseLong(arguments[1]);
      Thread.sleep(delayMillis);
      long startMillis = System.currentTimeMillis();
      List<ChangeReader> readers = cursors.stream().map(client::openChangeReader).toList();
      readUntil(readers, startMillis, /* recordsAges= */ false);
      long elapsedMillis = System.currentTimeMillis() - startMillis;
      System.out.printf(
          "caught up with %d ms in %d ms: %.1f times the write rate, %d changes/s%n",
          delayMillis,
          elapsedMillis,
          (double) delayMillis / elapsedMillis,
          1000 * CHANGE_COUNT.sumThenReset() / elapsedMillis);
      readUntil(readers, System.currentTimeMillis(), /* recordsAges= */ false);
      CHANGE_COUNT.reset();
      long endMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[2]);
      readUntil(readers, endMillis, /* recordsAges= */ true);
      System.out.printf(
          "age of %d changes in ms: p50 %d, p99 %d, p99.9 %d, max %d%n",
          CHANGE_COUNT.sum(), findAge(0.5), findAge(0.99), findAge(0.999), findAge(1));
    }
  }

  private static void readUntil(List<ChangeReader> readers, long endMillis, boolean recordsAges) {
    CompletableFuture.allOf(
            readers.stream()
                .map(
                    reader ->
                        CompletableFuture.runAsync(
                            () -> readUntil(reader, endMillis, recordsAges),
                            task -> new Thread(task).start()))
                .toArray(CompletableFuture[]::new))
        .join();
  }

  private static void readUntil(ChangeReader reader, long endMillis, boolean recordsAges) {
    ChangeBatch batch;
    do {
      batch = reader.pollChanges(Duration.ofMillis(200));
      long nowMillis = System.currentTimeMillis();
      CHANGE_COUNT.add(batch.getChanges().size());
      for (Change change : recordsAges ? batch.getChanges() : List.<Change>of()) {
        long ageMillis = Math.max(0, nowMillis - change.getTimestampMillis());
        COUNTS_BY_AGE.incrementAndGet((int) Math.min(ageMillis, MAX_AGE_MILLIS));
      }
    } while (batch.getWatermarkMillis() < endMillis);
  }

  private static int findAge(double quantile) {
    long remainingCount = (long) Math.ceil(quantile * CHANGE_COUNT.sum());
    int ageMillis = 0;
    while ((remainingCount -= COUNTS_BY_AGE.get(ageMillis)) > 0) {
      ageMillis++;
    }
    return ageMillis;
  }
}
