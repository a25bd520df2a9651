package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.testing.history.Choices;
import java.time.Duration;
import java.util.List;

/**
 * A partial failure of one server that does not end by itself. The rest of the cluster must take
 * over, which the healing of ordinary faults would hide.
 */
enum LastingFault {
  PAUSED,
  FAILED_DISK,
  HUNG_DISK,
  FULL_DISK,
  SENDS_NOTHING,
  RECEIVES_NOTHING,
  CUT_OFF_FROM_COORDINATORS,
  CUT_OFF_FROM_SERVERS,
  WRONG_CLOCK;

  /** Injects the fault into a running server, and returns the action that ends it. */
  Runnable inject(SimulatedCluster cluster, Node server) {
    SimulatedMachine machine = server.getMachine();
    SimulatedDisk disk = machine.getDisk();
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    SimulatedProcess process = requireNonNull(machine.findProcess());
    Duration clockError =
        this == WRONG_CLOCK
            ? ClockFaults.chooseLargeError(new Choices(cluster.getSimulation().getRandom()))
            : Duration.ZERO;
    switch (this) {
      case PAUSED -> process.pause();
      case FAILED_DISK -> disk.setErrorProbability(1);
      case HUNG_DISK -> disk.setExtraLatency(Duration.ofSeconds(20));
      case FULL_DISK -> disk.setCapacityBytes(disk.getUsedBytes());
      case SENDS_NOTHING ->
          cluster.getSimulation().getMachines().forEach(other -> network.block(machine, other));
      case RECEIVES_NOTHING ->
          cluster.getSimulation().getMachines().forEach(other -> network.block(other, machine));
      case CUT_OFF_FROM_COORDINATORS -> cutOff(network, machine, cluster.getCoordinators());
      case CUT_OFF_FROM_SERVERS -> cutOff(network, machine, cluster.getServers());
      case WRONG_CLOCK -> {
        // Readings of the clocks that were wrong earlier must not make a majority with this one.
        cluster.getSimulation().runFor(ClockFaults.READING_LIFETIME);
        cluster.jumpWallClock(machine, clockError);
      }
    }
    return () -> {
      network.heal();
      cluster.jumpWallClock(machine, clockError.negated());
      disk.setErrorProbability(0);
      disk.setExtraLatency(Duration.ZERO);
      disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      process.resume();
    };
  }

  private static void cutOff(SimulatedNetwork network, SimulatedMachine machine, List<Node> nodes) {
    for (Node node : nodes) {
      network.block(machine, node.getMachine());
      network.block(node.getMachine(), machine);
    }
  }
}
