package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three {@link ZooKeeperStore}s in this process, on loopback. */
final class Ensemble implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int FIRST_PORT = 17_000;
  private static final int BLOCK_PORT_COUNT = 20;
  private static final int BLOCK_COUNT = 25;

  final Queue<Throwable> aborts = new ConcurrentLinkedQueue<>();
  final NettyRuntime runtime = NettyRuntime.create("ensemble", aborts::add);
  private final Path directory;
  private final int firstPort = findFreeBlock();
  private final ZooKeeperStore[] stores = new ZooKeeperStore[3];

  Ensemble(Path directory) {
    this.directory = directory;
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

  void start(int... indexes) throws IOException {
    List<Address> addresses =
        IntStream.range(0, stores.length)
            .mapToObj(
                index ->
                    new Address("127.0.0.1", firstPort + index * CoordinatorProcess.PORT_COUNT))
            .toList();
    for (int index : indexes) {
      CoordinatorConfig config = CoordinatorConfig.builder(index, addresses).build();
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
