package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rowshard.segment.RunFiles.Priority;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Rewrites a merged run of about 50 blocks. A repair is the merge that a test can force. */
class BlockCopyTest {
  private static final int ROW_COUNT = 3_200;

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(16 << 20));
  private final NavigableMap<String, Map<String, String>> expectedRows = new TreeMap<>();

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private static String getKey(int index) {
    return Integer.toString(10_000 + index);
  }

  private void putRows(IntPredicate selector) {
    for (int index = 0; index < ROW_COUNT; index++) {
      if (selector.test(index)) {
        String value = getKey(index).repeat(200);
        fixture.apply(put(getKey(index), "c", value));
        expectedRows.put(getKey(index), Map.of("c", value));
      }
    }
  }

  /** Returns the number of copied blocks. */
  private long rewriteOnlyRun() {
    long copiedCount = fixture.getCount("copied.blocks");
    long repairCount = fixture.getCount("repair.runs");
    assertThat(fixture.store.getRuns()).hasSize(1);
    fixture.files.damagedFileIds.add(fixture.store.getRuns().get(0).getFile().getFileId());
    fixture.simulation.runUntil(() -> fixture.getCount("repair.runs") > repairCount);
    assertThat(fixture.scanAll()).isEqualTo(expectedRows);
    expectedRows.forEach((key, cells) -> assertThat(fixture.get(key)).isEqualTo(cells));
    return fixture.getCount("copied.blocks") - copiedCount;
  }

  @Test
  void copiesZstdBlocksButNotThoseOfFlush() {
    putRows(index -> true);
    fixture.flush();

    assertThat(rewriteOnlyRun()).isZero();
    long storedBytes = fixture.store.getStoredBytes();
    assertThat(rewriteOnlyRun()).isBetween(49L, 51L);
    assertThat(fixture.store.getStoredBytes()).isCloseTo(storedBytes, within(16L));
  }

  @Test
  void copiesNoBlockWithExpiredRow() {
    putRows(index -> index < ROW_COUNT / 2 && index % 10 == 0);
    List<String> expiringKeys = List.copyOf(expectedRows.keySet());
    fixture.simulation.runFor(Duration.ofMinutes(2));
    putRows(index -> index >= ROW_COUNT / 2 || index % 10 != 0);
    fixture.flush();
    rewriteOnlyRun();

    fixture.setExpiry(Duration.ofSeconds(100), Duration.ofSeconds(100));
    expiringKeys.forEach(expectedRows::remove);

    assertThat(rewriteOnlyRun()).as("the upper half").isBetween(23L, 26L);
    assertThat(countStoredRows()).isEqualTo(expectedRows.size());
  }

  private long countStoredRows() {
    return fixture
        .simulation
        .await(fixture.openRun(0).loadFooter(Priority.BACKGROUND))
        .getRows()
        .getEntryCount();
  }
}
