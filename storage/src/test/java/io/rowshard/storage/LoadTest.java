package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.WriteBatch;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads and memory of increments and appends whose cells are in runs. Nothing is cached. */
class LoadTest {
  private static final int LOAD_BYTES = 8 << 20;
  private static final int COUNTER_COUNT = 100_000;

  private final StoreFixture fixture =
      new StoreFixture(1, StorageConfig.builder(0).loadBytes(LOAD_BYTES).build());
  private final Random random = new Random(1);

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private static String getName(int index) {
    return Integer.toString(1_000_000 + index);
  }

  /** Stores counters that each equal their index, in one run of about 200 blocks. */
  private void storeCounters() {
    for (int index = 0; index < COUNTER_COUNT; index++) {
      fixture.apply(put(getName(index), "n", encodeLong(index)));
    }
    fixture.flush();
    fixture.compact();
    fixture.files.readCount = 0; // The compactor has read the run's sample.
  }

  private static WriteBatch createBatch(Stream<TestMutation> mutations) {
    return TestMutation.createBatch(mutations.map(TestMutation::encode).toList());
  }

  private static WriteBatch createIncrements(int... counterIndexes) {
    return createBatch(
        IntStream.of(counterIndexes).mapToObj(index -> increment(getName(index), "n", 1)));
  }

  private static long getValue(Result result) {
    return TestMutation.decodeLong(toText(((Result.Applied) result).values()));
  }

  /** Increments counters that no other call names, and checks their new values. */
  private CompletableFuture<Void> incrementCounters(RangeStore store, int... counterIndexes) {
    return fixture
        .applyBatch(store, createIncrements(counterIndexes), new ArrayList<>())
        .thenAccept(
            results ->
                assertThat(
                        results.stream().mapToInt(result -> (int) getValue(result) - 1).toArray())
                    .isEqualTo(counterIndexes));
  }

  private RangeStore openCopy() {
    return fixture.simulation.await(fixture.open(1, "", "", fixture.store.getRuns()));
  }

