package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.runtime.MemoryPool;
import io.rowshard.storage.run.KeySampler;
import io.rowshard.storage.run.Run.KeySample;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each run has ascending, incompressible keys of 4,000 bytes, so its index is large. */
class KeySamplingMemoryTest {
  private static final int RUN_COUNT = 16;
  private static final int ROWS_PER_RUN = 800;

  private final StorageConfig config = StorageConfig.builder(1 << 20).minFanIn(64).build();
  private final StoreFixture fixture = new StoreFixture(1, config);

  KeySamplingMemoryTest() {
    Random random = new Random(1);
    byte[] suffix = new byte[3_994];
    for (int index = 1; index <= RUN_COUNT * ROWS_PER_RUN; index++) {
      random.nextBytes(suffix);
      fixture.apply(
          TestMutation.put("%06d".formatted(index) + TestMutation.toText(suffix), "c", "v"));
      if (index % ROWS_PER_RUN == 0) {
        fixture.flush();
      }
    }
    fixture.compact();
  }

  private long measurePeakReadBytes(BooleanSupplier isDone) {
    LongSummaryStatistics pendingBytes = new LongSummaryStatistics();
    fixture.simulation.runUntil(
        () -> {
          pendingBytes.accept(fixture.files.pendingReadBytes);
          return isDone.getAsBoolean();
        });
    return pendingBytes.getMax();
  }

  @Test
  void splitDoesNotLoadAllPartitionsAtOnce() {
    CompletableFuture<byte @Nullable []> splitKey = fixture.store.findSplitKey();

    assertThat(measurePeakReadBytes(splitKey::isDone)).isBetween(1L, 2L << 20);
    assertThat(splitKey.join()).asString().isBetween("006200", "006600");
  }

  @Test
  void measurementOfInheritedRunsDoesNotLoadAllPartitionsAtOnce() {
    long storedBytes = fixture.store.getStoredBytes();
    fixture.reopen(2, "", "");

    assertThat(measurePeakReadBytes(() -> fixture.store.getStoredBytes() > storedBytes * 3 / 4))
        .isBetween(1L, 2L << 20);
  }

  @Test
  void samplesAreFewAndRetainNoPartition() {
    KeySampler sampler =
        new KeySampler(new MemoryPool(fixture.process, 0), 1, config.partitionBytes(), 8);

    List<KeySample> samples =
        fixture.simulation.await(
            fixture.openRun(0).sampleKeys(new byte[0], new byte[] {-1}, sampler));

    assertThat(samples)
        .hasSizeBetween(5, 10)
        .allMatch(sample -> sample.key().getArray().length == sample.key().getLength());
  }
}
