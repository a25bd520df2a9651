package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.toBytes;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.Comparison;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.storage.RangeStore.Result;
import io.rowshard.storage.StoreFixture.Columns;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.run.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Compares a store with {@link ReferenceStore} while reads, flushes, compactions and repairs
 * overlap, files fail, time passes, and the range crashes and splits.
 */
class ModelTest {
  private static final int OPERATION_COUNT = 1500;

  @Property(tries = 250, seed = "1", shrinking = ShrinkingMode.OFF)
  void matchesReferenceModel(@ForAll long seed) {
    new Scenario(seed).run();
  }

  @Property(tries = 250, seed = "2", shrinking = ShrinkingMode.OFF)
  void matchesReferenceModelWithTimestampsAndCompounds(@ForAll long seed) {
    new Scenario(seed).enableTimestampsAndCompounds().run();
  }

  /** A replay merges other versions than the writer did if it includes an unfinished flush. */
  @Property(tries = 50, seed = "3", shrinking = ShrinkingMode.OFF)
  void matchesReferenceModelWithFrequentReplaysOfFewCells(@ForAll long seed) {
    new Scenario(seed).enableTimestampsAndCompounds().concentrateOnReplays().run();
  }

  @Property(tries = 30, seed = "4", shrinking = ShrinkingMode.OFF)
  void matchesReferenceModelWithSuspendedReads(@ForAll long seed) {
    new Scenario(seed, /* suspendsReads= */ true).enableTimestampsAndCompounds().run();
  }

  @Property(tries = 60, seed = "5", shrinking = ShrinkingMode.OFF)
  void matchesReferenceModelWithPendingRecordsAndFutureTimestamps(
      @ForAll long seed, @ForAll boolean hasCorrectedClock, @ForAll boolean concentratesOnReplays) {
    Scenario scenario = new Scenario(seed).enableTimestampsAndCompounds().enableCellTimes();
    if (hasCorrectedClock) {
      scenario.writeWithClockAhead();
    }
    (concentratesOnReplays ? scenario.concentrateOnReplays() : scenario).run();
  }

  @Test
  void isDeterministicForOneSeed() {
    assertThat(new Scenario(7).run()).isEqualTo(new Scenario(7).run());
  }

  private static final class Scenario {
    private final Random random;
    private final StoreFixture fixture;
    private final ReferenceStore expected;
    private final boolean isReadMemoryLow;
    private final boolean suspendsReads;
    private final int maxKeyLength;
    private final int flushPercent;
    private final int largeValueInterval;
    private final List<TestMutation> keyedMutations = new ArrayList<>();
    private final List<CompletableFuture<?>> reads = new ArrayList<>();
    private long rangeId = 1;
    private int crashCount;
    private boolean hasTimestampsAndCompounds;
    private boolean concentratesOnReplays;
    private boolean hasCellTimes;
    private String startKey = "";
    private String endKey = "";
    private CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);

    /** The number of redo records that runs hold. It is also the checkpoint. */
    private int flushedCount;

    Scenario(long seed) {
      this(seed, /* suspendsReads= */ false);
    }

    Scenario(long seed, boolean suspendsReads) {
      this.suspendsReads = suspendsReads;
      random = new Random(seed);
      isReadMemoryLow = suspendsReads || random.nextInt(5) == 0;
      int maxFileBytes = choose(200, 2_000, Integer.MAX_VALUE);
      fixture =
          new StoreFixture(
              seed,
              StoreFixture.createSmallConfig(choose(0, 20_000, 1 << 24))
                  .pagedReadBytes(isReadMemoryLow ? choose(0, 10_000) : 1 << 30)
                  .loadBytes(choose(0, 100_000, 1 << 24))
                  .maxFileBytes(maxFileBytes)
                  .maxWindowCount(2)
                  .idleMillis(choose(500, 60_000))
                  .build());
      int timeToLiveMillis = choose(0, 0, 3_000, 30_000);
      int keyRetentionMillis = choose(2_000, 20_000, 1 << 30);
      fixture.setExpiry(Duration.ofMillis(timeToLiveMillis), Duration.ofMillis(keyRetentionMillis));
      fixture.files.failureProbability = choose(0.0, 0.0, 0.01);
      fixture.showsTimestamps = true;
      expected = new ReferenceStore(timeToLiveMillis, keyRetentionMillis);
      maxKeyLength = choose(1, 2, 4);
      flushPercent = choose(1, 5);
      largeValueInterval = choose(20, 1_000);
    }

