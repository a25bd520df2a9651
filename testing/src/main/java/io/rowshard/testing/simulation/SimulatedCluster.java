package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.micrometer.core.instrument.Counter;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.runtime.Address;
import io.rowshard.server.ServerConfig;
import io.rowshard.server.StorageServer;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.SecretSearch;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.ViolationError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three coordinators and any number of servers. */
final class SimulatedCluster {
  private static final int COORDINATOR_COUNT = 3;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private static final int CLIENT_PORT = 7400;
  static final int PEER_PORT = 7401;
  static final int COORDINATOR_PORT = 7500;

  /** Overrides of the production defaults. */
  record Settings(
      Consumer<CoordinatorConfig.Builder> coordinator, Consumer<ServerConfig.Builder> server) {}

  private record StartedServer(SimulatedProcess process, StorageServer server) {}

  private final Simulation simulation;
  private final Settings settings;
  private final String hostPrefix;
  private final Counts counts = new Counts();
  private CommittedMetadata metadata = new CommittedMetadata();
  private final SimulatedMetadataStore store;
  private final List<Address> coordinatorAddresses;
  private final List<Node> coordinators = new ArrayList<>();
  private final List<Node> servers = new ArrayList<>();
  private final Map<String, Node> nodesByHost = new HashMap<>();
  private final Map<SimulatedMachine, String> racksByMachine = new LinkedHashMap<>();
  private final Map<String, StartedServer> startedServersByHost = new HashMap<>();
  private final List<Counter> invalidCommitCounters = new ArrayList<>();
  private Duration timeSlice = Duration.ZERO;
  private boolean hasRestartedAllServers;
  private BiConsumer<SimulatedMachine, Operation> diskListener = (machine, operation) -> {};

  /** Starts the coordinators. */
  SimulatedCluster(Simulation simulation, Settings settings) {
    this(simulation, settings, "");
  }

  /**
   * Like the other overload, for one of several clusters, whose hosts start with {@code
   * hostPrefix}.
   */
  SimulatedCluster(Simulation simulation, Settings settings, String hostPrefix) {
    this.hostPrefix = hostPrefix;
    this.simulation = simulation;
    this.settings = settings;
    List<SimulatedMachine> machines =
        IntStream.range(0, COORDINATOR_COUNT)
            .mapToObj(index -> simulation.addMachine(hostPrefix + "coordinator-" + index))
            .toList();
    coordinatorAddresses =
        machines.stream().map(machine -> machine.getAddress(COORDINATOR_PORT)).toList();
    store = new SimulatedMetadataStore(simulation, machines, this::inspectCommit, counts);
    machines.forEach(this::addCoordinator);
  }

  /** Starts a server on a new machine. {@code rack} may be empty. */
  Node addServer(String rack) {
    return addServer(rack, "server-" + servers.size(), "server-" + servers.size());
  }

  /**
   * Starts a server on the machine of {@code coordinator}.
   *
   * @param sharesName whether both have the same {@code machine} setting, which by default differs
   */
  Node addServerBeside(Node coordinator, String rack, boolean sharesName) {
    String machineName = coordinator.getMachineName();
    return addServer(rack, machineName, sharesName ? machineName : "server-" + servers.size());
  }

  private Node addServer(String rack, String machineName, String machineSetting) {
    SimulatedMachine machine = simulation.addMachine(hostPrefix + "server-" + servers.size());
    ServerConfig.Builder builder =
        ServerConfig.builder(
                machine.getAddress(CLIENT_PORT),
                machine.getAddress(PEER_PORT),
                coordinatorAddresses)
            .machine(machineSetting)
            .rack(rack);
    settings.server.accept(builder);
    ServerConfig config = builder.build();
    timeSlice = Duration.ofNanos(config.timeSliceNanos());
    racksByMachine.put(machine, rack);
    machine.getDisk().setInterceptor((operation, name) -> inspectDisk(machine, operation, name));
    return addNode(
        servers,
        machine,
        machineName,
        (process, registry) -> {
          hasRestartedAllServers |=
              startedServersByHost.containsKey(machine.getHost())
                  && startedServersByHost.values().stream()
                      .noneMatch(server -> server.process().isAlive());
          startedServersByHost.put(
              machine.getHost(),
              new StartedServer(
                  process,
                  StorageServer.start(
                      config,
                      process,
                      process.getNetwork(),
                      process,
                      process.getNetwork(),
                      process.getDisk(),
                      registry)));
        });
  }

  /** Returns whether a server has restarted while none ran, so that none has measured the time. */
  boolean hasRestartedAllServers() {
    return hasRestartedAllServers;
  }

  /** Returns the machines of the servers in the rack of {@code server}, including its own. */
  List<SimulatedMachine> listRackMachines(Node server) {
    String rack = requireNonNull(racksByMachine.get(server.getMachine()));
    return rack.isEmpty()
        ? List.of(server.getMachine())
        : List.copyOf(Maps.filterValues(racksByMachine, rack::equals).keySet());
  }

