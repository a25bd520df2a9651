package io.rowshard.segment;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Network;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Simulated segment stores that share one cluster map, which the test maintains. */
final class TestCluster {
  static final int PEER_PORT = 7000;
  static final SegmentConfig CONFIG =
      SegmentConfig.builder()
          .segmentBytes(64 << 10)
          .runChunkBytes(16 << 10)
          .checkIntervalNanos(SECONDS.toNanos(2))
          .build();

  final Simulation simulation;
  final List<Server> servers = new ArrayList<>();

  private final SegmentConfig config;
  private final ClusterMap map = new ClusterMap();
  ClusterVersion clusterVersion = ClusterVersion.LATEST;
  private int lastLogId;

  TestCluster(int serverCount) {
    this(1, serverCount, CONFIG);
  }

  TestCluster(long seed, int serverCount, SegmentConfig config) {
    this.simulation = new Simulation(seed);
    this.config = config;
    for (int i = 0; i < serverCount; i++) {
      addServer();
    }
  }

  Server addServer() {
    Server server = new Server(servers.size() + 1);
    servers.add(server);
    server.start();
    return server;
  }

  Server getServer(int serverId) {
    return servers.get(serverId - 1);
  }

  /** Opens a log on {@code owner}. */
  TestLog openLog(Server owner) {
    return new TestLog(this, owner, ++lastLogId);
  }

  long sumCounter(String name) {
    return servers.stream().mapToLong(server -> server.getCounter(name)).sum();
  }

  /** One machine, across the restarts of its process. */
  final class Server {
    final int serverId;
    final SimulatedMachine machine;
    SimulatedProcess process;
    SegmentService service;
    private MeterRegistry registry;

    private Server(int serverId) {
      this.serverId = serverId;
      this.machine = simulation.addMachine("server" + serverId);
    }

    void start() {
      process = machine.startProcess();
      registry = new SimpleMeterRegistry();
      long incarnation = simulation.getRandom().nextLong();
      Network network = process.getNetwork();
      RpcServer rpc = new RpcServer(network, 128 << 20);
      try {
        service =
            Segments.start(
                config,
                process,
                network,
                process.getDisk(),
                rpc,
                map,
                incarnation,
                feature -> clusterVersion.isEnabled(feature),
                registry);
        rpc.listen(machine.getAddress(PEER_PORT), Network.MAX_FRAME_BYTES);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      publish(
          info ->
              info.setServerId(serverId)
                  .setPeerAddress(machine.getAddress(PEER_PORT).toString())
                  .setMachine(machine.getHost())
                  .setIncarnation(incarnation)
                  .setLive(true));
    }

    /** Cuts the power, runs {@code whileDown}, and starts a new process. */
    void restart(Runnable whileDown) {
      machine.cutPower();
      whileDown.run();
      start();
    }

    void restart() {
      restart(() -> {});
    }

    /** Changes this server's entry in the map. */
    void publish(UnaryOperator<ServerInfo.Builder> change) {
      ServerInfo previous = map.getServer(serverId);
      long version = map.getVersion() + 1;
      ServerInfo.Builder info = previous == null ? ServerInfo.newBuilder() : previous.toBuilder();
      map.apply(
          MapUpdate.newBuilder()
              .setVersion(version)
              .addServers(change.apply(info).setMapVersion(version))
              .build());
      servers.stream()
          .filter(server -> server.process.isAlive())
          .forEach(server -> server.service.onServersChanged());
    }

    SimulatedDisk getDisk() {
      return machine.getDisk();
    }

    String getFileName(long fileId) {
      return getDisk().listFiles().stream()
          .filter(name -> name.startsWith(ReplicaName.formatId(fileId)))
          .findFirst()
          .orElseThrow();
    }

    long getCounter(String name) {
      return (long) registry.get("rowshard.segment." + name).counter().count();
    }
  }
}
