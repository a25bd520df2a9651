package io.rowshard.testing.simulation;

import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Violation;
import io.rowshard.testing.history.Violation.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What remains of a cluster that ran on the same addresses before: its directories, and a client
 * that is still running. Its table, range, log and file IDs collide with those of its successor.
 */
final class FormerCluster {
  private static final int REQUESTS_PER_BURST = 10;

  private final SimulatedClient client;
  private final HistoryRecorder recorder;
  private final Choices choices;
  private final Map<Node, SimulatedDisk.Snapshot> directories = new LinkedHashMap<>();

  /** Loads {@code cluster} through {@code client}, then replaces it with a new, empty cluster. */
  FormerCluster(SimulatedCluster cluster, SimulatedClient client, HistoryRecorder recorder) {
    this.client = client;
    this.recorder = recorder;
    Simulation simulation = cluster.getSimulation();
    choices = new Choices(simulation.getRandom());
    client.startLoad(300);
    simulation.runFor(choices.chooseDuration(500, 4_000));
    client.stopLoad();
    simulation.runUntil(() -> client.getWorkloadClient().getPendingCount() == 0);
    cluster
        .getServers()
        .forEach(server -> directories.put(server, server.getMachine().getDisk().createSnapshot()));
    cluster.recreate();
  }

  /** Prefers the directory that {@code server} had itself, whose files collide most often. */
  SimulatedDisk.Snapshot chooseDirectory(Node server) {
    SimulatedDisk.Snapshot own = directories.get(server);
    return own != null && choices.isChosen(0.5)
        ? own
        : choices.chooseElement(List.copyOf(directories.values()));
  }

  /** Issues requests of the former cluster's client, none of which may succeed. */
  @SuppressWarnings("FutureReturnValueIgnored") // These futures never fail.
  void issueRequests() {
    for (int index = 0; index < REQUESTS_PER_BURST; index++) {
      client
          .issueRequests(1)
          .thenAccept(
              hasSucceeded -> {
                if (hasSucceeded) {
                  recorder.recordViolation(
                      new Violation(
                          Kind.FOREIGN_CLUSTER,
                          "a request of the former cluster's client succeeded"));
                }
              });
    }
  }
}
