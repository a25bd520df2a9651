package io.rowshard.testing.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import io.rowshard.testing.history.Choices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Takes a large cluster with production timeouts through creation, load and single faults, and
 * counts the traffic of each node. Any failed write fails the simulation.
 *
 * <p>Processing takes no virtual time, so latencies show only timeouts and round trips. The write
 * rate is far below production's, but in each fault every client writes to an affected range at
 * once, which is the worst case for location requests.
 */
final class FleetSimulation {
  private static final int RACK_COUNT = 10;
  private static final int BOOTSTRAP_SERVER_COUNT = 3;
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(5);
  private static final int ROWS_PER_CLIENT_AND_PERIOD = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The size of a fleet. Each table spans all servers, and each client writes to one table. */
  record Shape(int serverCount, int rangeCount, int tableCount, int clientCount) {
    Shape {
      checkArgument(serverCount >= RACK_COUNT, "serverCount=%s must be at least 10", serverCount);
      checkArgument(
          tableCount > 0 && rangeCount / tableCount >= serverCount,
          "rangeCount=%s must give each of tableCount=%s a range on each of serverCount=%s",
          rangeCount,
          tableCount,
          serverCount);
    }
  }

  private final Shape shape;
  private final Consumer<FleetPhase> listener;
  private final Simulation simulation;
  private final Choices choices;
  private final SimulatedCluster cluster;
  private final List<String> tables;
  private final HandshakeTraffic handshakes = new HandshakeTraffic();
  private final List<FleetClient> clients = new ArrayList<>();
  private final List<CompletableFuture<Duration>> affectedWrites = new ArrayList<>();
  private final List<CompletableFuture<Duration>> otherWrites = new ArrayList<>();

