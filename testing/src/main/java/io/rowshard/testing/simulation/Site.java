package io.rowshard.testing.simulation;

import static java.util.stream.Collectors.joining;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.admin.AsyncReplications;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import java.time.Duration;
import java.util.List;

/** One of the two clusters of a {@link StandbySimulation}, with its clients and its faults. */
final class Site {
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  final String name;
  final SimulatedCluster cluster;
  final FaultInjector faults;
  final Administrator administrator;

  /** Writes and reads the rows. */
  final ClientCore client;

  private final Operator operator;

  Site(Simulation simulation, Choices choices, String name) {
    this.name = name;
    cluster =
        new SimulatedCluster(
            simulation,
            RandomSettings.chooseClusterSettings(choices, choices.isChosen(0.3)),
            name + "-");
    int rackCount = choices.chooseElement(List.of(0, 0, 3));
    for (int index = choices.chooseCount(5, 7); index > 0; index--) {
      cluster.addServer(rackCount == 0 ? "" : "rack-" + index % rackCount);
    }
    cluster.waitUntilAbsent(cluster::findUnavailability, RECOVERY_TIMEOUT);
    faults =
        new FaultInjector(cluster, List.of(), new HistoryRecorder(simulation::getNowNanos), null);
    administrator = new Administrator(cluster, name + "-administrator");
    operator = new Operator(cluster, administrator.getAdmin(), faults.getDiskFaults());
    client =
        SimulatedCluster.createClient(
            simulation.addMachine(name + "-client").startProcess(),
            cluster.getServers(),
            ClientConfig.builder()
                .linger(choices.chooseDuration(1, 50))
                .deliveryTimeout(Duration.ofSeconds(5)),
            ClientTuning.defaults());
    simulation.await(administrator.getAdmin().finalizeUpgrade());
    operator.pollStatus();
  }

  AsyncReplications getReplications() {
    return administrator.getAdmin().getReplications();
  }

  String getAddresses() {
    return cluster.getServers().stream()
        .map(SimulatedCluster::getClientAddress)
        .collect(joining(","));
  }

  List<SimulatedMachine> listMachines() {
    return cluster.getNodes().stream().map(Node::getMachine).toList();
  }

  /** No fault may be in progress. */
  void recoverRanges() {
    cluster.waitUntilAbsent(
        () -> {
          operator.unblockRecoveries();
          return cluster.findUnavailability();
        },
        RECOVERY_TIMEOUT);
  }

  @Override
  public String toString() {
    return name;
  }
}
