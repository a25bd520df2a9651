package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers whose ranges borrow session memory. */
final class RangeMemoryScenarioTest {
  /**
   * After the failover, a server's ranges take 200 KiB, and their marks 56 KiB of its session pool
   * of 102 KiB.
   */
  @ParameterizedTest
  @CsvSource({"512, false", "136, true"})
  void rangesBeyondTheirMemoryShrinkTheSessionPool(long rangeKibibytes, boolean expectsSpills) {
    Scenario scenario =
        new Scenario(
            1,
            Collections.nCopies(4, ""),
            server -> server.memoryBytes(512 << 10).rangeMemoryBytes(rangeKibibytes << 10));
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = OpenBugSteps.createKeys(56, 1000);
    steps.createTable("source", keys);
    scenario.cluster.getServers().get(0).kill();
    scenario.simulation.runFor(Duration.ofSeconds(10));

    for (int index = 0; index < 25 && scenario.getCount("server.session.spills") == 0; index++) {
      steps.assertAllSucceed(
          OpenBugSteps.startWrites(
              scenario.addClient("writer-" + index, Duration.ofMinutes(1)),
              keys,
              key -> new Put("source", key).add("v", key)));
    }

    assertThat(scenario.getCount("server.session.spills") > 0).isEqualTo(expectsSpills);
  }
}
