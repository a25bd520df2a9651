package io.rowshard.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.benchmark.model.RetentionModel.Prediction;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The production policy at production sizes, which no test of a store can reach. */
final class ModelCommandTest {
  private static Prediction predictUsage(String... arguments) {
    return CommandLine.populateCommand(new ModelCommand(), arguments).createModel().predictUsage();
  }

  @Test
  void deviceRowsAreRewrittenTwiceInThirtyDays() {
    Prediction prediction = predictUsage();
    assertThat(prediction.rewritesPerRow()).isBetween(1.9, 2.05);
    assertThat(prediction.filesPerRange()).isBetween(60.0, 90.0);
    assertThat(prediction.storedBytesPerLiveRow()).isBetween(1.5 * 318, 550.0);
  }

  @Test
  void filesPerRangeStayNearTheRunBudget() {
    String timeToLive = "--time-to-live=" + 3 * 86_400;
    assertThat(predictUsage(timeToLive, "--run-budget=40").filesPerRange()).isLessThan(40);
    assertThat(predictUsage(timeToLive, "--run-budget=1").filesPerRange()).isLessThan(15);
  }

  @Test
  void refusesLogSizeThatWouldTakeHoursToModel() {
    assertThatThrownBy(() -> predictUsage("--max-log-kib=64"))
        .hasMessageContainingAll("--max-log-kib", "got 64");
  }
}