    Scenario enableTimestampsAndCompounds() {
      hasTimestampsAndCompounds = true;
      return this;
    }

    Scenario concentrateOnReplays() {
      concentratesOnReplays = true;
      return this;
    }

    /** Adds pending records, and compounds that keep future timestamps. */
    Scenario enableCellTimes() {
      hasCellTimes = true;
      return this;
    }

    /** Leaves the range's write time ahead of the clock for the whole scenario. */
    void writeWithClockAhead() {
      Duration lead = Duration.ofDays(40);
      fixture.process.getMachine().jumpWallClock(lead);
      expected.minWriteMillis = getNowMillis();
      fixture.tryApply(TestMutation.deleteRow("a").encode());
      fixture.process.getMachine().jumpWallClock(lead.negated());
    }

    @SafeVarargs
    private <T> T choose(T... options) {
      return options[random.nextInt(options.length)];
    }

    /** Returns the simulation's trace hash. */
    long run() {
      for (int count = 0; count < OPERATION_COUNT; count++) {
        int percentile = random.nextInt(100);
        if (concentratesOnReplays && percentile >= 97) {
          crashDuringFlush();
        } else if (percentile < flushPercent) {
          startFlush();
        } else if (percentile < flushPercent + 2) {
          openLoad();
        } else if (percentile < 75) {
          write();
        } else if (percentile < 83 && suspendsReads) {
          getWithSuspensions();
        } else if (percentile < 83) {
          startGet();
        } else if (percentile < 88) {
          startScan();
        } else if (percentile < 99) {
          fixture.simulation.runFor(Duration.ofMillis(random.nextInt(choose(2, 2, 10, 3_000))));
        } else {
          this.<Runnable>choose(this::crash, this::crash, this::damageRun, this::split).run();
        }
      }
      fixture.files.failureProbability = 0;
      fixture.simulation.await(flush);
      fixture.simulation.await(fixture.store.awaitCompactions(), Duration.ofMinutes(5));
      assertThat(fixture.engine.getCompactionBacklogBytes()).isZero();
      List<Run> runs =
          IntStream.range(0, fixture.store.getRuns().size()).mapToObj(fixture::openRun).toList();
      assertThat(runs)
          .filteredOn(run -> !run.getInfo().getContinuation() && !outlivesItsWindow(run, runs))
          .hasSizeLessThanOrEqualTo(8);
      verifyReadsWithoutContention();
      fixture.simulation.runFor(Duration.ofSeconds(10));
      fixture.closeAndAssertNoLeak();
      return fixture.simulation.getTraceHash();
    }

    /** A future timestamp keeps its run and all newer ones past their time to live. */
    private boolean outlivesItsWindow(Run run, List<Run> runs) {
      long timeToLiveMillis = fixture.table.getOptions().getTimeToLiveMillis();
      long cutoffMillis = getNowMillis() - timeToLiveMillis;
      return hasTimestampsAndCompounds
          && timeToLiveMillis > 0
          && run.getSummary().hasRows()
          && run.getSummary().newestRowMillis() < cutoffMillis
          && runs.subList(0, runs.indexOf(run) + 1).stream()
              .anyMatch(each -> each.getSummary().getMaxCellMillis(Namespace.ROW) >= cutoffMillis);
    }

