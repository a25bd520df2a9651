package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.rowshard.protocol.proto.RangeRecord;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class RangeBoundsMemoryTest {
  private static final int KEY_BYTES = 4_000;
  private static final int RANGE_COUNT = 1_000;

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.builder(1 << 20).build());

  /**
   * Returns the mean bytes that the opening of a store with bounds of {@code keyBytes} allocates.
   */
  private long measureOpenBytes(int keyBytes) {
    RangeRecord range =
        RangeRecord.newBuilder()
            .setStartKey(ByteString.copyFromUtf8("a".repeat(keyBytes)))
            .setEndKey(ByteString.copyFromUtf8("b".repeat(keyBytes)))
            .build();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < RANGE_COUNT; index++) {
      fixture.engine.open(range, () -> fixture.table, fixture.files, () -> {}).join().close();
    }
    return (threads.getCurrentThreadAllocatedBytes() - startBytes) / RANGE_COUNT;
  }

  @Test
  void storeDoesNotCopyItsBounds() {
    long shortBoundsBytes = measureOpenBytes(1);

    assertThat(measureOpenBytes(KEY_BYTES) - shortBoundsBytes).isLessThan(KEY_BYTES / 2);
  }
}
