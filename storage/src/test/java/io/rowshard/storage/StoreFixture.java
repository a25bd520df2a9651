package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.toBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.CellCursor;
import io.rowshard.protocol.MutationView;
import io.rowshard.protocol.RowPart;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.RangeStore.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One store in a simulated process, with blocking calls in terms of {@link TestMutation}'s text.
 */
final class StoreFixture {
  record Page(NavigableMap<String, Map<String, String>> rows, String resumeKey) {}

  private static final String DELETED_VALUE = "<deleted>";

  final Simulation simulation;
  final SimulatedProcess process;
  final InMemoryRunFiles files;
  final StorageEngine engine;

  /** The redo record of each mutation that had one. */
  final List<ByteBuf> redoRecords = new ArrayList<>();

  TableInfo table = TableInfo.getDefaultInstance();
  RangeStore store;

  private final MeterRegistry registry = new SimpleMeterRegistry();

  StoreFixture(long seed, StorageConfig config) {
    simulation = new Simulation(seed);
    process = simulation.addMachine("server").startProcess();
    files = new InMemoryRunFiles(process, process.getNetwork().getAllocator());
    engine =
        StorageEngines.create(
            config,
            process,
            new WallStorageClock(process),
            process.getNetwork().getAllocator(),
            registry);
    store = simulation.await(open(1, "", "", List.of()));
  }

  /** Returns sizes at which a few rows span several chunks, blocks and partitions. */
  static StorageConfig.Builder createSmallConfig(long cacheBytes) {
    return StorageConfig.builder(cacheBytes)
        .memtableChunkBytes(64)
        .blockBytes(128)
        .partitionBytes(64)
        .ioBytes(1024)
        .compactionFanIn(3)
        .maxRunCount(8)
        .minRunBytes(256);
  }

  CompletableFuture<RangeStore> open(
      long rangeId, String startKey, String endKey, List<RunInfo> runs) {
    RangeRecord range =
        RangeRecord.newBuilder()
            .setRangeId(rangeId)
            .setStartKey(ByteString.copyFrom(toBytes(startKey)))
            .setEndKey(ByteString.copyFrom(toBytes(endKey)))
            .setManifest(RangeManifest.newBuilder().addAllRuns(runs))
            .build();
    return engine.open(range, () -> table, files, () -> {});
  }

  /** Replaces the store with one that has the same runs and nothing in memory. */
  void reopen(long rangeId, String startKey, String endKey) {
    store.close();
    store = simulation.await(open(rangeId, startKey, endKey, store.getRuns()));
  }

  void setExpiry(Duration timeToLive, Duration keyRetention) {
    table =
        table.toBuilder()
            .setOptions(
                TableOptions.newBuilder()
                    .setTimeToLiveMillis(timeToLive.toMillis())
                    .setIdempotencyKeyRetentionMillis(keyRetention.toMillis()))
            .build();
  }

  Result tryApply(MutationView mutation) {
    ByteBuf redo = Unpooled.buffer();
    Result result = store.apply(mutation, redo);
    if (redo.isReadable()) {
      assertThat(result).isInstanceOf(Result.Applied.class);
      redoRecords.add(redo);
    }
    return result;
  }

  /** Applies as the server does: again from the completion of each load. */
  CompletableFuture<Result> applyAsync(MutationView mutation) {
    Result result = tryApply(mutation);
    return result instanceof Result.NeedsLoad
        ? store.load(mutation).thenCompose(unused -> applyAsync(mutation))
        : CompletableFuture.completedFuture(result);
  }

  Result apply(TestMutation mutation) {
    return simulation.await(applyAsync(mutation.encode()));
  }

  void flush() {
    simulation.await(store.flush(new byte[0]));
  }

  void compact() {
    simulation.await(store.awaitCompactions());
  }

  CompletableFuture<Map<String, String>> getAsync(String rowKey) {
    return store
        .get(toBytes(rowKey))
        .thenApply(
            block -> {
              Map<String, String> cells = decodeCells(block);
              block.release();
              return cells;
            });
  }

