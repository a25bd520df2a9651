package io.rowshard.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.coordinator.clock.ClockVote.Interval;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ClockVoteTest {
  private static final long TRUE_MILLIS = 1_000_000;

  @Test
  void boundsContainTrueTimeWhicheverMinorityIsWrongAndWhoeverResponds() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      int machineCount = random.nextInt(1, 10);
      int wrongCount = random.nextInt((machineCount + 1) / 2);
      int respondingCount = 0;
      int correctRespondingCount = 0;
      ClockVote vote = new ClockVote();
      for (int index = 0; index < machineCount; index++) {
        boolean responds = random.nextInt(4) > 0;
        respondingCount += responds ? 1 : 0;
        correctRespondingCount += responds && index >= wrongCount ? 1 : 0;
        for (int processCount = random.nextInt(1, 6); processCount > 0; processCount--) {
          long readingMillis = index < wrongCount ? random.nextLong(2 * TRUE_MILLIS) : TRUE_MILLIS;
          vote.addProcess(
              "machine-" + index, responds ? new Interval(readingMillis, readingMillis) : null);
        }
      }

      Interval bounds = vote.computeBounds();
      if (2 * respondingCount <= machineCount) {
        assertThat(bounds).isNull();
      } else if (2 * correctRespondingCount > machineCount) {
        assertThat(bounds).isEqualTo(new Interval(TRUE_MILLIS, TRUE_MILLIS));
      } else {
        assertThat(bounds.earliestMillis()).isLessThanOrEqualTo(TRUE_MILLIS);
        assertThat(bounds.latestMillis()).isGreaterThanOrEqualTo(TRUE_MILLIS);
      }
    }
  }
}
