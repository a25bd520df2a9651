package io.rowshard.server.range;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RangeLoadTrackerTest {
  private final RangeLoadTracker tracker = new RangeLoadTracker();
  private final Random random = new Random(1);
  private long nextKey;

  /** Runs windows of 10,000 writes, and returns the first split key or null. */
  private byte @Nullable [] findSplitKey(LongSupplier keys, double splitRowsPerSecond) {
    for (int window = 0; window < 20; window++) {
      for (int i = 0; i < 10_000; i++) {
        ByteBuf buffer = Unpooled.buffer(64);
        MutationView.writePrefix(
            buffer, MutationType.DELETE, 1, 1, Longs.toByteArray(keys.getAsLong()), new byte[0], 0);
        tracker.addWrite(new MutationView().wrap(buffer, 0));
      }
      byte[] splitKey = tracker.endWindow(1, splitRowsPerSecond);
      if (splitKey != null) {
        return splitKey;
      }
    }
    return null;
  }

  @Test
  void splitsSpreadLoadNearItsMedian() {
    assertThat(Longs.fromByteArray(findSplitKey(() -> random.nextInt(1000), 2_000)))
        .isBetween(300L, 700L);
  }

  @Test
  void keepsRangeBelowThreshold() {
    assertThat(findSplitKey(() -> random.nextInt(1000), 10_001)).isNull();
  }

  @Test
  void keepsRangeWithOneHotRow() {
    assertThat(findSplitKey(() -> random.nextInt(20) == 0 ? random.nextInt(1000) : 500, 2_000))
        .isNull();
  }

  @Test
  void keepsRangeWithAscendingKeys() {
    assertThat(findSplitKey(() -> nextKey++, 2_000)).isNull();
  }
}