    /** Every read must have ended, and later ones must succeed however low the memory is. */
    private void verifyReadsWithoutContention() {
      fixture.simulation.runFor(Duration.ofSeconds(10));
      assertThat(reads).allMatch(CompletableFuture::isDone);
      reads.clear();
      for (boolean isReversed : List.of(false, true)) {
        scanAndCheck(
            StoreFixture.createScanRequest(
                    toBytes(""), toBytes(""), Integer.MAX_VALUE, Integer.MAX_VALUE)
                .toBuilder()
                .setReversed(isReversed)
                .build());
        fixture.simulation.await(reads.remove(0));
      }
      for (int count = 0; count < 10; count++) {
        startGet();
        fixture.simulation.await(reads.remove(0));
      }
    }

    private long getNowMillis() {
      return fixture.process.getWallClockMillis();
    }

    /** Returns short text over the least, the greatest and two other bytes. */
    private String generateText(int length) {
      StringBuilder text = new StringBuilder();
      while (text.length() < length) {
        text.append(choose('\0', 'a', 'b', (char) 0xff));
      }
      return text.toString();
    }

    private String generateColumn() {
      return concentratesOnReplays ? choose("", "a", "b") : generateText(random.nextInt(3));
    }

    private String generateRowKey() {
      String key = concentratesOnReplays ? "a" : generateText(1 + random.nextInt(maxKeyLength));
      boolean isInRange =
          key.compareTo(startKey) >= 0 && (endKey.isEmpty() || key.compareTo(endKey) < 0);
      return isInRange ? key : startKey.isEmpty() ? "\0" : startKey;
    }

    private TestMutation generateMutation() {
      MutationType type =
          choose(
              MutationType.PUT,
              MutationType.PUT,
              MutationType.DELETE,
              MutationType.INCREMENT,
              MutationType.INCREMENT,
              MutationType.APPEND,
              MutationType.APPEND);
      SortedMap<String, String> cells = new TreeMap<>();
      int cellCount = random.nextInt(3) + (type == MutationType.DELETE ? 0 : 1);
      while (cells.size() < cellCount) {
        cells.put(generateColumn(), generateValue(type));
      }
      boolean hasKey = type.isReadModifyWrite() && random.nextInt(4) == 0;
      return new TestMutation(
          type, generateRowKey(), cells, hasKey ? generateText(1 + random.nextInt(2)) : "");
    }

    /** Returns a time up to 20 s before or after now. Many are equal. */
    private long generateTimestamp() {
      long stepMillis = choose(500, 4_000);
      return random.nextInt(20) == 0
          ? 0
          : (getNowMillis() / stepMillis + random.nextInt(11) - 5) * stepMillis;
    }

    private long generateOptionalTimestamp() {
      return random.nextInt(3) == 0 ? MutationView.NO_TIMESTAMP : generateTimestamp();
    }

    private TestMutation generateTimestampedPut() {
      SortedMap<String, String> cells = new TreeMap<>();
      for (int count = random.nextInt(3); count >= 0; count--) {
        long timestampMillis =
            random.nextInt(8) == 0 ? MutationView.NO_TIMESTAMP : generateTimestamp();
        cells.put(generateColumn(), encodeLong(timestampMillis) + generateValue(MutationType.PUT));
      }
      return new TestMutation(MutationType.TIMESTAMPED_PUT, generateRowKey(), cells, "");
    }

    private TestMutation generateCompound() {
      Check check =
          random.nextBoolean()
              ? null
              : new Check(
                  choose(Comparison.values()),
                  toBytes(generateText(random.nextInt(2))),
                  toBytes(generateText(choose(0, 1, 4))));
      List<Step> steps = Stream.generate(this::generateStep).limit(choose(1, 2, 4)).toList();
      TestMutation mutation =
          TestMutation.of(
              generateRowKey(),
              new CompoundMutation(
                  check,
                  steps,
                  /* returnsCells= */ random.nextBoolean(),
                  /* usesDeleteMarkers= */ false,
                  /* keepsFutureTimestamps= */ hasCellTimes && random.nextBoolean()));
      return random.nextInt(3) > 0
          ? mutation
          : mutation.withIdempotencyKey(generateText(2), generateOptionalTimestamp());
    }

