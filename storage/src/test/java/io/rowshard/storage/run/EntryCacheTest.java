package io.rowshard.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.run.RunCache.EntryId;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class EntryCacheTest {
  private static final long CAPACITY_BYTES = 4 << 20;
  private static final int RUN_COUNT = 200;

  /** Nearly fills the cache. */
  private static final int ROWS_PER_RUN = 13_000;

  @Test
  void runsThatKeepOneHotEntryRetainNoHeapForTheirEvictedEntries() {
    long startBytes = measureHeapBytes();
    EntryCache cache = new EntryCache(CAPACITY_BYTES);
    for (int runId = 0; runId < RUN_COUNT; runId++) {
      for (int rowIndex = 0; rowIndex < ROWS_PER_RUN; rowIndex++) {
        cache.putVersion(createId(runId, rowIndex), HeapVersion.NONE);
      }
      for (int hotRunId = 0; hotRunId <= runId; hotRunId++) {
        assertThat(cache.peekVersion(createId(hotRunId, 0))).isNotNull();
      }
    }

    assertThat(measureHeapBytes() - startBytes).isLessThan(3 * CAPACITY_BYTES);
    assertThat(cache.containsVersion(createId(0, 1))).isFalse(); // Keeps the cache reachable.
  }

  private static EntryId createId(int runId, int rowIndex) {
    return new EntryId(runId, EntryKey.forRow(Ints.toByteArray(rowIndex)), RunCache.WHOLE_VERSION);
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
