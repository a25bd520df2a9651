package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toBytes;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.storage.RangeStore.PurgeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges, expiry, repair and backpressure in a store. */
class CompactionTest {
  private static final Duration ONE_DAY = Duration.ofDays(1);

  private final Random random = new Random(1);
  private StoreFixture fixture = new StoreFixture(1, createConfig().build());

  private static StorageConfig.Builder createConfig() {
    return StorageConfig.builder(1 << 20).minRunBytes(1);
  }

  /** Flushes ten new rows of 1,000 incompressible bytes. */
  private void flushRandomRows() {
    for (int count = 0; count < 10; count++) {
      fixture.apply(put(Long.toHexString(random.nextLong()), "c", generateValue(1_000)));
    }
    fixture.simulation.await(fixture.store.flush(toBytes("sessions")));
  }

  private String generateValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return toText(value);
  }

  /** Applies {@code mutation} to each index from {@code start} up to {@code end}, and flushes. */
  private void flushRows(int start, int end, IntFunction<TestMutation> mutation) {
    IntStream.range(start, end).mapToObj(mutation).forEach(fixture::apply);
    fixture.flush();
    fixture.compact();
  }

  private TestMutation putRow(int index) {
    return put("row" + index, "c", generateValue(200));
  }

  /** Flushes the next 20 rows of each of five devices, whose keys end with a sequence number. */
  private void flushDeviceRows(int flushIndex) {
    flushRows(
        100 * flushIndex,
        100 * flushIndex + 100,
        index ->
            put("device" + index % 5 + toText(Longs.toByteArray(index)), "c", generateValue(50)));
  }

  @Test
  void mergesDeviceKeysOnceWhereUnorderedKeysTakeTwoPasses() {
    IntStream.range(0, 300).forEach(this::flushDeviceRows);
    assertThat(fixture.getCount("compaction.bytes")).isLessThan(fixture.getCount("flush.bytes"));
    assertThat(fixture.store.getRuns()).hasSizeLessThan(70);

    fixture.engine.setRunBudget(20);
    fixture.compact();
    assertThat(fixture.store.getRuns()).hasSizeLessThanOrEqualTo(20);
    assertThat(fixture.scanAll()).hasSize(30_000);
  }

  @Test
  void runBudgetOfZeroMergesAllRunsButLargeOnes() {
    fixture = new StoreFixture(1, createConfig().maxFileBytes(800_000).build());
    flushRows(0, 1_000, this::putRow);
    RunInfo largeRun = fixture.store.getRuns().get(0);
    fixture.engine.setRunBudget(1);
    flushRows(1_000, 1_100, this::putRow);
    flushRows(1_100, 1_101, this::putRow);
    assertThat(fixture.store.getRuns()).hasSize(3);

    fixture.engine.setRunBudget(0);
    fixture.compact();

    assertThat(fixture.store.getRuns()).hasSize(2).startsWith(largeRun);
    assertThat(fixture.scanAll()).hasSize(1_101);
  }

  /** The key of a deleted row becomes a hash, in a sorted run of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runBudgetOfZeroMergesTheFilesOfAPurgeOnce(boolean isRowDeleted) {
    TestMutation mutation = increment("row", "cents", 7).withIdempotencyKey("e1");
    fixture.apply(mutation);
    if (isRowDeleted) {
      fixture.apply(deleteRow("row"));
    }
    fixture.flush();
    fixture.store.startPurge();
    fixture.simulation.runUntil(() -> fixture.store.getPurgeState() == PurgeState.COMPLETE);
    fixture.compact();
    assertThat(fixture.store.getRuns()).hasSizeGreaterThan(1);

    fixture.engine.setRunBudget(0);
    fixture.compact();

    List<RunInfo> mergedRuns = fixture.store.getRuns();
    assertThat(mergedRuns).hasSize(1);
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(fixture.store.getRuns()).isEqualTo(mergedRuns);
    assertThat(((RangeStore.Result.Applied) fixture.apply(mutation)).isDuplicate()).isTrue();
    assertThat(fixture.scanAll()).hasSize(isRowDeleted ? 0 : 1);
  }

  @Test
  void mergesEachTimeWindowOnceAndDropsItWhole() {
    fixture.setExpiry(Duration.ofMinutes(200), ONE_DAY);
    for (int flushIndex = 0; flushIndex < 500; flushIndex++) {
      flushDeviceRows(flushIndex);
      fixture.simulation.runFor(Duration.ofMinutes(1));
    }
    long flushBytes = fixture.getCount("flush.bytes");
    assertThat(fixture.getCount("compaction.bytes")).isLessThan(flushBytes);
    assertThat(fixture.store.getRuns()).hasSizeBetween(20, 31);
    assertThat(fixture.store.getStoredBytes()).isLessThan(flushBytes * 210 / 500);
    assertThat(fixture.scanAll()).hasSizeBetween(19_900, 20_000);
  }

  @Test
  void leavesFlushThatSpansSeveralWindowsToExpire() {
    fixture.setExpiry(Duration.ofSeconds(100), ONE_DAY);
    for (int index = 0; index < 400; index++) {
      fixture.apply(putRow(index));
      fixture.simulation.runFor(Duration.ofSeconds(1));
      if (index % 35 == 0) {
        fixture.flush();
      }
    }
    assertThat(fixture.getCount("expired.runs")).isPositive();
    assertThat(fixture.getCount("compaction.runs")).isZero();
  }

  @Test
  void freesExpiredPartOfLongRunWhenTimeToLiveIsSet() {
    for (int index = 0; index < 1_000; index++) {
      fixture.apply(putRow(index));
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
    fixture.flush();
    long fullBytes = fixture.store.getStoredBytes();
    fixture.setExpiry(Duration.ofSeconds(200), ONE_DAY);
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertThat(fixture.store.getStoredBytes()).isBetween(fullBytes / 6, fullBytes / 4);
  }

  @Test
  void mergesIdempotencyKeysThatOutliveTheirRows() {
    fixture.setExpiry(Duration.ofMinutes(1), ONE_DAY);
    for (int flushCount = 0; flushCount < 200; flushCount++) {
      fixture.apply(increment("row", "n", 1).withIdempotencyKey("key" + flushCount));
      fixture.flush();
      fixture.simulation.runFor(Duration.ofSeconds(35));
    }
    assertThat(fixture.store.getRuns()).hasSizeLessThanOrEqualTo(30);
  }

  @Test
  void keepsOverwrittenRowsWithinTwiceTheirSize() {
    flushRows(0, 5_000, this::putRow);
    long liveBytes = fixture.store.getStoredBytes();
    for (int flushCount = 0; flushCount < 200; flushCount++) {
      flushRows(0, 250, index -> putRow(random.nextInt(5_000)));
      assertThat(fixture.store.getStoredBytes()).isLessThan(2 * liveBytes);
    }
    assertThat(fixture.getCount("compaction.bytes"))
        .isLessThan(5 * fixture.getCount("flush.bytes"));
  }

  @Test
  void freesDeletedRowsAtOnceOrWhenIdle() {
    flushRows(0, 5_000, this::putRow);
    long fullBytes = fixture.store.getStoredBytes();
    flushRows(0, 750, index -> deleteRow("row" + index));
    assertThat(fixture.getCount("compaction.bytes")).isZero();
    fixture.reopen(1, "", "");
    fixture.simulation.runFor(Duration.ofMinutes(4));
    assertThat(fixture.store.getStoredBytes()).isLessThan(fullBytes * 87 / 100);

    flushRows(750, 5_000, index -> deleteRow("row" + index));
    assertThat(fixture.store.getStoredBytes()).isLessThan(100);
    assertThat(fixture.scanAll()).isEmpty();
  }

  @Test
  void leavesIdleRangeWithoutGarbageAlone() {
    IntStream.range(0, 1_000).mapToObj(this::putRow).forEach(fixture::apply);
    fixture.simulation.await(
        fixture.store.flush(new byte[0]).thenCompose(unused -> fixture.store.awaitCompactions()));
    fixture.simulation.runFor(Duration.ofHours(1));
    assertThat(fixture.getCount("compaction.runs")).isZero();
  }

  @Test
  void doesNotTakeChangesOfWideRowsForOverwrites() {
    flushRows(0, 10_000, index -> put("row" + index % 20, "c" + index / 20, generateValue(200)));
    flushRows(0, 20, index -> put("row" + index, "c0", "new"));
    flushRows(0, 20, index -> put("row" + index, "added", "new"));
    flushRows(
        0,
        20,
        index ->
            new TestMutation(
                MutationType.DELETE, "row" + index, new TreeMap<>(Map.of("c0", "")), ""));
    fixture.simulation.runFor(Duration.ofMinutes(4));
    assertThat(fixture.getCount("compaction.bytes")).isLessThan(10_000);
  }

  @Test
  void idleHalfOfSplitRangeReleasesSharedFile() {
    flushRows(1_000, 5_000, this::putRow);
    List<RunInfo> shared = fixture.store.getRuns();
    fixture.reopen(2, "", "row3");
    fixture.simulation.runFor(Duration.ofMinutes(4));
    assertThat(fixture.store.getRuns()).doesNotContainAnyElementsOf(shared);
    assertThat(fixture.scanAll()).hasSize(2_000);
  }

  @Test
  void mergeOfSeveralFilesSurvivesFailureOfEachStep() {
    int successCount = 0;
    int resumedCount = 0;
    do {
      random.setSeed(1);
      fixture =
          new StoreFixture(
              1, createConfig().maxFileBytes(20_000).blockBytes(500).ioBytes(16_000).build());
      fixture.apply(increment("counter", "n", 1).withIdempotencyKey("key"));
      fixture.files.isClusterFull = true;
      IntStream.range(0, 10).forEach(index -> flushRandomRows());
      List<RunInfo> inputs = fixture.store.getRuns();
      Map<String, Map<String, String>> rows = fixture.scanAll();
      fixture.files.isClusterFull = false;
      fixture.files.successCount = successCount++;
      CompletableFuture<Void> compacted = fixture.store.awaitCompactions();
      fixture.simulation.runUntil(() -> !fixture.store.getRuns().equals(inputs));
      List<RunInfo> outputs = fixture.store.getRuns();
      fixture.simulation.await(compacted);
      boolean hasFailed = fixture.files.successCount < 0;
      fixture.files.successCount = -1;

      assertThat(outputs).hasSize(6).allMatch(run -> run.getFile().getLength() < 25_000);
      assertThat(fixture.getCount("compaction.runs")).as("finished files").isEqualTo(6);
      resumedCount += (int) fixture.getCount("resumed.merges");
      fixture.reopen(1, "", "");
      assertThat(toText(fixture.store.takeCheckpoint())).isEqualTo("sessions");
      fixture.apply(increment("counter", "n", 1).withIdempotencyKey("key"));
      assertThat(fixture.scanAll()).isEqualTo(rows);
      fixture.closeAndAssertNoLeak();
      successCount = hasFailed ? successCount : 0;
    } while (successCount > 0);
    assertThat(resumedCount).isGreaterThan(20);
  }

  @Test
  void mergeKeepsItsInputsIfAFinishedFileIsDamaged() {
    fixture =
        new StoreFixture(
            1, createConfig().maxFileBytes(20_000).blockBytes(500).ioBytes(16_000).build());
    fixture.files.isClusterFull = true;
    IntStream.range(0, 10).forEach(index -> flushRandomRows());
    List<RunInfo> inputs = fixture.store.getRuns();
    Map<String, Map<String, String>> rows = fixture.scanAll();
    fixture.files.isClusterFull = false;
    fixture.simulation.runUntil(() -> fixture.getCount("compaction.runs") == 1);

    long lostFileId = Collections.max(fixture.files.contents.keySet());
    fixture.files.damagedFileIds.add(lostFileId);
    fixture.simulation.runUntil(() -> !fixture.store.getRuns().equals(inputs));

    assertThat(fixture.store.getRuns()).noneMatch(run -> run.getFile().getFileId() == lostFileId);
    assertThat(fixture.scanAll()).isEqualTo(rows);
    fixture.closeAndAssertNoLeak();
  }

  @Test
  void nextOwnerDoesNotRewriteRunsOfLiveIdempotencyKeys() {
    fixture.setExpiry(Duration.ofMinutes(1), ONE_DAY);
    for (int flushCount = 0; flushCount < 4; flushCount++) {
      flushRows(0, 2_000, index -> increment("row", "n", 1).withIdempotencyKey(generateValue(50)));
      fixture.simulation.runFor(Duration.ofMinutes(2));
    }
    List<RunInfo> runs = fixture.store.getRuns();

    fixture.reopen(1, "", "");
    fixture.simulation.runFor(Duration.ofMinutes(4));

    assertThat(fixture.store.getRuns()).hasSize(4).isEqualTo(runs);
  }

  @Test
  void boundsWriteAndReadAmplification() {
    for (int flushCount = 0; flushCount < 1_000; flushCount++) {
      flushRandomRows();
      fixture.compact();
      assertThat(fixture.store.getRuns()).hasSizeLessThanOrEqualTo(30);
    }
    assertThat(fixture.getCount("compaction.bytes"))
        .as("one rewrite for each power of ten")
        .isLessThan(3 * fixture.getCount("flush.bytes"));
    assertThat(fixture.scanAll()).hasSize(10_000);
  }

  @Test
  void dropsExpiredRunsWithoutRewritingThem() {
    fixture.setExpiry(Duration.ofMinutes(5), ONE_DAY);
    for (int flushCount = 0; flushCount < 100; flushCount++) {
      flushRandomRows();
      fixture.simulation.runFor(Duration.ofSeconds(35));
    }
    assertThat(fixture.store.getRuns()).hasSizeLessThanOrEqualTo(9);
    assertThat(fixture.getCount("compaction.bytes")).isZero();
  }

  @Test
  void keepsOnlyCheckpointAndIdempotencyKeysOfExpiredRange() {
    fixture.setExpiry(Duration.ofMinutes(1), ONE_DAY);
    TestMutation mutation = increment("row", "n", 1).withIdempotencyKey("key");
    fixture.apply(mutation);
    for (int flushCount = 0; flushCount < 3; flushCount++) {
      flushRandomRows();
    }
    fixture.simulation.runFor(Duration.ofMinutes(2));
    assertThat(fixture.store.getStoredBytes()).isLessThan(500);

    fixture.reopen(1, "", "");
    assertThat(toText(fixture.store.takeCheckpoint())).isEqualTo("sessions");
    fixture.apply(mutation);
    assertThat(fixture.scanAll()).isEmpty();
  }

  /** From cluster version 2 on, the new cell has the corrected time, and expires before the old. */
  @ParameterizedTest
  @CsvSource({"V1, 15", "V2, 10"})
  void doesNotReviveOverwrittenCellWhenClockGoesBack(ClusterVersion version, int expiryMinutes) {
    fixture.clusterVersion = version;
    fixture.setExpiry(Duration.ofMinutes(10), ONE_DAY);
    fixture.apply(put("row", "c", "old"));
    fixture.flush();
    fixture.process.getMachine().jumpWallClock(Duration.ofMinutes(-5));
    fixture.reopen(1, "", "");
    fixture.apply(put("row", "c", "new"));
    fixture.flush();
    fixture.simulation.runFor(Duration.ofMinutes(expiryMinutes - 1));
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "new"));
    for (int step = 0; step < 4; step++) {
      fixture.simulation.runFor(Duration.ofMinutes(2));
      assertThat(fixture.get("row")).isEmpty();
      fixture.compact();
    }
  }

  @Test
  void doesNotReviveDeletedRowWhenTimeToLiveGrows() {
    // The key prevents a drop of the old run, and the full cluster its rewrite.
    fixture.files.isClusterFull = true;
    fixture.files.refusesReclamation = true;
    fixture.apply(increment("counter", "n", 1).withIdempotencyKey("key"));
    fixture.apply(put("row", "c", "old"));
    fixture.flush();
    fixture.apply(deleteRow("row"));
    fixture.simulation.runFor(Duration.ofMinutes(2));
    fixture.setExpiry(Duration.ofMinutes(1), ONE_DAY);
    fixture.flush(); // This drops the expired tombstone.
    fixture.setExpiry(Duration.ZERO, ONE_DAY);
    assertThat(fixture.store.getRuns()).hasSize(2);
    fixture.reopen(1, "", "");
    assertThat(fixture.get("row")).isEmpty();
  }

  @Test
  void repairsDamagedRunsBeforeMisplacedOnes() {
    for (int flushCount = 0; flushCount < 4; flushCount++) {
      flushRandomRows();
    }
    List<RunInfo> damaged = fixture.store.getRuns();
    fixture.files.misplacedFileIds.add(damaged.get(0).getFile().getFileId());
    damaged.stream()
        .skip(1)
        .forEach(run -> fixture.files.damagedFileIds.add(run.getFile().getFileId()));
    fixture.files.writeClasses.clear();
    fixture.files.isClusterFull = true;
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(fixture.engine.getRepairBacklogRunCount()).isEqualTo(4);

    fixture.files.isClusterFull = false;
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(fixture.files.writeClasses)
        .containsExactly(WriteClass.REPAIR, WriteClass.REPAIR, WriteClass.REPAIR, WriteClass.MERGE);
    assertThat(fixture.engine.getRepairBacklogRunCount()).isZero();
    assertThat(fixture.store.getRuns()).hasSize(4).doesNotContainAnyElementsOf(damaged);
    fixture.reopen(1, "", "");
    assertThat(toText(fixture.store.takeCheckpoint())).isEqualTo("sessions");
    assertThat(fixture.scanAll()).hasSize(40);
  }

  @Test
  void unchangedRunsAreCheckedRarelyButRepairedPromptly() {
    flushRandomRows();
    fixture.simulation.runFor(Duration.ofMinutes(10));
    assertThat(fixture.files.repairCheckCount).isBetween(20L, 30L);

    for (int repairCount = 0; repairCount < 3; repairCount++) {
      List<RunInfo> damaged = fixture.store.getRuns();
      fixture.files.damagedFileIds.add(damaged.get(0).getFile().getFileId());
      fixture.simulation.runFor(Duration.ofSeconds(5));
      assertThat(fixture.store.getRuns()).doesNotContainAnyElementsOf(damaged);
    }
  }

  @Test
  void repairsTheRunsWithTheLeastRedundancyFirst() {
    for (int flushCount = 0; flushCount < 8; flushCount++) {
      flushRandomRows();
    }
    List<RunInfo> damaged = fixture.store.getRuns();
    damaged.forEach(run -> fixture.files.damagedFileIds.add(run.getFile().getFileId()));
    List<RunInfo> endangered = damaged.subList(4, 8);
    endangered.forEach(run -> fixture.files.redundancyByFileId.put(run.getFile().getFileId(), 0));

    fixture.simulation.runUntil(() -> !fixture.store.getRuns().containsAll(damaged));

    assertThat(fixture.store.getRuns()).containsAll(damaged.subList(0, 4));
  }

  @Test
  void reportsOnlyTheReplacedRunsThatNoManifestListed() {
    flushRandomRows();
    assertThat(fixture.store.takeDiscardedFiles()).isEmpty();
    flushRandomRows();
    List<FileInfo> files = fixture.store.getRuns().stream().map(RunInfo::getFile).toList();

    files.forEach(file -> fixture.files.damagedFileIds.add(file.getFileId()));
    fixture.simulation.runFor(Duration.ofMinutes(1));

    assertThat(fixture.store.getRuns())
        .extracting(RunInfo::getFile)
        .doesNotContainAnyElementsOf(files);
    assertThat(fixture.store.takeDiscardedFiles()).containsExactly(files.get(1));
    assertThat(fixture.store.takeDiscardedFiles()).isEmpty();
  }

  @Test
  void raisesPressureGraduallyAndRecovers() {
    fixture.files.isClusterFull = true;
    List<Double> pressures = new ArrayList<>();
    for (int flushCount = 0; flushCount < 90; flushCount++) {
      flushRandomRows();
      pressures.add(fixture.store.getCompactionPressure());
    }
    assertThat(pressures).isSorted();
    assertThat(List.of(pressures.get(29), pressures.get(59), pressures.get(89)))
        .containsExactly(0.0, 0.5, 1.0);
    assertThat(fixture.engine.getCompactionBacklogBytes()).isPositive();
    RangeStore otherRange = fixture.simulation.await(fixture.open(2, "", "", List.of()));
    assertThat(otherRange.getCompactionPressure()).isZero();

    fixture.files.isClusterFull = false;
    fixture.compact();
    assertThat(fixture.store.getCompactionPressure()).isZero();
    assertThat(fixture.engine.getCompactionBacklogBytes()).isZero();
  }

  @Test
  void catchUpDefersMergesButNoRepair() {
    fixture.engine.setCatchingUp(true);
    IntStream.range(0, 20).forEach(unused -> flushRandomRows());
    RunInfo damaged = fixture.store.getRuns().get(0);
    fixture.files.damagedFileIds.add(damaged.getFile().getFileId());

    fixture.simulation.runFor(Duration.ofSeconds(30));
    assertThat(fixture.store.getRuns()).hasSize(20).doesNotContain(damaged);

    fixture.engine.setCatchingUp(false);
    fixture.simulation.runFor(Duration.ofSeconds(30));
    assertThat(fixture.store.getRuns()).hasSizeLessThan(10);
  }

  @Test
  void catchUpDefersNoMergeThatWritesOrACallerWaitFor() {
    fixture.engine.setCatchingUp(true);
    for (int flushCount = 0; flushCount < 100; flushCount++) {
      flushRandomRows();
      fixture.simulation.runFor(Duration.ofSeconds(3));
      assertThat(fixture.store.getCompactionPressure()).isLessThan(0.05);
    }

    fixture.compact();

    assertThat(fixture.engine.getCompactionBacklogBytes()).isZero();
  }

  @Test
  void corruptRunNeitherStopsWritesNorBlocksOtherRepairs() {
    flushRandomRows();
    flushRandomRows();
    List<RunInfo> damaged = fixture.store.getRuns();
    fixture.files.contents.get(damaged.get(0).getFile().getFileId())[100] ^= 1;
    damaged.forEach(run -> fixture.files.damagedFileIds.add(run.getFile().getFileId()));
    for (int flushCount = 0; flushCount < 100; flushCount++) {
      flushRandomRows();
      fixture.simulation.runFor(Duration.ofSeconds(30));
    }
    assertThat(fixture.store.getRuns()).contains(damaged.get(0)).doesNotContain(damaged.get(1));
    assertThat(fixture.store.getRuns()).hasSizeLessThanOrEqualTo(30);
    assertThat(fixture.store.getCompactionPressure()).isZero();
  }
}
