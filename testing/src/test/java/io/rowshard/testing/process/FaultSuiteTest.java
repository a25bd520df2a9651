package io.rowshard.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.testing.history.CheckReport;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A short set of the fault scenarios. {@code bin/rowshard-check faults} runs all of them. */
@EnabledOnOs(OS.LINUX)
@Isolated
class FaultSuiteTest {

  @ParameterizedTest
  @EnumSource(
      names = {
        "PAUSE_SERVER",
        "DROP_REPLIES_THEN_KILL",
        "KILL_ACTIVE_COORDINATOR",
        "KILL_CLUSTER",
        "KILL_OWNER_WITH_PENDING_RECORDS",
        "OLD_DISK_AND_TWO_EMPTY"
      })
  void keepsPromises(
      FaultScenario scenario, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    verifyScenario(scenario, directory, /* seed= */ 1);
  }

  /** An even seed selects sizes with which flushes, compactions and splits overlap the faults. */
  @ParameterizedTest
  @EnumSource(names = {"DROP_REPLIES_THEN_KILL", "KILL_CLUSTER"})
  void keepsPromisesWithSmallSizes(
      FaultScenario scenario, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    verifyScenario(scenario, directory, /* seed= */ 2);
  }

  private static void verifyScenario(FaultScenario scenario, Path directory, long seed) {
    FaultRun.Options options =
        new FaultRun.Options(TestPorts.BASE_PORT, seed, /* requestsPerSecond= */ 500, Map.of());
    CheckReport report = FaultRun.runScenario(scenario, directory, options);

    assertThat(report.violations()).isEmpty();
    assertThat(report.statistics().savedWriteCount()).isGreaterThan(1_000);
  }
}
