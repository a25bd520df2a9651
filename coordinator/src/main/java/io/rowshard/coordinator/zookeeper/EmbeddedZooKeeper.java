package io.rowshard.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.metrics.impl.NullMetricsProvider;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ServerMetrics;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;

/** Configures and runs this process's member of the ZooKeeper ensemble. */
final class EmbeddedZooKeeper implements AutoCloseable {
  /** The same on every member and client, since this class configures all of them. */
  static final int MAX_REQUEST_BYTES = 8 << 20;

  // ZooKeeper's ports follow the coordinator's own.
  private static final int QUORUM_PORT_OFFSET = 1;
  private static final int ELECTION_PORT_OFFSET = 2;

  private static final int TICK_MILLIS = 250;
  private static final int SILENCE_TICKS = 10;
  private static final int SESSION_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_CLIENT_COUNT = 8;
  private static final int DEFAULT_BACKLOG = -1;
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int CLOSE_TIMEOUT_SECONDS = 5;
  private static final int PURGE_INTERVAL_SECONDS = 30;

  /** ZooKeeper reads these settings only from system properties. */
  private static final Map<String, String> SYSTEM_PROPERTIES =
      Map.ofEntries(
          Map.entry("jute.maxbuffer", Integer.toString(MAX_REQUEST_BYTES)),
          Map.entry("zookeeper.admin.enableServer", "false"),
          Map.entry("zookeeper.jmx.log4j.disable", "true"),
          Map.entry("zookeeper.4lw.commands.whitelist", ""),
          // A vote is evaluated again only when a notification arrives, so they stay frequent.
          Map.entry("zookeeper.fastleader.maxNotificationInterval", "400"),
          Map.entry("zookeeper.cnxTimeout", "1000"),
          // Closing a TLS socket waits for a write, which a lost peer can block for 15 minutes.
          Map.entry("zookeeper.leader.closeSocketAsync", "true"),
          Map.entry("zookeeper.learner.closeSocketAsync", "true"),
          // A snapshot follows at most this much log beyond the margin of DurableSnapLog.
          Map.entry("zookeeper.snapSizeLimitInKb", "2048"),
          // Before each election, a member reads its newest log file from the start.
          Map.entry("zookeeper.txnLogSizeLimitInKb", "8192"),
          // Preallocation ignores unsynced transactions, and can write a zero into one of them.
          Map.entry("zookeeper.preAllocSize", "0"),
          Map.entry("zookeeper.digest.enabled", "false"),
          // There is one client, with one request outstanding.
          Map.entry("zookeeper.nio.numSelectorThreads", "1"),
          Map.entry("zookeeper.nio.numWorkerThreads", "0"),
          Map.entry("zookeeper.commitProcessor.numWorkerThreads", "0"));

  private final GuardedQuorumPeer peer;
  private final InetSocketAddress clientAddress;
  private final ScheduledExecutorService purgeExecutor =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("zookeeper-purge").setDaemon(true).build());

  /** Must precede the first use of a ZooKeeper class, whose initializer may read the settings. */
  static void configureLibrary(@Nullable TlsCredentials credentials) {
    if (credentials != null) {
      ZooKeeperTls.installCredentials(credentials);
    }
    // Only the Netty transport supports TLS.
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY,
        (credentials == null ? NIOServerCnxnFactory.class : NettyServerCnxnFactory.class)
            .getName());
    SYSTEM_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    ServerMetrics.metricsProviderInitialized(NullMetricsProvider.INSTANCE);
  }

  EmbeddedZooKeeper(GuardedQuorumPeer peer, CoordinatorConfig config, boolean secure)
      throws IOException {
    this.peer = peer;
    this.clientAddress =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(),
            config.getAddress().port() + CoordinatorProcess.LOOPBACK_PORT_OFFSET);
    Map<Long, QuorumServer> members = new HashMap<>();
    for (Address address : config.coordinators()) {
      long memberId = members.size() + 1L;
      members.put(
          memberId,
          new QuorumServer(
              memberId,
              new InetSocketAddress(address.host(), address.port() + QUORUM_PORT_OFFSET),
              new InetSocketAddress(address.host(), address.port() + ELECTION_PORT_OFFSET)));
    }
    peer.setMyid(config.index() + 1L);
    peer.setQuorumVerifier(new QuorumMaj(members), false);
    peer.setQuorumListenOnAllIPs(listensOnAllInterfaces(config));
    peer.setSslQuorum(secure);
    // This check pings a member before each vote, and ends the sending thread with a
    // NullPointerException if that member's connection closes at the same time.
    peer.setMultiAddressReachabilityCheckEnabled(false);
    peer.setElectionType(FAST_LEADER_ELECTION);
    peer.setTickTime(TICK_MILLIS);
    peer.setSyncLimit(SILENCE_TICKS);
    peer.setMinSessionTimeout(SESSION_TIMEOUT_MILLIS);
    peer.setMaxSessionTimeout(SESSION_TIMEOUT_MILLIS);
  }

  /** ZooKeeper binds either the address that its peers dial or every interface. */
  private static boolean listensOnAllInterfaces(CoordinatorConfig config) throws IOException {
    InetAddress listenAddress = InetAddress.getByName(config.listenHost());
    String host = config.getAddress().host();
    checkArgument(
        listenAddress.isAnyLocalAddress() || listenAddress.equals(InetAddress.getByName(host)),
        "a coordinator's listen_host=%s must be its own host %s or a wildcard address",
        config.listenHost(),
        host);
    return listenAddress.isAnyLocalAddress();
  }

  /** Opens the ports and starts to look for a leader. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  void start() throws IOException {
    // The factory's initializer installs a handler that only logs, so a member could run on
    // without the threads that exchange its votes.
    Thread.UncaughtExceptionHandler processHandler = Thread.getDefaultUncaughtExceptionHandler();
    ServerCnxnFactory clientPort = ServerCnxnFactory.createFactory();
    Thread.setDefaultUncaughtExceptionHandler(processHandler);
    clientPort.configure(clientAddress, MAX_CLIENT_COUNT, DEFAULT_BACKLOG, peer.isSslQuorum());
    peer.setCnxnFactory(clientPort);
    peer.start();
    purgeExecutor.scheduleWithFixedDelay(
        peer.getDatabase().getFiles()::purgeFiles,
        PURGE_INTERVAL_SECONDS,
        PURGE_INTERVAL_SECONDS,
        SECONDS);
  }

  GuardedQuorumPeer getPeer() {
    return peer;
  }

  Address getClientAddress() {
    return new Address(clientAddress.getAddress().getHostAddress(), clientAddress.getPort());
  }

  /** Opens a session with this member. The client port serves nothing else. */
  ZooKeeper openSession() throws IOException {
    ZKClientConfig clientConfig = new ZKClientConfig();
    clientConfig.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    if (peer.isSslQuorum()) {
      clientConfig.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      clientConfig.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }

    return new ZooKeeper(
        getClientAddress().toString(), SESSION_TIMEOUT_MILLIS, event -> {}, clientConfig);
  }

  @Override
  public void close() {
    purgeExecutor.shutdownNow();
    peer.shutdown();
    // The thread may be writing a snapshot, and the directory must be free for another member.
    Uninterruptibles.joinUninterruptibly(peer, CLOSE_TIMEOUT_SECONDS, SECONDS);
  }
}
