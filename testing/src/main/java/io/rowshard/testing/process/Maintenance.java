package io.rowshard.testing.process;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.RowshardException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scenarios in which an operator changes the cluster under load. */
final class Maintenance {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

  private Maintenance() {}

  static void restartEveryNode(FaultRun run) {
    TestCluster cluster = run.getCluster();
    for (LocalNode server : cluster.getServers()) {
      restartServer(run, server);
    }
    for (LocalNode coordinator : cluster.getCoordinators()) {
      cluster.stop(coordinator);
      cluster.start(coordinator);
      run.flushTables();
    }
  }

  /** Follows the documented procedure. */
  static void restartServer(FaultRun run, LocalNode server) {
    TestCluster cluster = run.getCluster();
    String address = cluster.getAddress(server);
    run.getAdmin().drainServer(address);
    run.waitUntilRangesMoveOff(server);
    cluster.stop(server);
    cluster.start(server);
    run.getAdmin().undrainServer(address);
    run.getAdmin().waitUntilReplicated();
    run.waitForWrites();
  }

  /** Three of the original servers leave permanently, so no file keeps all its first replicas. */
  static void growAndDecommission(FaultRun run) {
    TestCluster cluster = run.getCluster();
    List<LocalNode> leaving = run.chooseOwners(3);
    LocalNode added = cluster.addServer();
    Waits.waitUntil(added + " receives a range", () -> !run.listRanges(added).isEmpty());
    for (LocalNode server : leaving) {
      Waits.retryUntilSuccess(
          server + " is decommissioned",
          () -> run.getAdmin().decommissionServer(cluster.getAddress(server)));
      cluster.kill(server);
      cluster.eraseDisk(server);
    }
    // Caches could hide a lost file.
    List<LocalNode> remaining = cluster.getServers().stream().filter(cluster::isRunning).toList();
    cluster.kill(remaining);
    cluster.start(remaining);
  }

  static void splitAndMove(FaultRun run) {
    splitAndMove(run, 30);
  }

  static void splitAndMove(FaultRun run, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      splitAndMoveRange(run);
      if (round % 10 == 9) {
        run.flushTables();
      }
    }
  }

  /** Kills a server, the active coordinator or both, at whatever step the commands have reached. */
  static void killDuringSplitsAndMoves(FaultRun run) {
    TestCluster cluster = run.getCluster();
    runDuringSplitsAndMoves(
        run,
        () -> {
          for (int round = 0; round < 6; round++) {
            List<LocalNode> candidates =
                List.of(run.chooseOwner(), cluster.waitForActiveCoordinator());
            List<LocalNode> nodes =
                round % 3 == 2 ? candidates : List.of(candidates.get(round % 3));
            run.holdFault(200, 1_000);
            cluster.kill(nodes);
            cluster.start(nodes);
            run.waitUntilAvailable();
          }
        });
  }

  /** Runs {@code faults} while another thread keeps changing the metadata. */
  static void runDuringSplitsAndMoves(FaultRun run, Runnable faults) {
    AtomicBoolean running = new AtomicBoolean(true);
    CompletableFuture<Void> commands =
        CompletableFuture.runAsync(
            () -> repeatSplitsAndMoves(run, running), task -> new Thread(task).start());
    try {
      faults.run();
    } finally {
      running.set(false);
    }
    commands.join();
  }

  private static void repeatSplitsAndMoves(FaultRun run, AtomicBoolean running) {
    while (running.get()) {
      try {
        splitAndMoveRange(run);
      } catch (RowshardException e) {
        LOG.info("A command failed during a fault: {}", e.getMessage());
      }
      run.holdFault(0, 50);
    }
  }

  private static void splitAndMoveRange(FaultRun run) {
    String table = run.chooseTable();
    byte[] key = run.chooseKey();
    List<String> addresses = run.getCluster().getServerAddresses();
    run.getAdmin().splitRange(table, key);
    run.getAdmin().moveRange(table, key, addresses.get(run.getRandom().nextInt(addresses.size())));
  }
}
