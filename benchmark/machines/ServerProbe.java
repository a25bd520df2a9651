import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowshardClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes to each server once a second without a linger, and prints for each write the epoch
 * millisecond of its start, the server that owned its range at the last listing, and its latency in
 * milliseconds, which is negative after a failure.
 *
 * <p>Usage: ServerProbe BOOTSTRAP_SERVERS SERVER_COUNT DURATION_SECONDS. A duration of 0 creates
 * the table.
 */
public final class ServerProbe {
  private static final String TABLE = "probe";
  private static final int RANGES_PER_SERVER = 5;

  private static volatile Map<String, byte[]> keyByServer = Map.of();

  private ServerProbe() {}

  public static void main(String[] arguments) {
    int durationSeconds = Integer.parseInt(arguments[2]);
    ClientConfig config =
        ClientConfig.builder().bootstrapServers(arguments[0]).linger(Duration.ZERO).build();
    try (RowshardClient client = RowshardClient.connect(config)) {
      if (durationSeconds == 0) {
        createTable(client, Integer.parseInt(arguments[1]) * RANGES_PER_SERVER);
        return;
      }
      listKeys(client);
      Thread lister = new Thread(() -> listKeysPeriodically(client));
      lister.setDaemon(true);
      lister.start();
      long endNanos = System.nanoTime() + Duration.ofSeconds(durationSeconds).toNanos();
      while (System.nanoTime() < endNanos) {
        Map<String, byte[]> keys = keyByServer;
        keys.forEach(
            (server, key) -> {
              writeRow(client, server, key);
              LockSupport.parkNanos(1_000_000_000L / keys.size());
            });
      }
    }
  }

  private static void createTable(RowshardClient client, int rangeCount) {
    List<byte[]> splitKeys = new ArrayList<>();
    for (int index = 1; index < rangeCount; index++) {
      splitKeys.add(new byte[] {(byte) (index >> 8), (byte) index});
    }
    client.admin().createTable(TABLE, splitKeys);
  }

  private static void listKeysPeriodically(RowshardClient client) {
    while (true) {
      LockSupport.parkNanos(Duration.ofSeconds(5).toNanos());
      try {
        listKeys(client);
      } catch (RuntimeException e) {
        System.err.println("Listing the ranges of table=" + TABLE + " failed: " + e);
      }
    }
  }

  private static void listKeys(RowshardClient client) {
    Map<String, byte[]> keys = new TreeMap<>();
    for (RangeLocation range : client.admin().listRanges(TABLE)) {
      if (range.serverAddress() != null) {
        keys.putIfAbsent(range.serverAddress(), Arrays.copyOf(range.startKey(), 3));
      }
    }
    if (!keys.isEmpty()) {
      keyByServer = keys;
    }
  }

  private static void writeRow(RowshardClient client, String server, byte[] key) {
    long startMillis = System.currentTimeMillis();
    client
        .write(new Put(TABLE, key).add("value", new byte[1024]))
        .whenComplete(
            (result, failure) -> {
              long latencyMillis = System.currentTimeMillis() - startMillis;
              System.out.println(
                  startMillis + " " + server + " " + (failure == null ? latencyMillis : -1));
            });
  }
}
