package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.toText;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.ScanPage;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.storage.run.Futures;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures the engine alone, on real threads with run files in memory, at one server's share of the
 * fleet's load. Run it with the module's test classpath and {@code -Xmx4g}.
 */
final class StorageBenchmark {
  private static final int RANGE_COUNT = 200;
  private static final int ROWS_PER_FLUSH = 1_200;
  private static final int FLUSHES_PER_RANGE = 10;
  private static final int KEY_BYTES = 24;

  private final NettyRuntime runtime = NettyRuntime.create("benchmark", NettyRuntime::halt);
  private final ByteBufAllocator allocator = runtime.createNetwork().getAllocator();
  private final InMemoryRunFiles files = new InMemoryRunFiles(runtime.getEventLoop(), allocator);
  private final StorageEngine engine =
      StorageEngines.create(
          StorageConfig.forMemory(150 << 20),
          runtime.getEventLoop(),
          new WallStorageClock(runtime.getEventLoop()),
          ClusterVersion.LATEST,
          allocator,
          new SimpleMeterRegistry());
  private final Random random = new Random(1);
  private final List<MutationView> puts =
      IntStream.range(0, 4_001).mapToObj(index -> generatePut()).toList();
  private final MutationView increment = TestMutation.increment(padKey(), "n", 1).encode();
  private final MutationView append = TestMutation.append(padKey(), "log", "x".repeat(32)).encode();
  private final ByteBuf redo = Unpooled.directBuffer();
  private long writeCount;

  public static void main(String[] arguments) throws IOException {
    StorageBenchmark benchmark = new StorageBenchmark();
    benchmark.files.maxLatencyNanos = 1;
    for (int round = 0; round < 2; round++) {
      System.out.println(round == 0 ? "Warm-up" : "Measurement");
      benchmark.measureIngest(round == 0 ? RANGE_COUNT / 10 : RANGE_COUNT);
      benchmark.measureReads();
      benchmark.measureHotRange();
      benchmark.measureHotRow();
      benchmark.measureRecovery();
    }
    benchmark.runtime.close();
  }

  private static String padKey() {
    return "k".repeat(KEY_BYTES);
  }

  /** About 1 KB in 1 to 19 columns. A quarter of the bytes are random, so LZ4 gains about 2.4x. */
  private MutationView generatePut() {
    int rowBytes = (int) (1_000 * Math.min(8, 0.25 - 0.75 * Math.log(1 - random.nextDouble())));
    int columnCount = 1 + random.nextInt(19);
    TreeMap<String, String> cells = new TreeMap<>();
    byte[] noise = new byte[8];
    for (int column = 0; column < columnCount; column++) {
      StringBuilder value = new StringBuilder();
      while (value.length() < rowBytes / columnCount) {
        random.nextBytes(noise);
        value
            .append(toText(noise))
            .append(",\"engine_temperature_")
            .append(value.length() / 32 % 4);
        value.append("\":");
      }
      cells.put("field%03d".formatted(column), value.substring(0, rowBytes / columnCount));
    }
    return new TestMutation(MutationType.PUT, padKey(), cells, "").encode();
  }

  private <T> T await(Callable<CompletableFuture<T>> task) throws IOException {
    return runtime.call(task).join();
  }

  private RangeStore openStore() throws IOException {
    RangeRecord range = RangeRecord.getDefaultInstance();
    return await(() -> engine.open(range, TableInfo::getDefaultInstance, files, () -> {}));
  }

  private static MutationView setKey(MutationView mutation, long key) {
    mutation.getBuffer().setLong(mutation.getKeyOffset() + Long.BYTES, key);
    return mutation;
  }

  private static byte[] getKey(MutationView mutation) {
    return ByteBufUtil.getBytes(mutation.getBuffer(), mutation.getKeyOffset(), KEY_BYTES);
  }

  private MutationView getNextPut() {
    return setKey(puts.get((int) (++writeCount % puts.size())), scramble(writeCount));
  }

  private static long scramble(long value) {
    return value * 0x9e3779b97f4a7c15L;
  }

  private void write(RangeStore store, MutationView mutation) {
    if (!(store.apply(mutation, redo.clear(), Integer.MAX_VALUE)
        instanceof RangeStore.Result.Applied)) {
      MutationView copy = new MutationView().wrap(mutation.getBuffer().copy(), 0);
      RangeStore.Load load = store.startLoad(TestMutation.createBatch(List.of(copy)));
      runtime
          .getEventLoop()
          .observe(load.getCompletion().thenRun(() -> write(store, copy)), unused -> load.close());
    }
  }

  /** Writes the fleet's mix to random ranges, and flushes them in turn. */
  private void measureIngest(int rangeCount) throws IOException {
    List<RangeStore> stores = new ArrayList<>();
    for (int index = 0; index < rangeCount; index++) {
      stores.add(openStore());
    }
    Map<String, Long> startNanos = readCpuNanosByThread();
    int flushCount = rangeCount * (FLUSHES_PER_RANGE + 1);
    for (int flush = 0; flush < flushCount; flush++) {
      RangeStore flushed = stores.get(flush % rangeCount);
      await(
          () -> {
            for (int count = 0; count < ROWS_PER_FLUSH; count++) {
              int percentile = random.nextInt(100);
              long skewedKey = scramble((long) Math.pow(500, random.nextDouble()));
              write(
                  stores.get(random.nextInt(rangeCount)),
                  percentile < 95
                      ? getNextPut()
                      : setKey(percentile < 99 ? increment : append, skewedKey));
            }
            return flushed.flush(new byte[0]);
          });
    }
    for (RangeStore store : stores) {
      await(store::awaitCompactions);
    }
    double rowCount = (double) flushCount * ROWS_PER_FLUSH;
    readCpuNanosByThread()
        .forEach(
            (name, nanos) -> {
              double micros = (nanos - startNanos.getOrDefault(name, 0L)) / 1e3 / rowCount;
              if (micros >= 0.05) {
                System.out.printf("  ingest, %s: %.2f us of CPU per row%n", name, micros);
              }
            });
    long storedBytes =
        runtime.call(() -> stores.stream().mapToLong(RangeStore::getStoredBytes).sum());
    System.out.printf("  stored: %.0f bytes per row%n", storedBytes / rowCount);
    closeStores(stores);
  }

