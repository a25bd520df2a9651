package io.rowshard.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuotaAllocatorTest {
  private static final int TABLE_ID = 7;

  private final Set<Integer> closedLogIds = new HashSet<>();
  private final QuotaAllocator allocator =
      new QuotaAllocator(tableId -> tableId == TABLE_ID, logId -> !closedLogIds.contains(logId));

  private double allocateShare(int logId, double demand) {
    return allocator
        .allocateShares(logId, Map.of(TABLE_ID, (float) demand))
        .getOrDefault(TABLE_ID, -1f);
  }

  private double[] runRounds(double... demands) {
    double[] shares = new double[demands.length];
    for (int i = 0; i < 4 * demands.length; i++) {
      shares[i % demands.length] = allocateShare(i % demands.length, demands[i % demands.length]);
    }
    return shares;
  }

  @Test
  void satisfiesSmallDemandsAndDividesTheRestEqually() {
    assertThat(runRounds(0.1, 5, 0, 0.5))
        .containsExactly(new double[] {0.1, 0.45, 0, 0.45}, within(1e-6));
    assertThat(runRounds(0.6, 0, 0, 0))
        .containsExactly(new double[] {0.7, 0.1, 0.1, 0.1}, within(1e-6));
  }

  @Test
  void silentServerKeepsItsShareUntilItsLogCloses() {
    assertThat(runRounds(1, 1)).containsExactly(0.5, 0.5);
    assertThat(runRounds(1)).containsExactly(0.5);

    closedLogIds.add(1);

    assertThat(runRounds(1)).containsExactly(1);
  }

  @Test
  void sharesNeverExceedTheQuota() {
    Random random = new Random(1);
    double[] shares = new double[30];
    for (int i = 0; i < 100_000; i++) {
      int logId = random.nextInt(shares.length);
      shares[logId] = allocateShare(logId, Math.pow(random.nextDouble(), 20) * 2);
      assertThat(Arrays.stream(shares).sum()).isLessThan(1 + 1e-5);
    }
  }

  @Test
  void ignoresInvalidDemandsAndTablesWithoutQuota() {
    assertThat(allocator.allocateShares(1, Map.of(TABLE_ID, Float.NaN, TABLE_ID + 1, 1f)))
        .isEmpty();
    assertThat(allocator.allocateShares(1, Map.of(TABLE_ID, -1f))).isEmpty();
  }
}