    private Step generateStep() {
      Kind kind = choose(Kind.PUT, choose(Kind.values()), choose(Kind.values()));
      long timestampMillis =
          switch (kind) {
            case PUT, DELETE, DELETE_RANGE -> generateOptionalTimestamp();
            case DELETE_EXACT, DELETE_RANGE_EXACT -> generateTimestamp();
            case INCREMENT, APPEND, DELETE_ROW -> MutationView.NO_TIMESTAMP;
          };
      String operand =
          switch (kind) {
            case PUT, APPEND -> generateValue(MutationType.PUT);
            case INCREMENT -> generateValue(MutationType.INCREMENT);
            case DELETE_RANGE, DELETE_RANGE_EXACT -> generateText(random.nextInt(3));
            case DELETE, DELETE_EXACT, DELETE_ROW -> "";
          };
      return new Step(kind, timestampMillis, toBytes(generateColumn()), toBytes(operand));
    }

    private String generateValue(MutationType type) {
      return switch (type) {
        case INCREMENT -> encodeLong(random.nextInt(20) == 0 ? random.nextLong() : 1);
        case DELETE -> "";
        default ->
            random.nextInt(largeValueInterval) == 0
                ? "x".repeat(5000)
                : generateText(choose(0, 4, 8, 8, 30));
      };
    }

    /** Returns a new mutation, or repeats an earlier one that has an idempotency key. */
    private TestMutation chooseMutation() {
      if (!keyedMutations.isEmpty() && random.nextInt(12) == 0) {
        return keyedMutations.get(random.nextInt(keyedMutations.size()));
      }
      TestMutation mutation =
          switch (hasTimestampsAndCompounds ? random.nextInt(5) : -1) {
            case 0, 1 -> generateTimestampedPut();
            case 2 -> generateCompound();
            default -> generateMutation();
          };
      if (!mutation.idempotencyKey().isEmpty()) {
        keyedMutations.add(mutation);
      }
      return mutation;
    }

    private static String describeResult(Result.Applied applied) {
      return (applied.isDuplicate() ? ReferenceStore.DUPLICATE_PREFIX : "")
          + toText(applied.values());
    }

    /**
     * Keeps a load open while other operations flush, compact and expire what it read. The
     * mutations are never applied, but later ones that name the same cells use its results.
     */
    private void openLoad() {
      List<MutationView> mutations =
          Stream.generate(this::chooseMutation)
              .filter(mutation -> mutation.type().isReadModifyWrite())
              .limit(choose(1, 40))
              .map(TestMutation::encode)
              .toList();
      RangeStore.Load load = fixture.store.startLoad(TestMutation.createBatch(mutations));
      fixture.process.schedule(
          Duration.ofMillis(random.nextInt(choose(3, 300))).toNanos(), load::close);
    }

    private void write() {
      TestMutation mutation = chooseMutation();
      MutationView encoded = mutation.encode();
      if (hasCellTimes && !mutation.type().isReadModifyWrite() && random.nextInt(4) == 0) {
        fixture.applyPendingRecord(encoded);
        assertThat(expected.apply(mutation, getNowMillis())).isPresent();
        return;
      }
      awaitSuccess(
          () ->
              fixture
                  .applyAsync(encoded)
                  .thenAccept(
                      result ->
                          assertThat(
                                  result instanceof Result.Applied applied
                                      ? Optional.of(describeResult(applied))
                                      : Optional.<String>empty())
                              .as("result of %s", mutation)
                              .isEqualTo(expected.apply(mutation, getNowMillis()))));
    }

