import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times gets and scans of rows from 1 KB to 500 MB on an idle cluster, and checks every cell. Run it
 * with {@code benchmark/probes/run rows DIRECTORY}.
 */
public final class RowReads {
  /** A table whose rows are equal. Each put writes {@code 1 / putCount} of a row's columns. */
  private record Shape(String table, int rowCount, int columnCount, int valueBytes, int putCount) {}

  private static final byte[] UNBOUNDED = {};

  /** The value of column {@code i} starts at offset {@code i} of these incompressible bytes. */
  private final byte[] content = new byte[10 << 20];

  private final RowshardClient client;

  private RowReads(RowshardClient client) {
    this.client = client;
    new Random(1).nextBytes(content);
  }

  public static void main(String[] arguments) {
    ClientConfig config =
        ClientConfig.builder()
            .bootstrapServers(arguments[0])
            .linger(Duration.ZERO)
            .deliveryTimeout(Duration.ofMinutes(2))
            .build();
    try (RowshardClient client = RowshardClient.connect(config)) {
      RowReads probe = new RowReads(client);
      probe.timeTable(new Shape("rows_1kb", 200_000, 4, 250, 1), 5_000);
      probe.timeTable(new Shape("rows_300kb", 600, 30, 10_000, 1), 300);
      probe.timeTable(new Shape("rows_9mb", 20, 1, 9_000_000, 1), 20);
      probe.timeTombstones(50_000);
      probe.timeWrittenRow(new Shape("row_50mb", 1, 500_000, 90, 20));
      probe.timeWrittenRow(new Shape("row_125mb", 1, 25, 5_000_000, 25));
      probe.timeWrittenRow(new Shape("row_500mb", 1, 100, 5_000_000, 100));
    }
  }

  private static byte[] encodeIndex(int index) {
    return Integer.toString(1_000_000 + index).getBytes(UTF_8);
  }

  private void loadTable(Shape shape) {
    client.admin().createTable(shape.table, List.of());
    List<Integer> firstColumns =
        new ArrayList<>(IntStream.range(0, shape.putCount).boxed().toList());
    Collections.shuffle(firstColumns, new Random(1));
    for (int row = 0; row < shape.rowCount; row++) {
      for (int firstColumn : firstColumns) {
        Put put = new Put(shape.table, encodeIndex(row));
        for (int index = firstColumn; index < shape.columnCount; index += shape.putCount) {
          put.add(encodeIndex(index), Arrays.copyOfRange(content, index, index + shape.valueBytes));
        }
        client.write(put);
        if (shape.putCount > 1 || (row + 1) % (shape.rowCount / 20) == 0) {
          client.flush();
        }
      }
    }
    client.admin().flushTable(shape.table);
  }

  private void checkRow(Shape shape, Row row) {
    for (int index = 0; index < shape.columnCount; index++) {
      byte[] value = row.getValue(encodeIndex(index));
      if (!Arrays.equals(value, 0, value.length, content, index, index + shape.valueBytes)) {
        throw new AssertionError("column " + index + " of " + row + " has a wrong value");
      }
    }
    if (row.getLong("0") != row.getLong("z")) {
      throw new AssertionError("the first and last columns of " + row + " differ");
    }
  }

  private void getRow(Shape shape, int index) {
    checkRow(shape, client.get(shape.table, encodeIndex(index)).orElseThrow());
  }

  private void scanRows(Shape shape, int firstIndex, int expectedCount) {
    int rowCount = 0;
    try (RowScanner rows =
        client.scan(shape.table, encodeIndex(firstIndex), UNBOUNDED, expectedCount)) {
      for (Row row : rows) {
        checkRow(shape, row);
        rowCount++;
      }
    }
    if (rowCount != expectedCount) {
      throw new AssertionError("the scan has " + rowCount + " rows, expected " + expectedCount);
    }
  }

  private void timeTable(Shape shape, int readCount) {
    loadTable(shape);
    Random random = new Random(1);
    printMedian(shape, "get", readCount, () -> getRow(shape, random.nextInt(shape.rowCount)));
    printMedian(
        shape,
        "scan of 10 rows",
        readCount / 4,
        () -> scanRows(shape, random.nextInt(shape.rowCount - 10), 10));
    printMedian(shape, "full scan", 5, () -> scanRows(shape, 0, shape.rowCount));
  }

  private void timeTombstones(int tombstoneCount) {
    Shape shape = new Shape("tombstones", 1, 0, 0, 0);
    client.admin().createTable(shape.table, List.of());
    for (int index = 0; index < tombstoneCount; index++) {
      client.write(new Delete(shape.table, encodeIndex(index)));
    }
    client.write(new Put(shape.table, encodeIndex(tombstoneCount)).add("c", new byte[1]));
    client.flush();
    printMedian(shape, "scan of 1 row", 1, () -> scanRows(shape, 0, 1));
  }

  /** Reads one row while its first and last columns are incremented together every 5 ms. */
  private void timeWrittenRow(Shape shape) {
    loadTable(shape);
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> writer =
        startThread(
            () -> {
              while (!isFinished.get()) {
                client.write(new Increment(shape.table, encodeIndex(0)).add("0", 1).add("z", 1));
                client.flush();
                LockSupport.parkNanos(5_000_000);
              }
            });
    try {
      Runnable get = () -> getRow(shape, 0);
      printMedian(shape, "get", 3, get);
      printMedian(shape, "scan", 1, () -> scanRows(shape, 0, 1));
      printMedian(shape, "4 gets at once", 1, () -> runConcurrently(4, get));
    } finally {
      isFinished.set(true);
    }
    writer.join();
  }

  private static CompletableFuture<Void> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, command -> new Thread(command).start());
  }

  private static void runConcurrently(int threadCount, Runnable task) {
    Stream.generate(() -> startThread(task))
        .limit(threadCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void printMedian(Shape shape, String name, int readCount, Runnable read) {
    long earlierRequestCount = client.getMetrics().getReadRequestCount();
    long[] nanos = new long[readCount];
    for (int index = 0; index < readCount; index++) {
      long startNanos = System.nanoTime();
      read.run();
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    double requestCount = client.getMetrics().getReadRequestCount() - earlierRequestCount;
    System.out.printf(
        "%-11s %-16s %10.2f ms %8.1f requests%n",
        shape.table, name, nanos[readCount / 2] / 1e6, requestCount / readCount);
  }
}
