package io.rowshard.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.testing.history.CheckReport;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A short set of the fault scenarios. {@code bin/rowshard-check faults} runs all of them. */
@EnabledOnOs(OS.LINUX)
class FaultSuiteTest {
  private static final long SEED = 1;
  private static final int REQUESTS_PER_SECOND = 500;

  @ParameterizedTest
  @EnumSource(
      names = {"PAUSE_SERVER", "DROP_REPLIES_THEN_KILL", "KILL_ACTIVE_COORDINATOR", "KILL_CLUSTER"})
  void keepsPromises(
      FaultScenario scenario, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    CheckReport report =
        FaultRun.runScenario(scenario, directory, TestPorts.BASE_PORT, SEED, REQUESTS_PER_SECOND);

    assertThat(report.violations()).isEmpty();
    assertThat(report.statistics().savedWriteCount()).isGreaterThan(1_000);
  }
}
