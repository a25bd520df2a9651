package io.rowshard.protocol.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TimeEstimateTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("node").startProcess();
  private final TimeEstimate time = new TimeEstimate(process);

  @Test
  void followsMonotonicClockAndIgnoresWallClock() {
    time.addMeasurement(50_000, 50_000, 0);
    process.getMachine().jumpWallClock(Duration.ofDays(1));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(time.getMillis()).isEqualTo(53_000);
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 90000, 0, 50000",
    "40000, 40000, 10000, 50000",
    "60000, 90000, 0, 60000",
    "10000, 20000, 1000, 21001"
  })
  void movesOnlyAsFarAsMeasurementRequires(
      long earliestMillis, long latestMillis, long roundTripMillis, long expectedMillis) {
    time.addMeasurement(50_000, 50_000, 0);
    time.addMeasurement(earliestMillis, latestMillis, MILLISECONDS.toNanos(roundTripMillis));

    assertThat(time.getMillis()).isEqualTo(expectedMillis);
  }
}
