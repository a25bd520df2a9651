package io.rowshard.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.workload.Phases;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import org.junit.jupiter.api.Test;

final class RecorderTest {
  private static final long MILLISECOND = 1_000_000;

  private final Recorder recorder =
      new Recorder(
          new Workload(
              1,
              1,
              "fleet",
              new Tables("bench", 1, 200, 0),
              null,
              null,
              new ClientSettings(200, 30, 1),
              new Phases(0, 0, 10),
              null,
              null),
          new RunClock(0));

  @Test
  void stallExcludesTheLingerAndIdleTime() {
    recorder.recordWrite(
        WriteKind.PUT, 0, 0, "a:1", 5_000 * MILLISECOND, 6_200 * MILLISECOND, null);
    assertThat(recorder.copyMeasurements().sumWrites(0, 10).getLongestStallMillis())
        .isEqualTo(1_000);
  }

  @Test
  void aBacklogThatKeepsMovingIsLatencyButNotAStall() {
    for (int second = 1; second <= 4; second++) {
      recorder.recordWrite(
          WriteKind.PUT, 0, 0, "a:1", 0, (200 + second * 1_000L) * MILLISECOND, null);
    }
    Measurements measurements = recorder.copyMeasurements();
    assertThat(measurements.sumWrites(0, 10).getLongestStallMillis()).isEqualTo(1_000);
    assertThat(measurements.getWriteLatency().getPercentileMillis(100)).isBetween(4_000.0, 4_040.0);
  }
}
