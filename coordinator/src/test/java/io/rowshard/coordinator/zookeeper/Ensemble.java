package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.ModelServer;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.NettyRuntime;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.Util;

/** Three {@link ZooKeeperStore}s and up to three servers in this process, on loopback. */
final class Ensemble implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int FIRST_PORT = 17_000;
  private static final int BLOCK_PORT_COUNT = 20;
  private static final int BLOCK_COUNT = 25;

  /** Longer than several queries of the servers and an election together. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

  final Queue<Throwable> aborts = new ConcurrentLinkedQueue<>();
  final NettyRuntime runtime = NettyRuntime.create("ensemble", aborts::add);

  /** The servers of this class call no coordinator, so by default no election waits for that. */
  UnaryOperator<CoordinatorConfig.Builder> configOverrides =
      builder -> builder.serverRetryCycleNanos(0);

  private final Path directory;
  private final int firstPort = findFreeBlock();
  private final ZooKeeperStore[] stores = new ZooKeeperStore[3];
  private final String clusterId;
  private final ModelServer[] servers = new ModelServer[3];
  private final long[] serverVersions = new long[servers.length];

  Ensemble(Path directory) {
    this(directory, "test-cluster");
  }

  private Ensemble(Path directory, String clusterId) {
    this.clusterId = clusterId;
    this.directory = directory;
  }

  /** Returns a member's directory of another cluster, whose epochs exceed {@code minEpoch}. */
  static Path createForeignDirectory(Path directory, long minEpoch) throws Exception {
    try (Ensemble foreign = new Ensemble(directory, "foreign-cluster")) {
      for (int index = 0; index < 3; index++) {
        Path files = Files.createDirectories(foreign.getDirectory(index).resolve("version-2"));
        Files.writeString(files.resolve("acceptedEpoch"), Long.toString(minEpoch));
      }
      foreign.createCluster();
      return foreign.getDirectory(foreign.waitForLeader());
    }
  }

  /** Starts every member and server, and commits the cluster's record and those of the servers. */
  MetadataStore.Activation createCluster() throws Exception {
    start(0, 1, 2);
    waitUntilJoined(0, 1, 2);
    ClusterRecord cluster = ClusterRecord.newBuilder().setClusterId(clusterId).build();
    List<Write> writes = new ArrayList<>();
    writes.add(new Write(MetadataKeys.CLUSTER, cluster.toByteString()));
    for (int index = 0; index < servers.length; index++) {
      startServer(index);
      writes.add(createServerRecord(index, true));
    }
    publishVersion(commit(acquireTerm(), writes), 0, 1, 2);
    MetadataStore.Activation activation = acquireTerm();
    waitForReplicas(activation.entries(), 0, 1, 2);
    return activation;
  }

  Write createServerRecord(int index, boolean live) {
    ServerInfo.Builder server =
        ServerInfo.newBuilder().setPeerAddress(getServerAddress(index).toString()).setLive(live);
    return new Write(MetadataKeys.SERVER + index, server.build().toByteString());
  }

  void startServer(int index) throws IOException {
    if (servers[index] == null) {
      servers[index] =
          runtime.call(
              () -> {
                ModelServer server =
                    new ModelServer(
                        runtime.getEventLoop(),
                        runtime.createNetwork(),
                        getServerAddress(index),
                        List.of());
                server.joinCluster(clusterId);
                server.highestVersion = serverVersions[index];
                return server;
              });
    }
  }

  void stopServer(int index) {
    if (servers[index] != null) {
      runtime.getEventLoop().execute(servers[index]::close);
      servers[index] = null;
    }
  }

  /** Makes the servers with {@code serverIndexes} act on {@code version}. */
  void publishVersion(long version, int... serverIndexes) throws IOException {
    for (int index : serverIndexes) {
      serverVersions[index] = version;
      runtime.call(() -> servers[index].highestVersion = version);
    }
  }

  /** Delivers a request of a server that the metadata need not name, on the members' loop. */
  void reportVersion(long version, int... indexes) throws IOException {
    for (int index : indexes) {
      runtime.call(
          () -> {
            stores[index].reportServerVersion(clusterId, version);
            return index;
          });
    }
  }

  /** The ports lie below the ephemeral range, so that no outgoing connection can take one. */
  private static int findFreeBlock() {
    return new Random()
        .ints(1000, 0, BLOCK_COUNT)
        .map(block -> FIRST_PORT + block * BLOCK_PORT_COUNT)
        .filter(port -> IntStream.range(port, port + BLOCK_PORT_COUNT).allMatch(Ensemble::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns an address that no member uses. */
  Address getServerAddress(int index) {
    return new Address(
        "127.0.0.1", firstPort + stores.length * CoordinatorProcess.PORT_COUNT + index);
  }

  Path getDirectory(int index) {
    return directory.resolve("member-" + index);
  }

  List<Address> listMemberAddresses() {
    return IntStream.range(0, stores.length)
        .mapToObj(
            index -> new Address("127.0.0.1", firstPort + index * CoordinatorProcess.PORT_COUNT))
        .toList();
  }

  void start(int... indexes) throws IOException {
    for (int index : indexes) {
      CoordinatorConfig config =
          configOverrides.apply(CoordinatorConfig.builder(index, listMemberAddresses())).build();
      stores[index] =
          ZooKeeperStore.start(
              config, getDirectory(index), null, runtime.getEventLoop(), runtime.createNetwork());
    }
  }

  void stop(int... indexes) {
    for (int index : indexes) {
      if (stores[index] != null) {
        stores[index].close();
        stores[index] = null;
      }
    }
  }

  ZooKeeperStore getStore(int index) {
    return stores[index];
  }

  /** Stops every member, and lets those with {@code indexes} form a quorum. */
  void restartOnly(int... indexes) throws IOException, InterruptedException {
    stop(0, 1, 2);
    start(indexes);
    waitUntilJoined(indexes);
  }

  GuardedQuorumPeer getPeer(int index) {
    return stores[index].getZooKeeper().getPeer();
  }

  VerifiedDatabase getDatabase(int index) {
    return getPeer(index).getDatabase();
  }

  void saveSnapshot(int index) throws IOException {
    VerifiedDatabase database = getDatabase(index);
    database.getFiles().save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
  }

  void assertNoQuorumForms() throws InterruptedException {
    long endNanos = System.nanoTime() + OBSERVATION_PERIOD.toNanos();
    waitUntil(() -> hasQuorum() || System.nanoTime() > endNanos);
    assertThat(hasQuorum()).isFalse();
  }

  /** Returns the entries in one member's memory. */
  Map<String, ByteString> readReplica(int index) {
    Map<String, byte[]> nodes = getDatabase(index).getMetadataTree().readNodes();
    return Map.copyOf(
        Maps.transformValues(
            Maps.filterKeys(nodes, MetadataTree::isEntry), UnsafeByteOperations::unsafeWrap));
  }

  void waitForReplicas(Map<String, ByteString> expected, int... indexes)
      throws InterruptedException {
    for (int index : indexes) {
      waitUntil(() -> readReplica(index).equals(expected));
    }
  }

  /** Returns a member's files named {@code prefix.ZXID}, the oldest first. */
  List<Path> listFiles(int index, String prefix) {
    File[] files =
        getDirectory(index)
            .resolve("version-2")
            .toFile()
            .listFiles((parent, name) -> name.matches(prefix + "\\.[0-9a-f]+"));
    return Util.sortDataDir(files, prefix, true).stream().map(File::toPath).toList();
  }

  boolean hasQuorum() {
    return Arrays.stream(stores).anyMatch(store -> store != null && store.isInQuorum());
  }

  void waitUntilJoined(int... indexes) throws InterruptedException {
    waitUntil(() -> Arrays.stream(indexes).allMatch(index -> stores[index].isInQuorum()));
  }

  int waitForLeader() throws InterruptedException {
    AtomicInteger leaderIndex = new AtomicInteger();
    waitUntil(
        () -> {
          leaderIndex.set(
              IntStream.range(0, stores.length)
                  .filter(
                      index ->
                          stores[index] != null
                              && stores[index].getZooKeeper().getPeer().isLeading())
                  .findFirst()
                  .orElse(-1));
          return leaderIndex.get() >= 0;
        });
    return leaderIndex.get();
  }

  MetadataStore.Activation acquireTerm() throws Exception {
    ZooKeeperStore leader = stores[waitForLeader()];
    return runtime.call(leader::acquireTerm).get(TIMEOUT.toSeconds(), SECONDS);
  }

  /** Returns a new term of one member, or null if it does not lead or cannot start one. */
  MetadataStore.Activation tryAcquireTerm(int index) throws Exception {
    ZooKeeperStore store = stores[index];
    try {
      // The store learns of a lost leadership on the loop, so this never waits for the next one.
      return runtime
          .call(
              () ->
                  store.getZooKeeper().getPeer().isLeading()
                      ? store.acquireTerm()
                      : CompletableFuture.<MetadataStore.Activation>completedFuture(null))
          .get(TIMEOUT.toSeconds(), SECONDS);
    } catch (ExecutionException e) {
      assertThat(e).hasCauseInstanceOf(IOException.class);
      return null;
    }
  }

  long commit(MetadataStore.Activation activation, List<Write> writes) throws Exception {
    return runtime.call(() -> activation.term().commit(writes)).get(TIMEOUT.toSeconds(), SECONDS);
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime())
          .as("the condition holds within %s", TIMEOUT)
          .isLessThan(deadlineNanos);
      Thread.sleep(10);
    }
  }

  /** Replaces {@code target} with a copy of {@code source}. */
  static void copyDirectory(Path source, Path target) throws IOException {
    deleteDirectory(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  static void flipBit(Path file, long offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[Math.toIntExact(offset)] ^= 1;
    Files.write(file, content);
  }

  static void deleteDirectory(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public void close() {
    stop(0, 1, 2);
    runtime.close();
    assertThat(aborts).isEmpty();
  }
}