    /** Repeats {@code action} for as long as it meets an injected failure. */
    private <T> T awaitSuccess(Supplier<CompletableFuture<T>> action) {
      while (true) {
        CompletableFuture<T> attempt = action.get();
        checkLater(attempt, value -> {});
        fixture.simulation.runUntil(attempt::isDone);
        if (!attempt.isCompletedExceptionally()) {
          return attempt.join();
        }
      }
    }

    private <T> void checkLater(CompletableFuture<T> future, Consumer<T> check) {
      fixture.process.observe(
          future, check, failure -> assertThat(failure).hasMessage("injected failure"));
    }

    private void startGet() {
      String rowKey = generateRowKey();
      CellSelection selection = generateSelection();
      Map<String, String> cells = expected.read(rowKey, selection, getNowMillis());
      checkRead(fixture.getAsync(rowKey, selection), actual -> assertThat(actual).isEqualTo(cells));
    }

    /** After each page, another read competes for the memory of the idle one. */
    private void getWithSuspensions() {
      fixture.simulation.await(flush); // Its end could end a suspended read.
      String rowKey = generateRowKey();
      CellSelection selection = generateSelection();
      Map<String, String> cells = expected.read(rowKey, selection, getNowMillis());
      GetRequest request =
          StoreFixture.createGetRequest(toBytes(rowKey)).setSelection(selection).build();
      Map<String, String> actual = new TreeMap<>();
      Columns page = tryReadPage(request);
      for (int index = 0; page != null; index++) {
        assertThat(page.index()).isEqualTo(index);
        page.cells().forEach((name, value) -> assertThat(actual.put(name, value)).isNull());
        if (page.readId() == ColumnPage.NO_READ_ID) {
          assertThat(actual).isEqualTo(cells);
          return;
        }
        fixture.simulation.runFor(Duration.ofNanos(PagedRowRead.CONTENDED_IDLE_TIMEOUT_NANOS));
        Columns other = tryReadPage(request);
        if (other != null) {
          fixture.store.cancelRead(other.readId(), StoreFixture.CALLER);
        }
        page =
            tryReadPage(
                request.toBuilder().setReadId(page.readId()).setPageIndex(index + 1).build());
      }
    }

    /** Returns null after a permitted failure. */
    private @Nullable Columns tryReadPage(GetRequest request) {
      CompletableFuture<Columns> page = fixture.getPageAsync(StoreFixture.CALLER, request);
      checkRead(page, unused -> {});
      return fixture
          .simulation
          .await(page.handle((columns, failure) -> Optional.ofNullable(columns)))
          .orElse(null);
    }

    /** Half of the reads return whole rows. */
    private CellSelection generateSelection() {
      CellSelection.Builder selection = CellSelection.newBuilder();
      if (random.nextBoolean()) {
        return selection.build();
      }
      if (random.nextBoolean()) {
        selection.setColumns(
            StoreFixture.encodeBounds(
                Stream.generate(() -> generateText(random.nextInt(4)))
                    .limit(random.nextInt(7))
                    .distinct()
                    .sorted()
                    .map(bound -> ByteString.copyFrom(toBytes(bound)))
                    .toList()));
      }
      if (random.nextInt(3) == 0) {
        selection.setStartMillis(getNowMillis() - random.nextInt(choose(3, 1_000, 20_000)));
      }
      if (random.nextInt(3) == 0) {
        selection.setEndMillis(getNowMillis() - random.nextInt(choose(3, 1_000, 20_000)));
      }
      return selection
          .setKeysOnly(random.nextInt(4) == 0)
          .setColumnLimit(choose(0, 0, 1, 3))
          .build();
    }

    /**
     * Only the end of its store may make a read of several pages start again. A read may be refused
     * only if the memory for such reads is low.
     */
    private <T> void checkRead(CompletableFuture<T> read, Consumer<T> check) {
      int earlierCrashCount = crashCount;
      reads.add(read);
      fixture.process.observe(
          read,
          check,
          failure -> {
            String pattern = "injected failure";
            if (crashCount > earlierCrashCount) {
              pattern += "|the read started again|range \\d+ is closed";
            }
            if (isReadMemoryLow) {
              pattern += "|the server is overloaded: reads of large rows .*";
            }
            assertThat(failure).hasMessageMatching(pattern);
          });
    }

