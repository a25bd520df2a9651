import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowshardClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Times the write stall of each range of a table that moves. It writes to every Nth range with no
 * linger, and a move's stall is the longest write to its range within a second of the move. Run it
 * beside {@code rowshard bench}, with {@code java -cp "$(bin/rowshard classpath)" MoveStalls.java
 * SERVERS TABLE N STOP_FILE}. It reports once the file exists.
 */
public final class MoveStalls {
  private static final long WRITE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private record Write(long startNanos, long latencyNanos) {}

  private record Move(int index, long nanos, String description) {}

  private final RowshardClient client;
  private final String table;
  private final List<byte[]> keys = new ArrayList<>();
  private final List<Queue<Write>> writes = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile boolean isStopped;

  private MoveStalls(RowshardClient client, String table, int stride) {
    this.client = client;
    this.table = table;
    List<RangeLocation> ranges = client.admin().listRanges(table);
    for (int index = 0; index < ranges.size(); index += stride) {
      byte[] startKey = ranges.get(index).startKey();
      keys.add(Arrays.copyOf(startKey, startKey.length + 1));
      writes.add(new ConcurrentLinkedQueue<>());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ClientConfig config =
        ClientConfig.builder().bootstrapServers(arguments[0]).linger(Duration.ZERO).build();
    // Listing ranges refreshes a client's map, which must not help the client that writes.
    try (RowshardClient client = RowshardClient.connect(config);
        RowshardClient observer = RowshardClient.connect(config)) {
      MoveStalls probe = new MoveStalls(client, arguments[1], Integer.parseInt(arguments[2]));
      Thread writer = new Thread(probe::writeRows);
      writer.start();
      probe.recordMoves(observer, Path.of(arguments[3]));
      writer.join();
      probe.printReport();
    }
  }

  private void writeRows() {
    for (long dueNanos = System.nanoTime(); !isStopped; dueNanos += WRITE_INTERVAL_NANOS) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      for (int index = 0; index < keys.size(); index++) {
        Queue<Write> rangeWrites = writes.get(index);
        client
            .write(new Put(table, keys.get(index)).add("probe", new byte[8]))
            .whenComplete(
                (result, failure) -> {
                  rangeWrites.add(new Write(startNanos, System.nanoTime() - startNanos));
                  failureCount.addAndGet(failure == null ? 0 : 1);
                });
      }
    }
  }

  private void recordMoves(RowshardClient observer, Path stopFile) throws InterruptedException {
    String[] owners = new String[keys.size()];
    while (!Files.exists(stopFile)) {
      int index = 0;
      for (RangeLocation range : observer.admin().listRanges(table)) {
        byte[] endKey = range.endKey();
        for (;
            index < keys.size()
                && (endKey.length == 0 || Arrays.compareUnsigned(keys.get(index), endKey) < 0);
            index++) {
          String owner = range.serverAddress();
          if (owner != null && owners[index] != null && !owner.equals(owners[index])) {
            String description = "%s to %s at %tT".formatted(owners[index], owner, LocalTime.now());
            moves.add(new Move(index, System.nanoTime(), description));
          }
          owners[index] = owner == null ? owners[index] : owner;
        }
      }
      Thread.sleep(200);
    }
    isStopped = true;
  }

  private Write findLongestWrite(Move move) {
    return writes.get(move.index).stream()
        .filter(write -> Math.abs(write.startNanos - move.nanos) < WINDOW_NANOS)
        .max(Comparator.comparingLong(Write::latencyNanos))
        .orElseThrow();
  }

  private void printReport() {
    long[] stalls =
        moves.stream().map(this::findLongestWrite).mapToLong(Write::latencyNanos).sorted().toArray();
    for (Move move : moves) {
      String key = HexFormat.of().formatHex(keys.get(move.index));
      System.err.println(key + " " + findLongestWrite(move) + " " + move.description);
    }
    System.out.printf(
        "%d moves: p50 %.0f ms, p90 %.0f ms, p99 %.0f ms, max %.0f ms, %d failed writes%n",
        stalls.length,
        stalls[stalls.length / 2] / 1e6,
        stalls[(int) (stalls.length * 0.9)] / 1e6,
        stalls[(int) (stalls.length * 0.99)] / 1e6,
        stalls[stalls.length - 1] / 1e6,
        failureCount.get());
  }
}
