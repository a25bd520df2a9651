package io.rowshard.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Coordinator} with its embedded ZooKeeper member. Thread-safe.
 *
 * <p>An empty directory needs no flag: a new cluster forms once all its coordinators run, and an
 * emptied member of an existing cluster copies the leader's database.
 */
public final class CoordinatorProcess implements AutoCloseable {
  /** A coordinator uses this many consecutive ports, starting with the one in its address. */
  public static final int PORT_COUNT = 4;

  /** The offset of ZooKeeper's client port, which is open only on loopback. */
  public static final int LOOPBACK_PORT_OFFSET = 3;

  private final EventLoop loop;
  private final ZooKeeperStore store;
  private final Coordinator coordinator;
  private final List<IsolationMonitor> isolationMonitors;

  private CoordinatorProcess(
      CoordinatorConfig config,
      EventLoop loop,
      Network network,
      ZooKeeperStore store,
      Coordinator coordinator) {
    this.loop = loop;
    this.store = store;
    this.coordinator = coordinator;
    Network nodeNetwork = ClusterNetwork.createForNode(network, "", config.coordinators());
    isolationMonitors =
        config.coordinators().stream()
            .filter(address -> !address.equals(config.getAddress()))
            .map(
                address ->
                    new IsolationMonitor(
                        loop,
                        coordinator,
                        nodeNetwork,
                        address,
                        store.getReports(),
                        store::resignAsIsolated))
            .toList();
    isolationMonitors.forEach(IsolationMonitor::pollStandby);
  }

  /**
   * Loads the metadata in {@code directory} and opens the ports, without waiting for a quorum. This
   * blocks, so it must not be called on the event loop.
   *
   * @param credentials the node certificate for every port, or null to use no TLS
   */
  public static CoordinatorProcess start(
      CoordinatorConfig config,
      Path directory,
      @Nullable TlsCredentials credentials,
      NettyRuntime runtime,
      MeterRegistry registry)
      throws IOException {
    checkArgument(
        config.coordinators().size() >= 3,
        "a cluster needs at least 3 coordinators, but coordinators=%s",
        config.coordinators());
    EventLoop loop = runtime.getEventLoop();
    Network network = runtime.createNetwork(credentials);
    ZooKeeperStore store = ZooKeeperStore.start(config, directory, credentials, loop, network);
    try {
      return runtime.call(
          () ->
              new CoordinatorProcess(
                  config,
                  loop,
                  network,
                  store,
                  Coordinator.start(config, loop, network, store, registry)));
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  /** Returns whether this coordinator belongs to a quorum, as the active one or as a standby. */
  public boolean isReady() {
    return store.isInQuorum();
  }

  public ClusterSettings getClusterSettings() {
    return coordinator.getClusterSettings();
  }

  public boolean isActive() {
    return coordinator.isActive();
  }

  @Override
  public void close() {
    loop.execute(() -> isolationMonitors.forEach(IsolationMonitor::close));
    loop.execute(coordinator::close);
    store.close();
  }
}
