package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import io.rowshard.protocol.proto.GarbageSample;
import io.rowshard.protocol.proto.SampledItem;
import io.rowshard.storage.compaction.GarbageEstimate;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The size and precision of packed items. */
class GarbageEstimateEncodingTest {
  private static final int ITEM_COUNT = 512;

  /** The coordinators' budget for an open run depends on this size. */
  @Test
  void itemTakesEightBytesOfHeap() {
    GarbageSample.Builder builder = GarbageSample.newBuilder();
    // Sorted items need no temporary array.
    for (int hash = 0; hash < 10_000; hash++) {
      builder.addItems(SampledItem.newBuilder().setHash(hash).setRawBytes(1).setProbability(1));
    }
    GarbageSample sample = builder.build();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long minBytes = Long.MAX_VALUE;

    // The first attempt also loads classes.
    for (int attempt = 0; attempt < 3; attempt++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      GarbageEstimate unused = new GarbageEstimate(sample, 1);
      minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }

    assertThat(minBytes / sample.getItemsCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "13, 0.37", "1000, 1e-9", "30000000, 0.9", "50000000000, 1"})
  void hiddenShareIsPreciseAtAllMagnitudes(long rawBytes, float probability) {
    long rowBytes = (long) (4.0 * ITEM_COUNT * rawBytes / probability);
    GarbageEstimate older = new GarbageEstimate(createSample(1, rawBytes, 1), rowBytes);

    new GarbageEstimate(createSample(2, 1, probability), rowBytes).hideItemsOf(List.of(older));
    assertThat(older.getHiddenShare()).isZero();

    new GarbageEstimate(createSample(1, 1, probability / 2), rowBytes).hideItemsOf(List.of(older));
    new GarbageEstimate(createSample(1, 1, probability), rowBytes).hideItemsOf(List.of(older));
    new GarbageEstimate(createSample(1, 1, probability / 3), rowBytes).hideItemsOf(List.of(older));
    assertThat(older.getHiddenShare()).isCloseTo(0.25, withinPercentage(3));
  }

  private static GarbageSample createSample(long seed, long rawBytes, float probability) {
    SampledItem.Builder item =
        SampledItem.newBuilder()
            .setRawBytes(rawBytes)
            .setProbability(probability)
            .setHidesOlder(true);
    GarbageSample.Builder sample = GarbageSample.newBuilder();
    new SplittableRandom(seed)
        .longs(ITEM_COUNT)
        .sorted()
        .forEach(hash -> sample.addItems(item.setHash(hash)));
    return sample.build();
  }
}
