package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toBytes;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.RunInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Tiering, expiry, repair, rate limits and backpressure. */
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
      byte[] value = new byte[1_000];
      random.nextBytes(value);
      fixture.apply(put(Long.toHexString(random.nextLong()), "c", toText(value)));
    }
    fixture.simulation.await(fixture.store.flush(toBytes("sessions")));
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

  @Test
  void doesNotReviveOverwrittenCellWhenClockGoesBack() {
    fixture.setExpiry(Duration.ofMinutes(10), ONE_DAY);
    fixture.apply(put("row", "c", "old"));
    fixture.flush();
    fixture.process.getMachine().jumpWallClock(Duration.ofMinutes(-5));
    fixture.reopen(1, "", "");
    fixture.apply(put("row", "c", "new"));
    fixture.flush();
    fixture.simulation.runFor(Duration.ofMinutes(14));
    assertThat(fixture.get("row")).isEqualTo(Map.of("c", "new"));
    fixture.simulation.runFor(Duration.ofMinutes(2));
    assertThat(fixture.get("row")).isEmpty();
  }

  @Test
  void doesNotReviveDeletedRowWhenTimeToLiveGrows() {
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
  void repairsDamagedRunsAtLimitedRate() {
    fixture =
        new StoreFixture(
            1, createConfig().repairBytesPerSecond(2_000).blockBytes(500).ioBytes(2_000).build());
    for (int flushCount = 0; flushCount < 4; flushCount++) {
      flushRandomRows();
    }
    List<RunInfo> damaged = fixture.store.getRuns();
    damaged.forEach(run -> fixture.files.damagedFileIds.add(run.getFile().getFileId()));
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(fixture.engine.getRepairBacklogRunCount()).isEqualTo(4);

    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(fixture.engine.getRepairBacklogRunCount()).isZero();
    assertThat(fixture.store.getRuns()).hasSize(4).doesNotContainAnyElementsOf(damaged);
    fixture.reopen(1, "", "");
    assertThat(toText(fixture.store.takeCheckpoint())).isEqualTo("sessions");
    assertThat(fixture.scanAll()).hasSize(40);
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
