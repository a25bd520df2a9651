package io.rowshard.simulator;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.DeliveryBatcher;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.net.BindException;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The ports and connections of one process. */
final class ProcessNetwork implements Network {
  /** An open port. */
  record Port(
      int maxFrameBytes, boolean hasRelay, Function<Connection, Connection.Handler> acceptor) {}

  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final PoisoningAllocator allocator = new PoisoningAllocator();
  private final Map<Integer, Port> ports = new HashMap<>();
  private final Set<Endpoint> endpoints = new LinkedHashSet<>();

  ProcessNetwork(SimulatedProcess process, SimulatedNetwork network) {
    this.process = process;
    this.network = network;
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    process.checkOnLoop();
    Endpoint endpoint = new Endpoint(process, network, null, handler);
    SimulatedMachine target = network.resolveHost(process.getMachine(), address.host());
    if (target == null) {
      process.execute(() -> endpoint.fail(new UnknownHostException(address.host())));
    } else if (process.isAlive()) {
      endpoint.connect(target, address.port());
    }
    return endpoint;
  }

  @Override
  public Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    return openPort(address, new Port(maxFrameBytes, /* hasRelay= */ false, acceptor));
  }

  @Override
  public Listener listenForClients(
      Address address,
      int maxFrameBytes,
      ToLongFunction<ByteBuf> maxDelayNanos,
      Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    DeliveryBatcher batcher = new DeliveryBatcher(process, process);
    return openPort(
        address,
        new Port(
            maxFrameBytes,
            /* hasRelay= */ true,
            connection ->
                new RelayedConnection(
                    process, connection, batcher.createSource(), maxDelayNanos, acceptor)));
  }

  private Listener openPort(Address address, Port port) throws BindException {
    if (ports.putIfAbsent(address.port(), port) != null) {
      throw new BindException("address " + address + " is already in use");
    }
    return () -> {
      ports.remove(address.port(), port);
      getEndpoints().stream().filter(end -> end.isAcceptedBy(port)).forEach(Endpoint::disconnect);
    };
  }

  @Override
  public PoisoningAllocator getAllocator() {
    return allocator;
  }

  @Nullable Port findPort(int portNumber) {
    return ports.get(portNumber);
  }

  List<Endpoint> getEndpoints() {
    return List.copyOf(endpoints);
  }

  void addEndpoint(Endpoint endpoint) {
    endpoints.add(endpoint);
  }

  void removeEndpoint(Endpoint endpoint) {
    endpoints.remove(endpoint);
  }

  void closeAll() {
    ports.clear();
    getEndpoints().forEach(Endpoint::abandon);
  }
}
