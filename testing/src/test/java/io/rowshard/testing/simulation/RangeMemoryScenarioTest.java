package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Servers whose ranges borrow session memory. */
final class RangeMemoryScenarioTest {
  /**
   * After the failover, a server's map takes 90 KiB, its ranges 170 KiB, and their marks 56 KiB of
   * its session pool of 102 KiB. Two runs each add 150 KiB, which must not shrink the pool if the
   * ranges fit.
   */
  @ParameterizedTest
  @CsvSource({"572, 0, false", "196, 0, true", "316, 2, false"})
  void rangesBeyondTheirMemoryShrinkTheSessionPool(
      long rangeKibibytes, int runCount, boolean expectsSpills) {
    Scenario scenario =
        new Scenario(
            1,
            Collections.nCopies(4, ""),
            server -> server.memoryBytes(512 << 10).rangeMemoryBytes(rangeKibibytes << 10));
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = OpenBugSteps.createKeys(56, 1000);
    steps.createTable("source", keys);
    for (int index = 0; index < runCount; index++) {
      steps.saveRandomRows("source", keys, 1);
      scenario.simulation.await(scenario.getAdmin().flushTable("source"));
    }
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

  @Test
  void admittedRangesStayWritableWhenEachIsFlushedRepeatedly() {
    // As by default, ranges may borrow 1.8 times their own memory.
    Scenario scenario =
        new Scenario(
            1,
            Collections.nCopies(3, ""),
            server -> server.memoryBytes(1200 << 10).rangeMemoryBytes(100 << 10));
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = OpenBugSteps.createKeys(10);
    List<String> tables = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      String table = "table-" + index;
      steps
          .awaitError(scenario.getAdmin().createTable(table, keys.subList(1, keys.size())))
          .ifPresentOrElse(
              error -> assertThat(error).contains("server memory"), () -> tables.add(table));
    }
    assertThat(tables).hasSizeBetween(7, 11);

    for (int round = 0; round < 5; round++) {
      String column = "column-" + round;
      for (String table : tables) {
        steps.assertAllSucceed(
            OpenBugSteps.startWrites(
                scenario.client, keys, key -> new Put(table, key).add(column, key)));
        scenario.simulation.await(scenario.getAdmin().flushTable(table));
        scenario.simulation.runFor(Duration.ofSeconds(1));
      }
    }
  }

  /** Slow disks give 400 ranges the merge backlog of the thousands that real servers admit. */
  @Test
  @ExpectedToFail(
      value = "All ranges are purged at once, so their new runs exceed the limit for writes",
      withExceptions = MultipleFailuresError.class)
  void purgeOfAdmittedRangesFailsNoWriteOfAnotherTable() {
    // With one run each, the ranges take about 3.4 times their memory after a failover.
    Scenario scenario =
        new Scenario(
            1,
            Collections.nCopies(3, ""),
            server -> server.memoryBytes(9600 << 10).rangeMemoryBytes(533 << 10));
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = OpenBugSteps.createKeys(400);
    List<byte[]> deletedKeys = OpenBugSteps.createKeys(keys.size(), 7);
    steps.createTable("purged", keys);
    for (List<byte[]> rowKeys : List.of(keys, deletedKeys)) {
      steps.saveRows(rowKeys, key -> new Increment("purged", key).add("n", 1).idempotencyKey(key));
    }
    steps.saveRows(deletedKeys, key -> new Delete("purged", key));
    scenario.simulation.await(scenario.getAdmin().flushTable("purged"));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    for (Node server : scenario.cluster.getServers()) {
      server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(150));
    }
    scenario.save(Scenario.createIncrement(1));

    scenario.simulation.await(scenario.getAdmin().startPurge("purged"));

    for (int index = 0; index < 40; index++) {
      var write = scenario.client.write(Scenario.createIncrement(1));
      steps.assertAllSucceedSoftly(List.of(write), "the metadata is too large");
      scenario.simulation.runFor(Duration.ofMillis(500));
    }
  }
}
