import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientResources;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times gets and scans of stored rows that no cache holds, and checks every row. Run it beside
 * {@code rowshard bench}, with {@code java -cp "$(bin/rowshard classpath)" ColdReads.java}.
 *
 * <pre>
 * SERVERS load ROW_COUNT RANGE_COUNT
 * SERVERS overwrite ROW_COUNT WRITE_COUNT
 * SERVERS delete ROW_COUNT
 * SERVERS get ROW_COUNT GETS_PER_SECOND SECONDS [SERVER_INDEX]
 * SERVERS scan ROWS_PER_SCAN SCAN_COUNT
 * </pre>
 *
 * The system property {@code clientCount} spreads the gets over that many clients.
 */
public final class ColdReads {
  private static final String TABLE = "cold_reads";
  private static final int COLUMN_COUNT = 4;
  private static final int VALUE_BYTES = 256;
  private static final int RANDOM_BYTES = 88;
  private static final int WARM_UP_SECONDS = 5;

  private ColdReads() {}

  public static void main(String[] arguments) throws InterruptedException {
    int[] values = Arrays.stream(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      switch (arguments[1]) {
        case "load" -> loadRows(client, values[0], values[1]);
        case "overwrite" -> overwriteRows(client, values[0], values[1]);
        case "delete" -> deleteRows(client, values[0]);
        case "get" -> timeGets(arguments[0], selectKeys(client, values), values[1], values[2]);
        case "scan" -> timeScans(client, values[0], values[1]);
        default -> throw new IllegalArgumentException("unknown command " + arguments[1]);
      }
    }
  }

  private static byte[] createKey(long prefix) {
    return ByteBuffer.allocate(Long.BYTES).putLong(prefix).array();
  }

  private static byte[] createRowKey(int index) {
    return createKey(new SplittableRandom(index).nextLong());
  }

  private static byte[] createValue(byte[] key, int column) {
    ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES);
    SplittableRandom random = new SplittableRandom(ByteBuffer.wrap(key).getLong() + column);
    while (value.position() < RANDOM_BYTES) {
      value.putLong(random.nextLong());
    }
    return value.array();
  }

  private static void checkRow(Row row) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      byte[] value = row.getValue(new byte[] {(byte) column});
      if (!Arrays.equals(value, createValue(row.getKey(), column))) {
        throw new IllegalStateException(row + " has a wrong value in column " + column);
      }
    }
  }

  private static void loadRows(RowshardClient client, int rowCount, int rangeCount) {
    long stepSize = Long.divideUnsigned(-1L, rangeCount);
    client
        .admin()
        .createTable(
            TABLE, IntStream.range(1, rangeCount).mapToObj(i -> createKey(i * stepSize)).toList());
    IntStream.range(0, rowCount).forEach(index -> putRow(client, index));
    client.flush();
    client.admin().flushTable(TABLE);
  }

  private static void putRow(RowshardClient client, int index) {
    byte[] key = createRowKey(index);
    Put put = new Put(TABLE, key);
    for (int column = 0; column < COLUMN_COUNT; column++) {
      put.add(new byte[] {(byte) column}, createValue(key, column));
    }
    client.write(put);
  }

  private static void overwriteRows(RowshardClient client, int rowCount, int writeCount) {
    new SplittableRandom().ints(writeCount, 0, rowCount).forEach(index -> putRow(client, index));
    client.flush();
  }

  /** Leaves the flush of the tombstones to the servers. */
  private static void deleteRows(RowshardClient client, int rowCount) {
    IntStream.range(0, rowCount)
        .forEach(index -> client.write(new Delete(TABLE, createRowKey(index))));
    client.flush();
  }

  /** Returns random keys for the arguments of "get". With a server index, it owns them all. */
  private static List<byte[]> selectKeys(RowshardClient client, int[] values) {
    NavigableMap<byte[], String> owners = new TreeMap<>(Arrays::compareUnsigned);
    client
        .admin()
        .listRanges(TABLE)
        .forEach(range -> owners.put(range.startKey(), range.serverAddress()));
    List<String> servers = owners.values().stream().distinct().sorted().toList();
    return new SplittableRandom()
        .ints(0, values[0])
        .mapToObj(ColdReads::createRowKey)
        .filter(
            key ->
                values.length < 4
                    || owners.floorEntry(key).getValue().equals(servers.get(values[3])))
        .limit((long) values[1] * (WARM_UP_SECONDS + values[2]))
        .toList();
  }

  /** Latency runs from a get's scheduled time. Arrivals are a Poisson process. */
  private static void timeGets(String servers, List<byte[]> keys, int rate, int seconds)
      throws InterruptedException {
    ClientResources resources = ClientResources.create(2);
    ClientConfig config =
        ClientConfig.builder().bootstrapServers(servers).resources(resources).build();
    List<RowshardClient> clients =
        Stream.generate(() -> RowshardClient.connect(config))
            .limit(Integer.getInteger("clientCount", 1))
            .toList();
    long[] latencyNanos = new long[rate * (WARM_UP_SECONDS + seconds)];
    CountDownLatch completions = new CountDownLatch(latencyNanos.length);
    AtomicLong failureCount = new AtomicLong();
    AtomicLong wrongCount = new AtomicLong();
    SplittableRandom random = new SplittableRandom();
    long firstNanos = System.nanoTime();
    long dueNanos = firstNanos;
    for (int i = 0; i < latencyNanos.length; i++) {
      dueNanos += (long) (random.nextExponential() * SECONDS.toNanos(1) / rate);
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      int index = i;
      long startNanos = dueNanos;
      clients
          .get(index % clients.size())
          .getAsync(TABLE, keys.get(index))
          .whenComplete(
              (row, failure) -> {
                latencyNanos[index] = System.nanoTime() - startNanos;
                try {
                  if (failure == null) {
                    checkRow(row.orElseThrow());
                  } else {
                    failureCount.incrementAndGet();
                  }
                } catch (RuntimeException e) {
                  wrongCount.incrementAndGet();
                }
                completions.countDown();
              });
    }
    completions.await();
    long[] sorted = Arrays.stream(latencyNanos).skip(rate * WARM_UP_SECONDS).sorted().toArray();
    System.out.printf(
        "gets: %.0f/s, p50 %.2f ms, p90 %.2f ms, p99 %.2f ms, max %.1f ms, %d requests for %d gets, %d failed, %d wrong%n",
        (latencyNanos.length - failureCount.get()) * 1e9 / (System.nanoTime() - firstNanos),
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.9)] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[sorted.length - 1] / 1e6,
        clients.stream().mapToLong(client -> client.getMetrics().getReadRequestCount()).sum(),
        latencyNanos.length,
        failureCount.get(),
        wrongCount.get());
    clients.forEach(RowshardClient::close);
    resources.close();
  }

  /** Each scan starts at a random key in the first half of the table. */
  private static void timeScans(RowshardClient client, int rowsPerScan, int scanCount) {
    StringBuilder report = new StringBuilder("scans, MB/s:");
    for (int scan = 0; scan < scanCount; scan++) {
      byte[] startKey = createKey(new SplittableRandom().nextLong(Long.MAX_VALUE));
      long byteCount = 0;
      long startNanos = System.nanoTime();
      try (RowScanner rows = client.scan(TABLE, startKey, new byte[0], rowsPerScan)) {
        for (Row row : rows) {
          checkRow(row);
          byteCount += COLUMN_COUNT * VALUE_BYTES;
        }
      }
      report.append(" %.0f".formatted(byteCount * 1e3 / (System.nanoTime() - startNanos)));
    }
    System.out.println(report);
  }
}
