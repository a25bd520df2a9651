package io.rowshard.testing.process;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Kills nodes during the creation of snapshots, and all of them afterwards. */
final class SnapshotFaults {
  private SnapshotFaults() {}

  static void killDuringSnapshots(FaultRun run) {
    TestCluster cluster = run.getCluster();
    try (SnapshotLoad load =
        new SnapshotLoad(ClientConfig.builder().bootstrapServers(cluster.getBootstrapServers()))) {
      List<SnapshotLoad.Snapshot> snapshots = new ArrayList<>();
      for (int round = 0; round < 4; round++) {
        LocalNode node = round % 2 == 0 ? run.chooseOwner() : cluster.waitForActiveCoordinator();
        CompletableFuture<SnapshotLoad.Snapshot> creation =
            CompletableFuture.supplyAsync(load::createSnapshot);
        run.holdFault(0, 300);
        cluster.kill(node);
        snapshots.add(creation.join());
        cluster.start(node);
      }
      ServerFaults.killCluster(run);
      snapshots.forEach(load::verifyAndDelete);
    }
  }
}
