package io.rowshard.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.storage.StorageConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  @ParameterizedTest
  @ValueSource(longs = {256L << 20, 288L << 20, 1536L << 20, 64L << 30})
  void fullPoolsLeaveAnEighthOfTheHeapFree(long memoryBytes) {
    MemoryBudget budget = MemoryBudget.divide(memoryBytes);
    StorageConfig storage = StorageConfig.forMemory(MemoryBudget.computeCacheBytes(memoryBytes));

    long poolBytes =
        budget.responses().getLimitBytes()
            + budget.sessions().getLimitBytes()
            + budget.replay().getLimitBytes() * 5 / 2
            + budget.memtableBytes() / MemoryBudget.MEMTABLE_HEAP_WEIGHT
            + MemoryBudget.computeRecoveryCacheBytes(memoryBytes)
            + storage.cacheBytes()
            + storage.loadBytes()
            + storage.pagedReadBytes() * 5 / 4
            + storage.getSuspendedReadBytes()
            + 2 * storage.getWrittenRowBytes();

    assertThat(poolBytes).isLessThanOrEqualTo(MemoryBudget.computeHeapBytes(memoryBytes) * 7 / 8);
  }
}
