package io.rowshard.testing.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientMetrics;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Many small clients write through faults to servers that pay for every frame and byte that they
 * receive, also for those that they refuse. All durations are virtual.
 */
final class BacklogSimulationTest {
  private static final int RACK_COUNT = 3;
  private static final int SERVER_COUNT = 6;
  private static final int RANGE_COUNT = 240;
  private static final int CLIENT_COUNT = 300;
  private static final Duration MEAN_ROW_INTERVAL = ofMillis(100);
  private static final byte[] VALUE = new byte[1_000];

  /** A server is about 40% busy with the steady load. */
  private static final Duration FRAME_COST = ofNanos(400_000);

  private static final Duration BYTE_COST = ofNanos(250);

  /** What the clients did from the start of a fault until its backlog was gone. */
  private record Phase(
      double bytesPerSavedRow, long failedRowCount, long maxLocationRequestCount) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, new SimulatedCluster.Settings(builder -> {}, builder -> {}));
  private final List<ClientCore> clients = new ArrayList<>();
  private final List<SimulatedMachine> clientMachines = new ArrayList<>();

  BacklogSimulationTest() {
    for (int index = 0; index < SERVER_COUNT; index++) {
      cluster
          .addServer("rack-" + index % RACK_COUNT)
          .getMachine()
          .setReceiveCost(FRAME_COST, BYTE_COST);
    }
    cluster.waitUntilAbsent(cluster::findUnavailability, ofSeconds(60));
    Administrator administrator = new Administrator(cluster, "administrator");
    simulation.await(administrator.createTable("rows", RANGE_COUNT));
    simulation.await(administrator.createTable("counters", SERVER_COUNT));
    for (int index = 0; index < CLIENT_COUNT; index++) {
      SimulatedMachine machine = simulation.addMachine("client-" + index);
      SimulatedProcess process = machine.startProcess();
      ClientCore client =
          SimulatedCluster.createClient(
              process,
              cluster.getServers(),
              ClientConfig.builder().linger(ofMillis(200)),
              ClientTuning.defaults());
      clients.add(client);
      clientMachines.add(machine);
      scheduleRow(process, client);
    }
    simulation.runFor(ofSeconds(8));
  }

  @Test
  void rowsCrossTheNetworkAboutOnceAfterARackIsLost() {
    Phase steady = measurePhase(ofSeconds(3), () -> {});

    Phase fault =
        measurePhase(
            ofSeconds(15),
            () ->
                cluster
                    .listRackMachines(cluster.getServers().get(0))
                    .forEach(SimulatedMachine::cutPower));

    assertRecovery(fault, steady, 5);
  }

  @Test
  void backlogCrossesTheNetworkAboutOnceAfterARestart() {
    Phase steady = measurePhase(ofSeconds(3), () -> {});

    Phase fault =
        measurePhase(
            ofSeconds(35),
            () -> {
              cluster.getNodes().forEach(node -> node.getMachine().cutPower());
              simulation.schedule(ofSeconds(13), () -> cluster.getNodes().forEach(Node::start));
            });

    assertRecovery(fault, steady, 10);
  }

  @Test
  void oneServersFailureCostsTwoLocationRequests() {
    Phase steady = measurePhase(ofSeconds(3), () -> {});

    Phase fault = measurePhase(ofSeconds(10), cluster.getServers().get(0).getMachine()::cutPower);

    assertRecovery(fault, steady, 2);
  }

  private void assertRecovery(Phase fault, Phase steady, long maxLocationRequestCount) {
    assertThat(fault.failedRowCount()).isZero();
    assertThat(fault.bytesPerSavedRow()).isLessThan(1.2 * steady.bytesPerSavedRow());
    assertThat(fault.maxLocationRequestCount()).isLessThanOrEqualTo(maxLocationRequestCount);
    // The backlog is gone: each client holds less than a second of its rows.
    assertThat(sumMetric(ClientMetrics::getBufferedBytes)).isLessThan(CLIENT_COUNT * 10_000L);
  }

  private void scheduleRow(SimulatedProcess process, ClientCore client) {
    RandomGenerator random = simulation.getRandom();
    process.schedule(
        random.nextLong(2 * MEAN_ROW_INTERVAL.toNanos()),
        () -> {
          byte[] key = Longs.toByteArray(random.nextLong());
          Mutation mutation =
              random.nextInt(10) == 0
                  ? new Increment("counters", new byte[] {key[0]}).add("n", 1)
                  : new Put("rows", key).add("v", VALUE);
          CompletableFuture<?> unused = client.write(mutation);
          scheduleRow(process, client);
        });
  }

  private Phase measurePhase(Duration duration, Runnable fault) {
    long startBytes = sumSentBytes();
    long startRowCount = sumMetric(ClientMetrics::getSavedRowCount);
    long[] startLocationCounts =
        clients.stream()
            .mapToLong(client -> client.getMetrics().getLocationRequestCount())
            .toArray();
    fault.run();
    simulation.runFor(duration);
    return new Phase(
        (double) (sumSentBytes() - startBytes)
            / (sumMetric(ClientMetrics::getSavedRowCount) - startRowCount),
        sumMetric(metrics -> metrics.getNotAppliedRowCount() + metrics.getUnknownRowCount()),
        IntStream.range(0, CLIENT_COUNT)
            .mapToLong(
                index ->
                    clients.get(index).getMetrics().getLocationRequestCount()
                        - startLocationCounts[index])
            .max()
            .orElseThrow());
  }

  private long sumSentBytes() {
    return clientMachines.stream().mapToLong(machine -> machine.getTraffic().getSentBytes()).sum();
  }

  private long sumMetric(ToLongFunction<ClientMetrics> metric) {
    return clients.stream().map(ClientCore::getMetrics).mapToLong(metric).sum();
  }
}
