package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes to the ranges of healthy servers keep flowing during overlapping faults (P5). */
@ForEachSeed
final class FaultIsolationScenarioTest {
  private final SimulatedCluster cluster;

  FaultIsolationScenarioTest(long seed) {
    cluster = new Scenario(seed, Collections.nCopies(6, "")).cluster;
  }

  @Test
  void twoPausedServersFailNoWriteToOtherRanges() {
    IsolationChecker checker = new IsolationChecker(cluster);
    List<Node> pausedServers = cluster.getServers().subList(0, 2);
    for (Node server : pausedServers) {
      Runnable unusedRepair = LastingFault.PAUSED.inject(cluster, server);
    }

    checker.verifyHealthyRanges(pausedServers, Collections.nCopies(2, LastingFault.PAUSED.name()));

    assertThat(cluster.getCounts().get("check.healthy_range_writes")).isPositive();
  }
}
