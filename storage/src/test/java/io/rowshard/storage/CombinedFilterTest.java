package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.increment;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Looks up random keys in a range of nine runs, whose filters take 60 KB. */
class CombinedFilterTest {
  private static final int RUN_COUNT = 9;
  private static final int KEYS_PER_RUN = 2_000;
  private static final long SMALL_CACHE_BYTES = 8 << 10;

  private final Random random = new Random(1);
  private final List<TestMutation> storedMutations = new ArrayList<>();
  private StoreFixture fixture = createFixture(SMALL_CACHE_BYTES);

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private static StoreFixture createFixture(long cacheBytes) {
    StoreFixture fixture =
        new StoreFixture(
            1,
            StorageConfig.builder(cacheBytes)
                .blockBytes(2 << 10)
                .partitionBytes(512)
                .loadBytes(1 << 20)
                .build());
    fixture.setExpiry(Duration.ZERO, Duration.ofHours(1));
    return fixture;
  }

  private TestMutation generateMutation() {
    return increment("counter" + random.nextInt(3), "n", 1)
        .withIdempotencyKey(Long.toHexString(random.nextLong()));
  }

  private boolean isDuplicate(TestMutation mutation) {
    return ((Result.Applied) fixture.apply(mutation)).isDuplicate();
  }

  private void writeRuns() {
    while (storedMutations.size() < RUN_COUNT * KEYS_PER_RUN) {
      TestMutation mutation = generateMutation();
      assertThat(isDuplicate(mutation)).isFalse();
      storedMutations.add(mutation);
      if (storedMutations.size() % KEYS_PER_RUN == 0) {
        fixture.flush();
      }
    }
    assertThat(fixture.store.getRuns()).hasSize(RUN_COUNT);
  }

  private double measureReadsPerNewKey() {
    fixture.files.readCount = 0;
    for (int count = 0; count < 1_000; count++) {
      assertThat(isDuplicate(generateMutation())).isFalse();
    }
    return fixture.files.readCount / 1_000.0;
  }

  private long getFilterFileId() {
    assertThat(fixture.store.getPinnedFiles()).hasSize(1);
    return fixture.store.getPinnedFiles().get(0).getFileId();
  }

  @Test
  void newKeyCostsOneReadAndEveryStoredKeyIsFound() {
    writeRuns();
    measureReadsPerNewKey();

    assertThat(measureReadsPerNewKey()).isBetween(0.9, 1.1);
    assertThat(storedMutations).allMatch(this::isDuplicate);
  }