  FleetSimulation(Shape shape, long seed, Consumer<FleetPhase> listener) {
    this.shape = shape;
    this.listener = listener;
    simulation = new Simulation(seed);
    simulation.getNetwork().setFrameFilter(handshakes);
    choices = new Choices(simulation.getRandom());
    tables = IntStream.range(0, shape.tableCount).mapToObj(index -> "table" + index).toList();
    // Only sizes of buffers and files differ from production, so that all nodes fit in one heap.
    cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Settings(
                coordinator -> {},
                server ->
                    server
                        .segment(
                            SegmentConfig.builder()
                                .segmentBytes(256 << 10)
                                .runChunkBytes(16 << 10)
                                .build())
                        .storage(
                            StorageConfig.builder(64 << 10)
                                .memtableChunkBytes(512)
                                .ioBytes(16 << 10)
                                .build())));
  }

  void run() {
    for (int index = 0; index < shape.serverCount; index++) {
      cluster.addServer("rack-" + index % RACK_COUNT);
    }
    measurePhase("Servers join", this::waitUntilAvailable);
    Administrator administrator = new Administrator(cluster, "administrator");
    measurePhase("Tables are created", () -> createTables(administrator));
    for (int index = 0; index < shape.clientCount; index++) {
      addClient();
    }
    measurePhase("Clients start", () -> issueLoad(Set.of(), Duration.ofSeconds(1), 1));
    measurePhase("Steady load", () -> issueLoad(Set.of(), LOAD_PERIOD, ROWS_PER_CLIENT_AND_PERIOD));
    List<Node> servers = cluster.getServers();
    measureFault("One server is killed", servers.subList(0, 1), Node::kill);
    measurePhase("It returns, and ranges move to it", () -> returnServer(servers.get(0)));
    measurePhase(
        "The active coordinator is killed",
        () -> {
          requireNonNull(cluster.findActiveCoordinator()).kill();
          issueLoad(Set.of(), LOAD_PERIOD, ROWS_PER_CLIENT_AND_PERIOD);
        });
    measureFault("One server loses power", servers.subList(1, 2), FleetSimulation::cutPower);
    measureFault(
        "One server replies 500 ms late",
        servers.subList(2, 3),
        server -> server.getMachine().setSendDelay(Duration.ofMillis(500)));
    servers.get(2).getMachine().setSendDelay(Duration.ZERO);
    List<Node> rack =
        IntStream.range(0, shape.serverCount)
            .filter(index -> index % RACK_COUNT == RACK_COUNT - 1)
            .mapToObj(servers::get)
            .toList();
    measureFault("A rack of 10% loses power", rack, FleetSimulation::cutPower);

    measurePhase("The whole cluster restarts", this::restartCluster);
    measurePhase(
        "All replicas are verified",
        () -> simulation.await(administrator.waitUntilReplicated(), TIMEOUT));
  }

  long getMetadataBytes() {
    return cluster.getStore().getStoredBytes();
  }

  private void createTables(Administrator administrator) {
    tables.stream()
        .map(table -> administrator.createTable(table, shape.rangeCount / shape.tableCount))
        .toList()
        .forEach(simulation::await);
  }

  private void addClient() {
    List<Node> servers = cluster.getServers();
    List<Node> bootstrapServers =
        IntStream.range(0, BOOTSTRAP_SERVER_COUNT)
            .mapToObj(index -> choices.chooseElement(servers))
            .toList();
    SimulatedMachine machine = simulation.addMachine("client-" + clients.size());
    clients.add(
        new FleetClient(machine, bootstrapServers, tables.get(clients.size() % tables.size())));
  }

  /**
   * Keeps every client writing to the server's ranges, until the balancer has stopped adding to
   * them.
   */
  private void returnServer(Node server) {
    server.start();
    Set<String> hosts = Set.of(server.getMachine().getHost());
    int rangeCount = 0;
    int previousCount;
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    do {
      previousCount = rangeCount;
      for (int second = 0; second < LOAD_PERIOD.toSeconds(); second++) {
        issueLoad(hosts, Duration.ofSeconds(1), 1);
      }
      rangeCount = listKeys(hosts, true).size();
    } while ((rangeCount == 0 || rangeCount > previousCount)
        && simulation.getNowNanos() < deadlineNanos);
  }

  private void restartCluster() {
    cluster.getNodes().forEach(FleetSimulation::cutPower);
    cluster.getNodes().forEach(Node::start);
    waitUntilAvailable();
  }

  private static void cutPower(Node node) {
    node.getMachine().cutPower();
  }

  /** Injects a fault, and keeps up the load until the targets have lost their ranges. */
  private void measureFault(String name, List<Node> targets, Consumer<Node> fault) {
    simulation.runFor(LOAD_PERIOD);
    Set<String> hosts = new HashSet<>();
    targets.forEach(target -> hosts.add(target.getMachine().getHost()));
    measurePhase(
        name,
        () -> {
          targets.forEach(fault);
          long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
          do {
            issueLoad(hosts, LOAD_PERIOD, ROWS_PER_CLIENT_AND_PERIOD);
          } while (!listKeys(hosts, true).isEmpty() && simulation.getNowNanos() < deadlineNanos);
        });
  }

  /**
   * Makes each client write {@code rowCount} rows to healthy servers within {@code period}, and one
   * to a range of {@code faultyHosts} at its start. Returns when all are saved.
   */
  private void issueLoad(Set<String> faultyHosts, Duration period, int rowCount) {
    ListMultimap<String, Long> affectedKeys = listKeys(faultyHosts, true);
    ListMultimap<String, Long> otherKeys = listKeys(faultyHosts, false);
    for (FleetClient client : clients) {
      BiFunction<List<Long>, Long, CompletableFuture<Duration>> write =
          (startKeys, delayNanos) ->
              client.writeRow(
                  choices.chooseElement(startKeys) + choices.random().nextInt(1 << 20), delayNanos);
      if (affectedKeys.containsKey(client.getTable())) {
        affectedWrites.add(write.apply(affectedKeys.get(client.getTable()), 0L));
      }
      for (int index = 0; index < rowCount; index++) {
        long delayNanos = choices.random().nextLong(period.toNanos());
        otherWrites.add(write.apply(otherKeys.get(client.getTable()), delayNanos));
      }
    }
    affectedWrites.forEach(simulation::await);
    otherWrites.forEach(simulation::await);
  }

  /** Returns, by table, the start keys of the ranges that {@code hosts} own, or do not own. */
  private ListMultimap<String, Long> listKeys(Set<String> hosts, boolean isOwned) {
    CommittedMetadata metadata = cluster.getMetadata();
    ListMultimap<String, Long> keys = ArrayListMultimap.create();
    for (RangeRecord range : metadata.getRanges()) {
      if (hosts.contains(String.valueOf(metadata.findOwnerHost(range))) == isOwned) {
        byte[] startKey = Arrays.copyOf(range.getStartKey().toByteArray(), Long.BYTES);
        keys.put(metadata.getTableName(range), Longs.fromByteArray(startKey));
      }
    }
    return keys;
  }

  private void waitUntilAvailable() {
    cluster.waitUntilAbsent(cluster::findUnavailability, TIMEOUT);
  }

  private void measurePhase(String name, Runnable phase) {
    affectedWrites.clear();
    otherWrites.clear();
    long startNanos = simulation.getNowNanos();
    Growth<FleetClient> locationRequests =
        new Growth<>(clients, FleetClient::getLocationRequestCount);
    Growth<Node> servedLocationRequests =
        new Growth<>(
            cluster.getServers(), server -> server.getCounts().get("rowshard.server.map.requests"));
    LoadMeter clientLoad = new LoadMeter(clients.stream().map(FleetClient::getMachine).toList());
    LoadMeter serverLoad =
        new LoadMeter(cluster.getServers().stream().map(Node::getMachine).toList());
    LoadMeter coordinatorLoad =
        new LoadMeter(cluster.getCoordinators().stream().map(Node::getMachine).toList());
    phase.run();
    listener.accept(
        new FleetPhase(
            name,
            Duration.ofNanos(simulation.getNowNanos() - startNanos),
            getMaxLatency(affectedWrites),
            getMaxLatency(otherWrites),
            locationRequests.getMax(),
            (double) servedLocationRequests.getMax() / Math.max(1, servedLocationRequests.getSum()),
            clientLoad.getLoad(),
            serverLoad.getLoad(),
            coordinatorLoad.getLoad()));
  }

  private static Duration getMaxLatency(List<CompletableFuture<Duration>> writes) {
    return writes.stream()
        .map(CompletableFuture::join)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** How much a counter of each subject has grown since construction. */
  private static final class Growth<T> {
    private final List<T> subjects;
    private final ToLongFunction<T> counter;
    private final long[] startValues;

    Growth(List<T> subjects, ToLongFunction<T> counter) {
      this.subjects = subjects;
      this.counter = counter;
      this.startValues = subjects.stream().mapToLong(counter).toArray();
    }

    long getMax() {
      return IntStream.range(0, startValues.length).mapToLong(this::getGrowth).max().orElse(0);
    }

    long getSum() {
      return IntStream.range(0, startValues.length).mapToLong(this::getGrowth).sum();
    }

    double getMean() {
      return (double) getSum() / Math.max(1, startValues.length);
    }

    private long getGrowth(int index) {
      return counter.applyAsLong(subjects.get(index)) - startValues[index];
    }
  }

  /**
   * Counts handshakes apart. A client connects to each server once, on first use, and at this write
   * rate it is still doing so in the last phase.
   */
  private final class LoadMeter {
    private final Growth<SimulatedMachine> frames;
    private final Growth<SimulatedMachine> bytes;
    private final Growth<SimulatedMachine> handshakeFrames;

    LoadMeter(List<SimulatedMachine> machines) {
      frames =
          new Growth<>(
              machines,
              each ->
                  each.getTraffic().getSentFrameCount()
                      + each.getTraffic().getReceivedFrameCount()
                      - handshakes.getFrameCount(each));
      bytes =
          new Growth<>(
              machines,
              each ->
                  each.getTraffic().getSentBytes()
                      + each.getTraffic().getReceivedBytes()
                      - handshakes.getBytes(each));
      handshakeFrames = new Growth<>(machines, handshakes::getFrameCount);
    }

    FleetPhase.Load getLoad() {
      return new FleetPhase.Load(
          frames.getMean(),
          frames.getMax(),
          bytes.getMean(),
          bytes.getMax(),
          handshakeFrames.getMean());
    }
  }
}
