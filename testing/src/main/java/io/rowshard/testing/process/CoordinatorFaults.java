package io.rowshard.testing.process;

import com.google.common.collect.Lists;
import io.rowshard.cli.LocalNode;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.testing.history.WorkloadConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Scenarios in which coordinators crash, pause or lose their disks. */
final class CoordinatorFaults {
  /** Longer than an election and its queries of the servers. */
  private static final Duration ELECTION_OBSERVATION_TIME = Duration.ofSeconds(10);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private CoordinatorFaults() {}

  /** A server dies too, so the successor must run a failover at once. */
  static void killActiveCoordinator(FaultRun run) {
    List<LocalNode> nodes = List.of(run.getCluster().waitForActiveCoordinator(), run.chooseOwner());
    run.getCluster().kill(nodes);
    run.waitUntilAvailable();
    run.getCluster().start(nodes);
  }

  /** The coordinator resumes with stale metadata, after its successor has moved ranges. */
  static void pauseActiveCoordinator(FaultRun run) {
    TestCluster cluster = run.getCluster();
    LocalNode coordinator = cluster.waitForActiveCoordinator();
    LocalNode server = run.chooseOwner();
    cluster.pause(coordinator);
    cluster.kill(server);
    run.waitUntilAvailable();
    cluster.resume(coordinator);
    cluster.start(server);
    run.flushTables();
  }

  /** Reads and writes continue without coordinators; a failover waits for their return. */
  static void killAllCoordinators(FaultRun run) {
    TestCluster cluster = run.getCluster();
    LocalNode server = run.chooseOwner();
    cluster.kill(cluster.getCoordinators());
    run.holdFault(3_000, 5_000);
    run.waitUntilAvailable();
    cluster.kill(server);
    run.waitForWrites();
    cluster.start(cluster.getCoordinators());
    run.waitUntilAvailable();
    cluster.start(server);
  }

  static void restartWithEmptyDisk(FaultRun run) {
    LocalNode coordinator = run.getCluster().waitForActiveCoordinator();
    loseCommittedMetadata(run, coordinator, run.getCluster()::eraseDisk);
  }

  static void restartWithOldDisk(FaultRun run) {
    LocalNode coordinator = run.getCluster().waitForActiveCoordinator();
    Path copy = run.getCluster().copyDisk(coordinator);
    loseCommittedMetadata(run, coordinator, node -> run.getCluster().restoreDisk(node, copy));
  }

  /** Only a server that the old metadata does not name has acted on the lost commits. */
  static void restoreDiskBeforeServerJoined(FaultRun run) {
    TestCluster cluster = run.getCluster();
    LocalNode current = cluster.waitForActiveCoordinator();
    List<LocalNode> stale =
        cluster.getCoordinators().stream().filter(node -> !node.equals(current)).toList();
    List<LocalNode> knownServers = List.copyOf(cluster.getServers());
    cluster.kill(knownServers);
    cluster.kill(stale.get(0));
    run.holdFault(1_000, 1_500);
    Path copy = cluster.copyDisk(stale.get(1));
    // Without a majority of the servers it may not learn the time, and then does not become ready.
    LocalNode newServer = cluster.defineServer();
    cluster.launch(List.of(newServer));
    admitWithoutWitness(cluster, knownServers, current);
    cluster.waitUntilLogged(newServer, "Serving as server");

    cluster.kill(List.of(current, stale.get(1)));
    cluster.restoreDisk(stale.get(1), copy);
    cluster.launch(knownServers);
    cluster.launch(stale);
    checkNoCoordinatorBecomesActive(cluster, () -> run.holdFault(100, 200));

    cluster.start(current);
    cluster.waitUntilReady(cluster.getNodes());
  }

