package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.toBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.ResponseCells;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.RangeStore.Result;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.RunCache;
import io.rowshard.storage.run.RunContext;
import java.io.IOException;
import java.io.UncheckedIOException;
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

  /** A decoded {@link ColumnPage}. */
  record Columns(long readId, int index, NavigableMap<String, String> cells) {}

  static final PeerIdentity CALLER = new PeerIdentity(PeerIdentity.Role.CLIENT, "reader");

  final Simulation simulation;
  final SimulatedProcess process;
  final InMemoryRunFiles files;
  final StorageEngine engine;

  /** The redo record of each mutation that had one. */
  final List<ByteBuf> redoRecords = new ArrayList<>();

  TableInfo table = TableInfo.getDefaultInstance();
  ClusterVersion clusterVersion = ClusterVersion.LATEST;
  RangeStore store;

  /** Whether reads return each value with its timestamp, as {@link #formatCell} does. */
  boolean showsTimestamps;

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
            feature -> clusterVersion.isEnabled(feature),
            process.getNetwork().getAllocator(),
            registry);
    store = simulation.await(open(1, "", "", List.of()));
  }

  /** Returns sizes at which a few rows span several chunks, blocks and partitions. */
  static StorageConfig.Builder createSmallConfig(long cacheBytes) {
    return StorageConfig.builder(cacheBytes)
        .memtableChunkBytes(64)
        .blockBytes(128)
        .minGapRatio(1)
        .partitionBytes(64)
        .ioBytes(1024)
        .rowPageBytes(4096)
        .minFanIn(3)
        .maxFanIn(6)
        .minRunBytes(256);
  }

  CompletableFuture<RangeStore> open(
      long rangeId, String startKey, String endKey, List<RunInfo> runs) {
    return open(rangeId, startKey, endKey, Manifests.createManifest(runs));
  }

  CompletableFuture<RangeStore> open(
      long rangeId, String startKey, String endKey, RangeManifest.Builder manifest) {
    RangeRecord range =
        RangeRecord.newBuilder()
            .setRangeId(rangeId)
            .setStartKey(ByteString.copyFrom(toBytes(startKey)))
            .setEndKey(ByteString.copyFrom(toBytes(endKey)))
            .setManifest(manifest)
            .build();
    return engine.open(range, () -> table, files, () -> {});
  }

  /** Opens one of the store's runs again, without a cache. */
  Run openRun(int index) {
    Counter counter = registry.counter("test.run.reads");
    RunContext context =
        new RunContext(
            process,
            files,
            new RunCache(0),
            counter,
            counter,
            counter,
            1,
            new MemoryPool(process, 0));
    try {
      return Run.open(context, store.getRuns().get(index));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    return tryApply(store, mutation);
  }

  private Result tryApply(RangeStore target, MutationView mutation) {
    ByteBuf redo = Unpooled.buffer();
    Result result = target.apply(mutation, redo, Integer.MAX_VALUE);
    if (redo.isReadable()) {
      assertThat(result).isInstanceOf(Result.Applied.class);
      redoRecords.add(redo);
    }
    return result;
  }

  /** Applies a put or delete as if it had been saved before the range opened. */
  void applyPendingRecord(MutationView mutation) {
    ByteBuf redo = Unpooled.buffer();
    engine.encodeBlindWrite(mutation, table, redo);
    redoRecords.add(redo);
    store.applyRedos(List.of(redo));
  }

  CompletableFuture<Result> applyAsync(MutationView mutation) {
    return applyBatch(store, TestMutation.createBatch(List.of(mutation)), new ArrayList<>())
        .thenApply(results -> results.get(0));
  }

  /** Applies as the server does: the rest of the batch after each load, while that is open. */
  CompletableFuture<List<Result>> applyBatch(
      RangeStore target, WriteBatch batch, List<Result> results) {
    for (; batch.getRemainingBytes() > 0; batch.advance()) {
      Result result = tryApply(target, batch.peek(new MutationView()));
      if (result instanceof Result.NeedsLoad) {
        RangeStore.Load load = target.startLoad(batch);
        return load.getCompletion()
            .thenCompose(
                unused -> {
                  try (load) {
                    return applyBatch(target, batch, results);
                  }
                });
      }
      results.add(result);
    }
    return CompletableFuture.completedFuture(results);
  }

  long getLoadBytes() {
    return (long) registry.get("rowshard.storage.load.bytes").gauge().value();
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

  static GetRequest.Builder createGetRequest(byte[] rowKey) {
    return GetRequest.newBuilder().setRowKey(ByteString.copyFrom(rowKey));
  }

  static ScanRequest createScanRequest(
      byte[] startKey, byte[] endKey, int rowLimit, int byteLimit) {
    return ScanRequest.newBuilder()
        .setStartKey(ByteString.copyFrom(startKey))
        .setEndKey(ByteString.copyFrom(endKey))
        .setRowLimit(rowLimit)
        .setByteLimit(byteLimit)
        .build();
  }

  CompletableFuture<Columns> getPageAsync(
      PeerIdentity caller, String rowKey, long readId, int pageIndex) {
    return getPageAsync(
        caller,
        createGetRequest(toBytes(rowKey)).setReadId(readId).setPageIndex(pageIndex).build());
  }

  CompletableFuture<Columns> getPageAsync(PeerIdentity caller, GetRequest request) {
    return store.get(request, caller).thenApply(this::decodeColumns);
  }

  /** Fails if the read had to start again, because it is then no snapshot of this call. */
  CompletableFuture<Map<String, String>> getAsync(String rowKey) {
    return getAsync(rowKey, CellSelection.getDefaultInstance());
  }

  CompletableFuture<Map<String, String>> getAsync(String rowKey, CellSelection selection) {
    return getPageAsync(CALLER, createGetRequest(toBytes(rowKey)).setSelection(selection).build())
        .thenCompose(first -> readRemainingPages(rowKey, first));
  }

  Map<String, String> get(String rowKey) {
    return simulation.await(getAsync(rowKey));
  }

  /** Returns the cells of {@code page} and of all later pages. */
  CompletableFuture<Map<String, String>> readRemainingPages(String rowKey, Columns page) {
    if (page.readId == ColumnPage.NO_READ_ID) {
      return CompletableFuture.completedFuture(page.cells);
    }
    return getPageAsync(CALLER, rowKey, page.readId, page.index + 1)
        .thenCompose(
            next -> {
              if (next.index == 0) {
                return CompletableFuture.failedFuture(new IOException("the read started again"));
              }
              next.cells.forEach((name, value) -> appendCell(page.cells, name, value));
              return readRemainingPages(rowKey, new Columns(next.readId, next.index, page.cells));
            });
  }

  CompletableFuture<Page> scanAsync(String startKey, String endKey, int rowLimit, int byteLimit) {
    return scanAsync(createScanRequest(toBytes(startKey), toBytes(endKey), rowLimit, byteLimit));
  }

  CompletableFuture<Page> scanAsync(ScanRequest request) {
    return store.scan(request, CALLER).thenCompose(page -> decodePage(page, request.getReversed()));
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
    assertThat(getLoadBytes()).isZero();
    assertThat(process.getLiveBufferCount()).isZero();
    assertThat(files.openWriterCount).isZero();
  }

  private CompletableFuture<Page> decodePage(ByteBuf page, boolean isReversed) {
    TreeMap<String, Map<String, String>> rows = new TreeMap<>();
    for (int keyLength = page.readUnsignedShort();
        keyLength > 0;
        keyLength = page.readUnsignedShort()) {
      int cellsLength = page.readInt();
      String key = page.readCharSequence(keyLength, ISO_8859_1).toString();
      assertThat(isReversed ? rows.floorKey(key) : rows.ceilingKey(key))
          .as("row that precedes %s", key)
          .isNull();
      rows.put(key, decodeCells(page.readSlice(cellsLength)));
    }
    String resumeKey = page.readString(page.readUnsignedShort(), ISO_8859_1);
    if (!page.isReadable()) {
      page.release();
      return CompletableFuture.completedFuture(new Page(rows, resumeKey));
    }
    assertThat(rows).as("rows before a column page").isEmpty();
    return readRemainingPages(resumeKey, decodeColumns(page))
        .thenApply(
            cells -> {
              if (!cells.isEmpty()) {
                rows.put(resumeKey, cells);
              }
              return new Page(rows, isReversed ? resumeKey : resumeKey + '\0');
            });
  }

  private Columns decodeColumns(ByteBuf page) {
    Columns columns = new Columns(page.readLong(), page.readInt(), decodeCells(page));
    page.release();
    return columns;
  }

  static String formatCell(String value, long timestampMillis) {
    return value + "@" + timestampMillis;
  }

  private static void appendCell(NavigableMap<String, String> cells, String name, String value) {
    assertThat(cells.ceilingKey(name)).as("column that precedes %s", name).isNull();
    cells.put(name, value);
  }

  private NavigableMap<String, String> decodeCells(ByteBuf block) {
    TreeMap<String, String> cells = new TreeMap<>();
    for (ResponseCells cell = new ResponseCells().wrap(block, block.readableBytes());
        cell.next(); ) {
      String value = new String(cell.copyValue(), ISO_8859_1);
      appendCell(
          cells,
          new String(cell.copyName(), ISO_8859_1),
          showsTimestamps ? formatCell(value, cell.getTimestampMillis()) : value);
    }
    return cells;
  }

  static ByteString encodeBounds(List<ByteString> bounds) {
    return CellSelection.ColumnRanges.newBuilder().addAllBounds(bounds).build().toByteString();
  }

  static List<ByteString> decodeBounds(CellSelection selection) {
    try {
      return CellSelection.ColumnRanges.parseFrom(selection.getColumns()).getBoundsList();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
