package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Errors, limits, and the costs of reads and writes, at production sizes. */
class RangeStoreTest {
  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(16 << 20));

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private void putRows(int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      fixture.apply(put("row%05d".formatted(index), "c", Integer.toString(index).repeat(50)));
    }
  }

  private static long getValue(Result result) {
    return TestMutation.decodeLong(toText(((Result.Applied) result).values()));
  }

  @Test
  void rejectsIncrementOfNonNumericCell() {
    fixture.apply(put("row", "name", "text"));
    assertThat(fixture.apply(increment("row", "name", 1)))
        .isEqualTo(
            new Result.Rejected(
                "column \"name\" is not numeric: its cell has 4 bytes, expected 8"));
  }

  @Test
  void rejectsOverflowAndKeepsValue() {
    fixture.apply(increment("row", "n", Long.MIN_VALUE));
    assertThat(((Result.Rejected) fixture.apply(increment("row", "n", -1))).reason())
        .contains("overflow", "delta is -1");
    assertThat(fixture.get("row")).isEqualTo(Map.of("n", encodeLong(Long.MIN_VALUE)));
  }

  @Test
  void appendsUpToCellLimitEvenIfCacheIsSmaller() {
    fixture.apply(put("row", "c", "x".repeat(Limits.MAX_CELL_BYTES - 1)));
    fixture.flush();
    assertThat(fixture.apply(append("row", "c", "y"))).isInstanceOf(Result.Applied.class);
    assertThat(((Result.Rejected) fixture.apply(append("row", "c", "z"))).reason())
        .contains("10485761 bytes exceeds the limit of 10485760");
    assertThat(fixture.get("row").get("c")).hasSize(Limits.MAX_CELL_BYTES).endsWith("xy");
  }

  @Test
  void appendAboveCopyLimitHasNoEffect() {
    fixture.apply(put("row", "c", "abc"));
    CompletableFuture<Void> flushed = fixture.store.flush(new byte[0]);
    MutationView append = append("row", "c", "d").encode();
    ByteBuf redo = Unpooled.buffer();

    assertThat(fixture.store.apply(append, redo, 2)).isEqualTo(new Result.ExceedsCopyLimit());
    assertThat(redo.readableBytes()).isZero();
    assertThat(fixture.store.apply(append, redo, 3)).isInstanceOf(Result.Applied.class);
    assertThat(fixture.store.apply(append, redo, 0))
        .as("an append to a cell of the active memtable")
        .isInstanceOf(Result.Applied.class);
    fixture.simulation.await(flushed);
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "abcdd"));
  }

  @Test
  void readsLargeEntriesOnlyWhenNeeded() {
    byte[] value = new byte[1 << 20];
    new Random(1).nextBytes(value);
    for (int index = 0; index < 9; index++) {
      fixture.apply(put("row" + index, "c", toText(value)));
      fixture.flush();
    }
    assertThat(fixture.simulation.await(fixture.scanAsync("", "", 1, 1 << 20)).rows())
        .containsOnlyKeys("row0");
    assertThat(fixture.files.readCount).isEqualTo(1);
  }

  @Test
  void logsOnlySuffixWhileBaseIsInActiveMemtable() {
    fixture.apply(put("row", "c", "x".repeat(10_000)));
    fixture.apply(append("row", "c", "1"));
    fixture.flush();
    fixture.apply(append("row", "c", "2"));
    assertThat(fixture.redoRecords.get(1).readableBytes()).isLessThan(100);
    assertThat(fixture.redoRecords.get(2).readableBytes()).isGreaterThan(10_000);
  }

  @Test
  void keepsIdempotencyKeyAcrossDeleteAndRowExpiry() {
    fixture.setExpiry(Duration.ofMinutes(1), Duration.ofHours(1));
    TestMutation mutation = increment("row", "n", 5).withIdempotencyKey("invoice-1");
    fixture.apply(mutation);
    fixture.apply(deleteRow("row"));
    fixture.flush();
    fixture.simulation.runFor(Duration.ofMinutes(30));
    assertThat(getValue(fixture.apply(mutation))).isEqualTo(5);
    assertThat(fixture.get("row")).isEmpty();

    fixture.simulation.runFor(Duration.ofMinutes(31));
    fixture.apply(mutation);
    assertThat(fixture.get("row")).isEqualTo(Map.of("n", encodeLong(5)));
  }

  @Test
  void incrementsWithoutReadAfterFlushesAndCompaction() {
    for (int flushCount = 0; flushCount < 10; flushCount++) {
      assertThat(getValue(fixture.apply(increment("counter", "n", 1)))).isEqualTo(flushCount + 1);
      fixture.flush();
    }
    fixture.compact();
    assertThat(fixture.store.getRuns()).hasSize(1);
    assertThat(getValue(fixture.apply(increment("counter", "n", 1)))).isEqualTo(11);
    assertThat(fixture.getCount("loads")).isZero();
  }

  @Test
  void rulesOutNewCountersWithBloomFilter() {
    putRows(5_000);
    fixture.flush();
    for (int index = 0; index < 5_000; index++) {
      fixture.apply(increment("row%05d-counter".formatted(index), "n", 1));
    }
    assertThat(fixture.getCount("loads")).isLessThan(25);
  }

  @Test
  void sharesReadsBetweenConcurrentLoads() {
    putRows(1_000);
    fixture.apply(increment("row00500", "n", 1));
    fixture.flush();
    fixture.reopen(1, "", "");
    fixture.files.readCount = 0;
    List<CompletableFuture<Result>> results =
        List.of(1, 2, 3).stream()
            .map(delta -> fixture.applyAsync(increment("row00500", "n", delta).encode()))
            .toList();
    results.forEach(fixture.simulation::await);
    assertThat(fixture.files.readCount).as("directory, partition and block").isEqualTo(3);
    assertThat(fixture.get("row00500")).containsEntry("n", encodeLong(7));
  }

  @Test
  void readsAtMostTwoBlocksForShortScan() {
    putRows(5_000);
    fixture.flush();
    assertThat(fixture.simulation.await(fixture.scanAsync("row02000", "", 10, 1 << 20)).rows())
        .hasSize(10);
    assertThat(fixture.files.readCount).isBetween(1L, 2L);
    assertThat(fixture.files.readBytes).isLessThan(fixture.store.getStoredBytes() / 10);
  }

  @Test
  void splitsAtMedianAndCountsOnlyOwnHalf() {
    putRows(10_000);
    fixture.flush();
    long wholeBytes = fixture.store.getStoredBytes();
    String splitKey = toText(fixture.simulation.await(fixture.store.findSplitKey()));
    assertThat(splitKey).isBetween("row04500", "row05500");

    fixture.reopen(2, splitKey, "");
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(fixture.store.getStoredBytes()).isBetween(wholeBytes * 4 / 10, wholeBytes * 6 / 10);
    assertThat(fixture.scanAll().firstKey()).isEqualTo(splitKey);
  }

  @Test
  void findsNoSplitKeyForOneRow() {
    for (int index = 0; index < 100; index++) {
      fixture.apply(increment("hot", "n", 1).withIdempotencyKey("key" + index));
      if (index % 30 == 0) {
        fixture.flush();
      }
    }
    assertThat(fixture.simulation.await(fixture.store.findSplitKey())).isNull();
  }

  @Test
  void retriesFlushUntilFilesRecover() {
    fixture.apply(put("row", "c", "value"));
    fixture.files.failureProbability = 1;
    CompletableFuture<Void> flush = fixture.store.flush(new byte[0]);
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(flush).isNotDone();
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "value"));

    fixture.files.failureProbability = 0;
    fixture.simulation.await(flush);
    assertThat(fixture.engine.getMemtableBytes()).isZero();
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "value"));
  }

  @Test
  void incrementsOversizedRow() {
    fixture.apply(increment("wide", "n", 5));
    for (int index = 0; index < 6; index++) {
      fixture.apply(put("wide", "c" + index, "x".repeat(Limits.MAX_CELL_BYTES)));
      fixture.flush();
    }
    fixture.reopen(1, "", "");
    List<CompletableFuture<Result>> results =
        Stream.of("n", "n", "m")
            .map(column -> fixture.applyAsync(increment("wide", column, 1).encode()))
            .toList();
    assertThat(results.stream().map(fixture.simulation::await).map(RangeStoreTest::getValue))
        .containsExactlyInAnyOrder(6L, 7L, 1L);
    assertThat(fixture.get("wide").get("n")).isEqualTo(encodeLong(7));
  }

  @Test
  void limitsConcurrentReadsOfLargeRows() {
    for (int index = 0; index < 40; index++) {
      fixture.apply(put("row" + index, "c", "x".repeat(300_000)));
    }
    fixture.flush();
    List<CompletableFuture<?>> scans = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      scans.add(fixture.scanAsync("row" + index, "", 1, 1 << 20));
    }
    assertThat(fixture.engine.getReadBytes()).isPositive();
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(scans)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeBetween(1, 8);
    assertThat(fixture.engine.getReadBytes()).isZero();
  }

  @Test
  void boundsRowSizeByItsLiveCells() {
    for (int index = 0; index < 1_000; index++) {
      fixture.apply(put("hot", "c", "x".repeat(1_000)));
    }
    assertThat(fixture.store.getActiveMaxRowBytes()).isLessThan(10_000);
    for (int index = 0; index < 1_000; index++) {
      fixture.apply(put("wide", "c" + index, "x".repeat(1_000)));
    }
    assertThat(fixture.store.getActiveMaxRowBytes()).isBetween(1_000_000, 1_100_000);
  }

  @Test
  void keepsDirectorySmallForLongKeys() {
    Random random = new Random(1);
    for (int index = 0; index < 2_000; index++) {
      byte[] key = new byte[Limits.MAX_ROW_KEY_BYTES];
      random.nextBytes(key);
      fixture.apply(put(toText(key), "c", "value"));
    }
    fixture.flush();
    RunFooter footer = fixture.simulation.await(fixture.openRun(0).loadFooter(Priority.FOREGROUND));
    assertThat(footer.getCheckpointOffset() - footer.getDirectoryOffset())
        .isBetween(1L, fixture.store.getStoredBytes() / 200);
  }
}