  /**
   * Ends the wait of a joining server with the first request of {@code declare-lost}. The whole
   * command would also abandon the replicas of {@code witnesses}, which return later.
   */
  private static void admitWithoutWitness(
      TestCluster cluster, List<LocalNode> witnesses, LocalNode coordinator) {
    cluster.waitUntilLogged(coordinator, "waits for a witness");
    ElectionRequest request =
        ElectionRequest.newBuilder()
            .addAllLostServers(Lists.transform(witnesses, cluster::getAddress))
            .setMachinesAreStopped(true)
            .build();
    try (NettyRuntime runtime = NettyRuntime.create("operator", NettyRuntime::halt)) {
      runtime
          .call(
              () ->
                  new RpcChannel(
                          runtime.getEventLoop(),
                          ClusterNetwork.createForClient(runtime.createNetwork(null)),
                          coordinator.getAddress())
                      .call(Methods.ELECTION, request, REQUEST_TIMEOUT.toNanos()))
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A failover and a restart then handle far more metadata than one ZooKeeper transaction holds.
   */
  static void restartWithManyRanges(FaultRun run) {
    IntStream.range(0, 6).forEach(index -> createLargeTable(run, "large-" + index));
    ServerFaults.killServer(run);
    ServerFaults.killCluster(run);
    run.waitUntilAllRangesOpen(60_000);
  }

  /**
   * A restored coordinator synchronizes with a leader that has itself received a table in a
   * snapshot, and then succeeds it. Among equal candidates, the highest index wins.
   */
  static void restoreDiskAfterSnapshot(FaultRun run) {
    TestCluster cluster = run.getCluster();
    List<LocalNode> coordinators = cluster.getCoordinators();
    LocalNode restored = coordinators.get(1);
    LocalNode leader = coordinators.get(2);
    createLargeTable(run, "before");
    run.waitUntilAllRangesOpen(10_000);
    Path copy = cluster.copyDisk(restored);
    Maintenance.splitAndMove(run, 4);

    // The restart begins a new log. ZooKeeper sends a snapshot if the logs after the first are
    // large.
    cluster.kill(coordinators);
    cluster.start(coordinators.subList(0, 2));
    createLargeTable(run, "gap");
    run.waitUntilAllRangesOpen(20_000);
    cluster.start(leader);
    Maintenance.splitAndMove(run, 4);
    cluster.kill(coordinators);
    cluster.start(List.of(coordinators.get(0), leader));
    cluster.restoreDisk(restored, copy);
    cluster.start(restored);
    run.flushTables();

    cluster.kill(leader);
    run.waitUntilAllRangesOpen(20_000);
    run.getAdmin().dropTable("gap");
    cluster.start(leader);
  }

  /** Commits about 6 MB of metadata. */
  private static void createLargeTable(FaultRun run, String table) {
    List<byte[]> splitKeys =
        WorkloadConfig.createSplitKeys(10_000).stream()
            .map(key -> Arrays.copyOf(key, 256))
            .toList();
    run.getAdmin().createTable(table, splitKeys);
  }

  /** The simulation replaces ZooKeeper, so only this scenario mixes faults of the real ensemble. */
  static void injectRandomFaults(FaultRun run) {
    Maintenance.runDuringSplitsAndMoves(
        run,
        () -> {
          for (int round = 0; round < 8; round++) {
            injectRandomFault(run);
            run.getCluster().waitUntilReady(run.getCluster().getCoordinators());
            run.flushTables();
          }
        });
    // A restart would reveal files that were deleted for metadata which was then lost.
    ServerFaults.killCluster(run);
  }

  /** Pauses or kills one to three coordinators. At most one of them loses data. */
  private static void injectRandomFault(FaultRun run) {
    TestCluster cluster = run.getCluster();
    List<LocalNode> shuffled = new ArrayList<>(cluster.getCoordinators());
    Collections.shuffle(shuffled, run.getRandom());
    List<LocalNode> targets = shuffled.subList(0, run.getRandom().nextInt(1, 4));
    LocalNode damaged = targets.get(0);
    switch (run.getRandom().nextInt(4)) {
      case 0 -> {
        targets.forEach(cluster::pause);
        run.holdFault(500, 5_000);
        targets.forEach(cluster::resume);
        return;
      }
      case 1 -> cluster.kill(targets);
      case 2 -> {
        cluster.kill(targets);
        cluster.eraseDisk(damaged);
      }
      default -> {
        Path copy = cluster.copyDisk(damaged);
        run.holdFault(500, 2_000);
        cluster.kill(targets);
        cluster.restoreDisk(damaged, copy);
      }
    }
    for (LocalNode target : targets) {
      cluster.launch(List.of(target));
      run.holdFault(0, 2_000);
    }
  }

  /**
   * Commits metadata on two coordinators, damages the disk of one, and leaves it alone with the
   * third. Those two form a majority but lack the commits, so they must not elect a leader.
   */
  private static void loseCommittedMetadata(
      FaultRun run, LocalNode damaged, Consumer<LocalNode> damageDisk) {
    TestCluster cluster = run.getCluster();
    List<LocalNode> others =
        cluster.getCoordinators().stream().filter(node -> !node.equals(damaged)).toList();
    LocalNode lagging = others.get(0);
    LocalNode current = others.get(1);
    cluster.kill(lagging);
    Maintenance.splitAndMove(run, 4);
    run.flushTables();

    cluster.kill(List.of(damaged, current));
    damageDisk.accept(damaged);
    cluster.launch(List.of(damaged, lagging));
    checkNoCoordinatorBecomesActive(cluster, run::waitForWrites);

    // The damaged coordinator catches up, and can then replace the only other current one.
    cluster.start(current);
    cluster.waitUntilReady(cluster.getCoordinators());
    cluster.kill(current);
    ServerFaults.killServer(run);
    cluster.start(current);
  }

  private static void checkNoCoordinatorBecomesActive(TestCluster cluster, Runnable waitAction) {
    long endNanos = System.nanoTime() + ELECTION_OBSERVATION_TIME.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      cluster
          .findActiveCoordinator()
          .ifPresent(
              active -> {
                throw new AssertionError(active + " became active without the committed metadata");
              });
      waitAction.run();
    }
  }
}
