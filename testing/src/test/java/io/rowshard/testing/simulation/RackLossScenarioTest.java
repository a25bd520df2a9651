package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.Comparators;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One of three racks is cut off under load, with 30 servers and the production timeouts. */
@ForEachSeed
class RackLossScenarioTest {
  private static final int SERVER_COUNT = 30;
  private static final int RACK_SIZE = 10;
  private static final int CLIENT_COUNT = 4;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final List<ClientCore> clients = new ArrayList<>();

  /** The longest latencies of the ranges that a rack owned, and of all others. */
  private record Stalls(Duration insideRack, Duration outsideRack) {}

  RackLossScenarioTest(long seed) {
    simulation = new Simulation(seed);
    SegmentConfig segmentConfig = SegmentConfig.builder().segmentBytes(256 << 10).build();
    cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Settings(
                coordinator -> coordinator.balancingEnabled(false),
                server -> server.memoryBytes(8 << 20).segment(segmentConfig)));
    IntStream.range(0, SERVER_COUNT).forEach(index -> cluster.addServer("r" + index / RACK_SIZE));
    simulation.runUntil(() -> cluster.getServers().stream().allMatch(cluster::isReady));
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(
          SimulatedCluster.createClient(
              simulation.addMachine("client-" + index).startProcess(),
              cluster.getServers(),
              ClientConfig.builder().linger(Duration.ZERO),
              ClientTuning.defaults()));
    }
    List<byte[]> splitKeys =
        IntStream.range(1, SERVER_COUNT).mapToObj(index -> new byte[] {(byte) index}).toList();
    simulation.await(clients.get(0).getAdmin().createTable(TABLE, splitKeys));
    simulation.runFor(Duration.ofSeconds(10)); // The grace period of the cluster's start ends.
    runLoad(Duration.ofSeconds(1), List.of());
  }

  @Test
  void rackWithTheActiveCoordinatorFailsOverAndReturnsAsOneEvent() {
    List<Node> rack = getRack(0);
    List<Long> initialCounts = clients.stream().map(this::getLocationRequestCount).toList();
    partitionNodes(rack, List.of(cluster.findActiveCoordinator()));

    Stalls stalls = runLoad(Duration.ofSeconds(6), rack);
    simulation.getNetwork().heal();
    Stalls returnStalls = runLoad(Duration.ofSeconds(4), rack);

    assertSoftly(
        softly -> {
          softly.assertThat(stalls.outsideRack).isLessThan(Duration.ofMillis(250));
          softly.assertThat(stalls.insideRack).isLessThan(Duration.ofMillis(1_500));
          softly.assertThat(returnStalls.outsideRack).isLessThan(Duration.ofMillis(250));
          softly.assertThat(rack).allMatch(cluster::isReady);
          softly
              .assertThat(cluster.collectCounts().get("rowshard.coordinator.evictions"))
              .isEqualTo(RACK_SIZE);
          for (int index = 0; index < CLIENT_COUNT; index++) {
            softly
                .assertThat(getLocationRequestCount(clients.get(index)) - initialCounts.get(index))
                .as("location requests of client %s", index)
                .isLessThanOrEqualTo(3);
          }
        });
  }

  /** The load outlasts the 10 s for which a single late server is avoided. */
  @Test
  void otherRacksContinueWithoutAnyCoordinator() {
    List<Node> rack = getRack(1);
    cluster.getCoordinators().forEach(Node::kill);
    partitionNodes(rack, List.of());
    Duration outage = Duration.ofSeconds(12);
    simulation.schedule(outage, () -> cluster.getCoordinators().forEach(Node::start));

    Stalls stalls = runLoad(outage, rack);

    assertThat(stalls.outsideRack).isLessThan(Duration.ofSeconds(1));
  }

  private List<Node> getRack(int index) {
    return cluster.getServers().subList(index * RACK_SIZE, (index + 1) * RACK_SIZE);
  }

  private long getLocationRequestCount(ClientCore client) {
    return client.getMetrics().getLocationRequestCount();
  }

  private void partitionNodes(List<Node> servers, List<Node> coordinators) {
    simulation
        .getNetwork()
        .partition(
            Stream.concat(servers.stream(), coordinators.stream()).map(Node::getMachine).toList());
  }

  /** Sends puts, increments and gets to every range, and requires that all succeed. */
  private Stalls runLoad(Duration duration, List<Node> rack) {
    Map<String, Boolean> isInRackByKey = new HashMap<>();
    CommittedMetadata metadata = cluster.getMetadata();
    for (var range : metadata.getRanges()) {
      isInRackByKey.put(
          range.getStartKey().toStringUtf8() + "\0",
          rack.contains(cluster.findNode(metadata.findOwnerHost(range))));
    }
    Map<Boolean, Duration> stalls = new HashMap<>();
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (int round = 0; round < duration.dividedBy(REQUEST_INTERVAL); round++) {
      long startNanos = simulation.getNowNanos();
      for (var entry : isInRackByKey.entrySet()) {
        requests.add(
            sendRequest(round, toBytes(entry.getKey()))
                .thenRun(
                    () ->
                        stalls.merge(
                            entry.getValue(),
                            Duration.ofNanos(simulation.getNowNanos() - startNanos),
                            Comparators::max)));
      }
      simulation.runFor(REQUEST_INTERVAL);
    }
    requests.forEach(simulation::await);
    return new Stalls(stalls.getOrDefault(true, Duration.ZERO), stalls.get(false));
  }

  private CompletableFuture<?> sendRequest(int round, byte[] key) {
    ClientCore client = clients.get(round % CLIENT_COUNT);
    return switch (round % 3) {
      case 0 -> client.write(new Put(TABLE, key).add("value", key));
      case 1 -> client.write(new Increment(TABLE, key).add("count", 1));
      default -> client.get(TABLE, key);
    };
  }
}
