package io.rowshard.testing.process;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.NodeMetrics;
import io.rowshard.client.Put;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import io.rowshard.testing.history.WorkloadConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Kills or pauses servers that have acknowledged puts which their ranges have not applied yet. */
final class PendingWriteFaults {
  private static final String TABLE = "pending";
  private static final int RANGE_COUNT = 256;
  private static final int MAX_ROUND_COUNT = 5;
  private static final int INTERRUPTION_ROUND_COUNT = 8;

  /** Odd, so that each index gives another key, and the keys spread over all ranges. */
  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final FaultRun run;
  private final RowshardClient client;
  private final List<CompletableFuture<WriteResult>> puts = new ArrayList<>();

  private PendingWriteFaults(FaultRun run, RowshardClient client) {
    this.run = run;
    this.client = client;
  }

  /** The history's own puts mostly wait behind increments, so a further client sends only puts. */
  static void killOwnerWithPendingRecords(FaultRun run) {
    run.getAdmin().createTable(TABLE, WorkloadConfig.createSplitKeys(RANGE_COUNT));
    try (RowshardClient client = RowshardClient.connect(run.getCluster().getBootstrapServers())) {
      PendingWriteFaults faults = new PendingWriteFaults(run, client);
      for (int roundCount = 1; !faults.tryKillDuringRecovery(); roundCount++) {
        if (roundCount == MAX_ROUND_COUNT) {
          throw new AssertionError("no server had pending records in " + roundCount + " failovers");
        }
      }
      faults.verifyRows();
    }
  }

  /** Further servers and the coordinator fail during each failover, beside splits and moves. */
  static void interruptRecoveries(FaultRun run) {
    run.getAdmin().createTable(TABLE, WorkloadConfig.createSplitKeys(RANGE_COUNT));
    ClientConfig config =
        ClientConfig.builder()
            .bootstrapServers(run.getCluster().getBootstrapServers())
            .deliveryTimeout(Waits.LIVENESS_TIMEOUT)
            .build();
    try (RowshardClient client = RowshardClient.connect(config)) {
      PendingWriteFaults faults = new PendingWriteFaults(run, client);
      Maintenance.runDuringSplitsAndMoves(
          run,
          () -> {
            for (int round = 0; round < INTERRUPTION_ROUND_COUNT; round++) {
              faults.interruptRecovery();
            }
          });
      faults.verifyRows();
    }
  }

  private void interruptRecovery() {
    TestCluster cluster = run.getCluster();
    Random random = run.getRandom();
    issuePuts(20_000); // Lengthens the replay.
    puts.forEach(CompletableFuture::join);
    List<LocalNode> nodes = new ArrayList<>(run.chooseOwners(random.nextInt(2, 4)));
    if (random.nextBoolean()) {
      nodes.add(random.nextInt(1, nodes.size() + 1), cluster.waitForActiveCoordinator());
    }
    List<LocalNode> pausedNodes = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (random.nextBoolean()) {
        cluster.kill(node);
      } else {
        cluster.pause(node);
        pausedNodes.add(node);
        run.holdFault(600, 600); // The silence timeout.
      }
      issuePuts(RANGE_COUNT * 4);
      run.holdFault(20, 400);
    }
    pausedNodes.forEach(cluster::resume);
    if (random.nextInt(3) == 0) {
      // A resumed owner has appended to its own replica, and no holder remembers the fence.
      run.holdFault(0, 200);
      cluster.kill(cluster.getServers().stream().filter(cluster::isRunning).toList());
    }
    cluster.start(cluster.getNodes().stream().filter(node -> !cluster.isRunning(node)).toList());
    run.waitUntilAvailable();
  }

  /** Returns false if the first recovery ended before a server was seen with pending records. */
  private boolean tryKillDuringRecovery() {
    TestCluster cluster = run.getCluster();
    issuePuts(20_000);
    puts.forEach(CompletableFuture::join);
    List<LocalNode> killedServers = new ArrayList<>(List.of(run.chooseOwner()));
    cluster.kill(killedServers);
    issuePuts(RANGE_COUNT * 4);
    Optional<LocalNode> newOwner;
    do {
      newOwner = findServerWithPendingRecords();
    } while (newOwner.isEmpty() && !puts.stream().allMatch(CompletableFuture::isDone));
    newOwner.ifPresent(cluster::kill);
    newOwner.ifPresent(killedServers::add);
    cluster.start(killedServers);
    run.waitUntilAllRangesOpen(RANGE_COUNT);
    return newOwner.isPresent();
  }

  private void issuePuts(int putCount) {
    for (int index = 0; index < putCount; index++) {
      byte[] key = Longs.toByteArray(puts.size() * KEY_MULTIPLIER);
      puts.add(client.write(new Put(TABLE, key).add("value", new byte[500])));
    }
  }

  private Optional<LocalNode> findServerWithPendingRecords() {
    TestCluster cluster = run.getCluster();
    return run.getAdmin().getNodeMetrics().stream()
        .filter(node -> node.values().getOrDefault("rowshard.server.pending.bytes", 0.0) > 0)
        .map(NodeMetrics::address)
        .map(address -> cluster.getServers().get(cluster.getServerAddresses().indexOf(address)))
        .findFirst();
  }

  private void verifyRows() {
    puts.forEach(CompletableFuture::join);
    try (RowScanner rows = client.scan(TABLE, new byte[0], new byte[0])) {
      long rowCount = Iterables.size(rows);
      ProbeTable.checkEqual("the number of rows", rowCount, puts.size());
    }
  }
}