  @Test
  void batchFindsEveryStoredKey() {
    writeRuns();
    measureReadsPerNewKey();
    getFilterFileId();

    List<Result> results =
        fixture.simulation.await(
            fixture.applyBatch(
                fixture.store,
                TestMutation.createBatch(
                    storedMutations.stream().map(TestMutation::encode).toList()),
                new ArrayList<>()));

    assertThat(results)
        .hasSameSizeAs(storedMutations)
        .allMatch(result -> ((Result.Applied) result).isDuplicate());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowOfRandomKeysCostsAFewReadsAndEveryRowIsFound(boolean isIncrement) {
    List<String> rowKeys = writeRows(index -> Long.toHexString(random.nextLong()));
    measureReadsPerRow(rowKeys, isIncrement);
    getFilterFileId();

    // The page, and the footer, directory, partition and block of one run.
    assertThat(measureReadsPerRow(rowKeys, isIncrement)).isLessThan(5.1);
    assertThat(rowKeys).allMatch(rowKey -> fixture.get(rowKey).containsKey("n"));
  }

  /** Partitions then end at keys that a filter group does not distinguish. */
  @Test
  void findsRowsWhoseKeysDifferOnlyAtBothEnds() {
    List<String> rowKeys =
        writeRows(index -> index % 7 + "-common-infix-" + Long.toHexString(random.nextLong()));
    measureReadsPerRow(rowKeys, false);
    getFilterFileId();

    assertThat(rowKeys).allMatch(rowKey -> fixture.get(rowKey).containsKey("n"));
  }

  /** Keys are prefixes of each other or end in zero bytes. A missed tombstone revives its row. */
  @Test
  void findsTombstonesAndLargeRowsUnderSimilarKeys() {
    Map<String, String> valuesByKey = new TreeMap<>();
    for (int count = 1; count <= RUN_COUNT * KEYS_PER_RUN; count++) {
      String rowKey =
          random
              .ints(8 + random.nextInt(16), 0, 2)
              .mapToObj(Character::toString)
              .collect(joining());
      String value = count + "x".repeat(count % 1_999 == 0 ? 40_000 : 0);
      boolean isDelete = random.nextInt(10) == 0;
      fixture.apply(
          isDelete ? TestMutation.deleteRow(rowKey) : TestMutation.put(rowKey, "n", value));
      valuesByKey.put(rowKey, isDelete ? "" : value);
      if (count % KEYS_PER_RUN == 0) {
        fixture.apply(generateMutation());
        fixture.flush();
      }
    }

    for (int pass = 0; pass < 2; pass++) {
      valuesByKey.forEach(
          (rowKey, value) ->
              assertThat(fixture.get(rowKey).getOrDefault("n", "")).isEqualTo(value));
      getFilterFileId();
    }
  }

  @Test
  void getSurvivesACorruptFile() {
    List<String> rowKeys = writeRows(index -> Long.toHexString(random.nextLong()));
    measureReadsPerRow(rowKeys, false);
    long fileId = getFilterFileId();

    Arrays.fill(fixture.files.contents.get(fileId), (byte) 0);

    measureReadsPerRow(rowKeys, false);
    assertThat(getFilterFileId()).isNotEqualTo(fileId);
  }

  @Test
  void writesNoFileForAscendingRowKeys() {
    List<String> rowKeys = writeRows("%08d"::formatted);

    measureReadsPerRow(rowKeys, false);

    assertThat(fixture.getCount("filter.files")).isZero();
  }

  private List<String> writeRows(IntFunction<String> keyByIndex) {
    List<String> rowKeys =
        IntStream.range(0, RUN_COUNT * KEYS_PER_RUN).mapToObj(keyByIndex).toList();
    for (List<String> runKeys : Lists.partition(rowKeys, KEYS_PER_RUN)) {
      runKeys.forEach(
          rowKey -> fixture.apply(TestMutation.put(rowKey, "n", TestMutation.encodeLong(7))));
      fixture.flush();
    }
    assertThat(fixture.store.getRuns()).hasSize(RUN_COUNT);
    return rowKeys;
  }

  private double measureReadsPerRow(List<String> rowKeys, boolean isIncrement) {
    long readCount = 0;
    for (int count = 0; count < 500; count++) {
      String rowKey = rowKeys.get(random.nextInt(rowKeys.size()));
      fixture.files.readCount = 0;
      if (isIncrement) {
        fixture.apply(increment(rowKey, "n", 0));
        readCount += fixture.files.readCount;
      }
      fixture.files.readCount = 0;
      assertThat(fixture.get(rowKey)).containsEntry("n", TestMutation.encodeLong(7));
      readCount += isIncrement ? 0 : fixture.files.readCount;
    }
    return readCount / 500.0;
  }

  @Test
  void writesNoFileWhileFiltersFitInCache() {
    fixture = createFixture(1 << 20);
    writeRuns();
    fixture.reopen(1, "", "");
    measureReadsPerNewKey();

    assertThat(measureReadsPerNewKey()).isLessThan(0.05);
    assertThat(fixture.getCount("filter.files")).isZero();
  }

  @Test
  void replacesCorruptFileWithoutMissingKey() {
    writeRuns();
    measureReadsPerNewKey();
    long fileId = getFilterFileId();

    Arrays.fill(fixture.files.contents.get(fileId), (byte) 0);

    assertThat(storedMutations.subList(0, 500)).allMatch(this::isDuplicate);
    assertThat(getFilterFileId()).isNotEqualTo(fileId);
    assertThat(measureReadsPerNewKey()).isLessThan(1.1);
  }

  @Test
  void releasesFileThatNeedsRepairOrWhoseKeysExpired() {
    writeRuns();
    fixture.files.damagedFileIds.add(getFilterFileId());
    assertThat(fixture.store.getPinnedFiles()).isEmpty();

    measureReadsPerNewKey();
    getFilterFileId();
    fixture.simulation.runFor(Duration.ofMinutes(61));
    assertThat(fixture.store.getPinnedFiles()).isEmpty();
  }
}