  Map<String, String> get(String rowKey) {
    return simulation.await(getAsync(rowKey));
  }

  /** Fails if the read had to start again, because it is then no snapshot of this call. */
  CompletableFuture<Map<String, String>> getInPartsAsync(String rowKey) {
    return addParts(store, toBytes(rowKey), new byte[0], new TreeMap<>());
  }

  private static CompletableFuture<Map<String, String>> addParts(
      RangeStore store, byte[] rowKey, byte[] cursor, Map<String, String> cells) {
    return store
        .getRowPart(rowKey, cursor)
        .thenCompose(
            part -> {
              boolean isRestart = part.readBoolean() && cursor.length > 0;
              byte[] nextCursor = ByteBufUtil.getBytes(part.readSlice(part.readInt()));
              addCells(part, cells);
              part.release();
              if (isRestart) {
                return CompletableFuture.failedFuture(new IOException("the read started again"));
              }
              if (nextCursor.length > 0) {
                return addParts(store, rowKey, nextCursor, cells);
              }
              cells.values().removeIf(DELETED_VALUE::equals);
              return CompletableFuture.completedFuture(cells);
            });
  }

  private static void addCells(ByteBuf part, Map<String, String> cells) {
    while (part.isReadable()) {
      int nameLength = part.readUnsignedShort();
      int valueLength = part.readInt();
      cells.putIfAbsent(
          part.readString(nameLength, ISO_8859_1),
          valueLength == RowPart.DELETED
              ? DELETED_VALUE
              : part.readString(valueLength, ISO_8859_1));
    }
  }

  CompletableFuture<Page> scanAsync(String startKey, String endKey, int rowLimit, int byteLimit) {
    return store
        .scan(toBytes(startKey), toBytes(endKey), rowLimit, byteLimit)
        .thenApply(StoreFixture::decodePage);
  }

  NavigableMap<String, Map<String, String>> scanAll() {
    TreeMap<String, Map<String, String>> rows = new TreeMap<>();
    String startKey = "";
    do {
      Page page = simulation.await(scanAsync(startKey, "", 100, 1 << 20));
      rows.putAll(page.rows());
      startKey = page.resumeKey();
    } while (!startKey.isEmpty());
    return rows;
  }

  long getCount(String metric) {
    return (long) registry.get("rowshard.storage." + metric).counter().count();
  }

  /** Closes the store, and checks that it leaks no memtable, buffer or file. */
  void closeAndAssertNoLeak() {
    store.close();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(engine.getMemtableBytes()).isZero();
    assertThat(process.getLiveBufferCount()).isZero();
    assertThat(files.openWriterCount).isZero();
  }

  private static Page decodePage(ByteBuf page) {
    TreeMap<String, Map<String, String>> rows = new TreeMap<>();
    for (int keyLength = page.readUnsignedShort();
        keyLength > 0;
        keyLength = page.readUnsignedShort()) {
      int cellsLength = page.readInt();
      String key = page.readCharSequence(keyLength, ISO_8859_1).toString();
      assertThat(rows.ceilingKey(key)).as("row that precedes %s", key).isNull();
      rows.put(key, decodeCells(page.readSlice(cellsLength)));
    }
    String resumeKey = page.toString(ISO_8859_1);
    page.release();
    return new Page(rows, resumeKey);
  }

  private static Map<String, String> decodeCells(ByteBuf block) {
    TreeMap<String, String> cells = new TreeMap<>();
    CellCursor cell = new CellCursor().wrap(block, block.readerIndex(), block.readableBytes());
    while (cell.next()) {
      String name = block.toString(cell.getNameOffset(), cell.getNameLength(), ISO_8859_1);
      assertThat(cells.ceilingKey(name)).as("column that precedes %s", name).isNull();
      cells.put(name, block.toString(cell.getValueOffset(), cell.getValueLength(), ISO_8859_1));
    }
    return cells;
  }
}
