package io.rowshard.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.storage.run.RunCache.SectionId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IndexCacheTest {
  private static final int WEIGHT_BYTES = 1_000;

  private record FixedIndex(int weightBytes) implements RunCache.Index {
    @Override
    public int getMemoryBytes() {
      return weightBytes - RunCache.NODE_OVERHEAD_BYTES;
    }
  }

  private final IndexCache cache = new IndexCache(3 * WEIGHT_BYTES);

  @Test
  void hitThroughAHandleDefersTheEviction() {
    putIndexes(0, 1, 2);
    IndexCache.Handle used = findHandle(0);
    IndexCache.Handle unused = findHandle(1);
    assertThat(used.getIndex(FixedIndex.class)).isNotNull();

    putIndexes(3);

    assertThat(listCachedOffsets()).containsExactly(0L, 2L, 3L);
    assertThat(unused.getIndex(FixedIndex.class)).isNull();
  }

  @Test
  void newIndexIsAdmittedAlthoughAllOthersWereUsed() {
    putIndexes(0, 1, 2);
    LongStream.range(0, 3).forEach(offset -> findHandle(offset).getIndex(FixedIndex.class));

    putIndexes(3);

    assertThat(listCachedOffsets()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void replacedAndEvictedIndexesFreeTheirWeight() {
    putIndexes(0, 1, 1, 1, 2);
    cache.evictIndex(new SectionId(1, 2));
    putIndexes(3);

    assertThat(listCachedOffsets()).containsExactly(0L, 1L, 3L);
  }

  @Test
  void indexAboveTheCapacityEvictsNothing() {
    putIndexes(0);
    cache.putIndex(new SectionId(1, 1), new FixedIndex(4 * WEIGHT_BYTES));

    assertThat(listCachedOffsets()).containsExactly(0L);
  }

  private void putIndexes(long... offsets) {
    for (long offset : offsets) {
      cache.putIndex(new SectionId(1, offset), new FixedIndex(WEIGHT_BYTES));
    }
  }

  private IndexCache.Handle findHandle(long offset) {
    return cache.findHandle(new SectionId(1, offset));
  }

  private List<Long> listCachedOffsets() {
    return LongStream.range(0, 4)
        .filter(offset -> !findHandle(offset).isEvicted())
        .boxed()
        .toList();
  }
}
