package io.rowshard.coordinator;

import com.google.common.collect.Iterables;
import com.google.protobuf.Parser;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.coordinator.metadata.MetadataCodec;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Simulated coordinators and {@link ModelServer}s, with queries of the committed metadata. */
public final class ControlPlane {
  static final int PORT = 7000;
  private static final int COORDINATOR_COUNT = 3;

  final Simulation simulation = new Simulation(1);
  final InMemoryMetadata store = new InMemoryMetadata();
  public final List<ModelServer> servers = new ArrayList<>();
  final List<SimulatedMachine> serverMachines = new ArrayList<>();
  final List<SimulatedMachine> coordinatorMachines = new ArrayList<>();

  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final Coordinator[] coordinators = new Coordinator[COORDINATOR_COUNT];
  private final UnaryOperator<CoordinatorConfig.Builder> overrides;
  private final IntFunction<String> racks;
  private final List<Address> addresses;
  private final CoordinatorCaller caller;

  public ControlPlane(int serverCount, int rangeCount) {
    this(serverCount, rangeCount, UnaryOperator.identity());
  }

  /**
   * Starts a cluster with table 1, unless {@code rangeCount} is 0, and waits until it is stable.
   */
  ControlPlane(
      int serverCount, int rangeCount, UnaryOperator<CoordinatorConfig.Builder> overrides) {
    this(serverCount, rangeCount, overrides, index -> "");
  }

  /** {@code racks} maps a server's index to its rack. */
  ControlPlane(
      int serverCount,
      int rangeCount,
      UnaryOperator<CoordinatorConfig.Builder> overrides,
      IntFunction<String> racks) {
    this.racks = racks;
    this.overrides = overrides;
    IntStream.range(0, COORDINATOR_COUNT)
        .forEach(index -> coordinatorMachines.add(simulation.addMachine("coordinator-" + index)));
    addresses = coordinatorMachines.stream().map(machine -> machine.getAddress(PORT)).toList();
    IntStream.range(0, COORDINATOR_COUNT).forEach(this::startCoordinator);
    SimulatedProcess operator = simulation.addMachine("operator").startProcess();
    caller = new CoordinatorCaller(operator, operator.getNetwork(), addresses);
    IntStream.range(0, serverCount).forEach(index -> addServer());
    runForSeconds(2);
    if (rangeCount > 0) {
      runCommand(AdminRequests.createTable("events", rangeCount));
    }
  }

  void startCoordinator(int index) {
    SimulatedProcess process = coordinatorMachines.get(index).startProcess();
    CoordinatorConfig config = overrides.apply(CoordinatorConfig.builder(index, addresses)).build();
    try {
      coordinators[index] =
          Coordinator.start(
              config, process, process.getNetwork(), store.connect(process), registry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Coordinator getCoordinator(SimulatedProcess process) {
    return coordinators[
        Iterables.indexOf(coordinatorMachines, machine -> process.equals(machine.findProcess()))];
  }

  public SimulatedProcess getActiveCoordinator() {
    return IntStream.range(0, COORDINATOR_COUNT)
        .filter(index -> coordinators[index].isActive())
        .mapToObj(index -> coordinatorMachines.get(index).findProcess())
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  public List<Address> listStandbyAddresses() {
    return IntStream.range(0, COORDINATOR_COUNT)
        .filter(index -> !coordinators[index].isActive())
        .mapToObj(addresses::get)
        .toList();
  }

  ModelServer addServer() {
    serverMachines.add(simulation.addMachine("server-" + servers.size()));
    servers.add(null);
    return startServer(servers.size() - 1);
  }

  ModelServer startServer(int index) {
    SimulatedMachine machine = serverMachines.get(index);
    SimulatedProcess process = machine.startProcess();
    ModelServer server =
        new ModelServer(process, process.getNetwork(), machine.getAddress(PORT), addresses);
    server.rack = racks.apply(index);
    servers.set(index, server);
    process.execute(server::register);
    return server;
  }

  SimulatedProcess getServerProcess(int index) {
    return serverMachines.get(index).findProcess();
  }

  <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
    return caller.call(method, request, Duration.ofSeconds(10));
  }

  <Q, R> R callAndWait(Method<Q, R> method, Q request) {
    return simulation.await(call(method, request));
  }

  AdminResponse runCommand(AdminRequest request) {
    return callAndWait(Methods.ADMIN, request);
  }

  ClusterStatus getStatus() {
    return runCommand(AdminRequests.GET_STATUS).getStatus();
  }

  /** Returns those of {@code fileIds} that the active coordinator declares garbage. */
  List<Long> findGarbage(Long... fileIds) {
    FileIdList request = FileIdList.newBuilder().addAllFileIds(List.of(fileIds)).build();

    return callAndWait(Methods.FIND_GARBAGE, request).getFileIdsList();
  }

  public void runForSeconds(double seconds) {
    simulation.runFor(Duration.ofNanos((long) (seconds * 1e9)));
  }

  /** Returns the sum of a counter over all coordinators. */
  int getCount(String name) {
    return (int) registry.get("rowshard.coordinator." + name).counter().count();
  }

  <T> List<T> readRecords(String prefix, Parser<T> parser) {
    return MetadataCodec.selectValues(store.entries, prefix).stream()
        .map(value -> MetadataCodec.decode(parser, value))
        .toList();
  }

  ClusterRecord readCluster() {
    return MetadataCodec.decode(ClusterRecord.parser(), store.entries.get(MetadataKeys.CLUSTER));
  }

  List<RangeRecord> readRanges() {
    return readRecords(MetadataKeys.RANGE, RangeRecord.parser());
  }

  RangeRecord readRange(long rangeId) {
    return MetadataCodec.decode(
        RangeRecord.parser(), store.entries.get(MetadataKeys.RANGE + rangeId));
  }

  ServerInfo readServer(int index) {
    return MetadataCodec.decode(
        ServerInfo.parser(),
        store.entries.get(MetadataKeys.SERVER + servers.get(index).getServerId()));
  }

  /** Returns, for each server, the committed number of ranges open in its latest known log. */
  List<Integer> countOpenRanges() {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    readRanges().stream()
        .filter(Range::isOpen)
        .forEach(range -> counts.addTo(range.getOwnerLogId(), 1));
    return servers.stream().map(server -> counts.get(server.getLogId())).toList();
  }

  long getFirstRangeId(int serverIndex) {
    return servers.get(serverIndex).getRanges().iterator().next().getRangeId();
  }
}
