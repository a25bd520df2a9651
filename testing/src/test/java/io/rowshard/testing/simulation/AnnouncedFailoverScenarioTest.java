package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients learn of a failover from the replies of other servers. Times are virtual. */
@ForEachSeed
final class AnnouncedFailoverScenarioTest {
  private static final Put OTHER_PUT = new Put("other", toBytes("key")).add("value", toBytes("x"));

  /** The wait for a slow reply, a step of the client's timer, and a few round trips. */
  private static final Duration MAX_DELAY = Duration.ofMillis(160);

  private final Scenario scenario;
  private final Simulation simulation;
  private final Node owner;
  private final List<ClientCore> clients;

  AnnouncedFailoverScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    owner = scenario.getOwner();
    simulation.await(scenario.getAdmin().createTable("other", List.of()));
    simulation.await(
        scenario
            .getAdmin()
            .moveRange(
                "other",
                toBytes("key"),
                SimulatedCluster.getClientAddress(scenario.findOtherServer())));
    clients = IntStream.range(0, 20).mapToObj(this::addClient).toList();
    for (ClientCore client : clients) {
      simulation.await(client.write(createPut("before")));
      simulation.await(client.write(OTHER_PUT));
    }
    simulation.runFor(Duration.ofSeconds(10));
  }

  private ClientCore addClient(int index) {
    return SimulatedCluster.createClient(
        simulation.addMachine("client-" + index).startProcess(),
        scenario.cluster.getServers(),
        ClientConfig.builder().linger(Duration.ZERO),
        ClientTuning.defaults());
  }

  @Test
  void sparseClientsLeaveAnEvictedServerAfterOneSlowReply() {
    owner.getMachine().cutPower();
    scenario.awaitOwnerOtherThan(owner);
    simulation.runFor(Duration.ofSeconds(2));

    for (ClientCore client : clients) {
      long requestCount = client.getMetrics().getLocationRequestCount();
      simulation.await(client.write(OTHER_PUT));
      long startNanos = simulation.getNowNanos();
      simulation.await(client.write(createPut("after")));

      assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
          .as("the latency of the put")
          .isLessThan(MAX_DELAY);
      assertThat(client.getMetrics().getLocationRequestCount() - requestCount).isOne();
    }
  }

  @Test
  void changingMapAndSlowRepliesCostFewRequestsAndHideNoEviction() {
    long startCount = sumLocationRequests();
    simulation.getMachines().stream()
        .filter(machine -> machine.getHost().startsWith("client-"))
        .forEach(
            machine ->
                scenario.network.setLinkDelay(owner.getMachine(), machine, Duration.ofMillis(130)));
    for (int index = 0; index < 40; index++) {
      simulation.await(scenario.getAdmin().createTable("table" + index, List.of()));
      writeToBothServers();
    }
    assertThat(sumLocationRequests() - startCount).isBetween(1L, 2L * clients.size());
    assertThat(scenario.getOwner()).isSameAs(owner);

    owner.getMachine().cutPower();
    List<CompletableFuture<WriteResult>> puts =
        clients.stream().map(client -> client.write(createPut("after"))).toList();
    simulation.runUntil(() -> scenario.getCount("coordinator.evictions") > 0);
    simulation.runFor(MAX_DELAY);

    assertThat(puts).allMatch(CompletableFuture::isDone);
  }

  private void writeToBothServers() {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (ClientCore client : clients) {
      writes.add(client.write(createPut("slow")));
      writes.add(client.write(OTHER_PUT));
    }
    writes.forEach(simulation::await);
  }

  private long sumLocationRequests() {
    return clients.stream()
        .mapToLong(client -> client.getMetrics().getLocationRequestCount())
        .sum();
  }
}
