package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Two idle ranges may merge, and all replicas of the lower one's run are corrupt. */
final class CorruptMergeScenarioTest {
  private static final byte[] LOWER_KEY = toBytes("lower");

  /** These stay intact, so that only a read finds the damage. */
  private static final int HEADER_BYTES = 4096;

  private static final Duration IDLE_PERIOD = Duration.ofMinutes(3);

  private final Scenario scenario =
      new Scenario(
          1,
          Collections.nCopies(5, ""),
          // A pass of the scrub takes days, as on a large disk.
          server ->
              server
                  .segment(
                      SegmentConfig.builder().segmentBytes(64 << 10).scrubBytesPerSecond(1).build())
                  .splitRowsPerSecond(8)
                  .mergeIdleMillis(IDLE_PERIOD.toMillis()));
  private final Simulation simulation = scenario.simulation;
  private final OpenBugSteps steps = new OpenBugSteps(scenario);

  @Test
  @ExpectedToFail(
      value = "A merge confirms only that replicas exist, and the merged range needs every run",
      withExceptions = MultipleFailuresError.class)
  void intactRangeStaysReadable() {
    scenario.splitByLoad(new Put(TABLE, LOWER_KEY).add("value", toBytes("lower")));
    steps.saveRandomRows(TABLE, List.of(LOWER_KEY), 2 * HEADER_BYTES);
    simulation.await(scenario.getAdmin().startPurge(TABLE));
    simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
    simulation.runFor(IDLE_PERIOD.dividedBy(2)); // The scrub has passed the new runs.
    Set<Long> lowerFileIds =
        listRunFileIds(scenario.cluster.getMetadata().getRange(TABLE, LOWER_KEY));
    assertThat(lowerFileIds)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(listRunFileIds(scenario.getRange()));

    scenario.cluster.getServers().forEach(server -> corruptRuns(server.getMachine(), lowerFileIds));
    simulation.tryRunUntil(
        () -> scenario.cluster.getMetadata().getRanges().size() == 1, IDLE_PERIOD.multipliedBy(2));
    // The restart empties the caches.
    steps.stopServers(scenario.cluster.getServers());
    scenario.cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));

    steps.assertAllSucceedSoftly(
        List.of(scenario.client.get(TABLE, KEY)), "no replica of run .* can be read");
  }

  private static void corruptRuns(SimulatedMachine machine, Set<Long> fileIds) {
    for (String name : ReplicaFiles.listFileNames(machine)) {
      if (fileIds.contains(ReplicaFiles.parseReplica(machine, name).fileId())) {
        int length = machine.getDisk().readFile(name).length;
        for (int offset = HEADER_BYTES; offset < length; offset += Long.BYTES) {
          machine.getDisk().flipBit(name, offset);
        }
      }
    }
  }
}
