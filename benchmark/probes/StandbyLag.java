import io.rowshard.client.Admin;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.RowshardClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Samples the age of the watermarks of a cluster's standby tables, which bounds their lag from
 * above. Both clusters must use this machine's clock.
 *
 * <pre>
 * SERVERS SECONDS TABLE...
 * </pre>
 */
public final class StandbyLag {
  private StandbyLag() {}

  public static void main(String[] arguments) throws InterruptedException {
    List<Long> agesMillis = new ArrayList<>();
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      Admin admin = client.admin();
      long endMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[1]);
      while (System.currentTimeMillis() < endMillis) {
        for (String table : List.of(arguments).subList(2, arguments.length)) {
          ReplicationStatus status = admin.getReplicationStatus(table).orElseThrow();
          agesMillis.add(
              System.currentTimeMillis() - status.watermark().orElse(Instant.EPOCH).toEpochMilli());
        }
        Thread.sleep(70);
      }
    }
    agesMillis.sort(null);
    int count = agesMillis.size();
    System.out.printf(
        "age of %d watermarks in ms: p50 %d, p99 %d, max %d%n",
        count,
        agesMillis.get(count / 2),
        agesMillis.get(count * 99 / 100),
        agesMillis.get(count - 1));
  }
}
