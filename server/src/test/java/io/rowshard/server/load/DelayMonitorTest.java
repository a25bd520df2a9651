package io.rowshard.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.protocol.proto.DelayReport;
import io.rowshard.server.ServerMetrics;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DelayMonitorTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess loop = simulation.addMachine("server").startProcess();
  private final DelayMonitor monitor =
      new DelayMonitor(loop, new ServerMetrics(new SimpleMeterRegistry()), CpuPressure.start(loop));

  @ParameterizedTest
  @CsvSource({"0.2, 150", "0.5, 150", "0.9, 250", "0.3, 40"})
  void estimatesMatchTheTrueWaitsOfAStarvedProcess(double share, int maxPauseMillis) {
    loop.getMachine().setCpuSteal(share, Duration.ofMillis(5), Duration.ofMillis(maxPauseMillis));
    Histogram trueMicros = new Histogram(2);
    for (int index = 0; index < 30_000; index++) {
      long arrivalNanos = simulation.getNowNanos();
      loop.execute(() -> serve(arrivalNanos, trueMicros));
      simulation.runFor(Duration.ofMillis(1));
    }

    monitor.endWindow();
    DelayReport report = monitor.getReport();

    assertThat((long) report.getWrites().getP99Micros())
        .isCloseTo(trueMicros.getValueAtPercentile(99), withinPercentage(25));
    assertThat((double) report.getCpuPressure()).isCloseTo(share, within(0.12));
    assertThat(NANOSECONDS.toMillis(monitor.takeLoopDelayNanos()))
        .isBetween(maxPauseMillis - 25L, (long) maxPauseMillis);
  }

  private void serve(long arrivalNanos, Histogram trueMicros) {
    trueMicros.recordValue(NANOSECONDS.toMicros(simulation.getNowNanos() - arrivalNanos));
    monitor.recordWrite(monitor.estimateWaitNanos(loop.getMonotonicNanos()), 0, 0);
  }

  @Test
  void recentCpuPressureFollowsAChangeWithinASecond() {
    loop.getMachine().setCpuSteal(0.95, Duration.ofMillis(20), Duration.ofMillis(250));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(monitor.getReport().getRecentCpuPressure()).isGreaterThan(0.8f);
    assertThat(monitor.getReport().getCpuPressure()).isLessThan(0.35f);

    loop.getMachine().clearCpuSteal();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(monitor.getReport().getRecentCpuPressure()).isLessThan(0.1f);
  }

  @Test
  void idleProcessHasNoDelay() {
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(monitor.estimateWaitNanos(loop.getMonotonicNanos())).isZero();
    assertThat(monitor.takeLoopDelayNanos()).isZero();
    assertThat(monitor.getReport().getCpuPressure()).isZero();
  }

  @Test
  void queueCountsOnlyIfMostWritesWaitInIt() {
    recordWrites(9, 2);
    recordWrites(1, 900);
    assertThat(NANOSECONDS.toMillis(monitor.takeWriteDelayNanos())).isBetween(5L, 8L);

    recordWrites(1, 2);
    recordWrites(9, 900);
    assertThat(NANOSECONDS.toMillis(monitor.takeWriteDelayNanos())).isBetween(900L, 1_000L);
    assertThat(monitor.takeWriteDelayNanos()).isZero();
  }

  @Test
  void medianIgnoresOneLateWrite() {
    recordWrites(9, 2);
    monitor.recordWrite(MILLISECONDS.toNanos(900), /* exemptNanos= */ 0, /* queuedNanos= */ 0);

    assertThat(NANOSECONDS.toMillis(monitor.getMedianWriteDelayNanos())).isBetween(5L, 8L);
    assertThat(NANOSECONDS.toMillis(monitor.takeWriteDelayNanos())).isEqualTo(900);
    assertThat(monitor.getMedianWriteDelayNanos()).isZero();
  }

  /** Each write also waits 10 ms for its group, and 5 ms for its commit. */
  private void recordWrites(int count, long queuedMillis) {
    for (int index = 0; index < count; index++) {
      monitor.recordWrite(
          MILLISECONDS.toNanos(queuedMillis + 15),
          MILLISECONDS.toNanos(10),
          MILLISECONDS.toNanos(queuedMillis));
    }
  }
}