  /** Starts a client with the default settings on a new machine. */
  ClientCore addDefaultClient(String host) {
    return createClient(
        simulation.addMachine(host).startProcess(),
        getServers(),
        ClientConfig.builder(),
        ClientTuning.defaults());
  }

  /** Creates a client whose bootstrap list is {@code bootstrapServers}. */
  static ClientCore createClient(
      SimulatedProcess process,
      List<Node> bootstrapServers,
      ClientConfig.Builder config,
      ClientTuning tuning) {
    config.bootstrapServers(
        bootstrapServers.stream().map(SimulatedCluster::getClientAddress).collect(joining(",")));
    return new ClientCore(
        config.build(),
        tuning,
        process,
        process.getNetwork(),
        new CallbackDispatcher(process, process));
  }

  static String getClientAddress(Node server) {
    return server.getMachine().getAddress(CLIENT_PORT).toString();
  }

  /** Returns the secrets in any file of each server, by client address. */
  SetMultimap<String, Integer> findSecrets() {
    SetMultimap<String, Integer> secrets = TreeMultimap.create();
    for (Node server : getServers()) {
      SimulatedDisk disk = server.getMachine().getDisk();
      disk.listFiles()
          .forEach(
              name ->
                  secrets.putAll(
                      getClientAddress(server), SecretSearch.findSecrets(disk.readFile(name))));
    }
    return secrets;
  }

  List<String> listRetiredAddresses() {
    return servers.stream()
        .filter(Node::isRetired)
        .map(SimulatedCluster::getClientAddress)
        .toList();
  }

  Simulation getSimulation() {
    return simulation;
  }

  /** Returns the time slice of the servers. */
  Duration getTimeSlice() {
    return timeSlice;
  }

  SimulatedMetadataStore getStore() {
    return store;
  }

  CommittedMetadata getMetadata() {
    return metadata;
  }

  /** Returns the counts of the simulation's own events, to which callers may add. */
  Counts getCounts() {
    return counts;
  }

  List<Node> getCoordinators() {
    return Collections.unmodifiableList(coordinators);
  }

  /** Returns the servers that are not retired. */
  List<Node> getServers() {
    return servers.stream().filter(server -> !server.isRetired()).toList();
  }

  /** Returns the coordinators and the servers that are not retired. */
  List<Node> getNodes() {
    return Stream.concat(coordinators.stream(), getServers().stream()).toList();
  }

  @Nullable Node findNode(@Nullable String host) {
    return nodesByHost.get(host);
  }

  /** Returns {@code node}, unless it is retired, and the nodes that share its machine. */
  List<Node> listNodesOnMachine(Node node) {
    return getNodes().stream()
        .filter(other -> other.getMachineName().equals(node.getMachineName()))
        .toList();
  }

  /** Moves the clock of a client, or of a node and those that share its machine. */
  void jumpWallClock(SimulatedMachine machine, Duration offset) {
    Node node = findNode(machine.getHost());
    if (node == null) {
      machine.jumpWallClock(offset);
    } else {
      listNodesOnMachine(node).forEach(each -> each.getMachine().jumpWallClock(offset));
    }
  }

  /** Erases every node, and starts a new cluster on the same addresses. */
  void recreate() {
    for (Node node : getNodes()) {
      node.kill();
      node.getMachine().getDisk().erase();
    }
    store.erase();
    metadata = new CommittedMetadata();
    startedServersByHost.clear();
    getNodes().forEach(Node::start);
  }

  /** Copies the directories of all nodes now, and returns the action that restarts from them. */
  Runnable prepareRollback() {
    Map<Node, SimulatedDisk.Snapshot> directories =
        Maps.toMap(getNodes(), node -> node.getMachine().getDisk().createSnapshot());
    Runnable storeRollback =
        store.prepareRollback(
            entries -> {
              metadata = new CommittedMetadata();
              metadata.applyCommit(entries);
            });
    return () -> {
      directories.forEach(
          (node, content) -> {
            node.getMachine().cutPower();
            node.getMachine().getDisk().restore(content);
          });
      storeRollback.run();
      getNodes().forEach(Node::start);
    };
  }

  @Nullable Node findActiveCoordinator() {
    SimulatedMachine leader = store.findLeader();
    return leader == null ? null : findNode(leader.getHost());
  }

  /** Sends SIGTERM. The process ends {@code exitDelay} after it has written its final records. */
  void stopServer(Node server, Duration exitDelay) {
    StartedServer started = startedServersByHost.get(server.getMachine().getHost());
    if (started == null || !started.process.isAlive()) {
      server.kill();
      return;
    }
    SimulatedProcess process = started.process;
    Runnable exit = () -> simulation.schedule(exitDelay, process::kill);
    process.execute(
        () ->
            process.observe(
                started.server.prepareStop(), done -> exit.run(), failure -> exit.run()));
  }

  boolean isReady(Node server) {
    StartedServer started = startedServersByHost.get(server.getMachine().getHost());
    return started != null && started.process.isAlive() && started.server.isReady();
  }

