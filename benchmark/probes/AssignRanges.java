import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowshardClient;

/**
 * Moves the ranges of some tables to the first servers of a local cluster, in turn. Run it with
 * {@code java -cp "$(bin/rowshard classpath)" AssignRanges.java SERVERS BASE_PORT OWNER_COUNT
 * TABLE...}.
 */
public final class AssignRanges {
  private AssignRanges() {}

  public static void main(String[] arguments) {
    int basePort = Integer.parseInt(arguments[1]);
    int ownerCount = Integer.parseInt(arguments[2]);
    try (RowshardClient client = RowshardClient.connect(arguments[0])) {
      int rangeIndex = 0;
      for (int index = 3; index < arguments.length; index++) {
        for (RangeLocation range : client.admin().listRanges(arguments[index])) {
          byte[] key = range.startKey().length == 0 ? new byte[1] : range.startKey();
          int port = basePort + rangeIndex++ % ownerCount;
          client.admin().moveRange(arguments[index], key, "127.0.0.1:" + port);
        }
      }
    }
  }
}