  private void closeStores(List<RangeStore> stores) throws IOException {
    runtime.call(
        () -> {
          stores.forEach(RangeStore::close);
          files.contents.clear();
          return stores;
        });
  }

  private static Map<String, Long> readCpuNanosByThread() {
    Map<String, Long> nanos = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      long threadNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
      nanos.merge(thread.getName().replaceAll("[-0-9]+$", ""), threadNanos, Long::sum);
    }
    nanos.put("process", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
    return nanos;
  }

  private CompletableFuture<Void> writePuts(RangeStore store, int rowCount) {
    for (int count = 0; count < rowCount; count++) {
      write(store, getNextPut());
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Reads one range of 360,000 rows in 9 runs and a memtable. */
  private void measureReads() throws IOException {
    RangeStore store = openStore();
    long firstWrite = writeCount + 1;
    int rowCount = 360_000;
    for (int flush = 0; flush < 9; flush++) {
      await(() -> writePuts(store, rowCount / 9).thenCompose(unused -> store.flush(new byte[0])));
    }
    await(() -> writePuts(store, ROWS_PER_FLUSH));
    IntFunction<byte[]> key = index -> getKey(setKey(increment, scramble(firstWrite + index)));
    measureLatency(
        "get",
        20_000,
        () ->
            store.get(
                StoreFixture.createGetRequest(key.apply(random.nextInt(rowCount))).build(),
                StoreFixture.CALLER));
    measureLatency(
        "scan of 10 rows", 5_000, () -> scanPage(store, key.apply(random.nextInt(rowCount)), 10));

    long startNanos = System.nanoTime();
    long byteCount = 0;
    byte[] resumeKey = {};
    do {
      byte[] startKey = resumeKey;
      ByteBuf page = await(() -> scanPage(store, startKey, 100_000));
      byteCount += page.readableBytes();
      resumeKey = ScanPage.readSummary(page).resumeKey().toByteArray();
      page.release();
    } while (resumeKey.length > 0);
    System.out.printf(
        "  full scan: %.0f MB/s%n", 1e3 * byteCount / (System.nanoTime() - startNanos));
    closeStores(List.of(store));
  }

  private static CompletableFuture<ByteBuf> scanPage(
      RangeStore store, byte[] startKey, int rowLimit) {
    return store.scan(
        StoreFixture.createScanRequest(startKey, new byte[0], rowLimit, 1 << 20),
        StoreFixture.CALLER);
  }

  private void measureLatency(String name, int count, Callable<CompletableFuture<ByteBuf>> read)
      throws IOException {
    long startNanos = readCpuNanosByThread().get("benchmark");
    for (int index = 0; index < count; index++) {
      await(read).release();
    }
    long cpuNanos = readCpuNanosByThread().get("benchmark") - startNanos;
    System.out.printf("  %s: %.0f us of event loop CPU%n", name, cpuNanos / 1e3 / count);
  }

  /** Fills one memtable with 60,000 rows, with a short scan after every 2,000. */
  private void measureHotRange() throws IOException {
    RangeStore store = openStore();
    int batchCount = 30;
    int batchRows = 2_000;
    long writeNanos = 0;
    long scanNanos = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      long startNanos = System.nanoTime();
      await(() -> writePuts(store, batchRows));
      long middleNanos = System.nanoTime();
      await(() -> scanPage(store, getKey(getNextPut()), 10)).release();
      writeNanos += middleNanos - startNanos;
      scanNanos += System.nanoTime() - middleNanos;
    }
    System.out.printf(
        "  hot range: %.2f us per put, %.0f us per scan%n",
        writeNanos / 1e3 / batchCount / batchRows, scanNanos / 1e3 / batchCount);
    closeStores(List.of(store));
  }

  private void measureHotRow() throws IOException {
    int count = 200_000;
    for (MutationView mutation : List.of(increment, append, puts.get(0))) {
      RangeStore store = openStore();
      long elapsedNanos =
          runtime.call(
              () -> {
                long startNanos = System.nanoTime();
                for (int index = 0; index < count; index++) {
                  write(store, mutation);
                }
                return System.nanoTime() - startNanos;
              });
      System.out.printf("  hot row, %s: %.2f us%n", mutation.getType(), elapsedNanos / 1e3 / count);
      closeStores(List.of(store));
    }
  }

  /** Replays and flushes 40 ranges at once. */
  private void measureRecovery() throws IOException {
    RangeStore source = openStore();
    List<ByteBuf> records =
        runtime.call(
            () -> {
              List<ByteBuf> copies = new ArrayList<>();
              for (int count = 0; count < ROWS_PER_FLUSH; count++) {
                write(source, getNextPut());
                copies.add(Unpooled.copiedBuffer(redo));
              }
              return copies;
            });
    List<RangeStore> stores = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      stores.add(openStore());
    }
    long startNanos = System.nanoTime();
    await(
        () ->
            Futures.collectAll(
                stores.stream()
                    .map(store -> store.replay(records).thenCompose(v -> store.flush(new byte[0])))
                    .toList()));
    System.out.printf("  recovery of 40 ranges: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
    stores.add(source);
    closeStores(stores);
  }
}
