package io.rowshard.testing.simulation;

import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.testing.history.Choices;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the injected faults, and ends each at its time or when all are healed. */
final class FaultSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private int faultCount;
  private boolean isHealed;

  FaultSchedule(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.choices = new Choices(cluster.getSimulation().getRandom());
  }

  int getFaultCount() {
    return faultCount;
  }

  boolean isHealed() {
    return isHealed;
  }

  void recordFault(FaultType type, String details) {
    LOG.info("Fault {} {}", type, details);
    faultCount++;
    cluster.getCounts().increment("fault." + type.name().toLowerCase(Locale.ROOT));
  }

  /** Also counts the fault separately if it strikes a holder of a committed shard. */
  void recordFault(FaultType type, Node server, String details) {
    recordFault(type, "server=" + server + details);
    if (cluster.getMetadata().holdsShard(server.getMachine().getHost())) {
      cluster.getCounts().increment("shard_holder_fault." + type.name().toLowerCase(Locale.ROOT));
    }
  }

  Duration chooseFaultDuration() {
    return choices.isChosen(0.3)
        ? choices.chooseDuration(5, 500)
        : choices.chooseDuration(500, 12_000);
  }

  /** Runs {@code repair} after {@code delay}, or when all faults are healed if that is earlier. */
  void scheduleRepair(Duration delay, Runnable repair) {
    if (isHealed) {
      repair.run();
      return;
    }
    pendingRepairs.add(repair);
    cluster.getSimulation().schedule(delay, () -> runRepair(repair));
  }

  /** Cuts the power of the machine of {@code node}, and restarts each of its nodes later. */
  void cutPower(Node node) {
    for (Node affected : cluster.listNodesOnMachine(node)) {
      LOG.info("Cutting the power of {}", affected);
      affected.getMachine().cutPower();
      scheduleRepair(chooseFaultDuration(), affected::start);
    }
  }

  void blockLink(SimulatedMachine source, SimulatedMachine target, Duration duration) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.block(source, target);
    scheduleRepair(duration, () -> network.unblock(source, target));
  }

  void healAllFaults() {
    LOG.info("Healing all faults");
    isHealed = true;
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
