package io.rowshard.testing.simulation;

import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs a period without requests, in which sessions expire and ranges merge, and aims faults at the
 * few milliseconds that each merge takes.
 */
final class MergeFaults {
  /** Covers the longest delivery timeout, and the trimming and moves that follow. */
  private static final Duration MAX_IDLE_PERIOD = Duration.ofSeconds(50);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Choices choices;
  private final FaultInjector faults;
  private final List<FaultType> faultTypes;
  private final Map<Node, Long> startedMergeCounts = new HashMap<>();

  MergeFaults(SimulatedCluster cluster, FaultInjector faults, List<FaultType> faultTypes) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.choices = new Choices(simulation.getRandom());
    this.faults = faults;
    this.faultTypes = faultTypes;
  }

  /**
   * Returns just as a merge starts, unless too few do, so that the caller's writes race with it.
   */
  void runIdlePeriod() {
    long endNanos = simulation.getNowNanos() + MAX_IDLE_PERIOD.toNanos();
    int remainingCount = choices.chooseCount(1, 16);
    while (remainingCount > 0 && simulation.getNowNanos() < endNanos) {
      simulation.runFor(POLL_INTERVAL);
      for (Node server : cluster.getServers()) {
        if (hasStartedMerge(server)) {
          remainingCount--;
          injectFault(server);
        }
      }
    }
  }

  private boolean hasStartedMerge(Node server) {
    long count = server.getProcessCount("rowshard.server.range.merges");
    return count > Objects.requireNonNullElse(startedMergeCounts.put(server, count), 0L);
  }

  private void injectFault(Node owner) {
    if (choices.isChosen(0.5)) {
      cluster.getCounts().increment("fault.during_merge");
      FaultType type =
          choices.chooseElement(
              choices.isChosen(0.7)
                  ? faultTypes
                  : List.of(FaultType.SERVER_POWER_LOSS, FaultType.COORDINATOR_CRASH));
      simulation.schedule(choices.chooseDuration(1, 100), () -> faults.injectFault(type, owner));
    }
  }
}