    private void startScan() {
      scanAndCheck(
          StoreFixture.createScanRequest(
                  toBytes(generateText(random.nextInt(3))),
                  toBytes(generateText(random.nextInt(3))),
                  choose(1, 3, 1000),
                  choose(1, 300, 1 << 20))
              .toBuilder()
              .setReversed(random.nextBoolean())
              .setSelection(generateSelection())
              .build());
    }

    private void scanAndCheck(ScanRequest request) {
      String from = toText(request.getStartKey().toByteArray());
      String to = toText(request.getEndKey().toByteArray());
      SortedMap<String, Map<String, String>> rows =
          expected.scan(from, to, request.getSelection(), getNowMillis());
      checkRead(
          fixture.scanAsync(request),
          page -> {
            assertThat(page.rows()).hasSizeLessThanOrEqualTo(request.getRowLimit());
            if (page.resumeKey().isEmpty()) {
              assertThat(page.rows()).isEqualTo(rows);
            } else if (request.getReversed()) {
              assertThat(page.resumeKey()).isLessThan(to.isEmpty() ? "\u0100" : to);
              assertThat(page.rows()).isEqualTo(rows.tailMap(page.resumeKey()));
            } else {
              assertThat(page.resumeKey()).isGreaterThan(from);
              assertThat(page.rows()).isEqualTo(rows.headMap(page.resumeKey()));
            }
          });
    }

    private void startFlush() {
      if (flush.isDone()) {
        int recordCount = fixture.redoRecords.size();
        flush =
            fixture
                .store
                .flush(toBytes(encodeLong(recordCount)))
                .thenRun(() -> flushedCount = recordCount);
      }
    }

    /** Only a write that loads a cell from a run lets the flush proceed. */
    private void crashDuringFlush() {
      startFlush();
      for (int count = random.nextInt(30); count > 0; count--) {
        write();
      }
      crash();
      startGet();
    }

    private void damageRun() {
      fixture.store.getRuns().stream()
          .filter(run -> random.nextBoolean())
          .forEach(run -> fixture.files.damagedFileIds.add(run.getFile().getFileId()));
    }

    /** Loses the memtables, and recovers from the runs and the redo records after them. */
    private void crash() {
      RangeStore old = fixture.store;
      RangeManifest.Builder manifest = Manifests.createManifest(old.getRuns());
      old.addManifestTimes(manifest);
      old.close();
      crashCount++;
      flush = CompletableFuture.completedFuture(null);
      fixture.store = awaitSuccess(() -> fixture.open(rangeId, startKey, endKey, manifest));
      assertThat(toText(fixture.store.takeCheckpoint()))
          .isEqualTo(old.getRuns().isEmpty() ? "" : encodeLong(flushedCount));
      List<ByteBuf> records = fixture.redoRecords;
      fixture.simulation.await(
          fixture.store.replay(List.copyOf(records.subList(flushedCount, records.size()))));
    }

    private void split() {
      if (random.nextInt(3) > 0) {
        return;
      }
      fixture.simulation.await(flush);
      startFlush();
      fixture.simulation.await(flush);
      byte[] splitKey = awaitSuccess(fixture.store::findSplitKey);
      if (splitKey != null) {
        String key = toText(splitKey);
        assertThat(key).isGreaterThan(startKey).isLessThan(endKey.isEmpty() ? "\u0100" : endKey);
        if (random.nextBoolean()) {
          startKey = key;
        } else {
          endKey = key;
        }
        rangeId++;
        keyedMutations.clear();
        expected.retainRows(startKey, endKey);
        crash();
      }
    }
  }
}