  /** Returns what keeps a server or a range from serving, or null. */
  @Nullable String findUnavailability() {
    for (Node server : getServers()) {
      if (!isReady(server)) {
        return server + " has not joined the cluster";
      }
    }
    for (RangeRecord range : metadata.getRanges()) {
      Node owner = findNode(metadata.findOwnerHost(range));
      if (!metadata.isOpen(range) || owner == null || owner.isRetired()) {
        return "a range is not open: range=%d owner=%s".formatted(range.getRangeId(), owner);
      }
    }
    return null;
  }

  /** Runs until {@code problemFinder} returns null, and otherwise fails with its problem. */
  void waitUntilAbsent(Supplier<@Nullable String> problemFinder, Duration timeout) {
    long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
    for (String problem = problemFinder.get(); problem != null; problem = problemFinder.get()) {
      if (simulation.getNowNanos() > deadlineNanos) {
        String message = "no liveness within timeout=" + timeout + ": " + problem;
        simulation.fail(message, new ViolationError(Kind.NO_RECOVERY, message));
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  /**
   * Verifies that no step of any event loop so far, in a node or a client, exceeded {@code
   * maxStep}.
   */
  void verifyStepsAreBounded(Duration maxStep) {
    for (SimulatedMachine machine : simulation.getMachines()) {
      checkInvariant(
          machine.getLongestStep().compareTo(maxStep) <= 0,
          Kind.LONG_STEP,
          "a step on %s took %s, expected at most %s",
          machine,
          machine.getLongestStep(),
          maxStep);
    }
  }

  /** Sets a listener that runs before each disk operation of a server. */
  void setDiskListener(BiConsumer<SimulatedMachine, Operation> listener) {
    diskListener = listener;
  }

  /** Returns the simulation's own counts and the sum of all nodes' counters. */
  Counts collectCounts() {
    Counts total = new Counts();
    counts.asMap().forEach(total::add);
    nodesByHost.values().forEach(node -> node.getCounts().asMap().forEach(total::add));
    return total;
  }

  private void addCoordinator(SimulatedMachine machine) {
    CoordinatorConfig.Builder builder =
        CoordinatorConfig.builder(coordinators.size(), coordinatorAddresses);
    settings.coordinator.accept(builder);
    CoordinatorConfig config = builder.build();
    addNode(
        coordinators,
        machine,
        machine.getHost(),
        (process, registry) -> {
          Coordinator.start(
              config, process, process.getNetwork(), store.connect(process), registry);
          invalidCommitCounters.add(registry.get("rowshard.coordinator.commits.invalid").counter());
        });
  }

  private Node addNode(
      List<Node> group, SimulatedMachine machine, String machineName, Node.Program program) {
    Node node = new Node(simulation, machine, machineName, program);
    group.add(node);
    nodesByHost.put(machine.getHost(), node);
    node.start();
    return node;
  }

  boolean isEnabled(Feature feature) {
    return metadata.getClusterVersion().isEnabled(feature);
  }

  boolean isFinalized() {
    return metadata.getClusterVersion() == ClusterVersion.LATEST;
  }

  /** Verifies the servers' present files. Others were verified at their deletion. */
  void verifyPreviousFormats() {
    verifyFiles(getFormatChecker());
  }

  private PreviousFormatChecker getFormatChecker() {
    return PreviousFormatChecker.forVersion(metadata.getClusterVersion());
  }

  private void verifyFiles(PreviousFormatChecker checker) {
    for (Node server : servers) {
      SimulatedMachine machine = server.getMachine();
      machine.getDisk().listFiles().forEach(name -> checker.verifyFile(machine, name));
    }
  }

  private void inspectCommit(List<Write> writes) {
    ClusterVersion previousVersion = metadata.getClusterVersion();
    metadata.applyCommit(writes);
    if (!isFinalized()) {
      writes.forEach(getFormatChecker()::verifyWrite);
    } else if (previousVersion != ClusterVersion.LATEST) {
      verifyFiles(PreviousFormatChecker.forVersion(previousVersion));
    }
    checkInvariant(
        invalidCommitCounters.stream().allMatch(counter -> counter.count() == 0),
        Kind.INVALID_METADATA,
        "a coordinator refused a commit as a defect of its server");
  }

  /** Never injects an error. A rename deletes a replica that is to be recycled. */
  private boolean inspectDisk(SimulatedMachine machine, Operation operation, String fileName) {
    if ((operation == Operation.DELETE
            || (operation == Operation.RENAME && !ReplicaFiles.isRecycled(fileName)))
        && ReplicaFiles.isReplica(machine, fileName)) {
      try {
        metadata.recordDeletion(ReplicaFiles.parseReplica(machine, fileName));
        if (!isFinalized() && machine.getDisk().listFiles().contains(fileName)) {
          getFormatChecker().verifyFile(machine, fileName);
        }
      } catch (ViolationError e) {
        simulation.fail(String.valueOf(e.getMessage()), e);
      }
    }
    diskListener.accept(machine, operation);
    return false;
  }
}
