package io.rowshard.server.lifecycle;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CatchUpMonitorTest {
  private final CatchUpMonitor monitor = new CatchUpMonitor(0);

  @Test
  void backlogWithoutAReplayIsNoCatchUp() {
    assertThat(isCatchingUp(/* backlogSeconds= */ 10, /* second= */ 1)).isFalse();
  }

  @Test
  void catchUpLastsAsLongAgainAsItsReplay() {
    replayThrough(3);

    assertThat(isCatchingUp(/* backlogSeconds= */ 0, /* second= */ 5)).isTrue();
    assertThat(isCatchingUp(/* backlogSeconds= */ 0, /* second= */ 6)).isFalse();
  }

  @Test
  void lateBacklogResumesTheCatchUpForTwiceItsDuration() {
    replayThrough(1);
    assertThat(isCatchingUp(/* backlogSeconds= */ 0, /* second= */ 3)).isFalse();

    assertThat(isCatchingUp(/* backlogSeconds= */ 10, /* second= */ 9)).isTrue();
    assertThat(isCatchingUp(/* backlogSeconds= */ 0, /* second= */ 14)).isTrue();
    assertThat(isCatchingUp(/* backlogSeconds= */ 0, /* second= */ 15)).isFalse();
  }

  @Test
  void lastingOverloadDoesNotDeferBackgroundWorkForever() {
    replayThrough(1);

    for (int second = 2; second < 60; second++) {
      assertThat(isCatchingUp(/* backlogSeconds= */ 10, second)).isEqualTo(second < 31);
    }
  }

  @Test
  void blockedReplayDoesNotDeferBackgroundWorkForever() {
    for (int second = 1; second < 60; second++) {
      assertThat(monitor.updateState(1, 0, SECONDS.toNanos(second))).isEqualTo(second < 30);
    }
  }

  @Test
  void catchUpLastsWhileReplaysKeepEnding() {
    for (int second = 1; second < 100; second++) {
      assertThat(monitor.updateState(10 - second / 20, 0, SECONDS.toNanos(second))).isTrue();
    }
  }

  private void replayThrough(int lastSecond) {
    for (int second = 1; second <= lastSecond; second++) {
      assertThat(monitor.updateState(1, 0, SECONDS.toNanos(second))).isTrue();
    }
  }

  private boolean isCatchingUp(int backlogSeconds, int second) {
    return monitor.updateState(0, SECONDS.toNanos(backlogSeconds), SECONDS.toNanos(second));
  }
}
