package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.segment.RunFiles.WriteClass;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A full cluster runs only the merges that free space with a small output. */
class ReclamationTest {
  private static final int ROW_COUNT = 100;

  private final Random random = new Random(1);
  private final StoreFixture fixture =
      new StoreFixture(1, StorageConfig.builder(1 << 20).maxFileBytes(800_000).build());

  ReclamationTest() {
    fixture.files.isClusterFull = true;
  }

  private void flushRows(String prefix, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      fixture.apply(put(prefix + index, "c", new BigInteger(16_000, random).toString(32)));
    }
    fixture.simulation.await(fixture.store.flush("sessions".getBytes(UTF_8)));
  }

  @Test
  void expiredRowsOfTheOnlyRunAreRemovedAndItsKeyStays() {
    fixture.apply(increment("counter", "n", 1).withIdempotencyKey("key"));
    flushRows("row", ROW_COUNT);

    fixture.setExpiry(Duration.ofSeconds(1), Duration.ofDays(1));
    fixture.simulation.runFor(Duration.ofMinutes(10));

    assertThat(fixture.files.writeClasses)
        .containsExactly(WriteClass.FLUSH, WriteClass.RECLAMATION);
    assertThat(fixture.store.getStoredBytes()).isLessThan(1_000);
    fixture.reopen(1, "", "");
    assertThat(toText(fixture.store.takeCheckpoint())).isEqualTo("sessions");
    fixture.apply(increment("counter", "n", 1).withIdempotencyKey("key"));
    assertThat(fixture.scanAll()).isEmpty();
  }

  @Test
  void deletedRowsAreRemoved() {
    flushRows("row", ROW_COUNT);
    IntStream.range(1, ROW_COUNT).forEach(index -> fixture.apply(deleteRow("row" + index)));
    fixture.flush();

    fixture.simulation.runFor(Duration.ofMinutes(10));

    assertThat(fixture.store.getStoredBytes()).isLessThan(10_000);
    assertThat(fixture.scanAll()).containsOnlyKeys("row0");
  }

  @Test
  void mergeWithALargeOutputWaitsForSpace() {
    IntStream.range(0, 3).forEach(index -> flushRows("row", ROW_COUNT));

    fixture.simulation.runFor(Duration.ofMinutes(10));
    assertThat(fixture.files.writeClasses).containsOnly(WriteClass.FLUSH);

    fixture.files.isClusterFull = false;
    fixture.compact();
    assertThat(fixture.store.getRuns()).hasSize(1);
  }
}
