package io.rowshard.coordinator.zookeeper;

import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochHistoryTest {
  /** Commit 0793b80 stored epochs 3, 7 and 9 without ends. Epoch 9 has no batch. */
  private final EpochHistory history =
      new EpochHistory(List.of(3L, 7L, 9L), makeZxid(7, 50)).startEpoch(16);

  @ParameterizedTest
  @CsvSource({
    "2, 1, true",
    "3, 99, true",
    "5, 1, false",
    "7, 50, true",
    "7, 51, false",
    "9, 1, false",
    "12, 1, false",
    "16, 1000, true",
    "17, 1, false"
  })
  void containsOnlyTheVersionsOfItsBranch(long epoch, long counter, boolean expected) {
    assertThat(history.containsVersion(makeZxid(epoch, counter))).isEqualTo(expected);
  }

  @Test
  void anotherTermOfTheSameEpochChangesNothing() {
    assertThat(EpochHistory.decode(history.encode(), makeZxid(16, 4)).startEpoch(16))
        .isEqualTo(history);
  }

  @Test
  void firstTermAfterAReleaseWithoutEpochsRecordsTheLastVersion() {
    assertThat(EpochHistory.decode(null, makeZxid(2, 8)).startEpoch(5).entries())
        .containsExactly(makeZxid(2, 8), 5L);
  }
}
