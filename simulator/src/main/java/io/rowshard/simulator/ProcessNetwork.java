package io.rowshard.simulator;

import static io.rowshard.runtime.PeerIdentity.UNAUTHENTICATED;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.DatagramClient;
import io.rowshard.runtime.DatagramEndpoint;
import io.rowshard.runtime.DatagramServer;
import io.rowshard.runtime.DeliveryBatcher;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.net.BindException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The ports and connections of one process. */
final class ProcessNetwork implements Network {
  /** An open port. */
  record Port(
      int maxFrameBytes, boolean hasRelay, Function<Connection, Connection.Handler> acceptor) {}

  /** The same in each incarnation, which then receives the late datagrams of earlier ones. */
  private static final int CLIENT_DATAGRAM_PORT = 50_000;

  private final SimulatedProcess process;
  private final List<DeliveryBatcher> batchers = new ArrayList<>();
  private final SimulatedNetwork network;
  private final PoisoningAllocator allocator = new PoisoningAllocator();
  private final Map<Integer, Port> ports = new HashMap<>();
  private final Set<Endpoint> endpoints = new LinkedHashSet<>();
  private final Map<Integer, SimulatedDatagramEndpoint> datagramEndpoints = new HashMap<>();
  private final DatagramClient datagramClient;

  ProcessNetwork(SimulatedProcess process, SimulatedNetwork network) {
    this.process = process;
    this.network = network;
    datagramClient = new DatagramClient(process, allocator, this::openClientEndpoint);
  }

  private DatagramEndpoint openClientEndpoint(Consumer<ByteBuf> receiver) {
    SimulatedDatagramEndpoint endpoint =
        new SimulatedDatagramEndpoint(process, network, CLIENT_DATAGRAM_PORT);
    endpoint.setReceiver((datagram, sender) -> receiver.accept(datagram));
    return endpoint;
  }

  /** A frame's length affects its timing, so it must not depend on how the build was packaged. */
  @Override
  public Optional<String> getReleaseVersionOverride() {
    return Optional.of("simulation");
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    process.checkOnLoop();
    return network.getDatagramFaults() == null
        ? connectStream(address, handler)
        : datagramClient.connect(streamHandler -> connectStream(address, streamHandler), handler);
  }

  private Connection connectStream(Address address, Connection.Handler handler) {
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
    checkPortIsFree(address);
    SimulatedDatagramEndpoint endpoint =
        new SimulatedDatagramEndpoint(process, network, address.port());
    DatagramServer server =
        new DatagramServer(
            process,
            process,
            allocator,
            endpoint,
            maxDelayNanos,
            () -> network.random.nextLong(),
            /* isEncrypted= */ !process.getMachine().getIdentity().equals(UNAUTHENTICATED));
    endpoint.setReceiver(server::receiveDatagram);
    batchers.add(batcher);
    batchers.add(server.getBatcher());
    return server.extendListener(
        openPort(
            address,
            new Port(
                maxFrameBytes,
                /* hasRelay= */ true,
                connection ->
                    new RelayedConnection(
                        process,
                        connection,
                        batcher.createSource(),
                        server::getMaxStreamDelayNanos,
                        stream -> server.accept(stream, acceptor)))));
  }

  @Override
  public boolean hasDueFrames() {
    return batchers.stream().anyMatch(DeliveryBatcher::hasDueBatch);
  }

  private void checkPortIsFree(Address address) throws BindException {
    if (ports.containsKey(address.port())) {
      throw new BindException("address " + address + " is already in use");
    }
  }

  private Listener openPort(Address address, Port port) throws BindException {
    checkPortIsFree(address);
    ports.put(address.port(), port);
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

  Map<Integer, SimulatedDatagramEndpoint> getDatagramEndpoints() {
    return datagramEndpoints;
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
    datagramEndpoints.clear();
    getEndpoints().forEach(Endpoint::abandon);
  }
}
