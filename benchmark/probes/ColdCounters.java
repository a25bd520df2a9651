import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Stores many counters, and then gets or increments random ones, one at a time, so that no two
 * share a read. Counter {@code i} always holds {@code i}, which every answer is checked against.
 *
 * <pre>
 * SERVERS load random|device COUNTER_COUNT
 * SERVERS get|increment random|device COUNTER_COUNT OPERATION_COUNT
 * </pre>
 */
public final class ColdCounters {
  private static final String TABLE = "cold_counters";
  private static final String COLUMN = "n";
  private static final int DEVICE_COUNT = 64;

  private ColdCounters() {}

  public static void main(String[] arguments) {
    String operation = arguments[1];
    boolean hasDeviceKeys = arguments[2].equals("device");
    int counterCount = Integer.parseInt(arguments[3]);
    Duration linger = Duration.ofMillis(operation.equals("load") ? 10 : 0);
    try (RowshardClient client =
        RowshardClient.connect(
            ClientConfig.builder().bootstrapServers(arguments[0]).linger(linger).build())) {
      if (operation.equals("load")) {
        loadCounters(client, hasDeviceKeys, counterCount);
        return;
      }
      for (int index :
          new SplittableRandom().ints(Long.parseLong(arguments[4]), 0, counterCount).toArray()) {
        byte[] key = createKey(hasDeviceKeys, index);
        long value =
            operation.equals("get")
                ? client.get(TABLE, key).orElseThrow().getLong(COLUMN)
                : client.write(new Increment(TABLE, key).add(COLUMN, 0)).join().getLong(COLUMN);
        if (value != index) {
          throw new IllegalStateException("counter " + index + " has the value " + value);
        }
      }
    }
  }

  private static byte[] createKey(boolean hasDeviceKeys, int index) {
    long prefix = new SplittableRandom(hasDeviceKeys ? index % DEVICE_COUNT : index).nextLong();
    return ByteBuffer.allocate(12).putLong(prefix).putInt(index).array();
  }

  private static void loadCounters(RowshardClient client, boolean hasDeviceKeys, int count) {
    client.admin().createTable(TABLE, List.of());
    for (int index = 0; index < count; index++) {
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
      client.write(new Put(TABLE, createKey(hasDeviceKeys, index)).add(COLUMN, value));
    }
    client.flush();
    client.admin().flushTable(TABLE);
  }
}
