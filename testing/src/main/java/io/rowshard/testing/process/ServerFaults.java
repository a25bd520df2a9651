package io.rowshard.testing.process;

import io.rowshard.cli.LocalNode;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.testing.history.WorkloadConfig;
import io.rowshard.testing.process.FaultRun.TableRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scenarios in which servers crash, pause or lose their disks. */
final class ServerFaults {
  private ServerFaults() {}

  static void killServer(FaultRun run) {
    LocalNode server = run.chooseOwner();
    run.getCluster().kill(server);
    run.waitUntilAvailable();
    run.getCluster().start(server);
  }

  /** The server resumes after its ranges have moved, with requests waiting in its sockets. */
  static void pauseServer(FaultRun run) {
    LocalNode server = run.chooseOwner();
    run.getCluster().pause(server);
    run.waitUntilAvailable();
    run.getCluster().resume(server);
  }

  /** The server runs for a tenth of the time, in slices too close together to count as silence. */
  static void starveServer(FaultRun run) {
    LocalNode server = run.chooseOwner();
    for (int i = 0; i < 30; i++) {
      run.getCluster().pause(server);
      run.holdFault(300, 600);
      run.getCluster().resume(server);
      run.holdFault(30, 60);
    }
  }

  static void slowDisk(FaultRun run) {
    LocalNode server = run.chooseOwner();
    SlowDisk disk = new SlowDisk(run.getCluster(), server);
    Waits.waitUntil(server + " owns a range again", () -> !run.listRanges(server).isEmpty());
    disk.setDelay(Duration.ofMillis(200));
    run.waitUntilRangesMoveOff(server);
    run.waitUntilAvailable();
    disk.setDelay(Duration.ZERO);
  }

  static void killTwoServers(FaultRun run) {
    List<LocalNode> servers = run.chooseOwners(2);
    run.getCluster().kill(servers);
    run.waitUntilAvailable();
    run.getCluster().start(servers);
  }

  /**
   * Kills a range's new owner as soon as it is assigned, which is during or just after recovery.
   */
  static void killNewOwner(FaultRun run) {
    for (int round = 0; round < 3; round++) {
      LocalNode owner = run.chooseOwner();
      TableRange range = run.listRanges(owner).get(0);
      run.getCluster().kill(owner);
      LocalNode newOwner = run.waitForNewOwner(range);
      run.getCluster().kill(newOwner);
      run.waitUntilAvailable();
      run.getCluster().start(List.of(owner, newOwner));
      run.waitUntilAvailable();
    }
  }

  /** The replicas of a fenced log restart, and so forget the fence, before its writer resumes. */
  static void restartFollowersOfPausedOwner(FaultRun run) {
    TestCluster cluster = run.getCluster();
    LocalNode owner = run.chooseOwner();
    List<LocalNode> others =
        cluster.getServers().stream().filter(server -> !server.equals(owner)).toList();
    cluster.pause(owner);
    run.waitUntilAvailable();
    cluster.kill(others);
    cluster.start(others);
    cluster.resume(owner);
  }

  static void restartWithEmptyDisk(FaultRun run) {
    LocalNode server = run.chooseOwner();
    run.getCluster().kill(server);
    run.getCluster().eraseDisk(server);
    run.getCluster().start(server);
  }

  /**
   * All servers crash, so no replica is authoritative alone, and one returns with a copy of its
   * disk that lacks the later part of each log.
   */
  static void restartWithOldDisk(FaultRun run) {
    TestCluster cluster = run.getCluster();
    LocalNode server = run.chooseOwner();
    Path copy = cluster.copyDisk(server);
    run.waitUntilAvailable();
    run.waitForWrites();
    cluster.kill(cluster.getServers());
    cluster.restoreDisk(server, copy);
    cluster.start(cluster.getServers());
    run.recoverWithoutReplicasOf(server);
  }

  /** No original disk survives, so the first rows are readable only if repair works. */
  static void loseEveryDiskInTurn(FaultRun run) {
    TestCluster cluster = run.getCluster();
    for (LocalNode server : cluster.getServers()) {
      cluster.kill(server);
      cluster.eraseDisk(server);
      cluster.start(server);
      run.waitUntilAvailable();
      run.waitUntilRepaired();
    }
    // Caches could hide a lost file.
    killCluster(run);
  }

  /**
   * Overwrites of a few rows fill the logs but not the memtables, so each server has the longest
   * possible log to recover, all at once and within its memory.
   */
  static void killClusterWithFullLogs(FaultRun run) {
    List<byte[]> keys = WorkloadConfig.createSplitKeys(200);
    run.getAdmin().createTable("overwritten", keys);
    try (RowshardClient client = RowshardClient.connect(run.getCluster().getBootstrapServers())) {
      for (int i = 0; i < 8_000_000; i++) {
        CompletableFuture<?> unused =
            client.write(
                new Put("overwritten", keys.get(i % keys.size())).add("value", new byte[64]));
      }
    }
    killCluster(run);
    run.waitUntilAllRangesOpen(keys.size());
  }

  static void killCluster(FaultRun run) {
    TestCluster cluster = run.getCluster();
    cluster.kill(cluster.getNodes());
    cluster.start(cluster.getNodes());
  }
}