  @Test
  void readsAheadForMutationsThatExceedASharedRound() {
    StoreFixture small = new StoreFixture(1, StorageConfig.builder(0).loadBytes(4_000).build());
    List<TestMutation> appends =
        IntStream.range(0, 64)
            .mapToObj(
                index -> TestMutation.append(getName(index), "c", "x").withIdempotencyKey("e"))
            .toList();
    appends.forEach(small::apply);
    small.flush();

    List<Result> results =
        small.simulation.await(
            small.applyBatch(small.store, createBatch(appends.stream()), new ArrayList<>()));

    assertThat(results).hasSize(64).allMatch(result -> ((Result.Applied) result).isDuplicate());
    assertThat(small.getCount("loads")).isOne();
    small.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(strings = {"replaced", "expired", "outranked"})
  void obsoleteCellsDoNotDisplaceTheValuesOfAnAppend(String obsolescence) {
    long pastMillis = fixture.process.getWallClockMillis() - 120_000;
    String shortValue = "s".repeat(20);
    fixture.apply(put("row", "c", pastMillis + 3_600_000, shortValue));
    fixture.flush();
    for (String column : List.of("a", "b")) {
      TestMutation newerPut = put("row", column, pastMillis + 1, shortValue);
      if (obsolescence.equals("outranked")) {
        fixture.apply(newerPut);
        fixture.flush();
      }
      fixture.apply(put("row", column, pastMillis, "l".repeat(9 << 20)));
    }
    fixture.flush();
    if (obsolescence.equals("replaced")) {
      Stream.of("a", "b")
          .forEach(column -> fixture.apply(put("row", column, pastMillis + 1, shortValue)));
    } else if (obsolescence.equals("expired")) {
      fixture.setExpiry(Duration.ofMinutes(1), Duration.ofDays(1));
    }
    TestMutation append = TestMutation.append("row", "c", "x");
    append.cells().putAll(Map.of("a", "x", "b", "x"));

    RangeStore.Load load = fixture.store.startLoad(createBatch(Stream.of(append)));
    fixture.simulation.await(load.getCompletion());
    Result result = fixture.tryApply(append.encode());
    load.close();

    assertThat(result).isInstanceOf(Result.Applied.class);
    String expected = obsolescence.equals("expired") ? "x" : shortValue + "x";
    assertThat(fixture.get("row"))
        .isEqualTo(Map.of("a", expected, "b", expected, "c", shortValue + "x"));
  }

  @Test
  void sharesReadsAmongBatchesAndJoinsAdjacentBlocks() {
    storeCounters();
    List<CompletableFuture<Void>> batches = new ArrayList<>();
    for (int batch = 0; batch < 8; batch++) {
      int[] indexes = IntStream.iterate(batch, index -> index + 400).limit(250).toArray();
      batches.add(incrementCounters(fixture.store, indexes));
    }
    batches.forEach(fixture.simulation::await);

    assertThat(fixture.getCount("loads")).isOne();
    assertThat(fixture.files.readCount).as("with the footer and directory").isLessThan(42);
    assertThat(fixture.files.readBytes).isLessThan(fixture.store.getStoredBytes());
  }

  @Test
  void boundsMemoryOfManyRangesAndServesSmallLoadFirst() {
    storeCounters();
    List<RangeStore> stores = Stream.generate(this::openCopy).limit(20).toList();
    List<CompletableFuture<Void>> batches = new ArrayList<>();
    for (RangeStore store : stores) {
      batches.add(
          incrementCounters(
              store, random.ints(0, COUNTER_COUNT).distinct().limit(5_000).toArray()));
    }
    CompletableFuture<Boolean> isSmallLoadFirst =
        incrementCounters(fixture.store, 5)
            .thenApply(unused -> batches.stream().noneMatch(CompletableFuture::isDone));

    fixture.simulation.runUntil(
        () -> {
          assertThat(fixture.getLoadBytes() + fixture.files.pendingReadBytes)
              .isLessThan(LOAD_BYTES);
          return batches.stream().allMatch(CompletableFuture::isDone);
        });

    batches.forEach(fixture.simulation::await);
    assertThat(isSmallLoadFirst).isCompletedWithValue(true);
    stores.forEach(RangeStore::close);
  }

  /** An iteration of a saturated loop runs all client requests that arrived during the last one. */
  @Test
  void startsRoundsOfManyRangesInOneIterationOfTheLoop() {
    storeCounters();
    List<RangeStore> stores = Stream.generate(this::openCopy).limit(100).toList();
    CompletableFuture<Void> increments =
        CompletableFuture.allOf(
            stores.stream()
                .map(store -> incrementCounters(store, 0))
                .toArray(CompletableFuture<?>[]::new));

    long loadCount =
        fixture.simulation.await(
            CompletableFuture.supplyAsync(() -> (long) fixture.getCount("loads"), fixture.process));

    assertThat(loadCount).isEqualTo(stores.size());
    fixture.simulation.await(increments);
    stores.forEach(RangeStore::close);
  }

  @Test
  void abandonedLoadHoldsMemoryUntilItsReadsEndAndRetriesJoinIt() {
    storeCounters();
    fixture.files.maxLatencyNanos = Duration.ofHours(1).toNanos();
    for (int attempt = 0; attempt < 100; attempt++) {
      RangeStore.Load load = fixture.store.startLoad(createIncrements(5));
      fixture.simulation.runFor(Duration.ofMillis(1));
      load.close();
      assertThat(fixture.getLoadBytes()).isBetween(1L, 1_000L);
    }

    fixture.simulation.await(incrementCounters(fixture.store, 5), Duration.ofHours(4));

    assertThat(fixture.files.readCount).as("footer, directory, partition and block").isEqualTo(4);
    assertThat(fixture.getLoadBytes()).isZero();
  }

  @Test
  void keepsCellsUntilLoadIsClosed() {
    storeCounters();
    try (RangeStore.Load load = fixture.store.startLoad(createIncrements(5, 50_000))) {
      fixture.simulation.await(load.getCompletion());
      fixture.simulation.runFor(Duration.ofSeconds(5));
      assertThat(incrementCounters(fixture.store, 50_000)).isCompleted();
    }
    assertThat(fixture.tryApply(increment(getName(5), "n", 1).encode()))
        .isInstanceOf(Result.NeedsLoad.class);
  }

  @Test
  void corruptBlockFailsOnlyMutationThatNeedsIt() {
    storeCounters();
    fixture.files.contents.get(fixture.store.getRuns().get(0).getFile().getFileId())[100] ^= 1;
    List<Result> results = new ArrayList<>();

    CompletableFuture<?> batch =
        fixture.applyBatch(fixture.store, createIncrements(50_000, 0), results);

    assertThatThrownBy(() -> fixture.simulation.await(batch))
        .hasMessageContaining("wrong checksum");
    assertThat(results).map(LoadTest::getValue).containsExactly(50_001L);
  }

  @Test
  void closingStoreFailsRunningAndWaitingLoads() {
    storeCounters();
    RangeStore.Load running = fixture.store.startLoad(createIncrements(5));
    fixture.simulation.runUntil(() -> fixture.files.readCount > 0);
    RangeStore.Load waiting = fixture.store.startLoad(createIncrements(50_000));

    fixture.store.close();

    for (RangeStore.Load load : List.of(running, waiting)) {
      assertThatThrownBy(() -> fixture.simulation.await(load.getCompletion()))
          .hasMessageContaining("range 1 is closed");
    }
  }

  @Test
  void readsOneFragmentOfWideRow() {
    TreeMap<String, String> cells = new TreeMap<>();
    for (int index = 0; index < COUNTER_COUNT; index++) {
      cells.put(getName(index), encodeLong(random.nextLong(1L << 62)));
    }
    fixture.apply(new TestMutation(MutationType.PUT, "wide", cells, ""));
    fixture.flush();
    String column = getName(COUNTER_COUNT / 2);

    Result result = fixture.apply(increment("wide", column, 1));

    assertThat(getValue(result)).isEqualTo(TestMutation.decodeLong(cells.get(column)) + 1);
    assertThat(fixture.store.getStoredBytes()).isGreaterThan(1 << 20);
    assertThat(fixture.files.readBytes).isLessThan(24 << 10);
  }

  @Test
  void appendsToMoreCellsThanFitInMemoryWithoutRereadingMost() {
    byte[] value = new byte[100_000];
    random.nextBytes(value);
    int[] indexes = random.ints(0, 300).distinct().limit(300).toArray();
    IntStream.of(indexes)
        .forEach(index -> fixture.apply(put(getName(index), "log", toText(value))));
    fixture.flush();
    WriteBatch batch =
        createBatch(IntStream.of(indexes).mapToObj(index -> append(getName(index), "log", "x")));

    fixture.simulation.await(fixture.applyBatch(fixture.store, batch, new ArrayList<>()));

    assertThat(fixture.files.readBytes).isLessThan(3 * fixture.store.getStoredBytes());
    for (int index : indexes) {
      assertThat(fixture.get(getName(index))).isEqualTo(Map.of("log", toText(value) + "x"));
    }
  }

  @Test
  void rejectsOversizedAppendWithoutHoldingItsCells() {
    TreeMap<String, String> suffixes = new TreeMap<>();
    for (int index = 0; index < 6; index++) {
      fixture.apply(put("row", getName(index), "x".repeat(Limits.MAX_CELL_BYTES - 1)));
      fixture.flush();
      suffixes.put(getName(index), "y");
    }

    Result result = fixture.apply(new TestMutation(MutationType.APPEND, "row", suffixes, "key"));

    assertThat(((Result.Rejected) result).reason()).contains("the total of its cells");
  }
}
